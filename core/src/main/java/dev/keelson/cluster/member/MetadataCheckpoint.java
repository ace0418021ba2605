package dev.keelson.cluster.member;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.transfer.Fragment;
import dev.keelson.cluster.transfer.MetadataNotes;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/**
 * The metadata on this node's disk, from which it restarts with no controller: a snapshot, and the
 * deltas since, so that a small change to a large cluster is little work.
 */
final class MetadataCheckpoint {

  private static final long MIN_GAP_NANOS = Nanos.millis(250);
  private static final long MAX_GAP_NANOS = Nanos.seconds(2);
  private static final long BYTES_PER_SECOND = 256 << 10;

  /** Deltas that the cache has dropped could be saved only as a whole snapshot. */
  private static final long MAX_UNSAVED_BYTES = 512 << 10;

  private final Loop loop;
  private final int self;
  private final Store store;
  private final MetadataCache cache;
  private final Supplier<Runnable> whenDurable;
  private final MetadataNotes notes;
  private long savedVersion;
  private long unsavedBytes;
  private boolean saving;

  /** Until then, only a version that a deletion or a recovery waits for is saved. */
  private long restUntilNanos = Long.MIN_VALUE;

  /** As each version is written, {@code whenDurable} is asked what to do once it is durable. */
  MetadataCheckpoint(
      Loop loop, int self, Store store, MetadataCache cache, Supplier<Runnable> whenDurable) {
    this.loop = loop;
    this.self = self;
    this.store = store;
    this.cache = cache;
    this.whenDurable = whenDurable;
    notes = new MetadataNotes(store);
    cache.onChange(
        changed -> unsavedBytes += changed.delta() == null ? 0 : changed.delta().remaining());
  }

  /** What was last saved, or {@code first} if nothing was. */
  Metadata recover(Metadata first) {
    var recovered = new MetadataCache();
    recovered.replace(first);
    notes.recover(bytes -> recovered.accept(MetadataUpdate.decode(bytes), bytes));
    savedVersion = recovered.version();
    return recovered.metadata();
  }

  /**
   * Writes one checkpoint at a time, and only if the store has room, so that a stalled disk is not
   * flooded. It never waits for more than a quarter of the store to be free: entries that cannot
   * commit may fill half of it until this very checkpoint lets their partitions be deleted.
   */
  void save() {
    if (saving || cache.version() == savedVersion || isResting()) {
      return;
    }
    saving = true;
    long noteBytes = Math.min(cache.metadata().sizeBytes(), Fragment.MAX_BYTES);
    if (store.roomBytes() < Math.min(2 * noteBytes, store.capacityBytes() / 4)) {
      loop.schedule(MIN_GAP_NANOS, this::saveAgain);
      return;
    }
    List<ByteBuffer> deltas = List.copyOf(cache.deltasAfter(savedVersion));
    savedVersion = cache.version();
    unsavedBytes = 0;
    Runnable onDurable = whenDurable.get();
    long bytes =
        deltas.isEmpty()
            ? cache.metadata().sizeBytes()
            : deltas.stream().mapToLong(ByteBuffer::remaining).sum();
    long gapNanos =
        Math.min(MAX_GAP_NANOS, MIN_GAP_NANOS + Nanos.seconds(bytes) / BYTES_PER_SECOND);
    Runnable saved =
        () -> {
          onDurable.run();
          restUntilNanos = loop.nanos() + gapNanos;
          loop.schedule(0, this::saveAgain);
          loop.schedule(gapNanos, this::save);
        };
    if (notes.shouldAdd(deltas)) {
      notes.add(deltas, saved);
    } else {
      MetadataUpdate.Snapshot.of(cache.metadata())
          .encodeInSlices(loop, snapshot -> notes.replace(snapshot, saved));
    }
  }

  private boolean isResting() {
    return loop.nanos() < restUntilNanos
        && unsavedBytes < MAX_UNSAVED_BYTES
        && cache.metadata().lastRecoveryVersion() <= savedVersion
        && !cache.metadata().pendingDeletions().awaitsAfter(self, savedVersion);
  }

  private void saveAgain() {
    saving = false;
    save();
  }
}
