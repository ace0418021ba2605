package dev.keelson.loop;

/**
 * A task for which many requests cause one run. It runs at the end of the cycle in which it is
 * asked for, or later if that is needed to keep {@code gapNanos} between two runs.
 */
public final class CoalescedTask {
  private final Loop loop;
  private final long gapNanos;
  private final Runnable task;
  private final Runnable run = this::run;
  private long notBeforeNanos;
  private boolean asked;

  public CoalescedTask(Loop loop, long gapNanos, Runnable task) {
    this.loop = loop;
    this.gapNanos = gapNanos;
    this.task = task;
  }

  public void ask() {
    if (asked) {
      return;
    }
    asked = true;
    long waitNanos = notBeforeNanos - loop.nanos();
    if (waitNanos > 0) {
      loop.schedule(waitNanos, run);
    } else {
      loop.atCycleEnd(run);
    }
  }

  private void run() {
    asked = false;
    notBeforeNanos = loop.nanos() + gapNanos;
    task.run();
  }
}
