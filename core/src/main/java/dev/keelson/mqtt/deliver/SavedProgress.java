package dev.keelson.mqtt.deliver;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.Subscriptions;
import dev.keelson.mqtt.topic.RuleLists;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a session has got, for an operator.
 *
 * @param nextPartitionId partitions from this id on are new to the session, and are owed whole
 * @param offsets by partition, of the first message that it has yet to acknowledge
 */
public record SavedProgress(
    List<Interest> interests, long nextPartitionId, Map<Long, Long> offsets) {
  /** Counts the partitions that have been created since the session last looked. */
  public Subscriptions describe(Metadata metadata, RuleLists lists) {
    var all = new TreeMap<>(offsets);
    interests.stream()
        .filter(each -> !each.isShared())
        .flatMap(each -> streamsNamed(lists.streamsFor(each.filter()), metadata).stream())
        .filter(each -> !each.settings().isReadOnly())
        .flatMap(each -> each.partitionIds().stream())
        .filter(id -> id >= nextPartitionId)
        .takeWhile(_ -> all.size() <= Subscriptions.MAX_PARTITIONS)
        .forEach(id -> all.putIfAbsent(id, 0L));
    return Subscriptions.of(interests.stream().map(Interest::text).toList(), all);
  }

  private Collection<Topic> streamsNamed(@Nullable Set<String> names, Metadata metadata) {
    if (names != null) {
      return names.stream().map(metadata::topic).filter(Objects::nonNull).toList();
    }
    return metadata.nextPartitionId() > nextPartitionId ? metadata.topicsInAnyOrder() : List.of();
  }
}
