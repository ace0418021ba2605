package dev.keelson.store.engine;

import static dev.keelson.store.engine.KeyedLog.eager;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.store.Rebuild;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stops the store after each event of some work in turn, and checks what the next start finds. */
@Tag("long")
class CleanerCrashTest {
  enum Stop {
    CRASH,
    POWER_CUT,
    /** A little after the event, and so between the writes and syncs of the job that it began. */
    POWER_CUT_IN_MID_JOB
  }

  /** Two passes: one that removes old values from many segments, and one that purges tombstones. */
  @ParameterizedTest
  @EnumSource(Stop.class)
  void compactionSurvivesAStopAtEveryStep(Stop stop) {
    SimDisk.Backup folder = folderWith(CleanerCrashTest::fill);
    Map<String, String> table = new KeyedLog(startOn(folder, 0), 1).table();
    int steps = 0;
    for (boolean finished = false; !finished; steps++) {
      StoreRig rig = startOn(folder, steps);
      var keyed = new KeyedLog(rig, 1);
      keyed.compact(eager(0));
      finished = !stopAfter(steps, stop, rig, () -> rig.scheduler.nanos() > Nanos.seconds(3));

      assertThat(keyed.table()).as("after step %d", steps).isEqualTo(table);
      assertThat(!finished || keyed.read().size() == table.size()).isTrue();
      keyed.compact(eager(0));
      rig.runMillis(3_000);
      assertThat(keyed.read().values()).containsExactlyInAnyOrderElementsOf(table.values());
      assertSound(rig);
    }
    assertThat(steps).isGreaterThan(200);
  }

  /** The first batch stays whole, and so holds the old value of a key that has been deleted. */
  @ParameterizedTest
  @EnumSource(Stop.class)
  void compactionRoundABatchThatCannotBeWrittenAgainSurvivesAStopAtEveryStep(Stop stop) {
    SimDisk.Backup folder =
        folderWith(
            keyed -> {
              keyed.save("k0=0", "first=0");
              fill(keyed);
            });
    var compaction =
        new StoredLog.Compaction(eager(0), new CleanerLimitsTest.Bulky(), () -> Long.MAX_VALUE);
    Map<String, String> table = new KeyedLog(startOn(folder, 0), 1).table();
    int steps = 0;
    for (boolean finished = false; !finished; steps++) {
      StoreRig rig = startOn(folder, steps);
      var keyed = new KeyedLog(rig, 1);
      rig.allowWhatIsDue(keyed.log()).compact(compaction);
      finished = !stopAfter(steps, stop, rig, () -> rig.scheduler.nanos() > Nanos.seconds(3));

      assertThat(keyed.table()).as("after step %d", steps).isEqualTo(table);
      rig.allowWhatIsDue(keyed.log()).compact(compaction);
      rig.runMillis(3_000);
      assertThat(keyed.table()).isEqualTo(table);
      assertThat(keyed.read().values()).contains("k0=0", "k0=").doesNotContain("hot=0");
      assertSound(rig);
    }
    assertThat(steps).isGreaterThan(200);
  }

  @ParameterizedTest
  @EnumSource(Stop.class)
  void rebuildSurvivesAStopAtEveryStep(Stop stop) {
    SimDisk.Backup folder =
        folderWith(
            leader -> {
              fill(leader);
              leader.compact(eager(KeyedLog.FOR_EVER));
              leader.rig().runMillis(3_000);
              KeyedLog.create(leader.rig(), 2).installSnapshotOf(leader);
            });
    int steps = 0;
    for (boolean finished = false; !finished; steps++) {
      StoreRig rig = startOn(folder, steps);
      var leader = new KeyedLog(rig, 1);
      var follower = new KeyedLog(rig, 2);
      Rebuild rebuild = follower.rebuild(0);
      leader.keepFeeding(rebuild);
      finished = !stopAfter(steps, stop, rig, rebuild::succeeded);

      if (follower.log().lacksRetainedData()) {
        assertThat(rebuild.succeeded()).isFalse();
        Rebuild again = follower.rebuild(0);
        leader.keepFeeding(again);
        rig.runUntil(again::succeeded);
      }
      assertThat(follower.read()).as("after step %d", steps).isEqualTo(leader.read());
      assertSound(rig);
    }
    assertThat(steps).isGreaterThan(100);
  }

  private static void fill(KeyedLog keyed) {
    String padding = "x".repeat(100);
    IntStream.range(0, 60).forEach(i -> keyed.save("k" + i + "=1" + padding, "hot=" + i));
    IntStream.range(0, 20).forEach(i -> keyed.save("k" + 3 * i + (i % 2 == 0 ? "=" : "=2")));
  }

  private static SimDisk.Backup folderWith(Consumer<KeyedLog> work) {
    var rig = new StoreRig(0);
    work.accept(KeyedLog.create(rig, 1));
    rig.close();
    return rig.disk.backup();
  }

  /** The seed decides what a power cut keeps. */
  private static StoreRig startOn(SimDisk.Backup folder, long seed) {
    var rig = new StoreRig(seed);
    rig.disk.revertTo(folder);
    rig.start();
    rig.store.logs().forEach(rig::owned);
    return rig;
  }

  /** Returns false if the work was over before that many events. */
  private static boolean stopAfter(int events, Stop stop, StoreRig rig, BooleanSupplier isOver) {
    long lastEvent = rig.scheduler.eventCount() + events;
    rig.runUntil(() -> rig.scheduler.eventCount() >= lastEvent || isOver.getAsBoolean());
    boolean interrupted = !isOver.getAsBoolean();
    switch (stop) {
      case CRASH -> rig.disk.crashInMidWrite();
      case POWER_CUT -> rig.disk.cutPower();
      case POWER_CUT_IN_MID_JOB -> {
        rig.scheduler.runFor(Nanos.micros(10 + 10 * (events % 7)));
        rig.disk.cutPower();
      }
    }
    int incarnation = rig.store.incarnation();
    rig.start();
    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    rig.store.logs().forEach(rig::owned);
    return interrupted;
  }

  private static void assertSound(StoreRig rig) {
    assertThat(rig.failures).isEmpty();
    assertThat(rig.damageReports).isEmpty();
  }
}
