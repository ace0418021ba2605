package dev.keelson.partition;

import static dev.keelson.cluster.Operator.setAsideOn;
import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No replica deletes by its own clock or its own copy of the settings. */
class CleanupThroughTheLogTest {
  private static final int KEYS = 100;
  private static final long RESERVE_BYTES = SimDisk.settings(1, 1 << 20).reserveBytes();
  private static final String PADDING = " ".repeat(200);
  private static final String VALUE = keyed("gone") + "value";
  private static final String TOMBSTONE = keyed("gone");

  private static final CommandResult DONE = new CommandResult.Decided(List.of(Verdict.DONE));
  private static final CommandResult PENDING =
      new CommandResult.Decided(List.of(Verdict.EXPIRY_PENDING));

  private String padding = PADDING;
  private Range featureLevels = new Range(1, 1);
  private final AtomicReference<Range> wireOfFour = new AtomicReference<>(new Range(1, 1));

  /** Nodes 1 to 3 hold the controller, and nodes 4 to 6 the partition, with node 4 as leader. */
  private Simulation cluster = Simulation.ofNodes(6);

  @Test
  void nodeThatIsCutOffWhileTheStreamIsMadeCompactedExpiresNothing() {
    create(set(RETENTION_MS, 10_000));
    writeKeys();
    cluster.cutOff(List.of(cluster.node(4)));
    alter(set(CLEANUP_POLICY, "compact"));
    cluster.runFor(seconds(20));

    cluster.network().heal();
    awaitLeader(4);

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void leaderThatKeepsItsMajorityButMissesTheChangeExpiresNothing() {
    create(set(RETENTION_MS, 10_000));
    writeKeys();
    cluster.cutOff(cluster.replicasOf("parcels"));
    alter(set(RETENTION_MS, -1));
    assertThat(requireNonNull(cluster.metadata().topic("parcels")).settings().retentionMillis())
        .isEqualTo(-1);
    cluster.runFor(seconds(60));

    cluster.network().heal();
    cluster.runFor(seconds(5));

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void leaderThatMissesTheChangeRefusesPublishesRatherThanExpire() {
    create(set(RETENTION_MS, 5_000));
    writeKeys();
    fillDisksOutOfTheControllersReach(() -> alter(set(RETENTION_MS, -1)));

    assertThat(List.of(4, 5, 6)).allMatch(id -> logOn(id).allowed().startOffset() == 0);
  }

  @Test
  void messagesThatFallDueWhileNothingCommitsAreKeptByALongerRetention() {
    create(set(RETENTION_MS, 8_000));
    writeKeys();
    cluster.runFor(seconds(4));
    Stream.of(5, 6).forEach(id -> cluster.node(id).disk().freeze());
    cluster.runFor(seconds(10));

    alter(set(RETENTION_MS, -1));
    Stream.of(5, 6).forEach(id -> cluster.node(id).disk().thaw());
    cluster.runFor(seconds(5));

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void longerRetentionIsNotCalledDoneWhileAnExpiryWaitsToBeCommitted(int level) {
    cluster =
        Simulation.setup(6).releases(_ -> Release.ofThisBuild("new").limitedTo(level)).start();
    freezeFollowersJustBeforeAnExpiry();

    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);
    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);
    assertThat(submit(set(RETENTION_MS, 3_600_000))).isEqualTo(PENDING);

    Stream.of(5, 6).forEach(node -> cluster.node(node).disk().thaw());
    alter(set(RETENTION_MS, -1));
    List<String> kept = cluster.readAll("parcels");
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("parcels")).isEqualTo(kept);
  }

  @Test
  void norWhileItWaitsOnALeaderThatIsOutOfReach() {
    freezeFollowersJustBeforeAnExpiry();
    cluster.cutOff(cluster.replicasOf("parcels"));

    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);

