package dev.keelson.store;

import static dev.keelson.store.StoreRig.entries;
import static dev.keelson.store.StoreRig.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.SimDisk.Kind;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Owner;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.StoredLog.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stories of one store on a simulated disk. */
class StoreTest {
  private final StoreRig rig = new StoreRig(1);
  private final List<Long> damageReports = new ArrayList<>();

  private StoredLog owned(StoredLog log) {
    log.attach(
        new Owner() {
          @Override
          public Snapshot snapshot() {
            return new Snapshot(log.commitIndex(), new byte[] {42});
          }

          @Override
          public void onDurable() {}

          @Override
          public void onDamage(long index) {
            damageReports.add(index);
          }
        });
    return log;
  }

  private StoredLog newLog(long id) {
    return owned(rig.store.create(id, 7));
  }

  /** Appends, syncs and commits one entry after another. */
  private void save(StoredLog log, int count) {
    for (int i = 0; i < count; i++) {
      log.append(entry(log.lastIndex() + 1, 1));
      rig.sync();
      log.commit(log.lastIndex());
    }
  }

  private StoredLog logInSegments() {
    StoredLog log = newLog(1);
    save(log, 300);
    rig.runMillis(1_000);
    assertThat(log.cached(200)).isNull();
    return log;
  }

  @Test
  void manyLogsShareOneSyncAndNeedNoFiles() {
    List<Long> syncs = new ArrayList<>();
    rig.store.onSync(syncs::add);
    for (long id = 0; id < 40; id++) {
      newLog(id).append(entry(1, 1));
    }
    rig.sync();

    assertThat(syncs).singleElement().matches(nanos -> Nanos.toMillis(nanos) == 2);
    assertThat(rig.store.logs()).allMatch(log -> log.durableIndex() == 1);
    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
  }

  @Test
  void writeUnderWayCannotVouchForTheEntryThatReplacedItsOwn() {
    StoredLog log = newLog(1);
    log.append(entry(1, 1));
    rig.runMillis(1);
    log.truncateAfter(0);
    log.append(entry(1, 1));

    rig.runMillis(2);
    assertThat(rig.store.durablePosition()).isPositive();
    assertThat(log.durableIndex()).isZero();
    rig.sync();
    assertThat(log.durableIndex()).isEqualTo(1);
  }

  @Test
  void whatWasRecoveredFromThePageCacheSurvivesALaterPowerCut() {
    for (long seed = 0; seed < 20; seed++) {
      StoreRig other = new StoreRig(seed);
      other.store.create(1, 7).append(entry(1, 1));
      other.runMillis(1);
      other.disk.crash();
      other.start();
      assertThat(other.log(1).durableIndex()).isEqualTo(1);

      other.cutPowerAndStart();

      assertThat(other.log(1).lastIndex()).isEqualTo(1);
    }
  }

  @Test
  void frozenDiskUsesUpRoomButStillServesFromMemory() {
    StoredLog log = newLog(1);
    rig.disk.freeze();
    while (rig.store.roomBytes() > 0) {
      log.append(entry(log.lastIndex() + 1, 1));
      log.commit(log.lastIndex());
    }
    rig.runMillis(5_000);

    assertThat(rig.store.oldestPendingWriteNanos()).isEqualTo(Nanos.seconds(5));
    assertThat(rig.readAll(log)).isEqualTo(entries(1, log.lastIndex()));

    rig.disk.thaw();
    rig.runMillis(1_000);
    assertThat(rig.store.oldestPendingWriteNanos()).isZero();
    assertThat(rig.store.roomBytes()).isGreaterThan(rig.store.capacityBytes() * 3 / 4);
  }

  @Test
  void failedSyncIsFatalAndNothingIsDurableAfterIt() {
    StoredLog log = newLog(1);
    rig.disk.failNextSync();
    log.append(entry(1, 1));
    rig.runMillis(1);
    log.append(entry(2, 1));
    rig.runMillis(1_000);

    assertThat(rig.failures).hasSize(1);
    assertThat(log.durableIndex()).isZero();
  }

