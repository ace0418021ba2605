package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.record.CraftedBatches.resealed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.access.Rights;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.group.Groups;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.groups.GroupApis;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.transactions.TransactionNodes;
import dev.keelson.status.NodeStatus.Notice;
import dev.keelson.transaction.Transactions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions as they look on the wire. */
class TransactionApisTest {
  private static final String ORDERS = "orders";

  private final Set<String> forbidden = new HashSet<>();
  private Simulation cluster;
  private TransactionNodes nodes;
  private Client client;
  private InitProducerIdResponseData producer;
  private int sequence;
  private boolean hasRuleByKey;

  /** Most of these tests are of what becomes of a commit once its client has repeated it. */
  private BrokerSettings settings = new BrokerSettings(true, 1, false);

  TransactionApisTest() {
    use(Simulation.setup(3).racks(3).start());
  }

  private void use(Simulation started) {
    cluster = started;
    nodes = new TransactionNodes(cluster, 1 << 20);
    client = new Client(cluster.withStream(ORDERS).leaderOf(ORDERS));
    producer = init(60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommittedFetchHasBothEndsAndOnlyCommittedMessages(boolean atFollower) {
    Client reader = atFollower ? new Client(cluster.followersOf(ORDERS).getFirst()) : client;
    reader.fetch(IsolationLevel.READ_COMMITTED);
    produce(12, "aborted");
    end(5, false);
    produce(12, "committed");
    end(5, true);
    produce(12, "open");
    cluster.runFor(seconds(1));

    PartitionData all = reader.fetch(IsolationLevel.READ_UNCOMMITTED);
    PartitionData committed = reader.fetch(IsolationLevel.READ_COMMITTED);

    assertThat(KafkaRequests.values(all.records())).contains("aborted", "committed", "open");
    assertThat(KafkaRequests.values(committed.records()))
        .contains("committed")
        .doesNotContain("aborted", "open");
    assertThat(List.of(all, committed))
        .allMatch(each -> each.highWatermark() == 5 && each.lastStableOffset() == 4);
  }

  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, 3, 5, true",
    "apache-kafka-java, 3, 3, true",
    "kafka-python, 3, 3, true",
    "'', 2, 1, true", // Java 2.0 to 2.3.
    "'', 1, 0, true", // Java 0.11 to 1.1.
    "librdkafka, 3, 1, false",
    "sarama, 3, 2, false",
    "'', -1, 1, false" // kafkajs.
  })
  void aClientWhoseCommitCanOvertakeItsMessagesMustRepeatEach(
      String software, int handshake, int version, boolean repeats) {
    connectAs(software, handshake);

    for (int i = 0; i < 3; i++) {
      assertThat(addPartition(1)).containsExactly(Errors.NONE);
      produce(9, "first");
      if (repeats) {
        assertThat(client.errorsOf(version, ending(true)))
            .containsExactly(Errors.CONCURRENT_TRANSACTIONS);
      }
      produce(9, "last");
      end(version, true);
    }

    assertThat(KafkaRequests.values(client.fetch(IsolationLevel.READ_COMMITTED).records()))
        .filteredOn("last"::equals)
        .hasSize(3);
  }

  /** With its own client ID it has kafkajs's versions, and no name after its first connection. */
  @Test
  void kafkaPythonIsKnownByHowItCountsItsRequests() {
    connectAs("", -1);
    addPartition(1);
    byte[] frame = TestKafkaListener.frame(ending(true), 1, 4);

    client.node.loop().execute(() -> client.channel.writeInbound(Unpooled.wrappedBuffer(frame)));

    cluster.await("an answer", () -> !client.channel.outboundMessages().isEmpty());
    ByteBuf answer = client.channel.readOutbound();
    assertThat(answer.getShort(answer.writerIndex() - Short.BYTES))
        .isEqualTo(Errors.CONCURRENT_TRANSACTIONS.code());
    answer.release();
  }

  @Test
  void kafkajsNeedNotRepeatACommitOnTheConnectionOfItsHandshake() {
    connectAs("", 2);
    addPartition(1);
    produce(7, "one");

    assertThat(client.findCoordinator()).isEqualTo(client.node.id());
    assertThat(client.errorsOf(1, ending(true))).containsExactly(Errors.NONE);
  }

  @Test
  void anOldJavaClientRepeatsItsFirstCommitThoughItLookedUpItsCoordinatorThere() {
    connectAs("", 2);
    client.findCoordinator();
    addPartition(1);
    produce(7, "one");

    assertThat(client.errorsOf(1, ending(true))).containsExactly(Errors.CONCURRENT_TRANSACTIONS);
  }

  @Test
  void aRefusalInOneTransactionDoesNotExcuseTheNextOnesCommit() {
    connectAs("apache-kafka-java", 3);
    addPartition(1);
    assertThat(client.errorsOf(3, ending(true))).containsExactly(Errors.CONCURRENT_TRANSACTIONS);
    var other = new Client(client.node);
    other.introduce("librdkafka", "2.0.2");
    assertThat(other.errorsOf(3, ending(true))).containsExactly(Errors.NONE);

    addPartition(1);

    assertThat(client.errorsOf(3, ending(true))).containsExactly(Errors.CONCURRENT_TRANSACTIONS);
  }

  private void connectAs(String software, int handshake) {
    settings = BrokerSettings.DEFAULT;
    client = new Client(client.node);
    if (handshake >= 0) {
      client.ask(
          handshake,
          new ApiVersionsRequestData()
              .setClientSoftwareName(software)
              .setClientSoftwareVersion(software.isEmpty() ? "" : "1.0"));
    }
  }

  @Test
  void aBatchIsSavedWhileItsJoinIsAndIsAcknowledgedOnlyOnceBothAre() {
    List<SimNode> coordinators = placeTheCoordinatorApart();
    coordinators.forEach(node -> node.disk().setSyncNanos(millis(300)));
    cluster.replicasOf(ORDERS).forEach(node -> node.disk().setSyncNanos(millis(200)));
    long sentNanos = cluster.nanos();

    assertThat(produce(12, "one")).containsExactly(Errors.NONE);

    assertThat(cluster.nanos() - sentNanos).isBetween(millis(300), millis(450));
  }

  @Test
  void aBatchWhoseJoinWasLostIsNotAcknowledgedAndItsRetryCommitsOnce() {
    storeABatchAndLoseItsJoin();

    assertThat(produce(12, "one")).containsExactly(Errors.NONE);
    assertThat(end(5, true)).containsExactly(Errors.NONE);

    assertThat(committedValues()).containsOnlyOnce("one");
  }

  @Test
  void aBatchWhoseJoinWasLostHoldsNoReaderBackOnceItIsAborted() {
    storeABatchAndLoseItsJoin();

    assertThat(end(5, false)).containsExactly(Errors.NONE);
    assertThat(produce(12, "two")).containsExactly(Errors.NONE);
    assertThat(end(5, true)).containsExactly(Errors.NONE);
    cluster.runFor(seconds(2));

    assertThat(committedValues()).contains("two").doesNotContain("one");
  }

  private void storeABatchAndLoseItsJoin() {
    List<SimNode> coordinators = placeTheCoordinatorApart();
    coordinators.forEach(node -> node.disk().freeze());
    cluster.after(millis(100), () -> coordinators.forEach(SimNode::cutPower));

    assertThat(produce(12, "one")).containsExactly(Errors.REQUEST_TIMED_OUT);

    assertThat(listOffset(-1, IsolationLevel.READ_UNCOMMITTED)).isOne();
    for (SimNode node : coordinators) {
      node.disk().thaw();
      node.start();
    }
    cluster.runFor(seconds(5));
  }

