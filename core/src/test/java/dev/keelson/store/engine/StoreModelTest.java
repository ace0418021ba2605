package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs random work against a store and a model, with crashes, power cuts and damage at any moment.
 * After each, the store must hold exactly what the model held at some position, and must have a new
 * incarnation if that position is below what was durable. More seeds: -Dstore.seeds=N
 * -Dstore.firstSeed=N.
 */
@Tag("long")
class StoreModelTest {
  private static final int LIVES = 6;

  @Test
  void everyStartFindsAPrefixOfWhatWasWritten() {
    runSeeds(300, false, false);
  }

  /** Starts then go on in segments that have an index, and replay what several flushes wrote. */
  @Test
  void everyStartWithLargeSegmentsFindsAPrefixOfWhatWasWritten() {
    runSeeds(150, true, false);
  }

  @Test
  void everyStartWithPackedSegmentsFindsAPrefixOfWhatWasWritten() {
    runSeeds(150, false, true);
    runSeeds(150, true, true);
  }

  private static void runSeeds(long count, boolean hasLargeSegments, boolean packs) {
    long first = Long.getLong("store.firstSeed", 0);
    for (long seed = first; seed < first + Long.getLong("store.seeds", count); seed++) {
      try {
        var rig = new StoreRig(seed);
        if (packs) {
          rig.startPacking();
          rig.cutPowerAndStart();
        }
        new Run(rig, hasLargeSegments).run();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("replay with -Dstore.seeds=1 -Dstore.firstSeed=" + seed, failure);
      }
    }
  }

  private static final class Run {
    private final StoreRig rig;
    private final RandomGenerator random;
    private final boolean damagesSegments;

    private StoreModel model = new StoreModel();

    /** What the loop has known to be durable, by how much had been appended when it knew. */
    private final NavigableMap<Long, Long> durableByAppended = new TreeMap<>();

    Run(StoreRig rig, boolean hasLargeSegments) {
      this.rig = rig;
      random = rig.scheduler.newRandom();
      damagesSegments = random.nextInt(3) == 0;
      if (hasLargeSegments) {
        rig.settings =
            new StoreSettings(
                1,
                StoreRig.MEMORY_BYTES,
                4 << 10,
                16 << 10,
                256 << 10,
                128,
                128 << 10,
                384 << 10,
                Nanos.millis(200));
        rig.cutPowerAndStart();
      }
    }

    void run() {
      for (int life = 0; life < LIVES; life++) {
        RandomWorkload workload = new RandomWorkload(rig, random, model, damagesSegments);
        if (random.nextInt(4) > 0) {
          workload.attachAll();
        }

        work(workload);
        restart(workload.changes());
      }
      settle();
    }

    private void work(RandomWorkload workload) {
      durableByAppended.clear();
      durableByAppended.put(-1L, rig.store.durablePosition());
      rig.store.onSync(
          _ -> durableByAppended.put(rig.store.appendedPosition(), rig.store.durablePosition()));
      long syncNanos = Nanos.micros(50L << random.nextInt(10));
      rig.disk.setSyncNanos(() -> random.nextLong(2 * syncNanos));
      long gapNanos = Nanos.micros(20L << random.nextInt(9));
      for (int steps = random.nextInt(1 << random.nextInt(5, 13)); steps > 0; steps--) {
        workload.step();
        if (random.nextBoolean()) {
          rig.scheduler.runFor(random.nextLong(gapNanos));
        }
        switch (random.nextInt(1000)) {
          case 0 -> rig.disk.freeze();
          case 1, 2, 3, 4, 5 -> rig.disk.thaw();
          case 6, 7, 8 -> damageSegments();
          default -> {}
        }
      }
      assertThat(rig.failures).isEmpty();
      rig.disk.thaw();
      if (random.nextInt(10) == 0) {
        rig.close();
      } else if (random.nextInt(10) == 0) {
        rig.disk.failNextSync();
        rig.store.putNote("doomed", new byte[0], () -> {});
        rig.runUntil(() -> !rig.failures.isEmpty());
        rig.runMillis(50);
        assertThat(rig.failures).hasSize(1);
        rig.failures.clear();
      }
    }

    private void damageSegments() {
      Kind kind = damagesSegments && random.nextBoolean() ? Kind.SEGMENT : Kind.INDEX;
      damage(kind);
    }

    private void damage(Kind kind) {
      switch (random.nextInt(5)) {
        case 0 -> rig.disk.remove(kind);
        case 1 -> rig.disk.truncate(kind);
        default -> rig.disk.flipBit(kind);
      }
    }

