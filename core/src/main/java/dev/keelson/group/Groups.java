package dev.keelson.group;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command.CreateTopics;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.group.pending.TransactionRequests;
import dev.keelson.group.state.Caller;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupRoom;
import dev.keelson.group.state.GroupSurvey;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The entry point to consumer groups on a node. It accepts requests for any group and forwards them
 * to the group's coordinator, and it runs a coordinator for each partition of the internal topic
 * that this node leads.
 */
public final class Groups {
  /** Created on first use. It has the name that Kafka's tools know, but a format of its own. */
  public static final String TOPIC = Topic.GROUPS;

  private static final Caller NO_CALLER = new Caller("", "");
  private static final short RESET_VERSION = 8;
  private static final int SHORT_ANSWER_BYTES = 8 << 10;
  private static final int MAX_AWAITING_TOPIC = 10_000;
  private static final long LEADERS_SETTLE_NANOS = Nanos.seconds(1);
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.seconds(10);

  /** Longer than clients allow for a rebalance by default. After it, a client joins again. */
  private static final long REBALANCE_TIMEOUT_NANOS = Nanos.seconds(600);

  private final Loop loop;
  private final ServiceClock clock;
  private final Peers peers;
  private final Partitions partitions;
  private final Cluster cluster;
  private final ConsumerSettings consumers;
  private final long nodeBytes;
  private final Pieces pieces;
  private final MemoryAccount.Share forwarded;
  private final MemoryAccount.Share coordinated;
  private final Map<Long, CoordinatorRuntime> runtimes = new TreeMap<>();
  private final Map<Long, CoordinatorForwarder> forwarders = new HashMap<>();
  private final List<Runnable> awaitingTopic = new ArrayList<>();
  private long leadersSettleAtNanos;

  /**
   * Starts with no groups.
   *
   * @param stateBytes the heap for members and offsets. See {@link GroupRoom}. Requests in progress
   *     may take about half as much again.
   */
  public Groups(
      Loop loop,
      Peers peers,
      Partitions partitions,
      Cluster cluster,
      MemoryAccount account,
      long stateBytes,
      ConsumerSettings consumers) {
    this.consumers = consumers;
    this.nodeBytes = stateBytes;
    this.pieces = new Pieces(loop);
    long recordBytes = GroupRoom.basic(stateBytes).recordBytes();
    this.forwarded = GroupRequestBudget.ofNode(account, recordBytes);
    this.coordinated = GroupRequestBudget.ofNode(account, recordBytes);
    this.loop = loop;
    this.clock = new ServiceClock(loop, 0);
    this.peers = peers;
    this.partitions = partitions;
    this.cluster = cluster;
    cluster.onLeaderChange(this::onLeaderChange);
    peers
        .rpc()
        .respond(
            Service.GROUPS,
            bytes -> Envelope.Addressed.decode(bytes, loop.nanos()),
            (from, message, reply) ->
                onRequest(from, message, answer -> reply.accept(unlessBacklogged(from, answer))));
    partitions.onLeadership(this::coordinate);
    cluster.onChange(
        () -> List.copyOf(runtimes.values()).forEach(CoordinatorRuntime::onMetadataChange));
  }

  /** The clock by which offsets age. */
  ServiceClock clock() {
    return clock;
  }

  /** The heap that the members and offsets of the groups coordinated here take. */
  public long stateBytes() {
    return runtimes.values().stream().mapToLong(CoordinatorRuntime::stateBytes).sum();
  }

  /** The share of its room that is in use in the fullest partition that is coordinated here. */
  public double fullness() {
    return runtimes.values().stream().mapToDouble(CoordinatorRuntime::fullness).max().orElse(0);
  }

  /** Whether some groups are not served, because this node has no memory to load them. */
  public boolean waitsForMemory() {
    return !mayLoadMore()
        && runtimes.values().stream().anyMatch(runtime -> runtime.loadedTable() == null);
  }

