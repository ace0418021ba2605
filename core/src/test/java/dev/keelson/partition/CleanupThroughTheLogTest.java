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
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.packing.PackedBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No replica deletes by its own clock or its own copy of the settings. */
@Tag("long")
class CleanupThroughTheLogTest {
  private static final int KEYS = 100;
  private static final String PADDING = " ".repeat(200);
  private static final String VALUE = keyed("gone") + "value";
  private static final String TOMBSTONE = keyed("gone");

  private static final CommandResult DONE = new CommandResult.Decided(List.of(Verdict.DONE));
  private static final CommandResult PENDING =
      new CommandResult.Decided(List.of(Verdict.EXPIRY_PENDING));

  private String padding = PADDING;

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

  @Test
  void longerRetentionIsNotCalledDoneWhileAnExpiryWaitsToBeCommitted() {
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
  void longerRetentionIsPendingWhileAnExpiryWaitsOnALeaderThatIsOutOfReach() {
    freezeFollowersJustBeforeAnExpiry();
    cluster.cutOff(cluster.replicasOf("parcels"));

    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);

    Stream.of(5, 6).forEach(node -> cluster.node(node).disk().thaw());
    cluster.network().heal();
    alter(set(RETENTION_MS, -1));
  }

  @Test
  void longerRetentionIsPendingWhileAnExpiryIsInTheLogsOfAPartitionThatHasNoLeader() {
    freezeFollowersJustBeforeAnExpiry();
    cluster.runFor(millis(100));
    Stream.of(5, 6).forEach(node -> cluster.node(node).crash());
    cluster.runFor(seconds(2));

    assertThat(submit(set(RETENTION_MS, -1))).isEqualTo(PENDING);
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

  /** Consumer groups start over when it changes. */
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
  void tombstoneOutlivesTheValueOnAReplicaThatWasDown() {
    cluster = Simulation.setup(6).withoutSpares().start();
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
    for (int key = 0; key < KEYS - 1; key++) {
      save(keyed(key) + (key == 50 ? "first" : key == 51 ? "second" : "") + PADDING);
    }
    save(TOMBSTONE);
    save(keyed(KEYS - 1) + PADDING);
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
      int at = PackedBytes.placeOf(text, name, requireNonNull(disk.contents().get(name)));
      if (at >= 0) {
        disk.spoilByte(name, at);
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

  /** One key follows the tombstone, since a partition's last message never goes. */
  private void saveValueAndTombstone() {
    save(VALUE);
    writeKeys(KEYS - 1);
    save(TOMBSTONE);
    save(keyed(KEYS - 1) + padding);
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
    writeKeys(KEYS);
  }

  private void writeKeys(int count) {
    for (int key = 0; key < count; key++) {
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
