package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.SimDisk.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store on a volume that serves only so many bytes a second, first come first served. */
class CappedVolumeTest {
  private static final long CAP = 8_000_000;

  private record Unsaved(StoredLog log, long index, long position, int bytes, long sinceNanos) {}

  private final StoreRig rig = new StoreRig(1);
  private final Deque<Unsaved> unsaved = new ArrayDeque<>();
  private List<StoredLog> logs = List.of();
  private int appended;
  private long longestWaitNanos;

  @ParameterizedTest
  @CsvSource({"1, 16000", "20, 1000", "20, 100000", "100, 4000"})
  void anOverloadIsSavedAtAnEvenRate(int logCount, int entryBytes) {
    start(logCount);
    rig.disk.setCaps(CAP, 3_000);

    List<Long> saved = savedEachSecond(20, 3 * CAP / 2, entryBytes);

    // Each byte is written twice, and a tenth goes in checksums, pages and checkpoints.
    long bestLastingBytes = CAP / 2 * 9 / 10;
    assertThat(saved).allMatch(bytes -> bytes >= bestLastingBytes * 8 / 10);
  }

  @ParameterizedTest
  @CsvSource({"300000", "500000", "700000", "1000000"})
  void largeEntriesThatOverloadTheVolumeAreNotTakenForAStall(int entryBytes) {
    start(StoreSettings.of(1, 160 << 20), 30);
    rig.disk.setCaps(CAP, 3_000);
    savedEachSecond(5, CAP / 4, entryBytes);

    List<Long> saved = savedEachSecond(30, 3 * CAP, entryBytes);

    assertThat(saved).allMatch(bytes -> bytes > 0);
  }

  @Test
  void theScrubLeavesTheSegmentsTheirShare() {
    start(20);
    savedEachSecond(28, CAP / 4, 16_000);
    rig.disk.setCaps(CAP, 3_000);
    long readBefore = rig.disk.readBytes();

    List<Long> saved = savedEachSecond(10, 3 * CAP / 2, 16_000);

    assertThat(rig.disk.readBytes() - readBefore).as("read by the scrub").isBetween(1L, 1L << 20);
    assertThat(saved).allMatch(bytes -> bytes > CAP * 36 / 100);
    assertThat(saved.stream().mapToLong(each -> each).sum()).isLessThan(10 * CAP * 6 / 10);
  }

  @Test
  void onceTheBacklogHasClearedNoWaitIsLong() {
    start(20);
    rig.disk.setCaps(CAP, 3_000);
    savedEachSecond(15, 3 * CAP / 2, 16_000);
    savedEachSecond(2, CAP / 4, 16_000);

    longestWaitNanos = 0;
    savedEachSecond(20, CAP / 4, 16_000);

    assertThat(longestWaitNanos).isLessThan(Nanos.millis(100));
  }

  @Test
  void aLateCheckpointGivesRoomInStepWithItsSyncs() {
    start(200);
    rig.disk.setSegmentSyncNanos(Nanos.millis(600));

    List<Long> saved = savedEachSecond(20, CAP, 4_000);

    assertThat(saved).anyMatch(bytes -> bytes < CAP * 3 / 4).allMatch(bytes -> bytes > 0);
  }

  @ParameterizedTest
  @CsvSource({"45", "100", "500"})
  void aDiskThatTurnsSlowToSyncStillTakesTheWholeLoad(int syncMillis) {
    start(1);
    savedEachSecond(1, CAP / 2, 300_000);
    rig.disk.setSyncNanos(Nanos.millis(syncMillis));

    long savedBytes = savedEachSecond(10, CAP / 2, 300_000).stream().mapToLong(each -> each).sum();

    assertThat(savedBytes).isGreaterThan(10 * CAP / 2 * 3 / 4);
  }

  @Test
  void aDiskThatTurnsSlowerInStepsStillTakesMoreEntriesThanItHasSyncs() {
    int entryBytes = 500_000;
    long rate = 40L * entryBytes;
    start(StoreSettings.of(1, 160 << 20), 4);
    savedEachSecond(1, rate, entryBytes);

    for (int syncMillis : List.of(100, 300)) {
      rig.disk.setSyncNanos(
          () -> Nanos.millis(syncMillis + rig.loop.random().nextInt(syncMillis / 2)));
      List<Long> saved = savedEachSecond(10, rate, entryBytes);

      assertThat(saved.stream().mapToLong(each -> each).sum())
          .as("saved with syncs of %d ms: %s", syncMillis, saved)
          .isGreaterThan(10 * rate * 3 / 4);
    }
  }

  @Test
  void aFrozenDiskIsBackloggedOnlyByWhatHasNotCommitted() {
    start(1);
    StoredLog log = logs.getFirst();
    rig.save(log, 1);
    rig.disk.freeze();

    while (!rig.store.isBacklogged()) {
      append(100_000);
    }
    log.commit(log.lastIndex());

    assertThat(rig.store.isBacklogged()).isFalse();
  }

