package dev.keelson.cluster.placement;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.partition.leadership.RackRule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for racks, by which replicas are placed, repaired and reported: as few pairs of a
 * partition's replicas share a rack as the active nodes allow. That is one replica to a rack where
 * there are enough racks, and the most even split where there are not.
 *
 * <p>A node with no rack shares one with nobody. If all such nodes counted as one rack, the first
 * node to be given a rack's name would be sent a replica of every partition.
 *
 * <p>It never changes, so any thread may use it.
 */
public final class Racks {
  private final Map<Integer, String> rackByNode = new HashMap<>();

  /** At index n, the fewest pairs that can share a rack among n active nodes. */
  private final List<Integer> fewestPairs = new ArrayList<>();

  /** Of the nodes, only the active ones count as places where a replica could be. */
  public Racks(Collection<Node> nodes) {
    var sizes = new HashMap<String, Integer>();
    // Adding a rack's k-th node makes k - 1 more pairs, so the best choice takes the cheapest
    // first.
    var addedPairs = new ArrayList<Integer>();
    for (Node node : nodes) {
      boolean hasRack = !node.rack().isEmpty();
      if (hasRack) {
        rackByNode.put(node.id(), node.rack());
      }
      if (node.state() == Node.State.ACTIVE) {
        addedPairs.add(hasRack ? sizes.merge(node.rack(), 1, Integer::sum) - 1 : 0);
      }
    }
    Collections.sort(addedPairs);
    fewestPairs.add(0);
    addedPairs.forEach(added -> fewestPairs.add(fewestPairs.getLast() + added));
  }

  /** Whether some choice of as many active nodes would have fewer pairs that share a rack. */
  public boolean couldSpreadBetter(List<Integer> nodes) {
    return nodes.size() < fewestPairs.size() && sharedPairs(nodes) > fewestPairs(nodes.size());
  }

  /**
   * A rack whose loss would leave these replicas with no majority, or null. Fewer than three
   * replicas do not survive the loss of one node, so no rack is blamed for them.
   */
  public @Nullable String criticalRack(List<Integer> nodes) {
    if (nodes.size() >= 3) {
      for (int node : nodes) {
        if (2 * (1 + rackMates(node, nodes)) >= nodes.size() && rackByNode.containsKey(node)) {
          return rackByNode.get(node);
        }
      }
    }
    return null;
  }

  /**
   * Picks {@code count} of the candidates, as well spread as they can be. Earlier ones win ties.
   */
  public List<Integer> spread(List<Integer> candidates, int count) {
    var left = new ArrayList<>(candidates);
    var chosen = new ArrayList<Integer>();
    while (chosen.size() < count) {
      Integer best = Collections.min(left, Comparator.comparingInt(n -> rackMates(n, chosen)));
      left.remove(/* element */ best);
      chosen.add(best);
    }
    return List.copyOf(chosen);
  }

  /**
   * The ways to begin a move by replacing just one replica, the best spread first; none if the move
   * is safe to make at once. A leader that is given several new replicas lets each take the vote of
   * any replica that is leaving. Two voters could then share a rack for as long as a copy takes.
   */
  public List<List<Integer>> firstSteps(List<Integer> from, List<Integer> to) {
    List<Integer> arriving = to.stream().filter(node -> !from.contains(node)).toList();
    List<Integer> all = Stream.concat(from.stream(), arriving.stream()).toList();
    if (arriving.size() < 2 || from.size() != to.size() || sharedPairs(all) == 0) {
      return List.of();
    }
    var steps = new ArrayList<List<Integer>>();
    // From the end, so that among equals the preferred leader is the last to be replaced.
    for (int at = from.size() - 1; at >= 0; at--) {
      if (!to.contains(from.get(at))) {
        for (int newcomer : arriving) {
          var step = new ArrayList<>(from);
          step.set(at, newcomer);
          steps.add(List.copyOf(step));
        }
      }
    }
    steps.sort(Comparator.comparingInt(this::sharedPairs));
    return steps;
  }

  /**
   * The fewest pairs that must share a rack among this many replicas. There must be at least as
   * many active nodes.
   */
  int fewestPairs(int replicas) {
    return fewestPairs.get(replicas);
  }

  /** How many of so many replicas the best spread puts in its fullest rack. */
  int mostInOneRack(int replicas) {
    return replicas < 1 || replicas >= fewestPairs.size()
        ? replicas
        : fewestPairs(replicas) - fewestPairs(replicas - 1) + 1;
  }

  /** Whether a leader would refuse to change its voters so: see {@link RackRule}. */
  public boolean givesAMajority(List<Integer> before, List<Integer> after) {
    return RackRule.givesAMajority(before, after, node -> rackByNode.getOrDefault(node, ""));
  }

  public int sharedPairs(List<Integer> nodes) {
    int twice = 0;
    for (int node : nodes) {
      twice += rackMates(node, nodes);
    }
    return twice / 2;
  }

  /** How many of {@code others}, not counting the node itself, are in the node's rack. */
  int rackMates(int node, List<Integer> others) {
    String rack = rackByNode.get(node);
    int mates = 0;
    if (rack != null) {
      for (int other : others) {
        mates += other != node && rack.equals(rackByNode.get(other)) ? 1 : 0;
      }
    }
    return mates;
  }
}
