package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Operator.setAsideOn;
import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.access.Fleet;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Cover;
import dev.keelson.cluster.History;
import dev.keelson.cluster.MergeReport;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.partition.CleanupPolicy;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.disk.SimDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that meet after a recovery of the controller, each with a history of its own. */
@Tag("long")
class HistoryTest {
  private static final String EVE = "u/eve/1";
  private static final String EVE_MAY = "a/eve/2/3/3/3/scans";
  private static final String EVE_MAY_NOT = "a/eve/2/3/3/2/payroll";

  private boolean resumesAtOnce = true;
  private Runnable beforeTheCut = () -> {};
  private Simulation cluster = Simulation.setup(5).smallController().start();
  private Operator operator = new Operator(cluster);

  /**
   * The first side is behind, so the second side's commit index covers what it goes on to save. The
   * second side's clock is wrong by enough to decide which history has the higher versions.
   */
  @ParameterizedTest
  @CsvSource({"1, -40", "1, 40", "2, -40", "2, 40"})
  void rivalsKeepTheirOwnUntilOneIsOverruled(int chosen, int secondClockYears) {
    cluster.history.mayHaveRivals = true;
    create("scans", List.of(2, 3, 1));
    save("scans", "before", 2);
    cluster.node(1).crash();
    save("scans", "ahead", 20);
    crash(2, 3, 5);
    start(1);
    recover(1);
    save("scans", "first", 30);
    crash(1, 4);
    start(2, 5);
    nodes(2, 5)
        .forEach(
            node -> node.loop().jumpWallClock(Duration.ofDays(365L * secondClockYears).toMillis()));
    recover(2);
    save("scans", "second", 3);
    long second = History.idOf(cluster.node(2).metadata());

    start(1, 4);
    cluster.runFor(seconds(10));
    assertThat(History.idOf(cluster.node(2).metadata())).isEqualTo(second);
    assertThat(cluster.node(1).core().cluster().rivals()).contains(2);
    assertThat(cluster.node(2).core().cluster().rivals()).contains(1);

    operator.recover(cluster.node(chosen), new Scope(null, null, true));
    start(3);
    operator.awaitWhole();
    save("scans", "after", 1);

    List<String> kept = chosen == 1 ? texts("first", 30) : texts("second", 3);
    List<String> givenUp = chosen == 1 ? texts("second", 3) : texts("first", 30);
    assertThat(cluster.readAll("scans")).containsAll(kept).doesNotContainAnyElementsOf(givenUp);
    assertThat(setAsideOn(cluster.node(3 - chosen))).containsAll(givenUp);
    assertThat(cluster.nodes()).allMatch(node -> node.core().cluster().rivals().isEmpty());
    assertThat(cluster.nodes())
        .allMatch(
            node ->
                requireNonNull(node.core().cluster().leaderOf(cluster.partitionOf("scans"))).node()
                    == cluster.leaderOf("scans").id());
  }

  @Test
  void aChangeThatNeverCommittedDoesNotTakeAnotherStreamsLogs() {
    recoverFromALogThatCreatesPublicOn(List.of(4, 5, 6), this::savePayroll, false);
    startTheRest();

    assertThat(cluster.metadata().topic("public")).isNull();
    assertThat(cluster.readAll("payroll")).isEqualTo(texts("salary", 2));
  }

  /** To the merge it looks as if the absent nodes had deleted it. */
  @Test
  void aStreamThatAnOldCopyVouchedForKeepsWhatItHasSavedSince() {
    Runnable twoChanges =
        () -> {
          for (String key : List.of("first", "second")) {
            cluster.submit(
                cluster.node(4), new Command.PutValue(key, ByteBuffer.allocate(1), false));
          }
        };
    recoverFromALogThatCreatesPublicOn(List.of(1), twoChanges, true);
    save("public", "notice", 3);
    startTheRest();

    assertThat(cluster.metadata().topic("public")).isNotNull();
    assertThat(cluster.readAll("public")).isEqualTo(texts("notice", 3));
  }

