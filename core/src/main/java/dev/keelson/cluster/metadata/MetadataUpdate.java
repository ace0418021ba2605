package dev.keelson.cluster.metadata;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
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

    public Metadata toMetadata() {
      var metadata = new Metadata(clusterId, nextPartitionId, receiptsForgottenUpTo);
      metadata.apply(version, changes);
      return metadata;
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
    Slices.forEach(
        loop, changes(), change -> ChangeFormat.write(out, change), () -> done.accept(seal(out)));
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
    int length = bytes.remaining() - Long.BYTES;
    Decoder.require(length >= 0, "it ends early");
    ByteBuffer body = bytes.slice(bytes.position(), length);
    Decoder.require(checksum(body) == bytes.getLong(bytes.position() + length), "bad checksum");
    var in = new Decoder(body).format(FORMAT);
    long version = in.number();
    return in.end(
        in.flag()
            ? new Snapshot(version, in.bits(), in.number(), in.number(), readChanges(in))
            : new Delta(version, in.number(), readChanges(in)));
  }

  private static List<Change> readChanges(Decoder in) {
    return in.list(() -> ChangeFormat.readChange(in));
  }

  private static long checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes.duplicate());
    return crc.getValue();
  }
}
