package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static dev.keelson.store.engine.StoreRig.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stories of one store on a simulated disk. */
class StoreTest {
  private final StoreRig rig = new StoreRig(1);

  @Test
  void manyLogsShareOneSyncAndNeedNoFiles() {
    List<Long> syncs = new ArrayList<>();
    rig.store.onSync(syncs::add);
    for (long id = 0; id < 40; id++) {
      rig.newLog(id).append(entry(1, 1));
    }
    rig.sync();

    assertThat(syncs).singleElement().matches(nanos -> Nanos.toMillis(nanos) == 2);
    assertThat(rig.store.logs()).allMatch(log -> log.durableIndex() == 1);
    assertThat(rig.disk.files(Kind.SEGMENT)).isEmpty();
  }

  @Test
  void writeUnderWayCannotVouchForTheEntryThatReplacedItsOwn() {
    StoredLog log = rig.newLog(1);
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
    StoredLog log = rig.newLog(1);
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
    StoredLog log = rig.newLog(1);
    rig.disk.failNextSync();
    log.append(entry(1, 1));
    rig.runMillis(1);
    log.append(entry(2, 1));
    rig.runMillis(1_000);

    assertThat(rig.failures).hasSize(1);
    assertThat(log.durableIndex()).isZero();
  }

  @Test
  void partitionThatCannotCommitPinsNeitherMemoryNorTheWriteAheadLog() {
    StoredLog stuck = rig.newLog(1);
    entries(1, 10).forEach(stuck::append);
    rig.save(rig.newLog(2), 5_000);

    assertThat(rig.store.roomBytes()).isGreaterThan(rig.store.capacityBytes() / 2);
    assertThat(rig.disk.files(Kind.WAL)).hasSizeLessThan(12);
    assertThat(stuck.cached(1)).isEqualTo(entry(1, 1));
    rig.cutPowerAndStart();
    assertThat(rig.log(1).cached(10)).isEqualTo(entry(10, 1));
  }

  @Test
  void logWithNoOwnerSurvivesCheckpoints() {
    rig.save(rig.newLog(1), 50);
    rig.cutPowerAndStart();
    Snapshot snapshot = rig.log(1).recoveredSnapshot();
    rig.save(rig.newLog(2), 1_000);
    rig.cutPowerAndStart();

    List<Entry> replayed = new ArrayList<>();
    rig.log(1).replay(replayed::add);
    assertThat(replayed).isEqualTo(entries(snapshot.index() + 1, 50));
  }

  @Test
  void oldEntriesAreFoundByOffsetAndByTime() {
    StoredLog log = rig.logInSegments();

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
    try (Disk.File file = rig.disk.openToMend("a.checkpoint")) {
      ByteBuffer header = ByteBuffer.allocate(20);
      file.read(header, 0);
      header.putInt(8, 1).putInt(16, Checksum.of(header, 0, 16));
      file.write(header.flip(), 0);
    }

    assertThatThrownBy(rig::start)
        .cause()
        .hasMessageContaining("was written before Keelson's formats were stable");
  }
}
