package dev.keelson.cluster.metadata;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * The last change after which an existing stream may come to a saved MQTT subscription: new topic
 * rules, a merge, or a migration. Each partition notes where its leader heard of it. What follows
 * there is owed to every older subscription, however its producer has dated it.
 *
 * @param nextPartitionId partitions from this id on are newer, and note nothing
 */
public record LastOpening(long version, long nextPartitionId) {
  private static final ValueFamily<LastOpening> FAMILY =
      ValueFamily.LAST_OPENING.as(LastOpening::write, LastOpening::read);

  /** Makes the delta's version the last opening. */
  public static void recordIn(MetadataDelta delta) {
    delta.add(
        FAMILY.put(ValueFamily.ONLY, new LastOpening(delta.version(), delta.nextPartitionId())));
  }

  /** The version that a partition must note, or 0. */
  public static long versionFor(long partitionId, Metadata metadata) {

    LastOpening last = FAMILY.get(metadata, ValueFamily.ONLY);
    return last == null || partitionId >= last.nextPartitionId ? 0 : last.version;
  }

  /** 0 if there has been none. */
  public static long versionIn(Metadata metadata) {
    LastOpening last = FAMILY.get(metadata, ValueFamily.ONLY);
    return last == null ? 0 : last.version;
  }

  private void write(Encoder out) {
    out.number(version).number(nextPartitionId).end();
  }

  private static LastOpening read(Decoder in) {
    return in.end(new LastOpening(in.number(), in.number()));
  }
}
