package dev.keelson.partition;

import static dev.keelson.cluster.controller.RecordedStart.STARTS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.ReplicaManager.CONTROLLER_PARTITION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.controller.RecordedStart;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.raft.Raft;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.store.disk.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk goes back, and no peer remembers enough of it to say so. Only the logs can tell. */
@Tag("long")
class RestartRuleTest extends OnePartition {
  /** The leader dies before it has saved how far the suspect had come. */
  @Test
  void peerThatHasBeenHeardAndProvesNothingStillHasItsLogCompared() {
    stale.cutPower();
    cluster.runFor(seconds(3));
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);
    leader.crash();
    suspect.restartOnSnapshot(backup);
    leader.start();
    cluster.runFor(seconds(8));
    leader.crash();

    stale.start();
    cluster.runFor(seconds(60));

    leader.start();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** The frozen node can neither campaign, nor vote in the terms that follow a restart. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void frozenPeerDoesNotHoldUpTheOtherTwoAfterAReboot(boolean suspectIsBehind) {
    formWithScansInTheOrderOfIds();
    cluster.runFor(seconds(2));
    suspect.cutPower();
    if (suspectIsBehind) {
      saveParcelVia(leader);
    }
    cluster.runFor(seconds(1));
    leader.disk().freeze();
    cluster.runFor(seconds(1));
    stale.restart();
    cluster.runFor(seconds(4));

    suspect.start();
    cluster.runFor(seconds(4));

    assertThat(suspect.replicas().isAnyInDoubt()).isFalse();
    new Operator(cluster).save("scans", "later");
    assertThat(cluster.readAll("scans")).hasSize(suspectIsBehind ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 1_000})
  void peerThatFreezesInAFailingSyncDoesNotHoldUpTheOtherTwoAfterAReboot(int afterMicros) {
    cluster.runFor(seconds(2));
    suspect.cutPower();
    cluster.runFor(millis(1_010));
    stale.disk().failNextSync();
    stale.loop().execute(() -> stale.store().putNote("any", new byte[0], () -> {}));
    cluster.runFor(afterMicros * 1_000L);
    stale.disk().freeze();

    suspect.start();
    cluster.runFor(seconds(3));

    assertThat(stale.isRunning()).isTrue();
    assertThat(suspect.replicas().isAnyInDoubt()).isFalse();
  }

  /** The frozen node's own term is above its ceiling, so it grants nothing. All logs are equal. */
  @Test
  void frozenPeerThatHasFollowedInALaterTermHoldsUpNobody() {
    formWithScansInTheOrderOfIds();
    SimNode frozen = leader;
    cluster.runFor(seconds(2));
    frozen.disk().freeze();
    cluster.runFor(seconds(1));
    stale.restart();
    cluster.runFor(seconds(4));
    saveParcelVia(stale);
    cluster.runFor(seconds(1));
    assertThat(leaderNow()).isEqualTo(suspect);

    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(15));

