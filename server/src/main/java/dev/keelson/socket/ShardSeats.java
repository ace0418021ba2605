package dev.keelson.socket;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * How many connections each shard has, and may have. A shard's partitions are fixed, and so is the
 * work that they bring. Reading and writing sockets can be done anywhere, so that is what relieves
 * a shard which nearly fills a thread by itself. If it is clearly busier than the rest, it loses
 * seats, and gets them back slowly.
 *
 * <p>Any loop may call. The counts may be a little off while connections move.
 */
public final class ShardSeats {
  public static final long REVIEW_NANOS = Nanos.millis(100);

  /** How many seats a shard may have beyond one and a half times its share. */
  private static final int SLACK = 4;

  /** A shard is too busy when its load is above this, and this far above the mean. */
  private static final double BUSY = 0.7;

  private static final double ABOVE_MEAN = 0.08;

  private final Loops loops;
  private final AtomicIntegerArray takenByLoop;
  private final AtomicIntegerArray seats;

  public ShardSeats(Loops loops) {
    this.loops = loops;
    takenByLoop = new AtomicIntegerArray(loops.count());
    seats = new AtomicIntegerArray(loops.shards().size());
    loops.shards().forEach(shard -> seats.set(shard.index(), Integer.MAX_VALUE));
  }

  public void take(Loop loop) {
    takenByLoop.incrementAndGet(loops.indexOf(loop));
  }

  public void leave(Loop loop) {
    takenByLoop.decrementAndGet(loops.indexOf(loop));
  }

  /** Negative for a shard that has too many connections. */
  public int free(ShardLoop shard) {
    return Math.min(seats.get(shard.index()), mostSeats()) - takenByLoop.get(shard.index());
  }

  /** Whether the shard is so busy that some of its connections should leave. */
  public boolean isCrowded(ShardLoop shard) {
    return takenByLoop.get(shard.index()) > seats.get(shard.index());
  }

  public ShardLoop emptiest() {
    return Collections.max(loops.shards(), Comparator.comparingInt(this::free));
  }

  /** The shard to which a publisher's connection should move now, or null if it should stay. */
  public @Nullable ShardLoop betterThan(ShardLoop here, ShardAffinity affinity) {
    ShardLoop to = isCrowded(here) ? emptiest() : affinity.takeMove();
    return to != null && !to.equals(here) && free(to) > 0 ? to : null;
  }

  /** Called on the control loop, every {@link #REVIEW_NANOS}. */
  public void review() {
    double mean = loops.shards().stream().mapToDouble(ShardLoop::load).average().orElse(0);
    for (ShardLoop shard : loops.shards()) {
      int had = seats.get(shard.index());
      if (shard.load() > Math.max(BUSY, mean + ABOVE_MEAN)) {
        seats.set(shard.index(), takenByLoop.get(shard.index()) * 9 / 10);
      } else if (had >= mostSeats()) {
        seats.set(shard.index(), Integer.MAX_VALUE);
      } else if (shard.load() < Math.max(BUSY, mean)) {
        seats.set(shard.index(), had + had / 20 + 1);
      }
    }
  }

  private int mostSeats() {
    int total = 0;
    for (int i = 0; i < seats.length(); i++) {
      total += takenByLoop.get(i);
    }
    return SLACK + (total + total / 2) / seats.length();
  }
}