  /** Creates the topic if need be, and calls back whether or not that worked. */
  public void prepare(Runnable done) {
    if (topic() != null || awaitingTopic.size() >= MAX_AWAITING_TOPIC) {
      done.run();
      return;
    }
    awaitingTopic.add(done);
    if (awaitingTopic.size() == 1) {
      var settings = new TopicSettings(-1, -1, Partitions.MAX_BATCH_BYTES, true);
      long nodes =
          cluster.metadata().nodes().stream()
              .filter(node -> node.state() == Node.State.ACTIVE)
              .count();
      int count = (int) Math.max(GroupRoom.FEWEST_PARTITIONS, nodes);
      var topic = new NewTopic(TOPIC, count, NewTopic.DEFAULT_REPLICAS, settings);
      cluster.submit(
          Actor.KEELSON,
          new CreateTopics(List.of(topic)),
          _ -> {
            List<Runnable> waiting = List.copyOf(awaitingTopic);
            awaitingTopic.clear();
            waiting.forEach(Runnable::run);
          });
    }
  }

  /** The group's partition, or -1 before {@link #prepare} has worked. */
  public long partitionOf(String group) {
    Topic topic = topic();
    return topic == null ? -1 : GroupRoom.partitionOf(group, topic);
  }

  /** Where a group's requests are best sent: to its coordinator, or else here, to be forwarded. */
  public @Nullable Node nodeFor(String group) {
    LeaderAndEpoch leader = cluster.leaderOf(partitionOf(group));
    if (leader == null) {
      return null;
    }
    return cluster.metadata().node(cluster.isUp(leader.node()) ? leader.node() : cluster.self());
  }

  /** The partitions that hold groups. There are none before {@link #prepare} has worked. */
  public List<Long> partitionIds() {
    Topic topic = topic();
    return topic == null ? List.of() : topic.partitionIds();
  }

  /**
   * The partitions whose groups this node lists. A client asks every node, and joins the lists.
   *
   * @param mayOverlap whether the client drops duplicates. Such a client also asks a node that has
   *     refused again, and keeps what the others said before they took that node's partitions. So
   *     each replica's node lists a partition for it, whoever leads.
   */
  public List<Long> listedPartitions(boolean mayOverlap) {
    return partitionIds().stream()
        .filter(id -> isLedHere(id) || (mayOverlap && hasReplicaHere(id)))
        .toList();
  }