  @Test
  void aWriteToTheLogDoesNotMakeTheVolumeReadItsPageFirst() {
    start(1);
    rig.disk.setCaps(CAP, 3_000);

    rig.save(logs.getFirst(), 1);
    long readsAtFirst = rig.disk.pagesReadForWrites();
    rig.save(logs.getFirst(), 200);
    append(300_000);
    rig.sync();

    assertThat(rig.disk.pagesReadForWrites()).isEqualTo(readsAtFirst);
  }

  @ParameterizedTest
  @CsvSource({"1000", "5000", "16000", "40000"})
  void aLongReadTakesFewOperationsAndReadsLittleTwice(int entryBytes) {
    start(1);
    savedEachSecond(1, 2_000_000, entryBytes);
    rig.runMillis(3_000);
    rig.cutPowerAndStart();
    rig.disk.setCaps(Long.MAX_VALUE, 100);
    long beganNanos = rig.loop.nanos();
    long readBefore = rig.disk.readBytes();

    var read = (Read.Entries) rig.read(rig.log(0), 1, 800_000);

    assertThat(read.entries()).hasSize(800_000 / entryBytes);
    assertThat(rig.loop.nanos() - beganNanos).isLessThan(Nanos.millis(300));
    assertThat(rig.disk.readBytes() - readBefore).isLessThan(1_000_000);
  }

  @Test
  void aStartWaitsForFewSyncsHoweverManySegmentsItWrites() {
    start(300);
    savedEachSecond(1, 1_900_000, 3_000);
    rig.disk.crash();
    int[] syncs = {0};
    rig.disk.setSyncNanos(() -> ++syncs[0]);

    rig.start();

    assertThat(rig.disk.files(Kind.SEGMENT)).hasSize(300);
    assertThat(syncs[0]).isLessThan(10);
  }

  @Test
  void anOwnersReplayReadsOnlyWhatTheStartHasWritten() {
    start(1);
    savedEachSecond(1, 200_000, 1_000);
    rig.close();
    rig.start();
    logs = List.of(rig.owned(rig.log(0)));
    rig.runMillis(100);
    for (int i = 0; i < 140; i++) {
      append(1_000);
      rig.sync();
      logs.getFirst().commit(logs.getFirst().lastIndex());
    }
    rig.cutPowerAndStart();
    long readBefore = rig.disk.readBytes();
    var replayed = new ArrayList<Long>();

    rig.log(0).replay(entry -> replayed.add(entry.index()));

    assertThat(replayed).isEqualTo(LongStream.rangeClosed(200, 340).boxed().toList());
    assertThat(rig.disk.readBytes() - readBefore).isBetween(140_000L, 170_000L);
  }

  @Test
  void aStartThatFindsItsLogAtTheMarkReadsNoSpareFile() {
    start(1);
    savedEachSecond(4, CAP, 4_000);
    rig.runMillis(61_000);
    rig.disk.crash();
    long logBytes = rig.disk.bytesIn(Kind.WAL);
    long readBefore = rig.disk.readBytes();

    rig.start();

    assertThat(rig.disk.readBytes() - readBefore).isLessThan(logBytes / 2);
  }

  private void start(int logCount) {
    start(
        new StoreSettings(
            1, 16 << 20, 128 << 10, 2 << 20, 4 << 20, 32 << 10, 2 << 20, 0, Nanos.seconds(2)),
        logCount);
  }

  private void start(StoreSettings settings, int logCount) {
    rig.settings = settings;
    rig.cutPowerAndStart();
    logs = LongStream.range(0, logCount).mapToObj(rig::newLog).toList();
    logs.forEach(log -> rig.allowWhatIsDue(log).retain(-1, (8 << 20) / logCount));
  }

  /** Offers entries as a leader would, and commits each once it is durable. */
  private List<Long> savedEachSecond(int seconds, long bytesPerSecond, int entryBytes) {
    var saved = new ArrayList<Long>();
    long dueBytes = 0;
    while (saved.size() < seconds) {
      long bytes = 0;
      for (int milli = 0; milli < 1_000; milli++) {
        dueBytes += bytesPerSecond / 1_000;
        for (; dueBytes >= entryBytes && mayAppend(); dueBytes -= entryBytes) {
          append(entryBytes);
        }
        rig.runMillis(1);
        while (!unsaved.isEmpty() && unsaved.peek().position <= rig.store.durablePosition()) {
          Unsaved entry = unsaved.remove();
          entry.log.commit(entry.index);
          bytes += entry.bytes;
          longestWaitNanos = Math.max(longestWaitNanos, rig.loop.nanos() - entry.sinceNanos);
        }
      }
      saved.add(bytes);
    }
    assertThat(rig.failures).isEmpty();
    return saved;
  }

  private boolean mayAppend() {
    return rig.store.roomBytes() > 0 && !rig.store.isBacklogged();
  }

  private void append(int bytes) {
    StoredLog log = logs.get(appended++ % logs.size());
    log.append(
        new Entry(log.lastIndex() + 1, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.allocate(bytes)));
    unsaved.add(
        new Unsaved(log, log.lastIndex(), rig.store.appendedPosition(), bytes, rig.loop.nanos()));
  }
}
