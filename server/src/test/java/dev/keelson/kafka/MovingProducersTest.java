package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.only;
import static dev.keelson.kafka.KafkaRequests.produce;
import static dev.keelson.record.CraftedBatches.resealed;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.kafka.TestKafkaListener.Wire;
import dev.keelson.kafka.network.KafkaConnection;
import dev.keelson.partition.Outcome;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which producers a node sends to the leader after a hand-off, and when. */
class MovingProducersTest {
  private static final String JAVA = "apache-kafka-java";

  private final TestKafkaListener node = new TestKafkaListener();

  @BeforeEach
  void handOff() {
    node.memoryPartitions.savesAtOnce = false;
    for (String topic : List.of("scans", "returns")) {
      MemoryPartitions.Led led = node.lead(topic);
      led.end();
      node.cluster.announce(led.partitionId(), new LeaderAndEpoch(2, 2));
    }
  }

  @Test
  void producerIsForwardedUntilTheHandOffIsOverAndThenToldOfTheLeader() {
    Wire client = forwardedProducer();
    node.runMillis(1_500);
    assertThat(publish(client)).isEqualTo(NONE);
    node.runMillis(500);

    ProduceResponseData response = ask(client, 12, produce("scans", idempotent()));

    assertThat(errorOf(response)).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    assertThat(only(response).currentLeader().leaderEpoch()).isEqualTo(2);
    assertThat(response.nodeEndpoints().find(2).host()).isEqualTo("node2");
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 10, true",
    "kafkajs, 7, true",
    "apache-kafka-java, 9, true",
    "apache-kafka-java, 12, false"
  })
  void producerThatWouldBackOffOrCouldLoseItsOrderIsAlwaysForwarded(
      String software, int version, boolean isIdempotent) {
    Wire client = connect(software);

    for (int second = 0; second < 5; second++) {
      var request = produce("scans", isIdempotent ? idempotent() : batch("a"));
      assertThat(errorOf(ask(client, version, request))).isEqualTo(NONE);
      node.runMillis(1_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sickOrStoppingNodeSendsIdempotentProducersOn(boolean isSick) {
    Wire kafkajs = settledKafkajs();
    becomeUnfit(isSick);

    assertThat(publish(kafkajs, 7)).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    assertThat(publish(node.connect(), 8)).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    assertThat(publish(connect("librdkafka"), 7)).isEqualTo(NOT_LEADER_OR_FOLLOWER);
  }

  /** The rest of such a send may have gone to the next gateway, which a retry would then skip. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kafkajsIsNotSentAwayWhileItsSendMayBeSplitBetweenGateways(boolean isSick) {
    Wire kafkajs = node.connect();
    becomeUnfit(isSick);

    for (int round = 0; round < 2; round++) {
      assertThat(publish(kafkajs, 7))
          .as("soon after it connected, or was sent away")
          .isEqualTo(NONE);
      node.runMillis(10_000);
      assertThat(publish(kafkajs, 7)).isEqualTo(NONE);
      node.runMillis(1_000);
      assertThat(publish(kafkajs, 7)).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    }
  }

  @Test
  void stoppingNodeAwaitsOnlyAKafkajsThatWasConnectingAsItBegan() {
    settledKafkajs();
    long stopNanos = node.loop.nanos();
    connect(JAVA);
    assertThat(node.listener.awaitsPartOfSend(stopNanos)).isFalse();

    Wire kafkajs = node.connect();
    assertThat(node.listener.awaitsPartOfSend(stopNanos)).isTrue();

    kafkajs.hangUp();
    assertThat(node.listener.awaitsPartOfSend(stopNanos)).isFalse();
  }

  @Test
  void kafkajsThatSignedInAtAnUnfitNodeKeepsItsConnectionAndItsPublishWaitsForThePeers() {
    Wire earlier = signedInKafkajs();
    node.runMillis(2_000);
    node.memoryPartitions.sick = true;
    Wire kafkajs = signedInKafkajs();
    node.memoryPartitions.cutOff();
    kafkajs.send(7, produce("scans", idempotent()));
    node.runMillis(3_000);
    assertThat(earlier.isOpen()).isFalse();
    assertThat(node.memoryPartitions.publishes).isEmpty();

    node.memoryPartitions.rejoin();
    node.runMillis(100);
    node.memoryPartitions.publishes.getFirst().done().accept(new Outcome.Saved(0));

    assertThat(errorOf(kafkajs.answer(ProduceResponseData.class))).isEqualTo(NONE);
  }

  @Test
  void kafkajsWhoseSignInEndsAsItsNodeHangsUpKeepsItsConnection() {
    Wire kafkajs = node.connect();
    node.memoryPartitions.cutOff();
    KafkaConnection.clientOn(kafkajs.channel).signIn("shop");

    node.runMillis(1_000);

    assertThat(kafkajs.isOpen()).isTrue();
    assertThat(node.listener.stats().connections()).isOne();
  }

  @Test
  void likelyPartOfASendFailsForGoodIfItsNodeStaysCutOff() {
    node.memoryPartitions.sick = true;
    Wire kafkajs = signedInKafkajs();
    node.memoryPartitions.cutOff();
    kafkajs.send(7, produce("scans", idempotent()));
    node.runMillis(10_500);

    node.memoryPartitions.publishes.getFirst().done().accept(new Outcome.Unknown());

    assertThat(errorOf(kafkajs.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    node.runMillis(500);
    node.memoryPartitions.cutOff();
    node.runMillis(1_000);
    assertThat(kafkajs.isOpen()).isFalse();
  }

  private Wire signedInKafkajs() {
    Wire kafkajs = node.connect();
    KafkaConnection.clientOn(kafkajs.channel).signIn("shop");
    return kafkajs;
  }

  private Wire settledKafkajs() {
    Wire kafkajs = node.connect();
    node.runMillis(11_000);
    return kafkajs;
  }

  private void becomeUnfit(boolean isSick) {
    node.memoryPartitions.sick = isSick;
    if (!isSick) {
      node.listener.redirectProducers();
    }
  }

  /** Its retry would drop this node's share if another node had answered a share of the send. */
  @Test
  void kafkajsLosesNoShareOfASendInANodesLastMoments() {
    node.lead("here");
    Wire kafkajs = node.connect();
    var metadata = KafkaRequests.metadata("scans", "returns", "here");

    var topics = kafkajs.ask(6, metadata, MetadataResponseData.class).topics();

    assertThat(topics.stream().map(topic -> topic.partitions().getFirst().leaderId()).distinct())
        .as("the nodes that a send goes to")
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"here, scans, 2", "scans, here, 0"})
  void stoppingNodeTakesAllOfARequestOfKafkajsOrNone(String first, String second, int taken) {
    node.lead("here");
    Wire kafkajs = settledKafkajs();
    node.listener.redirectProducers();
    ProduceRequestData request = produce(first, idempotent());
    request
        .topicData()
        .add(produce(second, idempotent()).topicData().iterator().next().duplicate());

    kafkajs.send(7, request);

    assertThat(node.memoryPartitions.publishes).hasSize(taken);
  }

  @Test
  void producersAreMovedOneAtATime() {
    List<Wire> clients = Stream.generate(this::forwardedProducer).limit(10).toList();
    node.runMillis(2_000);

    for (int round = 0; round < clients.size(); round++) {
      assertThat(clients.stream().map(this::publish)).containsOnlyOnce(NOT_LEADER_OR_FOLLOWER);
      node.runMillis(5);
    }
    assertThat(clients.stream().map(this::publish)).containsOnly(NONE);
  }

  @Test
  void onlyOneBatchIsRefusedAndThoseBesideAndBehindItAreForwarded() {
    Wire client = forwardedProducer();
    node.runMillis(2_000);
    ProduceRequestData both = produce("scans", idempotent());
    both.topicData()
        .add(produce("returns", idempotent()).topicData().iterator().next().duplicate());

    assertThat(ask(client, 12, both).responses())
        .extracting(topic -> Errors.forCode(topic.partitionResponses().getFirst().errorCode()))
        .containsExactly(NOT_LEADER_OR_FOLLOWER, NONE);
    node.runMillis(20_000);
    assertThat(publish(client)).isEqualTo(NONE);
  }

  @Test
  void producerIsNotSentToALeaderThatIsDown() {
    Wire client = forwardedProducer();
    node.runMillis(2_000);
    node.cluster.down.add(2);

    assertThat(publish(client)).isEqualTo(NONE);
  }

  @Test
  void forwardingOfLongAgoDoesNotHurryTheNextMove() {
    Wire client = forwardedProducer();
    node.runMillis(60_000);

    assertThat(publish(client)).isEqualTo(NONE);
  }

  private Wire forwardedProducer() {
    Wire client = connect(JAVA);
    assertThat(publish(client)).isEqualTo(NONE);
    return client;
  }

  private Wire connect(String software) {
    Wire client = node.connect();
    var hello = new ApiVersionsRequestData().setClientSoftwareName(software);
    client.ask(3, hello, ApiVersionsResponseData.class);
    return client;
  }

  private Errors publish(Wire client) {
    return publish(client, 12);
  }

  private Errors publish(Wire client, int version) {
    return errorOf(ask(client, version, produce("scans", idempotent())));
  }

  /** The leader saves whatever is forwarded. */
  private ProduceResponseData ask(Wire client, int version, ProduceRequestData request) {
    client.send(version, request);
    for (MemoryPartitions.Publish forwarded : node.memoryPartitions.publishes) {
      forwarded.done().accept(new Outcome.Saved(0));
    }
    node.memoryPartitions.publishes.clear();
    return client.answer(ProduceResponseData.class);
  }

  private static ByteBuffer idempotent() {
    return resealed(batch("a").putLong(43, 7).putShort(51, (short) 0).putInt(53, 0));
  }
}
