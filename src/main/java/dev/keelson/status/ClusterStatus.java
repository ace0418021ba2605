package dev.keelson.status;

import static java.util.function.Predicate.not;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster at one moment.
 *
 * @param askedNode the node that gathered this
 * @param faults whether that node has the fault endpoint
 * @param controller the node that leads the controller, or null if none that answered does
 * @param events the newest first
 */
public record ClusterStatus(
    Health health,
    String reason,
    int askedNode,
    boolean faults,
    @Nullable Integer controller,
    StreamCounts streams,
    Traffic traffic,
    List<NodeView> nodes,
    List<Event> events) {

  private static final int MAX_EVENTS = 300;

  /** What clients can expect. */
  public enum Health {
    /** Every stream has all its replicas. A slow disk that none waits for does not change that. */
    HEALTHY,
    /** Every stream works, but some are slow, or would not outlive another failure. */
    DEGRADED,
    /** Some streams cannot take messages. */
    UNAVAILABLE,
    /** The node that was asked cannot tell. */
    UNKNOWN
  }

  /**
   * Each partition counts as a stream. See {@link WaitingPartitions} for {@code slowed} and {@code
   * stuck}, and {@link RackAudit} for the last two.
   */
  public record StreamCounts(
      int total,
      int leaderless,
      int underReplicated,
      int slowed,
      int stuck,
      int misplaced,
      int exposedToRackLoss) {}

  /**
   * One node.
   *
   * @param up whether it answered, or is believed to be running all the same
   * @param disk null if it did not answer, and so too {@code traffic}
   * @param lagEntries the saved entries that it still lacks, by the word of its leaders
   */
  public record NodeView(
      int id,
      String rack,
      String http,
      Node.State state,
      boolean up,
      int replicas,
      int leads,
      int follows,
      long lagEntries,
      NodeStatus.@Nullable Disk disk,
      @Nullable Traffic traffic) {}

  /** {@code obstacle} is why it is not ready, if it is not. */
  record Asker(int node, @Nullable String obstacle, boolean faults) {}

  static ClusterStatus of(
      Asker asker,
      List<NodeSummary> members,
      List<Placement> placements,
      RackAudit racks,
      List<NodeReport> reports) {
    int streams = placements.size();
    var heard = new TreeMap<Integer, NodeStatus>();
    var latencies = new Latencies();
    var lag = new HashMap<Integer, Long>();
    for (NodeReport report : reports) {
      if (heard.putIfAbsent(report.status().node(), report.status()) == null) {
        latencies.add(report.latencies());
        report.status().lagByFollower().forEach((node, more) -> lag.merge(node, more, Long::sum));
      }
    }
    List<NodeView> nodes =
        members.stream()
            .map(member -> view(member, heard.get(member.id()), lag.getOrDefault(member.id(), 0L)))
            .toList();
    Integer controller =
        heard.values().stream()
            .filter(NodeStatus::leadsController)
            .map(NodeStatus::node)
            .findFirst()
            .orElse(null);
    var counts =
        new StreamCounts(
            streams,
            leaderless(streams, nodes, heard),
            // The controller's own stream must show even if there is no other.
            (int) Math.min(Math.max(streams, 1), sum(heard, NodeStatus::underReplicated)),
            (int) sum(heard, status -> status.holdups().slowed()),
            (int) sum(heard, status -> status.holdups().stuck()),
            racks.misplaced().streams(),
            racks.exposed().streams());
    List<Integer> awaitedDisks =
        heard.values().stream()
            .flatMap(status -> status.holdups().slowNodes().stream())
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
            asker,
            nodes,
            counts,
            withoutRoom(placements, nodes),
            awaitedDisks,
            racks,
            controller != null,
            reports.stream()
                .map(NodeReport::divergence)
                .filter(not(String::isEmpty))
                .sorted()
                .toList(),
            sum(heard, status -> status.holdups().needRecovery()) > 0,
            events);
    return new ClusterStatus(
        diagnosis.health(),
        diagnosis.reason(),
        asker.node(),
        asker.faults(),
        controller,
        counts,
        Traffic.of(
            sum(heard, status -> status.traffic().messagesPerSecond()),
            sum(heard, status -> status.traffic().bytesPerSecond()),
            sum(heard, status -> status.traffic().failuresPerSecond()),
            latencies),
        nodes,
        events.subList(0, Math.min(events.size(), MAX_EVENTS)));
  }

  /**
   * Nodes answer at slightly different moments, so a stream that is being handed off may be claimed
   * by none. Unless a node is down, a stream counts only if some replica misses a leader too.
   */
  private static int leaderless(int streams, List<NodeView> nodes, Map<Integer, NodeStatus> heard) {
    long unclaimed = Math.max(0, streams - sum(heard, NodeStatus::leads));
    boolean replicasDown = nodes.stream().anyMatch(node -> !node.up() && node.replicas() > 0);
    return (int)
        (replicasDown ? unclaimed : Math.min(unclaimed, sum(heard, NodeStatus::leaderless)));
  }

  /** The streams that would have a majority, but for full disks. */
  private static int withoutRoom(List<Placement> placements, List<NodeView> nodes) {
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
    return (int)
        placements.stream().filter(p -> hasMajority(p, up) && !hasMajority(p, withRoom)).count();
  }

  private static boolean hasMajority(Placement placement, Set<Integer> nodes) {
    long among = placement.allSlots().stream().filter(slot -> nodes.contains(slot.node())).count();
    return 2 * among > placement.slots().size();
  }

  private static NodeView view(NodeSummary member, @Nullable NodeStatus status, long lagEntries) {
    return new NodeView(
        member.id(),
        member.rack(),
        member.http(),
        member.state(),
        status != null || member.up(),
        member.replicas(),
        status == null ? 0 : status.leads(),
        status == null ? 0 : status.follows(),
        lagEntries,
        status == null ? null : status.disk(),
        status == null ? null : status.traffic());
  }

  private static long sum(Map<Integer, NodeStatus> heard, ToLongFunction<NodeStatus> figure) {
    return heard.values().stream().mapToLong(figure).sum();
  }
}
