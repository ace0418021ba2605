package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static dev.keelson.store.engine.StoreRig.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.checkpoint.FolderFingerprint;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Stories of a store that is given all that it has room for, spread over many logs. */
class BusyStoreTest {
  private static final int LOGS = 100;
  private static final int ENTRIES = 100;

  @Test
  void checkpointsAreSpacedByWhatTheyCost() throws IOException {
    StoreRig rig = new StoreRig(1);
    fill(rig);

    // Each checkpoint takes the next number for the folder's fingerprint.
    long checkpoints = Collections.max(FolderFingerprint.numbers(rig.disk.list()));
    assertThat(rig.store.appendedPosition() / checkpoints)
        .isGreaterThan(4 * rig.settings.checkpointBytes());
  }

  @Test
  void storeWithMuchMemoryFlushesManyLogsSeldom() {
    StoreRig rig = new StoreRig(1);
    rig.settings =
        new StoreSettings(
            1, 4 << 20, 4 << 10, 1 << 20, 1 << 20, 4 << 10, 32 << 10, 0, Nanos.seconds(60));
    rig.cutPowerAndStart();

    fill(rig);

    assertThat(rig.disk.opensForWriting()).isLessThan(LOGS * ENTRIES / 4);
    assertThat(rig.disk.files(Kind.INDEX)).as("the indexes of small segments").isEmpty();
  }

  @Test
  void memoryThatTurnsOverQuicklyCachesMoreUntilTheLoadEnds() {
    StoreRig rig = new StoreRig(1);
    int memoryBytes = 256 << 10;
    rig.settings =
        new StoreSettings(
            1, memoryBytes, 4 << 10, 1 << 20, 1 << 20, 4 << 10, 1 << 20, 0, Nanos.seconds(10));
    rig.cutPowerAndStart();

    fill(rig);
    rig.scheduler.runFor(Nanos.millis(500));
    assertThat(rig.store.roomBytes()).isLessThanOrEqualTo(memoryBytes * 5 / 8);

    rig.scheduler.runFor(Nanos.seconds(21));
    assertThat(rig.store.roomBytes()).isGreaterThan(memoryBytes * 7 / 8);
  }

  @Test
  void quickDiskIsSyncedAboutOnceEachMillisecond() {
    StoreRig rig = new StoreRig(1);
    rig.disk.setSyncNanos(Nanos.micros(50));
    StoredLog log = rig.newLog(1);
    long startNanos = rig.loop.nanos();

    rig.save(log, ENTRIES);

    assertThat(Nanos.toMillis(rig.loop.nanos() - startNanos)).isBetween(99L, 120L);
  }

  /** Each sync fills several files, which no checkpoint frees in time. */
  @Test
  void entryOnAStalledDiskWaitsForOneSyncAndAHalf() {
    StoreRig rig = new StoreRig(1);
    rig.settings = SimDisk.settings(1, 4 << 20);
    rig.cutPowerAndStart();
    StoredLog log = rig.newLog(1);
    rig.save(log, 1);
    rig.disk.setSyncNanos(Nanos.seconds(2));

    for (int index = 2; index < 3_000; index++) {
      log.append(entry(index, 1));
      log.commit(index);
      rig.runMillis(5);
      if (index > 900) { // The first syncs began together, and the next waited for files.
        assertThat(5 * (index - log.durableIndex())).as("milliseconds").isLessThan(3_300);
      }
    }

    long durableIndex = log.durableIndex();
    rig.cutPowerAndStart();
    assertThat(rig.log(1).lastIndex()).isGreaterThanOrEqualTo(durableIndex);
  }

  @Test
  void powerCutWhileSeveralThreadsFlushLosesNothing() {
    for (long seed = 0; seed < 5; seed++) {
      StoreRig rig = new StoreRig(seed);
      fill(rig);
      rig.cutPowerAndStart();
      for (StoredLog log : rig.store.logs()) {
        log.commit(ENTRIES);
        assertThat(rig.readAll(log)).isEqualTo(entries(1, ENTRIES));
      }
    }
  }

  private static void fill(StoreRig rig) {
    List<StoredLog> logs = LongStream.range(0, LOGS).mapToObj(rig::newLog).toList();
    for (int index = 1; index <= ENTRIES; index++) {
      rig.runUntil(() -> rig.store.roomBytes() > rig.store.capacityBytes() / 4);
      for (StoredLog log : logs) {
        log.append(entry(index, 1));
      }
      rig.sync();
      logs.forEach(log -> log.commit(log.lastIndex()));
    }
  }
}
