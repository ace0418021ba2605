package dev.keelson.mqtt.position;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * The moment from which a subscription is owed messages, in a partition where it has no offset.
 * That is when it was made. For one that release 0.5.0 has saved, it is when that release last knew
 * it to have an offset in every partition that it could read.
 *
 * @param nextPartitionId partitions from this id on are newer, and are read from their start
 * @param millis the time of day
 * @param version of the metadata
 */
public record Since(long nextPartitionId, long millis, long version) {
  /** What release 0.4.0 has saved has no time, and so begins at a partition's end. */
  public static final long UNKNOWN = Long.MAX_VALUE;

  public boolean precedes(long partitionId) {
    return partitionId >= nextPartitionId;
  }

  public Encoder write(Encoder out) {
    return out.number(nextPartitionId).number(millis).number(version);
  }

  public static Since read(Decoder in) {
    return new Since(in.number(), in.number(), in.number());
  }
}
