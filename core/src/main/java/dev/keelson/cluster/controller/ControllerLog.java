package dev.keelson.cluster.controller;

import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.transfer.Fragment;
import dev.keelson.cluster.transfer.FragmentJoiner;
import dev.keelson.loop.Loop;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads and appends to the controller partition during one leadership. Each batch is one {@link
 * MetadataUpdate}, or one {@link Fragment} of one. An update takes effect with its last fragment.
 * The caller starts only one operation at a time.
 */
public final class ControllerLog {
  private static final int READ_BYTES = 1 << 20;
  private static final int MAX_BYTES_APPLIED_AT_ONCE = 64 << 10;
  private static final int MIN_BYTES_BETWEEN_SNAPSHOTS = 256 << 10;

  private final Loop loop;
  private final LeaderHandle leadership;
  private final MetadataCache cache;

  /** The version before the log's first message: 0, unless the controller has been recovered. */
  private final long baseVersion;

  /** The metadata reflects every message before this one. */
  private long nextOffset;

  private long bytesSinceSnapshot;
  private final FragmentJoiner joiner = new FragmentJoiner();

  ControllerLog(Loop loop, LeaderHandle leadership, MetadataCache cache) {
    this.loop = loop;
    this.leadership = leadership;
    this.cache = cache;
    // A metadata version maps to an offset in the log, so a node that gossip has kept up to date
    // reads nothing, and can take over with a frozen disk.
    nextOffset = offsetAfter(cache.metadata());
    baseVersion = cache.version() - nextOffset;
    // An estimate. If each leader counted from zero, a series of short leaderships would never
    // compact.
    bytesSinceSnapshot = 64 * (leadership.endOffset() - leadership.startOffset());
  }

  /** The offset of the first message that the metadata does not reflect. */
  public static long offsetAfter(Metadata metadata) {
    return metadata.version() - History.firstVersionOf(metadata);
  }

  boolean isReadToEnd() {
    return nextOffset >= leadership.endOffset();
  }

  /** The version that the next delta will have. */
  long nextVersion() {
    return baseVersion + nextOffset + 1;
  }

  /** Applies some of what has not been read. Calls back with whether that worked. */
  void read(Consumer<Boolean> done) {
    leadership.read(
        Math.max(nextOffset, leadership.startOffset()),
        READ_BYTES,
        result -> {
          long before = nextOffset;
          List<ByteBuffer> batches =
              result instanceof ReadResult.Batches read ? read.batches() : List.of();
          for (ByteBuffer batch : batches) {
            nextOffset = RecordBatches.offsetAfter(batch);
            ByteBuffer bytes = updateEndingIn(batch, joiner, cache.version());
            if (bytes != null && bytes.remaining() > MAX_BYTES_APPLIED_AT_ONCE) {
              MetadataUpdate.decodeInSlices(
                  loop,
                  bytes,
                  update -> cache.acceptInSlices(loop, update, bytes, () -> done.accept(true)));
              return;
            } else if (bytes != null) {
              cache.accept(MetadataUpdate.decode(bytes), bytes);
            }
          }
          done.accept(nextOffset > before);
        });
  }

  /** Calls back with true once the changes are saved and applied, or false if that is in doubt. */
  void append(List<Change> changes, Consumer<Boolean> done) {
    var delta = new MetadataUpdate.Delta(nextVersion(), cache.version(), changes);
    delta.encodeInSlices(
        loop,
        bytes ->
            append(
                bytes,
                saved -> {
                  if (saved) {
                    cache.accept(delta, bytes);
                  }
                  done.accept(saved);
                }));
  }

  boolean wantsCompaction() {
    return bytesSinceSnapshot > MIN_BYTES_BETWEEN_SNAPSHOTS + 2 * cache.metadata().sizeBytes();
  }

  /** Appends a snapshot of the metadata, and trims the log before it. */
  void compact(Consumer<Boolean> done) {
    long offset = nextOffset;
    MetadataUpdate.Snapshot.of(cache.metadata())
        .encodeInSlices(
            loop,
            bytes ->
                append(
                    bytes,
                    saved -> {
                      if (saved) {
                        bytesSinceSnapshot = 0;
                        leadership.trimBefore(offset, _ -> {});
                      }
                      done.accept(saved);
                    }));
  }

  /**
   * Succeeds only if the update lands at the expected offset. An earlier append whose outcome was
   * unknown may turn up ahead of this one, which was decided without it. The controller then reads
   * the log to learn which of the two took effect.
   */
  private void append(ByteBuffer update, Consumer<Boolean> done) {
    bytesSinceSnapshot += update.remaining();
    appendFrom(0, Fragment.cut(update), done);
  }

  /** After a failure the fragments that were saved are read back, since the last may yet follow. */
  private void appendFrom(int index, List<ByteBuffer> fragments, Consumer<Boolean> done) {
    if (index == fragments.size()) {
      nextOffset += index;
      done.accept(true);
      return;
    }
    var message = new SimpleRecord(loop.wallMillis(), null, fragments.get(index).duplicate());
    leadership.append(
        RecordBatches.build(message),
        outcome -> {
          if (outcome instanceof Outcome.Saved(long offset, _) && offset == nextOffset + index) {
            appendFrom(index + 1, fragments, done);
          } else {
            done.accept(false);
          }
        });
  }

  /** The update that a batch of the log completes, if that is newer than {@code version}. */
  public static @Nullable ByteBuffer updateEndingIn(
      ByteBuffer batch, FragmentJoiner joiner, long version) {
    var completed = new ArrayList<@Nullable ByteBuffer>();
    RecordReader.forEachValue(
        batch,
        value -> {
          Fragment fragment = Fragment.decode(value);
          completed.add(fragment.version() > version ? joiner.add(fragment) : null);
        });
    return completed.isEmpty() ? null : completed.getLast();
  }
}
