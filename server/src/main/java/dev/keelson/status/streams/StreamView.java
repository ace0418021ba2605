package dev.keelson.status.streams;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.OffsetJump;
import dev.keelson.partition.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A stream's settings, and each of its partitions as that partition's leader sees it.
 *
 * @param settings all that have been set, under Kafka's names
 * @param mayBeStale whether the node could not reach the controller, so that the settings and the
 *     number of partitions may have changed
 */
public record StreamView(
    String name,
    boolean internal,
    long retentionMillis,
    long retentionBytes,
    int maxMessageBytes,
    SortedMap<String, String> settings,
    List<Partition> partitions,
    boolean mayBeStale) {

  public StreamView asPossiblyStale() {
    return new StreamView(
        name,
        internal,
        retentionMillis,
        retentionBytes,
        maxMessageBytes,
        settings,
        partitions,
        true);
  }

  /**
   * One partition. If no leader answered, {@code log} is null and each replica's role is either
   * {@code DOWN} or {@code UNKNOWN}.
   */
  public record Partition(
      int partition,
      boolean pinned,
      Condition condition,
      @Nullable Log log,
      List<Replica> replicas) {}

  /** How a partition is, the gravest first. The ordinal is sent. */
  public enum Condition {
    NO_LEADER,
    /** It has a leader, which has for some seconds been unable to save anything. */
    STUCK,
    /** A voter is down or missing. */
    UNDER_REPLICATED,
    OK;

    public static Condition ofLed(ReplicaStatus led, @Nullable Placement placement) {
      return led.stuck() ? STUCK : isUnderReplicated(led, placement) ? UNDER_REPLICATED : OK;
    }

    public Condition graver(Condition other) {
      return compareTo(other) <= 0 ? this : other;
    }
  }

  public record Log(
      int leader,
      int epoch,
      long startOffset,
      long endOffset,
      long sizeBytes,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<OffsetJump> jumps) {
    public Log {
      jumps = Objects.requireNonNullElse(jumps, List.of());
    }

    /** The most messages that it can hold from {@code offset} on. */
    public long messagesFrom(long offset) {
      return OffsetJump.messagesBetween(jumps, Math.max(offset, startOffset), endOffset);
    }
  }

  public record Replica(int node, Role role, long backlogEntries) {}

  public enum Role {
    LEADER,
    FOLLOWER,
    /** It has yet to catch up, and does not count towards a majority. */
    JOINING,
    DOWN,
    UNKNOWN
  }

  public static StreamView of(
      Topic topic,
      Map<Long, Placement> placements,
      Set<Integer> down,
      Map<Long, ReplicaStatus> led) {
    var partitions = new ArrayList<Partition>();
    for (long partitionId : topic.partitionIds()) {
      partitions.add(
          partition(partitions.size(), placements.get(partitionId), down, led.get(partitionId)));
    }
    var settings = topic.settings();
    var overrides = new TreeMap<String, String>();
    settings.overridden().forEach(setting -> overrides.put(setting.key(), settings.text(setting)));
    return new StreamView(
        topic.name(),
        settings.internal(),
        settings.retentionMillis(),
        settings.retentionBytes(),
        settings.maxMessageBytes(),
        overrides,
        partitions,
        false);
  }

  public static boolean isUnderReplicated(ReplicaStatus led, @Nullable Placement placement) {
    int voters = 1;
    for (ReplicaStatus.Follower follower : led.followers()) {
      voters += follower.up() && follower.voter() ? 1 : 0;
    }
    return placement != null && voters < placement.slots().size();
  }

  public static Partition partition(
      int number, @Nullable Placement placement, Set<Integer> down, @Nullable ReplicaStatus led) {
    var replicas = new TreeMap<Integer, Replica>();
    if (placement != null) {
      Role unheard = led == null ? Role.UNKNOWN : Role.JOINING;
      for (int node : placement.replicas()) {
        replicas.put(node, new Replica(node, down.contains(node) ? Role.DOWN : unheard, 0));
      }
    }
    boolean pinned = placement != null && placement.pinned();
    if (led == null) {
      return new Partition(
          number, pinned, Condition.NO_LEADER, null, List.copyOf(replicas.values()));
    }
    for (ReplicaStatus.Follower follower : led.followers()) {
      Role role = !follower.up() ? Role.DOWN : follower.voter() ? Role.FOLLOWER : Role.JOINING;
      replicas.put(follower.node(), new Replica(follower.node(), role, follower.backlogEntries()));
    }
    replicas.put(led.leader(), new Replica(led.leader(), Role.LEADER, 0));
    var log =
        new Log(
            led.leader(),
            led.epoch(),
            led.startOffset(),
            led.endOffset(),
            led.sizeBytes(),
            led.jumps());
    return new Partition(
        number, pinned, Condition.ofLed(led, placement), log, List.copyOf(replicas.values()));
  }
}
