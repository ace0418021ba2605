package dev.keelson.cluster;

import dev.keelson.cluster.metadata.PendingDeletions;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Waits a little for the nodes to save a deletion or a revocation, and says who has not. See {@link
 * PendingDeletions}. It belongs to the control loop.
 */
public record Unheard(Loop loop, Cluster cluster) {
  /** How an explanation begins. Kafka's protocol has no error of its own for this. */
  public static final String PENDING = "Pending:";

  /** Explains a change to the accounts that every node has, and the backup lacks. */
  public static final String NOT_BACKED_UP =
      PENDING
          + " the change holds, but the archive lacks it, so a restore would undo it. See `keelson status`, and ask again.";

  private static final long PATIENCE_NANOS = Nanos.seconds(10);

  /** A node that is believed to be down may just be starting, or just have been removed. */
  private static final long PATIENCE_WITH_ABSENT_NANOS = Nanos.seconds(2);

  private static final int MAX_NAMED_NODES = 10;

  /** {@code done} gets the nodes that {@code awaited} still finds when the wait is over. */
  public void await(
      Function<PendingDeletions, SortedSet<Integer>> awaited, Consumer<SortedSet<Integer>> done) {
    await(awaited, done, loop.nanos());
  }

  private void await(
      Function<PendingDeletions, SortedSet<Integer>> awaited,
      Consumer<SortedSet<Integer>> done,
      long beganNanos) {
    SortedSet<Integer> nodes = awaited.apply(cluster.metadata().pendingDeletions());
    long waitedNanos = loop.nanos() - beganNanos;
    long patienceNanos =
        nodes.stream().anyMatch(this::isUp) ? PATIENCE_NANOS : PATIENCE_WITH_ABSENT_NANOS;
    if (nodes.isEmpty() || waitedNanos >= patienceNanos) {
      done.accept(nodes);
    } else {
      long pauseNanos = Math.clamp(waitedNanos / 4, Nanos.millis(5), Nanos.millis(250));
      loop.schedule(pauseNanos, () -> await(awaited, done, beganNanos));
    }
  }

  public boolean isUp(int node) {
    return cluster.metadata().node(node) != null && cluster.isUp(node);
  }

  /** The id by which an operator knows an awaited process. */
  public static int idOf(int awaited) {
    return awaited < 0 ? PendingDeletions.predecessorOf(awaited) : awaited;
  }

  /** What is pending and what to do, for a person. */
  public String explain(SortedSet<Integer> nodes) {
    var away = new TreeSet<>(nodes);
    away.removeIf(this::isUp);
    String advice =
        away.isEmpty()
            ? "Each is up, and has yet to write it to its disk."
            : "Bring back %s, or run `keelson node dead` for any of those that is gone for good."
                .formatted(names(away));
    return "%s the change is made, but does not hold yet on %s. %s Ask again to see whether it holds."
        .formatted(PENDING, names(nodes), advice);
  }

  public static String names(SortedSet<Integer> nodes) {
    return nodes.stream()
        .limit(MAX_NAMED_NODES)
        .map(node -> (node < 0 ? "the replaced node " : "node ") + idOf(node))
        .collect(Collectors.joining(", ", "", nodes.size() > MAX_NAMED_NODES ? " and more" : ""));
  }
}
