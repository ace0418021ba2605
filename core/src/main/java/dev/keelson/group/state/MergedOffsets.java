package dev.keelson.group.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.record.decode.RecordReader;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one coordinator's offsets with their partitions when a returning node's metadata is merged,
 * or a hidden stream is restored.
 *
 * <p>An offset is stored under its stream's name, but belongs to one partition, and those can move
 * a name from one stream to another. And if the recovery lacked the groups' own topic and another
 * was made, the merge adopts the first under a {@linkplain Topic#displacedName displaced name}. The
 * coordinator then reads its part of that topic, once, for the offsets that it lacks.
 */
public final class MergedOffsets {
  private static final int OFFSETS_PER_STEP = 4096;

  private final CoordinatorRuntime runtime;
  private final Cluster cluster;
  private final long ownPartitionId;
  private final GroupStateLog state;
  private final Consumer<String> removeMembers;
  private final Runnable onMoved;
  private final Set<Long> begun = new HashSet<>();

  /** The partitions of displaced topics that are still to be read. The first is being read. */
  private final Queue<Long> unread = new ArrayDeque<>();

  private @Nullable List<String> knownMerges;
  private @Nullable Long knownRenaming;
  private long followedVersion = -1;
  private boolean isMoving;

  /** The groups up to this key have their offsets under the right names. */
  private @Nullable GroupRecordKey moved;

  /**
   * {@code removeMembers} is called for each group whose offsets have moved. Its members' positions
   * may be of another stream, so they must join again and ask, and not commit those. {@code
   * onMoved} is called when all offsets are under the right names again.
   */
  public MergedOffsets(
      CoordinatorRuntime runtime,
      GroupStateLog state,
      Consumer<String> removeMembers,
      Runnable onMoved) {
    this.runtime = runtime;
    this.onMoved = onMoved;
    cluster = runtime.cluster;
    ownPartitionId = runtime.leadership.partitionId();
    this.state = state;
    this.removeMembers = removeMembers;
  }

  /** Call this before a commit, which could overwrite the offset in a stream that may come back. */
  public static void spareNamesakes(
      GroupRecordKey key, long partitionId, GroupStateLog state, Metadata metadata) {
    Offset before = state.table().offset(key);
    if (before != null
        && before.partitionId() != partitionId
        && !metadata.isGone(before.partitionId())) {
      state.put(spareKey(key.group(), before.partitionId()), before);
    }
  }

  /**
   * Begins the moves that the metadata calls for, and returns whether none is under way. Requests
   * must wait while one is. A change that the control loop is still applying is left for the next
   * call.
   */
  public boolean followMetadata() {
    Metadata metadata = cluster.metadata();
    long version = metadata.version();
    if (version != followedVersion) {
      List<String> merges = ValueFamily.MERGE_REPORTS.names(metadata);
      Long renaming = ValueFamily.LAST_RENAMING.get(metadata, ValueFamily.ONLY);
      if (metadata.isStillAt(version)) {
        followedVersion = version;
        follow(metadata, merges, renaming);
      }
    }
    return !isMoving;
  }

  private void follow(Metadata metadata, List<String> merges, @Nullable Long renaming) {
    Topic own = metadata.topicOf(ownPartitionId);
    boolean hasNewMerge = History.idOf(metadata) != 0 && !merges.equals(knownMerges);
    if ((!hasNewMerge && Objects.equals(renaming, knownRenaming)) || own == null) {
      return;
    }
    knownMerges = merges;
    knownRenaming = renaming;
    moveToTheirNames();
    for (Topic displaced : metadata.displacedFrom(own.name())) {
      int index = own.partitionIds().indexOf(ownPartitionId);
      for (long source :
          displaced.partitions() == own.partitions()
              ? List.of(displaced.partitionId(index))
              : displaced.partitionIds()) {
        if (begun.add(source) && state.table().offset(doneKey(source)) == null) {
          unread.add(source);
          if (unread.size() == 1) {
            readNext();
          }
        }
      }
    }
  }

  private void readNext() {
    if (!unread.isEmpty()) {
      long source = unread.element();
      var found = new GroupRecordTable(GroupLimits.MAX_PARTITION_BYTES);
      runtime.readAll(
          source,
          batch ->
              RecordReader.forEachValue(batch, value -> GroupRecordFormat.decode(value, found)),
          () -> take(source, found, null));
    }
  }

  /** The other topic's times are by another clock, so the offsets count as committed now. */
  private void take(long source, GroupRecordTable found, @Nullable GroupRecordKey taken) {
    long nowMillis = state.nowMillis();
    Topic own = requireNonNull(cluster.metadata().topicOf(ownPartitionId));
    int left = OFFSETS_PER_STEP;
    for (var next = found.after(taken); next != null; next = found.after(next.getKey())) {
      String group = next.getKey().group();
      Summary summary = found.summaries().get(group);
      if (next.getValue() instanceof Offset offset
          && (summary == null || summary.type() != GroupRecord.GroupType.SHARE)
          && !next.getKey().equals(doneKey(offset.partitionId()))
          && GroupRoom.partitionOf(group, own) == ownPartitionId) {
        state.put(spareKey(group, offset.partitionId()), offset.committedAt(nowMillis));
      }
      if (--left == 0) {
        GroupRecordKey reached = next.getKey();
        later(() -> take(source, found, reached));
        return;
      }
    }
    state.put(doneKey(source), new Offset(source, 0, -1, "", nowMillis, 0, Long.MAX_VALUE));
    moveToTheirNames();
    unread.remove();
    readNext();
  }

  private void later(Runnable step) {
    state.whenSaved(() -> runtime.schedule(0, step));
  }

  private void moveToTheirNames() {
    moved = null;
    if (!isMoving) {
      isMoving = true;
      moveSomeGroups();
    }
  }

  private void moveSomeGroups() {
    for (int left = OFFSETS_PER_STEP; left > 0; ) {
      var next = state.table().after(moved);
      if (next == null) {
        isMoving = false;
        runtime.schedule(0, onMoved);
        return;
      }
      String group = next.getKey().group();
      moveOffsetsOf(group);
      left -= 1 + state.table().offsetCount(group);
      moved = new GroupRecordKey(group + '\0', GroupRecord.Kind.SUMMARY, "", -1);
    }
    later(this::moveSomeGroups);
  }

  private void moveOffsetsOf(String group) {
    var misplaced = state.table().misnamedOffsets(group, cluster.metadata());
    misplaced.entrySet().removeIf(at -> at.getKey().equals(doneKey(at.getValue().partitionId())));
    // A successor may find any prefix of these changes, so an offset is always under some key.
    if (!misplaced.isEmpty()) {
      removeMembers.accept(group);
    }
    var spares = new TreeMap<GroupRecordKey, Offset>();
    misplaced.forEach(
        (key, offset) -> {
          GroupRecordKey spare = spareKey(key.group(), offset.partitionId());
          spares.put(spare, offset);
          if (!key.equals(spare)) {
            state.put(spare, offset);
            state.put(key, null);
          }
        });
    spares.forEach(
        (spare, offset) -> {
          if (!state.table().summaries().containsKey(spare.group())) {
            state.put(GroupRecordKey.summary(spare.group()), Summary.ofNewGroup(state.nowMillis()));
          }
          GroupRecordKey key = rightKey(spare, offset);
          Offset later = state.table().offset(key);
          if (later == null || later.partitionId() != offset.partitionId()) {
            spareNamesakes(key, offset.partitionId(), state, cluster.metadata());
            state.put(key, offset);
          }
          state.put(spare, null);
        });
  }

  /** The offset in a partition that is not known stays where it is. */
  private GroupRecordKey rightKey(GroupRecordKey key, Offset offset) {
    long partitionId = offset.partitionId();
    Topic topic = cluster.metadata().topicOf(partitionId);
    return topic != null && !topic.name().equals(key.name()) && !key.equals(doneKey(partitionId))
        ? GroupRecordKey.offset(
            key.group(), topic.name(), Collections.binarySearch(topic.partitionIds(), partitionId))
        : key;
  }

  /** No stream has such a name, and it sorts before theirs. */
  private static GroupRecordKey spareKey(String group, long partitionId) {
    return GroupRecordKey.offset(group, "#" + partitionId, 0);
  }

  /** A second import would bring back offsets that have been deleted. No group has this name. */
  private static GroupRecordKey doneKey(long source) {
    return spareKey("", source);
  }
}
