package dev.keelson.cluster;

import dev.keelson.loop.Loop;
import dev.keelson.stream.Outcome;
import dev.keelson.stream.ReadResult;
import dev.keelson.stream.Tenure;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * The controller's stream during one tenure, with one update in each message. The caller does one
 * thing with it at a time.
 */
final class ControllerLog {
  private static final int READ_BYTES = 1 << 20;
  private static final int MIN_BYTES_BETWEEN_SNAPSHOTS = 256 << 10;

  private final Loop loop;
  private final Tenure tenure;
  private final LocalCopy copy;

  /** The version before the log's first message: 0, unless the controller has been recovered. */
  private final long baseVersion;

  /** The metadata reflects every message before this one. */
  private long nextOffset;

  private long bytesSinceSnapshot;

  ControllerLog(Loop loop, Tenure tenure, LocalCopy copy) {
    this.loop = loop;
    this.tenure = tenure;
    this.copy = copy;
    // A version is an offset, so a node that gossip has kept up to date reads nothing, and can take
    // over with a frozen disk.
    nextOffset = offsetAfter(copy.metadata());
    baseVersion = copy.version() - nextOffset;
    // A guess, so that short tenures do not put compaction off for ever.
    bytesSinceSnapshot = 64 * (tenure.endOffset() - tenure.startOffset());
  }

  /** The offset of the first message that the metadata does not reflect. */
  static long offsetAfter(Metadata metadata) {
    Placement controller = Objects.requireNonNull(metadata.placement(Cluster.CONTROLLER_STREAM));
    return metadata.version() - controller.recovery().version();
  }

  boolean isReadToEnd() {
    return nextOffset >= tenure.endOffset();
  }

  /** The version that the next delta will have. */
  long nextVersion() {
    return baseVersion + nextOffset + 1;
  }

  /** Applies some of what has not been read. Calls back with whether that worked. */
  void read(Consumer<Boolean> done) {
    tenure.read(
        Math.max(nextOffset, tenure.startOffset()),
        READ_BYTES,
        result -> {
          long before = nextOffset;
          if (result instanceof ReadResult.Batches read) {
            read.batches().forEach(batch -> nextOffset = apply(batch, copy));
          }
          done.accept(nextOffset > before);
        });
  }

  /** Calls back with true once the changes are saved and applied, or false if that is in doubt. */
  void append(List<Change> changes, Consumer<Boolean> done) {
    var delta = new Update.Delta(nextVersion(), copy.version(), changes);
    ByteBuffer bytes = delta.encode();
    append(
        bytes,
        saved -> {
          if (saved) {
            copy.accept(delta, bytes);
          }
          done.accept(saved);
        });
  }

  boolean wantsCompaction() {
    return bytesSinceSnapshot > MIN_BYTES_BETWEEN_SNAPSHOTS + 2 * copy.metadata().sizeBytes();
  }

  /** Appends the whole metadata, and lets go of all before it. */
  void compact(Consumer<Boolean> done) {
    long offset = nextOffset;
    append(
        copy.snapshot(),
        saved -> {
          if (saved) {
            bytesSinceSnapshot = 0;
            tenure.trimBefore(offset, _ -> {});
          }
          done.accept(saved);
        });
  }

  /**
   * An append whose outcome was unknown may turn up ahead of this one, which was then decided
   * without it. Reading the log shows which of the two counts.
   */
  private void append(ByteBuffer update, Consumer<Boolean> done) {
    var message = new SimpleRecord(loop.wallMillis(), null, update.duplicate());
    bytesSinceSnapshot += update.remaining();
    tenure.append(
        MemoryRecords.withRecords(Compression.NONE, message).buffer(),
        outcome -> {
          boolean saved = outcome instanceof Outcome.Saved(long offset) && offset == nextOffset;
          if (saved) {
            nextOffset++;
          }
          done.accept(saved);
        });
  }

  /** Applies a batch of the log to a copy of the metadata, and returns the offset after it. */
  static long apply(ByteBuffer batch, LocalCopy copy) {
    long next = 0;
    for (var message : MemoryRecords.readableRecords(batch.slice()).records()) {
      ByteBuffer bytes = ByteBuffer.allocate(message.valueSize()).put(message.value()).flip();
      if (Update.versionOf(bytes) > copy.version()) {
        copy.accept(Update.decode(bytes), bytes);
      }
      next = message.offset() + 1;
    }
    return next;
  }
}
