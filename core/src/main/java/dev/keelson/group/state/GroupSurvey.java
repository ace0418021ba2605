package dev.keelson.group.state;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies what the metrics show of each group, a few groups in each cycle of their shard. A group is
 * copied whole or not at all, because a sum over some of its offsets would understate its lag.
 */
public final class GroupSurvey {
  private static final int RECORDS_PER_STEP = 2000;
  private static final long STEP_NANOS = Nanos.millis(1);

  public record GroupSize(String group, int members, boolean rebalancing) {}

  public record Result(List<GroupSize> groups, List<CommittedOffset> offsets, int omittedGroups) {
    public static final Result EMPTY = new Result(List.of(), List.of(), 0);
  }

  /** A table, and the loop that owns it. */
  public record Source(Loop loop, GroupRecordTable table) {}

  private final Deque<Source> sources;
  private final LongPredicate isLive;
  private final Consumer<Result> done;
  private final List<GroupSize> groups = new ArrayList<>();
  private final List<CommittedOffset> offsets = new ArrayList<>();
  private int roomForSeries;
  private int omittedGroups;
  private @Nullable String lastGroup;

  /**
   * A group takes two of the {@code maxSeries}, and each of its offsets one. Only offsets in live
   * partitions are copied, since one in a deleted stream would count as lag in its namesake.
   */
  public GroupSurvey(
      List<Source> sources, LongPredicate isLive, int maxSeries, Consumer<Result> done) {
    this.isLive = isLive;
    this.sources = new ArrayDeque<>(sources);
    this.roomForSeries = maxSeries;
    this.done = done;
  }

  /** {@code done} is called on any loop. */
  public void run() {
    Source next = sources.poll();
    if (next == null) {
      done.accept(new Result(groups, offsets, omittedGroups));
    } else {
      lastGroup = null;
      next.loop.execute(() -> copySome(next));
    }
  }

  private void copySome(Source source) {
    GroupRecordTable table = source.table;
    for (int visited = 0; visited < RECORDS_PER_STEP; ) {
      var summaries = table.summaries();
      var next = lastGroup == null ? summaries.firstEntry() : summaries.higherEntry(lastGroup);
      if (next == null) {
        run();
        return;
      }
      lastGroup = next.getKey();
      visited += copy(table, lastGroup, next.getValue());
    }
    source.loop.schedule(STEP_NANOS, () -> copySome(source));
  }

  /** Returns the number of records that it visited. */
  private int copy(GroupRecordTable table, String group, Summary summary) {
    if (summary.type() == GroupRecord.GroupType.SHARE) {
      return 1; // Its partitions' leaders report it.
    }
    int series = 2 + table.offsetCount(group);
    if (series > roomForSeries) {
      omittedGroups++;
      return 1 + series / OffsetPage.MAX_ROWS;
    }
    roomForSeries -= series;
    int members = table.memberships(group).size();
    boolean rebalancing = summary.phase() != Phase.EMPTY && summary.phase() != Phase.STABLE;
    groups.add(new GroupSize(group, members, rebalancing));
    table
        .offsetsAfter(GroupRecordKey.beforeOffsets(group))
        .filter(
            at -> Topic.isValidName(at.getKey().name()) && isLive.test(at.getValue().partitionId()))
        .map(
            at ->
                new CommittedOffset(
                    group, at.getKey().name(), at.getKey().partition(), at.getValue().offset()))
        .forEach(offsets::add);
    return members + series;
  }
}
