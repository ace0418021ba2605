package dev.keelson.http.routes;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.function.Consumer;

/**
 * Turns the name in a path into a topic, and a {@code partition} parameter into a partition id. Any
 * loop may call.
 */
public final class TopicLookup {
  /**
   * How long to wait for an unknown name, since a stream just created through another node takes a
   * moment to reach this node's metadata.
   */
  private static final long METADATA_WAIT_NANOS = Nanos.seconds(1);

  private static final long RECHECK_NANOS = Nanos.millis(20);

  private final Loop control;
  private final Cluster cluster;

  public TopicLookup(Loop control, Cluster cluster) {
    this.control = control;
    this.cluster = cluster;
  }

  /** Passes on the topic that the request names, or answers that there is none. */
  void find(Exchange exchange, Consumer<Topic> found) {
    find(exchange, found, control.nanos() + METADATA_WAIT_NANOS);
  }

  private void find(Exchange exchange, Consumer<Topic> found, long deadlineNanos) {
    String name = exchange.request().name();
    boolean isSynced = cluster.isSyncedWithController();
    Topic topic = cluster.metadata().topic(name);
    boolean mayWait = control.nanos() < deadlineNanos && !exchange.isAbandoned();
    Consumer<Boolean> decide =
        isReady -> {
          if (topic != null && (isSynced || isReady)) {
            exchange.attempt(() -> found.accept(topic));
          } else if (mayWait) {
            exchange
                .loop()
                .schedule(
                    RECHECK_NANOS,
                    () -> exchange.attempt(() -> find(exchange, found, deadlineNanos)));
          } else {
            exchange.fail(isSynced && isReady ? noSuchStream(name) : notCaughtUp());
          }
        };
    // Only the control loop knows whether the node is ready, so it is asked only if that matters.
    if (topic != null ? isSynced : mayWait) {
      decide.accept(false);
    } else {
      Consumer<Boolean> reply = control.loops().replyHere(decide);
      control.execute(() -> reply.accept(cluster.isReady()));
    }
  }

  private static Problem notCaughtUp() {
    return Problem.unavailable("This node has not yet caught up with the cluster.");
  }

  boolean exists(long partitionId) {
    return cluster.metadata().topicOf(partitionId) != null;
  }

  /**
   * As {@link #partitionOf}, but none means the first, however many there are. Sequence numbers
   * count within a partition, so a choice that changed when partitions were added would store a
   * retry twice.
   */
  long partitionToPublishTo(Topic topic, Request request) {
    return request.parameter("partition") == null
        ? topic.partitionId(0)
        : partitionOf(topic, request);
  }

  /**
   * The id of the partition that the request names. A reader must say which of several it means, or
   * it would take one partition for the whole stream.
   */
  long partitionOf(Topic topic, Request request) {
    int last = topic.partitions() - 1;
    if (last > 0 && request.parameter("partition") == null) {
      throw Problem.badRequest(
          "%s has %d partitions. Say which partition, from 0 to %d."
              .formatted(topic.name(), topic.partitions(), last));
    }
    if (!cluster.isSyncedWithController()
        && request.parameter("partition", 0, Integer.MAX_VALUE, 0) > last) {
      throw notCaughtUp();
    }
    return topic.partitionId((int) request.parameter("partition", 0, last, 0));
  }

  static void refuseInternal(Topic topic) {
    if (topic.settings().internal()) {
      throw new Problem(Problem.Kind.FORBIDDEN, "Keelson keeps " + topic.name() + " for itself.");
    }
  }

  static Problem noSuchStream(String name) {
    return new Problem(Problem.Kind.NO_SUCH_STREAM, "There is no stream named '" + name + "'.");
  }
}
