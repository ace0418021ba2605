package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.coordinator.CoordinatorHost;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.coordinator.StateTopic;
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
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupStateRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.InitializeShareGroupStateRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The entry point to consumer groups on a node. It accepts requests for any group and forwards them
 * to the group's coordinator, and it runs a coordinator for each partition of the internal topic
 * that this node leads. It belongs to the control loop, and each coordinator to its shard.
 */
public final class Groups {
  /** Created on first use. It has the name that Kafka's tools know, but a format of its own. */
  public static final String TOPIC = Topic.GROUPS;

  /** The state epoch of a queue's start that replaces the one which its coordinator has noted. */
  public static final int MOVED_START = 1;

  private static final Caller NO_CALLER = new Caller("", "");
  private static final short RESET_VERSION = 8;
  private static final int SHORT_ANSWER_BYTES = 8 << 10;
  private static final long READINESS_CHECK_NANOS = Nanos.millis(200);

  /** The topic is not compacted by key: see {@link dev.keelson.group.state.Compaction}. */
  private static final TopicSettings SETTINGS =
      new TopicSettings(-1, -1, Partitions.MAX_BATCH_BYTES, true);

  private static final long LEADERS_SETTLE_NANOS = Nanos.seconds(1);
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.seconds(10);

  /** Longer than clients allow for a rebalance by default. After it, a client joins again. */
  private static final long REBALANCE_TIMEOUT_NANOS = Nanos.seconds(600);

  /** Deletes all of a share group's queues. */
  public interface QueueRemover {
    void removeAll(String group, Caller caller, Requester requester, Consumer<Errors> done);
  }

  private final Loop loop;
  private final Function<Loop, PeerRpc> rpcs;
  private final Cluster cluster;
  private final StateTopic topic;
  private final CoordinatorHost<GroupPartition> coordinators;
  private final long nodeBytes;
  private final Pieces pieces;
  private final MemoryAccount.Share forwarded;
  private final Map<Long, CoordinatorForwarder> forwarders = new HashMap<>();
  private long leadersSettleAtNanos;
  private @Nullable QueueRemover queueRemover;

  /** What {@link Cluster#isReady} last said, for the shards. */
  private volatile boolean isReady;

  /**
   * Starts with no groups.
   *
   * @param stateBytes the heap for members and offsets. See {@link GroupRoom}. Requests in progress
   *     may take about half as much again.
   */
  public Groups(
      Loop loop,
      Function<Loop, PeerRpc> rpcs,
      Partitions partitions,
      Cluster cluster,
      MemoryAccount account,
      long stateBytes,
      ConsumerSettings consumers) {
    this.nodeBytes = stateBytes;
    this.pieces = new Pieces(loop);
    long recordBytes = GroupRoom.basic(stateBytes).recordBytes();
    this.forwarded = GroupRequestBudget.ofNode(account, recordBytes);
    MemoryAccount.Share coordinated = GroupRequestBudget.ofNode(account, recordBytes);
    this.loop = loop;
    this.rpcs = rpcs;
    this.cluster = cluster;
    topic = new StateTopic(cluster, TOPIC, SETTINGS, this::partitionsIfNew);
    coordinators =
        new CoordinatorHost<>(
            loop,
            partitions,
            cluster,
            topic::partitionIds,
            1,
            runtime ->
                new GroupPartition(
                    runtime,
                    stateBytes,
                    this::mayLoadMore,
                    new GroupRequestBudget(coordinated),
                    consumers,
                    () -> cluster.isSyncedWithController() || isReady));
    loop.every(READINESS_CHECK_NANOS, () -> isReady = cluster.isReady());
    cluster.onLeaderChange(this::onLeaderChange);
    cluster.onChange(() -> coordinators.visit(GroupPartition::startRequests));
    loop.loops().shards().forEach(shard -> respondOn(shard, this::serve));
    respondOn(loop.loops().control(), this::passToShard);
  }

  private void respondOn(Loop handler, PeerRpc.Responder<Envelope.Addressed> responder) {
    rpcs.apply(handler)
        .respond(
            Service.GROUPS, bytes -> Envelope.Addressed.decode(bytes, handler.nanos()), responder);
  }

  private int partitionsIfNew() {
    return Math.max(GroupRoom.FEWEST_PARTITIONS, Placer.active(cluster.metadata()).size());
  }

  /** The clocks by which offsets age. */
  Collection<ServiceClock> clocks() {
    return coordinators.clocks();
  }

  /** The heap that the members and offsets of the groups coordinated here take. */
  public long stateBytes() {
    return coordinators.usedBytes();
  }

  /** Transactions have a reserve of an eighth. */
  public SharedRoom room() {
    return coordinators.room(nodeBytes, 9.0 / 8);
  }

  /** The share of its room that is in use in the fullest partition that is coordinated here. */
  public double fullness() {
    return coordinators.fullness();
  }

  /** Whether some groups are not served, because this node has no memory to load them. */
  public boolean waitsForMemory() {
    return !mayLoadMore() && !coordinators.all().allMatch(GroupPartition::isLoaded);
  }

  /** See {@link StateTopic#prepare}. */
  public void prepare(Runnable done) {
    topic.prepare(done);
  }

  /** The group's partition, or -1 before {@link #prepare} has worked. */
  public long partitionOf(String group) {
    return topic.partitionOf(group.hashCode());
  }

  /** Where a group's requests are best sent: to its coordinator, or else here, to be forwarded. */
  public @Nullable Node nodeFor(String group) {
    return topic.nodeFor(partitionOf(group));
  }

