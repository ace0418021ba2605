package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.EXPIRY_GOES_BY_CURRENT_SETTINGS;
import static dev.keelson.sim.checks.Invariant.LEADERS_AGREE_ON_THE_START;
import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.CleanupPolicy;
import dev.keelson.sim.SimNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings that one partition has had, and until when. It checks nothing unless it is told of
 * them, as it is in a random run.
 */
public final class SettingsHistory {
  /** The instant at which some settings were replaced, and how much had been written by then. */
  private record End(long nanos, long logBytes) {}

  private static final End NOT_YET = new End(Long.MAX_VALUE, Long.MAX_VALUE);

  private final PartitionHistory partition;
  private final Map<CleanupPolicy, End> ends = new LinkedHashMap<>();
  private @Nullable CleanupPolicy current;
  private long newestVersion;
  private long trimAskedBelow;

  SettingsHistory(PartitionHistory partition) {
    this.partition = partition;
  }

  /** Some node has this policy at this version of the metadata. */
  public void seen(long version, CleanupPolicy policy, long nowNanos) {
    var now = new End(nowNanos, partition.answers.longestLogBytes());
    ends.putIfAbsent(policy, now);
    if (version > newestVersion) {
      newestVersion = version;
      if (current != null) {
        ends.put(current, now);
      }
      current = policy;
      ends.put(policy, NOT_YET);
    }
  }

  public void trimAskedFor(long offset) {
    trimAskedBelow = Math.max(trimAskedBelow, offset);
  }

  long trimAskedBelow() {
    return trimAskedBelow;
  }

  private End endOf(CleanupPolicy policy) {
    return requireNonNull(ends.get(policy));
  }

  /** The node's replica is about to delete what lies below {@code startOffset}. */
  void checkExpiry(long startOffset, SimNode node) {
    if (current == null || startOffset <= trimAskedBelow) {
      return;
    }
    WrittenEntry newest = partition.holding(startOffset - 1);
    if (ends.keySet().stream().noneMatch(policy -> hasExpired(newest, policy, node))) {
      throw EXPIRY_GOES_BY_CURRENT_SETTINGS.broken(
          "%s deletes %s below %d, which now has %s"
              .formatted(node, partition, startOffset, current));
    }
  }

  private boolean hasExpired(WrittenEntry entry, CleanupPolicy policy, SimNode node) {
    End end = endOf(policy);
    long ageNanos = Math.min(end.nanos, node.simulation.nanos()) - entry.writtenNanos;
    long laterBytes = Math.min(end.logBytes, partition.answers.longestLogBytes()) - entry.endBytes;
    return (policy.retentionMillis() >= 0 && ageNanos >= Nanos.millis(policy.retentionMillis()))
        || (policy.retentionBytes() >= 0 && laterBytes >= policy.retentionBytes());
  }

  void checkStart(long startOffset, SimNode leader) {
    long commitIndex = requireNonNull(leader.log(partition.partitionId)).commitIndex();
    long committed = requireNonNull(partition.committedAt(commitIndex)).startOffset;
    if (current != null && startOffset != committed) {
      throw LEADERS_AGREE_ON_THE_START.broken(
          "%s starts %s at %d, and its log at %d"
              .formatted(leader, partition, startOffset, committed));
    }
  }

  /** The least time for which tombstones were to be kept, at any instant since {@code nanos}. */
  long deleteRetentionNanosSince(long nanos) {
    return ends.keySet().stream()
        .filter(policy -> policy.compacts() && endOf(policy).nanos >= nanos)
        .mapToLong(policy -> Nanos.millis(policy.deleteRetentionMillis()))
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
