package dev.keelson.transaction;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.coordinator.StateAccount;
import dev.keelson.coordinator.StateTopic;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.SimExtents;
import dev.keelson.partition.Transaction;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.transactions.TransactionNodes;
import dev.keelson.store.StoredLog;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionsTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  private Simulation cluster;
  private TransactionNodes nodes;
  private long orders;
  private TransactionNodes.Connection via;

  TransactionsTest() {
    use(Simulation.ofNodes(3));
  }

  private void use(Simulation started) {
    cluster = started;
    cluster.isolation = Isolation.STORED;
    nodes = new TransactionNodes(cluster, 1 << 20);
    orders = cluster.withStream("orders").partitionOf("orders");
    via = nodes.connect(cluster.node(1));
  }

  @Test
  void aRepeatedCommitGetsTheSameAnswerAndLeavesTheNextTransactionOpen() {
    Holder first = init("a", TIMEOUT_MILLIS);
    write(first, 0, "one");
    TransactionReply committed = end(first, true);
    write(after(committed), 0, "two");

    assertThat(end(first, true)).isEqualTo(committed);
    assertThat(end(first, false).error()).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(read()).containsExactly("one");
  }

  @Test
  void aProducerThatTimedOutCannotCommitButGoesOnAfterAnAbort() {
    Holder holder = init("a", 500);
    write(holder, 0, "too slow");
    cluster.runFor(seconds(1));

    assertThat(end(holder, true).error()).isEqualTo(Errors.PRODUCER_FENCED);
    holder = after(end(holder, false));
    write(holder, 0, "in time");
    end(holder, true);
    assertThat(read()).containsExactly("in time");
  }

  @Test
  void aProducerThatWasReplacedCannotTakeItsIdBack() {
    Holder old = init("a", TIMEOUT_MILLIS);
    init("a", TIMEOUT_MILLIS);

    assertThat(end(old, false).error()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(ask(new TransactionRequest.Init(old, "", 1)).error())
        .isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(tryWrite(old, true, 0, "zombie")).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(cluster.history.of(orders).answers.endOffset()).isZero();
  }

  @Test
  void aBatchThatComesJustAfterItsProducerWasFencedIsNotStored() {
    Holder old = after(end(init("a", TIMEOUT_MILLIS), true));
    write(old, 0, "aborted by the successor");
    init("a", TIMEOUT_MILLIS);

    assertThat(tryWrite(old, true, 1, "zombie")).isEqualTo(Errors.PRODUCER_FENCED);

    assertThat(cluster.history.of(orders).answers.endOffset()).isEqualTo(2);
  }

  /** Any error would bring a retry, whose refusal the client reports as that of the batch. */
  @Test
  void aBatchThatIsStoredJustBeforeItsProducerIsFencedIsAcknowledgedAndAborted() {
    Holder old = init("a", TIMEOUT_MILLIS);
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(15)));
    var successor = new TransactionRequest.Init(new Holder("a", -1, (short) -1), "", 1_000);

    TransactionReply answer =
        await(
            done -> {
              via.publish(old, true, orders, 0, "zombie", done);
              cluster.after(millis(1) / 10, () -> via.ask(successor, _ -> {}));
            });

    assertThat(cluster.history.of(orders).answers.endOffset()).isPositive();
    assertThat(answer.error()).isEqualTo(Errors.NONE);
    assertThat(end(old, true).error()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(read()).isEmpty();
  }

  @Test
  void aBatchOfAnEpochThatWasNeverGivenOutIsNotStored() {
    Holder holder = after(end(init("a", TIMEOUT_MILLIS), true));
    write(holder, 0, "first");
    var invented = new Holder("a", holder.producerId(), (short) 100);

    assertThat(tryWrite(invented, true, 0, "refused")).isEqualTo(Errors.PRODUCER_FENCED);

    assertThat(cluster.history.of(orders).answers.endOffset()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchBehindItsMarkerIsAbortedSoonWhileAnotherParticipantIsDown(boolean commits) {
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "in time");
    joinPartitionThatGoesDown(holder);
    end(holder, commits);
    cluster.runFor(millis(100));

    this.<TransactionReply>await(
        done ->
            via.store(
                Transaction.firstOf(holder.producerId(), holder.epoch()), orders, 1, "late", done));
    cluster.publish("orders", "plain");
    cluster.runFor(seconds(1));

    assertThat(read()).isEqualTo(commits ? List.of("in time", "plain") : List.of("plain"));
  }

  @Test
  void aReadThatBeginsAfterACommitsAcknowledgmentHasIt() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "committed");

    after(end(holder, true));

    assertThat(readFrom(0)).as("a read after the acknowledgment").containsExactly("committed");
  }

  @Test
  void aCommitIsAcknowledgedOnlyOnceAParticipantThatWasDownHasItsMarker() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    SimNode down = joinPartitionThatGoesDown(holder);

    assertThat(end(holder, true).error()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(end(holder, true).error()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    down.start();
    cluster.runFor(seconds(5));

    assertThat(end(holder, true).error()).isEqualTo(Errors.NONE);
  }

  @Test
  void aParticipantThatStaysDownHoldsUpOneCommitForTwentySecondsAndNoLaterOne() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    joinPartitionThatGoesDown(holder);
    end(holder, true);
    cluster.runFor(seconds(16));
    assertThat(end(holder, true).error()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    cluster.runFor(seconds(2));

    Holder next = after(end(holder, true));
    write(next, 0, "elsewhere");
    after(ask(new TransactionRequest.Init(after(end(next, true)), "", TIMEOUT_MILLIS)));

    assertThat(readFrom(0)).containsExactly("elsewhere");
    assertThat(ask(new TransactionRequest.Init(new Holder("a", -1, (short) -1), "", 1)).error())
        .as("a successor still waits")
        .isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
  }

  @Test
  void aParticipantThatIsCutOffForLongShowsNoReaderLessThanWasAcknowledged() {
    placeOrdersOn(List.of(1));
    via = nodes.connect(cluster.node(2));
    Holder holder = init("a", TIMEOUT_MILLIS);
    cluster.publish("placed", "plain");
    cluster.runFor(millis(100));
    write(holder, 0, "credit");
    cluster.node(1).host().isolate();
    cluster.runFor(seconds(3));
    end(holder, true);
    cluster.runFor(seconds(20));

    after(end(holder, true));

    assertThat(readPage(0))
        .isInstanceOfSatisfying(
            ReadResult.Batches.class, page -> assertThat(page.endOffset()).isEqualTo(2));
    assertThat(readPage(1))
        .as("a read after a long outage")
        .isInstanceOf(ReadResult.Unavailable.class);
    assertThat(SimExtents.of(orders, cluster.node(1)))
        .hasValueSatisfying(extent -> assertThat(extent.stableOffset()).isEmpty());
    cluster.network().heal();
    cluster.runFor(seconds(5));
    assertThat(readFrom(0)).containsExactly("plain", "credit");
  }

  @Test
  void aPartitionAlwaysKnowsItsEndWhileItsLongTransactionIsUndecided() {
    write(init("a", 10 * TIMEOUT_MILLIS), 0, "open");
    for (int i = 0; i < 300; i++) {
      assertThat(readFrom(0)).isEmpty();
      cluster.runFor(millis(400));
    }
    SimNode former = cluster.leaderOf("orders");
    former.loop().execute(() -> former.core().replicaManager().leave(() -> {}));
    cluster.runFor(millis(300));

    assertThat(cluster.leaderOf("orders")).isNotEqualTo(former);
    assertThat(readFrom(0)).as("at a new leader").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDecidedCommitIsAcknowledgedThoughASuccessorHasTakenTheId(boolean raisesEpoch) {
    Holder old = init("a", TIMEOUT_MILLIS);
    write(old, 0, "payment");
    SimNode down = joinPartitionThatGoesDown(old);
    var commit = new TransactionRequest.End(old, true, raisesEpoch, via.nextOrigin());
    var takeOver = new TransactionRequest.Init(new Holder("a", -1, (short) -1), "", TIMEOUT_MILLIS);
    for (int tries = 0; tries < 2; tries++) {
      assertThat(ask(commit).error()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(ask(takeOver).error()).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    }
    down.start();
    cluster.runFor(seconds(5));
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));
    via = nodes.connect(cluster.node(1));
    after(ask(takeOver));

    Holder acknowledged = after(ask(commit));

    assertThat(tryWrite(acknowledged, raisesEpoch, 0, "zombie")).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(read()).containsExactly("payment");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFencedProducersNextCommitDoesNotPassForARepeatOfItsLast(boolean beginsBeforeTheFence) {
    Holder old = init("a", TIMEOUT_MILLIS);
    writeInOlderProtocol(old, 0, "one");
    after(ask(new TransactionRequest.End(old, true, false, via.nextOrigin())));
    if (beginsBeforeTheFence) {
      writeInOlderProtocol(old, 1, "two");
      init("a", TIMEOUT_MILLIS);
    } else {
      init("a", TIMEOUT_MILLIS);
      ask(new TransactionRequest.Join(old, Participants.ofGroup("g"), via.nextOrigin()));
    }

    assertThat(ask(new TransactionRequest.End(old, true, false, via.nextOrigin())).error())
        .isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(read()).containsExactly("one");
  }

  @Test
  void aDecidedCommitIsAcknowledgedThoughSeveralSuccessorsHaveCommitted() {
    Holder old = init("a", TIMEOUT_MILLIS);
    write(old, 0, "payment");
    TransactionReply lostAnswer = end(old, true);
    for (int i = 0; i < 3; i++) {
      after(end(init("a", TIMEOUT_MILLIS), true));
    }
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));
    via = nodes.connect(cluster.node(1));

    assertThat(end(old, true)).isEqualTo(lostAnswer);
  }

  @Test
  void aDecidedCommitIsNotCalledFencedAfterAnyNumberOfSuccessors() {
    Holder old = init("a", TIMEOUT_MILLIS);
    write(old, 0, "payment");
    after(end(old, true));
    for (int i = 0; i < 9; i++) {
      after(end(init("a", TIMEOUT_MILLIS), true));
    }
    Holder zombie = init("a", TIMEOUT_MILLIS);
    init("a", TIMEOUT_MILLIS);

    assertThat(end(old, true).error())
        .as("after nine successors")
        .isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    assertThat(end(zombie, true).error()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  @KnownBug(id = "TI1", failsWith = "the repeated commit.*CONCURRENT_TRANSACTIONS")
  void aDecidedCommitGetsAFinalAnswerAfterAnyNumberOfSuccessors() {
    Holder old = init("a", TIMEOUT_MILLIS);
    write(old, 0, "payment");
    after(end(old, true));
    for (int i = 0; i < 9; i++) {
      after(end(init("a", TIMEOUT_MILLIS), true));
    }
    cluster.runFor(seconds(10));

    assertThat(end(old, true).error()).as("the repeated commit").isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatARecoveryKeptIsAcknowledgedIfItNamesItsTransaction(boolean raisesEpoch) {
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "payment");
    var commit = new TransactionRequest.End(holder, true, raisesEpoch, via.nextOrigin());
    after(ask(commit));
    cluster.runFor(seconds(1));
    List.of(2, 3).forEach(node -> cluster.node(node).crash());
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));

    assertThat(ask(commit).error())
        .isEqualTo(raisesEpoch ? Errors.NONE : Errors.CONCURRENT_TRANSACTIONS);
    assertThat(read()).containsExactly("payment");
  }

  @Test
  void aDecidedCommitIsAcknowledgedBehindALateRequestToJoin() {
    Holder old = init("a", TIMEOUT_MILLIS);
    writeInOlderProtocol(old, 0, "payment");
    after(ask(new TransactionRequest.End(old, true, false, via.nextOrigin())));
    init("a", TIMEOUT_MILLIS);
    Origin late = nodes.connect(cluster.node(2)).nextOrigin();
    ask(new TransactionRequest.Join(old, Participants.ofPartitions(List.of(orders)), late));

    assertThat(ask(new TransactionRequest.End(old, true, false, via.nextOrigin())).error())
        .as("a retry behind a late request")
        .isEqualTo(Errors.NONE);
  }

  @Test
  void aProducerCanBeReplacedWhileAPartitionOfItsAbortedTransactionIsDown() {
    Holder old = init("a", TIMEOUT_MILLIS);
    joinPartitionThatGoesDown(old);

    assertThat(init("a", TIMEOUT_MILLIS).epoch()).isGreaterThan(old.epoch());
  }

  /** Returns the node of its only replica. */
  private SimNode joinPartitionThatGoesDown(Holder holder) {
    cluster.withTopics(List.of(new Command.NewTopic("side", 1, 1, TopicSettings.DEFAULT)));
    long side = cluster.partitionOf("side");
    ask(new TransactionRequest.Join(holder, Participants.ofPartitions(List.of(side)), Origin.NONE));
    SimNode down = cluster.leaderOf("side");
    down.crash();
    via = nodes.connect(cluster.node(down.id() % 3 + 1));
    cluster.runFor(seconds(3));
    return down;
  }

  /** On the wire this is the same as an abort of the transaction that has committed. */
  @Test
  @KnownBug(id = "LE23", failsWith = "INVALID_TXN_STATE")
  void theOlderProtocolMayAbortATransactionThatNeverReachedItsCoordinator() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    writeInOlderProtocol(holder, 0, "one");
    ask(new TransactionRequest.End(holder, true, false, via.nextOrigin()));

    assertThat(ask(new TransactionRequest.End(holder, false, false, via.nextOrigin())).error())
        .isEqualTo(Errors.NONE);
  }

  @Test
  void anAbortOfATransactionThatHasCommittedIsRefused() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    writeInOlderProtocol(holder, 0, "one");
    var commit = new TransactionRequest.End(holder, true, false, via.nextOrigin());
    ask(commit);

    assertThat(ask(new TransactionRequest.End(holder, false, false, via.nextOrigin())).error())
        .isEqualTo(Errors.INVALID_TXN_STATE);

    assertThat(ask(commit).error()).as("a repeat of the commit").isEqualTo(Errors.NONE);
    assertThat(read()).containsExactly("one");
  }

  @Test
  void aLateRequestToJoinDoesNotLetTheLateCommitBehindItEndTheNextTransaction() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    writeInOlderProtocol(holder, 0, "one");
    var lateJoin =
        new TransactionRequest.Join(
            holder, Participants.ofPartitions(List.of(orders)), via.nextOrigin());
    var lateCommit = new TransactionRequest.End(holder, true, false, via.nextOrigin());
    via = nodes.connect(cluster.node(2));
    ask(new TransactionRequest.End(holder, true, false, via.nextOrigin()));
    writeInOlderProtocol(holder, 1, "two");

    ask(lateJoin);
    ask(lateCommit);

    assertThat(read()).containsExactly("one");
  }

  @Test
  void aLateAbortOfNothingDoesNotEndTheFirstTransactionOfAnEpoch() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    var late = new TransactionRequest.End(holder, false, false, via.nextOrigin());
    via = nodes.connect(cluster.node(2));
    ask(new TransactionRequest.End(holder, false, false, via.nextOrigin()));
    writeInOlderProtocol(holder, 0, "one");

    assertThat(ask(late).error()).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
  }

  @Test
  void aNodeThatIsCutOffFromTheCoordinatorReachesItThroughAThird() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    SimNode coordinator = cluster.node(requireNonNull(nodes.on(cluster.node(1)).nodeFor("a")).id());
    SimNode other = cluster.node(coordinator.id() % 3 + 1);
    via = nodes.connect(other);
    coordinator.cutFrom(other);
    cluster.runFor(seconds(3));

    write(holder, 0, "relayed");
    end(holder, true);

    assertThat(read()).containsExactly("relayed");
  }

  @Test
  void oneUsersOpenTransactionsLeaveRoomForTheIdsAndTransactionsOfOthers() {
    takeAllIds("greedy").forEach(holder -> join(holder, 80));

    for (int i = 0; i < 20; i++) {
      Optional<Holder> holder = tryInit("other" + i, "other");
      assertThat(holder.map(each -> join(each, 1))).contains(Errors.NONE);
    }
  }

  @Test
  void aKnownProducerBeginsAWideTransactionWhileIdleIdsFillTheirRoom() {
    Holder known = init("a", TIMEOUT_MILLIS);
    takeAllIds("");

    assertThat(join(known, 1_000)).isEqualTo(Errors.NONE);
    assertThat(cluster.nodes()).anyMatch(node -> nodes.on(node).fullness() > 0.6);
  }

  private List<Holder> takeAllIds(String user) {
    List<Holder> taken =
        IntStream.range(0, 3_000)
            .mapToObj(i -> tryInit("taken" + i, user))
            .flatMap(Optional::stream)
            .toList();
    assertThat(taken).hasSizeLessThan(2_500);
    return taken;
  }

  private Optional<Holder> tryInit(String id, String user) {
    return Optional.of(
            ask(
                new TransactionRequest.Init(
                    new Holder(id, -1, (short) -1), user, Transactions.MAX_TIMEOUT_MILLIS)))
        .filter(reply -> reply.error() == Errors.NONE)
        .map(reply -> new Holder(id, reply.current().producerId(), reply.current().epoch()));
  }

  private Errors join(Holder holder, int partitions) {
    var all = Participants.ofPartitions(LongStream.range(100, 100 + partitions).boxed().toList());
    return ask(new TransactionRequest.Join(holder, all, Origin.NONE)).error();
  }

  @Test
  @Tag("long")
  void aTimeoutInTheLastEpochLeadsToANewProducerId() {
    Holder holder = init("a", 500);
    while (holder.epoch() < Short.MAX_VALUE - 1) {
      holder = after(end(holder, true));
    }
    write(holder, 0, "too slow");
    cluster.runFor(seconds(1));

    assertThat(end(holder, true).error()).isEqualTo(Errors.PRODUCER_FENCED);
    Holder renewed = after(end(holder, false));
    assertThat(renewed.producerId()).isNotEqualTo(holder.producerId());
    write(renewed, 0, "in time");
    end(renewed, true);
    assertThat(read()).containsExactly("in time");
  }

  @Test
  void aLateCommitOfTheOlderProtocolDoesNotEndTheNextTransaction() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    writeInOlderProtocol(holder, 0, "one");
    var late = new TransactionRequest.End(holder, true, false, via.nextOrigin());
    via = nodes.connect(cluster.node(2));
    var retry = new TransactionRequest.End(holder, true, false, via.nextOrigin());
    assertThat(ask(retry).error()).isEqualTo(Errors.NONE);
    writeInOlderProtocol(holder, 1, "two");

    for (var copy : List.of(late, late, retry)) {
      assertThat(ask(copy).error()).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    }
    assertThat(read()).containsExactly("one");
  }

  /** Its partition joins, its batch and its decision are saved, and a commit awaits its marker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTransactionTakesOneSyncForEachStepWhileItsCoordinatorsDiskIsFrozen(boolean commits) {
    Holder holder = after(end(init("a", TIMEOUT_MILLIS), true));
    write(holder, 0, "first");
    holder = after(end(holder, true));
    cluster.runFor(millis(100));
    long beforeNanos = cluster.nanos();
    Publish plain = cluster.publish(cluster.followersOf("orders").getFirst(), "orders", "plain");
    cluster.await("a publish", plain::isSaved);
    long publishNanos = cluster.nanos() - beforeNanos;

    cluster.node(requireNonNull(nodes.on(cluster.node(1)).nodeFor("a")).id()).disk().freeze();
    beforeNanos = cluster.nanos();
    write(holder, 0, "second");
    assertThat(end(holder, commits).error()).isEqualTo(Errors.NONE);

    assertThat(cluster.nanos() - beforeNanos).isLessThan((commits ? 4 : 3) * publishNanos);
  }

  @Test
  void aPartitionThatJoinsDoesNotWaitForTheSyncOfTheOneBefore() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    cluster.nodes().forEach(node -> node.disk().freeze());
    long before = loggedEntries();
    for (long partitionId = 100; partitionId < 103; partitionId++) {
      via.ask(
          new TransactionRequest.Join(
              holder, Participants.ofPartitions(List.of(partitionId)), Origin.NONE),
          _ -> {});
      cluster.runFor(millis(10));
    }

    assertThat(loggedEntries()).isEqualTo(before + 3);
  }

  private long loggedEntries() {
    return cluster.node(1).store().logs().stream().mapToLong(StoredLog::lastIndex).sum();
  }

  @Test
  void oneUserCannotTakeAllTheRoomForIds() {
    int refused = 0;
    for (int i = 0; i < 3_000; i++) {
      var init = new TransactionRequest.Init(new Holder("greedy" + i, -1, (short) -1), "greedy", 1);
      refused += ask(init).error() == Errors.POLICY_VIOLATION ? 1 : 0;
    }

    assertThat(refused).isGreaterThan(1_000);
    assertThat(
            ask(new TransactionRequest.Init(new Holder("a", -1, (short) -1), "other", 1)).error())
        .isEqualTo(Errors.NONE);
  }

  @Test
  void otherStateCannotKeepAKnownProducersTransactionOut() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    for (SimNode node : cluster.nodes()) {
      var rooms = List.of(nodes.on(node).room());
      var account = new StateAccount(node.core().peers(), node.core().cluster(), rooms);
      assertThat(account.keptBytes()).as("heap for the reserve").isGreaterThan(1 << 19);
      node.loop().every(millis(100), () -> account.divide(0));
    }
    cluster.runFor(seconds(1));

    var many = Participants.ofPartitions(LongStream.range(100, 600).boxed().toList());

    assertThat(ask(new TransactionRequest.Join(holder, many, Origin.NONE)).error())
        .isEqualTo(Errors.NONE);
  }

  @Test
  void aLastingTransactionIsReportedUntilAnOperatorAbortsIt() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "forgotten");
    cluster.publish("orders", "plain");
    cluster.runFor(seconds(20));
    assertThat(lasting()).containsExactly("a");

    ask(new TransactionRequest.Abort(holder.producerId(), holder.epoch()));
    assertThat(read()).containsExactly("plain");
    assertThat(lasting()).isEmpty();
    assertThat(end(holder, true).error()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void aRecoveryThatLostACommitLeavesTheTransactionToTheOperatorAndFencesItsProducer() {
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "in doubt");
    cluster.runFor(seconds(1));
    cluster.node(1).crash();
    cluster.runFor(seconds(2));
    via = nodes.connect(cluster.node(2));
    Holder next = after(end(holder, true));
    cluster.node(2).wipe();
    cluster.node(3).wipe();
    cluster.node(1).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));

    via = nodes.connect(cluster.node(1));
    assertThat(tryWrite(next, true, 0, "fenced")).isEqualTo(Errors.PRODUCER_FENCED);
    Holder successor = init("a", TIMEOUT_MILLIS);
    write(successor, 0, "afterwards");
    end(successor, true);
    assertThat(read()).isEmpty();
    assertThat(resolve(holder, false)).isEqualTo(Errors.NONE);
    assertThat(resolve(holder, true)).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(resolve(successor, true)).isEqualTo(Errors.TRANSACTIONAL_ID_NOT_FOUND);
    assertThat(read()).containsExactly("afterwards");
    assertThat(inDoubt()).isEmpty();
  }

  @Test
  @KnownBug(id = "K18", failsWith = "long after the timeout")
  void aTransactionInDoubtHoldsReadersOnlyForItsTimeout() {
    write(init("a", 10_000), 0, "in doubt");
    cluster.runFor(seconds(1));
    cluster.node(2).wipe();
    cluster.node(3).wipe();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));
    via = nodes.connect(cluster.node(1));
    Holder successor = init("a", TIMEOUT_MILLIS);
    write(successor, 0, "afterwards");
    after(end(successor, true));
    cluster.runFor(seconds(60));

    assertThat(read()).as("long after the timeout").containsExactly("afterwards");
  }

  @Test
  void aParticipantThatReturnsAfterTheOperatorsDecisionGetsTheSame() {
    placeOrdersOn(List.of(3));
    long credits = orders;
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "credit");
    orders = cluster.partitionOf("orders");
    write(holder, 0, "debit");
    after(await(done -> via.commitOffset(holder, true, "orders", 7, done)));
    cluster.runFor(seconds(1));
    List.of(2, 3).forEach(node -> cluster.node(node).crash());
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.node(2).start();
    cluster.runFor(seconds(120));
    assertThat(this.<Optional<Long>>await(done -> via.fetchOffset("a", "orders", done))).isEmpty();

    assertThat(resolve(holder, true)).isEqualTo(Errors.NONE);
    cluster.node(3).start();
    cluster.runFor(seconds(20));

    assertThat(read()).containsExactly("debit");
    assertThat(this.<Optional<Long>>await(done -> via.fetchOffset("a", "orders", done)))
        .contains(7L);
    orders = credits;
    assertThat(read()).containsExactly("credit");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void aTransactionCannotCommitOnceARecoveryHasDroppedAPartOfIt(
      boolean isOfGroup, boolean raisesEpoch) {
    use(Simulation.setup(6).withoutSpares().start());
    Holder holder = init("a", 10 * TIMEOUT_MILLIS);
    stableOffset();
    long coordinator = nodes.on(cluster.node(1)).partitionOf("a");
    long group = nodes.groupsOn(cluster.node(1)).partitionOf("a");
    long frail = isOfGroup ? group : orders;
    for (long partitionId : List.of(coordinator, group, orders)) {
      reassign(partitionId, partitionId == frail ? List.of(4, 5, 6) : List.of(1, 2, 3));
    }
    cluster.node(4).crash();
    cluster.runFor(seconds(3));
    write(holder, 0, "debit");
    after(await(done -> via.commitOffset(holder, true, "orders", 7, done)));
    cluster.node(5).crash();
    cluster.node(6).crash();
    cluster.node(4).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.runFor(seconds(10));
    reassign(coordinator, List.of(cluster.leaderOf(coordinator).id() % 3 + 1));

    assertThat(ask(new TransactionRequest.End(holder, true, raisesEpoch, Origin.NONE)).error())
        .as("the answer to the commit")
        .isEqualTo(Errors.UNKNOWN_PRODUCER_ID);

    Holder again = after(end(holder, false));
    write(again, 0, "debit again");
    after(await(done -> via.commitOffset(again, true, "orders", 7, done)));
    reassign(coordinator, List.of(cluster.leaderOf(coordinator).id() % 3 + 1));
    after(end(again, true));
    assertThat(read()).containsExactly("debit again");
    assertThat(stableOffset()).contains(7L);
  }

  private Optional<Long> stableOffset() {
    return await(done -> via.fetchOffset("a", "orders", done));
  }

  private void reassign(long partitionId, List<Integer> replicas) {
    cluster.submit(new Command.Reassign(List.of(new Command.Reassignment(partitionId, replicas))));
    cluster.runFor(seconds(5));
  }

  private Errors resolve(Holder holder, boolean commits) {
    var transaction = Transaction.firstOf(holder.producerId(), holder.epoch());
    return ask(new TransactionRequest.Resolve(transaction, commits)).error();
  }

  private List<Long> inDoubt() {
    return cluster.nodes().stream()
        .flatMap(node -> nodes.on(node).lasting().stream())
        .filter(TransactionReply.Description::isInDoubt)
        .map(each -> each.transaction().producerId())
        .toList();
  }

  @Test
  void aCommitStaysWholeThoughARecoveryLackedItsCoordinatorAndAnotherWasMade() {
    displaceTheCoordinatorAfter(
        holder -> via.ask(new TransactionRequest.End(holder, true, true, Origin.NONE), _ -> {}));

    assertThat(read()).containsExactly("credit");
  }

  @Test
  void aDisplacedCoordinatorAbortsWhatNoClientCanEndAnyMore() {
    displaceTheCoordinatorAfter(_ -> {});

    assertThat(isHeldBackOn(3)).isFalse();
  }

  private void displaceTheCoordinatorAfter(Consumer<Holder> lastStep) {
    use(Simulation.ofNodes(5));
    cluster.runFor(seconds(3));
    List<SimNode> ignorant = cluster.nodes().subList(3, 5);
    ignorant.forEach(SimNode::crash);
    var placed = Collections.nCopies(Transactions.PARTITIONS, List.of(1, 2, 3));
    cluster.submit(
        new Command.CreateTopics(
            List.of(
                new Command.NewTopic(
                    Topic.TRANSACTIONS, placed.size(), 3, StateTopic.COMPACTED, placed))));
    placeOrdersOn(List.of(3));
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "credit");
    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    lastStep.accept(holder);
    cluster.runFor(seconds(2));
    cluster.node(1).crash();
    cluster.node(2).crash();
    ignorant.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    new Operator(cluster)
        .recoverWithoutResuming(cluster.node(4), new Recoveries.Scope(null, null, false));
    cluster.runFor(seconds(5));
    via = nodes.connect(cluster.node(4));
    init("other", TIMEOUT_MILLIS);

    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(30));
  }

  @Test
  @KnownBug(id = "TF1", failsWith = "while cleanup is paused")
  void aCommitInAStreamThatARecoveryLacksHoldsUpNoSuccessor() {
    use(Simulation.ofNodes(5));
    cluster.runFor(seconds(3));
    List<SimNode> ignorant = cluster.nodes().subList(3, 5);
    ignorant.forEach(SimNode::crash);
    placeOrdersOn(List.of(3));
    cluster.nodes().subList(0, 3).forEach(SimNode::crash);
    ignorant.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recoverWithoutResuming(cluster.node(4), Recoveries.Scope.ALL);
    cluster.runFor(seconds(5));
    via = nodes.connect(cluster.node(4));
    Holder holder = init("a", TIMEOUT_MILLIS);
    ask(
        new TransactionRequest.Join(
            holder, Participants.ofPartitions(List.of(orders)), Origin.NONE));
    end(holder, true);
    cluster.runFor(seconds(30));

    var duringThePause = ask(new TransactionRequest.Init(new Holder("a", -1, (short) -1), "", 1));
    operator.resumeCleanup(cluster.node(4));
    cluster.runFor(seconds(5));
    init("a", TIMEOUT_MILLIS);

    assertThat(duringThePause.error()).as("while cleanup is paused").isEqualTo(Errors.NONE);
  }

  @Test
  void aStreamThatIsDeletedWhileCleanupIsPausedIsOwedNoMarker() {
    use(Simulation.ofNodes(5));
    placeOrdersOn(List.of(4));
    List.of(1, 2, 3).forEach(node -> cluster.node(node).crash());
    cluster.runFor(seconds(5));
    new Operator(cluster).recoverWithoutResuming(cluster.node(4), Recoveries.Scope.ALL);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));
    via = nodes.connect(cluster.node(4));
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "order");

    var id = requireNonNull(cluster.metadata().topic("placed")).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    end(holder, true);
    cluster.runFor(seconds(30));

    assertThat(lasting()).isEmpty();
  }

  /** The disks that return have the debit's marker. */
  @Test
  void aCommitStaysWholeThoughARecoveryGaveUpItsDecision() {
    placeOrdersOn(List.of(3));
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "credit");
    long credits = orders;
    orders = cluster.partitionOf("orders");
    write(holder, 0, "debit");
    cluster.runFor(seconds(1));
    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    via.ask(new TransactionRequest.End(holder, true, true, Origin.NONE), _ -> {});
    cluster.runFor(seconds(2));
    assertThat(read()).containsExactly("debit");
    List.of(1, 2).forEach(node -> cluster.node(node).crash());
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(3));

    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(90));

    orders = credits;
    assertThat(read()).as("the committed message").containsExactly("credit");
    assertThat(inDoubt()).isEmpty();
  }

  @Test
  void aSurvivingPartitionAbortsNothingWhileItsCoordinatorsTopicMayReturn() {
    use(Simulation.ofNodes(5));
    placeOrdersOn(List.of(4));
    var begun = SimBatches.transactional(16, (short) 0, 0, 0, "credit");
    assertThat(publishAtOnce(begun)).isInstanceOf(Outcome.Saved.class);
    List.of(1, 2, 3).forEach(node -> cluster.node(node).crash());
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recoverWithoutResuming(cluster.node(4), Recoveries.Scope.ALL);
    via = nodes.connect(cluster.node(4));
    init("other", TIMEOUT_MILLIS);

    cluster.runFor(seconds(40));
    assertThat(isHeldBackOn(4)).as("the transaction is still open").isTrue();

    operator.resumeCleanup(cluster.node(4));
    cluster.runFor(seconds(40));
    assertThat(inDoubt()).as("other partitions may have shown it").containsExactly(16L);
    assertThat(resolve(new Holder("", 16, (short) 0), false)).isEqualTo(Errors.NONE);
    cluster.runFor(seconds(1));
    assertThat(isHeldBackOn(4)).isFalse();
  }

  private Outcome publishAtOnce(ByteBuffer batch) {
    return await(
        done ->
            cluster
                .leaderOf(orders)
                .<Outcome>request(
                    (core, reply) -> core.partitions().publish(orders, 0, batch, reply),
                    new Outcome.Unknown(),
                    done));
  }

  private boolean isHeldBackOn(int node) {
    return this.<List<Transaction.Open>>await(
                done ->
                    cluster
                        .node(node)
                        .<List<Transaction.Open>>request(
                            (core, reply) ->
                                requireNonNull(core.partitions().leadership(orders))
                                    .openTransactions(reply),
                            List.of(),
                            done))
            .size()
        == 1;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostMessagesAreReturnedOnlyIfTheirTransactionCommittedBeforeTheRecovery(boolean isBefore) {
    Operator operator = recoverAroundACommit(Simulation.setup(6).withoutSpares(), isBefore);

    assertThat(operator.returnedOf("placed")).isEqualTo(isBefore ? List.of("invoice") : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void messagesThatASpareKeptAreReadOnlyIfTheirTransactionCommittedBeforeTheRecovery(
      boolean isBefore) {
    Operator operator = recoverAroundACommit(Simulation.setup(6), isBefore);

    assertThat(read()).isEqualTo(isBefore ? List.of("invoice") : List.of());
    assertThat(operator.returnedOf("placed")).isEmpty();
  }

  private Operator recoverAroundACommit(Setup setup, boolean isBefore) {
    Holder holder = initAwayFromTheStreamsMajority(setup);
    List<SimNode> majority = cluster.nodes().subList(4, 6);
    cluster.node(4).crash();
    cluster.runFor(seconds(3));
    write(holder, 0, "invoice");
    majority.forEach(SimNode::crash);
    cluster.node(4).start();
    if (isBefore) {
      via.ask(new TransactionRequest.End(holder, true, true, Origin.NONE), _ -> {});
    }
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(1));
    majority.forEach(SimNode::start);
    cluster.runFor(seconds(20));

    assertThat(end(holder, true).error())
        .isEqualTo(isBefore ? Errors.NONE : Errors.UNKNOWN_PRODUCER_ID);
    after(end(holder, isBefore));
    operator.awaitReturns();
    return operator;
  }

  @Test
  void aTransactionInDoubtCommitsByItselfOnceADiskReturnsWithItsMarker() {
    Holder holder = initAwayFromTheStreamsMajority(Simulation.setup(6));
    List<SimNode> majority = cluster.nodes().subList(4, 6);
    write(holder, 0, "kept");
    cluster.runFor(seconds(1));
    cluster.node(4).crash();
    cluster.runFor(seconds(3));
    write(holder, 1, "lost");
    after(end(holder, true));
    cluster.runFor(seconds(1));
    majority.forEach(SimNode::crash);
    cluster.node(4).start();
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(1));
    cluster.runFor(seconds(20));
    assertThat(inDoubt()).containsExactly(holder.producerId());

    majority.forEach(SimNode::start);
    cluster.runFor(seconds(30));
    operator.awaitReturns();

    assertThat(read()).containsExactly("kept");
    assertThat(operator.returnedOf("placed")).containsExactly("lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskWithoutTheMarkerReturnsItsMessagesOnceTheOperatorHasDecided(boolean commits) {
    Operator operator = decideAndBringBackADiskWithoutTheMarker(commits);

    assertThat(operator.returnedOf("placed"))
        .isEqualTo(commits ? List.of("lost", "plain") : List.of("plain"));
  }

  @Test
  void aDiskWithTheCommitReturnsWhatAnEarlierDiskTookForAborted() {
    Operator operator = decideAndBringBackADiskWithoutTheMarker(false);

    cluster.node(6).start();
    cluster.runFor(seconds(15));

    assertThat(operator.returnedOf("placed")).containsExactlyInAnyOrder("kept", "lost", "plain");
  }

  private Operator decideAndBringBackADiskWithoutTheMarker(boolean commits) {
    use(Simulation.setup(8).withoutSpares().start());
    Holder holder = init("a", 5 * TIMEOUT_MILLIS);
    placeOrdersOn(List.of(6, 7, 8, 5, 4));
    var operator = new Operator(cluster);
    write(holder, 0, "kept");
    cluster.runFor(seconds(1));
    cluster.node(4).crash();
    cluster.runFor(seconds(3));
    write(holder, 1, "lost");
    operator.save("placed", "plain");
    cluster.runFor(seconds(1));
    cluster.node(5).crash();
    cluster.runFor(seconds(3));
    after(end(holder, true));
    cluster.runFor(seconds(10));
    cluster.nodes().subList(5, 8).forEach(SimNode::crash);
    cluster.node(4).start();
    cluster.runFor(seconds(5));
    operator.recover(cluster.node(1));
    cluster.runFor(seconds(20));
    assertThat(resolve(holder, commits)).isEqualTo(Errors.NONE);
    cluster.node(5).start();
    cluster.runFor(seconds(15));
    return operator;
  }

  /** The spare begins after the transaction's batch, and after one that the survivor lacks. */
  @Test
  void aTransactionInDoubtCommitsByItselfIfOnlyASpareHasItsMarker() {
    Holder holder = initAwayFromTheStreamsMajority(Simulation.setup(6));
    var operator = new Operator(cluster);
    write(holder, 0, "kept");
    cluster.runFor(seconds(1));
    cluster.node(4).crash();
    operator.save("placed", "lost");
    cluster.runFor(seconds(10));
    after(end(holder, true));
    cluster.runFor(seconds(1));
    cluster.nodes().subList(4, 6).forEach(SimNode::crash);
    cluster.node(4).start();
    cluster.runFor(seconds(5));

    operator.recover(cluster.node(1));
    cluster.runFor(seconds(30));

    assertThat(inDoubt()).isEmpty();
    assertThat(read()).containsExactly("kept");
    assertThat(operator.returnedOf("placed")).isEmpty();
  }

  @Test
  void aCommitIsRefusedAsSoonAsTheRecoveryOfItsPartitionIsDone() {
    use(Simulation.setup(7).withoutSpares().start());
    Holder holder = init("a", 10 * TIMEOUT_MILLIS);
    cluster.runFor(seconds(20));
    List<Integer> deciding = cluster.votersOf(Cluster.CONTROLLER_PARTITION).getFirst();
    SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    List<SimNode> lost = cluster.nodes().stream().filter(n -> !deciding.contains(n.id())).toList();
    List<SimNode> others =
        deciding.stream().filter(id -> id != controller.id()).map(cluster::node).toList();
    SimNode lagging = others.getFirst();
    SimNode survivor = others.getLast();
    reassign(nodes.on(controller).partitionOf("a"), List.of(lagging.id()));
    reassign(orders, List.of(lost.getFirst().id(), lost.getLast().id(), survivor.id()));
    via = nodes.connect(lagging);
    survivor.crash();
    cluster.runFor(seconds(3));
    write(holder, 0, "dropped");
    lost.forEach(SimNode::crash);
    survivor.start();
    cluster.runFor(seconds(10));
    lagging.host().setLagNanos(millis(40));

    new Operator(cluster).recoverWithoutResuming(controller, Recoveries.Scope.ALL);

    assertThat(end(holder, true).error()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void cutsGoOnThoughAStreamThatHasHadNoCommitIsDownAndEveryCoordinatorIsNew() {
    assertThat(cutsWhileOrdersAreDown(false, 0)).isNotEmpty();
  }

  /**
   * The last cut has no point of the stream, so only a coordinator's log says that it is needed.
   */
  @Test
  void noCutLeavesOutAStreamThatIsDownJustAfterItsFirstCommit() {
    assertThat(cutsWhileOrdersAreDown(true, 0)).isEmpty();
  }

  @Test
  @KnownBug(id = "J5", failsWith = "the cuts")
  void cutsGoOnThoughAStreamThatHasHadACommitIsDown() {
    assertThat(cutsWhileOrdersAreDown(true, 100)).as("the cuts").isNotEmpty();
  }

  private List<String> cutsWhileOrdersAreDown(boolean commits, int idleSeconds) {
    use(Simulation.setup(3).archive(bucket -> bucket.intervalNanos = seconds(20)).start());
    placeOrdersOn(List.of(3));
    Holder holder = init("a", TIMEOUT_MILLIS);
    var cuts = new ArrayList<String>();
    cluster.bucket().beforePut =
        key -> Optional.of(key).filter(_ -> key.contains("/cut-")).ifPresent(cuts::add);
    while (cuts.size() < 3) {
      cluster.runFor(seconds(1));
    }
    if (commits) {
      write(holder, 0, "credit");
      after(end(holder, true));
    }
    cluster.runFor(seconds(2 + idleSeconds));
    cluster.nodes().forEach(SimNode::crash);
    cuts.clear();
    cluster.nodes().subList(0, 2).forEach(SimNode::start);
    cluster.runFor(seconds(60));
    return cuts;
  }

  /** Nodes 5 and 6 are the majority of the stream, and have no coordinator. */
  private Holder initAwayFromTheStreamsMajority(Setup setup) {
    use(setup.start());
    cluster.runFor(seconds(3));
    List<SimNode> majority = cluster.nodes().subList(4, 6);
    majority.forEach(SimNode::crash);
    cluster.runFor(seconds(10));
    Holder holder = init("a", 5 * TIMEOUT_MILLIS);
    majority.forEach(SimNode::start);
    cluster.runFor(seconds(3));
    placeOrdersOn(List.of(5, 6, 4));
    return holder;
  }

  private void placeOrdersOn(List<Integer> replicas) {
    var placed =
        new Command.NewTopic(
            "placed", 1, replicas.size(), TopicSettings.DEFAULT, List.of(replicas));
    orders = cluster.withTopics(List.of(placed)).partitionOf("placed");
    cluster.runFor(seconds(2));
  }

  @Test
  void aRestoreShowsNoAbortedOrOpenTransactionAndHoldsNoReaderBack() {
    use(Simulation.setup(3).archive(true).start());
    Holder holder = init("a", TIMEOUT_MILLIS);
    for (String text : List.of("aborted", "committed")) {
      write(holder, 0, text);
      holder = after(end(holder, text.equals("committed")));
    }
    write(holder, 0, "open");
    cluster.publish("orders", "plain");
    restore();

    assertThat(read()).containsExactly("committed", "plain");
    assertThat(end(holder, true).error()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(ask(new TransactionRequest.Init(holder, "", 1)).error())
        .isEqualTo(Errors.PRODUCER_FENCED);
  }

  /** Java's producer sends a batch without looking for a coordinator first. */
  @Test
  void aProducerFromBeforeARestoreIsRefusedThoughNobodyHasLookedForACoordinator() {
    use(Simulation.setup(3).archive(true).start());
    var join =
        new TransactionRequest.Join(
            init("a", TIMEOUT_MILLIS), Participants.ofPartitions(List.of(orders)), Origin.NONE);
    restore();

    SimNode node = cluster.node(1);
    var errors = new ArrayList<Errors>();
    for (int attempts = 0; attempts < 2; attempts++) {
      node.loop().execute(() -> nodes.on(node).ask(join, reply -> errors.add(reply.error())));
      cluster.runFor(seconds(6));
    }

    assertThat(errors).endsWith(Errors.INVALID_PRODUCER_ID_MAPPING);
  }

  @Test
  void aRestoreShowsNoPartOfATransactionWhoseOtherPartTheBucketLacks() {
    backUpHalfATransaction();
    restore();

    assertThat(read()).isEmpty();
  }

  @Test
  void aRestoreShowsPartOfATransactionOnceItsOperatorHasDeletedTheCuts() {
    backUpHalfATransaction();
    cluster.bucket().objects.keySet().removeIf(key -> key.contains("metadata/cut-"));
    restore();

    assertThat(read()).containsExactly("half");
  }

  /** Kafka Streams resumes a table just after its last message, and rebuilds it only in a jump. */
  @Test
  @KnownBug(id = "NC2", failsWith = "the reader after it is told")
  void aReaderIsToldThatARestoreHasAbortedTheLastMessageThatItRead() {
    use(Simulation.setup(3).archive(true).start());
    Holder holder = init("a", 100 * TIMEOUT_MILLIS);
    write(holder, 0, "row");
    cluster.runFor(seconds(60));
    cluster.bucket().beforePut =
        _ -> {
          throw new IllegalStateException("refused");
        };
    end(holder, true);
    assertThat(read()).containsExactly("row");
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::crash);
    cluster.bucket().beforePut = _ -> {};

    restore();

    assertThat(read()).isEmpty();
    var reader = requireNonNull(cluster.leaderOf("orders").leadership(orders)).reader();
    assertThat(reader.isInJump(2)).isTrue();
    assertThat(reader.isInJump(1)).as("the reader after it is told").isTrue();
  }

  private void backUpHalfATransaction() {
    use(Simulation.setup(3).archive(true).start());
    long invoices = cluster.withStream("invoices").partitionOf("invoices");
    cluster.bucket().beforePut =
        key -> {
          if (key.contains("/" + invoices + "/point-")) {
            throw new IllegalStateException("refused");
          }
        };
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "half");
    this.<TransactionReply>await(
        done -> via.publish(holder, true, invoices, 0, "other half", done));
    end(holder, true);
    cluster.await(
        "a point of the first half",
        () ->
            cluster.bucket().objects.keySet().stream()
                .anyMatch(key -> key.contains("/" + orders + "/point-")));
  }

  private void restore() {
    cluster.runFor(seconds(5));
    cluster = Simulation.setup(3).startInPlaceOf(cluster);
    cluster.isolation = Isolation.STORED;
    nodes = new TransactionNodes(cluster, 1 << 20);
    assertThat(cluster.restore()).isInstanceOf(RestoreResult.Done.class);
    via = nodes.connect(cluster.node(1));
    cluster.runFor(seconds(10));
  }

  private List<String> lasting() {
    return cluster.nodes().stream()
        .flatMap(node -> nodes.on(node).lasting().stream())
        .map(TransactionReply.Description::id)
        .toList();
  }

  private Holder init(String id, int timeoutMillis) {
    return after(
        ask(new TransactionRequest.Init(new Holder(id, -1, (short) -1), "", timeoutMillis)));
  }

  private static Holder after(TransactionReply reply) {
    assertThat(reply.error()).isEqualTo(Errors.NONE);
    return new Holder("a", reply.current().producerId(), reply.current().epoch());
  }

  private TransactionReply end(Holder holder, boolean commits) {
    return ask(new TransactionRequest.End(holder, commits, true, Origin.NONE));
  }

  private void write(Holder holder, int sequence, String text) {
    assertThat(tryWrite(holder, true, sequence, text)).isEqualTo(Errors.NONE);
  }

  private void writeInOlderProtocol(Holder holder, int sequence, String text) {
    assertThat(tryWrite(holder, false, sequence, text)).isEqualTo(Errors.INVALID_TXN_STATE);
    ask(
        new TransactionRequest.Join(
            holder, Participants.ofPartitions(List.of(orders)), via.nextOrigin()));
    assertThat(tryWrite(holder, false, sequence, text)).isEqualTo(Errors.NONE);
  }

  private Errors tryWrite(Holder holder, boolean joins, int sequence, String text) {
    return this.<TransactionReply>await(
            done -> via.publish(holder, joins, orders, sequence, text, done))
        .error();
  }

  private TransactionReply ask(TransactionRequest request) {
    return await(done -> via.ask(request, done));
  }

  private List<String> read() {
    cluster.runFor(millis(300));
    return readFrom(0);
  }

  private ReadResult readPage(long offset) {
    SimNode reader = cluster.node(1).isRunning() ? cluster.node(1) : cluster.leaderOf("orders");
    return await(
        done ->
            reader.<ReadResult>request(
                (core, reply) ->
                    core.partitions()
                        .read(
                            orders,
                            offset,
                            1 << 20,
                            0,
                            found -> reply.accept(SimBatches.copyOf(found))),
                new ReadResult.Unavailable(),
                done));
  }

  private List<String> readFrom(long offset) {
    List<ByteBuffer> page = ((ReadResult.Batches) readPage(offset)).batches();
    return page.isEmpty()
        ? List.of()
        : Stream.concat(
                page.stream().flatMap(batch -> SimBatches.texts(batch).stream()),
                readFrom(RecordBatches.offsetAfter(page.getLast())).stream())
            .toList();
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    var answers = new ArrayList<T>();
    call.accept(answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  @Test
  void aTransactionThatIsOpenWhileItsStreamIsDeletedAndRestoredCommitsThere() {
    Holder holder = writeAndDeleteTheStream();
    restoreTheStream();
    end(holder, true);
    cluster.runFor(seconds(1));

    assertThat(read()).containsExactly("credit");
  }

  @Test
  void aTransactionThatCommitsWhileItsStreamIsDeletedIsThereAfterTheRestore() {
    end(writeAndDeleteTheStream(), true);
    cluster.runFor(seconds(1));
    restoreTheStream();
    cluster.runFor(seconds(90));

    assertThat(read()).containsExactly("credit");
  }

  @Test
  void aCommitThatOnlyTheBucketKnowsOfSurvivesTheLossOfTheSite() {
    end(writeAndDeleteTheStream(), true);
    cluster.runFor(seconds(5));
    restoreTheStreamAndLoseTheSite();

    assertThat(read()).containsExactly("credit");
  }

  @Test
  void aCommitFromBeforeTheLastCutIsRestoredThoughTheClocksWentBack() {
    end(writeAndDeleteTheStream(), true);
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(node -> node.loop().jumpWallClock(-60_000));
    cluster.runFor(seconds(5));
    restoreTheStreamAndLoseTheSite();

    assertThat(read()).containsExactly("credit");
  }

  @Test
  void aCommitFromAfterTheLastCutIsNotRestoredThoughTheClocksWentBack() {
    Holder holder = writeAndDeleteTheStream();
    cluster.runFor(seconds(3));
    cluster.bucket().loses = key -> key.contains("/cut-");
    cluster.nodes().forEach(node -> node.loop().jumpWallClock(-60_000));
    end(holder, true);
    restoreTheStreamAndLoseTheSite();

    assertThat(read()).isEmpty();
  }

  @Test
  void aCommitThatOnlyTheBucketKnowsOfSurvivesARecovery() {
    end(writeAndDeleteTheStream(), true);
    cluster.runFor(seconds(1));
    cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "orders", "orders", reply));
    cluster.runFor(millis(400));
    cluster.bucket().failures = 1;
    cluster.runFor(seconds(2));
    cluster.node(1).wipe();
    cluster.node(2).wipe();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(3));
    cluster.runFor(seconds(10));
    cluster.bucket().heal();
    cluster.runFor(seconds(60));

    assertThat(read()).containsExactly("credit");
  }

  @Test
  void aCommitReachesADeletedStreamThoughTheBucketFailsForLong() {
    Holder holder = writeAndDeleteTheStream();
    cluster.bucket().failures = 1;
    end(holder, true);
    cluster.runFor(seconds(10));
    cluster.bucket().heal();
    restoreTheStream();
    cluster.runFor(seconds(90));

    assertThat(read()).as("the committed message").containsExactly("credit");
  }

  @Test
  void aCommitThatWaitsForTheBucketHoldsUpNoSuccessorAndSurvivesRestarts() {
    Holder holder = writeAndDeleteTheStream();
    cluster.bucket().failures = 1;
    end(holder, true);
    cluster.runFor(seconds(100));
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(100));
    via = nodes.connect(cluster.node(1));

    assertThat(cluster.nodes()).allMatch(node -> nodes.on(node).lasting().isEmpty());
    after(end(init("a", TIMEOUT_MILLIS), true));

    cluster.bucket().heal();
    restoreTheStream();
    cluster.runFor(seconds(90));
    assertThat(read()).containsExactly("credit");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600})
  void aCommitSurvivesThoughTheLastCutPrecedesItsMarkerInTheRestoredStream(int millis) {
    end(writeAndDeleteTheStream(), true);
    cluster.runFor(seconds(5) + millis(millis));
    cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "orders", "orders", reply));
    var written = new ArrayList<String>();
    cluster.bucket().beforePut = written::add;
    cluster.await("a cut", () -> written.stream().anyMatch(key -> key.contains("/cut-")));
    cluster.runFor(millis(1));
    cluster.bucket().loses = key -> key.contains("/cut-");
    cluster.runFor(seconds(1));
    loseTheSite();

    assertThat(read()).containsExactly("credit");
  }

  private void restoreTheStreamAndLoseTheSite() {
    cluster.bucket().loses = key -> key.contains("/cut-");
    restoreTheStream();
    loseTheSite();
  }

  private void loseTheSite() {
    cluster = Simulation.setup(3).startInPlaceOf(cluster);
    cluster.bucket().loses = _ -> false;
    cluster.isolation = Isolation.STORED;
    cluster.restore();
    nodes = new TransactionNodes(cluster, 1 << 20);
    cluster.runFor(seconds(30));
  }

  private Holder writeAndDeleteTheStream() {
    use(Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    Holder holder = init("a", TIMEOUT_MILLIS);
    write(holder, 0, "credit");
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("orders")).id())));
    cluster.runFor(seconds(1));
    return holder;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStreamFromTheBucketHasACommitOnlyIfTheEarlierReleaseLeftAnObjectForIt(boolean hasLeft) {
    Holder holder = writeAndDeleteTheStream();
    long partitionId = List.copyOf(cluster.metadata().hiddenTopics()).getFirst().partitionId(0);
    SimNode leader = cluster.leaderOf(partitionId);
    var open = new ArrayList<Transaction.Open>();
    leader
        .loop()
        .execute(
            () -> requireNonNull(leader.leadership(partitionId)).openTransactions(open::addAll));
    dropAsAnEarlierReleaseDid();
    cluster.runFor(seconds(3));
    after(end(holder, true));
    cluster.runFor(seconds(1));
    if (hasLeft) {
      cluster
          .bucket()
          .objects
          .put(
              "%016x/partitions/%d/commit-%s"
                  .formatted(
                      cluster.metadata().clusterId(),
                      partitionId,
                      open.getFirst().transaction().toHex()),
              new byte[0]);
    }

    restoreTheStream();
    cluster.runFor(seconds(90));

    assertThat(read()).isEqualTo(hasLeft ? List.of("credit") : List.of());
  }

  /** It took the replicas from full disks though a transaction was open, and left the objects. */
  private void dropAsAnEarlierReleaseDid() {
    cluster.runFor(seconds(3));
    Topic hidden = List.copyOf(cluster.metadata().hiddenTopics()).getFirst();
    cluster.bucket().failures = 1;
    cluster.submit(new Command.EraseHidden(hidden.id(), hidden.hiddenAt()));
    hidden
        .partitionIds()
        .forEach(id -> cluster.submit(new Command.DeleteValue(ValueFamily.ERASED.key(id))));
    cluster.bucket().heal();
  }

  private void restoreTheStream() {
    cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "orders", "orders", reply));
    cluster.runFor(seconds(1));
  }
}