    Stream.of(5, 6).forEach(node -> cluster.node(node).disk().thaw());
    cluster.network().heal();
    alter(set(RETENTION_MS, -1));
  }

  @Test
  void norWhileItIsInTheLogsOfAPartitionThatHasNoLeader() {
    freezeFollowersJustBeforeAnExpiry();
    cluster.runFor(millis(100));
    Stream.of(5, 6).forEach(node -> cluster.node(node).crash());
    cluster.runFor(seconds(2));

    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void norWhileANodeRunsAnEarlierRelease(int earlier) {
    runEarlierReleaseOn(earlier);
    freezeFollowersJustBeforeAnExpiry();

    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);
  }

  @Test
  void longerRetentionIsDoneThoughANodeThatDoesNotLeadRunsAnEarlierRelease() {
    runEarlierReleaseOn(6);
    create(set(RETENTION_MS, 60_000));

    alter(set(RETENTION_MS, -1));
  }

  @Test
  void raiseOfTheFeatureLevelGrantsToEveryPartitionUntilItHasSettled() {
    var release = new AtomicReference<>(Release.ofThisBuild("new").limitedTo(3));
    cluster = Simulation.setup(6).releases(_ -> release.get()).start();
    release.set(Release.ofThisBuild("new"));
    for (SimNode node : cluster.nodes()) {
      node.restart();
      cluster.runFor(seconds(2));
    }
    create();

    cluster.submit(new Command.SetFeatureLevel(4));
    cluster.await("the raise", () -> cluster.metadata().isOn(Feature.MORE_SAFEGUARDS));
    assertThat(cluster.metadata().cleanupGrants()).containsKey(cluster.partitionOf("parcels"));

    cluster.await("the end of the grants", () -> cluster.metadata().cleanupGrants().isEmpty());
  }

  @Test
  void longerRetentionIsDoneOutOfReachOnceTheLastExpiryIsOver() {
    create(set(RETENTION_MS, 8_000));
    writeKeys();
    cluster.await("the expiry", () -> logOn(4).allowed().startOffset() == KEYS);
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.cutOff(cluster.replicasOf("parcels"));

    alter(set(RETENTION_MS, -1));
    cluster.runFor(seconds(20));
    cluster.network().heal();
    cluster.runFor(seconds(5));

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void grantOutlastsTheControllerAndIsEndedByTheNextLeader() {
    freezeFollowersJustBeforeAnExpiry();
    cluster.node(4).crash();
    for (int id : List.of(1, 2, 3)) {
      cluster.node(id).restart();
      cluster.runFor(seconds(3));
    }
    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);

    Stream.of(5, 6).forEach(node -> cluster.node(node).disk().thaw());

    cluster.await("the end of the grant", () -> cluster.metadata().cleanupGrants().isEmpty());
  }

  @Test
  void longerRetentionIsDoneThoughTheLeaderHasJustBeenPaused() {
    create(set(RETENTION_MS, 60_000));
    cluster.node(4).pause();

    alter(set(RETENTION_MS, -1));
  }

  private void freezeFollowersJustBeforeAnExpiry() {
    create(set(RETENTION_MS, 8_000));
    writeKeys();
    long written = logOn(4).lastIndex();
    cluster.await("the commit before the expiry", () -> logOn(4).commitIndex() > written);
    Stream.of(5, 6).forEach(id -> cluster.node(id).disk().freeze());
    cluster.await("the expiry's entry", () -> logOn(4).lastIndex() > logOn(4).commitIndex());
  }

  @Test
  void fullDisksAreEmptiedOnceTheControllerAnswers() {
    create(set(RETENTION_MS, 1_000));
    fillDisksOutOfTheControllersReach(() -> {});

    cluster.network().heal();

    awaitRoomAndSave();
  }

  @Test
  void fullDisksCanBeEmptiedByHandWithNoController() {
    create(set(RETENTION_MS, 1_000));
    fillDisksOutOfTheControllersReach(() -> {});
    long fullAt = logOn(4).endOffset();

    cluster.trimBefore(cluster.partitionOf("parcels"), fullAt);

    cluster.await(
        "every replica to take the refused publishes",
        () -> Stream.of(4, 5, 6).allMatch(id -> logOn(id).endOffset() > fullAt + 1_000));
  }

  @Test
  void fullDisksOfTheControllerItselfDoNotStopRetention() {
    cluster = Simulation.ofNodes(3).withStream("parcels");
    cluster.nodes().forEach(node -> node.disk().setCapacityBytes(8 << 20));
    publishUntilRefused();

    alter(set(RETENTION_MS, 1_000));

    awaitRoomAndSave();
  }

  /** With tombstones, all that supersedes the follower's values lies beyond the end of its log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullFollowerFreesWhatCompactionHasDeleted(boolean byTombstones) {
    createCompacted();
    alter(set(MIN_COMPACTION_LAG_MS, 1_000_000));
    SimNode full = cluster.node(6);
    full.disk().setCapacityBytes(full.disk().usedBytes() + (3 << 20));
    int values = 0;
    while (!full.store().isFull()) {
      save(keyed(byTombstones ? values : 0) + "x".repeat(4_000));
      values++;
    }
    cluster.runFor(seconds(1));
    for (int key = 0; key <= (byTombstones ? values : 0); key++) {
      save(keyed(key));
    }

    alter(set(MIN_COMPACTION_LAG_MS, 0));
    cluster.runFor(seconds(35)); // A leader leaves alone for 30 s what a follower lacks.

    cluster.await("room", () -> !full.store().isFull());
  }

  @Test
  void firstOffsetIsTheSameWhoeverLeads() {
    create(set(RETENTION_BYTES, 12_000));
    save("the first" + PADDING);
    cluster.runFor(seconds(1));
    cluster.node(4).restart(); // Its segments now end elsewhere than the others'.
    awaitLeader(4);
    writeKeys();
    cluster.runFor(seconds(5));
    List<String> kept = cluster.readAll("parcels");
    assertThat(kept).hasSizeLessThan(KEYS);

    cluster.node(4).crash();

    assertThat(cluster.readAll("parcels")).isEqualTo(kept);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void jumpOfOneMonotonicClockExpiresNoMessage(int node) {
    create(set(RETENTION_MS, 30_000));
    writeKeys();
    cluster.runFor(seconds(3));

    cluster.node(node).loop().jumpMonotonicClock(seconds(8 * 86_400));
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);

    cluster.runFor(seconds(15));
    assertThat(cluster.readAll("parcels")).isEmpty();
  }

  @Test
  void monotonicClockThatRunsFastExpiresNoMessage() {
    create(set(RETENTION_MS, 30_000));
    writeKeys();

    for (int step = 0; step < 400; step++) {
      cluster.node(5).loop().jumpMonotonicClock(millis(100));
      cluster.runFor(millis(50));
    }

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void jumpsOfMonotonicClocksExpireNoTombstone() {
    createCompacted();
    saveValueAndTombstone();
    cluster.await("the value to go", () -> !cluster.readAll("parcels").contains(VALUE));

    Stream.of(4, 5, 6).forEach(id -> cluster.node(id).loop().jumpMonotonicClock(seconds(86_400)));
    cluster.runFor(seconds(7));

    assertThat(cluster.readAll("parcels")).contains(TOMBSTONE);
  }

  @Test
  void leaderWithANewDiskDoesNotMakeOldMessagesYoungAgain() {
    create(set(RETENTION_MS, 60_000));
    writeKeys();
    cluster.runFor(seconds(30));
    cluster.node(4).wipe();
    cluster.node(4).start();
    awaitLeader(4);

    cluster.runFor(seconds(66) - cluster.nanos());

    assertThat(cluster.readAll("parcels")).isEmpty();
  }

  @Test
  void followerThatCannotTakeMoreEntriesStillLearnsWhereThePartitionStarts() {
    create(set(RETENTION_MS, 20_000));
    SimNode stuck = cluster.node(6);
    writeKeys();
    cluster.runFor(seconds(10));
    writeKeys();
    cluster.runFor(seconds(1));
    stuck.disk().freeze();
    var producer = cluster.producer("parcels").sendSteadily(500, 2_000);
    cluster.runFor(seconds(14));
    producer.stop();

    assertThat(logOn(6).commitIndex()).isLessThan(logOn(4).commitIndex() - 1_000);
    assertThat(logOn(6).allowed().startOffset()).isEqualTo(KEYS);
  }

  /** Consumer groups and the caches of accounts start over when it changes. */
  @Test
  void expiryLeavesTheVersionOfTheMetadatasContent() {
    create(set(RETENTION_MS, 5_000));
    cluster.runFor(seconds(30));
    writeKeys();
    long version = cluster.metadata().version();
    long contentVersion = cluster.metadata().contentVersion();

    cluster.runFor(seconds(10));
    assertThat(cluster.metadata().version()).isGreaterThan(version);
    assertThat(cluster.metadata().contentVersion()).isEqualTo(contentVersion);

    alter(set(RETENTION_MS, -1));
    assertThat(cluster.metadata().contentVersion()).isGreaterThan(version);
  }

  @Test
  void followersOfALeaderFromAnEarlierReleaseExpireByThemselves() {
    runEarlierReleaseOn(4);
    create(set(RETENTION_MS, 5_000));
    writeKeys();
    cluster.runFor(seconds(2));
    logOn(4).retain(-1, -1); // Such a leader proposes nothing.

    cluster.runFor(seconds(10));

    assertThat(logOn(5).startOffset()).isEqualTo(KEYS);
  }

  static Stream<Range> levels() {
    return Stream.of(new Range(1, 3), Feature.LEVELS);
  }

  @ParameterizedTest
  @MethodSource("levels")
  void holeThatAnEarlierReleaseLeftIsCopiedBackBeforeItCanSpread(Range levels) {
    leaveHolesOnTheFollowers(levels);
    cluster.runFor(seconds(5));

    replaceDiskOf(4);

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
    assertThat(List.of(4, 5, 6)).allMatch(id -> logOn(id).startOffset() == 0);
  }

  @Test
  void leaderWithAHoleSkipsNothingThatAFollowerHas() {
    leaveHolesUnderAnEarlierRelease(new Range(1, 1));
    Stream.of(5, 6).forEach(id -> cluster.node(id).disk().setSegmentSyncNanos(seconds(600)));
    upgradeTheLeader();
    var move = new Command.Reassignment(cluster.partitionOf("parcels"), List.of(5, 4, 6));
    cluster.submit(new Command.Reassign(List.of(move)));
    awaitLeader(5);
    cluster.runFor(seconds(3));

    var answers = new ArrayList<ReadResult>();
    cluster.read(cluster.node(5), cluster.partitionOf("parcels"), 0, 1, 0, answers::add);
    cluster.await("the answer", () -> !answers.isEmpty());

    assertThat(answers).containsExactly(new ReadResult.Unavailable());
  }

  @Test
  void holeDoesNotSpreadBeforeTheFeatureLevelIsRaised() {
    leaveHolesOnTheFollowers(new Range(1, 1));
    cluster.runFor(seconds(5));

    replaceDiskOf(4);

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void holeIsCopiedFromAnEarlierReleaseInAFormThatItCanRead() {
    leaveHolesUnderAnEarlierRelease(new Range(1, 1));
    cluster.runFor(seconds(5));
    Stream.of(5, 6).forEach(id -> cluster.node(id).cutPower());
    Stream.of(5, 6).forEach(id -> cluster.node(id).start());
    cluster.runFor(seconds(2));

    replaceDiskOf(4);

    assertThat(List.of(5, 6)).allMatch(id -> logOn(id).base().offset() == 0);
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void holeIsClosedThoughItsCopyIsInterruptedUnderLoad(int seed) {
    var random = new SplittableRandom(seed);
    leaveHolesUnderAnEarlierRelease(new Range(1, 1));
    var producer = cluster.producer("parcels").sendSteadily(100, 200);
    for (int round = 0; round < 6; round++) {
      SimNode node = cluster.node(4 + random.nextInt(3));
      cluster.runFor(random.nextLong(millis(400)));
      node.cutPower();
      cluster.runFor(random.nextLong(millis(400)));
      node.start();
    }
    cluster.runFor(seconds(20));
    producer.stop();
    cluster.runFor(seconds(1));
    List<String> all = cluster.readAll("parcels");

    replaceDiskOf(4);

    assertThat(all.getFirst()).startsWith(keyed(0));
    assertThat(cluster.readAll("parcels")).isEqualTo(all);
  }

  @Test
  void longCopyOfAHoleGoesOnAfterItsSourceHasBeenAway() {
    beginLongCopies();

    cluster.node(4).crash();
    Stream.of(5, 6).forEach(id -> cluster.node(id).disk().setSegmentSyncNanos(millis(1)));
    cluster.runFor(seconds(8));
    cluster.node(4).start();
    cluster.runFor(seconds(5));

    assertThat(List.of(5, 6)).allMatch(id -> logOn(id).startOffset() == 0);
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  /** An operator who saw nothing amiss might replace the disk that has the only copy. */
  @Test
  void holeAwaitsRepairBetweenOneAttemptToCopyItAndTheNext() {
    beginLongCopies();

    SimDisk disk = cluster.node(5).disk();
    disk.setCapacityBytes(disk.usedBytes());
    cluster.runFor(seconds(10));
    disk.setCapacityBytes(1 << 30);

    assertThat(logOn(5).startOffset()).isEqualTo(KEYS);
    assertThat(describe(5).damaged()).isEqualTo(1);
  }

  private void beginLongCopies() {
    padding = "x".repeat(3_000);
    leaveHolesUnderAnEarlierRelease(new Range(1, 1));
    Stream.of(5, 6).forEach(id -> cluster.node(id).disk().setSegmentSyncNanos(seconds(1)));
    cluster.runFor(seconds(4));
    assertThat(List.of(5, 6)).allMatch(id -> logOn(id).startOffset() == KEYS);
  }

  @ParameterizedTest
  @MethodSource("levels")
  void holeIsCopiedFromALogThatHasBeenCompactedSince(Range levels) {
    leaveHolesUnderAnEarlierRelease(levels);
    Stream.of(5, 6).forEach(id -> cluster.node(id).disk().setSegmentSyncNanos(seconds(600)));
    upgradeTheLeader();
    alter(set(SEGMENT_MS, 100));
    alter(set(MIN_CLEANABLE_DIRTY_RATIO, 0));
    alter(set(CLEANUP_POLICY, "compact"));
    cluster.await("compaction", () -> logOn(4).base().offset() > 0);
    assertThat(logOn(5).startOffset()).isEqualTo(KEYS);
    for (int id : List.of(5, 6)) {
      cluster.node(id).disk().setSegmentSyncNanos(millis(1));
      cluster.node(id).restart();
      cluster.runFor(seconds(5));
    }

    replaceDiskOf(4);

    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void lastCopyOutlivesASnapshotFromALeaderWithAHole() {
    strandTheLastCopy(-1);

    assertThat(logOn(6).startOffset())
        .as("the start of the messages that only one replica had")
        .isZero();

    cluster.node(5).start();
    cluster.runFor(seconds(10));
    assertEveryReplicaHasTheFirstKeys();
  }

  /** If node 5 has lost its disk, no majority is left until node 6 has caught up. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void lastCopyFromBeforeAGapWaitsForTheFeatureLevel(
      boolean fiveLosesItsDisk, boolean isRaisedToTheNewest) {
    var release = new AtomicReference<>(Release.ofThisBuild("new").limitedTo(1));
    cluster = Simulation.setup(6).releases(_ -> release.get()).start();
    if (fiveLosesItsDisk) {
      strandTheLastCopy(-1);
      cluster.node(5).start();
      cluster.runFor(seconds(10));
    } else {
      strandTheLastCopyBehindAMajority();
      save("later");
    }
    assertThat(logOn(4).startOffset()).isEqualTo(2 * KEYS);
    assertThat(logOn(6).startOffset()).isZero();

    release.set(Release.ofThisBuild("new"));
    for (SimNode node : cluster.nodes()) {
      node.restart();
      cluster.runFor(seconds(3));
    }
    int level = isRaisedToTheNewest ? Feature.LEVELS.max() : 2;
    assertThat(cluster.submit(new Command.SetFeatureLevel(level))).isEqualTo(DONE);
    cluster.runFor(seconds(10));

    assertEveryReplicaHasTheFirstKeys();
  }

  @Test
  @KnownBug(id = "L18", failsWith = "messages that only one replica had")
  void lastCopyFromBeforeAGapIsKeptUnderALongerRetention() {
    strandTheLastCopy(3_600_000);

    assertThat(logOn(6).startOffset())
        .as("the start of the messages that only one replica had")
        .isZero();

    cluster.node(5).start();
    cluster.runFor(seconds(10));
    assertEveryReplicaHasTheFirstKeys();
  }

  @ParameterizedTest
  @CsvSource({"RETENTION_MS, 3600000", "RETENTION_BYTES, 1000000000"})
  void lastCopyUnderARetentionIsSetAside(TopicSetting setting, long limit) {
    create(set(RETENTION_MS, -1), set(setting, limit));
    strandSixBehindAMajority();

    assertThatSixHasCaughtUpAndSetItsKeysAside();
  }

  private void assertThatSixHasCaughtUpAndSetItsKeysAside() {
    assertThat(logOn(6).endOffset()).isEqualTo(2 * KEYS);
    assertThat(List.of(4, 5, 6)).allMatch(id -> logOn(id).startOffset() == 2 * KEYS);
    assertThat(setAsideOn(cluster.node(6))).contains(keyed(KEYS - 1) + padding);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatASnapshotHasSetAsideGoesAsFarAsRoomIsNeeded(boolean restarts) {
    padding = " ".repeat(5_000);
    create(set(RETENTION_MS, 3_600_000));
    strandSixBehindAMajority();
    SimNode six = cluster.node(6);
    if (restarts) {
      six.restart();
    }
    six.disk().setCapacityBytes(six.disk().usedBytes() + RESERVE_BYTES + 600_000);

    writeKeys();
    cluster.runFor(seconds(5));

    assertThat(six.store().isFull()).as("whether the disk is full").isFalse();
    assertThat(logOn(6).endOffset()).isEqualTo(3 * KEYS);
    assertThat(setAsideOn(six)).hasSizeLessThan(KEYS).contains(keyed(KEYS - 1) + padding);
  }

  @Test
  void followerWithAFullDiskTakesTheSnapshotThatFreesIt() {
    padding = " ".repeat(5_000);
    create(set(RETENTION_MS, 3_600_000));
    writeKeys();
    cluster.runFor(seconds(1));
    SimNode six = cluster.node(6);
    six.crash();
    writeKeys();
    expireEverythingOnFourAndFive();
    six.disk().setCapacityBytes(six.disk().usedBytes() + RESERVE_BYTES - 100_000);

    six.start();
    cluster.runFor(seconds(10));
    save("later");
    cluster.runFor(seconds(1));

    assertThat(six.store().isFull()).as("whether the disk is full").isFalse();
    assertThat(logOn(6).endOffset()).isEqualTo(2 * KEYS + 1);
  }

  /** The usual case in an upgrade: the follower was away while its messages rightly expired. */
  @Test
  void expiredMessagesDoNotComeBackAndKeepNoFollowerWaiting() {
    cluster = Simulation.setup(6).releases(_ -> Release.ofThisBuild("new").limitedTo(1)).start();
    create(set(RETENTION_MS, 60_000));
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.node(6).crash();
    writeKeys();
    expireEverythingOnFourAndFive();
    cluster.runFor(seconds(60));

    cluster.node(6).start();
    cluster.runFor(seconds(5));

    assertThat(logOn(6).endOffset()).isEqualTo(2 * KEYS);
    assertThat(List.of(4, 5, 6)).allMatch(id -> logOn(id).startOffset() == 2 * KEYS);
  }

  @Test
  void lastCopyOutlivesALeaderThatSendsItsSnapshotWithoutAsking() {
    strandSixUnderAnEarlierLeader(set(RETENTION_MS, -1));
    assertThat(logOn(6).startOffset()).isZero();
    assertThat(describe(6).stranded()).isEqualTo(1);

    wireOfFour.set(Release.WIRE_VERSIONS);
    featureLevels = Feature.LEVELS;
    for (SimNode node : cluster.nodes()) {
      node.restart();
      cluster.runFor(seconds(3));
    }
    assertThat(cluster.submit(new Command.SetFeatureLevel(Feature.LEVELS.max()))).isEqualTo(DONE);
    cluster.runFor(seconds(10));

    assertEveryReplicaHasTheFirstKeys();
  }

  @Test
  @KnownBug(id = "L18", failsWith = "start after the expired messages")
  void whatExpiredBeforeARetentionWasLiftedStaysAway() {
    create(set(RETENTION_MS, 3_600_000));
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.node(6).crash();
    writeKeys();
    expireEverythingOnFourAndFive();
    alter(set(RETENTION_MS, -1));

    cluster.node(6).start();
    cluster.runFor(seconds(20));

    assertThat(logOn(4).startOffset()).as("start after the expired messages").isEqualTo(2 * KEYS);
  }

  /** Neither timestamps that are not yet old nor a log below its limit show that it has not. */
  @ParameterizedTest
  @CsvSource({"RETENTION_MS, 3600000", "RETENTION_BYTES, 50000", "RETENTION_BYTES, 1000000000"})
  void whatMayHaveExpiredUnderSuchALeaderIsSetAside(TopicSetting setting, long limit) {
    strandSixUnderAnEarlierLeader(set(setting, limit));

    assertThatSixHasCaughtUpAndSetItsKeysAside();
  }

  private void strandSixUnderAnEarlierLeader(SettingEdit retention) {
    cluster =
        Simulation.setup(6)
            .releases(
                id ->
                    new Release(
                        "any", id == 4 ? wireOfFour.get() : Release.WIRE_VERSIONS, featureLevels))
            .start();
    create(retention);
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.node(6).crash();
    writeKeys();
    expireEverythingOnFourAndFive();
    cluster.node(6).start();
    for (int round = 0; round < 100; round++) {
      cluster.node(4).replicas().sendSnapshotsWithoutAsking(cluster.partitionOf("parcels"));
      cluster.runFor(millis(100));
    }
  }

  @Test
  void lastCopyThatCannotGoBackIntoACompactedStreamIsSetAside() {
    strandAValueUnderCompaction();

    cluster.node(6).start();
    cluster.runFor(seconds(20));

    assertThat(logOn(6).endOffset()).isEqualTo(1 + KEYS);
    assertThat(setAsideOn(cluster.node(6))).containsExactly(VALUE);
  }

  @Test
  void soIsOneThatItsReplicaDoesNotKnowToHaveCommitted() {
    strandAMessageOfAnEarlierTerm();

    cluster.node(6).start();
    cluster.runFor(seconds(20));

    assertThat(logOn(6).endOffset()).isEqualTo(1 + KEYS);
    assertThat(setAsideOn(cluster.node(6))).containsExactly("the first");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void powerCutsWhileALastCopyIsSetAsideLoseNothing(int seed) {
    var random = new SplittableRandom(seed);
    strandAValueUnderCompaction();
    SimNode six = cluster.node(6);

    for (int round = 0; round < 5; round++) {
      six.start();
      cluster.await("a file", () -> !setAsideOn(six).isEmpty() || logOn(6).startOffset() > 0);
      cluster.runFor(random.nextLong(millis(1) << (3 * round)));
      six.cutPower();
    }
    six.start();
    cluster.runFor(seconds(20));

    assertThat(logOn(6).endOffset()).isEqualTo(1 + KEYS);
    assertThat(setAsideOn(six)).containsOnly(VALUE);
  }

  @Test
  void followerThatIsBehindACommittedStartOrACompactionSetsNothingAside() {
    create(set(CLEANUP_POLICY, "compact"), set(SEGMENT_MS, 100), set(MIN_CLEANABLE_DIRTY_RATIO, 0));
    writeKeys();
    cluster.node(6).crash();
    writeKeys();
    cluster.trimBefore(cluster.partitionOf("parcels"), 10);
    cluster.await("compaction", () -> logOn(4).base().offset() > KEYS);

    cluster.node(6).start();
    cluster.runFor(seconds(20));

    assertThat(logOn(6).endOffset()).isEqualTo(2 * KEYS);
    assertThat(setAsideOn(cluster.node(6))).isEmpty();
  }

  @Test
  @KnownBug(id = "L18", failsWith = "messages that only one replica had")
  void lastCopyFromBeforeAGapIsKeptUnderCompaction() {
    strandAValueUnderCompaction();

    assertThatSixComesBackAndKeepsItsStart();
  }

  private void strandAValueUnderCompaction() {
    create(set(CLEANUP_POLICY, "compact"), set(MIN_COMPACTION_LAG_MS, 3_600_000));
    save(VALUE);
    cluster.runFor(seconds(1));
    cluster.node(6).crash();
    writeKeys();
    expireEverythingOnFourAndFive();
  }

  @Test
  @KnownBug(id = "L18", failsWith = "messages that only one replica had")
  void lastCopyOfAnEarlierTermIsKeptThoughItsReplicaDoesNotKnowThatItCommitted() {
    strandAMessageOfAnEarlierTerm();

    assertThatSixComesBackAndKeepsItsStart();
  }

  private void strandAMessageOfAnEarlierTerm() {
    crashSixBeforeItHearsOfACommit();
    cluster.node(4).restart();
    cluster.runFor(seconds(5));
    writeKeys();
    expireEverythingOnFourAndFive();
  }

  @Test
  void lastCopiesOfTwoReplicasFromBeforeAGapAreBothKept() {
    strandTwoReplicas(true);
  }

  @Test
  void longerOfTwoLastCopiesThatStartAlikeIsKept() {
    strandTwoReplicas(false);
  }

  /** Node 6 ends after the first message, and node 7 after the second. */
  private void strandTwoReplicas(boolean sevenLacksTheFirst) {
    cluster = Simulation.ofNodes(8);
    var settings = TopicSettings.DEFAULT.with(List.of(set(RETENTION_MS, -1)));
    cluster.withTopics(
        List.of(new NewTopic("parcels", 1, 5, settings, List.of(List.of(4, 5, 6, 7, 8)))));
    awaitLeader(4);
    save("the first");
    cluster.runFor(seconds(1));
    cluster.node(6).crash();
    if (sevenLacksTheFirst) {
      expireEverythingOn(7);
      cluster.node(7).disk().setSegmentSyncNanos(seconds(600));
    }
    save("the second");
    cluster.runFor(seconds(1));
    cluster.node(7).crash();
    cluster.node(7).disk().setSegmentSyncNanos(millis(1));
    cluster.node(7).host().setLagNanos(millis(10));
    writeKeys();
    Stream.of(5, 8).forEach(id -> cluster.node(id).wipe());
    expireEverythingOn(4);

    Stream.of(5, 6, 7, 8).forEach(id -> cluster.node(id).start());
    cluster.runFor(seconds(20));

    assertThatThrownBy(() -> cluster.readAll("parcels"))
        .as("the first that is missed, after the messages that only the second replica had")
        .hasMessageMatching("LATEST_VALUE_SURVIVES: .* at offset 2");
  }

  /** The leader may learn that the follower needs a snapshot between a question and its answer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900})
  void lastCopyIsKeptWheneverItsReplicaComesBack(int delayMillis) {
    crashSixBeforeItHearsOfACommit();
    writeKeys();
    expireEverythingOnFourAndFive();
    cluster.node(6).host().setLagNanos(millis(60));
    cluster.runFor(millis(delayMillis));

    assertThatSixComesBackAndKeepsItsStart();
    assertThat(logOn(4).startOffset()).isZero();
  }

  @Test
  void lastCopyIsKeptThoughItsReplicaKeepsCrashing() {
    var release = new Release("any", Release.WIRE_VERSIONS, new Range(1, 1));
    cluster = Simulation.setup(6).releases(_ -> release).start();
    crashSixBeforeItHearsOfACommit();
    writeKeys();
    expireEverythingOnFourAndFive();
    for (int round = 0; round < 200; round++) {
      cluster.node(6).start();
      cluster.runFor(millis(150 + round));
      cluster.node(6).crash();
    }

    assertThatSixComesBackAndKeepsItsStart();
  }

  @Test
  void followerThatHasOnlyDeletedMessagesIsNotKeptWaiting() {
    strandTheLastCopyAtTheFirstLevel();

    cluster.trimBefore(cluster.partitionOf("parcels"), KEYS);
    cluster.runFor(seconds(5));

    assertThat(logOn(6).endOffset()).isEqualTo(2 * KEYS);
  }

  @Test
  void followerThatIsKeptWaitingIsReportedUntilItMayCatchUp() {
    strandTheLastCopyAtTheFirstLevel();

    ReplicaManager.Description waiting = describe(4);
    submit(set(RETENTION_MS, 3_600_000));
    cluster.runFor(seconds(5));

    assertThat(votersBeside(waiting)).containsExactly(5);
    assertThat(votersBeside(describe(4))).containsExactlyInAnyOrder(5, 6);
    assertThat(waiting.stranded()).isEqualTo(1);
    assertThat(describe(4).stranded()).isZero();
  }

  @Test
  @KnownBug(id = "L18", failsWith = "waited in vain for a publish without node 5")
  void partitionThatKeepsAFollowerWaitingSurvivesTheLossOfAnother() {
    strandTheLastCopyAtTheFirstLevel();

    cluster.node(5).crash();

    cluster.await("a publish without node 5", cluster.publish("parcels", "later")::isSaved);
  }

  @Test
  void emptyFollowerDoesNotWaitForItsLeadersCopyOfAHole() {
    create(set(RETENTION_MS, -1));
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.node(5).crash();
    expireEverythingOn(6);
    cluster.node(6).crash();
    expireEverythingOn(4);
    cluster.node(4).disk().setSegmentSyncNanos(seconds(600));
    cluster.node(5).start();
    cluster.runFor(seconds(10));

    cluster.node(6).wipe();
    cluster.node(6).start();
    cluster.runFor(seconds(20));

    assertThat(logOn(4).startOffset()).isEqualTo(KEYS);
    assertThat(logOn(6).endOffset()).isEqualTo(KEYS);
  }

  private void strandTheLastCopyAtTheFirstLevel() {
    cluster = Simulation.setup(6).releases(_ -> Release.ofThisBuild("new").limitedTo(1)).start();
    strandTheLastCopyBehindAMajority();
  }

  private void strandTheLastCopyBehindAMajority() {
    create(set(RETENTION_MS, -1));
    strandSixBehindAMajority();
  }

  private void strandSixBehindAMajority() {
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.node(6).crash();
    writeKeys();
    expireEverythingOnFourAndFive();
    cluster.node(6).start();
    cluster.runFor(seconds(10));
  }

  private List<Integer> votersBeside(ReplicaManager.Description leader) {
    return leader.replicas().getLast().followers().stream()
        .filter(follower -> follower.up() && follower.voter())
        .map(ReplicaStatus.Follower::node)
        .toList();
  }

  private ReplicaManager.Description describe(int node) {
    var described = new ArrayList<ReplicaManager.Description>();
    cluster.node(node).core().replicaManager().describeReplicas(described::add);
    cluster.await("the description", () -> !described.isEmpty());
    return described.getFirst();
  }

  private void crashSixBeforeItHearsOfACommit() {
    create(set(RETENTION_MS, -1));
    cluster.runFor(seconds(1));
    long index = logOn(6).lastIndex() + 1;
    var publish = cluster.publish("parcels", "the first");
    cluster.await("its copy", () -> logOn(6).durableIndex() == index);
    cluster.node(6).crash();
    cluster.await("the publish", publish::isSaved);
  }

  /** As 0.2.0 did, by stale settings. */
  private void expireEverythingOn(int node) {
    cluster.runFor(seconds(1));
    long end = logOn(node).endOffset();
    logOn(node).allow(new CleanupOffsets(end, 0, 0));
    cluster.await("a hole", () -> logOn(node).startOffset() == end);
  }

  /** Node 5 is kept from copying back what node 4 still has. */
  private void expireEverythingOnFourAndFive() {
    expireEverythingOn(5);
    cluster.node(5).pause();
    long end = logOn(4).endOffset();
    logOn(4).allow(new CleanupOffsets(end, 0, 0));
    cluster.await("another hole", () -> logOn(4).startOffset() == end);
    cluster.node(5).resume();
    cluster.runFor(seconds(3));
    awaitLeader(4);
    assertThat(List.of(4, 5)).allMatch(id -> logOn(id).startOffset() == end);
  }

  private void assertThatSixComesBackAndKeepsItsStart() {
    cluster.node(6).start();
    cluster.runFor(seconds(20));
    assertThat(logOn(6).startOffset())
        .as("the start of the messages that only one replica had")
        .isZero();
  }

  @Test
  void retentionGivesUpALastCopyFromBeforeAGap() {
    strandTheLastCopy(-1);

    submit(set(RETENTION_MS, 3_600_000));

    save("later");
  }

  private void assertEveryReplicaHasTheFirstKeys() {
    save("the last");
    cluster.runFor(seconds(1));
    assertThat(List.of(4, 5, 6))
        .allMatch(id -> logOn(id).startOffset() == 0 && logOn(id).endOffset() > 2 * KEYS);
    replaceDiskOf(4);
    assertThatThrownBy(() -> cluster.readAll("parcels"))
        .as("the first message that the simulator's reader misses, which was gone everywhere")
        .hasMessageMatching("LATEST_VALUE_SURVIVES: .* at offset " + KEYS);
  }

  /** Node 6 alone has the first keys, nobody has the second, and node 5 is down. */
  private void strandTheLastCopy(long retentionMillis) {
    create(set(RETENTION_MS, retentionMillis));
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.node(6).crash();
    writeKeys();
    cluster.runFor(seconds(1));
    cluster.node(5).wipe();
    cluster.runFor(seconds(1));
    logOn(4).allow(new CleanupOffsets(2 * KEYS, 0, 0)); // As 0.2.0 did, by stale settings.
    cluster.await("a hole", () -> logOn(4).startOffset() == 2 * KEYS);

    cluster.node(6).start();
    cluster.runFor(seconds(10));
  }

  @Test
  void leaderWithAHoleSkipsNothingThatAnAbsentFollowerMayHave() {
    leaveHolesUnderAnEarlierRelease(new Range(1, 1));
    cluster.node(4).crash();
    cluster.runFor(seconds(5));

    var answers = new ArrayList<ReadResult>();
    cluster.read(
        cluster.leaderOf("parcels"), cluster.partitionOf("parcels"), 0, 1, 0, answers::add);
    cluster.await("the answer", () -> !answers.isEmpty());
    assertThat(answers).containsExactly(new ReadResult.Unavailable());

    cluster.node(4).start();
    cluster.runFor(seconds(5));
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void norDoesItUnderARetention() {
    leaveHolesUnderAnEarlierRelease(new Range(1, 1));
    cluster.node(4).crash();
    alter(set(RETENTION_MS, 3_600_000));
    cluster.runFor(seconds(5));

    var answers = new ArrayList<ReadResult>();
    cluster.read(
        cluster.leaderOf("parcels"), cluster.partitionOf("parcels"), 0, 1, 0, answers::add);
    cluster.await("the answer", () -> !answers.isEmpty());

    assertThat(answers)
        .as("the answer for messages that an absent follower has")
        .containsExactly(new ReadResult.Unavailable());
  }

  @Test
  void holeThatEveryReplicaHasBecomesThePartitionsStart() {
    leaveHolesUnderAnEarlierRelease(new Range(1, 1));
    wireOfFour.set(Release.WIRE_VERSIONS);

    replaceDiskOf(4);

    cluster.await("a commit of the start", () -> logOn(4).allowed().startOffset() == KEYS);
  }

  private void leaveHolesOnTheFollowers(Range levels) {
    leaveHolesUnderAnEarlierRelease(levels);
    cluster.runFor(seconds(1));
    upgradeTheLeader();
  }

  /** Nodes 5 and 6 expire what node 4 keeps. Then the retention is lifted. */
  private void leaveHolesUnderAnEarlierRelease(Range levels) {
    Range present = Release.ofThisBuild("new").wireVersions();
    cluster =
        Simulation.setup(6)
            .releases(id -> new Release("any", id == 4 ? wireOfFour.get() : present, levels))
            .start();
    create(set(RETENTION_MS, 5_000));
    writeKeys();
    cluster.runFor(seconds(2));
    logOn(4).retain(-1, -1);
    cluster.await("two holes", () -> logOn(5).startOffset() + logOn(6).startOffset() == 2 * KEYS);
    // The answer is "pending", and comes later than a copy of the holes would begin.
    var id = requireNonNull(cluster.metadata().topic("parcels")).id();
    var lift = new Command.AlterSettings(id, List.of(set(RETENTION_MS, -1)));
    cluster.node(1).core().cluster().submit(Actor.KEELSON, lift, _ -> {});
    cluster.await(
        "the change",
        () -> requireNonNull(cluster.metadata().topic(id)).settings().retentionMillis() < 0);
  }

  private void upgradeTheLeader() {
    wireOfFour.set(Release.WIRE_VERSIONS);
    cluster.node(4).restart();
    awaitLeader(4);
  }

  private void replaceDiskOf(int node) {
    cluster.node(node).wipe();
    cluster.node(node).start();
    cluster.runFor(seconds(1));
    awaitLeader(node);
  }

  @Test
  void tombstoneOutlivesTheValueOnAReplicaThatWasDown() {
    createCompacted();
    saveValueAndTombstone();
    cluster.node(4).crash();
    cluster.runFor(seconds(60));
    assertThat(cluster.readAll("parcels")).contains(TOMBSTONE).doesNotContain(VALUE);

    cluster.node(4).start();
    cluster.await("it to compact", () -> logOn(4).base().offset() > KEYS);
    cluster.runFor(seconds(9));
    assertThat(cluster.readAll("parcels")).contains(TOMBSTONE);

    cluster.runFor(seconds(5));
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void tombstoneOutlivesTheValueOnAReplicaThatHasLeft() {
    createCompacted();
    saveValueAndTombstone();
    cluster.node(4).crash();
    cluster.runFor(seconds(60));

    var move = new Command.Reassignment(cluster.partitionOf("parcels"), List.of(5, 6));
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(9));
    assertThat(cluster.readAll("parcels")).contains(TOMBSTONE);

    cluster.runFor(seconds(5));
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  /** The others restart before their next checkpoint, or with a clean stop and so after one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneOutlivesAReplicaThatHasLeftThoughTheOthersRestart(boolean cleanly) {
    createCompacted();
    saveValueAndTombstone();
    cluster.node(4).crash();
    cluster.runFor(seconds(60));
    cluster.node(4).start();
    cluster.node(4).disk().setSegmentSyncNanos(seconds(30)); // It leads before it has compacted.
    awaitLeader(4);
    long readAtNanos = cluster.nanos();
    assertThat(cluster.readAll("parcels")).contains(VALUE);

    var move = new Command.Reassignment(cluster.partitionOf("parcels"), List.of(5, 6));
    cluster.submit(new Command.Reassign(List.of(move)));
    for (SimNode node : List.of(cluster.node(5), cluster.node(6))) {
      cluster.runFor(seconds(2));
      if (cleanly) {
        node.leave();
        cluster.await("it to stop", () -> !node.isRunning());
      }
      node.restart();
    }
    cluster.runFor(readAtNanos + seconds(9) - cluster.nanos());
    assertThat(cluster.readAll("parcels")).contains(TOMBSTONE);

    cluster.runFor(seconds(15));
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);
  }

  @Test
  void replicaThatIsPutBackToBeforeItCompactedServesNoDeletedValue() {
    createCompacted();
    saveValueAndTombstone();
    SimNode restored = cluster.node(4);
    SimDisk.Backup uncompacted = restored.disk().backup();
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("parcels")).hasSize(KEYS);

    restored.restartOnCopyOf(uncompacted);
    restored.disk().setSegmentSyncNanos(seconds(30)); // It leads before it has compacted again.
    awaitLeader(4);
    assertThat(logOn(4).mayHoldDeletedValues()).isTrue();
    restored.disk().setSegmentSyncNanos(millis(1));

    assertThat(cluster.readAll("parcels")).hasSizeGreaterThanOrEqualTo(KEYS).doesNotContain(VALUE);
  }

  /** Every message has a sound copy, but only the replica that was put back has the first. */
  @Test
  void damagedReplicasMendEachOtherThoughOneIsPutBackToBeforeItCompacted() {
    createCompacted();
    save(VALUE);
    for (int key = 0; key < KEYS; key++) {
      save(keyed(key) + (key == 50 ? "first" : key == 51 ? "second" : "") + PADDING);
    }
    save(TOMBSTONE);
    cluster.runFor(millis(400));
    SimNode restored = cluster.node(4);
    SimDisk.Backup uncompacted = restored.disk().backup();
    cluster.runFor(seconds(20));
    restored.crash();
    Stream.of(5, 6).forEach(id -> cluster.node(id).rot(disk -> damage(disk, "first")));
    restored.tamper(
        disk -> {
          disk.restore(uncompacted);
          damage(disk, "second");
        });

    restored.start();
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll("parcels")).hasSize(KEYS).doesNotContain(VALUE);
  }

  private static void damage(SimDisk disk, String text) {
    int found = 0;
    for (String name : disk.files(SimDisk.Kind.SEGMENT)) {
      int at =
          ISO_8859_1
              .decode(requireNonNull(disk.contents().get(name)).duplicate())
              .toString()
              .indexOf(text);
      if (at >= 0) {
        disk.flipBit(name, at);
        found++;
      }
    }
    assertThat(found).isPositive();
  }

  @Test
  void leaderThatWasPausedAndReplacedServesNoDeletedValue() {
    createCompacted();
    saveValueAndTombstone();
    assertThat(cluster.readAll("parcels")).contains(VALUE);
    SimNode paused = cluster.node(4);
    paused.pause();
    var answers = new ArrayList<ReadResult>();
    long partitionId = cluster.partitionOf("parcels");
    var move = new Command.Reassignment(partitionId, List.of(5, 6));
    cluster.runFor(seconds(5));
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(60));
    assertThat(logOn(5).allowed().purgeBelow()).isGreaterThan(KEYS + 1);

    cluster.read(paused, partitionId, 0, 1, 0, answers::add);
    paused.resume();
    cluster.await("the answer", () -> !answers.isEmpty());

    if (answers.getFirst() instanceof ReadResult.Batches read) {
      assertThat(read.batches()).flatMap(SimBatches::texts).doesNotContain(VALUE);
    }
  }

  @Test
  void compactionWaitsForAFollowerThatDoesNotKnowItsEntries() {
    runEarlierReleaseOn(6);
    createCompacted();
    saveValueAndTombstone();

    cluster.runFor(seconds(20));

    assertThat(logOn(4).allowed().compactBelow()).isZero();
  }

  private void runEarlierReleaseOn(int node) {
    Release present = Release.ofThisBuild("new").limitedTo(3);
    var earlier = new Release("old", new Range(1, 1), present.featureLevels());
    cluster = Simulation.setup(6).releases(id -> id == node ? earlier : present).start();
  }

  private void fillDisksOutOfTheControllersReach(Runnable meanwhile) {
    cluster.replicasOf("parcels").forEach(node -> node.disk().setCapacityBytes(8 << 20));
    cluster.cutOff(cluster.replicasOf("parcels"));
    meanwhile.run();
    publishUntilRefused();
  }

  private void publishUntilRefused() {
    var producer = cluster.producer("parcels").sendSteadily(200, 2_000);
    cluster.runFor(seconds(40));
    producer.stop();
    assertThat(cluster.replicasOf("parcels"))
        .filteredOn(n -> n.store().isFull())
        .hasSizeBetween(2, 3);
  }

  private void awaitRoomAndSave() {
    cluster.await("room", () -> cluster.nodes().stream().noneMatch(node -> node.store().isFull()));
    cluster.runFor(seconds(1));
    var publish = cluster.publish(cluster.leaderOf("parcels"), "parcels", "more");
    cluster.await("the publish", publish::isSaved);
  }

  private void createCompacted() {
    create(
        set(CLEANUP_POLICY, "compact"),
        set(SEGMENT_MS, 100),
        set(MIN_CLEANABLE_DIRTY_RATIO, 0),
        set(DELETE_RETENTION_MS, 10_000));
  }

  private void saveValueAndTombstone() {
    save(VALUE);
    writeKeys();
    save(TOMBSTONE);
    cluster.runFor(millis(400));
  }

  private void create(SettingEdit... edits) {
    var settings = TopicSettings.DEFAULT.with(List.of(edits));
    cluster.withTopics(List.of(new NewTopic("parcels", 1, 3, settings, List.of(List.of(4, 5, 6)))));
    awaitLeader(4);
  }

  private void alter(SettingEdit edit) {
    assertThat(submit(edit)).isEqualTo(DONE);
  }

  private CommandResult submit(SettingEdit edit) {
    var id = requireNonNull(cluster.metadata().topic("parcels")).id();
    return cluster.submit(new Command.AlterSettings(id, List.of(edit)));
  }

  private void writeKeys() {
    for (int key = 0; key < KEYS; key++) {
      save(keyed(key) + padding);
    }
  }

  private void save(String text) {
    cluster.await("the publish", cluster.publish("parcels", text)::isSaved);
  }

  private void awaitLeader(int id) {
    cluster.await("node " + id + " to lead", () -> cluster.leaderOf("parcels").id() == id);
  }

  private WatchedLog logOn(int id) {
    return requireNonNull(cluster.node(id).log(cluster.partitionOf("parcels")));
  }
}