  @Test
  void streamThatCannotCommitPinsNeitherMemoryNorTheWriteAheadLog() {
    StoredLog stuck = newLog(1);
    entries(1, 10).forEach(stuck::append);
    save(newLog(2), 5_000);

    assertThat(rig.store.roomBytes()).isGreaterThan(rig.store.capacityBytes() / 2);
    assertThat(rig.disk.files(Kind.WAL)).hasSizeLessThan(12);
    assertThat(stuck.cached(1)).isEqualTo(entry(1, 1));
    rig.cutPowerAndStart();
    assertThat(rig.log(1).cached(10)).isEqualTo(entry(10, 1));
  }

  @Test
  void logWithNoOwnerSurvivesCheckpoints() {
    save(newLog(1), 50);
    rig.cutPowerAndStart();
    Snapshot snapshot = rig.log(1).recoveredSnapshot();
    save(newLog(2), 1_000);
    rig.cutPowerAndStart();

    List<Entry> replayed = new ArrayList<>();
    rig.log(1).replay(replayed::add);
    assertThat(replayed).isEqualTo(entries(snapshot.index() + 1, 50));
  }

  @Test
  void oldEntriesAreFoundByOffsetAndByTime() {
    StoredLog log = logInSegments();

    assertThat(rig.await(done -> log.readFromOffset(101, 400, Priority.URGENT, done)))
        .isEqualTo(new Read.Entries(100, entries(51, 52)));
    assertThat(rig.await(done -> log.findByTime(1_495, 0, done)))
        .isEqualTo(new Read.Entries(298, entries(150, 150)));
    assertThat(rig.await(done -> log.findByTime(0, 598, done)))
        .isEqualTo(new Read.Entries(598, entries(300, 300)));
    assertThat(rig.await(done -> log.findByTime(3_001, 0, done)))
        .isEqualTo(new Read.Entries(600, List.of()));
  }

