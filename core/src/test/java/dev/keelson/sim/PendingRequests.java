package dev.keelson.sim;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.checks.Invariant.ANSWERED_ONCE_IN_TIME;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** What clients have asked of one node, and it has not yet answered. */
final class PendingRequests {
  private static final long ANSWER_WITHIN_NANOS = seconds(31);

  private record Request(long number, long sentNanos, Runnable abandon) {}

  private final SimNode node;
  private final SequencedSet<Request> open = new LinkedHashSet<>();
  private long count;
  private long excusedUntilNanos;

  PendingRequests(SimNode node) {
    this.node = node;
  }

  /** Returns what the node must call, once, with its answer. */
  <T> Consumer<T> add(T ifDead, Consumer<T> done) {
    var request = new Request(count++, node.simulation.nanos(), () -> done.accept(ifDead));
    open.add(request);
    return answer -> {
      if (!open.remove(request)) {
        throw ANSWERED_ONCE_IN_TIME.broken(node + " answers again, with " + answer);
      }
      done.accept(answer);
    };
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  /**
   * Restarts the time limit of every pending request, because the node has been paused until now.
   */
  void excuse() {
    excusedUntilNanos = node.simulation.nanos();
  }

  void requireNoneOverdue() {
    if (!open.isEmpty()) {
      long sentNanos = open.getFirst().sentNanos;
      if (node.simulation.nanos() - Math.max(sentNanos, excusedUntilNanos) > ANSWER_WITHIN_NANOS) {
        throw ANSWERED_ONCE_IN_TIME.broken(
            "%s has not answered a request of %.6f".formatted(node, sentNanos / 1e9));
      }
    }
  }

  void abandonAll() {
    var abandoned = List.copyOf(open);
    open.clear();
    abandoned.forEach(request -> request.abandon.run());
  }
}
