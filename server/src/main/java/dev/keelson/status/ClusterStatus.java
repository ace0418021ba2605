package dev.keelson.status;

import static java.util.function.Predicate.not;

import dev.keelson.cluster.FeatureStatus;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.Sickness;
import dev.keelson.schema.Release;
import dev.keelson.status.NodeStatus.Notice;
import dev.keelson.status.streams.ExposedStreams;
import dev.keelson.status.streams.ReplicaTally;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The status of the whole cluster at one moment: the body of {@code GET /v1/status}.
 *
 * @param askedNode the node that gathered this status
 * @param faults whether the asked node was started with {@code --faults}
 * @param archive whether the cluster has one
 * @param controller the node that leads the controller, or null if none that answered does
 * @param events the newest first
 */
public record ClusterStatus(
    Health health,
    String reason,
    int askedNode,
    boolean faults,
    boolean archive,
    @Nullable Integer controller,
    FeatureStatus features,
    PartitionCounts partitions,
    ExposedStreams exposedToNodeLoss,
    Room room,
    Traffic traffic,
    List<NodeView> nodes,
    List<Event> events) {

  private static final int MAX_EVENTS = 300;

  /** What clients can expect. */
  public enum Health {
    /**
     * Every partition has all its voters, and none is behind. A slow disk that keeps up, or that
     * spares have replaced, is still healthy.
     */
    HEALTHY,
    /** Every partition works, but some are slow, or would not outlive another failure. */
    DEGRADED,
    /** Some partitions cannot take messages. */
    UNAVAILABLE,
    /** The node that was asked cannot tell. */
    UNKNOWN
  }

  /**
   * How many partitions are in each kind of trouble. See {@link WaitingPartitions} for {@code
   * slowed} and {@code stuck}, and {@link RackAudit} for {@code misplaced} and {@code
   * exposedToRackLoss}.
   */
  public record PartitionCounts(
      int total,
      int leaderless,
      int underReplicated,
      int slowed,
      int stuck,
      int misplaced,
      int exposedToRackLoss,
      int withSpare) {}

  /**
   * One node's row in the status.
   *
   * @param up whether the node answered, or gossip says that it is running all the same
   * @param disk null if the node did not answer, in which case {@code traffic} is null too
   * @param backlogEntries the committed entries that the node still lacks, as its partitions'
   *     leaders report
   * @param behind this and the next two are a {@link ReplicaTally}
   * @param returning whether it may have given-up messages to return, which may be the only copies
   */
  public record NodeView(
      int id,
      String rack,
      String http,
      Release release,
      Node.State state,
      boolean up,
      int replicas,
      int leads,
      int follows,
      long backlogEntries,
      int behind,
      int replaced,
      int spares,
      boolean returning,
      NodeStatus.@Nullable Disk disk,
      @Nullable Traffic traffic,
      NodeStatus.@Nullable Certificate certificate,
      @Nullable Sickness sickness) {}

  /**
   * The node that gathers the status. {@code whyOutOfTouch} is null if it can judge the cluster.
   */
  record AskedNode(int node, @Nullable String whyOutOfTouch, boolean faults, boolean hasArchive) {}

  static ClusterStatus of(
      AskedNode askedNode,
      FeatureStatus features,
      List<NodeSummary> members,
      List<Votes> votes,
      RackAudit racks,
      ExposedStreams exposed,
      Room room,
      boolean wasRecovered,
      List<NodeReport> reports) {
    int partitions = votes.stream().mapToInt(Votes::partitions).sum();
    var heard = new TreeMap<Integer, NodeStatus>();
    var latencies = new DurationHistogram();
    var waitMillisByNode = new TreeMap<Integer, Long>();
    var backlog = new HashMap<Integer, Long>();
    var tallies = new HashMap<Integer, ReplicaTally>();
    for (NodeReport report : reports) {
      if (heard.putIfAbsent(report.status().node(), report.status()) == null) {
        waitMillisByNode.put(report.status().node(), report.waitMillis());
        latencies.add(report.latencies());
        report
            .status()
            .backlogByFollower()
            .forEach((node, more) -> backlog.merge(node, more, Long::sum));
        report
            .status()
            .replicasByNode()
            .forEach((node, more) -> tallies.merge(node, more, ReplicaTally::plus));
      }
    }
    List<Integer> returning =
        reports.stream()
            .filter(report -> report.notices().stream().anyMatch(Notice::isReturning))
            .map(report -> report.status().node())
            .toList();
    List<NodeView> nodes =
        members.stream()
            .map(
                member ->
                    view(
                        member,
                        heard.get(member.id()),
                        backlog.getOrDefault(member.id(), 0L),
                        tallies.getOrDefault(member.id(), ReplicaTally.NONE),
                        returning.contains(member.id())
                            || (wasRecovered && hasFormerReplicas(member, heard.get(member.id())))))
            .toList();
    Integer controller =
        heard.values().stream()
            .filter(NodeStatus::leadsController)
            .map(NodeStatus::node)
            .findFirst()
            .orElse(null);
    var counts =
        new PartitionCounts(
            partitions,
            leaderless(votes, nodes, heard),
            // The count is capped at the total, but the controller's partition, which is not in the
            // total, must show even in a cluster with no streams.
            (int) Math.min(Math.max(partitions, 1), sum(heard, NodeStatus::underReplicated)),
            (int) sum(heard, status -> status.waiting().slowed()),
            (int) sum(heard, status -> status.waiting().stuck()),
            racks.misplaced().partitions(),
            racks.exposed().partitions(),
            (int) sum(heard, NodeStatus::withSpare));
    List<Integer> awaitedDisks =
        heard.values().stream()
            .flatMap(status -> status.waiting().slowNodes().stream())
            .distinct()
            .sorted()
            .toList();
    List<Event> events =
        heard.values().stream()
            .flatMap(status -> status.events().stream())
            .sorted(Comparator.comparingLong(Event::ageMillis))
            .toList();
    var diagnosis =
        new Diagnosis(
            askedNode,
            nodes,
            counts,
            withoutRoom(votes, nodes),
            awaitedDisks,
            waitMillisByNode,
            racks,
            exposed,
            room,
            controller != null,
            reports.stream()
                .map(NodeReport::divergence)
                .filter(not(String::isEmpty))
                .distinct()
                .sorted()
                .toList(),
            NodeReport.noticesIn(reports).sorted(Comparator.comparing(Notice::text)).toList(),
            sum(heard, status -> status.waiting().needRecovery()) > 0,
            reports.stream()
                .filter(report -> report.status().waiting().awaiting() > 0)
                .sorted(Comparator.comparingInt(report -> report.status().node()))
                .toList(),
            events);
    return new ClusterStatus(
        diagnosis.health(),
        diagnosis.reason(),
        askedNode.node(),
        askedNode.faults(),
        askedNode.hasArchive(),
        controller,
        features,
        counts,
        exposed,
        room,
        Traffic.of(
            sum(heard, status -> status.traffic().messagesPerSecond()),
            sum(heard, status -> status.traffic().bytesPerSecond()),
            sum(heard, status -> status.traffic().failuresPerSecond()),
            latencies),
        nodes,
        events.subList(0, Math.min(events.size(), MAX_EVENTS)));
  }

  /**
   * Counts the partitions with no leader. Nodes answer at slightly different moments, so a
   * partition whose leadership is being transferred may be claimed by no node. A partition
   * therefore counts only if some replica also reports that it lacks a leader, or if most of its
   * replicas' nodes did not answer while one is down.
   */
  private static int leaderless(
      List<Votes> votes, List<NodeView> nodes, Map<Integer, NodeStatus> heard) {
    boolean replicasDown = nodes.stream().anyMatch(node -> !node.up() && node.replicas() > 0);
    long unclaimed = -sum(heard, NodeStatus::leads);
    long suspected = sum(heard, NodeStatus::leaderless);
    for (Votes each : votes) {
      unclaimed += each.partitions();
      if (replicasDown && !each.haveMajorityOn(heard::containsKey)) {
        suspected += each.partitions();
      }
    }
    return (int) Math.clamp(unclaimed, 0, suspected);
  }

  /** Counts the partitions that have a majority up, but no majority with room on its disks. */
  private static int withoutRoom(List<Votes> votes, List<NodeView> nodes) {
    var up = new HashSet<Integer>();
    var withRoom = new HashSet<Integer>();
    for (NodeView node : nodes) {
      if (node.up()) {
        up.add(node.id());
        if (node.disk() == null || node.disk().fitness() != Fitness.FULL) {
          withRoom.add(node.id());
        }
      }
    }
    return votes.stream()
        .filter(
            each -> each.haveMajorityOn(up::contains) && !each.haveMajorityOn(withRoom::contains))
        .mapToInt(Votes::partitions)
        .sum();
  }

  /** Their messages may have been given up, and the node sets those aside before it drops them. */
  private static boolean hasFormerReplicas(NodeSummary member, @Nullable NodeStatus status) {
    return member.state() == Node.State.DRAINING
        && member.replicas() == 0
        && status != null
        && status.leads() + status.follows() > 0;
  }

  private static NodeView view(
      NodeSummary member,
      @Nullable NodeStatus status,
      long backlogEntries,
      ReplicaTally tally,
      boolean isReturning) {
    return new NodeView(
        member.id(),
        member.rack(),
        member.http(),
        member.release(),
        member.state(),
        status != null || member.up(),
        member.replicas(),
        status == null ? 0 : status.leads(),
        status == null ? 0 : status.follows(),
        backlogEntries,
        tally.behind(),
        tally.replaced(),
        tally.spares(),
        isReturning,
        status == null ? null : status.disk(),
        status == null ? null : status.traffic(),
        status == null ? null : status.certificate(),
        status == null ? null : status.sickness());
  }

  private static long sum(Map<Integer, NodeStatus> heard, ToLongFunction<NodeStatus> figure) {
    return heard.values().stream().mapToLong(figure).sum();
  }
}
