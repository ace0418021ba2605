package dev.keelson.group;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.group.state.Caller;
import dev.keelson.group.state.TopicIds;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Three simulated nodes, the topic "scans", and the partition that holds the group "dispatch". */
final class GroupCluster {
  static final String GROUP = "dispatch";
  static final String TOPIC = "scans";
  static final int PARTITIONS = 4;

  /** What a node with the least memory has. */
  static final long STATE_BYTES = (256 << 20) / 10;

  final Simulation cluster;
  final long partitionId;
  private final Map<Integer, Groups> groupsByNode = new HashMap<>();

  /** What nodes that start from now on have. */
  long stateBytes = STATE_BYTES;

  GroupCluster() {
    this(1);
  }

  GroupCluster(long seed) {
    this(Simulation.setup(3).seed(seed).start());
  }

  GroupCluster(Simulation cluster) {
    this(cluster, false);
  }

  private GroupCluster(Simulation cluster, boolean hasItsTopics) {
    this.cluster = cluster;
    cluster.onEachProcess(
        node ->
            groupsByNode.put(node.id(), SimGroups.on(node, MemoryAccount.unlimited(), stateBytes)));
    if (!hasItsTopics) {
      createTopic();
      findCoordinator();
    }
    partitionId = groupsOn(cluster.node(1)).partitionOf(GROUP);
  }

  /** For a cluster in which the test has placed both topics itself. */
  static GroupCluster withItsTopics(Simulation cluster) {
    return new GroupCluster(cluster, true);
  }

  /** Does at each node what a client does first on a new connection. */
  void findCoordinator() {
    for (SimNode node : cluster.nodes()) {
      var prepared = new CompletableFuture<Boolean>();
      node.loop().execute(() -> groupsOn(node).prepare(() -> prepared.complete(true)));
      await(prepared);
    }
  }

  /** Time that passes for the groups alone. */
  void skip(Duration duration) {
    groupsByNode.values().stream()
        .flatMap(groups -> groups.clocks().stream())
        .forEach(clock -> clock.advance(duration.toNanos()));
  }

  /** The machines' clocks jump, though no time has passed. */
  void jumpMonotonicClocks(Duration duration) {
    cluster.nodes().forEach(node -> node.loop().jumpMonotonicClock(duration.toNanos()));
  }

  void createTopic() {
    cluster.withTopics(List.of(new NewTopic(TOPIC, PARTITIONS, 3, TopicSettings.DEFAULT)));
  }

  Uuid topicId(String name) {
    return TopicIds.idOf(Objects.requireNonNull(cluster.metadata().topic(name)));
  }

  SimNode coordinator() {
    return cluster.leaderOf(partitionId);
  }

  List<SimNode> otherNodes() {
    SimNode coordinator = coordinator();
    return cluster.nodes().stream().filter(node -> !node.equals(coordinator)).toList();
  }

  /** A consumer that is connected to the present coordinator. */
  ScriptedConsumer consumer() {
    return new ScriptedConsumer(this, coordinator());
  }

  /** Has the readers join together, and sync. */
  void form(ScriptedConsumer... consumers) {
    List.of(consumers).stream().map(ScriptedConsumer::join).toList().forEach(this::await);
    List.of(consumers).stream().map(ScriptedConsumer::sync).toList().forEach(this::await);
  }

  DescribedGroup describe() {
    var request = new DescribeGroupsRequestData().setGroups(List.of(GROUP));
    return await(call(coordinator(), request, 5, GroupCluster::undescribed)).groups().getFirst();
  }

  /** Never completes if the node's process ends first. */
  <R extends ApiMessage> CompletableFuture<R> call(
      SimNode via, ApiMessage request, int version, Function<Errors, R> failure) {
    return call(via, "", request, version, failure);
  }

  <R extends ApiMessage> CompletableFuture<R> call(
      SimNode via, String user, ApiMessage request, int version, Function<Errors, R> failure) {
    return call(via, user, Requester.NONE, request, version, failure);
  }

  <R extends ApiMessage> CompletableFuture<R> call(
      SimNode via,
      String user,
      Requester requester,
      ApiMessage request,
      int version,
      Function<Errors, R> failure) {
    var answer = new CompletableFuture<R>();
    Groups groups = groupsOn(via);
    var caller = new Caller("reader", "/10.0.0.1", user);
    GroupReply<R> reply = GroupReply.to(answer::complete, failure);
    via.loop()
        .execute(() -> groups.call(GROUP, caller, requester, request, (short) version, reply));
    return answer;
  }

  <T> T await(CompletableFuture<T> answer) {
    cluster.await("an answer", answer::isDone);
    return answer.join();
  }

  private static DescribeGroupsResponseData undescribed(Errors error) {
    throw new AssertionError("refused with " + error);
  }

  Groups groupsOn(SimNode node) {
    return Objects.requireNonNull(groupsByNode.get(node.id()));
  }
}
