package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** Shards on real threads. The test's own thread is the control loop. */
final class RealLoops {
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final EventLoop control;

  private RealLoops(EventLoop.Threads threads) {
    control = new EventLoop(failures::add, threads);
  }

  /** Each shard has a thread to itself. */
  static RealLoops fixed(int shards) {
    return new RealLoops(new EventLoop.Threads(shards, shards, shards, false));
  }

  static RealLoops onOneThread(int shards) {
    return new RealLoops(new EventLoop.Threads(shards, 1, 1, false));
  }

  /** The shards keep changing threads. */
  static RealLoops shuffled(int shards) {
    return new RealLoops(new EventLoop.Threads(shards, shards, shards, true));
  }

  ShardLoop shard(int index) {
    return control.loops().shards().get(index);
  }

  /** Returns the number of the control loop's cycles that it took. */
  int runUntil(BooleanSupplier done) {
    long deadlineNanos = control.clock() + Nanos.seconds(120);
    int cycles = 0;
    for (; !done.getAsBoolean(); cycles++) {
      assertThat(control.clock()).as("a hang").isLessThan(deadlineNanos);
      control.cycle();
      assertThat(failures).isEmpty();
    }
    return cycles;
  }
}
