package dev.keelson.kafka.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;

/**
 * Decides which ReadIndex rounds a session's fetch waits for, and for how long.
 *
 * <p>A round must begin after the fetch has arrived. So a partition with slow rounds gets its
 * messages out only if some fetch waits for it, and the other partitions then wait too. They lose
 * at most a tenth of the time in that way.
 */
final class FetchRounds {
  /** How late a round may be before its partition is left out of an answer. */
  private static final long SLACK_TO_OMIT_NANOS = Nanos.millis(50);

  /** The same for an answer that must list it, with an error at which some clients rebalance. */
  private static final long SLACK_TO_FAIL_NANOS = Nanos.seconds(1);

  /** Rounds on a sound network differ by less. */
  private static final long QUICK_NANOS = Nanos.millis(20);

  private static final int FREE_TIME_PER_TIME_LOST = 9;
  private static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private long ticket;
  private boolean mayOmit;

  // The rounds that the fetch waits for, and when the last of them is expected to end.
  private int awaited;
  private long dueNanos;

  /** Rounds that begin during a wait are not waited for, or a busy session's would never end. */
  private boolean isWaiting;

  private long waitingSinceNanos;
  private long waitedNanos;
  private long firstConfirmedNanos = NEVER;
  private long waitsForSlowAfterNanos;

  /** Only such a fetch puts the next one off, or quicker rounds could do so for ever. */
  private boolean waitsForSlow;

  FetchRounds(Loop loop) {
    this.loop = loop;
  }

  void begin(long fetchsTicket, boolean answerMayOmit) {
    ticket = fetchsTicket;
    mayOmit = answerMayOmit;
    awaited = 0;
    waitedNanos = 0;
    isWaiting = false;
    firstConfirmedNanos = NEVER;
    waitsForSlow = loop.nanos() >= waitsForSlowAfterNanos;
  }

  long ticket() {
    return ticket;
  }

  boolean isLate(long roundDueNanos) {
    return roundDueNanos <= loop.nanos() - SLACK_TO_OMIT_NANOS;
  }

  /** Whether the fetch will wait for a round that is expected to end then. */
  boolean await(long roundDueNanos) {
    boolean isSlow = roundDueNanos - loop.nanos() > QUICK_NANOS;
    boolean isPutOff = isWaiting || (isSlow && !waitsForSlow);
    if ((mayOmit && isPutOff) || roundDueNanos + slackNanos() <= loop.nanos()) {
      return false;
    }
    dueNanos = awaited++ == 0 ? roundDueNanos : Math.max(dueNanos, roundDueNanos);
    return true;
  }

  void onConfirmed(long forTicket) {
    if (forTicket == ticket && firstConfirmedNanos == NEVER) {
      firstConfirmedNanos = loop.nanos();
    }
  }

  void onEnded(long awaitedBy) {
    awaited -= awaitedBy == ticket ? 1 : 0;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  boolean goOnWaiting() {
    boolean waits = awaited > 0 && loop.nanos() < untilNanos();
    if (waits && !isWaiting) {
      isWaiting = true;
      waitingSinceNanos = loop.nanos();
    }
    return waits;
  }

  long untilNanos() {
    return dueNanos + slackNanos();
  }

  /** For how long the fetch has waited for rounds. */
  long waitedNanos() {
    return waitedNanos;
  }

  void endWait() {
    waitedNanos += isWaiting ? loop.nanos() - waitingSinceNanos : 0;
    long lostNanos = loop.nanos() - Math.max(waitingSinceNanos, firstConfirmedNanos);
    if (waitsForSlow && isWaiting && lostNanos > QUICK_NANOS) {
      waitsForSlow = false;
      waitsForSlowAfterNanos = loop.nanos() + FREE_TIME_PER_TIME_LOST * lostNanos;
    }
    isWaiting = false;
  }

  private long slackNanos() {
    return mayOmit ? SLACK_TO_OMIT_NANOS : SLACK_TO_FAIL_NANOS;
  }
}
