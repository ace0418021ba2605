package dev.keelson.status;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A stream's settings, and each of its partitions as that partition's leader sees it. */
public record StreamView(
    String name,
    boolean internal,
    long retentionMillis,
    long retentionBytes,
    int maxMessageBytes,
    List<Partition> partitions) {

  /**
   * One partition. If no leader answered, {@code log} is null and each replica's role is either
   * {@code DOWN} or {@code UNKNOWN}.
   */
  public record Partition(int partition, @Nullable Log log, List<Replica> replicas) {}

  public record Log(int leader, int epoch, long startOffset, long endOffset, long sizeBytes) {}

  public record Replica(int node, Role role, long lagEntries) {}

  public enum Role {
    LEADER,
    FOLLOWER,
    /** A learner: it is catching up, and has no vote yet. */
    JOINING,
    DOWN,
    UNKNOWN
  }

  static StreamView of(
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
        partitions);
  }

  private static Partition partition(
      int number, @Nullable Placement placement, Set<Integer> down, @Nullable ReplicaStatus led) {
    var replicas = new TreeMap<Integer, Replica>();
    if (placement != null) {
      Role unheard = led == null ? Role.UNKNOWN : Role.JOINING;
      for (int node : placement.replicas()) {
        replicas.put(node, new Replica(node, down.contains(node) ? Role.DOWN : unheard, 0));
      }
    }
    if (led == null) {
      return new Partition(number, null, List.copyOf(replicas.values()));
    }
    for (ReplicaStatus.Follower follower : led.followers()) {
      Role role = !follower.up() ? Role.DOWN : follower.voter() ? Role.FOLLOWER : Role.JOINING;
      replicas.put(follower.node(), new Replica(follower.node(), role, follower.lagEntries()));
    }
    replicas.put(led.leader(), new Replica(led.leader(), Role.LEADER, 0));
    var log =
        new Log(led.leader(), led.epoch(), led.startOffset(), led.endOffset(), led.sizeBytes());
    return new Partition(number, log, List.copyOf(replicas.values()));
  }
}
