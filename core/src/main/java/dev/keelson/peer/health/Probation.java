package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;

/**
 * Brings a node back after a sickness. A starved machine may be well only while it leads nothing,
 * so it takes a few partitions on trial, and the rest if it stays well under those. A trial has
 * failed if the node falls sick during it or soon after. See journal/return-on-trial.md.
 */
final class Probation {
  /** The hand-backs, and then a whole {@link Window} under their load. */
  private static final long STEP_NANOS = Nanos.seconds(8);

  /** A first trial has one step. A node whose cause has come back must pass this many. */
  private static final int STEPS_AFTER_A_RELAPSE = 7;

  private static final long FAILS_WITHIN_NANOS = Nanos.seconds(300);
  private static final long FIRST_WAIT_NANOS = Nanos.seconds(300);
  private static final long LONGEST_WAIT_NANOS = Nanos.seconds(1_280);

  private boolean isOn;
  private int stepsToPass;
  private int stepsBegun;
  private int stepsEver;
  private long wellInStepNanos;
  private long waitNanos;
  private long beginAtNanos = Long.MIN_VALUE;
  private long failsUntilNanos = Long.MIN_VALUE;

  boolean isOn() {
    return isOn;
  }

  void onSick(long nowNanos) {
    boolean hasFailed = nowNanos < failsUntilNanos;
    if (hasFailed) {
      waitNanos = Math.clamp(2 * waitNanos, FIRST_WAIT_NANOS, LONGEST_WAIT_NANOS);
      beginAtNanos = nowNanos + waitNanos;
    } else if (!isOn) {
      waitNanos = 0;
    }
    stepsToPass = hasFailed || isOn ? STEPS_AFTER_A_RELAPSE : 1;
    isOn = true;
    stepsBegun = 0;
    failsUntilNanos = Long.MIN_VALUE;
  }

  void endWait() {
    beginAtNanos = Long.MIN_VALUE;
  }

  /**
   * Called for each period after the hold-down.
   *
   * @param hasMargin whether every symptom is under half of what would make the node sick. A node
   *     that is nearer keeps what it has, and is given no more.
   */
  void onPeriod(long nowNanos, long elapsedNanos, boolean hasMargin) {
    if (!isOn || nowNanos < beginAtNanos) {
      return;
    }
    wellInStepNanos = hasMargin ? wellInStepNanos + elapsedNanos : 0;
    if (hasMargin && (stepsBegun == 0 || wellInStepNanos >= STEP_NANOS)) {
      isOn = stepsBegun++ < stepsToPass;
      stepsEver++;
      wellInStepNanos = 0;
    }
    if (stepsBegun > 0) {
      failsUntilNanos = nowNanos + FAILS_WITHIN_NANOS;
    }
  }

  /** One partition from each peer, none in the next two steps, and then 1, 2, 4 and 8 more. */
  Trial trial() {
    return switch (stepsBegun) {
      case 0 -> new Trial(stepsEver, 0);
      case 1, 2, 3 -> new Trial(stepsEver - stepsBegun + 1, 1);
      default -> new Trial(stepsEver, 1 << (stepsBegun - 4));
    };
  }
}
