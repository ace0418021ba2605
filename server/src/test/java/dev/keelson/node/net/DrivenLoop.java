package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/**
 * The server's control loop and one shard, for tests in other packages to run on the thread that
 * made it.
 */
public final class DrivenLoop {
  /** Kept for {@link #runUntil} to throw, since Netty would swallow it. */
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  private final EventLoop loop = new EventLoop(failures::add);

  public Loop loop() {
    return loop;
  }

  public ShardLoop shard() {
    return loop.loops().shards().getFirst();
  }

  /** Runs the control loop until the shard has run {@code task}. */
  public void onShard(Runnable task) throws InterruptedException {
    var done = new CompletableFuture<Void>();
    shard()
        .execute(
            () -> {
              task.run();
              loop.execute(() -> done.complete(null));
            });
    runUntil(done::isDone);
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