    SimNode beforeTheThaw = leaderNow();
    frozen.disk().thaw();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
    assertThat(beforeTheThaw).as("a leader before the thaw").isNotNull();
  }

  /** The controller is on nodes 1 to 3. Node 3 hears both of the stream's other replicas. */
  @Test
  void rebootedReplicaThatIsBehindTakesPartWithoutTheController() {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(4, 5, 3)));
    cluster = Simulation.setup(5).smallController().start().withTopics(List.of(scans));
    cluster.runFor(seconds(2));
    assertThat(cluster.votersOf(CONTROLLER_PARTITION)).containsExactly(List.of(1, 2, 3));
    cluster.node(3).cutPower();
    saveParcelVia(cluster.node(4));
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(10));
    assertThat(cluster.node(3).core().isWaitingAfterRestart(partitionId())).isFalse();

    cluster.node(5).crash();
    boolean isSaved =
        cluster.runUntil(cluster.publish(cluster.node(4), "scans", "later")::isSaved, seconds(15));

    cluster.node(1).start();
    cluster.node(2).start();
    assertThat(cluster.readAll("scans")).startsWith(PARCEL);
    assertThat(isSaved).as("saved without the controller").isTrue();
  }

  /**
   * The controller has a leader, but can answer nothing until the suspect saves its last change.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void controllerThatNeedsARebootedReplicaWhichIsBehindGetsIt(int frozen) {
    formWithScansInTheOrderOfIds();
    cluster.runFor(seconds(2));
    suspect.cutPower();
    cluster.submit(leader, new Command.CreateTopics(List.of(NewTopic.named("late"))));
    saveParcelVia(leader);
    cluster.node(frozen).disk().freeze();
    cluster.runFor(seconds(3));
    var create = new Command.CreateTopics(List.of(NewTopic.named("later")));
    leader.core().cluster().submit(Actor.KEELSON, create, _ -> {});
    cluster.runFor(millis(100));

    suspect.start();

    assertThat(cluster.runUntil(() -> suspect.metadata().topic("later") != null, seconds(2)))
        .isTrue();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** The suspect's peers are a leader and its follower, or have no leader, or one has no data. */
  @ParameterizedTest
  @ValueSource(strings = {"run on", "restart", "lose a disk"})
  void rebootSoonEndsInNoDoubtOnceBothPeersRun(String peers) {
    formWithScansInTheOrderOfIds();
    saveParcelVia(leader);
    cluster.runFor(seconds(2));
    suspect.cutPower();
    if (!peers.equals("run on")) {
      leader.restart();
      stale.crash();
      if (peers.equals("lose a disk")) {
        stale.wipe();
      }
      stale.start();
    }

    suspect.start();

    assertThat(cluster.runUntil(() -> !suspect.replicas().isAnyInDoubt(), seconds(2))).isTrue();
    new Operator(cluster).awaitWhole();
    leader.crash();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 90, 120})
  void slowPeerDoesNotHideFromAnOldDiskThatThePartitionHasMoved(int lagMillis) {
    formWithScansInTheOrderOfIds();

    goBackToBeforeAMove(partitionId(), () -> saveParcelVia(cluster.node(4)), millis(lagMillis));

    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  @Test
  void slowPeerDoesNotHideFromAnOldDiskThatTheControllerHasMoved() {
    var create = new Command.CreateTopics(List.of(NewTopic.named("late")));
    for (int lagMillis : List.of(60, 90, 120)) {
      formWithScansInTheOrderOfIds();

      goBackToBeforeAMove(
          CONTROLLER_PARTITION, () -> cluster.submit(cluster.node(4), create), millis(lagMillis));

      assertThat(cluster.metadata().topic("late")).isNotNull();
    }
  }

  /**
   * The partition moves from node 2 to node 4, and only nodes 3 and 4 get the write. Node 3 goes
   * back while node 4 is away. Over a slow link, node 1's answer then outruns its metadata.
   */
  private void goBackToBeforeAMove(long partitionId, Runnable write, long lagNanos) {
    SimNode newcomer = cluster.addNode();
    cluster.awaitReady();
    cluster.runFor(seconds(3));
    stale.crash();
    SimDisk.Backup backup = suspect.disk().backup();
    List<Integer> moved = List.of(1, 3, 4);
    cluster.submit(
        partitionId == CONTROLLER_PARTITION
            ? new Command.DrainNode(stale.id())
            : new Command.Reassign(List.of(new Command.Reassignment(partitionId, moved))));
    // From as late as can be, so that node 1 has saved no later position of this disk.
    while (requireNonNull(cluster.metadata().placement(partitionId)).slotOf(4) == null) {
      backup = suspect.disk().backup();
      cluster.runFor(millis(10));
    }
    cluster.await("the move", () -> cluster.votersOf(partitionId).equals(List.of(moved)));
    cluster.runFor(millis(20));
    leader.crash();
    cluster.runFor(seconds(3));
    write.run();
    newcomer.crash();
    leader.host().isolate();
    leader.start();
    stale.start();
    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(3));

    leader.host().setLagNanos(lagNanos);
    leader.host().rejoin();
    cluster.runFor(seconds(10));

    assertThat(cluster.currentLeaderOf(partitionId)).isNull();
    leader.host().setLagNanos(0);
    newcomer.start();
    cluster.runFor(seconds(5));
  }

  private void formWithScansInTheOrderOfIds() {
    cluster = Simulation.ofNodes(3);
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)))));
    leader = cluster.node(1);
    stale = cluster.node(2);
    suspect = cluster.node(3);
  }

  @Test
  void replicaThatHasComparedLogsButNotCaughtUpVotesForNoShorterLog() {
    stale.host().isolate();
    cluster.runFor(seconds(3));
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);
    leader.crash();
    suspect.restartOnSnapshot(backup);
    leader.cutFrom(stale);
    stale.host().rejoin();
    cluster.runFor(seconds(3));
    leader.start();
    cluster.await("the comparison", () -> !suspect.core().isWaitingAfterRestart(partitionId()));
    leader.crash();

    cluster.runFor(seconds(60));

    assertThat(leaderNow()).isNull();
    cluster.network().heal();
    leader.start();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lastWriteThatIsUndoneLosesNothing(boolean reboots) {
    stale.cutPower();
    cluster.runFor(seconds(3));
    saveParcelVia(leader);
    leader.cutPower();
    int incarnation = suspect.store().incarnation();
    suspect.crash();
    if (reboots) {
      suspect.cutPower();
    }
    suspect.tamper(SimDisk::zeroSectorOfLastWrite);

    suspect.start();
    stale.start();
    cluster.runFor(seconds(60));

    assertThat(suspect.store().incarnation() == incarnation).isEqualTo(reboots);
    assertThat(leaderNow()).isNull();
    leader.start();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** After a kill -9 it is the mark that shows the loss, so it needs no wait. */
  @Test
  void volumeThatGoesBackUnderARunningMachineIsANewDisk() {
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);
    cluster.runFor(millis(100));
    suspect.crash();

    suspect.tamper(disk -> disk.revertInPlaceTo(backup));
    suspect.start();

    assertThat(suspect.store().hasNewIncarnation()).isTrue();
  }

  /** The mark goes back too, and the two that are left see just what two sound nodes would. */
  @Test
  void machineThatGoesBackTogetherWithItsMemoryLosesNothingThatWasAcknowledged() {
    goOnWithoutTheParcelAfter(SimNode::pause);
    leader.resume();
    cluster.runFor(seconds(10));

    // One disk has gone back and another has diverged, which is a lost majority.
    assertThat(stale.replicas().waiting().needRecovery()).isEqualTo(1);
    var operator = new Operator(cluster);
    operator.recover(stale);
    operator.awaitWhole();
    operator.awaitReturns();
    leader.cutPower();
    assertThat(operator.readWithReturned("scans")).containsExactly("parcel 8", PARCEL);
  }

  /** No node can tell the parcel from one that was never saved: journal/discarded-messages.md. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lastReplicaThatDidNotRecordTheCommitKeepsTheMessageAndSaysSo(boolean returnsToASnapshot) {
    goOnWithoutTheParcelAfter(SimNode::cutPower);
    if (returnsToASnapshot) {
      cluster.trimBefore(partitionId(), 1);
      cluster.runFor(seconds(60));
    }
    leader.start();

    assertTheLeaderKeepsTheParcelAndSaysSo();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 50, 500})
  void lastCopyOfASavedMessageIsKeptThoughItsNodeFailsAgainAsItsLogIsCut(int afterMillis) {
    goOnWithoutTheParcelAfter(SimNode::cutPower);
    leader.disk().setSegmentSyncNanos(seconds(1));
    leader.start();
    cluster.await(
        "the event",
        () -> leader.events().stream().anyMatch(each -> each.kind() == NodeEvent.Kind.DISCARDED));
    cluster.runFor(millis(afterMillis));
    leader.cutPower();
    leader.start();
    cluster.runFor(seconds(20));

    assertThat(Operator.discardedOn(leader)).contains(PARCEL);
  }

  /** A follower that is full from the start is sent no entries, so its log is cut only later. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void lastCopyOfASavedMessageIsKeptOnAFullDisk(int fullAfterSeconds) {
    goOnWithoutTheParcelAfter(SimNode::cutPower);
    leader.start();
    cluster.runFor(seconds(fullAfterSeconds));
    leader.disk().setCapacityBytes(leader.disk().usedBytes() + (1 << 20));
    cluster.runFor(seconds(120));
    leader.disk().setCapacityBytes(1L << 40);
    cluster.runFor(seconds(20));

    assertThat(Operator.discardedOn(leader)).as("the last copy").contains(PARCEL);
  }

  @Test
  @KnownBug(id = "L2", failsWith = "the stream and what was returned")
  void savedMessageStaysReadableThoughAMachineGoesBackWithItsMemory() {
    goOnWithoutTheParcelAfter(SimNode::cutPower);
    leader.start();
    cluster.runFor(seconds(20));

    assertThat(new Operator(cluster).readWithReturned("scans"))
        .as("the stream and what was returned")
        .contains(PARCEL);
  }

  /** No copy is left, and no node can tell that there was one: journal/witnesses.md. */
  @Test
  @KnownBug(id = "L2", failsWith = "a publish at the parcel's offset")
  void offsetIsNotGivenOutAgainThoughBothDisksThatSavedItGoBack() {
    stale.cutPower();
    cluster.runFor(seconds(3));
    SimDisk.Backup ofLeader = leader.disk().backup();
    SimDisk.Backup ofSuspect = suspect.disk().backup();
    saveParcelVia(leader);
    suspect.crash();
    cluster.history.of(partitionId()).mayLoseCommits = true;
    leader.restartOnSnapshot(ofLeader);
    suspect.restartOnSnapshot(ofSuspect);
    stale.start();
    cluster.runFor(seconds(10));

    Publish next = cluster.publish(stale, "scans", "parcel 8");
    cluster.runFor(seconds(5));

    assertThat(next.isSaved()).as("a publish at the parcel's offset").isFalse();
  }

  @Test
  void lastReplicaKeepsItsLogIfASnapshotHasForgottenTheEpochThatWouldContradictIt() {
    goOnWithoutTheParcelAfter(SimNode::pause);
    goOnForAThousandElections();
    List.of(stale, suspect).forEach(node -> node.replicas().forgetOldEpochs());
    leader.resume();

    assertTheLeaderKeepsTheParcelAndSaysSo();
  }

  @Test
  void lastReplicaReturnsTheMessageAfterManyElectionsSinceItsEpochIsRemembered() {
    goOnWithoutTheParcelAfter(SimNode::pause);
    goOnForAThousandElections();
    leader.resume();
    cluster.runFor(seconds(20));

    assertThat(stale.replicas().waiting().needRecovery()).isEqualTo(1);
    new Operator(cluster).recover(stale);
    assertThat(new Operator(cluster).readWithReturned("scans")).contains(PARCEL);
  }

  /** No machine goes back, and the stream has dropped all that the absent replica holds. */
  @Test
  void replicaThatOnlyMissedManyElectionsKeepsNoCopyOfItsLog() {
    saveParcelVia(leader);
    cluster.runFor(seconds(2));
    leader.crash();
    cluster.runFor(seconds(2));
    goOnForAThousandElections();

    leader.start();
    new Operator(cluster).awaitWhole();

    assertThat(Operator.discardedOn(leader)).as("copies of what the stream has dropped").isEmpty();
  }

  private void goOnForAThousandElections() {
    int elections = 1_010;
    for (int i = 0; i < elections; i++) {
      stale.cutFrom(suspect);
      cluster.await(
          "no leader",
          () ->
              stale.leadership(partitionId()) == null && suspect.leadership(partitionId()) == null);
      cluster.network().heal();
      cluster.await(
          "a leader",
          () ->
              stale.leadership(partitionId()) != null || suspect.leadership(partitionId()) != null);
      cluster.await("the publish", cluster.publish(stale, "scans", "later")::isSaved);
    }
    cluster.trimBefore(partitionId(), 1 + elections);
    cluster.runFor(seconds(60));
  }

  @Test
  void lastCopyOfASavedMessageIsKeptOnAFullDiskThoughItsFileIsLarge() throws IOException {
    goOnWithoutTheParcelAfter(SimNode::cutPower);
    leader.start();
    assertTheLeaderKeepsTheParcelAndSaysSo();
    SimDisk disk = leader.disk();
    String name =
        disk.list().stream().filter(any -> any.contains(".discarded-")).findAny().orElseThrow();
    try (var file = disk.openOrCreate(name)) {
      file.write(ByteBuffer.allocate(4 * (int) leader.store().capacityBytes()), file.size());
    }

    disk.setCapacityBytes(disk.usedBytes() + (1 << 20));
    cluster.runFor(seconds(120));

    assertThat(disk.list()).as("the last copy").contains(name);
  }

  @Test
  void discardedMessagesGoWhenTheyExpire() {
    var edit = SettingEdit.set(TopicSetting.RETENTION_MS, 90_000);
    cluster.submit(
        new Command.AlterSettings(
            requireNonNull(cluster.metadata().topic("scans")).id(), List.of(edit)));
    goOnWithoutTheParcelAfter(SimNode::cutPower);
    leader.start();
    assertTheLeaderKeepsTheParcelAndSaysSo();

    leader.restart();
    cluster.runFor(seconds(120));

    assertThat(Operator.discardedOn(leader)).isEmpty();
  }

  private void assertTheLeaderKeepsTheParcelAndSaysSo() {
    cluster.runFor(seconds(20));
    assertThat(Operator.discardedOn(leader)).containsExactly(PARCEL);
    assertThat(leader.events()).extracting(NodeEvent::kind).contains(NodeEvent.Kind.DISCARDED);
  }

  /** It may have gone back with its memory, and a snapshot's epochs must then show that. */
  @Test
  void leaderThatWinsAgainAfterLosingItsLinksBeginsANewEpoch() {
    stale.crash();
    int epoch = requireNonNull(leader.leadership(partitionId())).epoch();
    leader.host().isolate();
    cluster.publish(leader, "scans", "makes its log the longest");
    cluster.runFor(seconds(2));

    leader.host().rejoin();
    cluster.runFor(seconds(3));

    assertThat(requireNonNull(leader.leadership(partitionId())).epoch()).isGreaterThan(epoch);
  }

  @Test
  void leaderThatWasCutOffKeepsNoCopyOfWhatItNeverAcknowledged() {
    saveParcelVia(leader);
    leader.host().isolate();
    cluster.publish(leader, "scans", "never saved");
    cluster.runFor(seconds(2));

    leader.host().rejoin();
    cluster.runFor(seconds(5));

    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
    assertThat(Operator.discardedOn(leader)).isEmpty();
  }

  @Test
  void replicaThatOnlyMissedAnExpiryKeepsNoCopyOfItsLog() {
    saveParcelVia(leader);
    leader.cutPower();
    cluster.runFor(seconds(2));
    saveParcelVia(stale);
    cluster.trimBefore(partitionId(), 2);
    cluster.runFor(seconds(60));

    leader.start();
    new Operator(cluster).awaitWhole();

    assertThat(Operator.discardedOn(leader)).isEmpty();
  }

  @Test
  void rollbackWithMemoryLosesNothingThoughTheLastReplicaReturnsToASnapshot() {
    goOnWithoutTheParcelAfter(SimNode::pause);
    cluster.trimBefore(partitionId(), 1);
    cluster.runFor(seconds(60));
    leader.resume();
    cluster.runFor(seconds(20));

    assertThat(stale.replicas().waiting().needRecovery()).isEqualTo(1);
    new Operator(cluster).recover(stale);
    assertThat(new Operator(cluster).readWithReturned("scans"))
        .as("what can be read")
        .contains(PARCEL);
  }

  private void goOnWithoutTheParcelAfter(Consumer<SimNode> stopLeader) {
    stale.host().isolate();
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);
    stopLeader.accept(leader);
    suspect.crash();

    suspect.tamper(disk -> disk.revertWithMemoryTo(backup));
    cluster.history.of(partitionId()).mayLoseCommits = true;
    leader.allowDivergence();
    suspect.start();
    stale.host().rejoin();
    cluster.runFor(seconds(10));
    cluster.await("the publish", cluster.publish(stale, "scans", "parcel 8")::isSaved);
  }

  /** The original's machine has stayed up, so its start is clean. */
  @Test
  void originalThatStartsAfterItsCloneHasRunIsToldByAPeerThatHardlyMetTheClone() {
    cluster.runFor(seconds(2));
    suspect.crash();
    SimDisk.Backup original = suspect.disk().backup();
    suspect.restartOnSnapshot(original);
    cluster.await("its link", () -> stale.isLinkedToProcess(suspect.processId()));
    cluster.await("the comparison", () -> !suspect.replicas().isAnyInDoubt());
    cluster.runFor(millis(20));
    stale.crash();
    cluster.runFor(seconds(8));
    saveParcelVia(leader);
    leader.pause();
    suspect.crash();

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    suspect.start();
    stale.start();
    cluster.runFor(seconds(10));

    leader.resume();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** The peer's disk was frozen all the while, so only its machine's memory knows of the clone. */
  @Test
  void peerThatIsKilledBeforeItHasSavedThatItMetACloneDoesNotHelpTheOriginal() {
    cluster.runFor(seconds(2));
    stale.disk().freeze();
    suspect.crash();
    SimDisk.Backup original = suspect.disk().backup();
    suspect.restartOnSnapshot(original);
    cluster.await("its link", () -> stale.isLinkedToProcess(suspect.processId()));
    cluster.await("the comparison", () -> !suspect.replicas().isAnyInDoubt());
    saveParcelVia(leader);
    stale.crash();
    stale.disk().thaw();
    leader.pause();
    suspect.crash();

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    suspect.start();
    stale.start();

    assertThat(cluster.runUntil(() -> stale.leadership(partitionId()) != null, seconds(10)))
        .isFalse();
    assertThat(suspect.leadership(partitionId())).isNull();
    leader.resume();
    new Operator(cluster).awaitWhole();
    leader.cutPower();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatIsKilledBeforeItHasSavedThatAPeerRestartedWaitsForNobody(boolean peerReboots) {
    cluster.runFor(seconds(2));
    stale.disk().freeze();
    if (peerReboots) {
      suspect.cutPower();
    } else {
      suspect.crash();
    }
    suspect.start();
    cluster.await("its link", () -> stale.isLinkedToProcess(suspect.processId()));
    cluster.await("the comparison", () -> !suspect.replicas().isAnyInDoubt());
    suspect.crash();
    stale.crash();
    stale.disk().thaw();

    stale.start();

    cluster.runFor(seconds(3));

    assertThat(stale.replicas().isAnyInDoubt()).isFalse();
    assertThat(leaderNow()).isNotNull();
    saveParcelVia(leader);
  }

  /** The stale node remembers the clone, and could tell the leader, which has forgotten it. */
  @Test
  void cloneAndItsOriginalLoseNothingThoughAPeerThatMetTheCloneGoesBack() {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(4, 5, 6)));
    cluster = Simulation.setup(6).smallController().start().withTopics(List.of(scans));
    leader = cluster.node(4);
    suspect = cluster.node(5);
    stale = cluster.node(6);
    cluster.runFor(seconds(3));
    cluster.nodes().subList(0, 3).forEach(SimNode::crash);
    cluster.runFor(seconds(2));
    stale.disk().freeze(); // So it saves no later position of the leader's disk.
    SimDisk.Backup beforeTheClone = leader.disk().backup();
    suspect.crash();
    SimDisk.Backup original = suspect.disk().backup();
    suspect.restartOnSnapshot(original);
    cluster.await("the comparison", () -> !suspect.replicas().isAnyInDoubt());
    cluster.runFor(millis(40)); // Its disk now says so, and nobody has yet stood for election.
    suspect.crash();
    SimDisk.Backup clone = suspect.disk().backup();
    stale.crash();
    stale.disk().thaw();

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    suspect.cutFrom(stale);
    leader.restartOnSnapshot(beforeTheClone);
    List.of(leader, suspect, stale).forEach(SimNode::start);
    cluster.runFor(seconds(5));
    stale.cutFrom(leader);
    cluster.runFor(seconds(2));
    boolean isSaved =
        cluster.runUntil(cluster.publish(leader, "scans", PARCEL)::isSaved, seconds(10));
    leader.crash();
    suspect.crash();

    suspect.tamper(disk -> disk.revertWithMemoryTo(clone));
    cluster.network().heal();
    suspect.start();
    cluster.runFor(seconds(10));

    assertThat(isSaved && leaderNow() != null).as("a leader that lacks the parcel").isFalse();
  }

  /** Node 5 has never met the clone. Only the metadata tells the original of it. */
  @Test
  void originalDoesNotMisleadAPartitionThatWasCreatedWhileItsCloneRan() {
    cluster = Simulation.setup(5).smallController().start();
    leader = cluster.node(1);
    suspect = cluster.node(4);
    stale = cluster.node(5);
    cluster.runFor(seconds(3));
    stale.crash();
    suspect.crash();
    SimDisk.Backup original = suspect.disk().backup();
    suspect.cutFrom(cluster.node(2));
    suspect.cutFrom(cluster.node(3));
    suspect.restartOnSnapshot(original);
    cluster.runFor(seconds(10));
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 4, 5)))));
    saveParcelVia(leader);
    leader.pause();
    suspect.crash();

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    cluster.network().heal();
    suspect.start();
    stale.start();

    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  /** Nodes 7 and 8 never meet the clone, and the controller is down while it runs. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void originalDoesNotMisleadReplicasThatWereAddedAfterItsCloneRan(boolean newcomersRestart) {
    Setup setup = Simulation.setup(8).smallController();
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(4, 5, 6)));
    cluster = setup.start().withTopics(List.of(scans));
    suspect = cluster.node(5);
    List<SimNode> oldPeers = List.of(cluster.node(4), cluster.node(6));
    List<SimNode> newcomers = cluster.nodes().subList(6, 8);
    cluster.runFor(seconds(3));
    oldPeers.forEach(SimNode::pause);
    List<Integer> grown = List.of(4, 5, 6, 7, 8);
    cluster.submit(new Command.Reassign(List.of(new Command.Reassignment(partitionId(), grown))));
    cluster.runFor(millis(300));
    cluster.nodes().subList(0, 3).forEach(SimNode::crash);
    newcomers.forEach(node -> node.host().isolate());
    suspect.crash();
    oldPeers.forEach(SimNode::resume);
    SimDisk.Backup original = suspect.disk().backup();
    suspect.restartOnSnapshot(original);
    cluster.runFor(seconds(5));
    assertThat(suspect.replicas().isAnyInDoubt()).isFalse();
    newcomers.forEach(suspect::cutFrom);
    newcomers.forEach(node -> node.host().rejoin());
    cluster.await("the growth", () -> cluster.votersOf(partitionId()).equals(List.of(grown)));
    cluster.runFor(seconds(1));
    suspect.crash();
    SimDisk.Backup clone = suspect.disk().backup();

    cluster.network().heal();
    oldPeers.forEach(node -> node.host().isolate());
    if (newcomersRestart) {
      newcomers.forEach(SimNode::restart);
    }
    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    suspect.start();
    cluster.runFor(seconds(10));
    boolean isSaved =
        cluster.runUntil(cluster.publish(cluster.node(7), "scans", PARCEL)::isSaved, seconds(10));
    newcomers.forEach(SimNode::crash);
    suspect.crash();

    suspect.tamper(disk -> disk.revertWithMemoryTo(clone));
    oldPeers.forEach(node -> node.host().rejoin());
    suspect.start();
    cluster.runFor(seconds(10));

    assertThat(isSaved && leaderNow() != null).as("a leader that lacks the parcel").isFalse();
  }

  @Test
  void nodeThatFindsTheStartOfACloneGivesUpItsIncarnation() {
    String key = STARTS.key(suspect.id());
    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));
    RecordedStart own = requireNonNull(STARTS.get(cluster.metadata(), suspect.id()));
    var other =
        new RecordedStart(own.incarnation(), own.continuity() + 1, cluster.metadata().version());

    suspect.promises.excuseAmnesia();
    cluster.submit(new Command.PutValue(key, STARTS.encode(other), false));
    cluster.runFor(seconds(1));

    assertThat(suspect.store().incarnation()).isNotEqualTo(own.incarnation());
    new Operator(cluster).awaitWhole();
  }

  /** The registration of the first boot waits in a paused seed until the second has a record. */
  @Test
  void nodeDoesNotTakeItsEarlierBootForAClone() {
    cluster = Simulation.setup(5).start();
    suspect = cluster.node(4);
    cluster.runFor(seconds(3));
    cluster.node(1).pause();
    cluster.runFor(seconds(3));
    suspect.cutPower();
    List.of(2, 3, 5).forEach(id -> suspect.cutFrom(cluster.node(id)));
    suspect.start();
    cluster.runFor(seconds(1));
    suspect.cutPower();
    cluster.network().heal();
    suspect.start();
    cluster.runFor(seconds(10));
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(2, 4, 5)));
    cluster.submit(cluster.node(2), new Command.CreateTopics(List.of(scans)));
    cluster.runFor(seconds(3));
    cluster.node(1).resume();
    cluster.runFor(seconds(5));
    cluster.node(5).crash();

    suspect.restart();
    cluster.runFor(seconds(5));

    assertThat(suspect.replicas().isAnyInDoubt()).isFalse();
  }

  @Test
  void nodeThatRebootedWithALimitOnTheWaitFindsNoCloneOnceThatIsRemoved() {
    rebootWithALimitAndRemoveIt(seconds(10));
  }

  @Test
  void rebootedNodeFindsNoCloneIfTheLimitOnTheWaitIsRemovedBeforeItReachesTheController() {
    rebootWithALimitAndRemoveIt(0);
  }

  /** The limit passes before the node can register. */
  private void rebootWithALimitAndRemoveIt(long inTouchNanos) {
    Setup setup = Simulation.setup(5);
    formWithScansOnOneFourAndFive(setup);
    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));
    suspect.cutPower();
    setup.restartWaitNanos(0);
    suspect.host().isolate();
    suspect.start();
    cluster.runFor(seconds(10));
    suspect.host().rejoin();
    cluster.runFor(inTouchNanos);
    stale.crash();

    setup.restartWaitNanos(RestartWait.NO_LIMIT);
    for (int starts = 0; starts < 2; starts++) {
      suspect.restart();
      cluster.runFor(seconds(5));
    }

    assertThat(suspect.replicas().isAnyInDoubt()).as("in doubt with no clone").isFalse();
    saveParcelVia(leader);
  }

  @Test
  void rebootDoesNotSilenceAControllerWhoseMajorityIsFrozen() {
    rebootAfterAFreezeOf(seconds(3));
  }

  @Test
  void rebootJustAsTheControllersMajorityFreezesDoesNotSilenceIt() {
    rebootAfterAFreezeOf(0);
  }

  @Test
  void commandThatFrozenDisksCannotSaveKeepsNoNodeFromConfirmingItsMetadata() {
    formWithScansOnOneFourAndFive(Simulation.setup(5).smallController());
    List.of(2, 3).forEach(node -> cluster.node(node).disk().freeze());
    var member = stale.core().cluster();
    var results = new ArrayList<CommandResult>();
    var confirmations = new ArrayList<BooleanSupplier>();
    stale
        .loop()
        .execute(() -> member.submit(Actor.KEELSON, new Command.DrainNode(3), results::add));
    cluster.runFor(seconds(1));

    stale.loop().execute(() -> confirmations.add(member.confirmMetadata()));
    cluster.runFor(seconds(1));

    assertThat(results).isEmpty();
    assertThat(confirmations.getFirst().getAsBoolean()).isTrue();
  }

  /** A secured node lets nobody in until the controller has answered it. */
  private void rebootAfterAFreezeOf(long nanos) {
    formWithScansOnOneFourAndFive(Simulation.setup(5).smallController());
    List<SimDisk> frozen = List.of(cluster.node(2).disk(), cluster.node(3).disk());
    frozen.forEach(SimDisk::freeze);
    cluster.runFor(nanos);

    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));
    stale.restart();
    cluster.runFor(seconds(3));

    assertThat(List.of(suspect, stale))
        .as("answered before the thaw")
        .allMatch(node -> node.core().cluster().isSyncedWithController());
    frozen.forEach(SimDisk::thaw);
    cluster.runFor(seconds(5));
    RecordedStart start = requireNonNull(STARTS.get(cluster.metadata(), suspect.id()));
    assertThat(start.continuity()).isEqualTo(suspect.store().continuity());
  }

  @Test
  void nodeThatHasFoundACloneWaitsForNobodyAtItsNextCleanStart() {
    formWithScansOnOneFourAndFive(Simulation.setup(5));
    var clone =
        new RecordedStart(
            suspect.store().incarnation(),
            suspect.store().continuity() + 1,
            cluster.metadata().version());
    suspect.promises.excuseAmnesia();
    cluster.submit(new Command.PutValue(STARTS.key(suspect.id()), STARTS.encode(clone), false));
    cluster.runFor(seconds(3));
    stale.crash();

    suspect.restart();
    cluster.runFor(seconds(5));

    assertThat(suspect.replicas().isAnyInDoubt()).as("in doubt after a clean start").isFalse();
  }

  private void formWithScansOnOneFourAndFive(Setup setup) {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 4, 5)));
    cluster = setup.start().withTopics(List.of(scans));
    leader = cluster.node(1);
    suspect = cluster.node(4);
    stale = cluster.node(5);
    cluster.runFor(seconds(10)); // The controller makes its own first writes.
  }

  /** An original that catches up by a snapshot would otherwise never learn of its clone. */
  @Test
  void lateRecordOfAStartDoesNotReplaceALaterOne() {
    String key = STARTS.key(suspect.id());
    long version = cluster.metadata().version();
    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));
    suspect.crash();
    RecordedStart later = requireNonNull(STARTS.get(cluster.metadata(), suspect.id()));
    var late = new RecordedStart(later.incarnation(), later.continuity() + 1, version);

    cluster.submit(new Command.PutValue(key, STARTS.encode(late), false));
    cluster.runFor(seconds(1));

    assertThat(STARTS.get(cluster.metadata(), suspect.id())).isEqualTo(later);
  }

  /** The record of its own reboot is no clone's, however often the process starts again. */
  @Test
  void nodeThatWasOnlyDownWhileAPartitionWasCreatedWaitsForNobody() {
    cluster = Simulation.setup(5).start();
    suspect = cluster.node(4);
    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));
    suspect.restart();
    cluster.runFor(seconds(3));
    suspect.crash();
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 4, 5)))));
    saveParcelVia(cluster.node(1));
    cluster.node(1).crash();

    suspect.start();

    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** The controller was still on one node, and the second node is the only trace of the others. */
  @Test
  void firstNodeThatGoesBackToBeforeTheControllerHadOthersWaitsForTheNodesThatItKnows() {
    cluster = Simulation.ofNodes(1).withStream("scans", 1);
    suspect = cluster.node(1);
    cluster.addNode();
    cluster.awaitReady();
    cluster.runFor(seconds(3));
    SimDisk.Backup backup = suspect.disk().backup();
    growToThreeAndSave();
    suspect.host().isolate();

    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(40));

    assertThat(suspect.leadership(partitionId())).isNull();
    assertThat(suspect.leadership(CONTROLLER_PARTITION)).isNull();
    assertThat(suspect.replicas().waiting().awaitedNodes()).containsExactly(2);
    suspect.host().rejoin();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** In a larger cluster it shares nothing with most of them, and so would have no link. */
  @ParameterizedTest
  @ValueSource(ints = {300, 600, 1_000, 2_000})
  void firstNodeThatRebootsBeforeTheControllerHasOthersCallsAllThatItKnows(int afterMillis) {
    cluster = Simulation.setup(12).seedNodes(1).startUnformed();
    suspect = cluster.node(1);
    cluster.await("the others", () -> suspect.metadata().nodes().size() == 12);
    cluster.runFor(millis(afterMillis));
    suspect.cutPower();
    suspect.start();

    cluster.runFor(seconds(30));

    assertThat(suspect.replicas().isAnyInDoubt()).isFalse();
    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION)).isNotNull();
  }

  /** They have only met a later incarnation, so their handshakes prove nothing. */
  @Test
  void firstNodeThatGoesBackToBeforeAnyOtherJoinedAsksThoseThatCall() {
    cluster = Simulation.ofNodes(1).withStream("scans", 1);
    suspect = cluster.node(1);
    cluster.runFor(seconds(3));
    SimDisk.Backup backup = suspect.disk().backup();
    growToThreeAndSave();
    for (int copies = 0; copies < 5; copies++) {
      suspect.crash();
      suspect.restartOnCopyOf(suspect.disk().backup());
      new Operator(cluster).awaitWhole();
    }

    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(10));

    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
    new Operator(cluster).awaitWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstOfTwoNodesServesAfterARebootOnceTheSecondIsBackOrGivenUp(boolean returns) {
    cluster = Simulation.ofNodes(1).withStream("scans", 1);
    cluster.addNode();
    cluster.awaitReady();
    cluster.runFor(seconds(3));
    cluster.nodes().forEach(SimNode::cutPower);
    cluster.node(1).start();
    cluster.runFor(seconds(5));

    if (returns) {
      cluster.node(2).start();
    } else {
      new Operator(cluster).recover(cluster.node(1));
    }

    saveParcelVia(cluster.node(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstNodeServesAndIsReadyWithoutASecondThatWasDrained(boolean reboots) {
    cluster = Simulation.ofNodes(1).withStream("scans", 1);
    SimNode first = cluster.node(1);
    SimNode second = cluster.addNode();
    cluster.awaitReady();
    cluster.submit(new Command.DrainNode(second.id()));
    cluster.runFor(seconds(3));
    second.cutPower();
    if (reboots) {
      first.cutPower();
    } else {
      first.crash();
    }

    first.start();
    cluster.runFor(seconds(3));

    assertThat(first.leadership(partitionId())).isNotNull();
    assertThat(first.core().cluster().isReady()).isTrue();
    saveParcelVia(first);
  }

  private void growToThreeAndSave() {
    while (cluster.nodes().size() < 3) {
      cluster.addNode();
    }
    cluster.awaitReady();
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(partitionId(), List.of(1, 2, 3)))));
    cluster.runFor(seconds(10));
    saveParcelVia(suspect);
  }

  /** Nobody remembers the disk, and the replica is deleted only after a slow write. */
  @Test
  void onlyVoterThatGoesBackToBeforeItWasMovedAwayNeverLeads() {
    var scans = new NewTopic("scans", 1, 1, TopicSettings.DEFAULT, List.of(List.of(4)));
    cluster = Simulation.setup(5).smallController().start().withTopics(List.of(scans));
    suspect = cluster.node(4);
    cluster.runFor(seconds(3));
    SimDisk.Backup backup = suspect.disk().backup();
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(partitionId(), List.of(5)))));
    cluster.runFor(seconds(10));
    saveParcelVia(cluster.node(5));
    cluster.nodes().forEach(suspect::cutFrom);

    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(3));
    suspect.disk().setSyncNanos(millis(300));
    cluster.network().heal();

    assertThat(cluster.runUntil(() -> suspect.leadership(partitionId()) != null, seconds(20)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 20})
  void wholeClusterComesBackFromAPowerCutInAnyOrderWithoutAnOperator(int nodes) {
    cluster = Simulation.ofNodes(nodes).withStream("scans", Math.min(3, nodes));
    cluster.withStream("single", 1);
    saveParcelVia(cluster.leaderOf("scans"));
    cluster.nodes().forEach(SimNode::cutPower);

    for (SimNode node : cluster.nodes().reversed()) {
      node.start();
      cluster.runFor(millis(1_500));
    }

    new Operator(cluster).awaitWhole();
    assertThat(cluster.nodes()).noneMatch(node -> node.replicas().isAnyInDoubt());
    new Operator(cluster).save("single", PARCEL);
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** The two that return may not have stored that the controller's last change was committed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void givingUpANodeAfterAPowerCutLosesNothingThatTheOthersHave(int seed) {
    form(Simulation.setup(3).seed(seed));
    cluster.runFor(seconds(2));
    saveParcelVia(leader);
    SimNode lost = cluster.node(1 + seed % 3);
    cluster.submit(lost, new Command.CreateTopics(List.of(NewTopic.named("late"))));
    cluster.nodes().forEach(SimNode::cutPower);
    List<SimNode> left = cluster.nodes().stream().filter(node -> !node.equals(lost)).toList();
    left.forEach(SimNode::start);
    cluster.runFor(seconds(3));

    new Operator(cluster).recover(left.getFirst());
    cluster.runFor(seconds(3));

    assertThat(left).allMatch(node -> node.metadata().topic("late") != null);
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** The controller's log names a newcomer, whose slot is in no node's stored metadata. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void powerCutAsTheControllerBeginsToMoveLeavesNobodyWaiting(boolean newcomerHasALog) {
    cluster = Simulation.ofNodes(4);
    cluster.runFor(seconds(5));
    Placement now = requireNonNull(cluster.metadata().placement(CONTROLLER_PARTITION));
    long version = cluster.metadata().version() + 1;
    var slots = new ArrayList<>(now.slots());
    slots.add(new Assignment.ReplicaSlot(4, version));
    var unstored =
        new Assignment(CONTROLLER_PARTITION, version, slots, List.of(), now.initialVoters());
    SimNode controller = cluster.leaderOf(CONTROLLER_PARTITION);
    Raft raft = requireNonNull(controller.core().raftOf(CONTROLLER_PARTITION));
    Assignments.giveTo(controller, unstored);
    if (newcomerHasALog) {
      Assignments.giveTo(cluster.node(4), unstored);
    }
    cluster.await("the newcomer", () -> !raft.membership().learners().isEmpty());
    cluster.runFor(millis(20));
    cluster.nodes().forEach(SimNode::cutPower);
    cluster.node(3).wipe();

    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(3));

    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION)).isNotNull();
  }

  @Test
  void powerCutDoesNotMakeAClusterWaitForNodesThatItHadAlreadyReplaced() {
    cluster = Simulation.setup(5).rebuildAfterNanos(seconds(5)).start().withStreams("s", 10);
    List<SimNode> left = cluster.nodes().subList(2, 5);
    for (SimNode lost : cluster.nodes().subList(0, 2)) {
      lost.cutPower();
      cluster.runFor(seconds(40));
    }

    left.forEach(SimNode::cutPower);
    left.forEach(SimNode::start);
    cluster.runFor(seconds(3));

    assertThat(left).noneMatch(node -> node.replicas().isAnyInDoubt());
    assertThat(left).allMatch(node -> node.core().cluster().isSyncedWithController());
  }

  /** The frozen node cannot raise its term ceiling, so nobody could elect its log. */
  @Test
  void entriesThatOnlyAFrozenNodeHasInMemoryDoNotHoldUpTheOtherTwo() {
    cluster.runFor(seconds(2));
    leader.disk().freeze();
    leader.host().isolate();
    cluster.publish(leader, "scans", "never saved");
    suspect.cutPower();
    for (int restarts = 0; restarts < 2; restarts++) {
      stale.restart();
      cluster.runFor(seconds(2));
    }

    leader.host().rejoin();
    suspect.start();

    assertThat(cluster.runUntil(() -> leaderNow() != null, seconds(3))).isTrue();
  }

  @Test
  void noNumberOfRestartsEndsTheDoubt() {
    stale.host().isolate();
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);
    leader.pause();
    suspect.restartOnSnapshot(backup);
    stale.host().rejoin();

    for (int restarts = 0; restarts < 70; restarts++) {
      cluster.runFor(millis(restarts % 2 * 1_500L));
      suspect.restart();
    }

    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(40));
  }

  @Test
  void survivorThatGoesBackToBeforeItsRecoveryWaitsLikeAnyOther() {
    var operator = new Operator(cluster);
    SimNode survivor = suspect;
    cluster.runFor(seconds(2));
    stale.crash();
    leader.wipe();
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = survivor.disk().backup();
    leader.start();
    cluster.runFor(seconds(3));
    operator.recover(survivor);
    cluster.runFor(seconds(3));
    operator.save("scans", PARCEL);
    cluster.runFor(seconds(3));
    survivor.crash();
    stale.start();
    cluster.runFor(seconds(6));
    leader.pause();

    survivor.restartOnSnapshot(backup);
    operator.tryToPlan(survivor, Scope.ALL);
    cluster.runFor(seconds(60));

    assertThat(leaderNow()).isNull();
  }

  @Test
  void onlyVoterThatGoesBackToBeforeItHadOthersSavesNothing() {
    var scans = new NewTopic("scans", 1, 1, TopicSettings.DEFAULT, List.of(List.of(4)));
    cluster = Simulation.setup(6).smallController().start().withTopics(List.of(scans));
    suspect = cluster.node(4);
    cluster.runFor(seconds(3));
    SimDisk.Backup backup = suspect.disk().backup();
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(partitionId(), List.of(4, 5, 6)))));
    cluster.runFor(seconds(10));
    saveParcelVia(suspect);
    suspect.host().isolate();

    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(40));

    assertThat(suspect.leadership(partitionId())).isNull();
    suspect.host().rejoin();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** Node 4 never meets the clone, and node 6 never sees that node 4 counts the original. */
  @Test
  void cloneThatHasMetThreeOfFourOtherVotersLosesNothingThatItsOriginalSaves() {
    var scans = new NewTopic("scans", 1, 5, TopicSettings.DEFAULT, List.of(List.of(4, 5, 6, 7, 8)));
    cluster = Simulation.setup(8).smallController().start().withTopics(List.of(scans));
    leader = cluster.node(4);
    suspect = cluster.node(5);
    cluster.runFor(seconds(3));
    cluster.nodes().subList(0, 5).forEach(SimNode::crash);
    SimDisk.Backup original = suspect.disk().backup();
    suspect.restartOnSnapshot(original);
    cluster.runFor(seconds(5));
    cluster.nodes().subList(6, 8).forEach(SimNode::crash);
    suspect.crash();
    SimDisk.Backup clone = suspect.disk().backup();

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    suspect.cutFrom(cluster.node(6));
    cluster.nodes().subList(6, 8).forEach(suspect::cutFrom);
    List.of(leader, suspect, cluster.node(7)).forEach(SimNode::start);
    cluster.await("the first leader", () -> leaderNow() == leader);
    cluster.node(7).crash();
    saveParcelVia(leader);
    List.of(leader, suspect, cluster.node(6)).forEach(SimNode::crash);

    suspect.tamper(disk -> disk.revertWithMemoryTo(clone));
    cluster.network().heal();
    for (int id : List.of(5, 7, 8)) {
      List.of(leader, cluster.node(6)).forEach(cluster.node(id)::cutFrom);
    }
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));

    assertThat(leaderNow()).as("a leader that lacks the parcel").isNull();
  }

  @Test
  void replicaOfFiveThatHasNoWitnessStopsNothingAndTakesPartOnTheOperatorsWord() {
    cluster = Simulation.setup(5).start().withStream("scans", 5);
    List<SimNode> followers = cluster.followersOf("scans");
    leader = cluster.leaderOf("scans");
    followers.get(0).cutPower();
    followers.get(1).cutPower();
    followers.get(1).start();
    cluster.runFor(seconds(5));

    saveParcelVia(leader);
    followers.get(1).loop().execute(followers.get(1).core().peers()::vouch);
    followers.get(2).cutPower();
    Publish publish = cluster.publish(cluster.leaderOf("scans"), "scans", PARCEL);

    assertThat(cluster.runUntil(publish::isSaved, seconds(2))).isTrue();
  }

  @Test
  void crashDuringAStartLeavesTheNextStartClean() {
    long continuity = suspect.store().continuity();
    suspect.crash();

    for (int calls = 0; calls < 150; calls++) {
      suspect.startAndFail(calls, false);
    }
    suspect.start();

    assertThat(suspect.store().continuity()).isEqualTo(continuity);
  }
}
