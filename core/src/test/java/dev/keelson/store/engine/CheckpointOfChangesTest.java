package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entries;
import static dev.keelson.store.engine.StoreRig.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.raft.Entry;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints, which append what has changed. */
class CheckpointOfChangesTest {
  private StoreRig rig = new StoreRig(1);

  @Test
  void checkpointWritesNothingOfTheLogsAndNotesThatDidNotChange() {
    for (int id = 1; id <= 200; id++) {
      rig.save(rig.newLog(id), 1);
    }
    rig.store.putNote("large", new byte[40_000], () -> {});
    rig.runMillis(20_000);

    assertThat(growthBySavingOneIn(rig.log(7))).isBetween(1L, 1_000L);

    rig.cutPowerAndStart();
    assertThat(rig.store.logs()).hasSize(200);
    assertThat(rig.store.note("large")).hasSize(40_000);
    assertThat(rig.readAll(rig.log(7))).isEqualTo(entries(1, 2));
  }

  @Test
  void checkpointWritesOnlyTheChangedPartsOfALargeSnapshotAndOfManySegments() {
    byte[] state = new byte[100_000];
    new SplittableRandom(1).nextBytes(state);
    StoredLog log = rig.store.create(1, 7);
    log.attach(
        new StoredLog.Owner() {
          @Override
          public StoredLog.Snapshot snapshot() {
            state[(int) (31 * log.commitIndex() % state.length)]++;
            return new StoredLog.Snapshot(log.commitIndex(), state.clone());
          }

          @Override
          public void onDurable() {}

          @Override
          public void onDamage(long index) {}
        });
    rig.save(log, 2_000);
    rig.runMillis(20_000);
    assertThat(rig.disk.files(Kind.SEGMENT)).hasSizeGreaterThan(50);

    assertThat(growthBySavingOneIn(log)).isBetween(1L, 1_000L);

    rig.cutPowerAndStart();
    assertThat(rig.log(1).recoveredSnapshot().state()).isEqualTo(state);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 2_001));
  }

  @Test
  void filesStayWithinAFewTimesTheState() {
    for (int round = 0; round < 100; round++) {
      rig.store.putNote("large", new byte[20_000], () -> {});
      rig.runMillis(7_000);

      assertThat(rig.disk.bytesIn(Kind.CHECKPOINT)).isLessThan(2 * 5 * 20_000);
    }
  }

  @Test
  void logsThatChangeWhileACheckpointGoesThroughThemAreRecordedAsOfItsPosition() {
    int shards = rig.loop.loops().shards().size();
    var logs = new ArrayList<StoredLog>();
    for (int id = 0; id < 3 * shards * Slices.ITEMS_PER_CYCLE; id++) {
      logs.add(rig.newLog(id));
    }
    int incarnation = rig.store.incarnation();
    var random = new SplittableRandom(1);
    for (int life = 0; life < 6; life++) {
      List<String> seals = seals();
      // The first checkpoint of a run is whole, and the later ones are not.
      for (int checkpoints = 0; checkpoints <= life; ) {
        int id = random.nextInt(logs.size());
        if (random.nextInt(4) == 0) {
          logs.get(id).delete();
          logs.set(id, rig.newLog(id));
        } else if (rig.store.roomBytes() > 0) {
          logs.get(id).append(entry(logs.get(id).lastIndex() + 1, 1));
        }
        int[] steps = {0};
        rig.runUntil(() -> steps[0]++ > 2);
        if (!seals().containsAll(seals)) {
          seals = seals();
          checkpoints++;
        }
      }
      rig.sync();
      List<Long> lastIndexes = logs.stream().map(StoredLog::lastIndex).toList();

      rig.cutPowerAndStart();

      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
      logs.clear();
      rig.store.logs().forEach(log -> logs.add(rig.owned(log)));
      assertThat(logs.stream().map(StoredLog::lastIndex)).isEqualTo(lastIndexes);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopAtAnyMomentOfACheckpointOfChangesLosesNothing(boolean byPowerCut) {
    for (long micros = 0; micros < 20_000; micros += 100) {
      rig = new StoreRig(micros);
      StoredLog log = logWithSections();
      int incarnation = rig.store.incarnation();
      rig.save(log, 5);
      rig.runUntil(() -> seals().size() > 1);
      rig.scheduler.runFor(Nanos.micros(micros));

      if (!byPowerCut) {
        rig.disk.crashInMidWrite();
        rig.start();
      }
      rig.cutPowerAndStart();

      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
      rig.log(1).commit(20);
      assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 20));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.checkpoint", "b.checkpoint"})
  void damageAnywhereInOneCopyCostsNothing(String name) throws IOException {
    logWithSections();
    int incarnation = rig.store.incarnation();
    rig.disk.cutPower();
    var sound = rig.disk.backup();
    for (int at = rig.contents(name).limit() - 1; at >= 0; at--) {
      rig.disk.revertTo(sound);
      rig.disk.flipBit(name, at);

      rig.start();

      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
      assertThat(rig.log(1).recoveredSnapshot().index()).isEqualTo(15);
      rig.disk.cutPower();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfTheLastSectionFromBothCopiesCountsAsDamage(boolean isCutOff) throws IOException {
    StoredLog log = logWithSections();
    int end = rig.contents("a.checkpoint").limit();
    growthBySavingOneIn(log);
    int incarnation = rig.store.incarnation();
    rig.disk.cutPower();
    for (String name : rig.disk.files(Kind.CHECKPOINT)) {
      if (isCutOff) {
        rig.disk.openToMend(name).truncate(end);
      } else {
        rig.disk.flipBit(name, end + 30);
      }
    }

    rig.start();

    assertThat(rig.store.incarnation()).isNotEqualTo(incarnation);
    assertThat(rig.disk.list()).contains("a.checkpoint.damaged-1");
    assertThat(rig.readAll(rig.log(1))).startsWith(entries(1, 15).toArray(Entry[]::new));
  }

  @Test
  void copiesThatAreDeletedUnderARunningStoreAreWrittenAgain() {
    StoredLog log = logWithSections();
    int incarnation = rig.store.incarnation();
    rig.disk.files(Kind.CHECKPOINT).forEach(rig.disk::remove);
    growthBySavingOneIn(log);

    rig.cutPowerAndStart();

    assertThat(rig.store.incarnation()).isEqualTo(incarnation);
    assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 16));
  }

  @Test
  void copiesThatAreDeletedAtAnyMomentOfACheckpointAreWrittenAgain() {
    for (long micros = 0; micros < 20_000; micros += 500) {
      rig = new StoreRig(micros);
      StoredLog log = logWithSections();
      int incarnation = rig.store.incarnation();
      rig.save(log, 1);
      rig.runUntil(() -> seals().size() > 1);
      rig.scheduler.runFor(Nanos.micros(micros));
      rig.disk.files(Kind.CHECKPOINT).forEach(rig.disk::remove);
      growthBySavingOneIn(log);

      rig.cutPowerAndStart();

      assertThat(rig.store.incarnation()).isEqualTo(incarnation);
      assertThat(rig.readAll(rig.log(1))).isEqualTo(entries(1, 17));
    }
  }

  @Test
  void raiseThatIsCalledOffLeavesACheckpointThatTheLevelBelowReads() throws IOException {
    rig.setLevel(Feature.LEVELS.max());
    StoredLog log = logWithSections();
    rig.setLevel(Feature.BASE_LEVEL);
    growthBySavingOneIn(log);
    rig.disk.cutPower();

    var levels = new Range(Feature.FIRST_LEVEL, Feature.BASE_LEVEL);
    var old = DiskStore.open(rig.loop, rig.disk, rig.disk.queues(), rig.settings, levels, _ -> {});

    assertThat(old.logs()).extracting(StoredLog::lastIndex).containsExactly(16L);
  }

  @Test
  void logThatHasRestedStillDropsWhatIsAllowedLater() {
    StoredLog resting = rig.logInSegments();
    StoredLog busy = rig.newLog(2);
    rig.save(busy, 1_000);

    resting.retain(1, -1);
    rig.allowWhatIsDue(resting);

    rig.runUntil(() -> resting.startOffset() == resting.endOffset());
  }

  @Test
  void logTakesNoFileUntilItsFirstMessage() {
    StoredLog log = rig.newLog(1);
    var election = new Entry(1, 1, Entry.Kind.COMMAND, 0, 0, ByteBuffer.allocate(9));
    log.append(election);
    rig.sync();
    log.commit(1);
    rig.save(rig.newLog(2), 1_000);
    rig.cutPowerAndStart();
    assertThat(rig.disk.files(Kind.SEGMENT)).noneMatch(name -> name.startsWith("stream1-"));

    rig.save(rig.owned(rig.log(1)), 1);
    rig.runMillis(1_000);

    assertThat(rig.disk.files(Kind.SEGMENT)).anyMatch(name -> name.startsWith("stream1-"));
    assertThat(rig.readAll(rig.log(1))).containsExactly(election, entry(2, 1));
  }

  /** Log 1, with 15 entries. */
  private StoredLog logWithSections() {
    StoredLog log = rig.newLog(1);
    for (int round = 0; round < 3; round++) {
      rig.save(log, 5);
      rig.runMillis(13_000);
    }
    return log;
  }

  private long growthBySavingOneIn(StoredLog log) {
    long before = rig.disk.bytesIn(Kind.CHECKPOINT);
    rig.save(log, 1);
    rig.runMillis(13_000);
    return rig.disk.bytesIn(Kind.CHECKPOINT) - before;
  }

  private List<String> seals() {
    return rig.disk.list().stream().filter(name -> name.endsWith(".seal")).toList();
  }
}
