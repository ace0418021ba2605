package dev.keelson.kafka.budget;

import dev.keelson.loop.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A timer that keeps the earliest time it has been asked for. Its task may therefore run early, and
 * must check whether it is due. In return, a deadline that keeps moving later costs nothing.
 */
public final class Alarm {

  private final Loop loop;

  private final Runnable ring;
  private Loop.@Nullable Timer timer;
  private long dueNanos;

  public Alarm(Loop loop, Runnable task) {

    this.loop = loop;

    this.ring =
        () -> {
          timer = null;
          task.run();
        };
  }

  public void ringBy(long nanos) {
    if (timer == null || nanos < dueNanos) {
      cancel();
      dueNanos = nanos;
      timer = loop.schedule(Math.max(0, nanos - loop.nanos()), ring);
    }
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