  @Test
  void aStreamWhoseIdsAnOldCopyGaveAwayComesBackWithItsNodes() {
    recoverFromALogThatCreatesPublicOn(List.of(4, 5, 6), this::savePayroll, true);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));

    assertThat(cluster.metadata().topic("payroll")).as("the stream that had committed").isNotNull();
    assertThat(cluster.readAll("payroll")).isEqualTo(texts("salary", 2));
    assertThat(operator.recover(cluster.node(4)).partitions())
        .extracting(RecoveryPlan.Partition::stream)
        .containsExactly("public");
    operator.awaitWhole();
    assertThat(cluster.readAll("public")).isEmpty();
    assertThat(cluster.readAll("payroll")).isEqualTo(texts("salary", 2));
  }

  /** Two of its nodes return with nothing to merge, and the third with a history that lacks it. */
  @Test
  void aStreamThatNeverCommittedKeepsWhatReturningNodesHaveSavedInIt() {
    Runnable another =
        () -> {
          crash(4, 5);
          cluster.submit(cluster.node(6), creation("payroll", List.of(6)));
        };
    recoverFromALogThatCreatesPublicOn(List.of(4, 5, 6), another, true);
    start(4, 5);
    cluster.runFor(seconds(10));
    save("public", "notice", 3);
    startTheRest();

    assertThat(cluster.metadata().topic("public")).isNotNull();
    assertThat(cluster.readAll("public")).isEqualTo(texts("notice", 3));
    assertThat(cluster.metadata().topic("payroll")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionThatNeverCommittedKeepsWhatItHasSavedSince(boolean isAddedByBoth) {
    Supplier<Command> add =
        () -> new Command.AddPartitions(topic("first").id(), 2, List.of(List.of(1, 2, 3)), false);
    Runnable addAnother =
        () -> {
          UUID first = requireNonNull(cluster.node(4).metadata().topic("first")).id();
          cluster.submit(
              cluster.node(4),
              new Command.AddPartitions(first, 2, List.of(List.of(4, 5, 6)), false));
          saveInSecondPartition(cluster.node(4), "salary");
        };
    recoverFromALogWith(add, isAddedByBoth ? addAnother : this::savePayroll, true);
    recover(cluster.leaderOf(Cluster.CONTROLLER_PARTITION).id());
    long added = saveInSecondPartition(cluster.leaderOf(Cluster.CONTROLLER_PARTITION), "notice");
    startTheRest();

    assertThat(topic("first").partitionIds()).hasSize(2).endsWith(added);
    assertThat(setAsideOn(cluster.node(4))).doesNotContain("salary");
    if (isAddedByBoth) {
      assertThat(cluster.readAll("first.displaced")).containsExactly("salary");
    }
  }

  private long saveInSecondPartition(SimNode via, String text) {
    long partitionId = requireNonNull(via.metadata().topic("first")).partitionId(1);
    var producer = cluster.producer(partitionId).via(() -> via);
    producer.send(text);
    cluster.await("the message", () -> producer.unsaved() == 0);
    return partitionId;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetentionThatWasLiftedWithoutACommitStaysSo(boolean withAnOldCopy) {
    beforeTheCut = () -> create("scans", List.of(4, 5, 6));
    Supplier<Command> lift =
        () -> {
          cluster.leaderOf(Cluster.CONTROLLER_PARTITION).host().isolate();
          return alteration(set(RETENTION_MS, -1));
        };
    Runnable instead =
        () -> {
          savePayroll();
          assertThat(requireNonNull(cluster.node(4).metadata().topic("scans")).settings())
              .isEqualTo(TopicSettings.DEFAULT);
        };
    recoverFromALogWith(lift, instead, withAnOldCopy);
    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(-1);
    startTheRest();

    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(-1);
    assertThat(cluster.readAll("payroll")).isEqualTo(texts("salary", 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {EVE, EVE_MAY, EVE_MAY_NOT})
  void aRightThatWasRevokedWithoutACommitStaysSo(String key) {
    boolean isDenial = key.equals(EVE_MAY_NOT);
    beforeTheCut = () -> List.of(EVE, EVE_MAY).forEach(this::put);
    Command revocation =
        isDenial
            ? new Command.PutValue(key, ByteBuffer.allocate(1), false)
            : new Command.DeleteValue(key);
    recoverWithUncommitted(revocation);
    assertThat(cluster.metadata().value(key) != null).isEqualTo(isDenial);
    startTheRest();

    assertThat(cluster.metadata().value(key) != null).as("after the merge").isEqualTo(isDenial);
    assertThat(cluster.metadata().topic("payroll")).isNotNull();
  }

  @Test
  void aPasswordThatWasReplacedWithoutACommitDoesNotComeBack() {
    beforeTheCut = () -> put(EVE);
    recoverWithUncommitted(new Command.PutValue(EVE, ByteBuffer.allocate(77), false));
    assertThat(cluster.metadata().value(EVE)).isEqualTo(ByteBuffer.allocate(77));
    startTheRest();

    assertThat(cluster.metadata().value(EVE)).as("the password after the merge").isNull();
    assertThat(reported()).contains("taken: DeleteValue " + EVE, "listed: PutValue " + EVE);
  }

  /** With none stored, the first password in the nodes' files would count again. */
  @Test
  void theAdministratorGetsTheNewerPasswordAndIsNeverLeftWithNone() {
    beforeTheCut = () -> put(EVE);
    recoverFromALogWith(
        whileCutOff(() -> new Command.PutValue(EVE, ByteBuffer.allocate(77), false)),
        () ->
            cluster.submit(
                cluster.node(4), new Command.PutValue(EVE, ByteBuffer.allocate(99), false)),
        true);
    secureWith("eve");
    startTheRest();

    assertThat(cluster.metadata().value(EVE)).isEqualTo(ByteBuffer.allocate(99));
    assertThat(reported()).contains("taken: PutValue " + EVE);
  }

  @Test
  void aFleetKeepsTheAuthoritiesThatBothSidesTrust() {
    beforeTheCut = () -> cluster.submit(trucksOf("kept", "revoked"));
    recoverFromALogWith(
        whileCutOff(() -> new Command.PutValue(EVE, ByteBuffer.allocate(77), false)),
        () -> cluster.submit(cluster.node(4), trucksOf("kept", "added")),
        true);
    secureWith("admin");
    startTheRest();

    assertThat(cluster.metadata().value(trucksOf().key())).isEqualTo(trucksOf("kept").value());
  }

  @Test
  void aFleetLosesARevokedAuthorityThoughItHasChangedSinceTheRecovery() {
    assertThat(
            mergedFleet(
                trucksOf("kept", "revoked"),
                trucksOf("kept"),
                trucksOf("kept", "revoked", "added")))
        .isEqualTo(trucksOf("kept").value());
  }

  @Test
  void aFleetToWhichBothSidesOnlyAddedLosesNothing() {
    assertThat(mergedFleet(trucksOf("kept"), trucksOf("kept", "theirs"), trucksOf("ours", "kept")))
        .isEqualTo(trucksOf("ours", "kept").value());
  }

  private ByteBuffer mergedFleet(Command atTheFork, Command theirs, Command ours) {
    beforeTheCut = () -> cluster.submit(atTheFork);
    recoverFromALogWith(
        whileCutOff(() -> new Command.PutValue(EVE, ByteBuffer.allocate(77), false)),
        () -> cluster.submit(cluster.node(4), theirs),
        true);
    cluster.submit(ours);
    secureWith("admin");
    startTheRest();
    return requireNonNull(cluster.metadata().value(trucksOf().key()));
  }

  private static Command.PutValue trucksOf(String... authorities) {
    return (Command.PutValue)
        new Fleet(List.of(authorities), Fleet.NameField.CN, null).put("trucks");
  }

  private void secureWith(String administrator) {
    var rules = new AccountKeys.MergeRules(administrator, 0, Fleet::sharedPartOf);
    cluster.nodes().stream()
        .filter(SimNode::isRunning)
        .forEach(node -> node.core().cluster().setMergeRules(rules));
  }

  @Test
  void aPasswordThatCommittedInPlaceOfAnotherRevokesThatOneAndIsListed() {
    beforeTheCut = () -> put(EVE);
    recoverFromALogWith(
        whileCutOff(() -> new Command.PutValue(EVE, ByteBuffer.allocate(77), false)),
        () ->
            cluster.submit(
                cluster.node(4), new Command.PutValue(EVE, ByteBuffer.allocate(99), false)),
        true);
    startTheRest();

    assertThat(cluster.metadata().value(EVE)).isNull();
    assertThat(reported()).contains("taken: DeleteValue " + EVE, "listed: PutValue " + EVE);
  }

  /** Node 8 recovers the controller, and has not heard of the spare. */
  @Test
  void aSpareThatOnlyTheReturningNodesKnowOfGoesOnVoting() {
    ofNodes(8);
    create("scans", List.of(4, 5, 6));
    cluster.runFor(seconds(5));
    crash(6, 8);
    var cover = new Cover(cluster);
    cover.awaitVotersOff(cluster.node(6));
    List<Integer> spares = cover.placementOf("scans").spareNodes();
    operator.save("scans", "parcel 1");
    crash(1, 2, 3, 4, 5, 7);
    start(8);
    resumesAtOnce = false;
    recover(8);

    start(1, 2, 3, 4, 5, 7);
    cluster.runFor(seconds(30));

    assertThat(cover.placementOf("scans").spareNodes()).isEqualTo(spares);
    crash(4);
    cluster.runFor(seconds(3));
    operator.save("scans", "parcel 2");
    assertThat(cluster.readAll("scans")).containsExactly("parcel 1", "parcel 2");
  }

  /** Node 4 has a log of the partition because of its creation, which says nothing of the move. */
  @Test
  void aLogOfANewStreamDoesNotVouchForItsMove() {
    ofNodes(6);
    SimNode survivor =
        crashAllRightAfter(
            () -> {
              cluster.submit(creation("scans", List.of(4, 5, 6)));
              operator.save("scans", "parcel");
              var move = new Command.Reassignment(cluster.partitionOf("scans"), List.of(1));
              logWithoutACommit(new Command.Reassign(List.of(move)));
            });
    cluster.network().heal();
    start(survivor.id(), 4, 5, 6);
    assertThat(cluster.node(4).metadata().topic("scans")).isNull();
    recover(survivor.id());

    assertThat(requireNonNull(cluster.metadata().placement(cluster.partitionOf("scans"))).slots())
        .hasSize(3);
  }

  /**
   * Only the logs of the absent voters have the change, and the fork has another in its place. The
   * merge comes before the survivor has a checkpoint with the stream's recovery.
   */
  @Test
  void aLoggedChangeOfTheForksOwnVersionIsMerged() {
    ofNodes(3);
    create("scans", List.of(1, 2, 3));
    save("scans", "parcel", 3);
    for (int i = 0; i < 60; i++) {
      cluster.submit(new Command.PutValue("large/" + i, ByteBuffer.allocate(16_000), false));
    }
    cluster.runFor(seconds(1)); // The next checkpoint is now some seconds away.
    SimNode cutOff = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    List<SimNode> rest = cluster.nodes().stream().filter(node -> !node.equals(cutOff)).toList();
    Command lift = alteration(set(RETENTION_MS, -1));
    logWithoutACommit(new Command.PutValue("harmless", ByteBuffer.allocate(1), false));
    cutOff.crash();
    cluster.submit(rest.getFirst(), lift);
    rest.forEach(SimNode::crash);
    cluster.network().heal();
    cutOff.start();
    recover(cutOff.id());
    assertThat(cluster.metadata().value("harmless")).isNotNull();
    startTheRest();

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(-1);
  }

  /** The returning voter cannot tell whether its last change, to compaction, has committed. */
  @Test
  void aChangeInDoubtInventsNoSettings() {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    crash(7);
    crashAllRightAfter(() -> logWithoutACommit(alteration(set(CLEANUP_POLICY, "compact"))));
    cluster.network().heal();
    start(7);
    recover(7);
    startTheRest();

    assertThat(topic("scans").settings()).isEqualTo(TopicSettings.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aNewStreamWhoseReplicasReturnBeforeTheVotersKeepsItsMessages(
      boolean theyTakePart, boolean theyRestart) {
    recoverWithoutTheVotersOfANewStream(theyTakePart);
    if (theyRestart) {
      nodes(4, 5, 6).forEach(SimNode::restart);
      cluster.runFor(seconds(5));
    }
    startTheRest();
    operator.save("scans", "later");

    assertThat(cluster.readAll("scans")).containsExactly("parcel", "later");
    assertThat(cluster.nodes())
        .allMatch(
            node ->
                requireNonNull(node.core().cluster().leaderOf(cluster.partitionOf("scans"))).epoch()
                    > 0);
  }

  @Test
  void aNewStreamThatNoNodeBringsBackIsSetAsideOnceTheOperatorStopsWaiting() {
    recoverWithoutTheVotersOfANewStream(false);
    operator.resumeCleanup(cluster.node(7));
    cluster.runFor(seconds(5));

    assertThat(nodes(4, 5, 6)).anyMatch(node -> setAsideOn(node).contains("parcel"));
  }

  /** No replica had the creation in a checkpoint, and node 7 never heard of it. */
  private void recoverWithoutTheVotersOfANewStream(boolean replicasTakePart) {
    resumesAtOnce = false;
    ofNodes(7);
    crash(7);
    crashAllRightAfter(
        () -> {
          cluster.submit(creation("scans", List.of(4, 5, 6)));
          operator.save("scans", "parcel");
        });
    start(replicasTakePart ? new int[] {4, 5, 6, 7} : new int[] {7});
    recover(7);
    start(4, 5, 6);
    cluster.runFor(seconds(10));
    assertThat(cluster.metadata().topic("scans")).isNull();
  }

  private void logWithoutACommit(Command command) {
    SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    WatchedLog log = requireNonNull(controller.log(Cluster.CONTROLLER_PARTITION));
    long before = log.endOffset();
    controller.host().isolate();
    controller.core().cluster().submit(Operator.ACTOR, command, _ -> {});
    cluster.await("the change to be in the log", () -> log.endOffset() > before);
    cluster.runFor(seconds(1) / 100);
  }

  @Test
  void ofAChangeThatNobodyVouchesForOnlyWhatKeepsMoreIsApplied() {
    beforeTheCut = () -> create("scans", List.of(4, 5, 6));
    recoverFromALogWith(
        () -> alteration(set(RETENTION_MS, -1), set(RETENTION_BYTES, 1)), this::savePayroll, false);
    assertThat(topic("scans").settings().retentionBytes()).isEqualTo(-1);
    startTheRest();

    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(-1);
    assertThat(topic("scans").settings().retentionBytes()).isEqualTo(-1);
  }

  @Test
  void aDeletionThatNobodyVouchesForIsNotApplied() {
    beforeTheCut = () -> create("scans", List.of(1, 2, 3));
    recoverFromALogWith(
        () -> new Command.DeleteTopics(List.of(topic("scans").id())), this::savePayroll, false);

    assertThat(cluster.metadata().topic("scans")).isNotNull();
  }

  @Test
  void aRetentionThatWasLiftedJustBeforeMostDisksWereLostDeletesNothing() {
    ofNodes(3);
    create("scans", List.of(1, 2, 3));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    SimNode survivor = crashAllRightAfter(() -> alter(set(RETENTION_MS, -1)));
    startTheRestOfTheVotersEmpty(survivor);
    assertThat(requireNonNull(survivor.metadata().topic("scans")).settings().retentionMillis())
        .isEqualTo(30_000);
    recover(survivor.id());
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  /** Compaction and a retention each keep something that the other does not. */
  @Test
  void aRetentionThatHadJustGivenWayToCompactionDeletesNothing() {
    resumesAtOnce = false;
    ofNodes(3);
    create("scans", List.of(1, 2, 3));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    SimNode survivor = crashAllRightAfter(() -> alter(set(CLEANUP_POLICY, "compact")));
    startTheRestOfTheVotersEmpty(survivor);
    assertThat(requireNonNull(survivor.metadata().topic("scans")).settings().compacts()).isFalse();
    recover(survivor.id());
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  @Test
  void aStreamThatWasCreatedJustBeforeMostDisksWereLostIsKept() {
    ofNodes(3);
    SimNode survivor =
        crashAllRightAfter(() -> cluster.submit(creation("scans", List.of(1, 2, 3))));
    startTheRestOfTheVotersEmpty(survivor);
    assertThat(survivor.metadata().topic("scans")).isNull();
    recover(survivor.id());

    assertThat(cluster.metadata().topic("scans")).isNotNull();
  }

  /** Some nodes are absent, but the logs of others show that the creation committed. */
  @Test
  void aStreamThatWasJustCreatedOnOtherNodesIsKept() {
    ofNodes(6);
    SimNode survivor =
        crashAllRightAfter(
            () -> {
              cluster.submit(creation("scans", List.of(4, 5, 6)));
              operator.save("scans", "parcel");
            });
    start(survivor.id(), 4, 5, 6);
    assertThat(nodes(survivor.id(), 4, 5, 6))
        .allMatch(node -> node.metadata().topic("scans") == null);
    recover(survivor.id());
    cluster.runFor(seconds(10));

    assertThat(cluster.metadata().topic("scans")).isNotNull();
    assertThat(cluster.readAll("scans")).containsExactly("parcel");
  }

  /** The survivor missed the delta that follows. Other nodes' logs vouch, or none is absent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamWhoseCreationIsTheLastInTheSurvivorsLogIsKept(boolean isVouchedFor) {
    ofNodes(isVouchedFor ? 6 : 3);
    SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    SimNode survivor = cluster.node(controller.id() % 3 + 1);
    WatchedLog log = requireNonNull(survivor.log(Cluster.CONTROLLER_PARTITION));
    Command creation =
        creation("scans", isVouchedFor ? List.of(4, 5, 6) : List.of(controller.id()));
    crashAllRightAfter(
        () -> {
          long before = log.endOffset();
          controller.core().cluster().submit(Operator.ACTOR, creation, _ -> {});
          cluster.await("the creation to be in the log", () -> log.endOffset() > before);
          survivor.host().isolate();
          cluster.await("the commit", () -> cluster.metadata().topic("scans") != null);
          operator.save("scans", "parcel");
          assertThat(log.endOffset()).isEqualTo(before + 1);
        });
    cluster.network().heal();
    if (isVouchedFor) {
      start(survivor.id(), 4, 5, 6);
    } else {
      startTheRestOfTheVotersEmpty(survivor);
    }
    assertThat(survivor.metadata().topic("scans")).isNull();
    recover(survivor.id());

    assertThat(cluster.metadata().topic("scans")).isNotNull();
  }

  @Test
  void aChangeThatAnotherFollowsInTheLogHasCommitted() {
    ofNodes(3);
    create("scans", List.of(1, 2, 3));
    SimNode survivor =
        crashAllRightAfter(
            () -> {
              alter(set(RETENTION_MS, 5_000_000));
              put("later");
            });
    startTheRestOfTheVotersEmpty(survivor);
    recover(survivor.id());

    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(5_000_000);
    assertThat(cluster.metadata().value("later")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatReturningNodesHaveOnlyInTheControllersLogIsMerged(boolean isCreation) {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    crash(7);
    crashAllRightAfter(
        () -> {
          if (isCreation) {
            cluster.submit(creation("later", List.of(1, 2, 3)));
            operator.save("later", "parcel");
          } else {
            alter(set(RETENTION_MS, -1));
          }
        });
    start(7);
    recover(7);
    start(1, 2, 3);
    cluster.runFor(seconds(5));
    startTheRest();
    cluster.runFor(seconds(60));

    if (isCreation) {
      assertThat(cluster.metadata().topic("later")).isNotNull();
      assertThat(cluster.readAll("later")).containsExactly("parcel");
    } else {
      assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    }
  }

  @Test
  void aRetentionThatAMergeHasLiftedWithoutACommitStaysSo() {
    ofNodes(7);
    create("scans", List.of(7));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    cluster.runFor(seconds(2));
    crash(7);
    SimNode cutOff = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    Command lift = alteration(set(RETENTION_MS, -1));
    cutOff.host().isolate();
    cutOff.core().cluster().submit(Operator.ACTOR, lift, _ -> {});
    cluster.runFor(seconds(1));
    cutOff.crash();
    cutOff.host().rejoin();
    cluster.runFor(seconds(3));
    savePayroll();
    cluster.runFor(seconds(2));
    crash(1, 2, 3, 4, 5, 6);
    start(7);
    recover(7);
    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(30_000);
    start(cutOff.id());
    cluster.await("the merge", () -> topic("scans").settings().retentionMillis() == -1);
    save("scans", "parcel", 3);
    startTheRest();
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(cluster.readAll("payroll")).isEqualTo(texts("salary", 2));
  }

  /** The replicas either had no time to checkpoint the change, or never heard of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftedRetentionThatOnlyTheAbsentVotersHaveDeletesNothing(boolean replicasAreCutOff) {
    resumesAtOnce = false;
    ofNodes(6);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    crashAllRightAfter(
        () -> {
          if (replicasAreCutOff) {
            cluster.cutOff(nodes(4, 5, 6));
          }
          alter(set(RETENTION_MS, -1));
        });
    cluster.network().heal();
    start(4, 5, 6);
    recover(4);
    cluster.runFor(seconds(60));
    startTheRest();
    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(-1);

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  /** The leader has long been waiting for a grant, and gets it before it has saved the recovery. */
  @Test
  void anOutdatedRetentionDeletesNothingIfTheStreamsDisksAreFrozenDuringTheRecovery() {
    ofNodes(9);
    create("scans", List.of(7, 8, 9));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    cluster.cutOff(nodes(4, 5, 6, 7, 8, 9));
    alter(set(RETENTION_MS, -1));
    crash(1, 2, 3);
    cluster.network().heal();
    cluster.runFor(seconds(40));
    operator.begin(cluster.node(4), Scope.ALL, operator.plan(cluster.node(4)));
    cluster.await("the recovery", () -> History.idOf(cluster.node(4).metadata()) > 0);
    nodes(7, 8, 9).forEach(node -> node.disk().freeze());
    cluster.runFor(seconds(2));
    nodes(7, 8, 9).forEach(node -> node.disk().thaw());
    cluster.runFor(seconds(20));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveredRetentionDeletesOnceItIsSetAgainOrResumed(boolean isSetAgain) {
    resumesAtOnce = false;
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    recoverWithout(() -> {});
    var given = TopicSettings.DEFAULT.with(List.of(set(RETENTION_MS, 60_000)));
    cluster.submit(new Command.CreateTopics(List.of(new NewTopic("later", 1, 3, given))));
    alter(set(RETENTION_BYTES, 1 << 30));
    cluster.runFor(seconds(60));
    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(PausedCleanup.streamsIn(cluster.metadata())).containsExactly("scans");

    if (isSetAgain) {
      alter(set(RETENTION_MS, 30_000));
    } else {
      operator.resumeCleanup(cluster.node(7));
    }
    cluster.runFor(seconds(10));

    assertThat(cluster.readAll("scans")).isEmpty();
    assertThat(PausedCleanup.streamsIn(cluster.metadata())).isEmpty();
  }

  @Test
  void aResetEndsNoPauseAndANewStreamDoesNotDeleteByARecoveredDefault() {
    resumesAtOnce = false;
    ofNodes(7);
    cluster.submit(
        new Command.AlterStreamDefaults(
            List.of(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000))));
    create("scans", List.of(4, 5, 6));
    recoverWithout(
        () -> cluster.submit(new Command.AlterStreamDefaults(List.of(set(RETENTION_MS, -1)))));
    create("later", List.of(4, 5, 6));
    save("scans", "parcel", 3);
    save("later", "parcel", 3);

    alter(SettingEdit.reset(RETENTION_MS));
    cluster.runFor(seconds(60));

    assertThat(PausedCleanup.streamsIn(cluster.metadata())).containsOnly("scans", "later");
    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(cluster.readAll("later")).isEqualTo(texts("parcel", 3));
    operator.resumeCleanup(cluster.node(7));
    cluster.runFor(seconds(10));
    assertThat(cluster.readAll("later")).isEmpty();
  }

  @Test
  void aRecoveredCompactionWaitsUntilCleanupIsResumed() {
    resumesAtOnce = false;
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(
        set(CLEANUP_POLICY, "compact"), set(SEGMENT_MS, 1_000), set(MIN_CLEANABLE_DIRTY_RATIO, 0));
    recoverWithout(() -> {});
    save("scans", SimBatches.keyed(1) + "parcel", 3);
    cluster.runFor(seconds(30));
    alter(set(MIN_COMPACTION_LAG_MS, 0));
    cluster.runFor(seconds(30));
    assertThat(cluster.readAll("scans")).hasSize(3);

    operator.resumeCleanup(cluster.node(7));
    cluster.runFor(seconds(30));

    assertThat(cluster.readAll("scans")).hasSize(1);
  }

  /** Node 4 has the stream, but only node 5 knows that its retention was lifted. */
  @Test
  void theRetentionOfAStreamThatAMergeBringsBackIsPaused() {
    resumesAtOnce = false;
    ofNodes(7);
    loseTheController(
        () -> {
          create("scans", List.of(4));
          alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
          save("scans", "parcel", 3);
          crash(4);
          alter(set(RETENTION_MS, -1));
        });
    start(4);
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  /** A recovery below the base level raised the version and the next id alike. */
  @Test
  void migrationPausesOnlyTheStreamsFromBeforeAnUnrecordedRecovery() {
    recoverAStreamWithARetention();
    operator.resumeCleanup(cluster.node(7));
    Metadata known = cluster.metadata();
    long nextId = History.idOf(known) - 10;
    var upgraded = new Metadata(known.clusterId(), nextId, 0);
    upgraded.apply(known.version(), known.asChanges());
    upgraded.apply(known.version(), List.of(new Change.ValueDeleted("paused-cleanup-history")));

    var delta = new MetadataDelta(upgraded, known.version() + 1);
    PausedCleanup.record(delta);
    upgraded.apply(delta.version(), delta.changes());

    assertThat(PausedCleanup.streamsIn(upgraded)).containsExactly("scans");
    assertThat(requireNonNull(upgraded.value("paused-cleanup")).getLong())
        .as("the first id that is not paused")
        .isEqualTo(nextId);
  }

  private void recoverAStreamWithARetention() {
    resumesAtOnce = false;
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    recoverWithout(() -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumptionFromBeforeARecoveryOrAMergeEndsNoPause(boolean isFromBeforeTheRecovery) {
    resumesAtOnce = false;
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    long version = cluster.metadata().version();
    loseTheController(() -> alter(set(RETENTION_MS, 30_000)));
    SimNode via = cluster.node(7);
    var late =
        new Requester(
            1,
            isFromBeforeTheRecovery ? version : via.metadata().version(),
            via.loop().nanos(),
            () -> true,
            () -> true);
    if (!isFromBeforeTheRecovery) {
      start(4, 5, 6);
      cluster.await("the merge", () -> !reported().isEmpty());
    }
    cluster.runFor(seconds(2));

    var results = new ArrayList<CommandResult>();
    via.core().cluster().submit(Operator.ACTOR, late, PausedCleanup.RESUME, results::add);
    cluster.await("an answer", () -> !results.isEmpty());

    assertThat(results).containsExactly(new CommandResult.Decided(List.of(Verdict.OVERTAKEN)));
    assertThat(PausedCleanup.isOn(cluster.metadata())).isTrue();
  }

  @Test
  void foldersThatWereAllMovedPauseNothing() {
    resumesAtOnce = false;
    ofNodes(3);
    create("scans", List.of(1, 2, 3));
    crash(1, 2, 3);
    cluster.nodes().forEach(node -> node.restartOnCopyOf(node.disk().backup()));
    recover(1);

    assertThat(History.idOf(cluster.metadata())).isPositive();
    assertThat(PausedCleanup.isOn(cluster.metadata())).isFalse();
  }

  @Test
  void aRetentionThatWasShortenedJustBeforeMostDisksWereLostStaysSo() {
    ofNodes(3);
    create("scans", List.of(1, 2, 3));
    SimNode survivor = crashAllRightAfter(() -> alter(set(RETENTION_MS, 30_000)));
    startTheRestOfTheVotersEmpty(survivor);
    recover(survivor.id());

    assertThat(topic("scans").settings().retentionMillis())
        .as("the retention that was answered")
        .isEqualTo(30_000);
  }

  /** Its nodes return with their disks, but the two other voters never do. */
  @Test
  void aStreamThatWasJustCreatedOnAbsentNodesComesBackWithThem() {
    ofNodes(6);
    SimNode survivor =
        crashAllRightAfter(
            () -> {
              cluster.submit(creation("scans", List.of(4, 5, 6)));
              operator.save("scans", "parcel");
            });
    startTheRestOfTheVotersEmpty(survivor);
    recover(survivor.id());
    startTheRest();

    assertThat(cluster.metadata().topic("scans")).as("the stream that was answered").isNotNull();
    assertThat(cluster.readAll("scans")).containsExactly("parcel");
  }

  /** An earlier change puts the next checkpoint off. Returns the node that was the controller. */
  private SimNode crashAllRightAfter(Runnable change) {
    cluster.runFor(seconds(2));
    cluster.submit(new Command.PutValue("large", ByteBuffer.allocate(16_000), false));
    cluster.runFor(seconds(1) / 20);
    change.run();
    SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    cluster.nodes().forEach(SimNode::crash);
    return controller;
  }

  private void startTheRestOfTheVotersEmpty(SimNode survivor) {
    nodes(1, 2, 3).stream().filter(node -> !node.equals(survivor)).forEach(SimNode::wipe);
    start(1, 2, 3);
    cluster.runFor(seconds(5));
  }

  @Test
  void aStreamComesBackBesideOneThatNeverCommittedAndHasSavedMessagesSince() {
    recoverFromALogThatCreatesPublicOn(List.of(1, 2, 4), this::savePayroll, true);
    recover(1);
    save("public", "notice", 3);
    startTheRest();

    assertThat(cluster.readAll("public")).isEqualTo(texts("notice", 3));
    assertThat(cluster.readAll("payroll")).isEqualTo(texts("salary", 2));
  }

  /** The change that committed has the version of the one that the recovery applied. */
  @Test
  void theOnlyChangeThatTookThePlaceOfAnotherIsMerged() {
    Runnable lengthen =
        () -> {
          Topic first = requireNonNull(cluster.node(4).metadata().topic("first"));
          cluster.submit(
              cluster.node(4),
              new Command.AlterSettings(first.id(), List.of(set(RETENTION_MS, 9_000_000_000L))));
        };
    recoverFromALogThatCreatesPublicOn(List.of(1), lengthen, true);
    startTheRest();

    assertThat(topic("first").settings().retentionMillis()).isEqualTo(9_000_000_000L);
  }

  /** A large checkpoint puts the next off, so none says whose logs those nodes have. */
  @Test
  void nodesThatLostPowerRightAfterACreationGiveItsMessagesToNoOtherStream() {
    beforeTheCut = this::enlargeTheMetadataWhileThreeDisksAreFrozen;
    recoverFromALogThatCreatesPublicOn(List.of(4, 5, 6), this::savePayrollAndLosePower, true);
    start(4, 5, 6);
    assertThat(nodes(4, 5, 6)).allMatch(node -> node.metadata().topic("payroll") == null);
    cluster.runFor(seconds(10));

    if (cluster.metadata().topic("public") != null) {
      assertThat(cluster.readAll("public")).isEmpty();
    }
    assertThat(nodes(4, 5, 6)).anyMatch(node -> setAsideOn(node).contains("salary"));
  }

  @Test
  void aNodeThatMissedTheDeletionOfAContestedStreamUndoesNoLaterChange() {
    Runnable changes =
        () -> {
          savePayroll();
          cluster.runFor(seconds(26));
          cluster.node(6).crash();
          Topic payroll = requireNonNull(cluster.node(4).metadata().topic("payroll"));
          cluster.submit(cluster.node(4), new Command.DeleteTopics(List.of(payroll.id())));
          cluster.submit(cluster.node(4), creation("scans", List.of(4, 5)));
          save("scans", "parcel", 3);
        };
    recoverFromALogThatCreatesPublicOn(List.of(1, 2, 3), changes, true);
    recover(1);
    start(1, 2, 3, 4, 5);
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));

    startTheRest();

    assertThat(cluster.metadata().topic("scans")).isNotNull();
    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(setAsideOn(cluster.node(6))).isEqualTo(texts("salary", 2));
  }

  @Test
  void aPartitionThatWasAddedInPlaceOfAStreamComesBackWithItsMessages() {
    Runnable addAndSave =
        () -> {
          UUID first = requireNonNull(cluster.node(4).metadata().topic("first")).id();
          cluster.submit(
              cluster.node(4),
              new Command.AddPartitions(first, 2, List.of(List.of(4, 5, 6)), false));
          saveInSecondPartition(cluster.node(4), "salary");
        };
    recoverFromALogThatCreatesPublicOn(List.of(4, 5, 6), addAndSave, true);
    startTheRestAndRecover();

    assertThat(cluster.readAll("public")).isEmpty();
    assertThat(cluster.leaderOf(topic("first").partitionId(1)).log(topic("first").partitionId(1)))
        .extracting(WatchedLog::endOffset)
        .isEqualTo(1L);
    assertThat(setAsideOn(cluster.node(4))).isEmpty();
  }

  @Test
  void aStreamComesBackBesideOneThatNeverCommittedAndWhoseNodesWereMostlyPresent() {
    recoverFromALogThatCreatesPublicOn(List.of(1, 2, 4), this::savePayroll, true);
    startTheRestAndRecover();

    assertThat(cluster.readAll("public")).isEmpty();
    assertThat(cluster.readAll("payroll")).isEqualTo(texts("salary", 2));
  }

  private void startTheRestAndRecover() {
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));
    recover(1);
    operator.awaitWhole();
  }

  @Test
  void aLostDeletionIsListedEvenIfMostOfTheStreamsNodesWereEmptied() {
    ofNodes(7);
    create("scans", List.of(7, 4, 5));
    create("other", List.of(1, 2, 4));
    cluster.runFor(seconds(2));
    cluster.node(7).crash();
    cluster.submit(new Command.DeleteTopics(List.of(topic("other").id())));
    cluster.runFor(seconds(30));
    nodes(1, 2, 3).forEach(SimNode::wipe);
    crash(4, 5, 6);
    start(7, 1, 2);
    cluster.runFor(seconds(5));
    operator.recover(cluster.node(7), new Scope("scans", null));
    start(3, 4, 5, 6);
    cluster.runFor(seconds(40));

    assertThat(reported()).containsExactly("listed: DeleteTopics other");
  }

  @Test
  void aStreamThatAnOldCopyVouchedForDoesNotServeAPartitionThatWasAddedToAnother() {
    Runnable addAndSave =
        () -> {
          SimNode via = cluster.node(4);
          Topic first = requireNonNull(via.metadata().topic("first"));
          cluster.submit(
              via, new Command.AddPartitions(first.id(), 2, List.of(List.of(4, 5, 6)), false));
          long added = requireNonNull(via.metadata().topic("first")).partitionId(1);
          var producer = cluster.producer(added).via(() -> via);
          producer.send("salary");
          cluster.await("the message", () -> producer.unsaved() == 0);
        };
    recoverFromALogThatCreatesPublicOn(List.of(4, 5, 6), addAndSave, true);
    startTheRestAndRecover();

    if (cluster.metadata().topic("public") != null) {
      assertThat(cluster.readAll("public")).isEmpty();
    }
    assertThat(operator.readAll(topic("first").partitionId(1))).containsExactly("salary");
  }

  @Test
  void aStreamWhoseVotersTookPartInTheRecoveryKeepsWhatItHasSavedSince() {
    ofNodes(7);
    create("other", List.of(7, 6, 4));
    cluster.runFor(seconds(2));
    crash(6, 7);
    cluster.submit(new Command.DeleteTopics(List.of(topic("other").id())));
    cluster.runFor(seconds(30));
    nodes(1, 2, 3).forEach(SimNode::wipe);
    crash(4, 5);
    start(6, 7);
    recover(7);
    save("other", "parcel", 3);
    startTheRest();

    assertThat(cluster.readAll("other")).isEqualTo(texts("parcel", 3));
  }

  private void enlargeTheMetadataWhileThreeDisksAreFrozen() {
    nodes(4, 5, 6).forEach(node -> node.disk().freeze());
    for (int i = 0; i < 25; i++) {
      cluster.submit(new Command.PutValue("large/" + i, ByteBuffer.allocate(16_000), false));
    }
    cluster.runFor(seconds(1));
  }

  private void savePayrollAndLosePower() {
    nodes(4, 5, 6).forEach(node -> node.disk().thaw());
    cluster.runFor(seconds(1));
    cluster.submit(cluster.node(4), creation("payroll", List.of(4, 5, 6)));
    operator.save("payroll", "salary");
    nodes(4, 5, 6).forEach(SimNode::cutPower);
  }

  private void savePayroll() {
    cluster.submit(cluster.node(4), creation("payroll", List.of(4, 5, 6)));
    save("payroll", "salary", 2);
  }

  private void startTheRest() {
    cluster.nodes().forEach(SimNode::start);
    operator.awaitWhole();
  }

  private void recoverFromALogThatCreatesPublicOn(
      List<Integer> replicas, Runnable instead, boolean withAnOldCopy) {
    recoverFromALogWith(() -> creation("public", replicas), instead, withAnOldCopy);
  }

  private void recoverWithUncommitted(Command command) {
    recoverFromALogWith(whileCutOff(() -> command), this::savePayroll, true);
  }

  private Supplier<Command> whileCutOff(Supplier<Command> command) {
    return () -> {
      cluster.leaderOf(Cluster.CONTROLLER_PARTITION).host().isolate();
      return command.get();
    };
  }

  /** The command never commits, and the next controller does something else {@code instead}. */
  private void recoverFromALogWith(
      Supplier<Command> command, Runnable instead, boolean withAnOldCopy) {
    ofNodes(6);
    if (withAnOldCopy) {
      // Copysets follow the first stream. After those, both sides can end at the same version.
      create("first", List.of(4, 5, 6));
      cluster.runFor(seconds(60));
    }
    beforeTheCut.run();
    SimNode cutOff = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    List<SimNode> rest = cluster.nodes().stream().filter(node -> !node.equals(cutOff)).toList();
    WatchedLog log = requireNonNull(cutOff.log(Cluster.CONTROLLER_PARTITION));
    long before = log.endOffset();
    cutOff.core().cluster().submit(Operator.ACTOR, command.get(), _ -> {});
    cluster.await("the change to be in the log", () -> log.endOffset() > before);
    cutOff.host().isolate();
    rest.subList(0, 2).forEach(SimNode::restart); // The entry is on its way to them.
    SimDisk.Backup oldCopy = rest.getFirst().disk().backup();
    cluster.runFor(seconds(3));
    instead.run();
    cluster.runFor(seconds(26));
    rest.forEach(SimNode::crash);
    if (withAnOldCopy) {
      rest.getFirst().cutPower();
      rest.getFirst().restartOnCopyOf(oldCopy);
    }
    cutOff.host().rejoin();
    recover(cutOff.id());
  }

  @Test
  void aStreamThatOnlyTheAbsentNodesKnewComesBackWithThem() {
    ofNodes(7);
    recoverWithout(
        () -> {
          create("scans", List.of(4, 5, 6));
          create("shared", List.of(7, 4, 5));
          save("scans", "parcel", 3);
          save("shared", "parcel", 3);
        });

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(cluster.readAll("shared")).isEqualTo(texts("parcel", 3));
  }

  @Test
  void aProducersFirstUseDoesNotTakeTheNameOfAStreamThatMayComeBack() {
    resumesAtOnce = false;
    ofNodes(7);
    loseTheController(
        () -> {
          create("scans", List.of(4, 5, 6));
          save("scans", "parcel", 3);
        });

    askToCreate(NewTopic.onFirstUse("scans", 1));
    start(4, 5, 6);
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));

    cluster.submit(PausedCleanup.RESUME);
    askToCreate(NewTopic.onFirstUse("notes", 1));
    assertThat(cluster.metadata().topic("notes")).isNotNull();
  }

  @Test
  void aStreamThatReturnsDuringThePauseLeavesItsNameToItsNamesake() {
    resumesAtOnce = false;
    makeALostStreamAgain();

    assertThat(cluster.readAll("scans")).isEqualTo(texts("since", 2));
    assertThat(cluster.readAll("scans.displaced")).isEqualTo(texts("parcel", 3));
    assertThat(reported()).contains("taken: RenameTopic scans");

    cluster.nodes().forEach(SimNode::restart);
    operator.awaitWhole();
    assertThat(cluster.readAll("scans")).isEqualTo(texts("since", 2));
    assertThat(cluster.readAll("scans.displaced")).isEqualTo(texts("parcel", 3));
  }

  @Test
  void aStreamThatReturnsAfterThePauseIsAdoptedUnderAnotherName() {
    makeALostStreamAgain();

    assertThat(cluster.readAll("scans")).isEqualTo(texts("since", 2));
    assertThat(cluster.readAll("scans.displaced")).isEqualTo(texts("parcel", 3));
    assertThat(reported()).contains("taken: RenameTopic scans");
  }

  @Test
  void whoeverIsDeniedAStreamIsDeniedItsDisplacedNamesake() {
    makeALostStreamAgain();

    assertThat(cluster.metadata().values("a/"))
        .containsOnlyKeys("a/eve/2/3/3/2/scans", "a/eve/2/3/3/2/scans.displaced");
  }

  private void makeALostStreamAgain() {
    ofNodes(7);
    loseTheController(
        () -> {
          create("scans", List.of(4, 5, 6));
          put("a/eve/2/3/3/2/scans");
          save("scans", "parcel", 3);
        });
    askToCreate(NewTopic.named("scans"));
    cluster.forgetName("scans");
    save("scans", "since", 2);
    startTheRest();
    cluster.forgetName("scans");
  }

  @Test
  void anAdoptedStreamThatIsDeletedDoesNotComeBackWithTheNextNode() {
    ofNodes(7);
    loseTheController(
        () -> {
          create("scans", List.of(4));
          cluster.runFor(seconds(2));
          crash(4);
          put(EVE);
        });
    start(4);
    cluster.await("the merge", () -> cluster.metadata().topic("scans") != null);
    cluster.submit(new Command.DeleteTopics(List.of(topic("scans").id())));
    startTheRest();

    assertThat(reported()).contains("listed: PutValue " + EVE);
    assertThat(cluster.metadata().topic("scans")).isNull();
  }

  private List<String> reported() {
    return MergeReport.allIn(cluster.metadata()).stream()
        .flatMap(report -> report.items().stream())
        .map(item -> (item.taken() ? "taken: " : "listed: ") + item.action() + " " + item.target())
        .toList();
  }

  private void askToCreate(NewTopic topic) {
    SimNode via = cluster.node(7);
    var command = new Command.CreateTopics(List.of(topic));
    via.core().cluster().submit(Operator.ACTOR, Requester.NONE, command, _ -> {});
    cluster.runFor(seconds(2));
  }

  @Test
  void aRetentionThatWasLiftedDeletesNothing() {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 5_000), set(SEGMENT_MS, 1_000));
    recoverWithout(
        () -> {
          alter(set(RETENTION_MS, -1));
          save("scans", "parcel", 3);
          cluster.runFor(seconds(10));
        });
    cluster.runFor(seconds(20));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  @Test
  void whatTheSurvivorExpiresByARetentionThatWasLiftedIsSetAsideOnThoseThatReturn() {
    ofNodes(7);
    create("scans", List.of(7, 4, 5));
    alter(set(RETENTION_MS, 20_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    loseTheController(() -> alter(set(RETENTION_MS, -1)));
    cluster.runFor(seconds(20));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEmpty();
    assertThat(setAsideOn(cluster.node(4))).isEqualTo(texts("parcel", 3));
  }

  @Test
  void aChangeSinceTheRecoveryStandsAndOthersAreMergedBesideIt() {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    loseTheController(() -> alter(set(RETENTION_MS, -1), set(SEGMENT_MS, 1_000)));
    alter(set(SEGMENT_MS, 2_000));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(-1);
    assertThat(topic("scans").settings().number(SEGMENT_MS)).isEqualTo(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostChangeToCompactionLiftsTheRetentionAndIsListed(boolean isSetSince) {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    loseTheController(() -> alter(set(CLEANUP_POLICY, "compact")));
    alter(isSetSince ? set(RETENTION_MS, 600_000) : set(SEGMENT_MS, 2_000));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(policyInForce().retentionMillis()).isEqualTo(-1);
    assertThat(reported())
        .containsExactly("listed: AlterSettings scans", "taken: AlterSettings scans");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noLimitDeletesWhatALostChangeToCompactionWouldKeep(boolean resumes) {
    resumesAtOnce = resumes;
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 1_000));
    save("scans", "parcel", 3);
    loseTheController(() -> alter(set(CLEANUP_POLICY, "compact")));
    alter(set(RETENTION_BYTES, 1 << 30));
    startTheRest();
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(policyInForce().retentionBytes()).isEqualTo(-1);
  }

  private CleanupPolicy policyInForce() {
    return PausedCleanup.policyOf(topic("scans"), cluster.metadata());
  }

  @Test
  void aPolicyThatWasSetAgainAfterTheRecoveryStays() {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(CLEANUP_POLICY, "compact"));
    loseTheController(() -> alter(set(CLEANUP_POLICY, "delete")));
    alter(set(CLEANUP_POLICY, "compact"));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(topic("scans").settings().compacts())
        .as("the policy that was set after the recovery")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000_000, 500_000})
  void ofNodesThatReturnOneByOneTheLongestRetentionWins(long newest) {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 400_000));
    loseTheController(
        () -> {
          alter(set(RETENTION_MS, 1_000_000));
          cluster.runFor(seconds(2));
          cluster.node(4).crash();
          alter(set(RETENTION_MS, newest));
        });
    for (int node = 4; node <= 6; node++) {
      start(node);
      cluster.runFor(seconds(5));
    }

    assertThat(topic("scans").settings().retentionMillis()).isEqualTo(Math.max(1_000_000, newest));
    assertThat(reported().contains("listed: AlterSettings scans")).isEqualTo(newest < 1_000_000);
  }

  /** The simulator fails a run in which a node with a sound disk gives up its incarnation. */
  @Test
  void aLostDeletionIsListedAndTakesNoOtherStreamDown() {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    create("other", List.of(4, 5, 6));
    save("scans", "parcel", 3);
    var deletion = new Command.DeleteTopics(List.of(topic("other").id()));
    loseTheController(() -> cluster.submit(deletion));
    start(4, 5, 6);
    cluster.runFor(seconds(10));
    assertThat(reported()).containsExactly("listed: DeleteTopics other");
    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));

    cluster.submit(deletion);
    operator.awaitWhole();

    assertThat(cluster.metadata().topic("other")).isNull();
    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  @Test
  void aUserWhoWasDeletedStaysSoAndTheAuditLogSaysSo() {
    ofNodes(7);
    cluster.submit(new Command.PutValue(EVE, ByteBuffer.allocate(8), false));
    var records = new ArrayList<AuditRecord>();
    recoverWithout(
        () -> {
          var results = new ArrayList<CommandResult>();
          Cluster via = cluster.node(4).core().cluster();
          via.submit(Operator.ACTOR, new Command.DeleteValue(EVE), results::add);
          cluster.await("the deletion", () -> !results.isEmpty());
          records.addAll(via.audit().newest(1));
        });

    assertThat(cluster.nodes()).allMatch(node -> node.metadata().value(EVE) == null);
    assertThat(records).extracting(AuditRecord::action).containsExactly("DeleteValue");
    assertThat(cluster.node(7).core().cluster().audit().newest(100)).containsAll(records);
    assertThat(cluster.node(7).core().cluster().audit().newest(100))
        .as("for a reader who has followed the log since the recovery")
        .anyMatch(
            copy ->
                copy.id() > records.getFirst().id()
                    && copy.actor().protocol().endsWith(", copy")
                    && copy.items().equals(records.getFirst().items()));
  }

  /** While the ids are ahead of the clock, each side counts on from the last that both had. */
  @Test
  void aMergeKeepsBothSidesAuditRecordsThoughAFastClockGaveThemTheSameIds() {
    ofNodes(7);
    cluster.nodes().forEach(node -> node.loop().jumpWallClock(3_600_000));
    putAudited("early");
    cluster.nodes().forEach(node -> node.loop().jumpWallClock(-3_600_000));
    var records = new ArrayList<AuditRecord>();
    loseTheController(
        () -> {
          texts("theirs", 4).forEach(this::putAudited);
          records.addAll(cluster.node(1).core().cluster().audit().newest(100));
        });
    texts("ours", 2).forEach(this::putAudited);
    cluster.runFor(seconds(1));
    records.addAll(cluster.node(7).core().cluster().audit().newest(100));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(cluster.node(7).core().cluster().audit().newest(100))
        .extracting(AuditRecord::items)
        .containsAll(records.stream().map(AuditRecord::items).toList());
  }

  /** The metadata is then just as at the recovery, and yet the deletion is the later command. */
  @Test
  void aUserWhoIsDeletedAfterTheRecoveryDoesNotReturnWithTheAbsentNodes() {
    ofNodes(7);
    loseTheController(() -> List.of(EVE, EVE_MAY, EVE_MAY_NOT, "u/bob/1").forEach(this::put));
    put(EVE);
    cluster.submit(new Command.DeleteValue(EVE));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(cluster.metadata().values("u/")).isEmpty();
    assertThat(reported()).contains("listed: PutValue u/bob/1", "taken: PutValue " + EVE_MAY_NOT);
    assertThat(cluster.metadata().values("a/")).containsOnlyKeys(EVE_MAY_NOT);
  }

  @Test
  void aRightThatIsRevokedFromEveryoneDoesNotReturnWithTheAbsentNodes() {
    ofNodes(7);
    loseTheController(() -> put(EVE_MAY));
    String ofEveryone = EVE_MAY.replace("eve", AccountKeys.EVERYONE);
    put(ofEveryone);
    cluster.submit(new Command.DeleteValue(ofEveryone));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(cluster.metadata().values("a/")).isEmpty();
  }

  @Test
  void aUserWhomTheRecoveryLacksIsListedUntilTheOperatorDismissesTheMerge() {
    ofNodes(7);
    loseTheController(() -> put(EVE));
    String ofEveryone = EVE_MAY.replace("eve", AccountKeys.EVERYONE);
    put(ofEveryone);
    cluster.submit(new Command.DeleteValue(ofEveryone));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(cluster.metadata().values("u/")).isEmpty();
    assertThat(reported()).containsExactly("listed: PutValue " + EVE);

    long id = MergeReport.allIn(cluster.metadata()).getFirst().id();
    cluster.submit(new Command.DeleteValue(ValueFamily.MERGE_REPORTS.key(id)));
    nodes(4, 5, 6).forEach(SimNode::restart);
    operator.awaitWhole();
    assertThat(reported()).isEmpty();
  }

  @Test
  void accountsThatAreSetAfterTheRecoveryOutlastAMerge() {
    ofNodes(7);
    put(EVE);
    loseTheController(
        () -> cluster.submit(new Command.PutValue(EVE, ByteBuffer.allocate(77), false)));
    cluster.submit(new Command.PutValue(EVE, ByteBuffer.allocate(99), false));
    put("u/bob/1");
    startTheRest();

    assertThat(cluster.metadata().value(EVE)).isEqualTo(ByteBuffer.allocate(99));
    assertThat(cluster.metadata().value("u/bob/1")).isNotNull();
  }

  @Test
  void aQuotaThatIsSetAgainAfterTheRecoveryStays() {
    ofNodes(7);
    Map<Quota, Double> limits = Map.of(Quota.PRODUCER_BYTE_RATE, 1e6);
    var limit = new Command.AlterQuotas("eve", limits, List.of());
    cluster.submit(limit);
    loseTheController(
        () ->
            cluster.submit(new Command.AlterQuotas("eve", Map.of(), List.copyOf(limits.keySet()))));
    cluster.submit(limit);
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(Quota.limitsOf(cluster.metadata(), "eve")).isEqualTo(limits);
  }

  @Test
  void aLostQuotaIsListed() {
    ofNodes(7);
    loseTheController(() -> limitEve(Quota.CONSUMER_BYTE_RATE));
    limitEve(Quota.PRODUCER_BYTE_RATE);
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(Quota.limitsOf(cluster.metadata(), "eve"))
        .containsOnlyKeys(Quota.PRODUCER_BYTE_RATE);
    assertThat(MergeReport.allIn(cluster.metadata()).getFirst().items())
        .containsExactly(
            new MergeReport.Item("AlterQuotas", "eve", "consumer_byte_rate=1000000.0", false));
  }

  @Test
  void defaultsOutliveARecoveryAndALostChangeOfThemIsListed() {
    ofNodes(7);
    cluster.submit(new Command.AlterStreamDefaults(List.of(set(RETENTION_MS, -1))));
    cluster.runFor(seconds(5));
    loseTheController(
        () -> cluster.submit(new Command.AlterStreamDefaults(List.of(set(RETENTION_MS, 5)))));
    start(4, 5, 6);
    operator.awaitWhole();

    assertThat(StreamDefaults.in(cluster.metadata()).retentionMillis()).isEqualTo(-1);
    assertThat(MergeReport.allIn(cluster.metadata()).getFirst().items())
        .containsExactly(
            new MergeReport.Item(
                "AlterStreamDefaults", "(new streams)", "{retention.ms=5}", false));
  }

  private void limitEve(Quota quota) {
    cluster.submit(new Command.AlterQuotas("eve", Map.of(quota, 1e6), List.of()));
  }

  @Test
  void aRetentionThatIsSetAgainAfterTheRecoveryIsNotShortenedByTheAbsentNodes() {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, -1), set(SEGMENT_MS, 1_000));
    loseTheController(() -> alter(set(RETENTION_MS, 5_000)));
    alter(set(RETENTION_MS, 9_000_000));
    alter(set(RETENTION_MS, -1));
    start(4, 5, 6);
    operator.awaitWhole();
    save("scans", "parcel", 3);
    cluster.runFor(seconds(20));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
  }

  @Test
  void aCommandIsAuthorizedAgainIfAMergeHasDeletedItsUser() {
    ofNodes(7);
    create("scans", List.of(4, 5, 6));
    put(EVE);
    loseTheController(() -> cluster.submit(new Command.DeleteValue(EVE)));
    SimNode via = cluster.addNode();
    cluster.await("the user", () -> via.isRunning() && via.metadata().value(EVE) != null);
    cluster.runFor(seconds(3));
    via.host().isolate();
    var results = new ArrayList<CommandResult>();
    var eve =
        new Requester(
            1,
            via.metadata().version(),
            via.loop().nanos(),
            () -> true,
            () -> via.metadata().value(EVE) != null);
    var deletion = new Command.DeleteTopics(List.of(topic("scans").id()));
    via.core().cluster().submit(Operator.ACTOR, eve, deletion, results::add);
    start(4, 5, 6);
    cluster.await("the merge", () -> cluster.metadata().value(EVE) == null);
    assertThat(cluster.metadata().pendingDeletions().awaitedForAccounts(Long.MAX_VALUE))
        .contains(via.id());

    via.host().rejoin();
    cluster.await("an answer", () -> !results.isEmpty());

    assertThat(results)
        .containsExactly(new CommandResult.Decided(List.of(Verdict.NO_LONGER_ALLOWED)));
  }

  @Test
  void aRivalThatIsOverruledKeepsItsStreamsItsLongerRetentionAndItsRevocations() {
    ofNodes(7);
    cluster.history.mayHaveRivals = true;
    create("scans", List.of(4, 5, 6));
    alter(set(RETENTION_MS, 5_000), set(SEGMENT_MS, 1_000));
    put(EVE);
    cluster.runFor(seconds(2));
    crash(1, 2, 3, 7);
    recover(4);
    alter(set(RETENTION_MS, -1));
    cluster.submit(new Command.DeleteValue(EVE));
    put("u/mallory/1");
    create("notes", List.of(4, 5, 6));
    save("notes", "note", 2);
    save("scans", "parcel", 3);
    crash(4, 5, 6);
    start(1, 7);
    recover(1);
    cluster.submit(cluster.node(1), new Command.PutValue("u/bob/1", ByteBuffer.allocate(8), false));
    start(4, 5, 6);
    cluster.await("rivals", () -> !cluster.node(1).core().cluster().rivals().isEmpty());

    operator.recover(cluster.node(1), new Scope(null, null, true));
    start(2, 3);
    operator.awaitWhole();
    cluster.runFor(seconds(20));

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 3));
    assertThat(cluster.readAll("notes")).isEqualTo(texts("note", 2));
    assertThat(cluster.metadata().values("u/")).containsOnlyKeys("u/bob/1");
  }

  /** The second recovery's clock decides whether its version is above the one that was told of. */
  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void nodesThatHoldBackForAHistoryThatIsThenLostCanBeRecovered(int clockYears) {
    create("scans", List.of(2, 3, 1));
    cluster.node(5).crash();
    create("later", List.of(2, 3, 1));
    save("scans", "parcel", 1);
    crash(1, 2, 3, 4);
    start(5);
    recover(5);
    cluster.history.mayHaveRivals = true;
    cluster.node(5).host().setLagNanos(seconds(1) / 10);
    nodes(2, 3).forEach(SimNode::cutPower);
    start(2, 3);
    cluster.await("the news", () -> nodes(2, 3).stream().allMatch(this::isToldOfARecovery));
    crash(5);
    nodes(2, 3)
        .forEach(node -> node.loop().jumpWallClock(Duration.ofDays(365L * clockYears).toMillis()));

    recover(2);

    save("scans", "after", 1);
  }

  /** The survivor waits for their logs, and they wait for a controller to merge their changes. */
  @Test
  void aLoneSurvivorThatHasRebootedDoesNotWaitForTheNodesThatHoldBack() {
    ofNodes(3);
    crash(3);
    create("scans", List.of(1, 2, 3));
    save("scans", "parcel", 1);
    crash(1, 2);
    start(3);
    recover(3);
    cluster.runFor(seconds(2));
    cluster.node(3).cutPower();

    start(3, 1, 2);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 1));
  }

  /** The recovery gives node 1 back its slot in the controller, whose log it has deleted. */
  @Test
  void aLoneSurvivorDoesNotWaitForANodeThatHoldsBackWithNoReplicaOfTheController() {
    cluster = Simulation.setup(5).smallController().rebuildAfterNanos(seconds(5)).start();
    operator = new Operator(cluster);
    cluster.runFor(seconds(3));
    for (int replaced : List.of(3, 1)) {
      crash(replaced);
      cluster.runFor(seconds(40));
    }
    start(1);
    cluster.await("the move", () -> cluster.node(1).log(Cluster.CONTROLLER_PARTITION) == null);
    create("scans", List.of(1, 2, 4));
    save("scans", "parcel", 1);
    crash(1, 2, 4, 5);
    start(3);
    recover(3);
    cluster.runFor(seconds(2));
    cluster.node(3).cutPower();

    start(3, 1, 2, 4, 5);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(texts("parcel", 1));
  }

  private boolean isToldOfARecovery(SimNode node) {
    return !node.core().peers().recoveryFence().state().tellers().isEmpty();
  }

  @Test
  void theControllersOldLogIsSetAside() {
    create("scans", List.of(1, 2, 3));
    crash(2, 3);
    recover(1);
    cluster.runFor(seconds(2));

    assertThat(cluster.node(1).disk().contents().keySet())
        .anyMatch(name -> name.matches("stream0-.*set-aside.*"));
  }

  private void recoverWithout(Runnable unseen) {
    loseTheController(unseen);
    start(4, 5, 6);
    operator.awaitWhole();
  }

  /** Node 7 misses some changes, and is then the only node within reach that has any metadata. */
  private void loseTheController(Runnable unseen) {
    cluster.runFor(seconds(2));
    cluster.node(7).crash();
    unseen.run();
    cluster.runFor(seconds(2));
    nodes(1, 2, 3).forEach(SimNode::wipe);
    crash(4, 5, 6);
    start(7);
    cluster.runFor(seconds(2));
    recover(7);
    for (SimNode seed : nodes(1, 2, 3)) {
      seed.start();
      cluster.runFor(seconds(5));
    }
  }

  private void ofNodes(int count) {
    cluster = Simulation.setup(count).smallController().start();
    operator = new Operator(cluster);
    cluster.runFor(seconds(5));
  }

  private void recover(int via) {
    cluster.runFor(seconds(3));
    if (resumesAtOnce) {
      operator.recover(cluster.node(via));
    } else {
      operator.recoverWithoutResuming(cluster.node(via), Scope.ALL);
    }
  }

  private void create(String name, List<Integer> nodes) {
    cluster.submit(creation(name, nodes));
    cluster.runFor(seconds(1));
  }

  private static Command creation(String name, List<Integer> nodes) {
    return new Command.CreateTopics(
        List.of(new NewTopic(name, 1, nodes.size(), TopicSettings.DEFAULT, List.of(nodes))));
  }

  private void put(String key) {
    cluster.submit(new Command.PutValue(key, ByteBuffer.allocate(8), false));
  }

  private void putAudited(String user) {
    var results = new ArrayList<CommandResult>();
    var put = new Command.PutValue("u/" + user + "/1", ByteBuffer.allocate(8), false);
    cluster.node(1).core().cluster().submit(Operator.ACTOR, put, results::add);
    cluster.await("the new user", () -> !results.isEmpty());
  }

  private void alter(SettingEdit... edits) {
    cluster.submit(alteration(edits));
  }

  private Command alteration(SettingEdit... edits) {
    return new Command.AlterSettings(topic("scans").id(), List.of(edits));
  }

  private Topic topic(String name) {
    return requireNonNull(cluster.metadata().topic(name));
  }

  private void save(String stream, String name, int count) {
    texts(name, count).forEach(text -> operator.save(stream, text));
    cluster.runFor(seconds(2));
  }

  private static List<String> texts(String name, int count) {
    return IntStream.range(0, count).mapToObj(i -> name + " " + i).toList();
  }

  private void crash(int... ids) {
    nodes(ids).forEach(SimNode::crash);
  }

  private void start(int... ids) {
    nodes(ids).forEach(SimNode::start);
  }

  private List<SimNode> nodes(int... ids) {
    return IntStream.of(ids).mapToObj(cluster::node).toList();
  }
}
