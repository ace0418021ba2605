package dev.keelson.loop;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Lets a node's background work go as fast as its publishes allow. Each kind of work has a {@link
 * Pace}, which rises until publishes wait clearly longer than they do without that work. A tick's
 * wait is the root of the mean square, in which the slowest publishes weigh most.
 */
public final class Headroom {
  /** While publishes wait less than this, the slowest stay well under 20 ms. */
  private static final long ALWAYS_ALLOWED_NANOS = Nanos.millis(7);

  private static final double TIMES_USUAL_WAIT = 1.15;

  /** So that a few publishes that have waited for an election do not outweigh all the others. */
  private static final long LONGEST_COUNTED_NANOS = Nanos.millis(100);

  /** A queue that the work has built up outlasts the work, and must not pass for the usual wait. */
  private static final int DRAINING_TICKS = 8;

  /** Sending a peer what it has missed, beyond what its partitions grow by. */
  public final Pace sending = new Pace(8e6, true);

  /** Taking the same from peers. */
  public final Pace receiving = new Pace(8e6, true);

  /** Consumers' reads from the disk, beyond a few times what is being published. */
  public final Pace replay = new Pace(16e6, false);

  public final Pace scrub = new Pace(4e6, false);

  /** Handing off the partitions of a slow disk, each of which counts as so many bytes. */
  public final Pace handOffs = new Pace(8e6, false);

  private final List<Pace> paces = List.of(sending, receiving, replay, scrub);
  private final LongAdder publishes = new LongAdder();
  private final LongAdder squaredMicros = new LongAdder();
  private long quietTicks;
  private double recentWaitNanos;
  private double recentJitterNanos;

  /** What few ticks exceed without background work. */
  private double usualWaitNanos;

  private volatile boolean isCatchingUp;

  /** Whether this node is catching up, or helping a peer to. Any thread may ask. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** How long publishes have lately waited. Only for the control loop. */
  public double recentWaitNanos() {
    return recentWaitNanos;
  }

  public static boolean isLate(double waitNanos, double usualNanos) {
    return waitNanos > Math.max((double) ALWAYS_ALLOWED_NANOS, TIMES_USUAL_WAIT * usualNanos);
  }

  /** Any loop may call. */
  public void onPublishSaved(long waitNanos) {
    long micros = Math.min(waitNanos, LONGEST_COUNTED_NANOS) / 1_000;
    squaredMicros.add(micros * micros);
    publishes.increment();
  }

  /**
   * Only for the control loop.
   *
   * @param isDiskBehind a commit needs only two disks of three, so publishes may not show this
   */
  public void tick(long nowNanos, boolean isDiskBehind) {
    long count = publishes.sumThenReset();
    double waitNanos =
        count == 0 ? 0 : 1e3 * Math.sqrt(squaredMicros.sumThenReset() / (double) count);
    boolean areLate = isLate(waitNanos, usualWaitNanos);
    // A longer wait becomes the usual one only while all background work is at its slowest.
    quietTicks = paces.stream().allMatch(Pace::isQuiet) && !handOffs.isInUse() ? quietTicks + 1 : 0;
    boolean isQuiet = quietTicks > DRAINING_TICKS;
    boolean mayBeDraining = areLate && quietTicks > 0 && !isQuiet;
    if (count > 0 && !mayBeDraining) {
      double errorNanos = waitNanos - recentWaitNanos;
      recentWaitNanos += errorNanos / (isQuiet && areLate ? 1 : 16);
      recentJitterNanos += (Math.abs(waitNanos - recentWaitNanos) - recentJitterNanos) / 64;
      double levelNanos = recentWaitNanos + 2 * recentJitterNanos;
      usualWaitNanos = isQuiet ? levelNanos : Math.min(usualWaitNanos, levelNanos);
    }
    paces.forEach(pace -> pace.adjust(nowNanos, areLate, isDiskBehind));
    handOffs.adjust(nowNanos, areLate, false);
    isCatchingUp = sending.isInUse() || receiving.isInUse();
  }
}
