package dev.keelson.kafka.routing;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Maps a topic and a partition number to the partition's ID, and to the node that should serve it.
 */
public final class Routing {
  /** How long a request waits for a change of leader to end. Elections are quicker than this. */
  public static final long MAX_LEADER_WAIT_NANOS = Nanos.millis(500);

  private static final long TURN_MILLIS = 5_000;

  /** Where a request that only a partition's leader can answer should go. */
  public sealed interface Route {}

  public record Here(LeaderHandle leadership) implements Route {}

  /** To a leader that the client has not heard of. */
  public record Elsewhere(LeaderAndEpoch leader) implements Route {}

  /** Not yet known. {@code error} is for when the client has waited long enough. */
  public record Unsettled(Errors error) implements Route {}

  private final Loop loop;
  private final Partitions partitions;
  private final Cluster cluster;
  private final MetadataWaiters metadataWaiters;
  private final Gateways gateways;

  public Routing(
      Loop loop, Partitions partitions, Cluster cluster, MetadataWaiters metadataWaiters) {
    this.loop = loop;
    this.partitions = partitions;
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
    this.gateways = new Gateways(loop, partitions, cluster);
  }

  public static Uuid idOf(Topic topic) {
    return new Uuid(topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits());
  }

  /** Null for the ID of a request that names its topic. */
  public static @Nullable UUID idIn(Uuid id) {
    return id.equals(Uuid.ZERO_UUID)
        ? null
        : new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  public static @Nullable String rackOf(Node node) {
    return node.rack().isEmpty() ? null : node.rack();
  }

  public String clusterId() {
    return "%016x".formatted(metadata().clusterId());
  }

  public boolean isThisNode(String clusterId, int node) {
    return node == cluster.self() && clusterId.equals(clusterId());
  }

  /** Each live node has a turn. Two have it at once only if their clocks or their views differ. */
  public boolean hasTurn() {
    List<Node> live = liveNodes();
    return live.isEmpty()
        || live.get(Math.floorMod(loop.wallMillis() / TURN_MILLIS, live.size())).id() == self();
  }

  /**
   * The error for a topic that this node's metadata lacks. Unless the controller had confirmed the
   * metadata before the topic was looked up, it may well exist, so the client is told to retry.
   */
  public static Errors unknownTopic(boolean isConfirmed, Uuid id) {
    if (!isConfirmed) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    return id.equals(Uuid.ZERO_UUID) ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.UNKNOWN_TOPIC_ID;
  }

  public static Errors unknownPartition(boolean isConfirmed) {
    return unknownTopic(isConfirmed, Uuid.ZERO_UUID);
  }

  /** See {@link Cluster#confirmMetadata}. */
  public BooleanSupplier confirmMetadata() {
    return cluster.confirmMetadata();
  }

  public @Nullable Topic topic(String name) {
    return metadata().topic(name);
  }

  /** Newer requests give a topic's ID, and older ones its name. */
  public @Nullable Topic topic(@Nullable String name, Uuid id) {
    UUID given = idIn(id);
    return given != null ? metadata().topic(given) : name == null ? null : topic(name);
  }

  public Metadata metadata() {
    return cluster.metadata();
  }

  public List<Node> liveNodes() {
    return metadata().nodes().stream().filter(node -> isUp(node.id())).toList();
  }

  public @Nullable Node node(int id) {
    return metadata().node(id);
  }

  public boolean isUp(int node) {
    return node == cluster.self() || (cluster.isUp(node) && node(node) != null);
  }

  public int self() {
    return cluster.self();
  }

  boolean isInRack(int id, String rack) {
    Node node = rack.isEmpty() ? null : node(id);
    return node != null && node.rack().equals(rack);
  }

  /** A follower that keeps up and has room for readers, or -1. */
  int fitFollowerIn(String rack, long partitionId) {
    Topic topic = metadata().topicOf(partitionId);
    Placement placement = metadata().placement(partitionId);
    if (topic == null || placement == null || topic.settings().compacts()) {
      return -1;
    }
    return placement.replicas().stream()
        .filter(node -> isInRack(node, rack) && isUp(node) && partitions.isFitForReaders(node))
        .filter(node -> !cluster.refusesClients(node) && !placement.joining().contains(node))
        .filter(
            node ->
                !cluster.replicasBehind(partitionId).contains(node) && !placement.hasSpareOn(node))
        .findFirst()
        .orElse(-1);
  }

  public boolean leads(long partitionId) {
    return partitions.leadership(partitionId) != null;
  }

  /** The newest leader known here, which may be down. */
  public @Nullable LeaderAndEpoch leaderOf(long partitionId) {
    LeaderAndEpoch heard = cluster.leaderOf(partitionId);
    LeaderHandle leadership = partitions.leadership(partitionId);
    return leadership != null && (heard == null || leadership.epoch() > heard.epoch())
        ? new LeaderAndEpoch(cluster.self(), leadership.epoch())
        : heard;
  }

  /**
   * The node that a client with {@link Quirk#NEEDS_ONE_LEADER} should use for everything. Only for
   * the control loop.
   */
  public int gatewayFor(Call call) {
    return gateways.choose(call.client().host() + " " + call.clientId(), liveNodes());
  }

  /** A client that knows a leader epoch has been told of the true leaders. */
  public static boolean mayHaveGateway(Call call, int clientEpoch) {
    return clientEpoch < 0 && call.client().has(Quirk.MAY_HAVE_GATEWAY);
  }

  /** Whether the clients whose gateway this is should be sent to look for another. */
  public boolean isUnfitAsGateway() {
    return partitions.isSick() || cluster.fitnessOf(cluster.self()) == Fitness.LEAVING;
  }

  /** Moves a partition's start, here or at the leader. {@code done} is told if that is saved. */
  public void trimBefore(long partitionId, long offset, Consumer<Boolean> done) {
    LeaderHandle leadership = partitions.leadership(partitionId);
    if (leadership != null) {
      leadership.trimBefore(offset, outcome -> done.accept(outcome instanceof Outcome.Saved));
    } else {
      partitions.forwardTrim(partitionId, offset, done);
    }
  }

  /** The leader, if that is another node and worth sending a client to. */
  public @Nullable LeaderAndEpoch otherLeaderOf(long partitionId) {
    LeaderAndEpoch leader = leaderOf(partitionId);
    return leader != null && leader.node() != cluster.self() && isUp(leader.node()) ? leader : null;
  }

  /**
   * Whether the leader known here has probably just gone. A client that is given its name finds
   * that out, and then backs off before it asks again. The client may be asking because it has
   * noticed first.
   */
  public boolean isChangingLeader(long partitionId, long askedAtNanos) {
    LeaderAndEpoch leader = leaderOf(partitionId);
    return leader != null
        && leader.epoch() > 0
        && (leader.node() == cluster.self()
            ? partitions.leadership(partitionId) == null
            : partitions.mayJustHaveFailed(leader.node(), askedAtNanos));
  }

  /**
   * Whether this node should go on forwarding for producers, as the leader has no room for them.
   */
  public boolean standsInForLeader(long partitionId) {
    LeaderAndEpoch leader = otherLeaderOf(partitionId);
    return leader != null && cluster.refusesClients(leader.node()) && !partitions.isSick();
  }

  /** Whether another node leads the partition because the balancing of load has put it there. */
  public boolean hasMovedForTraffic(long partitionId) {
    Placement placement = metadata().placement(partitionId);
    if (placement == null || placement.origin().isEmpty()) {
      return false;
    }
    LeaderAndEpoch leader = otherLeaderOf(partitionId);
    return leader != null && leader.node() == placement.preferredLeader();
  }

  /**
   * Routes a request from a client that knows of {@code clientEpoch}, or -1. An old epoch is no
   * error, since what an earlier leader served is never taken back.
   */
  public Route route(long partitionId, int clientEpoch) {
    LeaderHandle leadership = partitions.leadership(partitionId);
    if (leadership != null && leadership.epoch() >= clientEpoch) {
      return new Here(leadership);
    }
    LeaderAndEpoch leader = otherLeaderOf(partitionId);
    if (leader != null && leader.epoch() > clientEpoch) {
      return new Elsewhere(leader);
    }
    return new Unsettled(
        leadership == null ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.UNKNOWN_LEADER_EPOCH);
  }

  /**
   * A question about one partition that a deposed leader could get wrong.
   *
   * @param clientEpoch the leader epoch that the client knows of, or -1
   */
  public record Question(AclOperation operation, String topic, int partition, int clientEpoch) {}

  /** One try to confirm what a question needs. */
  private interface Attempt<T> {
    void make(long partitionId, Consumer<T> answer, Consumer<Errors> retry);
  }

  /** Calls {@code answer} once a majority has confirmed that this node leads, or {@code refuse}. */
  public void confirmLeader(
      Call call, Question question, Consumer<LeaderHandle> answer, Consumer<Errors> refuse) {
    confirm(
        call,
        question,
        (partitionId, confirmed, retry) -> {
          switch (route(partitionId, question.clientEpoch())) {
            case Elsewhere _ -> refuse.accept(Errors.NOT_LEADER_OR_FOLLOWER);
            case Unsettled(Errors error) -> retry.accept(error);
            case Here(LeaderHandle leadership) -> confirmHere(leadership, confirmed, retry);
          }
        },
        answer,
        refuse);
  }

  /** As {@link #confirmLeader}. But a client with a gateway is answered for any leader. */
  public void confirmReader(
      Call call, Question question, Consumer<PartitionReader> answer, Consumer<Errors> refuse) {
    if (mayHaveGateway(call, question.clientEpoch())) {
      confirm(call, question, this::confirmAnywhere, answer, refuse);
    } else {
      confirmLeader(call, question, leadership -> answer.accept(leadership.reader()), refuse);
    }
  }

  private void confirmAnywhere(
      long partitionId, Consumer<PartitionReader> answer, Consumer<Errors> retry) {
    LeaderHandle leadership = partitions.leadership(partitionId);
    if (leadership != null) {
      confirmHere(leadership, _ -> answer.accept(leadership.reader()), retry);
      return;
    }
    var reader = new ForwardedReader(loop, partitions, partitionId);
    reader.askForEnds(
        isAnswered -> {
          if (isAnswered) {
            answer.accept(reader);
          } else {
            retry.accept(Errors.NOT_LEADER_OR_FOLLOWER);
          }
        });
  }

  private void confirmHere(
      LeaderHandle leadership, Consumer<LeaderHandle> answer, Consumer<Errors> retry) {
    leadership
        .reader()
        .confirm(
            partitions.takeTicket(),
            leads -> {
              if (leads && !leadership.isOver()) {
                answer.accept(leadership);
              } else {
                retry.accept(Errors.NOT_LEADER_OR_FOLLOWER);
              }
            });
  }

  private <T> void confirm(
      Call call,
      Question question,
      Attempt<T> attempt,
      Consumer<T> answer,
      Consumer<Errors> refuse) {
    BooleanSupplier isAllowed =
        () -> call.may(question.operation(), ResourceType.TOPIC, question.topic());
    Consumer<T> ifStillAllowed =
        confirmed -> {
          if (isAllowed.getAsBoolean()) {
            answer.accept(confirmed);
          } else {
            refuse.accept(Errors.TOPIC_AUTHORIZATION_FAILED);
          }
        };
    if (isAllowed.getAsBoolean()) {
      BooleanSupplier confirmation = partitionOf(question) < 0 ? confirmMetadata() : () -> false;
      confirmBy(
          loop.nanos() + MAX_LEADER_WAIT_NANOS,
          confirmation,
          question,
          attempt,
          ifStillAllowed,
          refuse);
    } else {
      refuse.accept(Errors.TOPIC_AUTHORIZATION_FAILED);
    }
  }

  private long partitionOf(Question question) {
    Topic topic = topic(question.topic());
    return topic == null ? -1 : topic.partitionId(question.partition());
  }

  private <T> void confirmBy(
      long deadlineNanos,
      BooleanSupplier confirmation,
      Question question,
      Attempt<T> attempt,
      Consumer<T> answer,
      Consumer<Errors> refuse) {
    Consumer<Errors> retry =
        error -> {
          if (loop.nanos() < deadlineNanos) {
            metadataWaiters.next(
                () -> confirmBy(deadlineNanos, confirmation, question, attempt, answer, refuse));
          } else {
            refuse.accept(error);
          }
        };
    boolean isConfirmed = confirmation.getAsBoolean(); // Before the partition is looked up.
    long partitionId = partitionOf(question);
    if (partitionId < 0) {
      retry.accept(unknownPartition(isConfirmed));
    } else {
      attempt.make(partitionId, answer, retry);
    }
  }
}