  /** Returns the coordinator's replicas, which share no node with the stream's. */
  private List<SimNode> placeTheCoordinatorApart() {
    use(Simulation.setup(8).withoutSpares().start());
    long coordinator = nodes.on(cluster.node(1)).partitionOf("a");
    cluster.submit(
        new Command.Reassign(
            List.of(
                new Command.Reassignment(coordinator, List.of(6, 7, 8)),
                new Command.Reassignment(cluster.partitionOf(ORDERS), List.of(1, 2, 3)))));
    cluster.runFor(seconds(10));
    client = new Client(cluster.leaderOf(ORDERS));
    return cluster.nodes().subList(5, 8);
  }

  @Test
  void aCommittedFetchThatEndsInAnAbortedBatchEndsInAMarker() {
    produce(12, "aborted");
    var other =
        (InitProducerIdResponseData)
            client
                .ask(
                    5,
                    new InitProducerIdRequestData()
                        .setTransactionalId("b")
                        .setTransactionTimeoutMs(60_000))
                .data();
    client.ask(
        12,
        KafkaRequests.produce(
                ORDERS,
                SimBatches.transactional(other.producerId(), other.producerEpoch(), 0, 5, "open"))
            .setTransactionalId("b"));
    end(5, false);

    assertThat(((MemoryRecords) client.fetch(IsolationLevel.READ_COMMITTED).records()).batches())
        .singleElement()
        .matches(batch -> batch.isControlBatch() && batch.nextOffset() == 1);
  }

  @Test
  void kafkajsGatewayShowsACommittedReaderNeitherAbortedNorOpenMessages() {
    produce(12, "aborted");
    end(5, false);
    produce(12, "committed");
    end(5, true);
    produce(12, "open");
    var gateway = new Client(cluster.followersOf(ORDERS).getFirst());

    var fetched =
        (FetchResponseData)
            gateway.ask(11, KafkaRequests.fetch(ORDERS, 0).setIsolationLevel((byte) 1)).data();

    var part = fetched.responses().getFirst().partitions().getFirst();
    assertThat(KafkaRequests.values(part.records()))
        .contains("committed")
        .doesNotContain("aborted", "open");
    assertThat(List.of(part.lastStableOffset(), part.highWatermark())).containsExactly(4L, 5L);
  }

  @Test
  void listOffsetsShowsACommittedReaderNothingOfAnOpenTransaction() {
    produce(12, "open");

    assertThat(listOffset(-1, IsolationLevel.READ_COMMITTED)).isZero();
    assertThat(listOffset(-1, IsolationLevel.READ_UNCOMMITTED)).isOne();
    assertThat(listOffset(0, IsolationLevel.READ_COMMITTED)).isEqualTo(-1);
    assertThat(listOffset(0, IsolationLevel.READ_UNCOMMITTED)).isZero();
  }

  /** The transaction may have been acknowledged since, with its marker held up. */
  @Test
  void aFollowerThatHasJustCaughtUpGivesNoStableOffsetForALongTransaction() {
    var reader =
        new Client(
            cluster.followersOf(ORDERS).stream()
                .filter(node -> node.id() != coordinator())
                .findFirst()
                .orElseThrow());
    reader.fetch(IsolationLevel.READ_COMMITTED);
    reader.node.host().setBytesPerSecond(100_000);
    for (int i = 0; i < 100; i++) {
      produce(12, "a backlog ".repeat(1_000));
    }
    end(5, true);
    assertThat(produce(12, "open")).containsOnly(Errors.NONE);
    cluster.runFor(seconds(21));

    PartitionData fetched = reader.fetch(IsolationLevel.READ_COMMITTED);

    assertThat(fetched.highWatermark()).isEqualTo(102);
    assertThat(fetched.lastStableOffset()).isEqualTo(-1);
  }

  @Test
  void aPartitionThatCannotReachTheCoordinatorOfALongTransactionGivesNoStableOffset() {
    SimNode alone = client.node;
    var placed =
        new Command.NewTopic("side", 1, 1, TopicSettings.DEFAULT, List.of(List.of(alone.id())));
    cluster.withTopics(List.of(placed));
    var batch =
        SimBatches.transactional(producer.producerId(), producer.producerEpoch(), 0, 5, "open");
    client.ask(12, KafkaRequests.produce("side", batch).setTransactionalId("a"));
    cluster.nodes().stream().filter(node -> !node.equals(alone)).forEach(SimNode::crash);
    cluster.runFor(seconds(20));

    assertThat(
            client.errorsOf(7, KafkaRequests.listOffsets("side", -1).setIsolationLevel((byte) 1)))
        .containsOnly(Errors.LEADER_NOT_AVAILABLE);
    assertThat(client.errorsOf(7, KafkaRequests.listOffsets("side", -1))).containsOnly(Errors.NONE);
    var fetched =
        (FetchResponseData)
            client.ask(12, KafkaRequests.fetch("side", 0).setIsolationLevel((byte) 1)).data();
    assertThat(fetched.responses().getFirst().partitions().getFirst().lastStableOffset())
        .isEqualTo(-1);
  }

  @Test
  void aSearchByTimePassesOverMarkers() {
    produce(12, "earlier");
    end(5, true);
    client.ask(
        12,
        KafkaRequests.produce(
                ORDERS,
                SimBatches.transactional(
                    producer.producerId(), producer.producerEpoch(), 0, 9, "sought"))
            .setTransactionalId("a"));
    end(5, true);

    assertThat(listOffset(9, IsolationLevel.READ_COMMITTED)).isEqualTo(2);
    assertThat(listOffset(10, IsolationLevel.READ_UNCOMMITTED)).isEqualTo(-1);
  }

  @Test
  void theGreatestTimestampIsOfAMessageAndNotOfAMarker() {
    for (long timeMillis : List.of(5L, 9L, 9L, 7L)) {
      produceAt(timeMillis, "x".repeat(200_000));
      end(5, true);
    }
    produceAt(11, "open");

    assertThat(listOffset(-3, IsolationLevel.READ_COMMITTED)).isEqualTo(2);
    assertThat(listOffset(-3, IsolationLevel.READ_UNCOMMITTED)).isEqualTo(8);
  }

  @Test
  void searchesThatReadALongLogTakeTurnsWithOthers() {
    produce(12, "first");
    end(5, true);
    for (int i = 0; i < 40; i++) {
      produceAt(5, SimBatches.noise(300_000));
    }
    var slow = List.of(new EmbeddedChannel(), new EmbeddedChannel());
    slow.forEach(client.listener::serve);
    long readBytes = client.node.disk().readBytes();
    slow.forEach(
        each -> SimKafka.send(client.node, each, (short) 7, KafkaRequests.listOffsets(ORDERS, 9)));
    cluster.await("both scans", () -> client.node.disk().readBytes() > readBytes + 2_000_000);

    assertThat(listOffset(5, IsolationLevel.READ_UNCOMMITTED)).isZero();

    assertThat(slow).allMatch(each -> each.outboundMessages().isEmpty());
  }

  private void produceAt(long timeMillis, String text) {
    var batch =
        SimBatches.transactional(
            producer.producerId(), producer.producerEpoch(), sequence++, timeMillis, text);
    assertThat(client.errorsOf(12, KafkaRequests.produce(ORDERS, batch).setTransactionalId("a")))
        .containsOnly(Errors.NONE);
  }

