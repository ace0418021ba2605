package dev.keelson.status;

import static dev.keelson.status.Words.count;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.ReplicaStatus.Follower;
import dev.keelson.partition.ReplicaStatus.Pace;
import dev.keelson.status.streams.ExposedStreams;
import dev.keelson.status.streams.StreamView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link StopCheck} from what a node's partitions' leaders and the other nodes have just
 * said. A voter is sound if it could carry a commit now. What nobody has said counts against it.
 */
final class StopJudge {
  /** Why a replica could not carry a commit. */
  private enum Flaw {
    DOWN("is down or out of reach", "are down or out of reach"),
    SILENT("does not answer", "do not answer"),
    STOPPING("is stopping", "are stopping"),
    CLAIMED("has just been told that it may stop", "have just been told that they may stop"),
    FULL("has a full disk", "have full disks"),
    SLOW("has a slow disk", "have slow disks"),
    SICK("is sick", "are sick"),
    UNLINKED("has no link to another replica", "have no link to another replica"),
    BEHIND("has yet to catch up", "have yet to catch up");

    private final String one;
    private final String several;

    Flaw(String one, String several) {
      this.one = one;
      this.several = several;
    }
  }

  private final int stopped;
  private final boolean allowsFewReplicas;
  private final Map<Integer, NodeStatus.Disk> disks = new HashMap<>();
  private final Map<Integer, List<Integer>> linkedNodes = new HashMap<>();
  private final Set<Integer> claimed = new TreeSet<>();
  private final Map<Flaw, Set<Integer>> flawedNodes = new EnumMap<>(Flaw.class);
  private final Set<Integer> withoutHistory = new TreeSet<>();
  private int partitions;
  private int withFewReplicas;
  private int unanswered;
  private int withoutMajority;
  private int withScarceHistory;
  private int withSpare;

  /** {@code allowsFewReplicas} accepts that partitions with fewer than three replicas stop too. */
  StopJudge(int stopped, boolean allowsFewReplicas, List<NodeReport> reports) {
    this.stopped = stopped;
    this.allowsFewReplicas = allowsFewReplicas;
    for (NodeReport report : reports) {
      disks.put(report.status().node(), report.status().disk());
      if (Boolean.TRUE.equals(report.isStopClaimed()) && report.status().node() != stopped) {
        claimed.add(report.status().node());
      }
      linkedNodes.put(report.status().node(), report.linkedNodes());
    }
  }

  /** Takes one of the node's partitions. {@code led} is null if no leader answered. */
  void add(Placement placement, @Nullable ReplicaStatus led) {
    partitions++;
    if (led != null && isSoundWithout(placement, led)) {
      if (holdsScarceHistory(placement, led)) {
        withScarceHistory++;
        withoutHistory.addAll(led.withoutHistory());
        withoutHistory.addAll(claimedBesideSpare(placement, led));
      } else if (StreamView.hasVotingSpare(led, placement)) {
        withSpare++;
      }
    } else if (ExposedStreams.isExposed(placement)) {
      withFewReplicas++;
    } else if (led == null) {
      unanswered++;
    } else {
      withoutMajority++;
      flawsOf(placement, led)
          .forEach(
              (node, flaw) -> flawedNodes.computeIfAbsent(flaw, _ -> new TreeSet<>()).add(node));
    }
  }

  /** A spare makes a majority, but is no copy of the messages from before its start. */
  private boolean holdsScarceHistory(Placement placement, ReplicaStatus led) {
    return !(led.withoutHistory().isEmpty() && claimedBesideSpare(placement, led).isEmpty())
        && !led.withoutHistory().contains(stopped)
        && !placement.hasSpareOn(stopped);
  }

  private List<Integer> claimedBesideSpare(Placement placement, ReplicaStatus led) {
    return StreamView.hasVotingSpare(led, placement)
        ? placement.replicas().stream().filter(claimed::contains).toList()
        : List.of();
  }

  /** While a move shares one vote between two replicas both count, which only asks for more. */
  private boolean isSoundWithout(Placement placement, ReplicaStatus led) {
    var voters = new ArrayList<>(List.of(led.leader()));
    led.followers().stream().filter(Follower::voter).forEach(f -> voters.add(f.node()));
    Set<Integer> flawed = flawsOf(placement, led).keySet();
    long sound =
        voters.stream()
            .distinct()
            .filter(node -> node != stopped && !flawed.contains(node))
            .count();
    return 2 * sound > voters.size() && !led.stuck();
  }

