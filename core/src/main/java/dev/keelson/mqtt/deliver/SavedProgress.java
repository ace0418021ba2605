package dev.keelson.mqtt.deliver;

import dev.keelson.cluster.metadata.LastOpening;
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
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How far a session has got, for an operator.
 *
 * @param nextPartitionId partitions from this id on are new to the session, and are owed whole
 * @param metadataVersion at which it last looked for partitions
 * @param offsets by partition, of the first message that it has yet to acknowledge
 */
public record SavedProgress(
    List<Interest> interests, long nextPartitionId, long metadataVersion, Map<Long, Long> offsets) {
  /**
   * Counts the partitions that have been created since the session last looked. If a rule or a
   * merge has brought it an older one, it has yet to find where it begins there, and no offsets are
   * given.
   */
  public Subscriptions describe(Metadata metadata, RuleLists lists) {
    var all = new TreeMap<>(offsets);
    var lacking = new TreeSet<Long>();
    interests.stream()
        .filter(each -> !each.isShared())
        .flatMap(each -> streamsNamed(lists.streamsFor(each.filter()), metadata).stream())
        .filter(each -> !each.settings().isReadOnly())
        .flatMap(each -> each.partitionIds().stream())
        .filter(
            id -> !offsets.containsKey(id) && (id >= nextPartitionId || isOpenedSince(metadata)))
        .takeWhile(_ -> lacking.size() <= Subscriptions.MAX_PARTITIONS)
        .forEach(lacking::add);
    lacking.forEach(id -> all.put(id, 0L));
    if (lacking.lower(nextPartitionId) != null) {
      all.clear();
    }
    return Subscriptions.of(interests.stream().map(Interest::text).toList(), all);
  }

  private Collection<Topic> streamsNamed(@Nullable Set<String> names, Metadata metadata) {
    if (names != null) {
      return names.stream().map(metadata::topic).filter(Objects::nonNull).toList();
    }
    return metadata.nextPartitionId() > nextPartitionId || isOpenedSince(metadata)
        ? metadata.topicsInAnyOrder()
        : List.of();
  }

  private boolean isOpenedSince(Metadata metadata) {
    return LastOpening.versionIn(metadata) > metadataVersion;
  }
}
