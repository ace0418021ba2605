package dev.keelson.group.state;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Summary;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Offsets are stored by their stream's name, but belong to one partition, and a merge can move a
 * name from one stream to another. So an offset that a namesake's would overwrite is put under a
 * spare key, which has the partition's id.
 */
public record OffsetStore(Cluster cluster, GroupStateLog state) {
  /** The offset in the partition that the key names now. */
  public @Nullable Offset get(GroupRecordKey key) {
    GroupRecordKey place = placeOf(key);
    return place == null ? null : state.table().offset(place);
  }

  /** Creates the group if need be. */
  public void put(GroupRecordKey key, Offset offset) {
    if (!state.table().summaries().containsKey(key.group())) {
      state.put(GroupRecordKey.summary(key.group()), Summary.ofNewGroup(state.nowMillis()));
    }
    Offset before = state.table().offset(key);
    if (before != null
        && before.partitionId() != offset.partitionId()
        && !PausedCleanup.isGoneForGood(before.partitionId(), cluster.metadata())) {
      state.put(spareKey(key.group(), before.partitionId()), before);
    }
    state.put(key, offset);
  }

  /** Adds an offset from another topic of groups, unless the group has one in that partition. */
  void putIfAbsent(GroupRecordKey key, Offset offset) {
    if (placeOf(key, offset.partitionId()) == null) {
      put(key, offset);
    }
  }

  /** Returns whether there was such an offset. */
  public boolean delete(GroupRecordKey key) {
    boolean existed = false;
    while (placeOf(key) instanceof GroupRecordKey place) {
      state.put(place, null);
      existed = true;
    }
    return existed;
  }

  private @Nullable GroupRecordKey placeOf(GroupRecordKey key) {
    Metadata metadata = cluster.metadata();
    if (state.table().offset(key) instanceof Offset offset
        && offset.partitionId() >= metadata.nextPartitionId()) {
      return key; // An earlier coordinator had newer metadata.
    }
    Topic topic = metadata.topic(key.name());
    return topic == null ? null : placeOf(key, topic.partitionId(key.partition()));
  }

  private @Nullable GroupRecordKey placeOf(GroupRecordKey key, long partitionId) {
    String formerName = Topic.nameBeforeDisplacement(key.name());
    return Stream.of(
            key,
            GroupRecordKey.offset(key.group(), formerName, key.partition()),
            spareKey(key.group(), partitionId))
        .filter(
            place ->
                state.table().offset(place) instanceof Offset o && o.partitionId() == partitionId)
        .findFirst()
        .orElse(null);
  }

  /** No stream has such a name. */
  static GroupRecordKey spareKey(String group, long partitionId) {
    return GroupRecordKey.offset(group, "#" + partitionId, 0);
  }
}