  /** The partitions that hold groups. There are none before {@link #prepare} has worked. */
  public List<Long> partitionIds() {
    return topic.partitionIds();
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
      Consumer<GroupReply<R>> attempt =
          done -> send(partitionOf(group), connection, caller, requester, request, version, done);
      attempt.accept(
          request instanceof DeleteGroupsRequestData
              ? removingQueues(group, caller, requester, attempt, reply)
              : reply);
    }
  }

  /** Sets what deletes a share group's queues, which must go before their group does. */
  public void removeQueuesWith(QueueRemover remover) {
    queueRemover = remover;
  }

  private <R extends ApiMessage> GroupReply<R> removingQueues(
      String group,
      Caller caller,
      Requester requester,
      Consumer<GroupReply<R>> deletion,
      GroupReply<R> reply) {
    return new GroupReply<>() {
      private boolean hasRemoved;

      @Override
      public void answer(R response) {
        reply.answer(response);
      }

      @Override
      public void refuse(Errors error) {
        if (error != ShareCoordinator.HAS_QUEUES) {
          reply.refuse(error);
        } else if (hasRemoved || queueRemover == null) {
          reply.refuse(Errors.NON_EMPTY_GROUP); // A worker has opened a queue again.
        } else {
          hasRemoved = true;
          queueRemover.removeAll(group, caller, requester, this::onRemoved);
        }
      }

      private void onRemoved(Errors error) {
        if (error == Errors.NONE) {
          deletion.accept(this);
        } else {
          reply.refuse(error);
        }
      }
    };
  }

  /**
   * Whether the commit is sent in several {@link Pieces}. Its client's next request must then wait
   * for its answer, or it could overtake a piece.
   */
  public static boolean goesInPieces(OffsetCommitRequestData commit) {
    return Pieces.areNeededFor(commit);
  }

  /** For a request that changes nothing, or whose client cannot give it up. */
  public <R extends ApiMessage> void call(
      String group, Caller caller, ApiMessage request, short version, GroupReply<R> reply) {
    call(group, caller, Requester.NONE, request, version, reply);
  }

  /**
   * Call this before preparing a change that takes long. It sends an empty commit, whose answer
   * brings the coordinator's count of {@link LateRequests} to this node. The change is then refused
   * only if another comes in between.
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

  /**
   * Visits, a moment later, each transaction that has offsets in a group that is coordinated here.
   */
  public void forEachOpenTransaction(BiConsumer<String, Transaction> visitor) {
    coordinators.visit(
        each ->
            each.forEachOpenTransaction(
                (group, open) -> loop.execute(() -> visitor.accept(group, open))));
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
    new GroupSurvey(
            coordinators
                .all()
                .filter(GroupPartition::isLoaded)
                .map(GroupPartition::asSource)
                .toList(),
            id -> cluster.metadata().topicOf(id) != null,
            maxSeries,
            loop.loops().replyHere(done))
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
        switch (request) {
          case OffsetCommitRequestData _,
              TxnOffsetCommitRequestData _,
              OffsetFetchRequestData _,
              OffsetDeleteRequestData _,
              InitializeShareGroupStateRequestData _,
              DescribeShareGroupOffsetsRequestData _,
              AlterShareGroupOffsetsRequestData _,
              DeleteShareGroupStateRequestData _,
              DeleteShareGroupOffsetsRequestData _ ->
              true;
          case ConsumerGroupHeartbeatRequestData beat -> beat.subscribedTopicNames() != null;
          case ShareGroupHeartbeatRequestData beat -> beat.subscribedTopicNames() != null;
          default -> false;
        };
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
                    loop,
                    rpcs.apply(loop.loops().control()),
                    cluster,
                    partitionId,
                    new GroupRequestBudget(forwarded)));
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
            && rpcs.apply(loop.loops().current()).queuedBytes(node)
                > GroupRoom.basic(nodeBytes).partitionBytes()
        ? Envelope.refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS)
        : answer;
  }

  /** This node's own requests arrive on the loop that made them. */
  private void passToShard(int from, Envelope.Addressed message, Consumer<ByteBuffer> reply) {
    Consumer<ByteBuffer> back = loop.loops().replyHere(reply);
    loop.loops().shardOf(message.partitionId()).execute(() -> serve(from, message, back));
  }

  /** Runs on the partition's shard. */
  private void serve(int from, Envelope.Addressed message, Consumer<ByteBuffer> reply) {
    Envelope envelope = message.envelope();
    GroupPartition here = coordinators.coordinatorOf(message.partitionId());
    if (envelope == null) {
      reply.accept(
          here == null
              ? ByteBuffer.allocate(0)
              : ByteBuffer.allocate(Long.BYTES).putLong(0, here.id));
    } else if (here != null && here.id == message.coordinator()) {
      here.take(
          from,
          envelope,
          message.sizeBytes(),
          answer -> reply.accept(unlessBacklogged(from, answer)));
    } else {
      reply.accept(Envelope.turnedAway());
    }
  }

  /**
   * After nodes are taken away, a node may lead more groups than fit in its memory. Those that it
   * has yet to load then wait, so that it does not run out of heap.
   */
  private boolean mayLoadMore() {
    return stateBytes() < 2 * nodeBytes;
  }

  private boolean isLedHere(long partitionId) {
    LeaderAndEpoch leader = cluster.leaderOf(partitionId);
    return leader != null && leader.node() == cluster.self();
  }
}
