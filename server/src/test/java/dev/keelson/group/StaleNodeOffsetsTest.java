package dev.keelson.group;

import static dev.keelson.group.GroupCluster.GROUP;
import static dev.keelson.group.GroupCluster.TOPIC;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.door.FrontDoor;
import dev.keelson.group.state.TopicIds;
import dev.keelson.http.SimHttp;
import dev.keelson.kafka.KafkaListener;
import dev.keelson.kafka.SimKafka;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.Partitions;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.socket.ClientProbe;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Requests about offsets that wait, or reach a node that is behind. Nodes 4 to 6 hold the groups.
 */
class StaleNodeOffsetsTest {
  private static final Set<Errors> ASK_AGAIN = Set.of(Errors.COORDINATOR_LOAD_IN_PROGRESS);

  private final GroupCluster rig = new GroupCluster(withGroupsApart());
  private final Simulation cluster = rig.cluster;
  private final List<SimNode> holders = cluster.nodes().subList(3, 6);
  private final Set<String> forbidden = new HashSet<>();

  private static Simulation withGroupsApart() {
    Simulation cluster = Simulation.ofNodes(6);
    var settings = new TopicSettings(-1, -1, Partitions.MAX_BATCH_BYTES, true);
    var placement = Collections.nCopies(8, List.of(4, 5, 6));
    return cluster.withTopics(List.of(new NewTopic(Topic.GROUPS, 8, 3, settings, placement)));
  }

  private final class Client {
    private final SimNode node;
    private final EmbeddedChannel channel = new EmbeddedChannel();

    Client(SimNode node) {
      this.node = node;
      var core = node.core();
      var listener =
          new KafkaListener(
              node.loop(),
              core.partitions(),
              core.cluster(),
              new FrontDoor(
                  node.loop(), core.partitions(), core.cluster(), Runnable::run, Runnable::run),
              BrokerSettings.DEFAULT,
              new DataFolder("/data", 0, () -> 0, done -> done.accept(List.of())),
              48 << 20,
              MemoryAccount.unlimited(),
              MemoryAccount.unlimited(),
              Runnable::run,
              List.of());
      SimKafka.serveGroups(listener, node, node.loop(), rig.groupsOn(node));
      listener.authorizeWith(
          new KafkaAuthorizer() {
            @Override
            public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
              return true;
            }

            @Override
            public boolean allows(
                ClientContext client, AclOperation operation, ResourceType type, String name) {
              return !forbidden.contains(name);
            }
          });
      channel.attr(ClientProbe.ROUND_TRIP_NANOS).set(millis(50));
      listener.serve(channel);
    }