  private boolean hasReplicaHere(long partitionId) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement != null && placement.slotOf(cluster.self()) != null;
  }

  /**
   * Whether the nodes' lists add up to all groups. They may not while a partition has no leader
   * that is up, or has just changed leaders, since a client does not ask all nodes in the same
   * instant.
   */
  public boolean isEveryPartitionListed() {
    return loop.nanos() >= leadersSettleAtNanos
        && partitionIds().stream()
            .map(cluster::leaderOf)
            .allMatch(leader -> leader != null && cluster.isUp(leader.node()));
  }

  private void onLeaderChange(long partitionId) {
    LeaderAndEpoch leader = cluster.leaderOf(partitionId);
    if (leader != null && leader.epoch() > 1 && partitionIds().contains(partitionId)) {
      leadersSettleAtNanos = loop.nanos() + LEADERS_SETTLE_NANOS;
    }
  }

  /**
   * Has a group's coordinator carry out a Kafka request, which must name no other group. Calls for
   * one group keep their order, unless one {@link #goesInPieces}. {@code reply} may be called
   * before this returns.
   *
   * @param <R> the class of the request's response
   */
  public <R extends ApiMessage> void call(
      String group,
      Caller caller,
      Requester requester,
      ApiMessage request,
      short version,
      GroupReply<R> reply) {
    if (group.isEmpty() || group.length() > GroupLimits.NAME_CHARS) {
      reply.refuse(Errors.INVALID_GROUP_ID);
    } else {
      int connection =
          requester.equals(Requester.NONE)
              ? cluster.self()
              : (int) (Hash.of(cluster.self(), requester.id()) >>> 33);
      send(partitionOf(group), connection, caller, requester, request, version, reply);
    }
  }

  /** If so, its client's next request must wait for its answer, or could overtake a piece. */
  public static boolean goesInPieces(OffsetCommitRequestData commit) {
    return Pieces.areNeededFor(commit);
  }

  /** For a request that changes nothing, or whose client cannot give it up. */
  public <R extends ApiMessage> void call(
      String group, Caller caller, ApiMessage request, short version, GroupReply<R> reply) {
    call(group, caller, Requester.NONE, request, version, reply);
  }

  /**
   * For a change that takes long to prepare. A commit of nothing finds out how far the group has
   * got, so that the change is refused only if another comes in between.
   */
  public void beginChange(String group, Requester requester) {
    var nothing = new OffsetCommitRequestData().setGroupId(group);
    GroupReply<OffsetCommitResponseData> ignored =
        GroupReply.to(_ -> {}, _ -> new OffsetCommitResponseData());
    call(group, NO_CALLER, requester, nothing, RESET_VERSION, ignored);
  }

  /** Commits or drops a transaction's offsets. {@code done} is told whether that is saved. */
  public void endTransaction(
      String group, Transaction transaction, boolean commits, Consumer<Boolean> done) {
    GroupReply<ApiMessage> reply =
        GroupReply.of(
            _ -> done.accept(true), error -> done.accept(error == Errors.INVALID_GROUP_ID));
    prepare(
        () ->
            call(
                group,
                NO_CALLER,
                TransactionRequests.marker(group, transaction, commits),
                TransactionRequests.VERSION,
                reply));
  }

  /** Visits each transaction that has offsets in a group that is coordinated here. */
  public void forEachOpenTransaction(BiConsumer<String, Transaction> visitor) {
    runtimes.values().stream()
        .map(CoordinatorRuntime::loadedTable)
        .filter(Objects::nonNull)
        .forEach(table -> table.forEachOpenTransaction(visitor));
  }

  /** Commits offsets for an operator, if the group has no members. */
  public void resetOffsets(
      Caller caller,
      Requester requester,
      OffsetCommitRequestData request,
      GroupReply<OffsetCommitResponseData> reply) {
    long partitionId = partitionOf(request.groupId());
    send(partitionId, Envelope.OPERATOR, caller, requester, request, RESET_VERSION, reply);
  }

  /** Copies the sizes and offsets of the groups that are coordinated here, for the metrics. */
  public void survey(int maxSeries, Consumer<GroupSurvey.Result> done) {
    var tables = runtimes.values().stream().map(CoordinatorRuntime::loadedTable);
    new GroupSurvey(
            loop,
            tables.filter(Objects::nonNull).toList(),
            id -> cluster.metadata().topicOf(id) != null,
            maxSeries,
            done)
        .run();
  }

  /** Lists the groups in one partition. */
  public void list(long partitionId, short version, GroupReply<ListGroupsResponseData> reply) {
    var request = new ListGroupsRequestData();
    send(partitionId, cluster.self(), NO_CALLER, Requester.NONE, request, version, reply);
  }

  private <R extends ApiMessage> void send(
      long partitionId,
      int connection,
      Caller caller,
      Requester requester,
      ApiMessage request,
      short version,
      GroupReply<R> reply) {
    @SuppressWarnings("unchecked") // The caller names the class that goes with the API.
    var untyped = (GroupReply<ApiMessage>) reply;
    pieces.send(
        request,
        (piece, after, done) ->
            forward(partitionId, connection, caller, requester, piece, after, version, done),
        untyped);
  }

  private void forward(
      long partitionId,
      int connection,
      Caller caller,
      Requester requester,
      ApiMessage request,
      @Nullable GroupRecordKey after,
      short version,
      GroupReply<ApiMessage> reply) {
    if (partitionId < 0) {
      reply.refuse(Errors.NOT_COORDINATOR);
      return;
    }
    boolean namesTopics =
        request instanceof OffsetCommitRequestData
            || request instanceof TxnOffsetCommitRequestData
            || request instanceof OffsetFetchRequestData
            || request instanceof OffsetDeleteRequestData
            || (request instanceof ConsumerGroupHeartbeatRequestData beat
                && beat.subscribedTopicNames() != null);
    boolean awaitsMembers =
        request instanceof JoinGroupRequestData || request instanceof SyncGroupRequestData;
    long metadataVersion = namesTopics ? cluster.metadata().version() : 0;
    var envelope =
        new Envelope(
            caller,
            connection,
            requester.earliestNanos(),
            requester.ageNanos(loop.nanos()) < Envelope.FRESH_NANOS,
            loop.random().nextLong(),
            metadataVersion,
            0L,
            cluster.self(),
            after,
            version,
            request);
    short apiKey = request.apiKey();
    CoordinatorForwarder forwarder =
        forwarders.computeIfAbsent(
            partitionId,
            _ ->
                new CoordinatorForwarder(
                    loop, peers, cluster, partitionId, new GroupRequestBudget(forwarded)));
    // A client's request may not encode. That fails only the request, since nothing has changed.
    Envelope.Encoded message;
    try {
      message = envelope.encode();
    } catch (RuntimeException _) {
      reply.refuse(Errors.INVALID_REQUEST);
      return;
    }
    loop.runOrFail(
        () ->
            forwarder.send(
                message,
                requester,
                awaitsMembers ? REBALANCE_TIMEOUT_NANOS : REQUEST_TIMEOUT_NANOS,
                bytes -> Envelope.Answer.decode(bytes, apiKey, version),
                answer -> {
                  ApiMessage response = answer.response();
                  if (response != null) {
                    reply.answer(response);
                  } else {
                    reply.refuse(retriableFor(apiKey, answer.error()));
                  }
                }));
  }

  /** Java's consumer fails if a sync is told to wait, so it is told to join again, as in Kafka. */
  private static Errors retriableFor(short apiKey, Errors error) {
    return apiKey == ApiKeys.SYNC_GROUP.id && error == Errors.COORDINATOR_LOAD_IN_PROGRESS
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  /**
   * Replaces a long answer with a refusal while much is already queued for that peer. A short
   * request can have a long answer, so the queue would otherwise have no bound.
   */
  private ByteBuffer unlessBacklogged(int node, ByteBuffer answer) {
    return answer.remaining() > SHORT_ANSWER_BYTES
            && peers.rpc().queuedBytes(node) > GroupRoom.basic(nodeBytes).partitionBytes()
        ? Envelope.refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS)
        : answer;
  }

  private void onRequest(int from, Envelope.Addressed message, Consumer<ByteBuffer> reply) {
    long partitionId = message.partitionId();
    Envelope envelope = message.envelope();
    coordinate(partitions.leadership(partitionId));
    CoordinatorRuntime runtime = runtimes.get(partitionId);
    if (envelope == null) {
      reply.accept(
          runtime == null
              ? ByteBuffer.allocate(0)
              : ByteBuffer.allocate(Long.BYTES).putLong(0, runtime.id));
    } else if (runtime != null && runtime.id == message.coordinator()) {
      runtime.take(from, envelope, message.sizeBytes(), reply);
    } else {
      reply.accept(Envelope.turnedAway());
    }
  }

  /**
   * Starts a coordinator if the partition belongs to the internal topic and has none here. This is
   * also tried on each request, since this node may become the leader before its metadata names the
   * topic.
   */
  private void coordinate(@Nullable LeaderHandle leadership) {
    Topic topic = topic();
    if (leadership == null
        || leadership.isOver()
        || runtimes.containsKey(leadership.partitionId())
        || topic == null
        || !topic.partitionIds().contains(leadership.partitionId())) {
      return;
    }
    var runtime =
        new CoordinatorRuntime(
            loop,
            clock,
            cluster,
            leadership,
            nodeBytes,
            new GroupRequestBudget(coordinated),
            consumers);
    runtimes.put(leadership.partitionId(), runtime);
    leadership.watch(
        () -> {
          if (leadership.isOver() && runtimes.remove(leadership.partitionId(), runtime)) {
            runtime.close();
          }
        });

    runtime.open(partitions, this::mayLoadMore);
  }

  /**
   * A cluster that has shrunk may have more than fits. Its groups then wait, and the node lives.
   */
  private boolean mayLoadMore() {
    return stateBytes() < 2 * nodeBytes;
  }

  private boolean isLedHere(long partitionId) {
    LeaderAndEpoch leader = cluster.leaderOf(partitionId);
    return leader != null && leader.node() == cluster.self();
  }

  private @Nullable Topic topic() {
    Topic topic = cluster.metadata().topic(TOPIC);
    return topic != null && topic.settings().internal() ? topic : null;
  }
}
