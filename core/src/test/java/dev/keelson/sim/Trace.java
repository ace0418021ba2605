package dev.keelson.sim;

import dev.keelson.logging.LogDiversion;
import dev.keelson.sim.checks.Invariant;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** What happened, a line at a time. Whether it is on has no effect on the run. */
public final class Trace implements LogDiversion {
  private final Scheduler scheduler;
  private final @Nullable Consumer<String> out;

  Trace(Scheduler scheduler, @Nullable Consumer<String> out) {
    this.scheduler = scheduler;
    this.out = out;
  }

  public void add(Object who, Supplier<String> what) {
    if (out != null) {
      out.accept("%11.6f  %-8s %s".formatted(scheduler.nanos() / 1e9, who, what.get()));
    }
  }

  /**
   * A node survives a bug in a message handler by logging an error, so a logged error must fail the
   * run.
   */
  @Override
  public void add(Level level, String message, @Nullable Throwable cause) {
    add(scheduler.runningNow(), () -> level + " " + message);
    if (cause instanceof RuntimeException) {
      var stack = new StringWriter();
      cause.printStackTrace(new PrintWriter(stack));
      throw Invariant.NO_UNEXPECTED_FAILURE.broken(message + ": " + stack);
    }
  }
}
