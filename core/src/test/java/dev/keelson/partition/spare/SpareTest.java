package dev.keelson.partition.spare;

import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.ReplicaManager.CONTROLLER_PARTITION;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Cover;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.fetch.LocalFollower;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.raft.Entry;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rules of journal/spares-model.md, in the simulator. With four nodes the spare can only be on
 * node 3, and a further fault brings no second one. Node 4 has no replica of the controller.
 */
@Tag("long")
class SpareTest {
  private static final String STREAM = "scans";
  private static final List<String> HISTORY =
      IntStream.range(0, 50).mapToObj(key -> keyed(key) + "history" + " ".repeat(200)).toList();
  private static final String NEWER = keyed("newer") + "value";

  private Simulation cluster = Simulation.ofNodes(1);
  private SimNode leader = cluster.node(1);
  private SimNode other = leader;
  private SimNode spare = leader;
  private SimNode old = leader;

  @Test
  void spareCopiesNoHistoryAndKnowsThatAfterEveryRestart() {
    start();
    old.disk().freeze();
    new Cover(cluster).awaitVotersOff(old);

    for (long awakeNanos : List.of(millis(100), seconds(90))) {
      cluster.runFor(awakeNanos);
      spare.cutPower();
      spare.start();
      cluster.runFor(seconds(5));

      assertThat(replicaOn(spare).lacksHistory()).isTrue();
      assertThat(replicaOn(spare).log().startOffset()).isEqualTo(HISTORY.size());
      assertThat(cluster.readAll(STREAM)).isEqualTo(HISTORY);
    }
  }

  /** A fourth vote beside the lost one would raise the majority, or be refused for ever. */
  @Test
  void wipedNodeTakesOverItsLostVoteWhileThePartitionGrows() {
    start();
    old.disk().setSyncNanos(millis(100));
    new Cover(cluster).awaitVotersOff(old);
    SimNode added = cluster.addNode();
    cluster.runFor(seconds(3));
    other.crash();
    other.wipe();
    List<Integer> four = List.of(leader.id(), other.id(), old.id(), added.id());
    cluster.submit(new Command.Reassign(List.of(new Command.Reassignment(partitionId(), four))));
    added.disk().freeze();
    other.start();

    for (int tick = 0; tick < 400; tick++) {
      cluster.runFor(millis(25));
      assertThat(cluster.votersOf(partitionId()))
          .allSatisfy(nodes -> assertThat(nodes).doesNotHaveDuplicates());
    }

    assertThat(replicaOn(leader).raft().membership().voters())
        .contains(replicaOn(other).raft().self());
  }

  @Test
  void spareServesNoFollowerRead() {
    start();
    replaceOld();
    save("newer");
    cluster.runFor(seconds(1));

    assertThat(LocalFollower.canServe(replicaOn(other))).isTrue();
    assertThat(LocalFollower.canServe(replicaOn(spare))).isFalse();
  }

  /** The other voter stalls too briefly to count as bad, just as the spare joins. */
  @Test
  void slowVoterKeepsItsVoteWhileTheOtherLacksWhatTheSpareLacks() {
    start();
    leader.cutFrom(spare);
    old.disk().setSyncNanos(millis(100));
    SimProducer producer = cluster.producer(STREAM).sendSteadily(50, 100);
    cluster.await("a spare", () -> cluster.metadata().hasSpares());
    cluster.network().heal();
    cluster.await("the link", () -> leader.isLinkedToProcess(spare.processId()));
    spare.pause();
    other.disk().freeze();
    cluster.runFor(millis(300));
    spare.resume();
    cluster.runFor(millis(600));
    other.disk().thaw();

    new Cover(cluster).awaitVotersOff(old);
    stopAndExpectAllSaved(cluster, List.of(producer));
  }