  private Map<Integer, Flaw> flawsOf(Placement placement, ReplicaStatus led) {
    var flaws = new HashMap<Integer, Flaw>();
    placement
        .replicas()
        .forEach(node -> flaws.put(node, disks.containsKey(node) ? Flaw.BEHIND : Flaw.DOWN));
    flaws.compute(led.leader(), (node, _) -> flawOfNode(node));
    for (Follower follower : led.followers()) {
      flaws.compute(follower.node(), (_, _) -> flawOf(follower));
    }
    flaws.remove(stopped);
    if (led.leader() == stopped) {
      outOfSuccessorsReach(led, flaws.keySet()).forEach(node -> flaws.put(node, Flaw.UNLINKED));
    }
    return flaws;
  }

  /** The leader's links say nothing of those among its followers, which the next leader needs. */
  private List<Integer> outOfSuccessorsReach(ReplicaStatus led, Set<Integer> flawed) {
    List<Integer> sound =
        led.followers().stream()
            .map(Follower::node)
            .filter(node -> !flawed.contains(node))
            .toList();
    return sound.stream()
        .map(
            next ->
                sound.stream()
                    .filter(node -> lacksLink(next, node) || lacksLink(node, next))
                    .toList())
        .min(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private boolean lacksLink(int from, int to) {
    List<Integer> linked = linkedNodes.get(from);
    return from != to && linked != null && !linked.contains(to);
  }

  private @Nullable Flaw flawOf(Follower follower) {
    Flaw ofNode = follower.up() ? flawOfNode(follower.node()) : Flaw.DOWN;
    return ofNode != null || (follower.pace() == Pace.CAUGHT_UP && follower.voter())
        ? ofNode
        : Flaw.BEHIND;
  }

  private @Nullable Flaw flawOfNode(int node) {
    NodeStatus.Disk disk = disks.get(node);
    if (disk == null) {
      return Flaw.SILENT;
    } else if (claimed.contains(node)) {
      return Flaw.CLAIMED;
    }
    return switch (disk.fitness()) {
      case LEAVING -> Flaw.STOPPING;
      case FULL -> Flaw.FULL;
      case SLOW -> Flaw.SLOW;
      case SICK -> Flaw.SICK;
      case FIT, RECOVERING -> disk.latencyMillis() >= Diagnosis.SLOW_MILLIS ? Flaw.SLOW : null;
    };
  }

  StopCheck verdict() {
    int atRisk =
        withoutMajority
            + withScarceHistory
            + unanswered
            + (allowsFewReplicas ? 0 : withFewReplicas);
    var findings = new ArrayList<String>();
    if (withoutMajority > 0) {
      findings.add(share(withoutMajority) + " would have no sound majority without it");
      flawedNodes.forEach(
          (flaw, nodes) ->
              findings.add(
                  Words.nodes(List.copyOf(nodes))
                      + " "
                      + (nodes.size() == 1 ? flaw.one : flaw.several)));
    }
    if (withScarceHistory > 0) {
      findings.add(
          "in %s it holds older messages that a spare lacks, and %s %s down or about to stop, or %s yet to copy them"
              .formatted(
                  share(withScarceHistory),
                  Words.nodes(List.copyOf(withoutHistory)),
                  withoutHistory.size() == 1 ? "is" : "are",
                  withoutHistory.size() == 1 ? "has" : "have"));
    }
    if (unanswered > 0) {
      findings.add("no leader answered for " + share(unanswered));
    }
    if (withFewReplicas > 0) {
      findings.add(
          share(withFewReplicas)
              + " would stop with it, for having fewer than three replicas"
              + (allowsFewReplicas
                  ? ""
                  : " (add replicas, or accept that with --allow-few-replicas)"));
    }
    if (findings.isEmpty()) {
      findings.add(
          partitions == 0
              ? "it holds no replica"
              : "a sound majority is left in " + share(partitions));
    }
    if (withSpare > 0) {
      findings.add(
          "a spare votes in %s, so older messages there have one copy fewer"
              .formatted(count(withSpare, "partition")));
    }
    return new StopCheck(stopped, atRisk == 0, String.join("; ", findings), partitions, atRisk);
  }

  private String share(int some) {
    return (some == partitions ? "its " : String.format(Locale.ROOT, "%,d of its ", some))
        + count(partitions, "partition");
  }
}
