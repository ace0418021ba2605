package dev.keelson.cluster.member;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/**
 * The metadata on this node's disk, from which it restarts with no controller: a snapshot, and the
 * deltas since, so that a small change to a large cluster is little work.
 */
final class MetadataCheckpoint {
  private static final String SNAPSHOT = "cluster.snapshot";
  private static final String DELTAS = "cluster.deltas";
  private static final long MIN_GAP_NANOS = Nanos.millis(250);
  private static final long BYTES_PER_SECOND = 256 << 10;

  private final Loop loop;
  private final int self;
  private final Store store;
  private final MetadataCache cache;
  private final Supplier<Runnable> whenDurable;
  private long snapshotVersion;
  private int snapshotBytes;
  private long savedVersion;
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
  }

  /** What was last saved, or {@code first} if nothing was. */
  Metadata recover(Metadata first) {
    var recovered = new MetadataCache();
    recovered.replace(first);
    for (String key : List.of(SNAPSHOT, DELTAS)) {
      byte[] note = store.note(key);
      if (note != null) {
        var in = new Decoder(ByteBuffer.wrap(note));
        in.end(in.list(in::bytes))
            .forEach(bytes -> recovered.accept(MetadataUpdate.decode(bytes), bytes));
      }
    }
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
    if (store.roomBytes() < Math.min(2 * cache.metadata().sizeBytes(), store.capacityBytes() / 4)) {
      loop.schedule(MIN_GAP_NANOS, this::saveAgain);
      return;
    }
    savedVersion = cache.version();
    Runnable onDurable = whenDurable.get();
    List<ByteBuffer> deltas = cache.deltasAfter(snapshotVersion);
    if (!deltas.isEmpty()
        && deltas.stream().mapToInt(ByteBuffer::remaining).sum() < snapshotBytes / 8) {
      put(DELTAS, deltas, onDurable);
    } else {
      snapshotVersion = savedVersion;
      MetadataUpdate.Snapshot.of(cache.metadata())
          .encodeInSlices(
              loop,
              snapshot -> {
                snapshotBytes = snapshot.remaining();
                put(SNAPSHOT, List.of(snapshot), onDurable);
              });
    }
  }

  private void put(String key, List<ByteBuffer> updates, Runnable onDurable) {
    var out = new Encoder();
    byte[] note = out.list(updates, out::bytes).end().toArray();
    long gapNanos = Nanos.seconds(note.length) / BYTES_PER_SECOND;
    store.putNote(
        key,
        note,
        () -> {
          onDurable.run();
          restUntilNanos = loop.nanos() + gapNanos + MIN_GAP_NANOS;
          loop.schedule(gapNanos, this::saveAgain);
          loop.schedule(gapNanos + MIN_GAP_NANOS, this::save);
        });
  }

  private boolean isResting() {
    return loop.nanos() < restUntilNanos
        && cache.metadata().lastRecoveryVersion() <= savedVersion
        && !cache.metadata().pendingDeletions().awaitsAfter(self, savedVersion);
  }

  private void saveAgain() {
    saving = false;
    save();
  }
}
