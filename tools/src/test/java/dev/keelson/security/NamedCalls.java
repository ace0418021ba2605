package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.security.client.ClientAccess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

/**
 * Each call under a name of the caller's choosing. One that can wait, or make a node hold
 * something, is sound enough to get that far, and concerns the one stream that exists.
 */
record NamedCalls(ClientAccess access, Uuid streamId) {
  static final String STREAM = "wide";
  static final int PARTITIONS = 200;
  private static final int WAIT_MILLIS = 30_000;

  private static final Map<String, String> QUERIES =
      Map.of(
          "POST /v1/streams/{name}/messages", "?key=%s",
          "POST /v1/streams/{name}/batches", "?partition=0",
          "GET /v1/streams/{name}/messages", "?partition=1&from=end&wait=30",
          "GET /v1/streams/{name}/latest", "?key=%s",
          "GET /v1/streams/{name}/history", "?key=%s&from=end&wait=30",
          "POST /v1/streams/{name}/take", "?group=%s&wait=30");

  ApiMessage kafka(ApiKeys api, int version, String name) {
    return switch (api) {
      case PRODUCE -> GuardedRequests.produce(STREAM, streamId, Utils.abs(name.hashCode()));
      case FETCH -> waitingFetch();
      case CREATE_TOPICS -> creation(name, 1);
      case INIT_PRODUCER_ID -> transactionalId(name);
      case OFFSET_COMMIT -> offsets(name, 1);
      case JOIN_GROUP -> join(name);
      case CONSUMER_GROUP_HEARTBEAT ->
          new ConsumerGroupHeartbeatRequestData()
              .setGroupId(name)
              .setMemberId(name)
              .setRebalanceTimeoutMs(WAIT_MILLIS)
              .setSubscribedTopicNames(List.of(STREAM))
              .setTopicPartitions(List.of());
      case SHARE_GROUP_HEARTBEAT ->
          new ShareGroupHeartbeatRequestData()
              .setGroupId(name)
              .setMemberId(name)
              .setSubscribedTopicNames(List.of(STREAM));
      case SHARE_FETCH -> waitingTake(name);
      case API_VERSIONS ->
          new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion("1");
      case SASL_HANDSHAKE -> new SaslHandshakeRequestData().setMechanism(ClientAccess.MECHANISM);
      case SASL_AUTHENTICATE ->
          new SaslAuthenticateRequestData().setAuthBytes(name.getBytes(UTF_8));
      case DESCRIBE_CLUSTER -> new DescribeClusterRequestData();
      case LIST_GROUPS -> new ListGroupsRequestData();
      case LIST_TRANSACTIONS -> new ListTransactionsRequestData();
      default -> GuardedRequests.about(name, Uuid.randomUuid(), api, version);
    };
  }

  static CreateTopicsRequestData creation(String name, int partitions) {
    var topic = new CreateTopicsRequestData.CreatableTopic().setName(name);
    var request = new CreateTopicsRequestData().setTimeoutMs(WAIT_MILLIS);
    request.topics().add(topic.setNumPartitions(partitions).setReplicationFactor((short) -1));
    return request;
  }

  /** It is remembered in every partition. */
  ProduceRequestData newProducer(long id) {
    ProduceRequestData request = GuardedRequests.produce(STREAM, streamId, id);
    var partitions = request.topicData().iterator().next().partitionData();
    for (int index = 1; index < PARTITIONS; index++) {
      var records = ((MemoryRecords) partitions.getFirst().records()).buffer();
      partitions.add(
          new ProduceRequestData.PartitionProduceData()
              .setIndex(index)
              .setRecords(MemoryRecords.readableRecords(records)));
    }
    return request;
  }

  private static InitProducerIdRequestData transactionalId(String name) {
    return new InitProducerIdRequestData()
        .setTransactionalId(name)
        .setTransactionTimeoutMs(WAIT_MILLIS);
  }

