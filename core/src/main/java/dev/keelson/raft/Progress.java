package dev.keelson.raft;

import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of one follower. However far behind the follower is, its backlog is only
 * {@link #nextIndex()}: a position in the log.
 */
public final class Progress {
  private static final long FIRST_RETRY_NANOS = 50_000_000;
  private static final long LAST_RETRY_NANOS = 400_000_000;
  private static final long OUT_OF_TOUCH_NANOS = 1_500_000_000;
  private static final int CHECKS_UNTIL_LAGGING = 20;
  private static final int CHECKS_TO_KEEP_PACE = 100;

  final long member;
  boolean voter;
  long next;

  /** The match index: how far the follower has fsynced this leader's log. */
  long durable;

  /**
   * As {@link #durable}, but only what the follower has last said on its present link. A disk that
   * went back, or a snapshot, can take away even committed entries.
   */
  long reportedDurable;

  boolean lacksHistory;

  /** Whether this leader has given the spare its start. */
  boolean wasStartedHere;

  long commitSent;
  int failedTransfers;
  long readIndexRound;
  boolean awaitsSnapshot;

  /** Whatever the host keeps for this follower, so that it need not look that up for each entry. */
  public @Nullable Object attachment;

  private boolean streaming;
  private boolean caughtUp;
  private int checksBehind;

  // The commit index that the follower is being timed to, and for how long.
  private long paceIndex;
  private int checksToPaceIndex;
  private boolean keepsPace;

  private long heardAtNanos;
  private long probeAgainAtNanos;
  private long retryNanos = FIRST_RETRY_NANOS;

  Progress(long member, long nowNanos) {
    this.member = member;
    this.heardAtNanos = nowNanos;
  }

  public long member() {
    return member;
  }

  public boolean isVoter() {
    return voter;
  }

  public long nextIndex() {
    return next;
  }

  public long durableIndex() {
    return durable;
  }

  /** Whether the follower has lately said that it has fsynced all up to the index, with no gap. */
  public boolean hasAllUpTo(long index) {
    return reportedDurable >= index && !lacksHistory;
  }

  /** The last ReadIndex round that the follower has answered in this term. */
  public long readIndexRound() {
    return readIndexRound;
  }

  /** How often this leader has handed over to the follower, and the follower has not taken over. */
  public int failedTransfers() {
    return failedTransfers;
  }

  /** Whether the point where the logs agree is known, so that entries are sent without waiting. */
  public boolean isStreaming() {
    return streaming;
  }

  /** Whether the follower has said that its log ends, or differs, before the leader's begins. */
  public boolean awaitsSnapshot() {
    return awaitsSnapshot;
  }

  /** Whether the follower has fsynced all that was committed at the leader's previous check. */
  public boolean isCaughtUp() {
    return streaming && caughtUp;
  }

  /** Whether it has not been caught up for two seconds, which is more than a burst of load. */
  public boolean isLagging() {
    return checksBehind == CHECKS_UNTIL_LAGGING;
  }

  /** Whether it fsyncs each committed entry within about ten seconds, as even a slow disk may. */
  public boolean keepsPace() {
    return streaming && keepsPace;
  }

  /** Whether it has fsynced the log up to {@code index}, and been told that this is committed. */
  boolean isUpToDateWith(long index) {
    return isCaughtUp() && durable >= index && commitSent >= index;
  }

  void measureAgainst(long earlierCommitIndex) {
    caughtUp = durable >= earlierCommitIndex;
    checksBehind = caughtUp ? 0 : Math.min(checksBehind + 1, CHECKS_UNTIL_LAGGING);
    boolean isInTime = checksToPaceIndex < CHECKS_TO_KEEP_PACE;
    if (durable >= paceIndex) {
      keepsPace = isInTime && paceIndex > 0;
      paceIndex = earlierCommitIndex;
      checksToPaceIndex = 0;
    } else {
      keepsPace &= isInTime;
      checksToPaceIndex += isInTime ? 1 : 0;
    }
  }

  /**
   * Resumes from the index that the follower reports, even if that is lower than before: a crash
   * can shorten its log (safety rule 7).
   */
  void startStreaming(long verified) {
    streaming = true;
    awaitsSnapshot = false;
    next = verified + 1;
    commitSent = 0;
    retryNanos = FIRST_RETRY_NANOS;
  }

  void stopStreaming(long nowNanos) {
    if (streaming) {
      heardAtNanos = nowNanos;
    }
    streaming = false;
    awaitsSnapshot = false;
  }

  void probed(long nowNanos) {
    stopStreaming(nowNanos);
    probeAgainAtNanos = nowNanos + retryNanos;
    retryNanos = Math.min(2 * retryNanos, LAST_RETRY_NANOS);
  }

  boolean isProbeOverdue(long nowNanos) {
    return !streaming && nowNanos >= probeAgainAtNanos;
  }

  void heard(long nowNanos) {
    heardAtNanos = nowNanos;
  }

  /**
   * False once probes have gone unanswered for a while, as when the node is up but no longer has
   * this member's replica.
   */
  boolean isInTouch(long nowNanos) {
    return streaming || nowNanos - heardAtNanos < OUT_OF_TOUCH_NANOS;
  }
}
