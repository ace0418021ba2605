package dev.keelson.transaction;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.GroupRoom;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The partitions and the consumer groups that a transaction has written to, and that are owed its
 * markers.
 */
public record Participants(List<Long> partitions, List<String> groups) {
  public static final Participants NONE = new Participants(List.of(), List.of());

  public static Participants ofPartitions(List<Long> partitions) {
    return new Participants(partitions, List.of());
  }

  public static Participants ofGroup(String group) {
    return new Participants(List.of(), List.of(group));
  }

  public int size() {
    return partitions.size() + groups.size();
  }

  /** The numbers of the partitions that still exist, by the names of their topics. */
  public SortedMap<String, List<Integer>> byTopic(Metadata metadata) {
    var numbers = new TreeMap<String, List<Integer>>();
    var own = new HashSet<>(partitions);
    partitions.stream()
        .map(metadata::topicOf)
        .filter(Objects::nonNull)
        .forEach(
            topic ->
                numbers.computeIfAbsent(
                    topic.name(),
                    _ ->
                        IntStream.range(0, topic.partitions())
                            .filter(index -> own.contains(topic.partitionId(index)))
                            .boxed()
                            .toList()));
    return numbers;
  }

  /**
   * Whether a recovery after this metadata version may have dropped what one of them had been
   * given. A recovery of the controller may have lacked the groups' topic altogether.
   */
  boolean wereRecoveredAfter(long version, Metadata metadata) {
    if (metadata.lastRecoveryVersion() <= version) {
      return false;
    }
    var ids = new ArrayList<>(partitions);
    Topic ofGroups = metadata.topic(Topic.GROUPS);
    for (String group : groups) {
      ids.add(ofGroups == null ? -1 : GroupRoom.partitionOf(group, ofGroups));
      ids.add(Cluster.CONTROLLER_PARTITION);
    }
    return ids.stream()
        .map(metadata::placement)
        .filter(Objects::nonNull)
        .map(Placement::recovery)
        .anyMatch(point -> point.isOfRecovery() && point.version() > version);
  }

  /** One for each partition and each group. */
  Stream<Participants> each() {
    return Stream.concat(
        partitions.stream().map(partitionId -> ofPartitions(List.of(partitionId))),
        groups.stream().map(Participants::ofGroup));
  }

  Participants plus(Participants more) {
    return new Participants(union(partitions, more.partitions), union(groups, more.groups));
  }

  /** Only for a result of {@link #plus}, which is sorted. */
  boolean include(Participants some) {
    return some.partitions.stream()
            .allMatch(each -> Collections.binarySearch(partitions, each) >= 0)
        && groups.containsAll(some.groups);
  }

  private static <T extends Comparable<T>> List<T> union(List<T> some, List<T> others) {
    return Stream.concat(some.stream(), others.stream()).sorted().distinct().toList();
  }

  long weightBytes() {
    return 24L * partitions.size()
        + groups.stream().mapToLong(group -> 48 + 2L * group.length()).sum();
  }

  Encoder write(Encoder out) {
    return out.list(partitions, out::number).list(groups, out::text);
  }

  static Participants read(Decoder in) {
    return new Participants(in.list(in::number), in.list(in::text));
  }
}
