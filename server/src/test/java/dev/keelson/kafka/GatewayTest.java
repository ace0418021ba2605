package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.fetch;
import static dev.keelson.kafka.KafkaRequests.listOffsets;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** kafkajs is told that one node leads every partition. Node 4 holds none of them. */
class GatewayTest {
  private static final int PARTITIONS = 3;

  private final Simulation cluster =
      Simulation.ofNodes(4)
          .withTopics(
              List.of(
                  new NewTopic(
                      "scans",
                      PARTITIONS,
                      3,
                      TopicSettings.DEFAULT,
                      List.of(List.of(1, 2, 3), List.of(2, 3, 1), List.of(3, 1, 2)))));
  private final Map<SimNode, KafkaListener> listeners = new HashMap<>();
  private final Client kafkajs = new Client(4);
  private final long[] offsets = new long[PARTITIONS];

  @Test
  void everyNodeNamesTheSameGatewayAndClientsAreSpread() {
    var gateways = new ArrayList<Integer>();
    for (int i = 0; i < 40; i++) {
      String id = "client-" + i;
      var named = IntStream.rangeClosed(1, 4).mapToObj(node -> new Client(node, id).leaders());
      List<Integer> all = named.flatMap(List::stream).distinct().toList();
      assertThat(all).hasSize(1);
      gateways.addAll(all);
    }
    assertThat(gateways).contains(1, 2, 3, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewayThatStopsOrDiesIsReplacedAtOnce(boolean dies) {
    int gateway = kafkajs.leaders().getFirst();
    var elsewhere = new Client(gateway % 4 + 1);

    if (dies) {
      cluster.node(gateway).crash();
    } else {
      SimNode node = cluster.node(gateway);
      node.loop().execute(() -> node.core().replicaManager().leave(() -> {}));
    }
    cluster.runFor(millis(300));

    assertThat(elsewhere.leaders()).hasSize(1).doesNotContain(gateway);
  }

  /** kafkajs leaves its follower only if the partition's leader is listed as offline. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerIsRecalledWhileAReplicaInARackIsDown(boolean hasRacks) {
    Simulation racked = Simulation.setup(3).racks(hasRacks ? 3 : 0).start().withStream("scans");
    var client = new Client(racked, 3, "test");
    assertThat(client.partitions().getFirst().offlineReplicas()).isEmpty();

    racked.node(1).crash();
    racked.runFor(seconds(10));

    MetadataResponsePartition told = client.partitions().getFirst();
    assertThat(told.offlineReplicas())
        .isEqualTo(hasRacks ? List.of(1, told.leaderId()) : List.of(1));
  }

  @Test
  void stoppingGatewaySendsItsConsumersAway() {
    assertThat(read(100)).isEmpty();
    SimNode node = cluster.node(4);
    node.loop().execute(() -> node.core().replicaManager().leave(() -> {}));
    cluster.runFor(millis(300));

    assertThat(kafkajs.fetchOnce(500))
        .extracting(PartitionData::errorCode)
        .contains(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void otherClientsAreToldOfTheTrueLeadersAndSentThere() {
    var named = new ApiVersionsRequestData().setClientSoftwareName("librdkafka");
    kafkajs.ask(3, named.setClientSoftwareVersion("2.0.2"), new ApiVersionsResponseData());
    var unnamed = new Client(4);
    unnamed.ask(0, new ApiVersionsRequestData(), new ApiVersionsResponseData());

    for (Client client : List.of(kafkajs, unnamed)) {
      assertThat(client.leaders()).containsExactlyInAnyOrder(1, 2, 3);
      assertThat(client.fetchOnce(500))
          .extracting(PartitionData::errorCode)
          .containsOnly(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }
  }

  @Test
  void longPollEndsAsSoonAsAnyLeaderSavesAMessage() {
    assertThat(read(500)).isEmpty();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      kafkajs.send(11, fetch("scans", offsets));
      cluster.runFor(seconds(2));
      assertThat(kafkajs.channel.outboundMessages()).isEmpty();

      publish(partition, "new");
      long savedAtNanos = cluster.nanos();

      assertThat(take(kafkajs.fetched())).containsExactly("new");
      assertThat(cluster.nanos() - savedAtNanos).isLessThan(millis(5));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerReadsOnThroughALeadersFailureWithNoError(boolean isPause) {
    publish(0, "before");
    assertThat(read(500)).containsExactly("before");

    if (isPause) {
      cluster.node(1).pause();
    } else {
      cluster.node(1).crash();
    }
    var seen = new ArrayList<>(read(2_000));
    publish(0, "after");
    publish(1, "beside");
    for (int fetches = 0; fetches < 3 && seen.size() < 2; fetches++) {
      seen.addAll(read(500));
    }

    assertThat(seen).containsExactlyInAnyOrder("after", "beside");
  }

  @Test
  void partitionWithNoLeaderHoldsUpNoOther() {
    cluster.withTopics(
        List.of(new NewTopic("alone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(1)))));
    cluster.node(1).crash();
    cluster.runFor(seconds(5));

    for (int i = 0; i < 20; i++) {
      publish(1, "live");
      var request = fetch("scans", offsets);
      request.topics().addAll(fetch("alone", 0).topics());
      long askedAtNanos = cluster.nanos();
      kafkajs.send(11, request);

      assertThat(take(kafkajs.fetched())).containsExactly("live");
      assertThat(cluster.nanos() - askedAtNanos).isLessThan(millis(i == 0 ? 100 : 10));
    }
  }

  @Test
  void leaderWhoseReadsHangHoldsUpNoOtherLeadersBacklog() {
    var placed = new ArrayList<>(Collections.nCopies(40, List.of(1, 2, 3)));
    placed.addFirst(List.of(2, 3, 1));
    cluster.withTopics(List.of(new NewTopic("old", 41, 3, TopicSettings.DEFAULT, placed)));
    for (int partition = 40; partition >= 0; partition--) {
      for (int i = 0; i < (partition == 0 ? 300 : 5); i++) {
        publish("old", partition, "x".repeat(10_000));
      }
    }
    cluster.runFor(seconds(16));
    cluster.node(1).disk().hangReads();
    long[] read = new long[41];

    long endNanos = cluster.nanos() + millis(1_500); // Before node 1 is found to be slow.
    while (read[0] < 300 && cluster.nanos() < endNanos) {
      kafkajs.send(11, fetch("old", read).setMaxWaitMs(100));
      for (PartitionData part : kafkajs.fetched()) {
        read[part.partitionIndex()] += KafkaRequests.values(part.records()).size();
      }
    }

    assertThat(read[0]).isEqualTo(300);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12, 40})
  void consumerKeepsUpWithFarLeadersBesideItsGatewaysOwnPartition(int oneWayMillis) {
    cluster.network().setLatency(millis(oneWayMillis), 0);
    var near = new Client(1);
    long[] saved = new long[PARTITIONS];
    for (int i = 0; i < 1_000; i++) {
      cluster.after(millis(10L * i), () -> publishToEach(saved));
    }

    for (long endNanos = cluster.nanos() + seconds(10); cluster.nanos() < endNanos; ) {
      take(near.fetchOnce(500));
    }

    assertThat(Arrays.stream(offsets).boxed()).allMatch(read -> read > 650);
  }

  private void publishToEach(long[] sent) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      var request = KafkaRequests.produce("scans", KafkaRequests.batch("" + sent[partition]++));
      request.topicData().iterator().next().partitionData().getFirst().setIndex(partition);
      kafkajs.send(7, request.setAcks((short) 0));
    }
  }

  @Test
  void consumersOfLargeMessagesWaitForABusyLeaderWithNoError() {
    for (int i = 0; i < 6; i++) {
      publish(0, "x".repeat(900_000));
    }
    cluster.node(1).host().setBytesPerSecond(20_000_000);
    List<Client> crowd = IntStream.range(0, 24).mapToObj(_ -> new Client(4)).toList();

    crowd.forEach(each -> each.send(11, fetch("scans", 0).setMaxWaitMs(20_000)));

    for (Client each : crowd) {
      assertThat(each.fetched()).extracting(PartitionData::errorCode).containsOnly((short) 0);
    }
  }

  @Test
  void consumerThatPausesAndResumesShutsNoOtherOut() {
    cluster.withTopics(List.of(new NewTopic("wide", 300, 3, TopicSettings.DEFAULT, List.of())));
    listeners.put(
        cluster.node(4), SimKafka.listenerOn(cluster.node(4), 1 << 20, BrokerSettings.DEFAULT));
    var pausing = new Client(4);

    for (int i = 0; i < 20; i++) {
      pausing.send(11, fetch("wide", new long[300]).setMaxWaitMs(20));
      pausing.fetched();
      pausing.fetchOnce(20);
    }

    assertServesNewConsumer();
  }

  @Test
  void consumersThatComeAndGoShutNoOtherOut() {
    cluster.withTopics(List.of(new NewTopic("wide", 300, 3, TopicSettings.DEFAULT, List.of())));
    listeners.put(
        cluster.node(4), SimKafka.listenerOn(cluster.node(4), 1 << 20, BrokerSettings.DEFAULT));

    for (int i = 0; i < 20; i++) {
      var brief = new Client(4);
      brief.send(11, fetch("wide", new long[300]).setMaxWaitMs(20));
      brief.fetched();
      cluster.node(4).loop().execute(brief.channel::close);
    }

    assertServesNewConsumer();
  }

  private void assertServesNewConsumer() {
    publish("wide", 7, "new");
    var other = new Client(4);
    other.send(11, fetch("wide", new long[8]));
    assertThat(
            other.fetched().stream().flatMap(part -> KafkaRequests.values(part.records()).stream()))
        .containsExactly("new");
  }

  @Test
  void resumedPartitionIsWokenByThePollFromBeforeItsPause() {
    assertThat(read(20)).isEmpty();
    kafkajs.send(11, fetch("scans", 0).setMaxWaitMs(20));
    kafkajs.fetched();
    kafkajs.send(11, fetch("scans", offsets));
    cluster.runFor(seconds(1));

    publish(2, "new");
    long savedAtNanos = cluster.nanos();

    assertThat(take(kafkajs.fetched())).containsExactly("new");
    assertThat(cluster.nanos() - savedAtNanos).isLessThan(millis(10));
  }

  /** Java 2.3 has kafkajs's handshake and version, and discards a first answer that lacks any. */
  @Test
  void fetchThatOpensASessionIsToldOfEveryPartition() {
    kafkajs.ask(2, new ApiVersionsRequestData(), new ApiVersionsResponseData());

    for (int i = 0; i < 3; i++) {
      kafkajs.send(11, fetch("scans", offsets).setMaxWaitMs(100).setSessionEpoch(0));
      assertThat(kafkajs.fetched()).hasSize(PARTITIONS);
    }
  }

  @Test
  void highWatermarkCoversWhatWasSavedAfterAnEarlierLongPollEnded() {
    assertThat(read(100)).isEmpty();
    publish(0, "a");
    publish(0, "b");
    cluster.runFor(millis(10));

    assertThat(kafkajs.fetchOnce(500))
        .filteredOn(part -> part.partitionIndex() == 0)
        .extracting(PartitionData::highWatermark)
        .containsExactly(2L);
  }

  @Test
  void sendThatKafkajsHasEmptiedByMistakeFails() {
    var empty = new ProduceRequestData().setAcks((short) -1);

    assertThat(KafkaRequests.errorOf(kafkajs.ask(7, empty, new ProduceResponseData())))
        .isEqualTo(Errors.INVALID_REQUEST);
    assertThat(kafkajs.ask(8, empty, new ProduceResponseData()).responses()).isEmpty();
  }

  @Test
  void offsetsAreListedAndRecordsDeletedThroughTheGateway() {
    List.of("a", "b", "c").forEach(value -> publish(0, value));
    var partition = new DeleteRecordsPartition().setOffset(2);
    var topic = new DeleteRecordsTopic().setName("scans").setPartitions(List.of(partition));

    var deleted =
        kafkajs.ask(
            1,
            new DeleteRecordsRequestData().setTopics(List.of(topic)).setTimeoutMs(5_000),
            new DeleteRecordsResponseData());

    assertThat(deleted.topics().find("scans").partitions().find(0).lowWatermark()).isEqualTo(2);
    assertThat(List.of(offsetAt(-2), offsetAt(-1), offsetAt(1_000), offsetAt(1_001)))
        .containsExactly(2L, 3L, 2L, -1L);
    assertThat(kafkajs.fetchOnce(500))
        .extracting(PartitionData::errorCode)
        .contains(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  /** The client learns its gateway on one connection, and may send any version on another. */
  @ParameterizedTest
  @CsvSource({"PRODUCE, 3, 13", "FETCH, 4, 18", "LIST_OFFSETS, 1, 11", "DELETE_RECORDS, 0, 2"})
  void gatewayServesEveryVersionForEveryPartition(ApiKeys api, int oldest, int newest) {
    int gateway = kafkajs.leaders().getFirst();
    var offered = kafkajs.ask(2, new ApiVersionsRequestData(), new ApiVersionsResponseData());
    assertThat(offered.apiKeys().find(api.id).maxVersion()).isEqualTo((short) newest);
    IntStream.range(0, PARTITIONS).forEach(partition -> publish(partition, "a"));
    SimNode node = cluster.node(gateway);

    for (int version = oldest; version <= newest; version++) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        var connection = new Client(gateway).channel;
        var answer = SimKafka.ask(node, connection, (short) version, about(api, partition));

        assertThat(answer.errorCounts().keySet())
            .as("version %d, partition %d", version, partition)
            .containsOnly(Errors.NONE);
        if (answer.data() instanceof FetchResponseData fetched) {
          assertThat(
                  KafkaRequests.values(
                      fetched.responses().getFirst().partitions().getFirst().records()))
              .containsExactly("a");
        }
      }
    }
  }

  private ApiMessage about(ApiKeys api, int partition) {
    Uuid id = Routing.idOf(requireNonNull(cluster.metadata().topic("scans")));
    if (api == ApiKeys.PRODUCE) {
      var request = KafkaRequests.produce("scans", KafkaRequests.batch("b"));
      request
          .topicData()
          .iterator()
          .next()
          .setTopicId(id)
          .partitionData()
          .getFirst()
          .setIndex(partition);
      return request;
    } else if (api == ApiKeys.FETCH) {
      var request = fetch("scans", 0);
      request.topics().getFirst().setTopicId(id).partitions().getFirst().setPartition(partition);
      return request;
    } else if (api == ApiKeys.LIST_OFFSETS) {
      var request = listOffsets("scans", 1_000);
      request.topics().getFirst().partitions().getFirst().setPartitionIndex(partition);
      return request;
    }
    var asked = new DeleteRecordsPartition().setPartitionIndex(partition).setOffset(1);
    return new DeleteRecordsRequestData()
        .setTopics(
            List.of(new DeleteRecordsTopic().setName("scans").setPartitions(List.of(asked))));
  }

  private long offsetAt(long time) {
    var listed = kafkajs.ask(3, listOffsets("scans", time), new ListOffsetsResponseData());
    var answer = listed.topics().getFirst().partitions().getFirst();
    assertThat(answer.errorCode()).isZero();
    return answer.offset();
  }

  private void publish(int partition, String value) {
    publish("scans", partition, value);
  }

  private void publish(String topic, int partition, String value) {
    var request = KafkaRequests.produce(topic, KafkaRequests.batch(value));
    request.topicData().iterator().next().partitionData().getFirst().setIndex(partition);
    var response = new Client(4).ask(7, request, new ProduceResponseData());
    assertThat(KafkaRequests.errorOf(response)).isEqualTo(Errors.NONE);
  }

  private List<String> read(int waitMillis) {
    return take(kafkajs.fetchOnce(waitMillis));
  }

  private List<String> take(List<PartitionData> parts) {
    var all = new ArrayList<String>();
    for (PartitionData part : parts) {
      assertThat(part.errorCode()).isZero();
      List<String> values = KafkaRequests.values(part.records());
      offsets[part.partitionIndex()] += values.size();
      all.addAll(values);
    }
    return all;
  }

  /** One connection. */
  private final class Client {
    private final Simulation simulation;
    private final SimNode node;
    private final String id;
    private final EmbeddedChannel channel = new EmbeddedChannel();

    Client(int node) {
      this(node, "test");
    }

    Client(int node, String id) {
      this(cluster, node, id);
    }

    Client(Simulation simulation, int nodeId, String id) {
      this.simulation = simulation;
      this.node = simulation.node(nodeId);
      this.id = id;
      listeners.computeIfAbsent(node, SimKafka::listenerOn).serve(channel);
    }

    List<Integer> leaders() {
      return partitions().stream().map(MetadataResponsePartition::leaderId).distinct().toList();
    }

    List<MetadataResponsePartition> partitions() {
      MetadataRequestData request = KafkaRequests.metadata("scans");
      return ask(6, request, new MetadataResponseData()).topics().find("scans").partitions();
    }

    List<PartitionData> fetchOnce(int waitMillis) {
      send(11, fetch("scans", offsets).setMaxWaitMs(waitMillis).setIsolationLevel((byte) 1));
      return fetched();
    }

    List<PartitionData> fetched() {
      return answer(11, new FetchResponseData()).responses().stream()
          .flatMap(topic -> topic.partitions().stream())
          .toList();
    }

    <T extends ApiMessage> T ask(int version, ApiMessage request, T response) {
      send(version, request);
      return answer(version, response);
    }

    void send(int version, ApiMessage request) {
      ByteBuf sent = Unpooled.wrappedBuffer(TestKafkaListener.frame(request, version, 1, id));
      node.loop().execute(() -> channel.writeInbound(sent));
    }

    private <T extends ApiMessage> T answer(int version, T response) {
      simulation.await("an answer", () -> !channel.outboundMessages().isEmpty());
      ByteBuf frame = channel.readOutbound();
      byte[] body = ByteBufUtil.getBytes(frame.skipBytes(2 * Integer.BYTES));
      frame.release();
      response.read(new ByteBufferAccessor(ByteBuffer.wrap(body)), (short) version);
      return response;
    }
  }
}
