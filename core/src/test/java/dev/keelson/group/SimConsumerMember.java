package dev.keelson.group;

import static dev.keelson.group.GroupCluster.GROUP;
import static dev.keelson.group.GroupCluster.TOPIC;
import static dev.keelson.loop.Nanos.millis;

import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Speaks the consumer protocol as the Java client does: it sends only what has changed, and all its
 * fields after a failure. It is much less patient, so its stale heartbeats race its later ones.
 */
final class SimConsumerMember extends SimMember {
  private final Uuid topicId;
  private final boolean byRegex;
  private final String assignor;
  private List<Integer> wanted = List.of();
  private boolean startsOver = true;
  private boolean mustAcknowledge;
  private boolean revoking;
  private boolean awaitsAnswer;
  private int beats;

  SimConsumerMember(World world, String memberId, @Nullable String instance) {
    super(world, instance);
    this.memberId = memberId;
    this.topicId = world.rig.topicId(TOPIC);
    this.byRegex = world.random.nextBoolean();
    this.assignor = world.random.nextInt(3) == 0 ? "range" : "uniform";
    beatAfter(0);
  }

  /** Replaces the heartbeat that was due. */
  private void beatAfter(long delayNanos) {
    int beat = ++beats;
    after(
        delayNanos,
        () -> {
          if (beat == beats && !awaitsAnswer) {
            heartbeat();
          }
        });
  }

  private void heartbeat() {
    var request = new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP);
    request.setMemberId(memberId).setInstanceId(instance).setMemberEpoch(epoch);
    if (stopping && epoch > 0) {
      release(owned);
      request.setMemberEpoch(instance == null ? -1 : -2);
      send(request, 1, PATIENT_NANOS, SimConsumerMember::failed, _ -> {});
      kill();
      return;
    }
    if (startsOver) {
      request.setRebalanceTimeoutMs(60_000).setServerAssignor(assignor);
      request.setSubscribedTopicNames(byRegex ? List.of() : List.of(TOPIC));
      request.setSubscribedTopicRegex(byRegex ? "sc.*" : "");
    }
    if (startsOver || mustAcknowledge) {
      var mine = new TopicPartitions().setTopicId(topicId).setPartitions(List.copyOf(owned));
      request.setTopicPartitions(owned.isEmpty() ? List.of() : List.of(mine));
    }
    startsOver = false;
    mustAcknowledge = false;
    awaitsAnswer = true;
    long timeoutNanos = millis(world.random.nextBoolean() ? 2000 : world.random.nextInt(1, 200));
    send(request, 1, timeoutNanos, SimConsumerMember::failed, this::answered);
  }

  private void answered(ConsumerGroupHeartbeatResponseData response) {
    awaitsAnswer = false;
    Errors error = Errors.forCode(response.errorCode());
    if (error != Errors.NONE) {
      // The process before it may have been killed, or its goodbye may have been lost.
      if (error != Errors.UNRELEASED_INSTANCE_ID || epoch > 0) {
        assertRetriable(error);
      }
      startsOver = true;
      via = world.anyNode();
      beatAfter(millis(50));
      return;
    }
    epoch = response.memberEpoch();
    if (response.assignment() != null) {
      List<Integer> given =
          response.assignment().topicPartitions().stream()
              .flatMap(topic -> topic.partitions().stream())
              .toList();
      if (!given.equals(wanted)) {
        wanted = given;
        reconcile();
      }
    }
    beatAfter(mustAcknowledge ? 0 : millis(Math.min(500, response.heartbeatIntervalMs())));
  }

  /** Giving up a partition takes a while, during which the member still reads and commits. */
  private void reconcile() {
    if (revoking) {
      return;
    }
    List<Integer> unwanted = minus(owned, wanted);
    if (unwanted.isEmpty()) {
      take(wanted);
      mustAcknowledge = true;
      return;
    }
    revoking = true;
    after(
        world.random.nextLong(millis(700)),
        () -> {
          release(unwanted);
          revoking = false;
          reconcile();
          beatAfter(0);
        });
  }

  private static ConsumerGroupHeartbeatResponseData failed(Errors error) {
    return new ConsumerGroupHeartbeatResponseData().setErrorCode(error.code());
  }
}