  /** The old replica is behind the spare's start, so it also asks the spare for a snapshot. */
  @Test
  void spareWithTheOnlyCopyIsElectedAndServesNobody() {
    create(Simulation.setup(4), List.of(1, 2, 4));
    leader.cutFrom(old);
    HISTORY.forEach(this::save);
    new Cover(cluster).awaitVotersOff(old);
    cluster.runFor(millis(100));
    other.crash();
    save("only the leader and the spare have this");
    leader.crash();
    other.start();

    var answers = new ArrayList<ReadResult>();
    boolean hasLed = false;
    for (int step = 0; step < 5_000; step++) {
      cluster.read(spare, partitionId(), 0, 1, 0, answers::add);
      hasLed |= cluster.runUntil(() -> replicaOn(spare).raft().isLeader(), millis(1));
      cluster.runFor(millis(1) / 10);
    }

    assertThat(hasLed).isTrue();
    assertThat(answers).noneMatch(ReadResult.OutOfRange.class::isInstance);
    assertThat(cluster.leaderOf(STREAM)).isEqualTo(other);
    assertHistoryThen("only the leader and the spare have this");
  }

  enum Fault {
    POWER_CUT,
    WIPE,
    ROLLBACK
  }

  /** The rollback is to before the history and the spare. */
  @ParameterizedTest
  @CsvSource({
    "POWER_CUT,1", "POWER_CUT,2", "POWER_CUT,3",
    "WIPE,1", "WIPE,2", "WIPE,3",
    "ROLLBACK,1", "ROLLBACK,2", "ROLLBACK,3"
  })
  void voterFailsBesideASpareAndNeedsNoOperator(Fault fault, int node) {
    create(Simulation.setup(4), List.of(1, 2, 4));
    SimNode victim = cluster.node(node);
    SimDisk.Backup early = victim.disk().backup();
    HISTORY.forEach(this::save);
    replaceOld();
    save("before");

    victim.cutPower();
    switch (fault) {
      case POWER_CUT -> {}
      case WIPE -> victim.wipe();
      case ROLLBACK -> victim.tamper(disk -> disk.revertTo(early));
    }
    victim.start();
    boolean lostAVoter =
        cluster.runUntil(
            () -> cluster.votersOf(partitionId()).stream().anyMatch(voters -> voters.size() < 3),
            seconds(10));

    assertThat(lostAVoter).isFalse();
    (victim.equals(leader) ? other : leader).crash();
    cluster.runFor(seconds(3));
    save("after");
    assertHistoryThen("before", "after");
  }

