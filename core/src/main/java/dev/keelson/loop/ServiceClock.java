package dev.keelson.loop;

/**
 * The clock by which data ages. It counts only the time in which the node is seen to run: it
 * continues from a saved reading, and adds up the short steps between its own ticks. A pause of the
 * node and a jump of its monotonic clock look alike, and neither counts. Nor is a step longer than
 * the wall clock says, in case the monotonic clock runs fast. So whatever one clock does, data
 * expires late rather than early. Any loop may read it.
 */
public final class ServiceClock {
  private static final long TICK_NANOS = Nanos.millis(100);

  /** A busy loop is late for some ticks, and that time should still count. */
  private static final long MAX_STEP_NANOS = 2 * TICK_NANOS;

  private record Reading(long serviceNanos, long awakeNanos, long loopNanos) {
    long stepNanos(long nowNanos) {
      return Math.clamp(nowNanos - loopNanos, 0, MAX_STEP_NANOS);
    }
  }

  private final Loop loop;
  private final long savedMillis;
  private volatile Reading last;
  private long wallMillis;

  /** What the wall clock has counted and this one has not, since the two are not read together. */
  private long spareWallNanos;

  /**
   * Ticks on {@code loop} for as long as that runs.
   *
   * @param savedMillis must be at least every reading that is still stored with any data
   */
  public ServiceClock(Loop loop, long savedMillis) {
    this.loop = loop;
    this.savedMillis = savedMillis;
    last = new Reading(0, 0, loop.nanos());
    wallMillis = loop.wallMillis();
    loop.every(TICK_NANOS, () -> advance(0));
  }

  public long millis() {
    Reading from = last;
    return savedMillis + Nanos.toMillis(from.serviceNanos + from.stepNanos(loop.nanos()));
  }

  /**
   * The same short steps since this clock was made, whatever the wall clock says. This is for
   * timeouts, which must still pass if that clock stands still.
   */
  public long awakeNanos() {
    Reading from = last;
    return from.awakeNanos + from.stepNanos(loop.nanos());
  }

  /** Counts the present step, and {@code extraNanos} more, by which a test makes days pass. */
  public void advance(long extraNanos) {
    long nowNanos = loop.nanos();
    long earlierWallMillis = wallMillis;
    wallMillis = loop.wallMillis();
    long wallNanos =
        spareWallNanos
            + Nanos.millis(
                Math.clamp(wallMillis - earlierWallMillis, 0, Nanos.toMillis(MAX_STEP_NANOS)));
    long stepNanos = Math.min(last.stepNanos(nowNanos), wallNanos);
    spareWallNanos = Math.min(wallNanos - stepNanos, TICK_NANOS);
    last =
        new Reading(
            last.serviceNanos + stepNanos + extraNanos,
            last.awakeNanos + last.stepNanos(nowNanos),
            nowNanos);
  }
}
