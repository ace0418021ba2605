package dev.keelson.cluster.transfer;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.Store;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.engine.DiskStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MetadataNotesTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimDisk disk = new SimDisk(new SimLoop(scheduler));
  private final SplittableRandom random = new SplittableRandom(1);

  /** Version N puts a value of a size and content that follow from N, under one of a few keys. */
  private static Change changeAt(long version) {
    int bytes = version % 7 == 0 ? 300_000 : 8 + (int) (version * 997 % 9_000);
    return new Change.ValuePut("k" + version % 20, ByteBuffer.allocate(bytes).putLong(0, version));
  }

  @Test
  void powerCutAtAnyMomentLeavesAWholeVersionNoOlderThanTheDurableOne() throws IOException {
    var durable = new AtomicLong();
    for (int run = 0; run < 60; run++) {
      var loop = new SimLoop(scheduler);
      var notes = new MetadataNotes(open(loop));
      MetadataCache cache = empty();
      notes.recover(bytes -> cache.accept(MetadataUpdate.decode(bytes), bytes));

      assertThat(cache.version()).isGreaterThanOrEqualTo(durable.get());
      for (long version = Math.max(1, cache.version() - 19);
          version <= cache.version();
          version++) {
        var put = (Change.ValuePut) changeAt(version);
        assertThat(cache.metadata().value(put.key())).isEqualTo(put.value());
      }

      for (int left = random.nextInt(6); left >= 0; left--) {
        long version = cache.version() + 1;
        save(notes, cache, changeAt(version), () -> durable.set(version));
        scheduler.runUntil(
            () -> durable.get() == version, left > 0 ? seconds(10) : random.nextLong(millis(8)));
      }
      loop.kill();
      disk.cutPower();
    }
    assertThat(durable.get()).isGreaterThan(100);
  }

  @Test
  void smallChangesToLargeMetadataWriteLittle() throws IOException {
    Store store = open(new SimLoop(scheduler));
    var notes = new MetadataNotes(store);
    MetadataCache cache = empty();
    save(notes, cache, new Change.ValuePut("large", ByteBuffer.allocate(10 << 20)), () -> {});
    scheduler.runFor(seconds(5));
    long before = store.appendedPosition();

    for (int change = 0; change < 100; change++) {
      save(notes, cache, new Change.ValuePut("small", ByteBuffer.allocate(1_000)), () -> {});
      scheduler.runFor(millis(50));
    }

    assertThat(store.appendedPosition() - before).isLessThan(100 * (16 << 10));
  }

  private Store open(SimLoop loop) throws IOException {
    return DiskStore.open(loop, disk, disk.queues(), SimDisk.settings(1, 256 << 10), _ -> {});
  }

  private static MetadataCache empty() {
    var metadata = new Metadata(1, 0, 0);
    metadata.apply(0, List.of(new Change.FeatureLevel(6, 6, 0)));
    var cache = new MetadataCache();
    cache.replace(metadata);
    return cache;
  }

  private static void save(
      MetadataNotes notes, MetadataCache cache, Change change, Runnable whenDurable) {
    var delta = new MetadataUpdate.Delta(cache.version() + 1, cache.version(), List.of(change));
    List<ByteBuffer> deltas = List.of(delta.encode());
    cache.accept(delta, deltas.getFirst());
    if (notes.shouldAdd(deltas)) {
      notes.add(deltas, whenDurable);
    } else {
      notes.replace(MetadataUpdate.Snapshot.of(cache.metadata()).encode(), whenDurable);
    }
  }
}