    /** What it returns waits for the answer, and gives the errors in it. */
    Supplier<Set<Errors>> send(int version, ApiMessage request) {
      var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", 1);
      ByteBuffer body =
          RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
      ByteBuf sent = Unpooled.buffer().writeInt(body.remaining()).writeBytes(body);
      node.loop().execute(() -> channel.writeInbound(sent));
      return () -> {
        cluster.await("an answer", () -> !channel.outboundMessages().isEmpty());
        ByteBuf frame = channel.readOutbound();
        var response =
            AbstractResponse.parseResponse(frame.skipBytes(Integer.BYTES).nioBuffer(), header);
        var errors = new HashSet<>(response.errorCounts().keySet());
        frame.release();
        errors.remove(Errors.NONE);
        return errors;
      };
    }
  }

  private static OffsetCommitRequestData commit(String name, Uuid id) {
    var topic = new OffsetCommitRequestTopic().setName(name).setTopicId(id);
    topic.partitions().add(new OffsetCommitRequestPartition().setCommittedOffset(7));
    return new OffsetCommitRequestData().setGroupId(GROUP).setTopics(List.of(topic));
  }

  private static OffsetFetchRequestData fetch(Uuid id) {
    var topic = new OffsetFetchRequestTopics().setTopicId(id).setPartitionIndexes(List.of(0));
    var group = new OffsetFetchRequestGroup().setGroupId(GROUP).setTopics(List.of(topic));
    return new OffsetFetchRequestData().setGroups(List.of(group));
  }

  private static OffsetDeleteRequestData delete(String name) {
    var request = new OffsetDeleteRequestData().setGroupId(GROUP);
    var topic = new OffsetDeleteRequestTopic().setName(name);
    request.topics().add(topic.setPartitions(List.of(new OffsetDeleteRequestPartition())));
    return request;
  }

  private Uuid createOnTheControllersNodes(String name) {
    var topic = new NewTopic(name, 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)));
    cluster.submit(cluster.node(1), new Command.CreateTopics(List.of(topic)));
    return TopicIds.idOf(requireNonNull(cluster.node(1).metadata().topic(name)));
  }

  private long committed() {
    return rig.await(rig.consumer().fetch(0));
  }

  @Test
  void topicIsDeniedOnlyWithTheControllersWord() {
    var client = new Client(rig.coordinator());
    cluster.cutOff(holders);
    cluster.runFor(seconds(3));
    Uuid id = createOnTheControllersNodes("new");

    assertThat(client.send(9, commit(TOPIC, Uuid.ZERO_UUID)).get()).isEmpty();
    assertThat(client.send(9, commit("new", id)).get()).isEqualTo(ASK_AGAIN);
    assertThat(client.send(10, commit("new", id)).get()).isEqualTo(ASK_AGAIN);
    assertThat(client.send(10, fetch(id)).get()).isEqualTo(ASK_AGAIN);
    assertThat(client.send(0, delete("new")).get()).isEqualTo(ASK_AGAIN);

    cluster.network().heal();
    cluster.runFor(seconds(30));
    Uuid none = new Uuid(7, 7);
    assertThat(client.send(10, commit("new", id)).get()).isEmpty();
    assertThat(client.send(9, commit("typo", none)).get())
        .containsExactly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(client.send(10, commit("typo", none)).get())
        .containsExactly(Errors.UNKNOWN_TOPIC_ID);
    assertThat(client.send(10, fetch(none)).get()).containsExactly(Errors.UNKNOWN_TOPIC_ID);
    assertThat(client.send(0, delete("typo")).get())
        .containsExactly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void resetDeniesAStreamOnlyWithTheControllersWord() {
    Simulation other = withGroupsApart();
    var operator = new SimHttp(other).connect(other.node(4));
    other.cutOff(other.nodes().subList(3, 6));
    other.runFor(seconds(3));
    var topic = new NewTopic("new", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)));
    other.submit(other.node(1), new Command.CreateTopics(List.of(topic)));

    var answer =
        operator.call("POST /v1/groups/dispatch/reset", "{\"offset\":0,\"stream\":\"new\"}");

    assertThat(answer.status()).isEqualTo(503);
  }

  @Test
  void commitByIdThatWaitsForACoordinatorDoesNotReachANamesake() {
    cluster.submit(
        cluster.node(1),
        new Command.DeleteTopics(List.of(TopicIds.inMetadata(rig.topicId(TOPIC)))));
    Uuid old = createOnTheControllersNodes(TOPIC);
    SimNode forwarder = cluster.node(3);
    var client = new Client(forwarder);
    cluster.runFor(seconds(1));
    holders.forEach(forwarder::cutFrom);
    holders.forEach(SimNode::pause);
    var answer = client.send(10, commit(TOPIC, old));
    cluster.runFor(millis(200));
    holders.forEach(SimNode::resume);

    cluster.submit(cluster.node(1), new Command.DeleteTopics(List.of(TopicIds.inMetadata(old))));
    assertThat(createOnTheControllersNodes(TOPIC)).isNotEqualTo(old);
    cluster.network().heal();

    assertThat(answer.get()).isNotEmpty();
    assertThat(committed()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(strings = {GROUP, TOPIC})
  void commitThatWaitsForACoordinatorIsAuthorizedAgain(String revoked) {
    var client = new Client(cluster.node(1));
    holders.forEach(SimNode::pause);
    var answer = client.send(9, commit(TOPIC, Uuid.ZERO_UUID));
    cluster.runFor(millis(500));

    forbidden.add(revoked);
    holders.forEach(SimNode::resume);

    assertThat(answer.get()).isNotEmpty();
    assertThat(committed()).isEqualTo(-1);
  }

  @Test
  void offsetsAreWithheldFromAUserWhoLostTheRightWhileTheyCame() {
    var client = new Client(cluster.node(1));
    assertThat(client.send(10, fetch(rig.topicId(TOPIC))).get()).isEmpty();
    holders.forEach(SimNode::pause);
    var answer = client.send(10, fetch(rig.topicId(TOPIC)));
    cluster.runFor(millis(5));

    forbidden.add(GROUP);
    holders.forEach(SimNode::resume);

    assertThat(answer.get()).containsExactly(Errors.NOT_COORDINATOR);
  }

  /** Its last answer comes before a commit of 42 on another connection. */
  private Client idleWhileAnotherCommits(String software) {
    var client = new Client(rig.coordinator());
    var hello = new ApiVersionsRequestData().setClientSoftwareVersion("1");
    assertThat(client.send(3, hello.setClientSoftwareName(software)).get()).isEmpty();
    cluster.runFor(millis(10));
    rig.await(rig.consumer().commit(42));
    cluster.runFor(seconds(2));
    return client;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeThatMayBeOlderThanAnotherConnectionsCommitMustBeAskedForAgain(boolean deletes) {
    Client client = idleWhileAnotherCommits("apache-kafka-java");
    ApiMessage change = deletes ? delete(TOPIC) : commit(TOPIC, Uuid.ZERO_UUID);

    assertThat(client.send(deletes ? 0 : 9, change).get()).isEqualTo(ASK_AGAIN);
    assertThat(committed()).isEqualTo(42);
    cluster.runFor(seconds(2));

    assertThat(client.send(deletes ? 0 : 9, change).get()).isEmpty();
    assertThat(committed()).isEqualTo(deletes ? -1 : 7);
  }

  @Test
  void adminClientThatDoesNotRetryCanRewindAtItsFirstAttempt() {
    Client client = idleWhileAnotherCommits("librdkafka");

    assertThat(client.send(9, commit(TOPIC, Uuid.ZERO_UUID)).get()).isEmpty();
    assertThat(committed()).isEqualTo(7);
  }

  @Test
  void adminClientThatDoesNotRetryCanDeleteAtItsFirstAttempt() {
    assertThat(idleWhileAnotherCommits("librdkafka").send(0, delete(TOPIC)).get()).isEmpty();
    assertThat(committed()).isEqualTo(-1);
  }

  @Test
  void commitWaitsForTheEndOfItsConnectionThatMayBeARoundTripBehind() {
    var client = new Client(rig.coordinator());
    var _ = client.send(9, commit(TOPIC, Uuid.ZERO_UUID));
    cluster.runFor(millis(50));

    client.node.loop().execute(client.channel::close);
    cluster.runFor(seconds(1));

    assertThat(committed()).isEqualTo(-1);
  }
}