  @Test
  void flippedBitInASegmentIsNeverServedAndIsReportedUntilRepaired() {
    StoredLog log = logInSegments();
    rig.disk.flipBit("stream1-0.segment", 1_000);

    rig.runUntil(() -> damageReports.size() == 3);
    assertThat(damageReports).containsOnly(5L);
    assertThat(rig.read(log, 5, 0)).isEqualTo(new Read.Damaged());
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 4));

    log.repair(entries(5, 5), () -> {});
    rig.runMillis(10);
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 300));
  }

  @Test
  void scrubReachesTheLastSegmentsOfANodeThatNeverRunsForAWholeRound() {
    logInSegments();
    rig.close();
    List<String> segments = rig.disk.files(Kind.SEGMENT);
    rig.disk.flipBit(segments.get(segments.size() - 2), 1_000);

    for (int starts = 0; starts < 100 && damageReports.isEmpty(); starts++) {
      rig.start();
      owned(rig.log(1));
      rig.runMillis(3_040);
      rig.close();
    }

    assertThat(damageReports).isNotEmpty();
  }

  @Test
  void missingSegmentCostsNeitherTheTailNorTheIncarnation() {
    logInSegments();
    int incarnation = rig.store.incarnation();
    rig.close();
    rig.disk.remove("stream1-0.segment");
    rig.start();
    StoredLog log = owned(rig.log(1));

    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    assertThat(log.lastIndex()).isEqualTo(300);
    assertThat(rig.read(log, 1, 0)).isEqualTo(new Read.Damaged());
    log.repair(entries(1, 100), () -> {});
    rig.runMillis(100);
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 300));
  }

  @Test
  void lostIndexIsRebuiltWithoutTroublingTheOwner() {
    StoredLog log = logInSegments();
    rig.disk.remove("stream1-0.index");

    assertThat(rig.read(log, 20, 0)).isEqualTo(new Read.Entries(38, entries(20, 20)));
    rig.runMillis(10);
    assertThat(rig.disk.files(Kind.INDEX)).contains("stream1-0.index");
    assertThat(damageReports).isEmpty();
  }

  @Test
  void damageBeforeTheTailKeepsThePrefixAndRenewsTheIncarnation() {
    int incarnation = rig.store.incarnation();
    save(newLog(1), 10);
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
    logInSegments();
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
  void renewedIncarnationTakesEffectOnceItIsDurable() {
    int incarnation = rig.store.incarnation();
    List<Integer> seen = new ArrayList<>();
    rig.store.renewIncarnation(() -> seen.add(rig.store.incarnation()));
    assertThat(rig.store.incarnation()).isEqualTo(incarnation);

    rig.sync();
    rig.cutPowerAndStart();

    assertThat(seen).containsExactly(rig.store.incarnation()).doesNotContain(incarnation);
  }

  @Test
  void retentionDropsOldSegmentsAndAtLastAllOfThem() {
    StoredLog log = logInSegments();
    log.retain(-1, 20_000, -1);
    rig.runMillis(1_000);
    assertThat(log.sizeBytes()).isBetween(20_000L, 30_000L);
    assertThat(rig.read(log, 1, 0)).isEqualTo(new Read.Gone());

    log.retain(60_000, -1, -1);
    rig.runMillis(61_000);
    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
    rig.cutPowerAndStart();
    assertThat(rig.log(1).base()).isEqualTo(new Base(300, 1, 600));
  }

  @Test
  void ageIsTimeInServiceWhateverTheClockSaysAndAddsUpOverRestarts() {
    logInSegments().retain(60_000, -1, -1);
    rig.loop.jumpWallClock(3_600_000);
    rig.runMillis(40_000);
    rig.close();
    rig.scheduler.runFor(Nanos.seconds(3_600));
    rig.start();
    owned(rig.log(1)).retain(60_000, -1, -1);

    rig.runMillis(10_000);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 300));
    rig.runMillis(15_000);
    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
  }

  @Test
  void fillingDiskSaysSoInTimeAndRetentionEmptiesIt() {
    rig.disk.setCapacityBytes(1 << 20);
    StoredLog log = newLog(1);
    while (!rig.store.isFull()) {
      save(log, 1);
    }
    rig.runMillis(1_000);
    assertThat(rig.store.isFull()).isTrue();

    log.retain(-1, -1, log.endOffset());
    rig.runUntil(() -> !rig.store.isFull());
    assertThat(rig.failures).isEmpty();
  }

  @Test
  void diskThatSomethingElseHasFilledToTheBrimIsWaitedOut() {
    StoredLog log = logInSegments();
    rig.disk.setCapacityBytes(rig.disk.usedBytes());
    save(log, 20);
    rig.runMillis(60_000);
    assertThat(rig.store.isFull()).isTrue();

    rig.disk.setCapacityBytes(1 << 30);
    save(log, 500);
    assertThat(rig.store.isFull()).isFalse();
    assertThat(rig.failures).isEmpty();
    assertThat(rig.readAll(log)).isEqualTo(entries(1, 820));
  }

  @Test
  void deletedLogLeavesNoFiles() {
    logInSegments().delete();
    rig.runMillis(1_000);

    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
    assertThat(rig.disk.files(Kind.INDEX)).isEmpty();
  }

  @Test
  void folderOfAnotherNodeIsRefused() {
    rig.disk.crash();
    rig.settings = SimDisk.settings(3, StoreRig.MEMORY_BYTES);

    assertThatThrownBy(rig::start)
        .cause()
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageEndingWith(
            "belongs to node 1, but --id is 3. Use --id 1, or give node 3 an empty folder.");
  }

  @Test
  void folderOfAnOlderFormatIsRefused() throws IOException {
    rig.disk.crash();
    try (Disk.File file = rig.disk.open("a.checkpoint")) {
      ByteBuffer header = ByteBuffer.allocate(20);
      file.read(header, 0);
      header.putInt(8, 1).putInt(16, Checksum.of(header, 0, 16));
      file.write(header.flip(), 0);
    }

    assertThatThrownBy(rig::start)
        .cause()
        .hasMessageContaining("is in format 1, but this release reads format 2");
  }
}
