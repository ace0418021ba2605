package dev.keelson.http.groups;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.TopicIds;
import dev.keelson.http.groups.GroupReport.Answers;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One reset of a group's offsets. It finds every new offset first, and then commits them in one
 * request, which the coordinator refuses if the group has a member by then.
 */
final class OffsetReset {
  private static final int LOOKUPS_AT_ONCE = 32;

  /** Fewer, because a search by time holds a whole batch in memory. */
  private static final int SEARCHES_AT_ONCE = 2;

  private static final long RETRY_NANOS = Nanos.millis(100);

  /** Long enough for an election. */
  private static final long LEADER_WAIT_NANOS = Nanos.seconds(5);

  private record Target(Topic topic, int partition, @Nullable Long previousOffset) {}

  private final Loop loop;
  private final GroupClient client;
  private final Exchange exchange;
  private final OffsetFinder finder;
  private final String group;
  private final ResetRequest request;
  private final List<Target> targets = new ArrayList<>();
  private long[] offsets = {};
  private String previousTag = "";
  private int started;
  private int finished;
  private @Nullable Problem failure;

  OffsetReset(
      Loop loop, GroupClient client, OffsetFinder finder, String group, ResetRequest request) {
    this.loop = loop;
    this.client = client;
    this.exchange = client.exchange();
    this.finder = finder;
    this.group = group;
    this.request = request;
  }

  void start(Answers now) {
    if (!now.group().members().isEmpty()) {
      throw GroupClient.hasMembers(group);
    }
    boolean knowsAll =
        request.stream() == null
            ? now.offsets().topics().stream()
                .allMatch(
                    t -> knows(t.name(), t.partitions().stream().map(p -> p.partitionIndex())))
            : request.partitions() != null
                && knows(request.stream(), request.partitions().stream());
    if (knowsAll && request.offsets() == null) {
      begin(now);
    } else {
      // That a stream does not exist, or has no further partitions, needs the controller's word.
      exchange.requireConfirmation(() -> begin(now));
    }
  }

  private boolean knows(String stream, Stream<@Nullable Integer> partitions) {
    Topic topic = client.cluster().metadata().topic(stream);
    return topic != null && partitions.allMatch(p -> p == null || p < topic.partitions());
  }

  private void begin(Answers now) {
    client.requireMatch(now);
    previousTag = client.tagOf(now);
    Map<String, Map<Integer, Long>> committed = new HashMap<>();
    for (var topic : now.offsets().topics()) {
      var byPartition = new HashMap<Integer, Long>();
      topic.partitions().forEach(p -> byPartition.put(p.partitionIndex(), p.committedOffset()));
      committed.put(topic.name(), byPartition);
    }
    if (request.offsets() != null) {
      for (String name : request.offsets().keySet()) {
        List<Integer> partitions = List.copyOf(request.offsetsIn(name).keySet());
        addTargets(readableTopic(name), partitions, committed.getOrDefault(name, Map.of()));
      }
    } else if (request.stream() != null) {
      Topic topic = readableTopic(request.stream());
      addTargets(topic, chosenPartitions(topic), committed.getOrDefault(topic.name(), Map.of()));
    } else if (!now.exists()) {
      throw GroupClient.noSuchGroup(group);
    } else if (committed.isEmpty()) {
      throw Problem.badRequest(group + " has committed no offsets. Say which stream.");
    } else {
      for (String name : committed.keySet().stream().sorted().toList()) {
        Map<Integer, Long> previous = committed.getOrDefault(name, Map.of());
        addTargets(readableTopic(name), List.copyOf(previous.keySet()), previous);
      }
    }
    offsets = new long[targets.size()];
    int atOnce = request.timeMillis() == null ? LOOKUPS_AT_ONCE : SEARCHES_AT_ONCE;
    IntStream.range(0, Math.min(atOnce, targets.size())).forEach(_ -> findNext());
  }

