package dev.keelson.store.engine;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.store.engine.StoreRig.entries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.SimDisk.Kind;
import dev.keelson.store.disk.SimFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories of files that have been damaged, or are gone. */
class DamageTest {
  private final StoreRig rig = new StoreRig(1);

  @Test
  void flippedBitInASegmentIsNeverServedAndIsReportedUntilRepaired() {
    StoredLog log = rig.logInSegments();
    rig.disk.flipBit("stream1-0.segment", 1_000);

    rig.runUntil(() -> rig.damageReports.size() == 3);
    assertThat(rig.damageReports).containsOnly(5L);
    assertThat(rig.read(log, 5, 0)).isEqualTo(new Read.Damaged());
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 4));

    log.repair(entries(5, 5), _ -> {});
    rig.runMillis(10);
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 300));
  }

  @Test
  void scrubReachesTheLastSegmentsOfANodeThatNeverRunsForAWholeRound() {
    rig.logInSegments();
    rig.close();
    List<String> segments = rig.disk.files(Kind.SEGMENT);
    rig.disk.flipBit(segments.get(segments.size() - 2), 1_000);

    for (int starts = 0; starts < 100 && rig.damageReports.isEmpty(); starts++) {
      rig.start();
      rig.owned(rig.log(1));
      rig.runMillis(3_040);
      rig.close();
    }

    assertThat(rig.damageReports).isNotEmpty();
  }

  @Test
  void missingSegmentCostsNeitherTheTailNorTheIncarnation() {
    rig.logInSegments();
    int incarnation = rig.store.incarnation();
    rig.close();
    rig.disk.remove("stream1-0.segment");
    rig.start();
    StoredLog log = rig.owned(rig.log(1));

    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    assertThat(log.lastIndex()).isEqualTo(300);
    assertThat(rig.read(log, 1, 0)).isEqualTo(new Read.Damaged());
    log.repair(entries(1, 100), _ -> {});
    rig.runMillis(100);
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 300));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repairOfAMissingSegmentWaitsForRoom(boolean lacksInodes) {
    StoredLog log = rig.logInSegments();
    rig.disk.remove("stream1-0.segment");
    if (lacksInodes) {
      rig.disk.setCapacityFiles(rig.disk.list().size());
    } else {
      rig.disk.setCapacityBytes(rig.disk.usedBytes() + 1_000);
    }
    rig.runMillis(1_000);
    var isWritten = new AtomicBoolean();

    repairUntilWritten(log, entries(1, 100), () -> isWritten.set(true));
    rig.runMillis(5_000);
    assertThat(rig.failures).isEmpty();
    assertThat(isWritten).isFalse();

    rig.disk.setCapacityFiles(Integer.MAX_VALUE);
    rig.disk.setCapacityBytes(1L << 40);
    rig.runUntil(isWritten::get);
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 300));
  }

  @Test
  void repairThatWaitsForRoomEndsWithItsLog() {
    StoredLog log = rig.logInSegments();
    rig.disk.remove("stream1-0.segment");
    rig.disk.setCapacityBytes(rig.disk.usedBytes() + 1_000);
    rig.runMillis(1_000);
    repairUntilWritten(log, entries(1, 100), () -> {});
    rig.runMillis(1_000);

    log.delete();
    rig.disk.setCapacityBytes(1L << 40);
    rig.runMillis(10_000);

    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
  }

  @Test
  void repairOfSeveralSegmentsEndsIfItsLogIsDeletedBetweenThem() {
    StoredLog log = rig.logInSegments();
    List<String> segments = rig.disk.files(Kind.SEGMENT);
    assertThat(segments).hasSizeGreaterThan(2);
    var outcomes = new ArrayList<Boolean>();
    segments.forEach(rig.disk::remove);
    rig.runMillis(1_000);

    log.repair(entries(1, 100), outcomes::add);
    rig.runUntil(() -> !rig.disk.files(Kind.SEGMENT).isEmpty());
    assertThat(outcomes).isEmpty();
    log.delete();
    var written = new HashSet<String>();
    rig.runUntil(
        () -> {
          written.addAll(rig.disk.files(Kind.SEGMENT));
          return !outcomes.isEmpty();
        });
    rig.runMillis(10_000);

    assertThat(written).as("the segments that the repair wrote").hasSize(1);
    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
  }

  @Test
  void repairThatWaitsForRoomLeavesAloneWhatFollowsARecoverysCut() {
    StoredLog log = rig.logInSegments();
    rig.disk.remove("stream1-0.index");
    rig.disk.flipBit("stream1-0.segment", 1_000);
    rig.disk.setCapacityBytes(rig.disk.usedBytes() + rig.settings.reserveBytes() * 5 / 8);
    rig.runMillis(1_000);
    var outcomes = new ArrayList<Boolean>();
    log.repair(entries(5, 40), outcomes::add);

    var isCut = new AtomicBoolean();
    log.setAsideAfter(3, 9, 0, cut -> cut.apply(() -> isCut.set(true)));
    rig.runUntil(isCut::get);
    log.setGeneration(9);
    var expected = new ArrayList<>(entries(1, 3));
    for (long index = 4; index <= 50; index++) {
      expected.add(StoreRig.entry(index, 2));
      log.append(expected.getLast());
    }
    rig.sync();
    log.commit(50);
    rig.runMillis(5_000);
    assertThat(outcomes).containsExactly(false);

    rig.disk.setCapacityBytes(1L << 40);
    rig.runMillis(1_000);
    log.repair(entries(5, 40), outcomes::add);
    rig.runUntil(() -> outcomes.size() == 2);
    rig.runMillis(5_000);
    rig.close();
    rig.start();
    assertThat(rig.readAll(rig.owned(rig.log(1)))).isEqualTo(expected);
  }

  @Test
  void repairInPlaceNeedsNoRoom() {
    StoredLog log = rig.logInSegments();
    rig.disk.flipBit("stream1-0.segment", 1_000);
    rig.disk.setCapacityBytes(rig.disk.usedBytes());
    rig.runMillis(1_000);

    log.repair(entries(5, 5), _ -> {});
    rig.runMillis(10);

    assertThat(rig.readAll(log)).isEqualTo(entries(1, 300));
  }

  @Test
  void rebuildOfALostIndexWaitsForRoom() {
    StoredLog log = rig.logInSegments();
    rig.disk.remove("stream1-0.index");
    rig.disk.setCapacityBytes(rig.disk.usedBytes());

    rig.runMillis(10_000);
    assertThat(rig.failures).isEmpty();
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 300));

    rig.disk.setCapacityBytes(1L << 40);
    rig.runUntil(() -> rig.disk.list().contains("stream1-0.index"));
  }

  @Test
  void lostIndexIsRebuiltWithoutTroublingTheOwner() {
    StoredLog log = rig.logInSegments();
    rig.disk.remove("stream1-0.index");

    assertThat(rig.read(log, 20, 0)).isEqualTo(new Read.Entries(38, entries(20, 20)));
    rig.runMillis(10);
    assertThat(rig.disk.files(Kind.INDEX)).contains("stream1-0.index");
    assertThat(rig.damageReports).isEmpty();
  }

  @Test
  void damageBeforeTheTailKeepsThePrefixAndRenewsTheIncarnation() {
    int incarnation = rig.store.incarnation();
    rig.save(rig.newLog(1), 10);
    rig.disk.cutPower();
    rig.disk.flipBit("0.wal", 1_300);
    rig.start();

    assertThat(rig.log(1).lastIndex()).isEqualTo(3);
    int renewed = rig.store.incarnation();
    assertThat(renewed).isNotEqualTo(incarnation);
    rig.cutPowerAndStart();
    assertThat(rig.store.incarnation()).isEqualTo(renewed);
  }

  @Test
  void eitherCopyOfTheCheckpointWillDoButWithNeitherTheNodeStartsAfresh() {
    rig.logInSegments();
    int incarnation = rig.store.incarnation();
    rig.disk.cutPower();
    rig.disk.flipBit("a.checkpoint", 14);
    rig.start();
    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    assertThat(rig.log(1).lastIndex()).isEqualTo(300);

    rig.disk.cutPower();
    rig.disk.flipBit("a.checkpoint", 50);
    rig.disk.remove("b.checkpoint");
    rig.start();
    assertThat(rig.store.incarnation()).isNotEqualTo(incarnation);
    assertThat(rig.store.logs()).isEmpty();
  }

  @Test
  void zeroedSectorIsDamageEvenIfTheWritesThatVouchForItLieDeepInTheNextFile() throws IOException {
    rig.settings =
        new StoreSettings(1, 32 << 20, 512 << 10, 4 << 20, 8 << 20, 512, 64 << 20, 0, seconds(60));
    rig.cutPowerAndStart();
    String firstFile = rig.disk.files(Kind.WAL).getFirst();
    StoredLog log = rig.newLog(1);
    // One write fills the first file, and half of the second.
    for (int index = 1; index <= 12; index++) {
      log.append(new Entry(index, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.allocate(450_000)));
    }
    rig.save(log, 5);
    int incarnation = rig.store.incarnation();
    rig.disk.cutPower();

    rig.disk.openToMend(firstFile).write(ByteBuffer.allocate(SimFile.SECTOR_BYTES), 3 << 20);
    rig.start();

    assertThat(rig.store.incarnation()).isNotEqualTo(incarnation);
  }

  private void repairUntilWritten(StoredLog log, List<Entry> copies, Runnable whenWritten) {
    Runnable again = () -> repairUntilWritten(log, copies, whenWritten);
    log.repair(
        copies,
        isWritten -> {
          if (isWritten) {
            whenWritten.run();
          } else {
            rig.loop.loops().shardOf(log.id()).schedule(rig.settings.flushIntervalNanos(), again);
          }
        });
  }
}
