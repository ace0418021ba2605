package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks one partition's records once a minute, a few at a time. It removes expired offsets, the
 * offsets of deleted topics, and groups that have long been empty. It also activates each group
 * that has members, so that their sessions expire even if none of them ever calls this coordinator.
 */
record GroupExpiry(
    Loop loop,
    Cluster cluster,
    LeaderHandle leadership,
    GroupStateLog state,
    Consumer<String> activate) {
  private static final int RECORDS_PER_STEP = 256;
  private static final long STEP_NANOS = Nanos.millis(10);
  private static final long REST_NANOS = Nanos.seconds(60);

  void start() {
    stepAfter(null);
  }

  private void stepAfter(@Nullable GroupRecordKey visited) {
    if (leadership.isOver()) {
      return;
    }
    GroupRecordKey last = visited;
    for (int i = 0; i < RECORDS_PER_STEP && !state.isBacklogged(); i++) {
      var next = state.table().after(last);
      if (next == null) {
        loop.schedule(REST_NANOS, this::start);
        return;
      }
      last = next.getKey();
      if (isObsolete(last, next.getValue())) {
        state.put(last, null);
      } else if (next.getValue() instanceof Summary summary && summary.phase() != Phase.EMPTY) {
        activate.accept(last.group());
      }
    }
    GroupRecordKey reached = last;
    loop.schedule(STEP_NANOS, () -> stepAfter(reached));
  }

  private boolean isObsolete(GroupRecordKey key, GroupRecord record) {
    return switch (record) {
      case Membership _ -> false;
      case Summary _ -> {
        var next = state.table().after(key);
        boolean alone = next == null || !next.getKey().group().equals(key.group());
        yield alone && emptyMillis(key.group()) > GroupLimits.EMPTY_GROUP_MILLIS;
      }
      case Offset offset ->
          isGoneForGood(offset.partitionId())
              || Math.min(emptyMillis(key.group()), state.nowMillis() - offset.commitMillis())
                  > offset.retentionMillis();
    };
  }

  /** While cleanup is paused, a merge may yet bring back a partition that a recovery lacks. */
  private boolean isGoneForGood(long partitionId) {
    return cluster.metadata().isDeleted(partitionId)
        && !PausedCleanup.isFromBefore(partitionId, cluster.metadata());
  }

  private long emptyMillis(String group) {
    Summary summary = state.table().summaries().get(group);
    return summary != null && summary.phase() == Phase.EMPTY
        ? state.nowMillis() - summary.sinceMillis()
        : 0;
  }
}
