package dev.keelson.kafka.replicas;

import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.SlowResponses;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Waits until partitions are led by their preferred leaders. Leaders hand a partition back by
 * themselves as soon as its preferred leader is healthy and caught up, so there is nothing to
 * start. To force a hand-back sooner would put the partition on a node that it has just escaped
 * from.
 */
public final class ElectLeadersApi implements Api<ElectLeadersRequestData> {
  /** Covers the few seconds for which a node that has returned must stay up before it leads. */
  private static final long MAX_WAIT_NANOS = Nanos.seconds(15);

  private static final long CHECK_NANOS = Nanos.millis(100);

  /** What a partition in the answer takes up, when the request names none. */
  private static final int BYTES_PER_PARTITION = 128;

  private static final Refusal NOT_PREFERRED =
      new Refusal(
          Errors.PREFERRED_LEADER_NOT_AVAILABLE,
          "The preferred leader is down, slow or behind. It takes over by itself once it is well.");
  private static final Refusal NEVER_UNCLEAN =
      new Refusal(
          Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE,
          "Keelson holds no unclean elections. If a majority is lost for good, use `keelson recover`.");

  private final Loop loop;
  private final Cluster cluster;
  private final Routing routing;
  private final MetadataWaiters metadataWaiters;

  public ElectLeadersApi(
      Loop loop, Cluster cluster, Routing routing, MetadataWaiters metadataWaiters) {
    this.metadataWaiters = metadataWaiters;
    this.loop = loop;
    this.cluster = cluster;
    this.routing = routing;
  }

  @Override
  public Signature<ElectLeadersRequestData> signature() {
    return new Signature<>(ApiKeys.ELECT_LEADERS, 0, 2, ElectLeadersRequestData::new);
  }

  @Override
  public void handle(Call call, ElectLeadersRequestData request) {
    call.holdLaterRequests();
    var wait = new Wait(call, request);
    if (!call.mayOnCluster(AclOperation.ALTER)) {
      wait.refuseAll(Errors.CLUSTER_AUTHORIZATION_FAILED);
    } else if (request.electionType() != ElectionType.PREFERRED.value && !wait.isUnclean()) {
      wait.refuseAll(Errors.INVALID_REQUEST);
    } else if (request.topicPartitions() == null) {
      wait.lookThrough(
          cluster.metadata().topics().stream().flatMap(wait::addThoseInNeed).iterator());
    } else {
      metadataWaiters.awaitTopics(
          call,
          () -> request.topicPartitions().stream().allMatch(this::isKnown),
          () -> Slices.forEach(loop, request.topicPartitions(), wait::add, wait::await));
    }
  }

  private boolean isKnown(ElectLeadersRequestData.TopicPartitions asked) {
    Topic topic = routing.topic(asked.topic());
    return topic != null && asked.partitions().stream().allMatch(p -> p < topic.partitions());
  }

  /** Null while the partition may yet get the leader that is wanted. */
  private @Nullable Refusal judge(Call call, long partitionId, boolean unclean) {
    Placement placement = cluster.metadata().placement(partitionId);
    LeaderAndEpoch leader = routing.leaderOf(partitionId);
    if (placement == null || leader == null) {
      return TopicRefusals.onMissing(call, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }
    if (routing.isUp(leader.node()) && (unclean || leader.node() == placement.preferredLeader())) {
      return Refusal.of(Errors.ELECTION_NOT_NEEDED);
    }
    if (unclean) {
      return NEVER_UNCLEAN;
    }
    return routing.isUp(placement.preferredLeader()) ? null : NOT_PREFERRED;
  }

  private static boolean isSettled(@Nullable Refusal verdict) {
    return verdict != null && verdict.error() == Errors.ELECTION_NOT_NEEDED;
  }

  private static void fill(PartitionResult answer, Refusal refusal) {
    answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
  }

  private record Awaited(long partitionId, PartitionResult answer) {}

  /** One request. */
  private final class Wait {
    private final Call call;
    private final ElectLeadersRequestData request;
    private final long deadlineNanos;
    private final ElectLeadersResponseData response = new ElectLeadersResponseData();
    private List<Awaited> awaited = new ArrayList<>();

    Wait(Call call, ElectLeadersRequestData request) {
      this.call = call;
      this.request = request;
      // Half the client's time, so that it hears the reason rather than giving up.
      deadlineNanos =
          loop.nanos() + Math.min(MAX_WAIT_NANOS, Nanos.millis(request.timeoutMs()) / 2);
    }

    boolean isUnclean() {
      return request.electionType() == ElectionType.UNCLEAN.value;
    }

    void refuseAll(Errors error) {
      if (request.topicPartitions() != null) {
        for (TopicPartitions asked : request.topicPartitions()) {
          add(asked.topic(), asked.partitions(), (_, answer) -> fill(answer, Refusal.of(error)));
        }
      }
      call.reply(call.version() == 0 ? response : response.setErrorCode(error.code()));
    }

    Stream<IntSupplier> addThoseInNeed(Topic topic) {
      var indexes = new ArrayList<Integer>();
      return SlowResponses.steps(
          topic.partitions(),
          index -> {
            if (!isSettled(judge(call, topic.partitionId(index), isUnclean()))) {
              indexes.add(index);
            }
          },
          () -> {
            if (!indexes.isEmpty()) {
              add(topic.name(), indexes, this::begin);
            }
          });
    }

    void lookThrough(Iterator<IntSupplier> steps) {
      new SlowResponses.Work(response, steps).proceed(SlowResponses.ITEMS_PER_CYCLE);
      if (steps.hasNext() && !call.isAbandoned()) {
        loop.schedule(0, () -> lookThrough(steps));
      } else {
        await();
      }
    }

    void add(TopicPartitions asked) {
      add(asked.topic(), asked.partitions(), this::begin);
    }

    private void add(String name, List<Integer> indexes, BiConsumer<Long, PartitionResult> then) {
      if (!call.reserve((long) BYTES_PER_PARTITION * indexes.size())) {
        call.disconnect("there was no room for a large answer");
        return;
      }
      Topic topic = routing.topic(name);
      var answers = new ReplicaElectionResult().setTopic(name);
      response.replicaElectionResults().add(answers);
      for (int index : indexes) {
        var answer = new PartitionResult().setPartitionId(index).setErrorMessage(null);
        answers.partitionResult().add(answer);
        then.accept(topic == null ? -1 : topic.partitionId(index), answer);
      }
    }

    private void begin(long partitionId, PartitionResult answer) {
      Refusal verdict = judge(call, partitionId, isUnclean());
      if (verdict == null) {
        awaited.add(new Awaited(partitionId, answer));
      } else {
        fill(answer, verdict);
      }
    }

    void await() {
      if (call.isAbandoned()) {
        call.finishSilently();
      } else if (awaited.isEmpty()) {
        call.reply(response);
      } else {
        List<Awaited> due = awaited;
        awaited = new ArrayList<>();
        loop.schedule(CHECK_NANOS, () -> Slices.forEach(loop, due, this::check, this::await));
      }
    }

    private void check(Awaited partition) {
      Refusal verdict = judge(call, partition.partitionId(), false);
      if (verdict == null && loop.nanos() < deadlineNanos) {
        awaited.add(partition);
      } else if (!isSettled(verdict)) {
        fill(partition.answer(), requireNonNullElse(verdict, NOT_PREFERRED));
      }
    }
  }
}
