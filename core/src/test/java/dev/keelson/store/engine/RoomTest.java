package dev.keelson.store.engine;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.store.engine.StoreRig.entries;
import static dev.keelson.store.engine.StoreRig.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.raft.Entry;
import dev.keelson.store.CompactionPolicy;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What starts and segments may take of the disk. */
class RoomTest {
  private static final long TERMS_PER_RESTART = 1 << 20;

  private final StoreRig rig = new StoreRig(1);

  /** Segments are large here, and checkpoints are far apart. */
  private void useLargeFiles() {
    rig.settings =
        new StoreSettings(
            1, 128 << 10, 4 << 10, 16 << 10, 8 << 20, 512, 1 << 20, 384 << 10, millis(200));
    rig.cutPowerAndStart();
  }

  @Test
  void startsAddNoSegments() {
    useLargeFiles();
    rig.newLog(1);
    for (int starts = 0; starts < 20; starts++) {
      rig.save(rig.owned(rig.log(1)), 25);
      rig.runMillis(500);
      switch (starts % 3) {
        case 0 -> rig.close();
        case 1 -> rig.disk.crash();
        default -> rig.disk.cutPower();
      }
      rig.start();
    }

    assertThat(rig.disk.files(Kind.SEGMENT)).hasSize(1);
    rig.log(1).commit(500);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 500));
  }

  /** Each restart brings an election, and the term of every entry stays on the heap. */
  @Test
  void electionsTakeOnlyAFewBytesOfHeapEach() {
    elect(500);

    assertThat(rig.store.heapBytes()).as("the heap after 500 elections").isLessThan(3_000);
    rig.start();
    for (int index = 1; index <= 500; index++) {
      assertThat(rig.log(1).termAt(index)).isEqualTo(index * TERMS_PER_RESTART);
    }
  }

  /** Those few bytes go only when retention removes the entries, and it may never do so. */
  @Test
  @KnownBug(id = "F19", failsWith = "the heap after 5,000 elections")
  void electionsDoNotAddUpOnTheHeap() {
    elect(5_000);

    assertThat(rig.store.heapBytes()).as("the heap after 5,000 elections").isLessThan(3_000);
  }

  private void elect(int times) {
    useLargeFiles();
    StoredLog log = rig.newLog(1);
    for (int index = 1; index <= times; index++) {
      log.append(entry(index, index * TERMS_PER_RESTART));
      rig.sync();
      log.commit(index);
    }
    rig.close();
  }

  /** No later append to any of these logs says that its entry has committed. */
  @Test
  void startDoesNotHoldTheLastEntryOfEveryLogOnTheHeap() {
    useLargeFiles();
    for (int id = 1; id <= 100; id++) {
      StoredLog log = rig.newLog(id);
      log.append(new Entry(1, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.allocate(8_000)));
      rig.sync();
      log.commit(1);
    }

    rig.disk.crash();
    rig.start();

    assertThat(rig.store.logs()).hasSize(100).allMatch(log -> log.lastIndex() == 1);
    long onHeap = rig.store.logs().stream().filter(log -> log.cached(1) != null).count();
    assertThat(onHeap * 8_000).isLessThan(rig.settings.memoryBytes());
  }

  @Test
  void damageThatASnapshotCoversDoesNotCostWhatAStartAddsToTheLog() {
    useLargeFiles();
    rig.save(rig.newLog(1), 10);
    rig.close();
    rig.start();
    rig.save(rig.log(1), 30);
    int incarnation = rig.store.incarnation();
    rig.disk.crash();
    rig.disk.flipBit(rig.disk.files(Kind.SEGMENT).getFirst(), 1_000);

    rig.start();

    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    assertThat(rig.log(1).lastIndex()).isEqualTo(40);
  }

  /** The index is what lets a replay enter the segment beyond the damage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coveredDamageWithAPartlyLostIndexDoesNotCostWhatAStartAddsToTheLog(boolean byPowerCut) {
    for (int slot = 7; slot < 40; slot++) {
      rig.disk.wipe();
      useLargeFiles();
      rig.save(rig.newLog(1), 100);
      rig.close();
      rig.start();
      rig.save(rig.log(1), 100);
      int incarnation = rig.store.incarnation();
      rig.disk.crash();
      rig.disk.flipBit(rig.disk.files(Kind.SEGMENT).getFirst(), 41 * 512);
      if (!byPowerCut) {
        rig.disk.flipBit(rig.disk.files(Kind.INDEX).getFirst(), 36 * slot);
      }

      rig.start();
      if (byPowerCut) {
        rig.cutPowerAndStart();
      }

      var replayed = new ArrayList<Entry>();
      rig.log(1).replay(replayed::add);
      assertThat(replayed).isEqualTo(entries(101, 200));
      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    }
  }

  @Test
  void crashAtAnyMomentOfFillingTheDiskLeavesRoomToStart() {
    for (int capacityBytes = 600 << 10; capacityBytes < 3 << 20; capacityBytes += 150 << 10) {
      rig.disk.wipe();
      useLargeFiles();
      rig.disk.setCapacityBytes(capacityBytes);
      StoredLog log = rig.newLog(1);
      rig.save(log, 1);
      rig.close();
      rig.start();
      log = rig.owned(rig.log(1));
      while (!rig.store.isFull()) {
        rig.save(log, 1);
      }
      long saved = log.lastIndex();

      rig.disk.crash();
      rig.start();

      rig.log(1).commit(saved);
      assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, saved));
    }
  }

  /**
   * The log says that an entry has committed only with the next, so a start must keep these twice.
   */
  @Test
  void crashWhileManyLogsFillTheDiskWithOneEntryEachLeavesRoomToStart() {
    useLargeFiles();
    rig.disk.setCapacityBytes(2 << 20);
    int logs = 0;
    while (!rig.store.isFull()) {
      StoredLog log = rig.newLog(++logs);
      log.append(new Entry(1, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.allocate(8_000)));
      rig.sync();
      log.commit(1);
      rig.runUntil(() -> rig.store.roomBytes() > 0);
    }

    rig.disk.crash();
    rig.start();

    assertThat(rig.store.logs()).hasSize(logs).allMatch(log -> log.lastIndex() == 1);
  }

  @Test
  void settingsThatCloseEverySegmentAtOnceMakeOnlyAFew() {
    useLargeFiles();
    StoredLog compacted = rig.newLog(1);
    var policy = new CompactionPolicy(0, 1L << 40, Long.MAX_VALUE, 0.5, 1, 1 << 20);
    compacted.compact(new StoredLog.Compaction(policy, BatchFilter.INSTANCE, () -> Long.MAX_VALUE));
    StoredLog expiring = rig.newLog(2);
    expiring.retain(1, -1); // Nothing is allowed to go, as while the controller is away.

    for (int flushes = 0; flushes < 100; flushes++) {
      rig.save(compacted, 1);
      rig.save(expiring, 1);
      rig.runMillis(250);
    }

    assertThat(rig.disk.files(Kind.SEGMENT)).hasSizeLessThan(20);
    rig.close();
    assertThat(rig.store.heapBytes()).as("the heap that they count for").isGreaterThan(2_000);
    rig.start();
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 100));
  }

  @Test
  void diskWithNoInodesLeftIsFullAndDeletingLogsMendsIt() {
    rig.disk.setCapacityFiles(300);
    for (int id = 1; id <= 320; id++) {
      StoredLog log = rig.newLog(id);
      log.append(entry(1, 1));
      rig.sync();
      log.commit(1);
    }
    rig.runMillis(1_000);
    assertThat(rig.failures).isEmpty();
    assertThat(rig.store.isFull()).isTrue();

    rig.cutPowerAndStart();
    rig.store.logs().forEach(log -> rig.owned(log).commit(1));
    rig.runMillis(1_000);
    assertThat(rig.readAll(rig.log(320))).isEqualTo(entries(1, 1));

    rig.store.logs().stream().limit(250).forEach(StoredLog::delete);
    rig.runUntil(() -> !rig.store.isFull());
    assertThat(rig.failures).isEmpty();
  }
}
