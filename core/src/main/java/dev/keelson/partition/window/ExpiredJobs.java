package dev.keelson.partition.window;

import dev.keelson.partition.window.WindowEdit.Run;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The jobs of one window that expired undone, and that the bucket may still have. Those at or above
 * the partition's start have been brought back, and are to be delivered.
 */
public final class ExpiredJobs {
  /** Beyond so many, the shortest run is forgotten. It stays counted as expired. */
  private static final int MAX_RUNS = 500;

  /** By their ends. No two overlap. */
  private final TreeMap<Long, Run> runs = new TreeMap<>();

  void add(Run run) {
    Run before = runs.get(run.first());
    Run after = firstFrom(run.end());
    long first = before != null && before.isFollowedBy(run) ? before.first() : run.first();
    long end = after != null && run.isFollowedBy(after) ? after.end() : run.end();
    forget(first, end);
    runs.put(end, run.between(first, end));
    if (runs.size() > MAX_RUNS) {
      runs.remove(Collections.min(runs.values(), Comparator.comparingLong(Run::count)).end());
    }
  }

  void forget(long from, long to) {
    for (Map.Entry<Long, Run> next;
        (next = runs.higherEntry(from)) != null && next.getValue().first() < to; ) {
      Run old = next.getValue();
      runs.remove(old.end());
      if (old.first() < from) {
        runs.put(from, old.between(old.first(), from));
      }
      if (old.end() > to) {
        runs.put(old.end(), old.between(to, old.end()));
      }
    }
  }

  public @Nullable Run firstFrom(long offset) {
    Map.Entry<Long, Run> next = runs.higherEntry(offset);
    return next == null ? null : partFrom(offset, next.getValue());
  }

  /** A copy, in rising order. */
  public List<Run> allFrom(long offset) {
    return runs.tailMap(offset, false).values().stream().map(run -> partFrom(offset, run)).toList();
  }

  private static Run partFrom(long offset, Run run) {
    return run.between(Math.max(offset, run.first()), run.end());
  }

  public int runCount() {
    return runs.size();
  }
}
