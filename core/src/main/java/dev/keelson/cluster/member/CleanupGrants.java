package dev.keelson.cluster.member;

import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Has the controller record which partitions may have a deletion under way, so that the {@link
 * CleanupBarrier} need not reach the others. A leader gets a grant before it proposes a deletion.
 * Whoever leads later ends the grant, once it has confirmed that none is left.
 *
 * <p>An end names the version of the grant that its leader saw before it settled. A later leader's
 * grant has a later version, so an end that arrives late leaves that open. It belongs to the
 * control loop.
 */
final class CleanupGrants {
  private static final long GAP_NANOS = Nanos.millis(250);

  /**
   * A migration from below level 4, or a recovery, gives every partition a grant, and to settle
   * wakes it.
   */
  private static final int MAX_SETTLED_PER_REVIEW = 256;

  private record Waiter(long partitionId, Runnable done) {}

  private final MetadataCache cache;
  private final ControllerClient client;
  private final Partitions partitions;
  private final CoalescedTask request;
  private final CoalescedTask review;
  private final ControllerReporter reporter;
  private final List<Waiter> waiting = new ArrayList<>();
  private boolean isRequesting;
  private final Set<Long> settling = new HashSet<>();

  /** The partitions whose grants are to be ended, by the grants' version. */
  private final Map<Long, List<Long>> settled = new TreeMap<>();

  private boolean isReporting;

  /** The last partition of a review that was cut short, or 0. */
  private long reviewedUpTo;

  CleanupGrants(Loop loop, MetadataCache cache, ControllerClient client, Partitions partitions) {
    this.cache = cache;
    this.client = client;
    this.partitions = partitions;
    request = new CoalescedTask(loop, GAP_NANOS, this::request);
    review = new CoalescedTask(loop, GAP_NANOS, this::review);
    reporter = new ControllerReporter(loop, client, this::nextReport);
    cache.onChange(_ -> reviewIfAnyIsOpen());
  }

  /** Runs {@code done} once this node's metadata has the grant, however long that takes. */
  void await(long partitionId, Runnable done) {
    waiting.add(new Waiter(partitionId, done));
    request.ask();
  }

  private void request() {
    if (isRequesting || waiting.isEmpty()) {
      return;
    }
    isRequesting = true;
    List<Waiter> served = List.copyOf(waiting);
    waiting.clear();
    client.send(
        new ControllerRequest.GrantCleanup(served.stream().map(Waiter::partitionId).toList()),
        result -> {
          isRequesting = false;
          if (result instanceof CommandResult.Decided) {
            served.forEach(waiter -> waiter.done.run());
          } else {
            waiting.addAll(served);
          }
          request.ask();
        });
  }

  private void reviewIfAnyIsOpen() {
    if (!cache.metadata().cleanupGrants().isEmpty()) {
      review.ask();
    }
  }

  private void review() {
    reviewIfAnyIsOpen();
    if (isReporting) {
      return;
    }
    var unreviewed = cache.metadata().cleanupGrants().tailMap(reviewedUpTo, false);
    reviewedUpTo = 0;
    int count = 0;
    for (Map.Entry<Long, Long> grant : unreviewed.entrySet()) {
      LeaderHandle leadership = partitions.leadership(grant.getKey());
      if (leadership != null && settling.add(grant.getKey())) {
        settle(leadership, grant.getValue());
        if (++count == MAX_SETTLED_PER_REVIEW) {
          reviewedUpTo = grant.getKey();
          return;
        }
      }
    }
  }

  private void settle(LeaderHandle leadership, long grantVersion) {
    leadership.settleCleanup(
        false,
        isSettled -> {
          settling.remove(leadership.partitionId());
          if (isSettled) {
            settled
                .computeIfAbsent(grantVersion, _ -> new ArrayList<>())
                .add(leadership.partitionId());
            reporter.reportSoon();
          }
        });
  }

  /** A report that fails is not repeated, since the next review finds the grants still open. */
  private Optional<ControllerRequest> nextReport() {
    var ends = new ArrayList<Change.CleanupEnded>();
    settled.forEach((version, ids) -> ends.add(new Change.CleanupEnded(version, ids)));
    settled.clear();
    isReporting = !ends.isEmpty();
    return isReporting ? Optional.of(new ControllerRequest.EndCleanup(ends)) : Optional.empty();
  }
}
