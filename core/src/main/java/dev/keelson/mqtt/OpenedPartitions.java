package dev.keelson.mqtt;

import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.topic.Destination;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps a node with new topic rules from storing in a partition before its leader has heard of the
 * {@link LastOpening}, where the subscriptions that those rules bring will begin. Any loop may
 * call.
 */
final class OpenedPartitions {
  static final long NONE = -1;

  private static final long RETRY_NANOS = Nanos.millis(50);

  private final MqttBroker.Parts parts;
  private final BooleanSupplier hasNewRules;
  private final Set<Long> opened = ConcurrentHashMap.newKeySet();

  OpenedPartitions(MqttBroker.Parts parts, BooleanSupplier hasNewRules) {
    this.parts = parts;
    this.hasNewRules = hasNewRules;
  }

  /** The partition that a message for this place must wait for, or {@link #NONE}. */
  long awaitedFor(Destination to) {
    Topic stream =
        hasNewRules.getAsBoolean() ? parts.cluster().metadata().topic(to.stream()) : null;
    if (stream == null) {
      return NONE;
    }
    int number = parts.door().partitionFor(to.stream(), to.keyBytes());
    long id = stream.partitionId(Math.min(number, stream.partitions() - 1));
    return opened.contains(id) || versionFor(id) == 0 ? NONE : id;
  }

  private long versionFor(long partitionId) {
    return LastOpening.versionFor(partitionId, parts.cluster().metadata());
  }

  /** Tells, on any loop, whether the leader has been found to know the opening in time. */
  void await(long partitionId, Consumer<Boolean> done) {
    Loop loop = parts.control().loops().current();
    ask(partitionId, loop, loop.nanos() + MqttState.PATIENCE_NANOS, done);
  }

  private void ask(long partitionId, Loop loop, long deadlineNanos, Consumer<Boolean> done) {
    long version = versionFor(partitionId);
    Runnable retry =
        () -> {
          if (loop.nanos() > deadlineNanos) {
            done.accept(false);
          } else {
            loop.schedule(RETRY_NANOS, () -> ask(partitionId, loop, deadlineNanos, done));
          }
        };
    parts
        .partitions()
        .findMilestones(
            partitionId,
            found -> {
              if (found != null && found.openingAfter(version - 1).isPresent()) {
                opened.add(partitionId);
                done.accept(true);
              } else {
                loop.execute(retry);
              }
            });
  }
}
