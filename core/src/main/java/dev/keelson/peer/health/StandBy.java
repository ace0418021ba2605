package dev.keelson.peer.health;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from taking its partitions back while that would gain nothing. Among noisy hosts, a
 * sickness or a mildly slow disk is most likely a spell of starvation, and a lull is no sign that
 * it has ended. See journal/standing-by.md.
 */
final class StandBy {
  private static final Logger LOG = LoggerFactory.getLogger(StandBy.class);

  private long untilNanos = Long.MIN_VALUE;
  private boolean holds;

  boolean holds() {
    return holds;
  }

  /** Called for as long as the node is sick, and as a mildly slow disk recovers. */
  void onStarved(long nowNanos) {
    untilNanos = nowNanos + HoldDown.LONGEST_NANOS;
  }

  /** Called at each other tick. */
  void review(long nowNanos, boolean areHostsNoisy, CoReplicas coReplicas) {
    if (untilNanos == Long.MIN_VALUE) {
      return;
    }
    String reason = reasonToReturn(nowNanos, areHostsNoisy, coReplicas);
    if (reason == null && !holds) {
      LOG.info("This node stands by: hosts are noisy, and its peers can lead its partitions.");
    } else if (reason != null && holds) {
      LOG.info("This node no longer stands by: {}.", reason);
    }
    holds = reason == null;
    untilNanos = holds ? untilNanos : Long.MIN_VALUE;
  }

  private @Nullable String reasonToReturn(
      long nowNanos, boolean areHostsNoisy, CoReplicas coReplicas) {
    if (coReplicas.needThisNode()) {
      return "too few peers are fit";
    } else if (coReplicas.isAnyLoaded()) {
      return "a peer is loaded";
    } else if (!areHostsNoisy) {
      return "hosts are quiet";
    }
    return nowNanos >= untilNanos ? "it has long been well" : null;
  }
}