  OffsetCommitRequestData offsets(String group, int partitions) {
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(STREAM).setTopicId(streamId);
    for (int partition = 0; partition < partitions; partition++) {
      var offset = new OffsetCommitRequestData.OffsetCommitRequestPartition();
      topic
          .partitions()
          .add(offset.setPartitionIndex(partition).setCommittedMetadata("m".repeat(4_000)));
    }
    return new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(topic));
  }

  private FetchRequestData waitingFetch() {
    var topic = new FetchRequestData.FetchTopic().setTopic(STREAM).setTopicId(streamId);
    IntStream.range(0, PARTITIONS)
        .mapToObj(each -> new FetchRequestData.FetchPartition().setPartition(each))
        .forEach(each -> topic.partitions().add(each.setPartitionMaxBytes(1 << 20)));
    return new FetchRequestData()
        .setSessionEpoch(0)
        .setMinBytes(8 << 20)
        .setMaxWaitMs(WAIT_MILLIS)
        .setTopics(List.of(topic));
  }

  private ShareFetchRequestData waitingTake(String name) {
    var topic = new ShareFetchRequestData.FetchTopic().setTopicId(streamId);
    IntStream.range(0, PARTITIONS)
        .mapToObj(each -> new ShareFetchRequestData.FetchPartition().setPartitionIndex(each))
        .forEach(each -> topic.partitions().add(each));
    var request = new ShareFetchRequestData().setGroupId(name).setMemberId(name).setMinBytes(1);
    request.topics().add(topic);
    return request.setMaxWaitMs(WAIT_MILLIS).setMaxRecords(10).setBatchSize(10);
  }

  private static JoinGroupRequestData join(String name) {
    var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of(STREAM)));
    var protocol = new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range");
    var request = new JoinGroupRequestData().setGroupId(name).setGroupInstanceId(name);
    request.protocols().add(protocol.setMetadata(Utils.toArray(subscription)));
    return request
        .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
        .setSessionTimeoutMs(WAIT_MILLIS)
        .setRebalanceTimeoutMs(WAIT_MILLIS);
  }

  /** No node has the id that this gives, so none is drained or given up. */
  byte[] http(String route, String name) {
    String line =
        QUERIES.containsKey(route)
            ? route.replace("{name}", STREAM) + QUERIES.get(route).formatted(name)
            : route.replace("nodes/{id}", "nodes/99").replaceAll("\\{\\w+}", name);
    String body =
        route.endsWith("/batches")
            ? "{\"messages\":[{\"value\":\"" + name + "\"}]}"
            : route.startsWith("P") && !route.endsWith("/take") ? "{}" : "";
    String credentials = access.user() + ":" + access.password();
    return String.join(
            "\r\n",
            line + " HTTP/1.1",
            "Host: localhost",
            "Authorization: Basic "
                + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)),
            route.startsWith("DELETE") ? "If-Match: *" : "Content-Type: application/json",
            "Content-Length: " + body.length(),
            "",
            body)
        .getBytes(UTF_8);
  }

  /** A type that only servers send is a bare header, at which a node must close. */
  byte[] mqtt(MqttMessageType type, String name) {
    int id = 1 + Utils.abs(name.hashCode()) % 65_535;
    return switch (type) {
      case CONNECT ->
          encode(
              MqttMessageBuilders.connect()
                  .clientId(name)
                  .cleanSession(false)
                  .hasUser(true)
                  .username(access.user())
                  .hasPassword(true)
                  .password(access.password().getBytes(UTF_8))
                  .willFlag(true)
                  .willTopic(STREAM + "/" + name)
                  .willMessage(new byte[100])
                  .build());
      case PUBLISH -> retained(name, MqttQoS.EXACTLY_ONCE, id, 100);
      case SUBSCRIBE ->
          encode(
              MqttMessageBuilders.subscribe()
                  .messageId(id)
                  .addSubscription(MqttQoS.AT_LEAST_ONCE, STREAM + "/+/" + name)
                  .addSubscription(MqttQoS.AT_LEAST_ONCE, "$share/" + name + "/" + STREAM + "/#")
                  .build());
      case UNSUBSCRIBE ->
          encode(MqttMessageBuilders.unsubscribe().messageId(id).addTopicFilter(name).build());
      case PUBACK, PUBREC, PUBREL, PUBCOMP -> {
        MqttQoS qos = type == MqttMessageType.PUBREL ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE;
        var header = new MqttFixedHeader(type, false, qos, false, 0);
        yield encode(new MqttMessage(header, MqttMessageIdVariableHeader.from(id)));
      }
      case PINGREQ, DISCONNECT, AUTH, CONNACK, SUBACK, UNSUBACK, PINGRESP ->
          new byte[] {(byte) (type.value() << 4), 0};
    };
  }

  static byte[] retained(String key, MqttQoS qos, int id, int bytes) {
    return encode(
        MqttMessageBuilders.publish()
            .topicName(STREAM + "/" + key)
            .qos(qos)
            .messageId(id)
            .retained(true)
            .payload(Unpooled.wrappedBuffer(new byte[bytes]))
            .build());
  }

  private static byte[] encode(MqttMessage packet) {
    var channel = new EmbeddedChannel(MqttEncoder.INSTANCE);
    channel.writeOutbound(packet);
    ByteBuf encoded = channel.readOutbound();
    byte[] bytes = ByteBufUtil.getBytes(encoded);
    encoded.release();
    return bytes;
  }
}
