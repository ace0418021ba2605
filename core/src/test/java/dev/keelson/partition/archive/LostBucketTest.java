package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.RestoreTest.restored;
import static dev.keelson.partition.archive.SoundBackupTest.isHealthy;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static dev.keelson.partition.archive.TieredStream.healthOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket loses objects, fills up, or is used by a copy of the cluster. */
class LostBucketTest {
  private final TieredStream stream = new TieredStream(3);
  private final Simulation cluster = stream.cluster;

  private void loseTheBucket() {
    stream.bucket.objects.keySet().removeIf(key -> !key.contains("/marker-"));
  }

  private void moveAllNodes() {
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(node -> cluster.readdress(node, 1 + node.id() % 3));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));
  }

  private void deleteTheStream() {
    cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheNodesStillHaveIsUploadedAgain(boolean leaderDiesMeanwhile) {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(2_000);
    cluster.runFor(seconds(2));
    loseTheBucket();
    if (leaderDiesMeanwhile) {
      cluster.runUntil(() -> stream.keys().size() > 40, seconds(10));
      stream.leader().restart();
    }
    cluster.runFor(seconds(15));
    stream.publish(10);
    cluster.runFor(seconds(2));

    assertThat(isHealthy(cluster)).isTrue();
    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void whatOnlyTheBucketHadIsReportedUntilItIsGivenUp() {
    stream.withHistory(50).set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(300);
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    loseTheBucket();
    cluster.runFor(seconds(15));

    assertThat(healthOf(stream.leader()).damage()).contains("0000000000000000050-");
    assertThat(stream.read(0)).isNotInstanceOf(ReadResult.Batches.class);
    cluster.trimBefore(stream.partitionId, 50);
    cluster.runFor(seconds(3));
    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts.subList(50, 350));
  }

  @Test
  void aRestoredStreamKeepsWhatItsNewFolderHasLostThoughItStillInherits() {
    stream.withHistory(100).set(TopicSetting.LOCAL_RETENTION_MS, 20_000);
    cluster.runFor(seconds(2));
    Simulation next = RestoreTest.emptyNodesAfter(cluster);
    next.bucket().hidden.add(stream.keys().getFirst());
    next.restore();
    var texts = new ArrayList<>(stream.texts);
    for (int i = 0; i < 20; i++) {
      texts.add("after the restore " + i);
      next.await("a message", next.publish(NAME, texts.getLast())::isSaved);
    }
    next.runFor(seconds(3));

    String folder = "%016x/".formatted(next.metadata().clusterId());
    next.bucket()
        .objects
        .keySet()
        .removeIf(key -> key.startsWith(folder) && !key.contains("/marker-"));
    next.runFor(seconds(40));
    next.bucket().hidden.clear();
    next.runFor(seconds(15));

    assertThat(next.readAll(NAME)).isEqualTo(texts);
  }

  @Test
  void theStatusRecoversOnceAMissingObjectIsBack() {
    stream.withHistory(100);
    stream.bucket.hidden.add(stream.keys().getFirst());
    stream.read(0);
    assertThat(isHealthy(cluster)).isFalse();

    stream.bucket.hidden.clear();
    cluster.runFor(seconds(2));

    assertThat(isHealthy(cluster)).isTrue();
  }

  @Test
  void aNewReplicaOfARestoredStreamDoesNotMissItsSeed() {
    Simulation next = restored(stream.withHistory(10).cluster);
    next.runFor(seconds(10));
    SimNode added = next.addNode();
    next.runFor(seconds(5));
    next.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(stream.partitionId, List.of(1, 2, 3)))));
    next.runFor(seconds(5));
    List<SimNode> founders = List.copyOf(next.replicasOf(NAME));
    var move =
        new Command.Reassign(
            List.of(new Command.Reassignment(stream.partitionId, List.of(1, 2, 4))));
    added.<CommandResult>request(
        (core, reply) -> core.cluster().submit(Actor.KEELSON, move, reply),
        new CommandResult.Unknown(),
        _ -> {});
    next.await("its new replica", () -> added.log(stream.partitionId) != null);
    founders.forEach(SimNode::pause);
    next.runFor(seconds(3));
    founders.forEach(SimNode::resume);
    next.runFor(seconds(20));

    assertThat(requireNonNull(added.core().archive()).client().badReads()).isPositive();
    assertThat(isHealthy(next)).isTrue();
  }

  /** The wiped nodes look for the seed's copies, until the recovery replaces their replicas. */
  @Test
  void aRecoveryAfterARestoreLeavesNoObjectNamedAsMissing() {
    var old = new TieredStream(5);
    old.set(TopicSetting.CLEANUP_POLICY, "compact");
    RestoreTest.put(old, "depot", "open");
    old.cluster.runFor(seconds(5));
    old.bucket.graceNanos = seconds(3_600);
    Simulation next = Simulation.setup(5).startInPlaceOf(old.cluster);
    Set<String> oldFolder = Set.copyOf(next.bucket().objects.keySet());
    next.restore();
    next.runFor(seconds(20));
    next.bucket().objects.keySet().removeAll(oldFolder);
    SimNode survivor = next.followersOf(NAME).getFirst();
    List<SimNode> lost = next.replicasOf(NAME).stream().filter(node -> node != survivor).toList();
    lost.forEach(SimNode::wipe);
    lost.forEach(SimNode::start);
    next.await("a search for the seed", () -> healthOf(lost.getFirst()).damage() != null);

    new Operator(next).recover(survivor);
    next.runFor(seconds(10));

    assertThat(next.nodes()).extracting(node -> healthOf(node).damage()).containsOnlyNulls();
  }

  @Test
  void aClusterWhoseNodesHaveAllMovedLeavesTheBucketAloneUntilTheOperatorAgrees() {
    List<String> keys = stream.withHistory(10).keys();
    moveAllNodes();
    deleteTheStream();
    cluster.runFor(seconds(10));
    assertThat(stream.keys()).isEqualTo(keys);
    assertThat(healthOf(cluster.node(1)).problem()).contains("may be a copy");

    stream.bucket.objects.keySet().removeIf(key -> key.contains("/nodes/"));
    cluster.runFor(seconds(10));

    assertThat(isHealthy(cluster)).isTrue();
  }

  @Test
  void oneNodeThatHasMovedGoesOnUsingTheBucket() {
    stream.withHistory(10);
    cluster.node(3).crash();
    cluster.readdress(cluster.node(3), 7);
    cluster.node(3).start();
    cluster.runFor(seconds(15));

    assertThat(isHealthy(cluster)).isTrue();
  }

  @Test
  void aCopyOfTheClusterLeavesTheBucketAloneThoughANodeJoinsIt() {
    List<String> keys = stream.withHistory(10).keys();
    List<SimNode> copies = List.copyOf(cluster.nodes());
    moveAllNodes();
    cluster.addNode();
    cluster.runFor(seconds(10));
    copies.forEach(SimNode::crash);
    cluster.runFor(seconds(5));
    copies.forEach(SimNode::start);
    cluster.runFor(seconds(10));
    deleteTheStream();
    cluster.runFor(seconds(10));

    assertThat(stream.keys()).as("the original's objects").isEqualTo(keys);
  }

  @Test
  void aBucketThatIsPutBackFromALaggingReplicaGetsTheNewestObjectsAgain() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(1);
    cluster.runFor(seconds(3));
    var replica = Map.copyOf(stream.bucket.objects);
    stream.publish(1);
    cluster.runFor(seconds(3));
    List<String> keys = stream.keys();
    stream.bucket.objects.clear();
    cluster.runFor(seconds(3));
    stream.bucket.objects.putAll(replica);
    cluster.runFor(seconds(15));

    assertThat(isHealthy(cluster)).isTrue();
    assertThat(stream.keys()).as("the objects after the repair").containsAll(keys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBucketThatGoesBackWithNoFailureIsMended(boolean publishesGoOn) {
    stream.withHistory(100).set(TopicSetting.LOCAL_RETENTION_MS, -2);
    var replica = Map.copyOf(stream.bucket.objects);
    stream.publish(400);
    cluster.withStream("younger").runFor(seconds(3));
    stream.bucket.objects.clear();
    stream.bucket.objects.putAll(replica);
    stream.publish(publishesGoOn ? 300 : 0);
    cluster.runFor(seconds(5));

    assertThat(isHealthy(cluster)).isTrue();
    Simulation next = restored(cluster);
    assertThat(next.readAll(NAME)).isEqualTo(stream.texts);
    assertThat(next.metadata().topic("younger")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 9, 10})
  void aNewLeaderMendsGapsAmidOtherObjects(int spacing) {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(2_000);
    cluster.runFor(seconds(2));
    List<String> keys = stream.keys();
    for (int i = spacing - 1; i < keys.size() - 1; i += spacing) {
      stream.bucket.objects.remove(keys.get(i));
    }
    stream.leader().restart();
    cluster.runFor(seconds(15));

    assertThat(isHealthy(cluster)).isTrue();
    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBucketThatKeepsLosingObjectsIsWholeInTheEnd(long seed) {
    var dice = new Dice(new SplittableRandom(seed));
    var stream = new TieredStream(Simulation.setup(3).seed(seed));
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.set(TopicSetting.CLEANUP_POLICY, seed % 3 == 0 ? "compact" : "delete");
    Map<String, byte[]> objects = stream.bucket.objects;
    stream.cluster.runFor(seconds(2));
    Map<String, byte[]> replica = new TreeMap<>(objects);
    for (int step = 0; step < 25; step++) {
      switch (dice.below(7)) {
        case 0 -> replica = new TreeMap<>(objects);
        case 1 -> {
          objects.clear();
          objects.putAll(replica);
        }
        case 2 -> {
          var part = new TreeMap<>(objects);
          part.keySet().removeIf(key -> !key.contains("/marker-") && dice.chance(0.3));
          objects.clear();
          stream.cluster.runFor(seconds(1));
          objects.putAll(part);
        }
        case 3 -> {
          dice.pick(stream.cluster.nodes()).restart();
          stream.cluster.runFor(seconds(3));
        }
        default -> {
          for (int left = dice.below(150); left > 0; left--) {
            RestoreTest.put(stream, "key" + stream.texts.size(), " ".repeat(600));
          }
        }
      }
      stream.cluster.runFor(millis(dice.below(1_000)));
    }
    stream.cluster.runFor(seconds(10));

    assertThat(isHealthy(stream.cluster)).isTrue();
    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 6);
  }

  @Test
  void anOrphanWithTheSameOffsetsHidesNoGap() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(400);
    cluster.runFor(seconds(2));
    String lost = stream.keys().get(3);
    byte[] bytes = requireNonNull(stream.bucket.objects.remove(lost));
    stream.bucket.objects.put(lost.replaceFirst("\\w+$", "0".repeat(16)), bytes);
    stream.bucket.lateDeletions = new ArrayList<>();
    stream.leader().restart();
    cluster.runFor(seconds(5));

    assertThat(stream.keys()).contains(lost);
  }

  @Test
  void aGapIsReportedThoughTheStreamIsNoLongerArchived() {
    String lost = stream.withHistory(200).keys().get(3);
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    stream.bucket.objects.remove(lost);
    stream.leader().restart();
    cluster.runFor(seconds(10));

    assertThat(healthOf(stream.leader()).damage()).as("the status names the gap").isNotNull();
  }

  @Test
  void aGapThatNoNodeCanMendIsReportedBeforeAnyoneReadsIt() {
    String lost = stream.withHistory(200).keys().get(3);
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    stream.bucket.objects.remove(lost);
    stream.leader().restart();
    cluster.runFor(seconds(10));

    assertThat(healthOf(stream.leader()).damage()).contains(lost.replaceFirst("-\\w+$", ""));
  }

  @Test
  void aFollowerUploadsWhatItsLeaderNoLongerHas() {
    loseWhatOnlyFollowersHave();
    cluster.runFor(seconds(10));

    assertThat(isHealthy(cluster)).isTrue();
    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aReplicaThatIsMovedAwayFirstUploadsWhatOnlyItHas() {
    loseWhatOnlyFollowersHave();
    cluster.await("a gap to be reported", () -> healthOf(stream.leader()).damage() != null);
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, List.of(4)))));
    cluster.runFor(seconds(10));

    assertThat(cluster.node(1).log(stream.partitionId)).isNull();
    stream.assertWhole();
  }

  private void loseWhatOnlyFollowersHave() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(300);
    cluster.runFor(seconds(2));
    SimNode added = cluster.addNode();
    cluster.runFor(seconds(5));
    cluster.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(stream.partitionId, List.of(4, 1, 2)))));
    cluster.runFor(seconds(5));
    while (!stream.leader().equals(added)) {
      stream.leader().restart();
      cluster.runFor(seconds(5));
    }
    assertThat(stream.logOf(added).startOffset()).isEqualTo(300);
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    loseTheBucket();
  }

  @Test
  void aFullFollowerKeepsTheOnlyCopyThoughItsLeaderOffersASnapshot() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(20);
    cluster.runFor(seconds(2));
    for (int id = 1; id <= 2; id++) {
      cluster.node(id).wipe();
      cluster.node(id).start();
      cluster.runFor(seconds(15));
    }
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    stream.bucket.failures = 1;
    loseTheBucket();
    cluster.runFor(seconds(2));
    cluster.node(3).disk().setCapacityBytes(cluster.node(3).disk().usedBytes() + (256 << 10));
    cluster.runFor(seconds(15));
    stream.publish(1);
    cluster.runFor(seconds(2));
    stream.bucket.heal();
    cluster.runFor(seconds(10));

    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aLeaderThatMissedTheLossDoesNotBuildOnMissingCopies() {
    TieredStream state = RestoreTest.compacted();
    RestoreTest.put(state, "depot", "open");
    state.cluster.runFor(seconds(3));
    state.cluster.nodes().forEach(SimNode::crash);
    state.bucket.objects.keySet().removeIf(key -> !key.matches(".*/(marker|point)-.*"));
    state.cluster.nodes().forEach(SimNode::start);
    state.cluster.runFor(seconds(10));

    assertThat(restored(state.cluster).readAll(NAME)).isEqualTo(state.texts);
  }

  @Test
  void aPointThatOutlivesItsCopiesInALostBucketIsNotBuiltOn() {
    TieredStream state = RestoreTest.compacted();
    RestoreTest.put(state, "depot", "open");
    state.cluster.runFor(seconds(3));
    state.leader().crash();
    state.bucket.objects.keySet().removeIf(key -> !key.matches(".*/(marker|point)-.*"));
    state.cluster.runFor(seconds(10));

    assertThat(restored(state.cluster).readAll(NAME)).isEqualTo(state.texts);
  }

  @Test
  void aPointThatACopyOfTheClusterLeftHidesNoLaterOne() throws IOException {
    String folder = stream.withHistory(10).keys().getFirst().replaceFirst("[^/]*$", "");
    RestorePoint.Stored last =
        RestorePoint.newestSince(RecoveryPoint.NONE, stream.bucket, folder).orElseThrow();
    cluster.nodes().forEach(SimNode::crash);
    last.point().put(stream.bucket, folder, new Stamp(0, last.term() + (1L << 30), 1));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));
    stream.withHistory(10);

    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aChainThatACopyOfTheClusterLeftIsNotBuiltOn(int ownMessages) {
    TieredStream copy = RestoreTest.compacted();
    RestoreTest.put(copy, "depot", "the copy's");
    copy.cluster.runFor(seconds(3));
    TieredStream state = RestoreTest.compacted();
    IntStream.range(0, ownMessages).forEach(i -> RestoreTest.put(state, "key" + i, "real"));
    state.cluster.runFor(seconds(3));
    state.cluster.nodes().forEach(SimNode::crash);
    state.bucket.objects.keySet().removeIf(key -> key.contains("/partitions/"));
    copy.bucket.objects.forEach(state.bucket.objects::putIfAbsent);
    state.cluster.nodes().forEach(SimNode::start);
    state.cluster.runFor(seconds(10));

    assertThat(restored(state.cluster).readAll(NAME)).isEqualTo(state.texts);
  }

  @Test
  void deletingAStreamEmptiesAFullBucket() {
    stream.withHistory(10).bucket.isFull = true;
    deleteTheStream();
    cluster.runFor(seconds(10));

    assertThat(stream.keys()).isEmpty();
    assertThat(requireNonNull(healthOf(cluster.node(1)).problem())).contains("full");
  }

  @Test
  @KnownBug(id = "PU3", failsWith = "the expired objects")
  void expiredObjectsLeaveAFullBucket() {
    stream.withHistory(10).bucket.isFull = true;
    cluster.trimBefore(stream.partitionId, 10);
    cluster.runFor(seconds(10));

    assertThat(stream.keys()).as("the expired objects").isEmpty();
  }

  @Test
  void aGapIsMendedThoughUploadsAreOff() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(300);
    cluster.runFor(seconds(3));
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    stream.bucket.objects.remove(stream.keys().get(3));
    stream.leader().restart();
    cluster.runFor(seconds(10));

    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamThatBecameCompactedReportsOnlyTheGapsBelowItsLog(boolean isBelow) {
    stream.withHistory(200).set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(200);
    cluster.runFor(seconds(3));
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    stream.bucket.objects.remove(isBelow ? stream.keys().get(3) : stream.keys().getLast());
    stream.leader().restart();
    cluster.runFor(seconds(10));

    assertThat(isHealthy(cluster)).isEqualTo(!isBelow);
  }

  @Test
  void aReplicaThatIsMovedAwayLooksForGapsThatNobodyHasNoticed() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(300);
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, List.of(1)))));
    cluster.runFor(seconds(5));
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    stream.bucket.objects.remove(stream.keys().get(3));

    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, List.of(2)))));
    cluster.runFor(seconds(10));

    stream.assertWhole();
  }

  @ParameterizedTest
  @CsvSource({"CLEANUP_POLICY,delete", "CLEANUP_POLICY,compact", "REMOTE_LOG_COPY_DISABLE,true"})
  void aDeletedStreamsReplicasMendItsGapsBeforeTheyGo(TopicSetting setting, String value) {
    var deleted = RestoreTest.withLongGrace();
    deleted.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    deleted.publish(300);
    deleted.cluster.runFor(seconds(3));
    deleted.set(setting, value);
    deleted.cluster.history.of(deleted.partitionId).mayLoseCommits = true;
    deleted.bucket.objects.remove(deleted.keys().get(3));
    deleted.cluster.submit(new Command.DeleteTopics(List.of(deleted.topicId())));

    RestoreTest.undelete(deleted, NAME);

    deleted.assertWhole();
  }

  @Test
  void objectsThatHadExpiredBeforeTheBucketFilledUpLeaveIt() {
    stream.withHistory(10);
    cluster.trimBefore(stream.partitionId, 10);
    cluster.runFor(millis(1_500));
    assertThat(stream.keys()).isNotEmpty();
    stream.bucket.isFull = true;
    stream.publish(1);
    cluster.runFor(seconds(10));

    assertThat(stream.keys()).isEmpty();
  }

  @Test
  void aReplicaThatIsMovedAwayWaitsForNoLeaderToMendAGap() {
    assertThat(moveAndRestart(_ -> {}, 8)).isNotEmpty();
  }

  @Test
  void aReplicaThatIsMovedAwayMendsAGapThoughItRestartsFirst() {
    assertThat(moveAndRestart(SimBucket::stall, 8)).as("the lost object").isNotEmpty();
  }

  @Test
  void aReplicaThatIsMovedAwayMendsAGapThoughTheBucketFailsForMinutes() {
    assertThat(moveAndRestart(bucket -> bucket.failures = 1, 120)).isNotEmpty();
  }

  @Test
  void aReplicaThatIsMovedAwayMendsAGapThoughTheBucketFailsForTheWholeGrace() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(300);
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, List.of(1)))));
    cluster.runFor(seconds(5));
    cluster.history.of(stream.partitionId).mayLoseCommits = true;
    String lost = stream.keys().get(3);
    stream.bucket.objects.remove(lost);
    stream.bucket.beforePut =
        key -> {
          if (key.equals(lost)) {
            throw new IllegalStateException("the bucket is out of reach");
          }
        };
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, List.of(2)))));
    cluster.runFor(5 * stream.bucket.graceNanos);
    stream.bucket.beforePut = _ -> {};
    cluster.runFor(seconds(10));

    assertThat(stream.keys()).as("the lost object").contains(lost);
  }

  /** Returns the stream's objects, of which the bucket had lost the only one before the move. */
  private static List<String> moveAndRestart(Consumer<SimBucket> fault, int faultSeconds) {
    var moved = SoundBackupTest.atProductionPace();
    moved.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    moved.cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(moved.partitionId, List.of(1)))));
    moved.cluster.runFor(seconds(10));
    moved.publish(1);
    moved.cluster.runFor(seconds(60));
    SimNode leaving = moved.cluster.node(1);
    leaving.restart(); // It no longer watches the last object that it stored.
    moved.cluster.runFor(seconds(20));
    moved.cluster.history.of(moved.partitionId).mayLoseCommits = true;
    moved.keys().forEach(moved.bucket.objects::remove);
    fault.accept(moved.bucket);
    moved.cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(moved.partitionId, List.of(2)))));
    moved.cluster.runFor(seconds(faultSeconds));
    leaving.restart();
    moved.bucket.heal();
    moved.cluster.runFor(seconds(120));
    return moved.keys();
  }
}
