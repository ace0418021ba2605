package dev.keelson.http.routes;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.FrontDoor;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Turns the name in a path into a topic, and a {@code partition} parameter into a partition id. Any
 * loop may call.
 */
public final class TopicLookup {
  private final FrontDoor door;
  private final Cluster cluster;

  public TopicLookup(FrontDoor door, Cluster cluster) {
    this.door = door;
    this.cluster = cluster;
  }

  /** Passes on the topic that the request names, or answers that there is none. */
  public void find(Exchange exchange, Consumer<Topic> found) {
    find(exchange, _ -> true, found);
  }

  /** A topic that is not the one expected is passed on only from confirmed metadata. */
  void find(Exchange exchange, Predicate<Topic> isExpected, Consumer<Topic> found) {
    String name = exchange.request().name();
    long partition = exchange.request().parameter("partition", 0, Integer.MAX_VALUE, 0);
    BooleanSupplier isKnown =
        () -> {
          Topic topic = cluster.metadata().topic(name);
          return door.hasCaughtUp()
              && topic != null
              && partition < topic.partitions()
              && isExpected.test(topic);
        };
    Consumer<Boolean> lookUp =
        isFinal -> {
          Topic topic = cluster.metadata().topic(name);
          if (!isFinal) {
            throw Problem.unconfirmed();
          } else if (topic == null) {
            throw noSuchStream(name);
          }
          found.accept(topic);
        };
    if (isKnown.getAsBoolean()) {
      exchange.attempt(() -> lookUp.accept(true));
    } else {
      door.confirmations()
          .awaitUnless(
              isKnown,
              isConfirmed ->
                  exchange.resume(() -> lookUp.accept(isConfirmed || isKnown.getAsBoolean())));
    }
  }

  static Problem notCaughtUp() {
    return Problem.unavailable("This node has not yet caught up with the cluster.");
  }

  /**
   * Rights go by a stream's name, and reads by its partitions' IDs. A stream can get another name,
   * so whoever has waited for messages asks this before it passes them on.
   */
  public boolean hasName(long partitionId, String name) {
    Topic topic = cluster.metadata().topicOf(partitionId);
    return topic != null && topic.name().equals(name);
  }

  boolean mayHaveHadNamesake(Topic topic) {
    return cluster.metadata().mayHaveUsed(topic.name());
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

  public static void refuseInternal(Topic topic) {
    if (topic.settings().internal()) {
      throw keptByKeelson(topic);
    }
  }

  static Problem keptByKeelson(Topic topic) {
    return new Problem(Problem.Kind.FORBIDDEN, "Keelson keeps " + topic.name() + " for itself.");
  }

  public static Problem noSuchStream(String name) {
    return new Problem(Problem.Kind.NO_SUCH_STREAM, "There is no stream named '" + name + "'.");
  }
}
