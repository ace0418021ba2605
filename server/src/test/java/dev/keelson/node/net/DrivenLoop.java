package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** The server's own loop, for tests in other packages to run on the thread that made it. */
public final class DrivenLoop {
  /** Kept for {@link #runUntil} to throw, since Netty would swallow it. */
  private final List<Throwable> failures = new ArrayList<>();

  private final EventLoop loop = new EventLoop(failures::add);

  public Loop loop() {
    return loop;
  }

  public Executor executor() {
    return loop;
  }

  public void runUntil(BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      loop.cycle();
      if (!failures.isEmpty()) {
        throw new AssertionError(failures.getFirst());
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
