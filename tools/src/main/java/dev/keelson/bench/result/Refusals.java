package dev.keelson.bench.result;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Connections that a node took and closed before it had answered anything. */
public final class Refusals {
  private static final String CAUSE = "refused by node ";

  private Refusals() {}

  /** What such a connection is counted as among a second's errors. */
  public static String cause(int nodeId) {
    return CAUSE + nodeId;
  }

  /** Names the nodes and the remedy, if there are refusals among these errors. */
  public static Optional<String> remark(Map<String, Long> errors) {
    var byNode = new TreeMap<Integer, Long>();
    errors.forEach(
        (error, count) -> {
          int at = error.indexOf(CAUSE);
          if (at >= 0) {
            byNode.merge(Integer.valueOf(error.substring(at + CAUSE.length())), count, Long::sum);
          }
        });
    if (byNode.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        byNode.entrySet().stream()
                .map(node -> Numbers.count(node.getValue()) + " by node " + node.getKey())
                .collect(joining(", ", "New connections were refused: ", "."))
            + " A node does that when it stops, is cut off, or has no room for more clients. If its"
            + " log says the last, raise its --memory and its limit on open files, or use fewer"
            + " --producers.");
  }
}
