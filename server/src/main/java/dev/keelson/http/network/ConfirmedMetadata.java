package dev.keelson.http.network;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Nanos;
import java.util.function.BooleanSupplier;

/**
 * Holds a request until the controller has confirmed this node's metadata. An answer that something
 * does not exist needs that, and so does a list.
 */
public final class ConfirmedMetadata {
  /** Time enough for the controller's nodes to elect another. */
  private static final long WAIT_NANOS = Nanos.seconds(2);

  private static final long RECHECK_NANOS = Nanos.millis(5);

  private final Exchange exchange;
  private final BooleanSupplier isConfirmed;
  private final long deadlineNanos;
  private final Runnable then;
  private final Runnable otherwise;

  private ConfirmedMetadata(Cluster cluster, Exchange exchange, Runnable then, Runnable otherwise) {
    this.exchange = exchange;
    this.isConfirmed = cluster.confirmMetadata();
    this.deadlineNanos = exchange.loop().nanos() + WAIT_NANOS;
    this.then = then;
    this.otherwise = otherwise;
  }

  /** Runs {@code then} once the metadata is confirmed, or else answers 503. */
  public static void require(Cluster cluster, Exchange exchange, Runnable then) {
    await(cluster, exchange, then, () -> exchange.fail(missing()));
  }

  public static void await(Cluster cluster, Exchange exchange, Runnable then, Runnable otherwise) {
    new ConfirmedMetadata(cluster, exchange, then, otherwise).check();
  }

  private static Problem missing() {
    return Problem.unavailable(
        "This node cannot reach the controller, and may have missed a change. Try another.");
  }

  private void check() {
    if (isConfirmed.getAsBoolean()) {
      exchange.attempt(() -> runIfAllowed(then));
    } else if (exchange.isAbandoned() || exchange.loop().nanos() >= deadlineNanos) {
      exchange.attempt(() -> runIfAllowed(otherwise));
    } else {
      exchange.loop().schedule(RECHECK_NANOS, this::check);
    }
  }

  private void runIfAllowed(Runnable step) {
    exchange.requireStillAllowed();
    step.run();
  }
}
