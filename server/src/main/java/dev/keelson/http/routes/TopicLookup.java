package dev.keelson.http.routes;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.ConfirmedMetadata;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Feature;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Turns the name in a path into a topic, and a {@code partition} parameter into a partition id. Any
 * loop may call.
 */
public final class TopicLookup {
  /** How long a request waits for a node that has just started. */
  private static final long READY_WAIT_NANOS = Nanos.seconds(1);

  private static final long RECHECK_NANOS = Nanos.millis(20);

  private final Loop control;
  private final Cluster cluster;

  public TopicLookup(Loop control, Cluster cluster) {
    this.control = control;
    this.cluster = cluster;
  }

  /** Passes on the topic that the request names, or answers that there is none. */
  void find(Exchange exchange, Consumer<Topic> found) {
    if (cluster.isSyncedWithController()) {
      lookUp(exchange, found);
    } else {
      awaitReady(exchange, found, control.nanos() + READY_WAIT_NANOS);
    }
  }

  /** A topic that is not the one expected is passed on only from confirmed metadata. */
  void find(Exchange exchange, Predicate<Topic> isExpected, Consumer<Topic> found) {
    find(
        exchange,
        topic -> {
          if (isExpected.test(topic)) {
            found.accept(topic);
          } else {
            ConfirmedMetadata.require(
                cluster, exchange, () -> found.accept(confirmed(exchange.request())));
          }
        });
  }

  /** Only the control loop knows whether the node is ready. */
  private void awaitReady(Exchange exchange, Consumer<Topic> found, long deadlineNanos) {
    Consumer<Boolean> decide =
        isReady -> {
          if (isReady || cluster.isSyncedWithController()) {
            exchange.attempt(() -> lookUp(exchange, found));
          } else if (control.nanos() < deadlineNanos && !exchange.isAbandoned()) {
            exchange
                .loop()
                .schedule(RECHECK_NANOS, () -> awaitReady(exchange, found, deadlineNanos));
          } else {
            exchange.fail(notCaughtUp());
          }
        };
    Consumer<Boolean> reply = control.loops().replyHere(decide);
    control.execute(() -> reply.accept(cluster.isReady()));
  }

  private void lookUp(Exchange exchange, Consumer<Topic> found) {
    Topic topic = cluster.metadata().topic(exchange.request().name());
    if (topic != null && !namesLaterPartition(exchange.request(), topic)) {
      exchange.attempt(() -> found.accept(topic));
    } else {
      ConfirmedMetadata.require(
          cluster, exchange, () -> found.accept(confirmed(exchange.request())));
    }
  }

  /** Answers with a refusal that rests on a stream's settings, unless those may have changed. */
  void refuseBySettings(Exchange exchange, Topic topic, Problem refusal) {
    exchange.body().drop();
    Consumer<Boolean> refuse =
        isCurrent -> {
          Topic now = cluster.metadata().topic(topic.name());
          throw isCurrent && now != null && now.settings().equals(topic.settings())
              ? refusal
              : Problem.unavailable("Not stored: the stream's settings may have changed.");
        };
    ConfirmedMetadata.await(
        cluster, exchange, () -> refuse.accept(true), () -> refuse.accept(!cluster.isOutOfTouch()));
  }

  private static boolean namesLaterPartition(Request request, Topic topic) {
    return request.parameter("partition", 0, Integer.MAX_VALUE, 0) >= topic.partitions();
  }

  private Topic confirmed(Request request) {
    Topic topic = cluster.metadata().topic(request.name());
    if (topic == null) {
      throw noSuchStream(request.name());
    }
    return topic;
  }

  static Problem notCaughtUp() {
    return Problem.unavailable("This node has not yet caught up with the cluster.");
  }

  boolean hasName(long partitionId, String name) {
    Topic topic = cluster.metadata().topicOf(partitionId);
    return topic != null && topic.name().equals(name);
  }

  boolean isOn(Feature feature) {
    return cluster.metadata().isOn(feature);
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