  private Topic readableTopic(String name) {
    exchange.require(new Permission.OnStream(AclOperation.READ, name));
    Topic topic = client.cluster().metadata().topic(name);
    if (topic == null) {
      throw new Problem(Problem.Kind.NO_SUCH_STREAM, "There is no stream named '" + name + "'.");
    }
    return topic;
  }

  private List<Integer> chosenPartitions(Topic topic) {
    if (request.partitions() == null) {
      return IntStream.range(0, topic.partitions()).boxed().toList();
    }
    return request.partitions().stream().map(p -> p == null ? -1 : p).distinct().toList();
  }

  private void addTargets(Topic topic, List<Integer> partitions, Map<Integer, Long> previous) {
    for (int partition : partitions.stream().sorted().toList()) {
      if (topic.partitionId(partition) < 0) {
        throw Problem.badRequest(
            "The partitions of %s are 0 to %d.".formatted(topic.name(), topic.partitions() - 1));
      }
      targets.add(new Target(topic, partition, previous.get(partition)));
    }
  }

  private void findNext() {
    find(started++, loop.nanos() + LEADER_WAIT_NANOS);
  }

  private void find(int index, long deadlineNanos) {
    Target target = targets.get(index);
    // A leader on this node answers inside the call, so the stack is unwound before the next.
    finder.find(
        target.topic().partitionId(target.partition()),
        request.of(target.topic().name(), target.partition()),
        offset ->
            loop.schedule(0, () -> exchange.attempt(() -> found(index, offset, deadlineNanos))));
  }

  private void found(int index, OptionalLong offset, long deadlineNanos) {
    if (exchange.isAbandoned()) {
      failure = Problem.clientGone();
    } else if (offset.isPresent()) {
      offsets[index] = offset.getAsLong();
    } else if (loop.nanos() < deadlineNanos && failure == null) {
      loop.schedule(RETRY_NANOS, () -> exchange.attempt(() -> find(index, deadlineNanos)));
      return;
    } else if (failure == null) {
      Target target = targets.get(index);
      failure =
          Problem.unavailable(
              "The leader of partition %d of %s does not answer. No offset was changed."
                  .formatted(target.partition(), target.topic().name()));
    }
    finished++;
    if (failure == null && started < targets.size()) {
      findNext();
    } else if (finished == started) {
      finish();
    }
  }

  private void finish() {
    if (failure != null) {
      throw failure;
    }
    if (request.dryRun()) {
      answer();
    } else {
      exchange.offLoop(this::commitRequest, commit -> client.reset(commit, this::committed));
    }
  }

  private OffsetCommitRequestData commitRequest() {
    var commit = new OffsetCommitRequestData().setGroupId(group);
    for (int i = 0; i < targets.size(); i++) {
      Topic topic = targets.get(i).topic();
      if (commit.topics().isEmpty() || !commit.topics().getLast().name().equals(topic.name())) {
        var named = new OffsetCommitRequestTopic().setName(topic.name());
        commit.topics().add(named.setTopicId(TopicIds.idOf(topic)));
      }
      var partition = new OffsetCommitRequestPartition().setCommittedOffset(offsets[i]);
      partition.setPartitionIndex(targets.get(i).partition());
      commit.topics().getLast().partitions().add(partition);
    }
    return commit;
  }

  private void committed(OffsetCommitResponseData response) {
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        Errors error = Errors.forCode(partition.errorCode());
        if (error != Errors.NONE) {
          throw new Problem(
              Problem.Kind.CONFLICT,
              "The offset in partition %d of %s was refused with %s. Others may have been reset."
                  .formatted(partition.partitionIndex(), topic.name(), error));
        }
      }
    }
    answer();
  }

  private void answer() {
    exchange.offLoop(() -> Response.json(result()), exchange::reply);
  }

  private ResetResult result() {
    List<ResetResult.Partition> partitions = new ArrayList<>();
    for (Target target : targets) {
      long offset = offsets[partitions.size()];
      partitions.add(
          new ResetResult.Partition(
              target.topic().name(), target.partition(), target.previousOffset(), offset));
    }
    return new ResetResult(request.dryRun(), partitions, previousTag);
  }
}