    private void restart(List<RandomWorkload.Change> changes) {
      int incarnation = rig.store.incarnation();
      long appended = rig.store.appendedPosition();
      long durable = rig.store.durablePosition();
      // A durable write proves what the loop knew to be durable before it was appended.
      long proven = durableByAppended.lowerEntry(durable).getValue();

      stop();
      boolean damagesWal = random.nextInt(4) == 0;
      boolean cutsWal = damagesWal && random.nextInt(6) == 0;
      if (cutsWal) {
        rig.disk.truncate(Kind.WAL);
      } else if (damagesWal) {
        damageWal();
      } else if (random.nextInt(6) == 0) {
        damage(Kind.CHECKPOINT);
      }
      boolean copied = random.nextInt(10) == 0;
      if (copied) {
        rig.disk.restore(rig.disk.backup());
      }
      startDespiteInterruptions();

      long recovered = rig.store.appendedPosition();
      boolean renewed = rig.store.incarnation() != incarnation;
      assertThat(rig.store.durablePosition()).isEqualTo(recovered).isLessThanOrEqualTo(appended);
      boolean damaged = renewed && (damagesWal || damagesSegments);
      assertThat(renewed).as("a new incarnation, for a reason").isEqualTo(copied || damaged);
      if (!damaged) {
        // A file that a large last write had grown, cut short again, looks torn.
        assertThat(recovered).isGreaterThanOrEqualTo(cutsWal ? proven : durable);
      }

      changes.stream()
          .filter(change -> change.position() <= recovered)
          .forEach(change -> change.action().accept(model));
      compare(renewed && damagesSegments);
    }

    private void damageWal() {
      switch (random.nextInt(5)) {
        case 0 -> rig.disk.remove(Kind.WAL);
        case 1, 2 -> rig.disk.flipBit(Kind.WAL);
        default -> rig.disk.flipBitOfLastWrite();
      }
    }

    private void stop() {
      rig.loop.kill();
      switch (random.nextInt(4)) {
        case 0 -> rig.disk.crash();
        case 1 -> rig.disk.crashInMidWrite();
        default -> rig.disk.cutPower();
      }
    }

    private void startDespiteInterruptions() {
      while (true) {
        rig.disk.interruptAfter(random.nextInt(3) == 0 ? random.nextInt(150) : -1);
        try {
          rig.start();
          rig.disk.interruptAfter(-1);
          return;
        } catch (SimDisk.Interrupted interrupted) {
          stop();
        }
      }
    }

    private void compare(boolean mayBeCut) {
      assertThat(rig.store.logs().stream().map(StoredLog::id))
          .isEqualTo(List.copyOf(model.logs.keySet()));
      for (String key : RandomWorkload.NOTE_KEYS) {
        assertThat(rig.store.note(key)).isEqualTo(model.notes.get(key));
      }
      for (StoredLog log : rig.store.logs()) {
        StoreModel.Log expected = model.log(log.id());
        if (mayBeCut) {
          expected.truncateAfter(log.lastIndex());
        }
        assertThat(log.generation()).isEqualTo(expected.generation);
        assertThat(log.lastIndex()).isEqualTo(expected.lastIndex()).isEqualTo(log.durableIndex());
        assertThat(log.commitIndex()).isBetween(log.baseIndex(), expected.commitIndex);
        expected.commitIndex = log.commitIndex();

        Snapshot snapshot = log.recoveredSnapshot();
        assertThat(snapshot.index()).isGreaterThanOrEqualTo(log.baseIndex());
        if (snapshot.index() > 0) {
          assertThat(snapshot.state())
              .isEqualTo(RandomWorkload.snapshotAt(log.id(), snapshot.index()).state());
        }
        List<Entry> replayed = new ArrayList<>();
        log.replay(replayed::add);
        long from = Math.min(snapshot.index(), log.lastIndex()) + 1;
        assertThat(replayed).isEqualTo(expected.entries(from, log.lastIndex()));
      }
    }

    /** Left alone, the store finds and repairs all damage, and gives back its memory. */
    private void settle() {
      rig.disk.setSyncNanos(Nanos.millis(2));
      new RandomWorkload(rig, random, model, damagesSegments).attachAll();
      rig.runMillis(damagesSegments ? 60_000 : 1_000);
      for (StoredLog log : rig.store.logs()) {
        assertThat(rig.readAll(log))
            .isEqualTo(model.log(log.id()).entries(log.baseIndex() + 1, log.commitIndex()));
      }
      assertThat(rig.store.roomBytes()).isGreaterThan(rig.store.capacityBytes() / 3);
      assertThat(rig.failures).isEmpty();
    }
  }
}