  /** The dead node and the victim are two of the controller's three replicas. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void powerCutBesideAReplacedVoterNeedsNoController(int victim) {
    create(Simulation.setup(4), List.of(1, 2, 3));
    replaceOld();

    cluster.node(victim).cutPower();
    cluster.node(victim).start();
    cluster.runFor(seconds(3));

    assertThat(cluster.node(victim).replicas().isInDoubt(partitionId())).isFalse();
    save("after");
  }

  /** Nodes 1 to 5 have the controller, which waits for a replica of its own that stays away. */
  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void powerCutOfTheWholeClusterBesideAReplacedVoterStopsNoStream(int dead) {
    cluster = Simulation.ofNodes(6).withStreams("s", 12);
    cluster.runFor(seconds(10));
    old = cluster.node(dead);
    replaceOld();
    List<SimNode> living = cluster.nodes().stream().filter(SimNode::isRunning).toList();

    living.forEach(SimNode::cutPower);
    living.forEach(SimNode::start);
    cluster.runFor(seconds(7));

    var sent = IntStream.range(0, 12).mapToObj(i -> cluster.publish("s" + i, "after")).toList();
    cluster.runFor(seconds(1));
    assertThat(sent).allMatch(Publish::isSaved);
    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION) != null).isEqualTo(dead == 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void powerCutDuringTheSwapNeedsNoOperator(int victim) {
    start();
    List.of(leader, other, spare).forEach(node -> node.disk().setSyncNanos(millis(10)));
    old.cutPower();
    cluster.await("the swap", () -> replicaOn(leader).raft().membership().swapping());
    cluster.runFor(millis(12));

    cluster.node(victim).cutPower();
    cluster.node(victim).start();

    new Cover(cluster).awaitVotersOff(old);
    save("after");
    assertHistoryThen("after");
  }

  /**
   * Three entries add a spare, begin its swap and end that. Just after one is appended, or fsynced,
   * another replica fails for good.
   */
  @ParameterizedTest
  @MethodSource("momentsOfASwap")
  void secondFaultAtAnyMomentOfTheSwapStopsNothing(int victim, int changes, int delayMillis) {
    start();
    List.of(leader, other, spare).forEach(node -> node.disk().setSyncNanos(millis(10)));
    SimProducer producer = cluster.producer(STREAM).sendSteadily(20, 100);
    old.disk().setSyncNanos(millis(300));
    for (int seen = 0; seen < changes; seen++) {
      long index = replicaOn(leader).raft().membership().index();
      cluster.await("a change", () -> replicaOn(leader).raft().membership().index() > index);
    }
    cluster.runFor(millis(delayMillis));

    cluster.node(victim).cutPower();
    cluster.runFor(seconds(3));

    assertThat(cluster.runUntil(cluster.publish(old, STREAM, "after")::isSaved, seconds(5)))
        .isTrue();
    producer.stop();
    cluster.runFor(seconds(10));
    assertThat(producer.unsaved()).isZero();
    assertThat(cluster.readAll(STREAM))
        .startsWith(HISTORY.toArray(String[]::new))
        .contains("after");
  }

  private static Stream<Arguments> momentsOfASwap() {
    return Stream.of(1, 2, 3)
        .flatMap(
            victim ->
                Stream.of(1, 2, 3)
                    .flatMap(
                        changes ->
                            Stream.of(0, 12)
                                .map(delayMillis -> Arguments.of(victim, changes, delayMillis))));
  }

  /** The spare is killed before it has saved how far the leader had come. */
  @Test
  void leaderThatWentBackGetsFromTheSpareWhatOnlyTheyHadSaved() {
    start();
    replaceOld();
    other.crash();
    SimDisk.Backup backup = leader.disk().backup();
    save("only the leader and the spare have this");
    spare.crash();

    leader.restartOnSnapshot(backup);
    other.start();
    cluster.runFor(seconds(20));
    assertThat(cluster.currentLeaderOf(partitionId())).isNull();

    spare.start();
    assertHistoryThen("only the leader and the spare have this");
  }

  @Test
  void wipedSpareMakesNoVoterWaitForWhatOnlyTheOldReplicaHas() {
    start();
    cutPowerWhileTheOldReplicaHasTheLongestLog();
    spare.wipe();

    spare.start();
    other.start();
    cluster.runFor(seconds(10));
    leader.start();
    assertHistoryThen("unanswered");
  }

  /** The renamed member's log still takes the old replica for a voter. */
  @Test
  void voterRestoredFromACopyMakesNoOtherWaitForWhatOnlyTheOldReplicaHas() {
    start();
    SimDisk.Backup beforeTheSpare = other.disk().backup();
    cutPowerWhileTheOldReplicaHasTheLongestLog();

    other.tamper(disk -> disk.restore(beforeTheSpare));
    other.start();
    spare.start();
    cluster.runFor(seconds(10));
    leader.start();
    assertHistoryThen("unanswered");
  }

  private void cutPowerWhileTheOldReplicaHasTheLongestLog() {
    old.disk().freeze();
    new Cover(cluster).awaitVotersOff(old);
    old.disk().thaw();
    cluster.runFor(seconds(1));
    List.of(leader, other, spare).forEach(node -> node.disk().freeze());
    cluster.publish(leader, STREAM, "unanswered");
    cluster.runFor(millis(50));
    assertThat(replicaOn(old).log().durableIndex())
        .isGreaterThan(replicaOn(leader).log().durableIndex());
    List.of(leader, other, spare).forEach(SimNode::cutPower);
    List.of(leader, other, spare).forEach(node -> node.disk().thaw());
  }

  @Test
  void damagedHistoryIsNotGivenUpBecauseTheSpareLacksIt() {
    start();
    replaceOld();
    cluster.runFor(seconds(90));
    other.crash();
    leader.crash();
    leader.rot(disk -> Operator.damage(disk, SimDisk.Kind.SEGMENT, "history"));
    leader.start();
    cluster.runFor(seconds(5));
    cluster.read(leader, partitionId(), 0, 1 << 20, 0, _ -> {});
    cluster.runFor(seconds(60));

    assertThat(replicaOn(leader).log().startOffset()).isZero();
    other.start();
    assertHistoryThen();
  }

  @Test
  void trimMakesASpareWholeOnlyIfItCoversItsStart() {
    start();
    replaceOld();
    save("kept");

    cluster.trimBefore(partitionId(), HISTORY.size() - 1);
    cluster.runFor(seconds(5));
    assertThat(replicaOn(spare).lacksHistory()).isTrue();

    cluster.trimBefore(partitionId(), HISTORY.size());
    assertSpareBecomesWholeAndServes(List.of("kept"));
  }

  @Test
  void bucketMakesASpareWhole() {
    create(Simulation.setup(4).archive(true), List.of(1, 2, 4));
    cluster.bucket().stall();
    HISTORY.forEach(this::save);
    replaceOld();
    cluster.runFor(seconds(60));
    assertThat(replicaOn(spare).lacksHistory()).isTrue();

    cluster.bucket().heal();
    assertSpareBecomesWholeAndServes(HISTORY);
  }

  /** The old replica is behind the spare's start, so a whole spare would send it a snapshot. */
  @Test
  void bucketThatHasLostTheHistoryMakesNoSpareWhole() {
    create(Simulation.setup(4).archive(true), List.of(1, 2, 4));
    HISTORY.forEach(this::save);
    old.cutPower();
    save("newer");
    cluster.await(
        "the upload", () -> replicaOn(leader).state().unarchivedOffset() > HISTORY.size());
    cluster.bucket().keysOf(partitionId()).forEach(cluster.bucket().objects::remove);
    cluster.bucket().isFull = true;
    cluster.history.of(partitionId()).mayLoseCommits = true; // No check may rely on the bucket.
    new Cover(cluster).awaitVotersOff(old);
    cluster.runFor(seconds(5));

    other.crash();
    save("newest");
    leader.crash();
    other.start();
    cluster.runFor(seconds(5));
    old.start();
    cluster.runFor(seconds(5));

    assertThat(replicaOn(old).log().startOffset()).isZero();
    assertHistoryThen("newer", "newest");
  }

  /** The leader dies with a message that only the spare shares, so that the spare is elected. */
  private void assertSpareBecomesWholeAndServes(List<String> kept) {
    cluster.await(
        "a whole spare", () -> replicaOn(leader).raft().committedMembership().spares().isEmpty());
    assertThat(replicaOn(spare).lacksHistory()).isFalse();
    other.crash();
    save("newest");
    leader.crash();
    other.start();

    assertThat(cluster.leaderOf(STREAM)).isEqualTo(spare);
    assertThat(cluster.readAll(STREAM))
        .hasSize(kept.size() + 1)
        .containsSequence(kept)
        .endsWith("newest");
  }

  @Test
  void spareDoesNotCompactAndTombstonesWaitForTheOldReplica() {
    startCompacted();
    String tombstone = keyed(0);
    replaceOld();
    long sparesBase = replicaOn(spare).log().baseIndex();
    save(tombstone);
    HISTORY.subList(1, HISTORY.size()).forEach(this::save);
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll(STREAM)).contains(tombstone).doesNotContain(HISTORY.getFirst());
    assertThat(replicaOn(spare).log().baseIndex()).isEqualTo(sparesBase);

    old.start();
    new Cover(cluster).awaitNoSpares();
    cluster.runFor(seconds(30));
    assertThat(cluster.readAll(STREAM)).isEqualTo(HISTORY.subList(1, HISTORY.size()));
  }

  @Test
  void spareThatOutgrowsTheCompactedLogCopiesItsHistoryAndCompacts() {
    startCompacted();
    old.disk().freeze();
    new Cover(cluster).awaitVotersOff(old);
    String update = keyed("busy") + " ".repeat(20_000);
    for (int i = 0; i < 300; i++) {
      save(update);
      cluster.runFor(millis(200));
    }
    cluster.runFor(seconds(30));

    assertThat(replicaOn(spare).log().sizeBytes()).isLessThan(1 << 20);
    leader.cutPower();
    cluster.runFor(seconds(5));
    assertThat(cluster.readAll(STREAM)).startsWith(HISTORY.toArray(String[]::new)).endsWith(update);

    leader.start();
    old.disk().thaw();
    new Cover(cluster).awaitNoSpares();
    assertThat(cluster.readAll(STREAM)).startsWith(HISTORY.toArray(String[]::new)).endsWith(update);
  }

  @Test
  void wipedVoterDoesNotCopyCompactedHistoryFromTheSpare() {
    startCompacted();
    replaceOld();
    save(NEWER);
    cluster.await("a compaction", () -> replicaOn(leader).log().base().offset() > 0);
    other.wipe();
    other.start();
    cluster.await("its snapshot", this::isOtherCopyingCompactedData);

    leader.cutFrom(other);
    boolean hasCopiedAGap =
        cluster.runUntil(
            () -> !isOtherCopyingCompactedData() && replicaOn(spare).lacksHistory(), seconds(20));
    assertThat(hasCopiedAGap).isFalse();

    cluster.network().heal();
    cluster.runFor(seconds(20));
    leader.crash();
    assertHistoryThen(NEWER);
  }

  /** A snapshot takes the other voter's log from it, until it has copied the compacted data. */
  @Test
  void leaderIsLostJustAsTheOtherVoterGetsASnapshot() {
    compactBeforeTheSpareIsWhole();

    other.start();
    cluster.await("its snapshot", this::isOtherCopyingCompactedData);
    leader.cutPower();

    assertHistoryThen(NEWER);
  }

  /** Only the frozen spare could give the new leader its data. */
  @Test
  void leaderThatLacksItsCompactedDataTakesNoLogFromTheOldReplica() {
    startCompacted();
    leader.cutFrom(old);
    new Cover(cluster).awaitVotersOff(old);
    other.crash();
    save(NEWER);
    awaitCompaction();
    other.start();
    cluster.await("its snapshot", this::isOtherCopyingCompactedData);
    List.of(leader, spare).forEach(node -> node.disk().freeze());
    cluster.runFor(seconds(1));
    leader.crash();
    cluster.await("its election", () -> replicaOn(other).raft().isLeader());
    cluster.runFor(seconds(10));

    assertThat(isOtherCopyingCompactedData()).isTrue();
    assertThat(replicaOn(old).log().lacksRetainedData()).isFalse();
    spare.disk().thaw();
    assertHistoryThen(NEWER);
  }

  /** The spare is up for long enough to commit a compaction, but not to copy its history. */
  @Test
  void voterThatWasLongAwayNeedsNoSpareToCatchUp() {
    String newest = keyed("newest") + "value";
    leaveOtherBehind();
    spare.crash();
    cluster.runFor(seconds(300));
    spare.start();
    cluster.runUntil(() -> replicaOn(leader).log().base().offset() > HISTORY.size(), seconds(8));
    assertThat(replicaOn(spare).lacksHistory()).isTrue();
    spare.crash();

    other.start();
    cluster.runFor(seconds(10));
    save(newest);
    assertHistoryThen(NEWER, newest);
  }

  @Test
  void spareCopiesItsHistoryWhileCompactionWaitsForTheOtherVoter() {
    leaveOtherBehind();
    awaitCompaction();
    spare.crash();

    other.start();
    cluster.await("its snapshot", this::isOtherCopyingCompactedData);
    leader.cutPower();
    spare.start();

    assertHistoryThen(NEWER);
  }

  @Test
  void voterKeepsItsLogWhileTheSpareIsDown() {
    compactBeforeTheSpareIsWhole();
    spare.crash();

    other.start();
    assertThat(cluster.runUntil(this::isOtherCopyingCompactedData, seconds(30))).isFalse();
    leader.cutPower();
    spare.start();

    assertHistoryThen(NEWER);
  }

  /** The other voter has all that the spare lacks, but not all that is being compacted. */
  @Test
  void publishesGoOnWhileTheSpareIsDownAndAVoterIsBehindACompaction() {
    startCompacted();
    other.disk().freeze();
    cluster.await("a spare", () -> !replicaOn(leader).raft().membership().spares().isEmpty());
    leader.cutFrom(spare);
    other.disk().thaw();
    cluster.runFor(millis(200));
    leader.cutFrom(other);
    save(NEWER);
    cluster.await(
        "the older segments' compaction", () -> replicaOn(leader).log().base().offset() > 0);
    assertThat(
            cluster.runUntil(
                () -> replicaOn(leader).log().allowed().compactBelow() > HISTORY.size(),
                seconds(400)))
        .isTrue();
    leader.disk().setSegmentSyncNanos(seconds(10));

    other.disk().freeze();
    old.crash();
    cluster.network().heal();
    cluster.runFor(seconds(4));
    spare.crash();
    other.crash();
    leader.disk().setSegmentSyncNanos(0);
    cluster.runFor(seconds(60));
    awaitCompaction();
    other.disk().thaw();
    other.start();
    cluster.runFor(seconds(20));

    Publish publish = cluster.publish(STREAM, keyed("newest") + "value");

    assertThat(cluster.runUntil(publish::isSaved, seconds(10)))
        .as("saved by the two whole voters")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterGetsItsSnapshotOnceTheSpareIsGoneForGood(boolean isWiped) {
    String newest = keyed("newest") + "value";
    compactBeforeTheSpareIsWhole();
    spare.crash();
    if (isWiped) {
      spare.wipe();
      spare.start();
    }

    other.start();
    cluster.runFor(seconds(20));
    if (!isWiped) {
      cluster.submit(new Command.DeclareDead(spare.id()));
    }
    cluster.runFor(seconds(10));

    save(newest);
    assertHistoryThen(NEWER, newest);
  }

  @Test
  void spareCopiesNoHistoryThatWouldFillItsDisk() {
    startCompacted();
    var random = new Random(1);
    for (int key = 0; key < 400; key++) {
      save(keyed("large" + key) + new BigInteger(40_000, random).toString(36));
    }
    cluster.runFor(seconds(5));
    replaceOld();
    long reserveBytes = cluster.setup.store.apply(spare.id()).reserveBytes();
    long historyBytes = replicaOn(leader).log().diskBytes();
    spare.disk().setCapacityBytes(spare.disk().usedBytes() + reserveBytes + historyBytes * 3 / 4);

    other.disk().freeze();
    for (int second = 0; second < 60; second++) {
      save(NEWER);
      cluster.runFor(seconds(1));
      assertThat(spare.disk().freeBytes()).isGreaterThan(reserveBytes);
    }

    assertThat(replicaOn(spare).lacksHistory()).isTrue();
    spare.disk().setCapacityBytes(1L << 40);
    cluster.await("the copy", () -> !replicaOn(spare).lacksHistory());
  }

  /** A slow disk may stay so for weeks, and a full node is lost to all its partitions. */
  @Test
  void spareThatFillsItsDiskGivesItsVoteAndItsRoomBack() {
    start();
    old.disk().setSyncNanos(millis(300));
    new Cover(cluster).awaitVotersOff(old);
    fillTheSparesDiskAndWaitAMinute();

    assertThat(isFull(spare)).as("full after a minute").isFalse();
    save("after");
    assertThat(cluster.readAll(STREAM)).startsWith(HISTORY.getFirst()).endsWith("after");
  }

  @Test
  @KnownBug(id = "SR10", failsWith = "full after a minute")
  void spareThatFillsItsDiskGivesItsRoomBackThoughItsReplicaIsDead() {
    start();
    replaceOld();
    fillTheSparesDiskAndWaitAMinute();

    assertThat(isFull(spare)).as("full after a minute").isFalse();
  }

  private void fillTheSparesDiskAndWaitAMinute() {
    long reserveBytes = cluster.setup.store.apply(spare.id()).reserveBytes();
    spare.disk().setCapacityBytes(spare.disk().usedBytes() + reserveBytes + (3 << 20));
    var random = new Random(1);
    for (int i = 0; i < 1_000; i++) {
      save(new BigInteger(40_000, random).toString(36));
      cluster.runFor(millis(20));
    }
    cluster.runFor(seconds(60));
  }

  private static boolean isFull(SimNode node) {
    return node.core().cluster().fitnessOf(node.id()) == Fitness.FULL;
  }

  @Test
  void spareNeedsRoomOnlyForWhatItLacks() {
    start();
    replaceOld();
    var random = new Random(1);
    for (int i = 0; i < 400; i++) {
      save(new BigInteger(40_000, random).toString(36));
    }
    cluster.runFor(seconds(5));
    long reserveBytes = cluster.setup.store.apply(spare.id()).reserveBytes();
    long ownBytes = replicaOn(spare).log().diskBytes();
    spare.disk().setCapacityBytes(spare.disk().usedBytes() + reserveBytes * 5 / 4 + ownBytes / 2);
    cluster.runFor(seconds(2));

    cluster.submit(new Command.DrainNode(old.id()));

    cluster.await("the copy", () -> !replicaOn(spare).lacksHistory());
  }

  private void leaveOtherBehind() {
    startCompacted();
    replaceOld();
    other.crash();
    save(NEWER);
  }

  /** No leader proposes this compaction, but the snapshot's safety must not rest on that. */
  private void compactBeforeTheSpareIsWhole() {
    leaveOtherBehind();
    spare.crash();
    cluster.runFor(seconds(300));
    spare.start();
    cluster.await("a commit", () -> replicaOn(leader).raft().isEstablished());
    var compact = new CleanupCommand.Compact(HISTORY.size() + 1);
    leader.<Long>requestOnShard(
        partitionId(),
        reply ->
            reply.accept(
                replicaOn(leader).raft().propose(Entry.Kind.COMMAND, 0, 0, compact.encode())),
        0L,
        _ -> {});
    awaitCompaction();
    assertThat(replicaOn(spare).lacksHistory()).isTrue();
  }

  private void awaitCompaction() {
    cluster.await("a compaction", () -> replicaOn(leader).log().base().offset() > HISTORY.size());
  }

  private boolean isOtherCopyingCompactedData() {
    StoredLog log = other.log(partitionId());
    return log != null && log.lacksRetainedData();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void swapAndSwapBackDelayNoPublishAndTheOldReplicaKeepsItsLog(int node) {
    start();
    SimNode slow = cluster.node(node);
    long member = replicaOn(slow).member();
    SimProducer producer = cluster.producer(STREAM).sendSteadily(500, 100);
    cluster.runFor(seconds(1));

    slow.disk().setSyncNanos(seconds(2));
    new Cover(cluster).awaitVotersOff(slow);
    cluster.runFor(seconds(5));
    slow.disk().setSyncNanos(millis(1));
    new Cover(cluster).awaitNoSpares();
    stopAndExpectAllSaved(cluster, List.of(producer));

    assertThat(producer.errors()).isZero();
    assertThat(producer.timings()).allMatch(timing -> timing.waitNanos() < millis(20));
    assertThat(replicaOn(slow).raft().membership().voters()).contains(member);
    assertThat(replicaOn(slow).log().baseIndex()).isZero();
    assertThat(spare.log(partitionId())).isNull();
  }

  private void startCompacted() {
    start(
        set(CLEANUP_POLICY, "compact"),
        set(SEGMENT_MS, 100),
        set(MIN_CLEANABLE_DIRTY_RATIO, 0),
        set(DELETE_RETENTION_MS, 5_000));
  }

  private void start(SettingEdit... settings) {
    create(Simulation.setup(4), List.of(1, 2, 4), settings);
    HISTORY.forEach(this::save);
  }

  private void create(Setup setup, List<Integer> nodes, SettingEdit... settings) {
    var topic =
        new NewTopic(STREAM, 1, 3, TopicSettings.DEFAULT.with(List.of(settings)), List.of(nodes));
    cluster = setup.start().withTopics(List.of(topic));
    cluster.runFor(seconds(10));
    leader = cluster.node(nodes.get(0));
    other = cluster.node(nodes.get(1));
    old = cluster.node(nodes.get(2));
    spare = cluster.node(nodes.contains(3) ? 4 : 3);
  }

  private void replaceOld() {
    old.cutPower();
    new Cover(cluster).awaitVotersOff(old);
    cluster.runFor(millis(100));
  }

  private void save(String text) {
    cluster.await("the publish", cluster.publish(STREAM, text)::isSaved);
  }

  private void assertHistoryThen(String... newer) {
    var all = new ArrayList<>(HISTORY);
    all.addAll(List.of(newer));
    assertThat(cluster.readAll(STREAM)).isEqualTo(all);
  }

  private long partitionId() {
    return cluster.partitionOf(STREAM);
  }

  private Replica replicaOn(SimNode node) {
    return requireNonNull(((ReplicaHost) node.core().replicaManager()).replica(partitionId()));
  }
}
