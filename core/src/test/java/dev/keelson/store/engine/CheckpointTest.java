package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.SimDisk.Kind;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Stories of a checkpoint that does not finish. */
class CheckpointTest {
  @Test
  void failedSyncOfASegmentIsNotFollowedByACheckpointThatTrustsIt() {
    for (long seed = 0; seed < 10; seed++) {
      StoreRig rig = committedButNotFlushed(seed);
      rig.disk.failNextSync();
      rig.runMillis(1_000);
      assertThat(rig.failures).hasSize(1);

      assertNothingIsLostToAPowerCut(rig);
    }
  }

  @Test
  void powerCutAtAnyMomentOfACheckpointLosesNothing() {
    for (long micros = 0; micros < 15_000; micros += 50) {
      StoreRig rig = committedButNotFlushed(micros);
      rig.store.close(() -> {});
      rig.scheduler.runFor(Nanos.micros(micros));

      assertNothingIsLostToAPowerCut(rig);
    }
  }

  @Test
  void whatHasCommittedSinceTheLastFlushGoesToItsSegmentAndNotIntoTheCheckpoint() {
    StoreRig rig = committingAsTheCheckpointBegins(1);

    rig.close();

    assertThat(rig.disk.bytesIn(Kind.CHECKPOINT)).isLessThan(25 * 200);
    assertNothingIsLostToAPowerCut(rig);
  }

  @Test
  void powerCutWhileACheckpointFlushesLosesNothing() {
    for (long micros = 0; micros < 15_000; micros += 50) {
      StoreRig rig = committingAsTheCheckpointBegins(micros);
      rig.store.close(() -> {});
      rig.scheduler.runFor(Nanos.micros(micros));

      assertNothingIsLostToAPowerCut(rig);
    }
  }

  /** The flush has yet to reach some of the logs, and is writing to others. */
  @Test
  void logsThatAreResetDeletedOrTruncatedWhileACheckpointFlushesOutlastAPowerCut() {
    for (long micros = 0; micros < 2_000; micros += 50) {
      var rig = new StoreRig(micros);
      rig.startPacking();
      var logs = LongStream.range(0, 24).mapToObj(id -> rig.store.create(id, 7)).toList();
      for (StoredLog log : logs) {
        entries(1, 27).forEach(log::append);
        rig.sync();
      }
      rig.runMillis(1_000);
      for (StoredLog log : logs) {
        log.attach(committingAtItsSnapshot(log));
        log.commit(1);
      }
      int incarnation = rig.store.incarnation();
      boolean[] isDurable = {false};
      rig.store.close(() -> isDurable[0] = true);
      rig.runUntil(() -> logs.getFirst().commitIndex() == 25);
      rig.scheduler.runFor(Nanos.micros(micros));

      for (int id = 0; id < 24; id += 4) {
        logs.get(id).reset(new Base(40, 2, 80), 80, new Snapshot(40, new byte[] {1}));
        logs.get(id + 1).delete();
        logs.get(id + 2).truncateAfter(25);
        logs.get(id + 2).append(StoreRig.entry(26, 2));
      }
      rig.sync();
      rig.runUntil(() -> isDurable[0]);
      rig.cutPowerAndStart();

      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
      assertThat(rig.store.logs()).hasSize(18);
      for (int id = 0; id < 24; id += 4) {
        assertThat(rig.log(id).base()).isEqualTo(new Base(40, 2, 80));
        assertThat(rig.readAll(rig.log(id + 2))).isEqualTo(entries(1, 25));
        assertThat(rig.log(id + 2).lastIndex()).isEqualTo(26);
        assertThat(rig.log(id + 2).termAt(26)).isEqualTo(2);
        assertThat(rig.readAll(rig.log(id + 3))).isEqualTo(entries(1, 25));
      }
    }
  }

  /** Log 1 commits its entries after the flush, just before its snapshot is taken. */
  private static StoreRig committingAsTheCheckpointBegins(long seed) {
    StoreRig rig = new StoreRig(seed);
    StoredLog log = rig.store.create(1, 7);
    log.attach(committingAtItsSnapshot(log));
    entries(1, 25).forEach(log::append);
    rig.sync();
    log.commit(1);
    return rig;
  }

  static StoredLog.Owner committingAtItsSnapshot(StoredLog log) {
    return new StoredLog.Owner() {
      @Override
      public StoredLog.Snapshot snapshot() {
        log.commit(25);
        return new StoredLog.Snapshot(25, new byte[] {42});
      }

      @Override
      public void onDurable() {}

      @Override
      public void onDamage(long index) {}
    };
  }

  private static StoreRig committedButNotFlushed(long seed) {
    StoreRig rig = new StoreRig(seed);
    StoredLog log = rig.newLog(1);
    entries(1, 25).forEach(log::append);
    rig.sync();
    log.commit(25);
    return rig;
  }

  private static void assertNothingIsLostToAPowerCut(StoreRig rig) {
    rig.cutPowerAndStart();
    rig.log(1).commit(25);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 25));
  }
}