  @Test
  void theOlderProtocolStoresOnlyWhatWasAddedAndRefusesABatchBehindItsEnd() {
    assertThat(produce(11, "not added")).containsOnly(Errors.INVALID_TXN_STATE);
    assertThat(addPartition(3)).containsOnly(Errors.NONE);
    assertThat(produce(11, "added")).containsOnly(Errors.NONE);
    assertThat(end(3, true)).containsOnly(Errors.NONE);
    assertThat(end(3, true)).as("repeated").containsOnly(Errors.NONE);

    assertThat(produce(11, "late")).containsOnly(Errors.INVALID_TXN_STATE);
    assertThat(listOffset(-1, IsolationLevel.READ_COMMITTED)).isEqualTo(2);
  }

  @Test
  void aNumberThatAnAbortedTransactionUsedIsNotAcknowledgedInTheNext() {
    addPartition(3);
    produce(11, "aborted");
    sequence = 0;
    assertThat(produce(11, "aborted")).as("a retry").containsOnly(Errors.NONE);
    end(3, false);
    addPartition(3);

    sequence = 0;
    assertThat(produce(11, "new")).as("perhaps late").containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produce(11, "new")).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
    sequence = 1;
    assertThat(produce(11, "next")).containsOnly(Errors.NONE);
    sequence = 0;
    assertThat(produce(11, "new")).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void aLateBatchOfAnAbortedTransactionCannotPassForTheNextOnesOwn() {
    addPartition(3);
    end(3, false);
    addPartition(3);
    produce(11, "late");

    sequence = 0;
    assertThat(produce(11, "late")).as("a retry").containsOnly(Errors.NONE);
    sequence = 0;
    assertThat(produce(11, "own")).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void aLateBatchCannotPassForALaterBatchOfTheNextTransaction() {
    addPartition(3);
    end(3, false);
    addPartition(3);
    produce(11, "good-1");
    produce(11, "aborted-2");

    sequence = 1;
    assertThat(produce(11, "aborted-2")).as("a retry").containsOnly(Errors.NONE);
    sequence = 1;
    assertThat(produce(11, "good-2")).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void writesThatACutHeldUpAcrossAnAbortStayOutOfTheNextTransaction() {
    var cut = new Client(cluster.leaderOf(ORDERS));
    List.of(client, cut).forEach(each -> each.introduce("apache-kafka-java", "3.9.1"));
    addPartition(3);
    cluster.runFor(seconds(3));
    end(3, false);
    addPartition(3);
    client.ask(3, addingGroup());
    assertThat(produce(11, "good-1")).containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produce(11, "good-1")).as("a retry").containsOnly(Errors.NONE);

    for (sequence = 0; sequence < 3; sequence++) {
      cut.ask(11, request("aborted").setTransactionalId("a"));
    }
    cut.ask(3, offsetCommit(7));
    end(3, true);

    assertThat(KafkaRequests.values(client.fetch(IsolationLevel.READ_COMMITTED).records()))
        .contains("good-1")
        .doesNotContain("aborted");
    assertThat(fetchOffset(true).committedOffset()).isEqualTo(-1);
  }

  @Test
  void librdkafkaGetsANewEpochAtEachAbortSoOnlyItsLateWritesAreRefused() {
    client.introduce("librdkafka", "2.0.2");
    addPartition(3);
    ProduceRequestData late = request("aborted").setTransactionalId("a");

    assertThat(end(1, false)).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
    var renewal =
        new InitProducerIdRequestData()
            .setTransactionalId("a")
            .setTransactionTimeoutMs(60_000)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.producerEpoch());
    producer.setProducerEpoch(
        ((InitProducerIdResponseData) client.ask(4, renewal).data()).producerEpoch());

    commitOneAndWriteTwo();
    var other = new Client(client.node);
    for (int copies = 0; copies < 2; copies++) {
      assertThat(other.errorsOf(11, late.duplicate())).containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    }
    assertThat(other.errorsOf(11, request("three").setTransactionalId("a")))
        .containsOnly(Errors.NONE);
    end(1, true);
    assertThat(committedValues()).contains("one", "two", "three").doesNotContain("aborted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewCoordinatorDoubtsWritesOnlyIfTheirEpochHasHadAnAbort(boolean aborts) {
    addPartition(3);
    end(3, !aborts);
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));
    var renewed = new Client(cluster.node(1));

    renewed.ask(3, addingGroup());

