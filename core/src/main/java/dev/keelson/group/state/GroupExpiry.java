package dev.keelson.group.state;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks one partition's records about once a minute, a few at a time. It removes expired offsets,
 * the offsets of deleted topics, and groups that have long been empty. It also activates each group
 * that has members, so that their sessions expire even if none of them ever calls this coordinator.
 *
 * <p>An idle offset expires only once it lies before its partition's start. A consumer then goes by
 * its {@code auto.offset.reset} with or without the offset, so its loss makes nobody skip a
 * message.
 */
public record GroupExpiry(
    CoordinatorRuntime runtime, GroupStateLog state, Consumer<String> activate) {
  private static final int OFFSETS_PER_STEP = 2048;

  /** Any other record counts for this many, since it may activate a group. */
  private static final int OFFSETS_PER_RECORD = 8;

  private static final double FULLNESS_FOR_DELETED = 0.6;

  private static final long STEP_NANOS = Nanos.millis(10);
  private static final long REST_NANOS = Nanos.seconds(60);

  /**
   * One pass over the records.
   *
   * @param starts of the partitions in which the previous walk found idle offsets
   * @param idleIn the partitions in which this walk has found some
   * @param wereGone the deleted partitions in which the previous walk found offsets, and since when
   * @param areGone the same for this walk
   */
  private record Walk(
      Map<Long, Long> starts,
      NavigableSet<Long> idleIn,
      Map<Long, Long> wereGone,
      Map<Long, Long> areGone) {}

  public void start() {
    stepAfter(null, new Walk(Map.of(), new TreeSet<>(), Map.of(), new HashMap<>()));
  }

  private void stepAfter(@Nullable GroupRecordKey visited, Walk walk) {
    GroupRecordKey last = visited;
    for (int work = 0; work < OFFSETS_PER_STEP && !state.isBacklogged(); ) {
      var next = state.table().after(last);
      if (next == null) {
        runtime.schedule(REST_NANOS, () -> findStarts(walk, new HashMap<>()));
        return;
      }
      last = next.getKey();
      work += next.getValue() instanceof Offset ? 1 : OFFSETS_PER_RECORD;
      if (isObsolete(last, next.getValue(), walk)) {
        state.put(last, null);
      } else if (next.getValue() instanceof Summary summary && summary.phase() != Phase.EMPTY) {
        activate.accept(last.group());
      }
    }
    GroupRecordKey reached = last;
    runtime.schedule(STEP_NANOS, () -> stepAfter(reached, walk));
  }

  /** Asks the partitions' leaders in turn, and then begins the next walk. */
  private void findStarts(Walk last, Map<Long, Long> starts) {
    Long partitionId = last.idleIn().pollFirst();
    if (partitionId == null) {
      stepAfter(null, new Walk(starts, new TreeSet<>(), last.areGone(), new HashMap<>()));
      return;
    }
    runtime.partitions.findExtent(
        partitionId,
        extent -> {
          if (extent != null) {
            starts.put(partitionId, extent.startOffset());
          }
          runtime.schedule(STEP_NANOS, () -> findStarts(last, starts));
        });
  }

  private boolean isObsolete(GroupRecordKey key, GroupRecord record, Walk walk) {
    return switch (record) {
      case Membership _ -> false;
      case Offset _ when key.kind() == GroupRecord.Kind.PENDING -> false;
      case Summary _ -> {
        var next = state.table().after(key);
        boolean alone = next == null || !next.getKey().group().equals(key.group());
        yield alone && emptyMillis(key.group()) > GroupLimits.EMPTY_GROUP_MILLIS;
      }
      case Offset offset when runtime.cluster.metadata().isHidden(offset.partitionId()) ->
          state.table().shareOfFullRoom() >= FULLNESS_FOR_DELETED;
      case Offset offset ->
          isGone(offset.partitionId())
              ? !mayBeRestored(offset.partitionId(), walk)
              : hasExpired(key.group(), offset, walk);
    };
  }

  /** In the middle of a change, a partition that is being created can look deleted. */
  private boolean isGone(long partitionId) {
    Metadata metadata = runtime.cluster.metadata();
    long version = metadata.version();
    return metadata.isGone(partitionId) && metadata.isStillAt(version);
  }

  /** A deleted stream's offsets stay while it can be restored, unless live ones need the room. */
  private boolean mayBeRestored(long partitionId, Walk walk) {
    long sinceMillis = walk.wereGone().getOrDefault(partitionId, state.nowMillis());
    walk.areGone().put(partitionId, sinceMillis);
    return state.nowMillis() - sinceMillis < runtime.cluster.backup().restorableMillis()
        && state.table().shareOfFullRoom() < FULLNESS_FOR_DELETED;
  }

  private boolean hasExpired(String group, Offset offset, Walk walk) {
    long idleMillis = Math.min(emptyMillis(group), state.nowMillis() - offset.commitMillis());
    if (idleMillis <= offset.retentionMillis()) {
      return false;
    }
    walk.idleIn().add(offset.partitionId());
    return offset.offset() < walk.starts().getOrDefault(offset.partitionId(), 0L);
  }

  private long emptyMillis(String group) {
    Summary summary = state.table().summaries().get(group);
    return summary != null && summary.phase() == Phase.EMPTY
        ? state.nowMillis() - summary.sinceMillis()
        : 0;
  }
}
