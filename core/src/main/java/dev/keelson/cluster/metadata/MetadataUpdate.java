package dev.keelson.cluster.metadata;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A delta or a snapshot, which brings the metadata to a new version. The same checksummed bytes
 * serve in the controller's log, in gossip and in each node's checkpoint.
 */
public sealed interface MetadataUpdate {
  int FORMAT = 5;

  /**
   * One more than the offset in the controller's log for which it was decided, plus the version at
   * which the controller was last recovered.
   */
  long version();

  List<Change> changes();

  /**
   * Applies only to version {@code previous}. If the log has two deltas from the same version, only
   * the first takes effect.
   */
  record Delta(long version, long previous, List<Change> changes) implements MetadataUpdate {}

  /** Replaces any older version. */
  record Snapshot(
      long version,
      long clusterId,
      long nextPartitionId,
      long receiptsForgottenUpTo,
      List<Change> changes)
      implements MetadataUpdate {

    public static Snapshot of(Metadata metadata) {
      return new Snapshot(
          metadata.version(),
          metadata.clusterId(),
          metadata.nextPartitionId(),
          metadata.receiptsForgottenUpTo(),
          metadata.asChanges());
    }

    /** Of just one topic, with its placements. The topic is the last change. */
    public static Snapshot of(Topic topic, Metadata metadata) {
      var changes = new ArrayList<Change>();
      for (long id : topic.partitionIds()) {
        changes.add(new Change.Placed(Objects.requireNonNull(metadata.placement(id))));
      }
      changes.add(new Change.TopicPut(topic));
      return new Snapshot(metadata.version(), metadata.clusterId(), 0, 0, changes);
    }

    public Metadata toMetadata() {
      var metadata = new Metadata(clusterId, nextPartitionId, receiptsForgottenUpTo);
      metadata.apply(version, changes);
      return metadata;
    }

    /** As {@link #toMetadata}, but a large snapshot takes several cycles. */
    public void toMetadataInSlices(Loop loop, Consumer<Metadata> done) {
      var metadata = new Metadata(clusterId, nextPartitionId, receiptsForgottenUpTo);
      metadata.applyInSlices(loop, version, changes, () -> done.accept(metadata));
    }
  }

  default ByteBuffer encode() {
    Encoder out = encodeHead();
    changes().forEach(change -> ChangeFormat.write(out, change));
    return seal(out);
  }

  /** As {@link #encode}, but a large update takes several cycles. */
  default void encodeInSlices(Loop loop, Consumer<ByteBuffer> done) {
    Encoder out = encodeHead();
    Slices.drain(
        loop,
        changes().iterator(),
        change -> ChangeFormat.write(out, change),
        () -> done.accept(seal(out)));
  }

  /** All that comes before the first change. */
  private Encoder encodeHead() {
    var out = new Encoder().number(FORMAT).number(version());
    switch (this) {
      case Delta delta -> out.flag(false).number(delta.previous());
      case Snapshot snapshot -> {
        out.flag(true).bits(snapshot.clusterId());
        out.number(snapshot.nextPartitionId()).number(snapshot.receiptsForgottenUpTo());
      }
    }
    return out.number(changes().size());
  }

  private static ByteBuffer seal(Encoder out) {
    out.end();
    return out.bits(checksum(out.written())).written();
  }

  /**
   * Reads only the version. Most updates that reach a node are ones it already has, and need not be
   * decoded.
   */
  static long versionOf(ByteBuffer bytes) {
    return new Decoder(bytes).format(FORMAT).number();
  }

  static MetadataUpdate decode(ByteBuffer bytes) {
    Decoder in = open(bytes);
    MetadataUpdate update = decodeHead(in);
    changesIn(in).forEachRemaining(update.changes()::add);
    return in.end(update);
  }

  /**
   * As {@link #decode}, but a large update takes several cycles. If its checksum is right and its
   * content is not, a later cycle throws.
   */
  static void decodeInSlices(Loop loop, ByteBuffer bytes, Consumer<MetadataUpdate> done) {
    Decoder in = open(bytes);
    MetadataUpdate update = decodeHead(in);
    Slices.drain(loop, changesIn(in), update.changes()::add, () -> done.accept(in.end(update)));
  }

  static boolean hasRightChecksum(ByteBuffer bytes) {
    int length = bytes.remaining() - Long.BYTES;
    return length >= 0
        && checksum(bytes.slice(bytes.position(), length))
            == bytes.getLong(bytes.position() + length);
  }

  private static Decoder open(ByteBuffer bytes) {
    Decoder.require(hasRightChecksum(bytes), "bad checksum");
    return new Decoder(bytes.slice(bytes.position(), bytes.remaining() - Long.BYTES))
        .format(FORMAT);
  }

  /** The caller adds the changes. */
  private static MetadataUpdate decodeHead(Decoder in) {
    long version = in.number();
    return in.flag()
        ? new Snapshot(version, in.bits(), in.number(), in.number(), new ArrayList<>())
        : new Delta(version, in.number(), new ArrayList<>());
  }

  private static Iterator<Change> changesIn(Decoder in) {
    int count = in.integer();
    Decoder.require(count >= 0, "a length is negative");
    return IntStream.range(0, count).mapToObj(_ -> ChangeFormat.readChange(in)).iterator();
  }

  private static long checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes.duplicate());
    return crc.getValue();
  }
}
