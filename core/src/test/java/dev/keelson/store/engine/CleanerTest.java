package dev.keelson.store.engine;

import static dev.keelson.store.engine.KeyedLog.FOR_EVER;
import static dev.keelson.store.engine.KeyedLog.eager;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import dev.keelson.record.RecordBatches;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.CompactionPolicy;
import dev.keelson.store.Rebuild;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.SimDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CleanerTest {
  private final StoreRig rig = new StoreRig(1);
  private final KeyedLog keyed = KeyedLog.create(rig, 1);

  @AfterEach
  void theStoreHasNotFailed() {
    assertThat(rig.failures).isEmpty();
  }

  @Test
  void keepsEachKeysLatestRecordAtItsOffsetAndThoseWithNoKey() {
    keyed.compact(eager(FOR_EVER));
    keyed.save("a=1", "b=1", "c=1");
    keyed.save("no key");
    keyed.save("a=2");
    keyed.save("c=", "a=3");
    rig.runMillis(3_000);

    assertThat(keyed.read())
        .containsExactly(entry(1L, "b=1"), entry(3L, "no key"), entry(5L, "c="), entry(6L, "a=3"));
    assertThat(keyed.log().startOffset()).isZero();
    assertThat(keyed.log().baseIndex()).isEqualTo(4);
  }

  @Test
  void goesExactlyAsFarAsItIsAllowedEvenWithinAnOpenSegment() {
    var never = new CompactionPolicy(FOR_EVER, FOR_EVER, FOR_EVER, 1, FOR_EVER, FOR_EVER);
    keyed.log().compact(new StoredLog.Compaction(never, BatchFilter.INSTANCE, () -> FOR_EVER));
    Stream.of("a=1", "b=1", "a=", "c=1", "b=2").forEach(keyed::save);

    keyed.log().allow(new CleanupOffsets(0, 4, 0));
    rig.runMillis(3_000);
    assertThat(keyed.read().values()).containsExactly("b=1", "a=", "c=1", "b=2");

    keyed.log().allow(new CleanupOffsets(0, 4, 3));
    rig.runMillis(3_000);
    assertThat(keyed.read().values()).containsExactly("b=1", "c=1", "b=2");
  }

  @Test
  void tombstoneStaysForItsTime() {
    keyed.compact(eager(10_000));
    keyed.save("a=1", "b=1");
    keyed.save("a=", "c=1");
    rig.runMillis(10_500);
    assertThat(keyed.read().values()).containsExactly("b=1", "a=", "c=1");

    rig.runMillis(2_000);
    assertThat(keyed.read().values()).containsExactly("b=1", "c=1");
  }

  @Test
  void lastMessageStaysUntilALaterOneIsCompacted() {
    keyed.compact(eager(10_000));
    keyed.save("a=1", "b=1", "c=1");
    keyed.save("a=", "b=");
    rig.runMillis(60_000);
    assertThat(keyed.read().values()).containsExactly("c=1", "b=");

    keyed.save("d=1");
    rig.runMillis(3_000);
    assertThat(keyed.read().values()).containsExactly("c=1", "d=1");
  }

  @Test
  void lastMessageStaysThoughAnAbortedOneFollowsAndAPlaceholderLeadsToTheEnd() {
    StoredLog.Settler abortsTheThird =
        (_, toOffset, done) ->
            done.accept(payload -> Payload.baseOffset(payload) == 2 ? null : payload, toOffset);
    rig.allowWhatIsDue(keyed.log())
        .compact(
            new StoredLog.Compaction(
                eager(1_000), BatchFilter.INSTANCE, () -> FOR_EVER, abortsTheThird));
    Stream.of("a=1", "a=").forEach(keyed::save);
    rig.runMillis(10_000);
    keyed.save("b=1");
    rig.runMillis(10_000);

    assertThat(keyed.read().values()).containsExactly("a=");
  }

  @Test
  void recordYoungerThanTheLeastLagNeitherGoesNorRemovesAnother() {
    keyed.compact(new CompactionPolicy(FOR_EVER, 10_000, FOR_EVER, 0, 100, FOR_EVER));
    keyed.save("a=1", "a=2");
    rig.runMillis(5_000);
    keyed.save("a=3");
    rig.runMillis(4_500);
    assertThat(keyed.read().values()).containsExactly("a=1", "a=2", "a=3");
    rig.runMillis(3_000);
    assertThat(keyed.read().values()).containsExactly("a=2", "a=3");
    rig.runMillis(5_000);
    assertThat(keyed.read().values()).containsExactly("a=3");
  }

  @Test
  void littleThatIsNewWaitsForTheGreatestLag() {
    keyed.compact(new CompactionPolicy(FOR_EVER, 0, 20_000, 0.5, 100, FOR_EVER));
    saveKeys(50, "1");
    rig.runMillis(3_000);
    keyed.save("k0=2");
    rig.runMillis(19_000);
    assertThat(keyed.read()).containsValue("k0=1");
    rig.runMillis(3_000);
    assertThat(keyed.read()).hasSize(50).doesNotContainValue("k0=1");
  }

  @Test
  void theGreatestLagClosesASegmentThatWouldStayOpen() {
    keyed.compact(new CompactionPolicy(FOR_EVER, 0, 5_000, 0.5, FOR_EVER, FOR_EVER));
    keyed.save("a=1", "a=2");
    rig.runMillis(4_500);
    assertThat(keyed.read()).hasSize(2);
    rig.runMillis(2_000);
    assertThat(keyed.read()).hasSize(1);
  }

  @Test
  void leaderLeavesWhatAFollowerLacksForAWhile() {
    rig.allowWhatIsDue(keyed.log())
        .compact(new StoredLog.Compaction(eager(FOR_EVER), BatchFilter.INSTANCE, () -> 0));
    keyed.save("a=1", "a=2");
    rig.runMillis(29_000);
    assertThat(keyed.log().baseIndex()).isZero();
    rig.runMillis(3_000);
    assertThat(keyed.log().baseIndex()).isOne();
  }

  /** The map holds 1,638 keys here, and one batch alone has more. */
  @Test
  void moreKeysThanTheMapHoldsTakeSeveralPasses() {
    for (String value : new String[] {"1", "2"}) {
      keyed.save(IntStream.range(0, 2_000).mapToObj(i -> "k" + i + "=0").toArray(String[]::new));
      saveKeys(3_000, value);
    }
    keyed.compact(eager(FOR_EVER));
    rig.runMillis(30_000);

    assertThat(keyed.read().values()).hasSize(3_000).allMatch(record -> record.endsWith("=2"));
  }

  @Test
  void oldSegmentsAreDeletedAndTheResultOutlivesARestart() {
    keyed.compact(eager(FOR_EVER));
    for (int round = 0; round < 100; round++) {
      saveKeys(5, "round " + round);
    }
    rig.runMillis(5_000);
    Map<Long, String> compacted = keyed.read();
    rig.cutPowerAndStart();

    assertThat(keyed.read()).hasSize(5).isEqualTo(compacted);
    assertThat(rig.disk.files(SimDisk.Kind.SEGMENT)).hasSize(1);
  }

  @Test
  void segmentsInWhichNothingChangesAreNotWrittenAgain() {
    keyed.compact(eager(FOR_EVER));
    saveKeys(300, "1");
    rig.runMillis(5_000);
    var before = new ArrayList<>(rig.disk.files(SimDisk.Kind.SEGMENT));
    keyed.save("k0=2");
    rig.runMillis(5_000);

    assertThat(keyed.read()).hasSize(300).containsValue("k0=2");
    assertThat(before).hasSizeGreaterThan(5);
    before.removeAll(rig.disk.files(SimDisk.Kind.SEGMENT));
    assertThat(before).as("the first, and perhaps the last").hasSizeBetween(1, 2);
  }

  @Test
  void searchByTimeFindsTheFirstRecordThatIsLeft() {
    keyed.compact(eager(FOR_EVER));
    for (String record : new String[] {"a=1", "b=1", "c=1", "b=2"}) {
      keyed.save(record);
    }
    rig.runMillis(3_000);

    var found = (Read.Entries) rig.await(done -> keyed.log().findByTime(1, 0, done));
    assertThat(Payload.baseOffset(found.entries().getFirst().payload())).isEqualTo(2);
  }

  @Test
  void retentionByAgeDeletesRetainedDataWhileNewRecordsKeepComing() {
    keyed.compact(eager(FOR_EVER));
    keyed.log().retain(20_000, -1);
    keyed.save("old=1");
    for (int second = 0; second < 28; second++) {
      keyed.save("new=" + second);
      rig.runMillis(1_000);
      assertThat(second > 18 || keyed.table().containsKey("old")).isTrue();
    }

    assertThat(keyed.table()).containsOnlyKeys("new");
    assertThat(keyed.log().startOffset()).isPositive();
  }

  @Test
  void gapMayBeLongerThanAnEntryCanCount() {
    for (int i = 0; i < 3; i++) {
      ByteBuffer batch = RecordBatches.build(new SimpleRecord(0, new byte[] {'a'}, new byte[1]));
      keyed.save(batch.putInt(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET, 2_000_000_000 - 1));
    }
    keyed.save("a=last");
    keyed.compact(eager(FOR_EVER));
    rig.runMillis(3_000);

    assertThat(keyed.read()).containsExactly(entry(6_000_000_000L, "a=last"));
  }

  @Test
  void fullDiskPutsCompactionOffAndHarmsNothing() {
    saveKeys(50, "1");
    saveKeys(50, "2");
    rig.runMillis(10_000);
    rig.disk.setCapacityBytes(rig.disk.usedBytes() + rig.settings.reserveBytes() / 4);
    rig.runMillis(1_000);
    keyed.compact(eager(FOR_EVER));
    rig.runMillis(10_000);
    assertThat(keyed.read()).hasSize(100);

    // A disk that is only down to its reserve is compacted.
    rig.disk.setCapacityBytes(rig.disk.usedBytes() + rig.settings.reserveBytes() * 3 / 4);
    rig.runMillis(10_000);
    assertThat(keyed.read()).hasSize(50);
  }

  @Test
  void logThatLacksItsRetainedDataIsNotDurableUntilItHasCopiedIt() {
    keyed.compact(eager(FOR_EVER));
    saveKeys(50, "1");
    rig.runMillis(3_000);
    KeyedLog follower = KeyedLog.create(rig, 2);
    follower.installSnapshotOf(keyed);
    follower.save("k0=2");
    rig.runMillis(3_000);
    assertThat(follower.log().durableIndex()).isZero();

    Rebuild rebuild = follower.rebuild(0);
    keyed.keepFeeding(rebuild);
    rig.runUntil(() -> follower.log().durableIndex() == 51);
    rig.cutPowerAndStart();

    assertThat(follower.read()).hasSize(51).containsAllEntriesOf(keyed.read());
  }

  @Test
  void copyStartsAgainRatherThanMissATombstone() {
    KeyedLog behind = KeyedLog.create(rig, 2);
    for (KeyedLog replica : new KeyedLog[] {keyed, behind}) {
      replica.save("deleted=1");
      IntStream.range(0, 20).forEach(i -> replica.save("k" + i + "=1"));
      replica.save("deleted=");
    }
    keyed.compact(eager(0));
    rig.runMillis(5_000);
    KeyedLog follower = KeyedLog.create(rig, 3);
    follower.installSnapshotOf(keyed);

    Rebuild rebuild = follower.rebuild(0);
    behind.feed(rebuild);
    keyed.keepFeeding(rebuild);
    rig.runUntil(rebuild::succeeded);

    assertThat(follower.table()).hasSize(20).doesNotContainKey("deleted");
  }

  @Test
  void damageInRetainedDataCostsOneSegmentAndIsNeverCompactedAway() {
    KeyedLog peer = KeyedLog.create(rig, 2);
    for (KeyedLog replica : new KeyedLog[] {keyed, peer}) {
      replica.compact(eager(FOR_EVER));
      IntStream.range(0, 300).forEach(i -> replica.save("k" + i + "=1"));
    }
    rig.runMillis(5_000);
    var files = rig.disk.files(SimDisk.Kind.SEGMENT);
    String damaged = files.stream().filter(name -> name.startsWith("stream1-")).toList().get(2);
    rig.disk.flipBit(damaged, 200);
    keyed.save("k0=2");
    rig.runUntil(() -> !rig.damageReports.isEmpty());

    Rebuild rebuild = keyed.rebuild(rig.damageReports.getFirst());
    assertThat(rebuild.nextOffset()).isPositive();
    peer.keepFeeding(rebuild);
    rig.runUntil(rebuild::succeeded);
    rig.runMillis(10_000);

    assertThat(keyed.read()).hasSize(300).containsValue("k0=2");
  }

  private void saveKeys(int count, String value) {
    for (int i = 0; i < count; i++) {
      keyed.save("k" + i + "=" + value);
    }
  }

  @Test
  void copyTakesThePlaceOfTheSegmentsThatItSupersedesIfTheDiskCannotHoldBoth() {
    var elsewhere = new StoreRig(2);
    KeyedLog peer = KeyedLog.create(elsewhere, 1);
    for (KeyedLog replica : new KeyedLog[] {keyed, peer}) {
      IntStream.range(0, 600).forEach(i -> replica.save("k" + i + "=" + "v".repeat(1_000)));
    }
    peer.save("k0=2");
    peer.compact(eager(FOR_EVER));
    elsewhere.runMillis(20_000);
    rig.runMillis(10_000);
    rig.disk.setCapacityBytes(rig.disk.usedBytes() + rig.settings.reserveBytes() * 5 / 4);

    keyed.installSnapshotOf(peer);
    Rebuild rebuild = keyed.rebuild(0);
    for (int pieces = 0; pieces < 2_000 && !rebuild.isOver(); pieces++) {
      var piece = new ArrayList<Rebuild.Piece>();
      peer.log().readPiece(rebuild.nextOffset(), 3_000, piece::add);
      elsewhere.runUntil(() -> !piece.isEmpty());
      boolean[] written = {false};
      rebuild.add(piece.getFirst(), () -> written[0] = true);
      rig.runUntil(() -> written[0]);
      rig.runMillis(5);
    }

    assertThat(rebuild.succeeded()).isTrue();
    assertThat(keyed.read()).isEqualTo(peer.read());
  }
}