    assertThat(renewed.errorsOf(3, offsetCommit(7)))
        .containsOnly(aborts ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NONE);
  }

  /** The coordinator moves before the first write, between the two, or after both. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void aNewCoordinatorRefusesACommitOnlyIfAWriteMayBeLate(int movesAfter, boolean hasLateWrite) {
    var adder = new Client(cluster.node(coordinator() % 3 + 1));
    var late = new Client(adder.node);
    client = adder;
    addPartition(3);
    end(3, false);
    addPartition(3);
    for (sequence = 0; sequence < 3; sequence++) {
      if (sequence == movesAfter) {
        cluster.node(coordinator()).crash();
        cluster.runFor(seconds(10));
      }
      if (sequence < 2) {
        Client writer = hasLateWrite && sequence == 1 ? late : adder;
        assertThat(writer.errorsOf(7, request("m").setTransactionalId("a")))
            .containsOnly(Errors.NONE);
      }
    }

    assertThat(end(3, true)).containsOnly(hasLateWrite ? Errors.UNKNOWN_PRODUCER_ID : Errors.NONE);
  }

  /**
   * The writers are not stored here: the abort is not the last transaction, no write is suspect
   * before the move, and Java has added the participants. Only those of a partition that had joined
   * by then are unknown.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void aNewCoordinatorJudgesAPartitionThatJoinsAfterItsMove(
      boolean joinsBefore, boolean hasLateWrite) {
    client = new Client(cluster.node(coordinator() % 3 + 1));
    client.introduce("apache-kafka-java", "3.9.1");
    var idle = new Client(client.node);
    var late = new Client(client.node);
    addPartition(3);
    end(3, false);
    client.ask(3, addingGroup());
    assertThat(end(3, true)).containsOnly(Errors.NONE);
    client.ask(3, addingGroup());
    if (joinsBefore) {
      addPartition(3);
    }
    cluster.node(coordinator()).crash();
    cluster.runFor(seconds(10));

    addPartition(3);
    if (!joinsBefore) {
      assertThat(idle.errorsOf(7, request("own").setTransactionalId("a")))
          .containsOnly(Errors.NONE);
      sequence++;
    }
    if (hasLateWrite) {
      assertThat(late.errorsOf(7, request("late").setTransactionalId("a")))
          .containsOnly(Errors.NONE);
    }

    assertThat(end(3, true)).containsOnly(hasLateWrite ? Errors.UNKNOWN_PRODUCER_ID : Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewCoordinatorJudgesAPartitionThatJoinedBeforeItsMove(boolean hasOtherWriter) {
    client = new Client(cluster.node(coordinator() % 3 + 1));
    addPartition(3);
    end(3, false);
    client.ask(3, addingGroup());
    end(3, true);
    addPartition(3);
    if (hasOtherWriter) {
      var newer = new Client(client.node);
      newer.introduce("librdkafka", "1.9.2");
      assertThat(newer.errorsOf(7, request("other").setTransactionalId("a")))
          .containsOnly(Errors.NONE);
      sequence++;
    }
    cluster.node(coordinator()).crash();
    cluster.runFor(seconds(10));

    produce(7, "suspect");

    assertThat(end(3, true))
        .containsOnly(hasOtherWriter ? Errors.UNKNOWN_PRODUCER_ID : Errors.NONE);
  }

  /** As when a disk has slowed down. kafka-python has no handshake, but a version of its own. */
  @ParameterizedTest
  @ValueSource(ints = {8, 11})
  void aProducerThatRepeatsItsWritesMayChangeConnectionsRightAfterAnAbort(int version) {
    List<Client> both = List.of(client, new Client(cluster.followersOf(ORDERS).getFirst()));
    if (version == 11) {
      both.forEach(each -> each.introduce("apache-kafka-java", "3.9.1"));
    }
    addPartition(3);
    end(3, false);
    addPartition(3);

    for (Client each : both) {
      for (Errors expected : List.of(Errors.NOT_ENOUGH_REPLICAS, Errors.NONE)) {
        assertThat(each.errorsOf(version, request("m" + sequence).setTransactionalId("a")))
            .containsOnly(expected);
      }
      sequence++;
    }

    assertThat(end(3, true)).containsOnly(Errors.NONE);
    assertThat(committedValues()).contains("m0", "m1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "librdkafka", "kafka-python"})
  void transactionsAfterAbortsCommitThoughEachWriteHasAConnectionOfItsOwn(String software) {
    var batches = new Client(cluster.node(2));
    var offsets = new Client(cluster.node(3));
    List.of(client, batches, offsets).forEach(each -> each.introduce(software, "1.9.2"));
    for (; sequence < 6; sequence++) {
      addPartition(3);
      client.ask(3, addingGroup());
      assertThat(batches.errorsOf(7, request("m" + sequence).setTransactionalId("a")))
          .containsOnly(Errors.NONE);
      if (!software.equals("kafka-python")) {
        offsets.ask(2, offsetCommit(sequence)); // The others repeat it if they are told to.
      }
      assertThat(offsets.errorsOf(2, offsetCommit(sequence))).containsOnly(Errors.NONE);
      assertThat(end(1, sequence % 3 == 2)).containsOnly(Errors.NONE);
    }

    assertThat(committedValues()).contains("m2", "m5").doesNotContain("m0", "m1", "m3", "m4");
    assertThat(fetchOffset(true).committedOffset()).isEqualTo(5);
  }

  /** One connection has had a commit since the abort, and the other its handshake. */
  @Test
  void aProducerThatHasAbortedMovesToAnotherNodeInTheMiddleOfATransaction() {
    addPartition(3);
    end(3, false);
    addPartition(3);
    assertThat(produce(11, "one")).containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    commitOneAndWriteTwo();
    var moved = new Client(cluster.followersOf(ORDERS).getFirst());
    moved.introduce("apache-kafka-java", "3.9.1");

    moved.ask(7, request("three").setTransactionalId("a"));

    assertThat(end(3, true)).containsOnly(Errors.NONE);
    assertThat(committedValues()).contains("one", "two", "three");
  }

  @Test
  void aLateBatchBehindALateRequestToAddItsPartitionIsNotCommitted() {
    var late = new Client(cluster.node(2));
    addPartition(3);
    end(3, false);
    client.ask(3, addingGroup());
    client.ask(3, offsetCommit(7));

    Client own = client;
    client = late;
    addPartition(3);
    produce(7, "aborted");
    client = new Client(own.node);
    client.introduce("apache-kafka-java", "3.9.1");

    assertThat(end(3, true)).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void anOlderLibrdkafkaGetsNoErrorAfterAnAbort() {
    client.introduce("librdkafka", "1.9.2");
    addPartition(3);
    end(1, false);
    addPartition(3);

    assertThat(produce(7, "next")).containsOnly(Errors.NONE);
  }

  /** Its retry would leave out a partition that has moved to a node which has answered. */
  @Test
  void kafkajsGetsNoErrorAfterAnAbort() {
    addPartition(1);
    end(1, false);
    addPartition(1);

    assertThat(produce(7, "next")).containsOnly(Errors.NONE);
    end(1, true);
    assertThat(committedValues()).contains("next");
  }

  /** The retry comes on the transaction's own connection, with new numbers and timestamps. */
  @Test
  @KnownBug(id = "K7", failsWith = "a retry of the aborted send")
  void kafkajsDoesNotCommitASendThatItRetriesAfterTheAbort() {
    client = new Client(cluster.node(client.findCoordinator()));
    addPartition(1);
    produce(7, "aborted");
    end(1, false);
    client.findCoordinator();
    addPartition(1);

    produce(7, "aborted");
    end(1, true);

    assertThat(committedValues()).as("a retry of the aborted send").doesNotContain("aborted");
  }

  @Test
  void aLateBatchOfKafkajsStaysOutOfTheNextTransaction() {
    var late = new Client(client.node);
    addPartition(1);
    end(1, false);
    addPartition(1);

    late.ask(7, request("aborted").setTransactionalId("a"));
    client.findCoordinator();
    end(1, true);

    assertThat(committedValues()).as("one late batch").doesNotContain("aborted");
  }

  /** Its send fails at another node's error, and it keeps the connection to this one open. */
  @Test
  void kafkajsBatchInAPausedNodeStaysOutOfTheNextTransaction() {
    var late = new Client(cluster.followersOf(ORDERS).getFirst());
    addPartition(1);
    late.node.pause();
    var waiting = request("aborted").setTransactionalId("a");
    sequence++;
    cluster.runFor(seconds(12));
    assertThat(end(1, false)).containsOnly(Errors.NONE);
    addPartition(1);

    late.node.resume();
    late.ask(7, waiting);
    produce(7, "next");
    end(1, true);

    assertThat(committedValues()).as("what readers see").doesNotContain("aborted");
  }

  /** After a failed request, it gives that request's number to whichever send is next. */
  @Test
  void kafkajsLosesNoSendThatTakesTheNumberOfAnUnansweredOne() {
    assertThat(client.errorsOf(7, withFirstNumber("unanswered"))).containsOnly(Errors.NONE);

    boolean isRefused = !client.errorsOf(7, withFirstNumber("next")).contains(Errors.NONE);

    assertThat(committedValues()).contains("unanswered");
    assertThat(isRefused || committedValues().contains("next"))
        .as("the next send is refused or stored")
        .isTrue();
  }

  /** Its metadata is from while its gateway was away, and it renews that only after an error. */
  @Test
  @KnownBug(id = "VT1", failsWith = "a sound commit.*UNKNOWN_PRODUCER_ID")
  void kafkajsCommitsAfterAnAbortThoughItStillPublishesThroughItsFormerGateway() {
    client = new Client(cluster.node(client.findCoordinator()));
    var former = new Client(cluster.node(client.node.id() % 3 + 1));
    addPartition(1);
    end(1, false);
    client.findCoordinator();
    addPartition(1);

    if (!former.errorsOf(7, request("next").setTransactionalId("a")).contains(Errors.NONE)) {
      produce(7, "next");
    }

    assertThat(end(1, true)).as("a sound commit").containsOnly(Errors.NONE);
  }

  /** The node was paused, and kafkajs has kept the connection. */
  @Test
  void kafkajsBatchIsNotCommittedThoughTheNextOneFollowsOnItsConnection() {
    var kept = new Client(cluster.followersOf(ORDERS).getFirst());
    addPartition(1);
    end(1, false);
    client.findCoordinator();
    addPartition(1);

    for (String text : List.of("aborted", "next")) {
      kept.ask(7, request(text).setTransactionalId("a"));
      sequence++;
    }

    assertThat(end(1, true)).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void kafkaPythonsOffsetsGetNoErrorAfterAnAbort() {
    client.introduce("kafka-python", "2.3.0");
    addPartition(3);
    end(3, false);

    client.ask(3, addingGroup());

    assertThat(client.errorsOf(2, offsetCommit(7))).containsOnly(Errors.NONE);
  }

  /**
   * It names its software only on its first connection, and these requests' client ID is "test".
   */
  @Test
  void kafkaPythonsOffsetsGetNoErrorAfterAnAbortWhateverItsClientId() {
    new Client(client.node).introduce("kafka-python", "2.3.0");
    client = new Client(client.node);
    addPartition(3);
    end(3, false);

    client.ask(3, addingGroup());

    assertThat(client.errorsOf(2, offsetCommit(7)))
        .as("its first offsets")
        .containsOnly(Errors.NONE);
  }

  /** Its request then has the version of kafkajs's, which asks for no versions either. */
  @Test
  void kafkaPythonsOffsetsGetNoErrorAfterAnAbortThoughItIsSetToAnOldVersion() {
    addPartition(1);
    end(1, false);

    client.ask(1, addingGroup());

    assertThat(client.errorsOf(1, offsetCommit(7)))
        .as("its first offsets")
        .containsOnly(Errors.NONE);
  }

  /** Java 2.1 gives no name either, but asks for versions on each connection. */
  @Test
  void anotherClientsLateOffsetsStayOutThoughTheyHaveKafkaPythonsVersion() {
    var late = new Client(client.node);
    late.ask(2, new ApiVersionsRequestData());
    client.ask(1, addingGroup());
    end(1, false);
    client.ask(1, addingGroup());

    late.ask(2, offsetCommit(7));
    end(1, true);

    assertThat(fetchOffset(true).committedOffset()).isEqualTo(-1);
  }

  @Test
  void aRetryThatIsHeldUpAcrossASecondAbortStaysOutOfTheNextTransaction() {
    var cut = new Client(cluster.leaderOf(ORDERS));
    cluster.runFor(seconds(1));
    for (int aborts = 0; aborts < 2; aborts++) {
      addPartition(3);
      end(3, false);
      addPartition(3);

      assertThat(cut.errorsOf(11, request("aborted").setTransactionalId("a")))
          .containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    }
  }

  @Test
  void aRetryIsAdmittedHoweverManyWritesWereRefusedBehindIt() {
    addPartition(3);
    end(3, false);
    cluster.runFor(seconds(1));
    addPartition(3);
    for (sequence = 0; sequence < 300; sequence++) {
      assertThat(produce(11, "wide")).containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    }

    sequence = 0;
    assertThat(produce(11, "wide")).containsOnly(Errors.NONE);
  }

  @Test
  void twoLateCommitsOnOneConnectionDoNotEndTheNextTransaction() {
    var late = new Client(cluster.node(1));
    commitOneAndWriteTwo();

    late.sendCommits(2);

    assertThat(committedValues()).contains("one").doesNotContain("two");
  }

  @Test
  void twoLateCommitsOnALateConnectionDoNotEndTheNextTransaction() {
    commitOneAndWriteTwo();
    cluster.runFor(seconds(1));

    var late = new Client(cluster.node(1));
    late.sendCommits(2);

    assertThat(committedValues()).as("a late connection").doesNotContain("two");
  }

  @Test
  void aProducerIsNotFencedByAnInitThatAProxyDeliversLate() {
    var late = new Client(cluster.node(1));
    var current = new Client(cluster.node(coordinator()));
    var init =
        new InitProducerIdRequestData().setTransactionalId("a").setTransactionTimeoutMs(60_000);
    cluster.runFor(millis(100));
    producer.setProducerEpoch(
        ((InitProducerIdResponseData) current.ask(5, init).data()).producerEpoch());

    late.ask(5, init);

    assertThat(current.errorsOf(5, ending(true))).as("after a late init").containsOnly(Errors.NONE);
    assertThat(late.errorsOf(5, init)).as("a living client's retry").containsOnly(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafkajs", "kafka-python-producer-1"})
  void aProducerIsNotFencedByAnInitThatAProxyDeliversOnANewConnection(String clientId) {
    Client current = takeOverAndWait();
    var late = new EmbeddedChannel();
    current.listener.serve(late);

    assertThat(errorsOfInit(current, late, clientId))
        .containsOnly(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    assertThat(current.errorsOf(5, ending(true))).as("after a late init").containsOnly(Errors.NONE);
    assertThat(errorsOfInit(current, late, clientId))
        .as("a living client's retry")
        .containsOnly(Errors.NONE);
  }

  @Test
  void aProducerIsNotFencedByALateInitWhateverItsClientId() {
    Client current = takeOverAndWait();
    var late = new EmbeddedChannel();
    current.listener.serve(late);

    errorsOfInit(current, late, "depot");

    assertThat(current.errorsOf(5, ending(true))).as("after a late init").containsOnly(Errors.NONE);
  }

  @Test
  @KnownBug(id = "UB3", failsWith = "after two late inits")
  void aProducerIsNotFencedByTwoLateInitsInARow() {
    Client current = takeOverAndWait();
    for (int copy = 0; copy < 2; copy++) {
      var late = new EmbeddedChannel();
      current.listener.serve(late);
      errorsOfInit(current, late, "depot");
    }

    assertThat(current.errorsOf(5, ending(true)))
        .as("after two late inits")
        .containsOnly(Errors.NONE);
  }

  /** sarama before 1.46 has no handshake by default, and closes its connection at each error. */
  @Test
  void aClientThatRetriesOnlyOnNewConnectionsTakesItsIdOver() {
    Client current = takeOverAndWait();
    var errors = new ArrayList<Errors>();

    while (errors.size() < 5 && !errors.contains(Errors.NONE)) {
      var connection = new EmbeddedChannel();
      current.listener.serve(connection);
      errors.addAll(errorsOfInit(current, connection, "sarama"));
      connection.close();
    }

    assertThat(errors).containsExactly(Errors.COORDINATOR_NOT_AVAILABLE, Errors.NONE);
  }

  private Client takeOverAndWait() {
    var current = new Client(cluster.node(coordinator()));
    producer.setProducerEpoch(
        ((InitProducerIdResponseData) current.ask(5, takingOver()).data()).producerEpoch());
    cluster.runFor(seconds(2));
    return current;
  }

  private static InitProducerIdRequestData takingOver() {
    return new InitProducerIdRequestData().setTransactionalId("a").setTransactionTimeoutMs(60_000);
  }

  private static Set<Errors> errorsOfInit(Client at, EmbeddedChannel connection, String clientId) {
    return SimKafka.ask(at.node, connection, (short) 1, clientId, takingOver())
        .errorCounts()
        .keySet();
  }

  @Test
  void oneLateCommitOnALateConnectionDoesNotEndTheNextTransaction() {
    commitOneAndWriteTwo();
    cluster.runFor(millis(300));

    new Client(client.node).sendCommits(1);

    assertThat(committedValues()).contains("one").doesNotContain("two");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProducerIsNotFencedByAnInitThatItGaveUp(boolean isOnItsWay) {
    var first = new Client(cluster.node(coordinator() % 3 + 1));
    var second = new Client(cluster.node(coordinator()));
    var init =
        new InitProducerIdRequestData().setTransactionalId("a").setTransactionTimeoutMs(60_000);
    sendAndGiveUp(first, 5, init, isOnItsWay);

    producer.setProducerEpoch(
        ((InitProducerIdResponseData) second.ask(5, init).data()).producerEpoch());
    cluster.network().heal();
    cluster.runFor(seconds(10));

    assertThat(second.errorsOf(5, ending(true))).containsOnly(Errors.NONE);
  }

  @Test
  void aRequestToJoinThatWasGivenUpBeginsNoTransactionThatWouldTimeOut() {
    var first = new Client(cluster.node(coordinator() % 3 + 1));
    var join = addingGroup();
    sendAndGiveUp(first, 3, join, false);

    cluster.network().heal();
    cluster.runFor(seconds(70));

    assertThat(addPartition(3)).containsOnly(Errors.NONE);
  }

  /** The request is then between the nodes, or else waits in its node for a way to be sent. */
  private void sendAndGiveUp(Client from, int version, ApiMessage request, boolean isOnItsWay) {
    from.node.host().isolate();
    if (!isOnItsWay) {
      from.node.host().resetConnections();
    }
    SimKafka.send(from.node, from.channel, (short) version, request);
    cluster.runFor(millis(20));
    var _ = from.channel.close();
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.0.2, UNKNOWN_PRODUCER_ID",
    "confluent-kafka-python, 1.7.0-rdkafka-2.0.2, UNKNOWN_PRODUCER_ID",
    "billing, 1.7.0-rdkafka-2.0.2, UNKNOWN_PRODUCER_ID",
    "billing, 2.1.0-rdkafka-1.9.2, INVALID_TXN_STATE",
    "librdkafka, 1.9.2, INVALID_TXN_STATE",
    "node-rdkafka, 2.14.0-librdkafka-1.9.2, INVALID_TXN_STATE",
    "other, 2.0.2, INVALID_TXN_STATE"
  })
  void anAbortBehindACommitIsGrantedOnlyIfItCannotMeanThatTransaction(
      String software, String version, Errors answer) {
    client.introduce(software, version);
    addPartition(3);
    produce(11, "one");
    end(1, true);

    assertThat(end(1, false)).containsOnly(answer);

    addPartition(3);
    produce(11, "two");
    assertThat(end(1, true)).containsOnly(Errors.NONE);
    assertThat(committedValues()).contains("one", "two");
  }

  /** kafkajs looks up its coordinator before each commit. */
  @Test
  void theOlderProtocolCommitsAtOnceOnAConnectionThatIsNewerThanTheTransaction() {
    assertThat(commitOnANewConnection()).containsOnly(Errors.NONE);
  }

  @Test
  void aClientThatAsksItsCoordinatorCommitsAtOnceOnANewerConnection() {
    SimNode coordinator = cluster.node(coordinator());
    commitOneAndWriteTwo();
    cluster.runFor(millis(300));
    var renewed = new Client(coordinator);

    assertThat(renewed.findCoordinator()).isEqualTo(coordinator.id());
    assertThat(renewed.errorsOf(1, ending(true))).containsOnly(Errors.NONE);
  }

  private Set<Errors> commitOnANewConnection() {
    commitOneAndWriteTwo();
    cluster.runFor(millis(300));

    List<Client> renewed = cluster.nodes().stream().map(Client::new).toList();
    int named = renewed.getFirst().findCoordinator();
    return renewed.get(named - 1).errorsOf(1, ending(true));
  }

  /**
   * The node stops by the steps of {@code ControlledShutdown}, between the lookup and the commit.
   */
  @Test
  void aStoppingNodeDoesNotDrawACommitToAConnectionThatItCloses() {
    List<Client> all = cluster.nodes().stream().map(Client::new).toList();
    client = all.get(coordinator() - 1);
    Client stopping = all.get(client.node.id() % 3);
    commitOneAndWriteTwo();
    var core = stopping.node.core();
    var handedOff = new AtomicBoolean();
    stopping.node.loop().execute(() -> core.replicaManager().leave(() -> handedOff.set(true)));
    cluster.await("the hand-off", handedOff::get);
    cluster.runFor(millis(990));

    int named = stopping.findCoordinator();
    stopping.node.loop().execute(() -> core.stop(stopping.listener::dismissClients));
    cluster.await("the stop", () -> !stopping.channel.isOpen());
    Client chosen = all.get((named < 0 ? client.findCoordinator() : named) - 1);

    assertThat(chosen.channel.isOpen()).as("the connection for the commit is open").isTrue();
    assertThat(chosen.errorsOf(1, ending(true))).containsOnly(Errors.NONE);
  }

  @Test
  void aClientThatLooksUpItsMovedCoordinatorCommitsAtOnceOnAnOldConnection() {
    List<Client> idle = cluster.nodes().stream().map(Client::new).toList();
    commitOneAndWriteTwo();
    int former = coordinator();
    cluster.node(former).crash();
    cluster.runFor(seconds(5));

    int named = idle.get(former % 3).findCoordinator();

    assertThat(idle.get(named - 1).errorsOf(1, ending(true))).containsOnly(Errors.NONE);
  }

  @Test
  void aCommitGetsNoErrorWhileMostDisksAreFrozenForTenSeconds() {
    commitOneAndWriteTwo();
    cluster.followersOf(ORDERS).forEach(node -> node.disk().freeze());
    cluster.after(seconds(10), () -> cluster.nodes().forEach(node -> node.disk().thaw()));

    assertThat(end(1, true)).containsOnly(Errors.NONE);
  }

  @Test
  void aRequestToJoinGetsNoErrorWhileMostDisksAreFrozenForTenSeconds() {
    cluster.followersOf(ORDERS).forEach(node -> node.disk().freeze());
    cluster.after(seconds(10), () -> cluster.nodes().forEach(node -> node.disk().thaw()));

    assertThat(addPartition(1)).containsOnly(Errors.NONE);
  }

  /** kafkajs waits that long, and never asks again. */
  @Test
  void aCommitIsAnsweredWithinThirtySecondsThoughAParticipantIsDown() {
    cluster.withTopics(List.of(new Command.NewTopic("side", 1, 1, TopicSettings.DEFAULT)));
    assertThat(addPartition(3, "side")).containsOnly(Errors.NONE);
    SimNode down = cluster.leaderOf("side");
    down.crash();
    cluster.runFor(seconds(3));
    var other = new Client(cluster.node(down.id() % 3 + 1));

    long askedNanos = cluster.nanos();

    assertThat(other.errorsOf(1, ending(true))).containsOnly(Errors.NONE);
    assertThat(cluster.nanos() - askedNanos).isLessThan(seconds(30));
  }

  private int coordinator() {
    var request = new FindCoordinatorRequestData().setKeyType((byte) 1).setKey("a");
    return ((FindCoordinatorResponseData) client.ask(3, request).data()).nodeId();
  }

  @Test
  void everyNodeSendsKafkajsToOneNodeToBeginATransactionAndToCommitOffsets() {
    var named = new HashSet<Integer>();
    for (SimNode node : cluster.nodes()) {
      var asker = new Client(node);
      for (String group : List.of("a", "b", "c", "d")) {
        var request = new FindCoordinatorRequestData().setKey(group);
        named.add(((FindCoordinatorResponseData) asker.ask(2, request).data()).nodeId());
      }
      named.add(asker.findCoordinator());
      var metadata = asker.ask(6, new MetadataRequestData().setTopics(null)).data();
      named.add(
          ((MetadataResponseData) metadata)
              .topics()
              .find(ORDERS)
              .partitions()
              .getFirst()
              .leaderId());
    }

    assertThat(named).hasSize(1);
  }

  private void commitOneAndWriteTwo() {
    addPartition(3);
    produce(11, "one");
    end(3, true);
    addPartition(3);
    produce(11, "two");
  }

  private List<String> committedValues() {
    return KafkaRequests.values(client.fetch(IsolationLevel.READ_COMMITTED).records());
  }

  @Test
  void twoLateCopiesOfABatchOnOneConnectionStayOutOfTheNextTransaction() {
    var late = new Client(cluster.leaderOf(ORDERS));
    addPartition(3);
    end(3, false);
    addPartition(3);
    late.ask(11, request("aborted").setTransactionalId("a"));
    late.ask(11, request("aborted").setTransactionalId("a"));
    sequence++;
    produce(11, "own");
    end(3, true);

    assertThat(committedValues()).as("two late copies").doesNotContain("aborted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateBatchOfTheOlderProtocolIsNotCommittedBeforeOrBehindTheNextOnesOwn(boolean isFirst) {
    addPartition(3);
    end(3, false);
    addPartition(3);
    var late = new Client(cluster.followersOf(ORDERS).getFirst());
    for (Client each : isFirst ? List.of(late, client) : List.of(client, late)) {
      each.ask(7, request(each.equals(late) ? "aborted" : "own").setTransactionalId("a"));
      sequence++;
    }

    assertThat(end(3, true)).containsOnly(Errors.UNKNOWN_PRODUCER_ID);
    end(3, false);
    assertThat(committedValues()).as("a late batch").doesNotContain("aborted");
  }

  /** It cannot be told to repeat a batch, so this has the bytes of "send, abort, send, commit". */
  @Test
  @KnownBug(id = "TX4", failsWith = "a late batch")
  void aLateBatchOfAnOlderLibrdkafkaStaysOutOfATransactionThatWritesNothingThere() {
    var late = new Client(cluster.followersOf(ORDERS).getFirst());
    List.of(client, late).forEach(each -> each.introduce("librdkafka", "1.9.2"));
    addPartition(0);
    end(1, false);
    addPartition(0);
    late.ask(7, request("aborted").setTransactionalId("a"));
    end(1, true);

    assertThat(committedValues()).as("a late batch").doesNotContain("aborted");
  }

  @Test
  void aLateBatchOfTheOlderProtocolStaysOutOfATransactionThatWritesNothingThere() {
    addPartition(3);
    ProduceRequestData late = request("aborted").setTransactionalId("a");
    end(3, false);
    addPartition(3);
    new Client(cluster.followersOf(ORDERS).getFirst()).ask(11, late);
    end(3, true);

    assertThat(KafkaRequests.values(client.fetch(IsolationLevel.READ_COMMITTED).records()))
        .as("a late batch")
        .doesNotContain("aborted");
  }

  /** Its client has missed the first answer, and reports only the second. */
  @ParameterizedTest
  @CsvSource({"11, false", "12, false", "12, true"})
  void aStoredMessagesRetryIsNotRefusedAsFenced(int version, boolean throughFollower) {
    addPartition(3);
    produce(version, "first");
    client.ask(version, request("payment").setTransactionalId("a"));
    init(60_000);
    cluster.runFor(seconds(1));
    Client via = throughFollower ? new Client(cluster.followersOf(ORDERS).getFirst()) : client;

    var retry =
        (ProduceResponseData) via.ask(version, request("payment").setTransactionalId("a")).data();

    assertThat(retry.responses().iterator().next().partitionResponses())
        .extracting(each -> Errors.forCode(each.errorCode()) + " at " + each.baseOffset())
        .containsExactly("NONE at 1");
    assertThat(produce(version, "another")).containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(end(3, true)).containsOnly(Errors.PRODUCER_FENCED);
    assertThat(committedValues()).doesNotContain("first", "payment");
  }

  @Test
  @KnownBug(id = "J24", failsWith = "the retry of a stored message")
  void aStoredMessagesRetryIsNotRefusedAsFencedThoughMuchWithLaterTimesPrecedesIt() {
    for (int i = 0; i < 20; i++) {
      produce(12, "x".repeat(900_000));
    }
    client.ask(12, request("payment").setTransactionalId("a"));
    init(60_000);

    assertThat(produce(12, "payment"))
        .as("the retry of a stored message")
        .containsOnly(Errors.NONE);
  }

  @Test
  void aFencedProducerGetsTheErrorThatItsVersionKnows() {
    init(60_000);

    assertThat(produce(12, "zombie")).containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(commitOffset(1)).containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(addPartition(0)).containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(addPartition(3)).containsOnly(Errors.PRODUCER_FENCED);
    assertThat(end(1, true)).containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(end(5, true)).containsOnly(Errors.PRODUCER_FENCED);
  }

  @Test
  void anOffsetIsUnstableUntilItsTransactionEnds() {
    commitOffset(7);
    assertThat(fetchOffset(true).errorCode()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT.code());
    assertThat(fetchOffset(false).committedOffset()).isEqualTo(-1);
    end(5, true);
    commitOffset(8);
    end(5, false);

    assertThat(fetchOffset(true).committedOffset()).isEqualTo(7);
  }

  @Test
  void theOffsetsOfAMemberThatIsNotInItsGroupAreRefused() {
    var request = offsetCommit(7).setMemberId("gone").setGenerationIdOrMemberEpoch(3);

    assertThat(client.errorsOf(5, request)).containsOnly(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void aTransactionNeedsTheRightsToItsIdItsTopicsAndItsGroups() {
    forbidden.add("a");
    assertThat(init(60_000).errorCode())
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
    assertThat(produce(12, "denied")).containsOnly(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    assertThat(client.errorsOf(12, request("unnamed")))
        .containsOnly(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    forbidden.clear();
    forbidden.add(ORDERS);
    assertThat(produce(12, "denied")).containsOnly(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(addPartition(3)).containsOnly(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(commitOffset(1)).containsOnly(Errors.TOPIC_AUTHORIZATION_FAILED);
    forbidden.add("readers");
    assertThat(commitOffset(1)).containsOnly(Errors.GROUP_AUTHORIZATION_FAILED);
    end(5, true);

    forbidden.clear();
    assertThat(listOffset(-1, IsolationLevel.READ_UNCOMMITTED)).as("not even a marker").isZero();
  }

  @Test
  void aRuleByKeyLetsAProducerAddItsStream() {
    forbidden.add(ORDERS);
    hasRuleByKey = true;

    assertThat(addPartition(3)).containsOnly(Errors.NONE);
  }

  @Test
  void aBatchCannotJoinTheTransactionOfAnotherId() {
    client.ask(
        5, new InitProducerIdRequestData().setTransactionalId("b").setTransactionTimeoutMs(1));

    assertThat(client.errorsOf(12, request("forged").setTransactionalId("b")))
        .containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(listOffset(-1, IsolationLevel.READ_UNCOMMITTED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, Transactions.MAX_TIMEOUT_MILLIS + 1})
  void aTimeoutOutOfRangeIsRefused(int timeoutMillis) {
    assertThat(init(timeoutMillis).errorCode())
        .isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT.code());
  }

  @Test
  void theStatusNamesALastingTransactionAndTheCommandThatEndsIt() {
    produce(12, "open");
    cluster.runFor(seconds(20));

    assertThat(
            cluster.nodes().stream()
                .flatMap(
                    node ->
                        Notice.of(
                            nodes.on(node).lasting(), node.metadata(), node.loop().wallMillis())
                            .stream())
                .map(Notice::text))
        .singleElement()
        .asString()
        .startsWith("transaction 'a' has held back the readers of orders for 20 s")
        .endsWith("forceTerminateTransaction --transactionalId 'a')");
  }

  @Test
  void aListByPatternHasOnlyTheIdsThatMatch() {
    List.of("billing-1", "billing-2", "other").forEach(id -> init(id, 60_000));

    assertThat(listAtEachNode("billing-.*").flatMap(list -> list.transactionStates().stream()))
        .extracting(state -> state.transactionalId())
        .containsOnly("billing-1", "billing-2");
  }

  @Test
  void aPatternThatOverflowsTheMatchersStackStopsNoNode() {
    assertThat(listAtEachNode("(" + "()".repeat(35) + "){255}"))
        .allMatch(list -> list.transactionStates().isEmpty());

    assertThat(produce(12, "afterwards")).containsOnly(Errors.NONE);
  }

  @Test
  void aPatternThatWouldTakeTooLongToMatchIsRefused() {
    IntStream.range(0, 600).forEach(i -> init(i + "x".repeat(990), 60_000));

    assertThat(listAtEachNode("y(?:" + ".*".repeat(20) + "){255}"))
        .anyMatch(list -> list.errorCode() == Errors.INVALID_REGULAR_EXPRESSION.code());
  }

  private Stream<ListTransactionsResponseData> listAtEachNode(String pattern) {
    var request = new ListTransactionsRequestData().setTransactionalIdPattern(pattern);
    return cluster.nodes().stream()
        .map(node -> (ListTransactionsResponseData) new Client(node).ask(2, request).data());
  }

  private InitProducerIdResponseData init(int timeoutMillis) {
    return init("a", timeoutMillis);
  }

  private InitProducerIdResponseData init(String id, int timeoutMillis) {
    return (InitProducerIdResponseData)
        client
            .ask(
                5,
                new InitProducerIdRequestData()
                    .setTransactionalId(id)
                    .setTransactionTimeoutMs(timeoutMillis))
            .data();
  }

  private ProduceRequestData request(String text) {
    return KafkaRequests.produce(
        ORDERS,
        SimBatches.transactional(
            producer.producerId(), producer.producerEpoch(), sequence, 5, text));
  }

  private static ProduceRequestData withFirstNumber(String text) {
    var batch = KafkaRequests.batch(text).putLong(43, 7).putShort(51, (short) 0).putInt(53, 0);
    return KafkaRequests.produce(ORDERS, resealed(batch));
  }

  private Set<Errors> produce(int version, String text) {
    Set<Errors> errors = client.errorsOf(version, request(text).setTransactionalId("a"));
    sequence += errors.contains(Errors.NONE) ? 1 : 0;
    return errors;
  }

  private Set<Errors> addPartition(int version) {
    return addPartition(version, ORDERS);
  }

  private Set<Errors> addPartition(int version, String topic) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId("a")
            .setV3AndBelowProducerId(producer.producerId())
            .setV3AndBelowProducerEpoch(producer.producerEpoch());
    request
        .v3AndBelowTopics()
        .add(new AddPartitionsToTxnTopic().setName(topic).setPartitions(List.of(0)));
    return client.errorsOf(version, request);
  }

  private AddOffsetsToTxnRequestData addingGroup() {
    return new AddOffsetsToTxnRequestData()
        .setTransactionalId("a")
        .setGroupId("readers")
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.producerEpoch());
  }

  private EndTxnRequestData ending(boolean commits) {
    return new EndTxnRequestData()
        .setTransactionalId("a")
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.producerEpoch())
        .setCommitted(commits);
  }

  private Set<Errors> end(int version, boolean commits) {
    var response = (EndTxnResponseData) client.ask(version, ending(commits)).data();
    if (response.producerEpoch() > 0) {
      producer.setProducerEpoch(response.producerEpoch());
      sequence = 0;
    }
    cluster.runFor(millis(100));
    return Set.of(Errors.forCode(response.errorCode()));
  }

  private TxnOffsetCommitRequestData offsetCommit(long offset) {
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(ORDERS)
            .setPartitions(
                List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
    return new TxnOffsetCommitRequestData()
        .setTransactionalId("a")
        .setGroupId("readers")
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.producerEpoch())
        .setTopics(List.of(topic));
  }

  private Set<Errors> commitOffset(long offset) {
    return client.errorsOf(5, offsetCommit(offset));
  }

  private OffsetFetchResponsePartitions fetchOffset(boolean stable) {
    var topic = new OffsetFetchRequestTopics().setName(ORDERS).setPartitionIndexes(List.of(0));
    var group = new OffsetFetchRequestGroup().setGroupId("readers").setTopics(List.of(topic));
    var response =
        (OffsetFetchResponseData)
            client
                .ask(
                    9,
                    new OffsetFetchRequestData().setGroups(List.of(group)).setRequireStable(stable))
                .data();
    return response.groups().getFirst().topics().getFirst().partitions().getFirst();
  }

  private long listOffset(long time, IsolationLevel level) {
    var response =
        (ListOffsetsResponseData)
            client
                .ask(7, KafkaRequests.listOffsets(ORDERS, time).setIsolationLevel(level.id()))
                .data();
    return response.topics().getFirst().partitions().getFirst().offset();
  }

  private final class Client implements KafkaAuthorizer {
    private final SimNode node;
    private final KafkaListener listener;
    private final EmbeddedChannel channel = new EmbeddedChannel();

    Client(SimNode node) {
      this.node = node;
      listener = SimKafka.listenerOn(node, 48 << 20, settings);
      Groups groups = nodes.groupsOn(node);
      GroupApis.register(
          listener,
          node.loop(),
          groups,
          nodes.on(node),
          node.core().cluster(),
          listener.metadataWaiters(),
          listener.routing());
      listener.serveTransactions(node.loop(), nodes.on(node), groups, Runnable::run);
      listener.authorizeWith(this);
      listener.serve(channel);
      for (byte type = 0; type < 2; type++) {
        ask(3, new FindCoordinatorRequestData().setKeyType(type).setKey("a"));
      }
    }

    void introduce(String software, String version) {
      ask(
          3,
          new ApiVersionsRequestData()
              .setClientSoftwareName(software)
              .setClientSoftwareVersion(version));
    }

    /** Each follows the answer to the one before, unless the node closes the connection. */
    void sendCommits(int copies) {
      for (int i = 0; i < copies && channel.isOpen(); i++) {
        SimKafka.send(node, channel, (short) 3, ending(true));
        cluster.runFor(millis(300));
      }
    }

    int findCoordinator() {
      var request = new FindCoordinatorRequestData().setKeyType((byte) 1).setKey("a");
      return ((FindCoordinatorResponseData) ask(2, request).data()).nodeId();
    }

    PartitionData fetch(IsolationLevel level) {
      var request =
          KafkaRequests.fetch(ORDERS, 0).setRackId(node.rack()).setIsolationLevel(level.id());
      return ((FetchResponseData) ask(12, request).data())
          .responses()
          .getFirst()
          .partitions()
          .getFirst();
    }

    Set<Errors> errorsOf(int version, ApiMessage request) {
      return ask(version, request).errorCounts().keySet();
    }

    AbstractResponse ask(int version, ApiMessage request) {
      return SimKafka.ask(node, channel, (short) version, request);
    }

    @Override
    public boolean admits(ClientContext from, ApiKeys api, int frameBytes) {
      return true;
    }

    @Override
    public boolean allows(
        ClientContext from, AclOperation operation, ResourceType type, String name) {
      return !forbidden.contains(name);
    }

    @Override
    public Rights rightsOf(ClientContext from) {
      return new Rights() {
        @Override
        public boolean allow(AclOperation operation, ResourceType type, String name) {
          return allows(from, operation, type, name);
        }

        @Override
        public boolean allowSomeKey(AclOperation operation, String stream) {
          return hasRuleByKey || allow(operation, ResourceType.TOPIC, stream);
        }
      };
    }
  }
}
