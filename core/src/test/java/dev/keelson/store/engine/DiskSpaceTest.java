package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.SimDisk.Kind;
import org.junit.jupiter.api.Test;

/** Stories of retention, and of a disk that fills. */
class DiskSpaceTest {
  private final StoreRig rig = new StoreRig(1);

  @Test
  void retentionDropsOldSegmentsAndAtLastAllOfThem() {
    StoredLog log = rig.logInSegments();
    log.retain(-1, 20_000);
    rig.runMillis(1_000);
    assertThat(log.startOffset()).as("the start while nothing is allowed").isZero();

    rig.allowWhatIsDue(log);
    rig.runMillis(1_000);
    assertThat(log.sizeBytes()).isBetween(20_000L, 30_000L);
    assertThat(rig.read(log, 1, 0)).isEqualTo(new Read.Gone());

    log.retain(60_000, -1);
    rig.runMillis(61_000);
    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
    rig.cutPowerAndStart();
    assertThat(rig.log(1).base()).isEqualTo(new Base(300, 1, 600));
  }

  @Test
  void ageIsTimeInServiceWhateverTheClockSaysAndAddsUpOverRestarts() {
    rig.allowWhatIsDue(rig.logInSegments()).retain(60_000, -1);
    rig.loop.jumpWallClock(3_600_000);
    rig.runMillis(40_000);
    rig.close();
    rig.scheduler.runFor(Nanos.seconds(3_600));
    rig.start();
    rig.allowWhatIsDue(rig.owned(rig.log(1))).retain(60_000, -1);

    rig.runMillis(10_000);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 300));
    rig.runMillis(15_000);
    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
  }

  @Test
  void fillingDiskSaysSoInTimeAndRetentionEmptiesIt() {
    rig.disk.setCapacityBytes(1 << 20);
    StoredLog log = rig.newLog(1);
    while (!rig.store.isFull()) {
      rig.save(log, 1);
    }
    rig.runMillis(1_000);
    assertThat(rig.store.isFull()).isTrue();

    log.allow(new CleanupOffsets(log.endOffset(), 0, 0));
    rig.runUntil(() -> !rig.store.isFull());
    assertThat(rig.failures).isEmpty();
  }

  @Test
  void diskThatRegainsOnlyItsReserveStopsBeingFullAfterAWhile() {
    rig.logInSegments();
    long withReserveBytes = rig.disk.usedBytes() + rig.settings.reserveBytes();
    rig.disk.setCapacityBytes(withReserveBytes * 9 / 10);
    rig.runUntil(() -> rig.store.isFull());

    rig.disk.setCapacityBytes(withReserveBytes + rig.settings.reserveBytes() / 10);

    rig.runMillis(200);
    assertThat(rig.store.isFull()).as("full, so as not to flap").isTrue();
    rig.runMillis(1_600);
    assertThat(rig.store.isFull()).isFalse();
  }

  @Test
  void diskThatSomethingElseHasFilledToTheBrimIsWaitedOut() {
    StoredLog log = rig.logInSegments();
    rig.disk.setCapacityBytes(rig.disk.usedBytes());
    rig.save(log, 20);
    rig.runMillis(60_000);
    assertThat(rig.store.isFull()).isTrue();

    rig.disk.setCapacityBytes(1 << 30);
    rig.save(log, 500);
    assertThat(rig.store.isFull()).isFalse();
    assertThat(rig.failures).isEmpty();
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 820));
  }

  @Test
  void diskWhoseLastInodesSomethingElseHasTakenIsWaitedOut() {
    StoredLog log = rig.logInSegments();
    rig.disk.setCapacityFiles(rig.disk.list().size());
    rig.save(log, 100);
    rig.runMillis(60_000);
    assertThat(rig.failures).isEmpty();
    assertThat(rig.store.isFull()).isTrue();

    rig.disk.setCapacityFiles(1 << 20);
    rig.save(log, 500);
    assertThat(rig.store.isFull()).isFalse();
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 900));
  }

  @Test
  void startThatFindsNoInodeTakesThoseOfTheSpareLogFiles() {
    rig.logInSegments();
    rig.close();
    rig.disk.setCapacityFiles(rig.disk.list().size());

    rig.start();

    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 300));
  }

  @Test
  void deletedLogLeavesNoFiles() {
    rig.logInSegments().delete();
    rig.runMillis(1_000);

    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
    assertThat(rig.disk.files(Kind.INDEX)).isEmpty();
  }
}
