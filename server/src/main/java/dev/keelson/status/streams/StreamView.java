package dev.keelson.status.streams;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.OffsetJump;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.ReplicaStatus.Pace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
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
    /** A voter is down, behind or missing, or a replica lacks what a voting spare lacks. */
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
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<OffsetJump> jumps,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long archivedBytes) {
    public Log {
      jumps = Objects.requireNonNullElse(jumps, List.of());
    }

    /** On its leader's disk, and what is only in the bucket. */
    public long totalBytes() {
      return sizeBytes + archivedBytes;
    }

    /** The most messages that it can hold from {@code offset} on. */
    public long messagesFrom(long offset) {
      return OffsetJump.messagesBetween(jumps, Math.max(offset, startOffset), endOffset);
    }
  }

  /**
   * One replica.
   *
   * @param behind whether it is up, and has not been caught up for two seconds
   * @param spare whether it may lack the partition's older messages
   */
  public record Replica(int node, Role role, long backlogEntries, boolean behind, boolean spare) {}

  public enum Role {
    LEADER,
    FOLLOWER,
    /** It has yet to catch up, and does not count towards a majority. */
    JOINING,
    /** A spare has its vote. It keeps its messages, and gets the vote back when it is well. */
    REPLACED,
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
    return new StreamView(
        topic.name(),
        settings.internal(),
        settings.retentionMillis(),
        settings.retentionBytes(),
        settings.maxMessageBytes(),
        settings.byName(),
        partitions,
        false);
  }

  public static boolean isUnderReplicated(ReplicaStatus led, @Nullable Placement placement) {
    int voters = 1;
    for (ReplicaStatus.Follower follower : led.followers()) {
      voters += follower.up() && follower.voter() && follower.pace() != Pace.BEHIND ? 1 : 0;
    }
    return placement != null
        && (voters < placement.slots().size() || !led.withoutHistory().isEmpty());
  }

  public static boolean isBehind(ReplicaStatus.Follower follower) {
    return follower.up() && follower.pace() == Pace.BEHIND;
  }

  public static boolean hasVotingSpare(ReplicaStatus led, Placement placement) {
    return !placement.spares().isEmpty()
        && (placement.hasSpareOn(led.leader())
            || led.followers().stream().anyMatch(f -> f.voter() && placement.hasSpareOn(f.node())));
  }

  /** Whether a spare votes in place of this follower. */
  public static boolean isReplaced(
      ReplicaStatus.Follower follower, ReplicaStatus led, @Nullable Placement placement) {
    return !follower.voter()
        && placement != null
        && hasVotingSpare(led, placement)
        && !placement.hasSpareOn(follower.node())
        && (!placement.isMoving() || placement.replicasBeforeMove().contains(follower.node()));
  }

  public static Partition partition(
      int number, @Nullable Placement placement, Set<Integer> down, @Nullable ReplicaStatus led) {
    var replicas = new TreeMap<Integer, Replica>();
    IntPredicate isSpare = node -> placement != null && placement.hasSpareOn(node);
    if (placement != null) {
      Role unheard = led == null ? Role.UNKNOWN : Role.JOINING;
      var nodes = new ArrayList<>(placement.replicas());
      placement.spares().forEach(spare -> nodes.add(spare.slot().node()));
      for (int node : nodes) {
        Role role = down.contains(node) ? Role.DOWN : unheard;
        replicas.put(node, new Replica(node, role, 0, false, isSpare.test(node)));
      }
    }
    boolean pinned = placement != null && placement.pinned();
    if (led == null) {
      return new Partition(
          number, pinned, Condition.NO_LEADER, null, List.copyOf(replicas.values()));
    }
    for (ReplicaStatus.Follower follower : led.followers()) {
      Role withoutVote = isReplaced(follower, led, placement) ? Role.REPLACED : Role.JOINING;
      Role role = !follower.up() ? Role.DOWN : follower.voter() ? Role.FOLLOWER : withoutVote;
      replicas.put(
          follower.node(),
          new Replica(
              follower.node(),
              role,
              follower.backlogEntries(),
              isBehind(follower),
              isSpare.test(follower.node())));
    }
    replicas.put(
        led.leader(), new Replica(led.leader(), Role.LEADER, 0, false, isSpare.test(led.leader())));
    var log =
        new Log(
            led.leader(),
            led.epoch(),
            led.startOffset(),
            led.endOffset(),
            led.sizeBytes(),
            led.jumps(),
            led.archivedBytes());
    return new Partition(
        number, pinned, Condition.ofLed(led, placement), log, List.copyOf(replicas.values()));
  }
}
