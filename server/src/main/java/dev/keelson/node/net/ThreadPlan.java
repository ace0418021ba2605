package dev.keelson.node.net;

import dev.keelson.loop.Nanos;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Decides which thread runs which shard. It uses the fewest threads that keep up, since each
 * further one has turns and packets of its own. A <i>load</i> is a share of one core's time.
 */
final class ThreadPlan {
  /**
   * What a busy thread spends on its turns, whatever its shards: sleeps, frames and cold caches.
   */
  private static final double TURNS_LOAD = 0.15;

  /** A new plan expects no thread to have more than this. */
  private static final double PLANNED = 0.78;

  /**
   * A plan stands until a thread has this load, so that noise moves no shard. A fuller one is
   * cheaper, but takes too long to recover from a pause.
   */
  private static final double FULL = 0.87;

  private static final int REVIEWS_BEFORE_MERGE = 3;

  private static final double QUIET = 0.7;
  private static final int THREADS_FOR_A_JUMP = 8;

  /** After a backlog, a higher load counts in full. Its mean would take the threads away again. */
  private static final int REVIEWS_OF_A_RISE = 2;

  // Between these loads of the node, the spacing of turns rises from nothing to its maximum.
  private static final double SPACED_FROM = 0.6;
  private static final double SPACED_FULLY = SPACED_FROM + 0.4;
  private static final long MAX_SPACING_NANOS = Nanos.millis(1);

  private final int min;
  private final int max;
  private final double[] loads;
  private int[] threadOfShard;
  private int threads;
  private int roomyReviews;
  private int risingReviews;

  ThreadPlan(int shards, int min, int max) {
    this.min = min;
    this.max = max;
    loads = new double[shards];
    threads = min;
    threadOfShard = divide(min);
  }

  int threads() {
    return threads;
  }

  /** A new plan is a new array. */
  int[] threadOfShard() {
    return threadOfShard;
  }

  double loadOfShard(int shard) {
    return loads[shard];
  }

  /**
   * How far apart a thread's turns should start. A node with time to spare does not wait. A busy
   * one lets work gather, which is cheaper than a further thread.
   */
  long spacingNanos() {
    double share = (Arrays.stream(loads).sum() - SPACED_FROM) / (SPACED_FULLY - SPACED_FROM);
    return Math.clamp((long) (MAX_SPACING_NANOS * share), 0, MAX_SPACING_NANOS);
  }

  /** Takes each shard's load in the last period. Time spent waiting for a core is no load. */
  void review(double[] latest) {
    if (risingReviews > 0) {
      risingReviews--;
      Arrays.setAll(loads, shard -> Math.max(loads[shard], latest[shard]));
    }
    Arrays.setAll(loads, shard -> (3 * loads[shard] + latest[shard]) / 4);
    boolean isFull = hasThreadOver(FULL, threadOfShard);
    int wanted = min;
    while (wanted < max && !fitOn(wanted)) {
      wanted++;
    }
    roomyReviews = wanted < threads ? roomyReviews + 1 : 0;
    if (isFull && (wanted > threads || !hasThreadOver(FULL, divide(threads)))) {
      use(Math.max(wanted, threads));
    } else if (roomyReviews > REVIEWS_BEFORE_MERGE) {
      // What is saved by taking away more than half is a guess, and a wrong one means a backlog.
      use(Math.max(wanted, Math.ceilDiv(threads, 2)));
    }
  }

  /**
   * Each thread that goes takes its turns along. If that was hoped in vain, a thread comes back. So
   * going down by just one counts on little, or it would come and go for ever.
   */
  private boolean fitOn(int count) {
    double saved = TURNS_LOAD * Math.max(0, threads - count) / count;
    return !hasThreadOver(
        PLANNED + (count == threads - 1 ? Math.min(saved, (FULL - PLANNED) / 2) : saved),
        divide(count));
  }

  /** A thread has a core, and yet does not get to the end of its work. Loads would show it late. */
  void onBacklog(int thread) {
    if (threads < max && movableLoadOf(thread, threadOfShard) > 0) {
      // A backlog on a quiet node is a jump of unknown height, and each step would add to it.
      boolean isJump = threads == 1 && loadOf(thread, threadOfShard) < QUIET;
      use(Math.min(isJump ? THREADS_FOR_A_JUMP : 2 * threads, max));
      risingReviews = REVIEWS_OF_A_RISE;
    }
  }

  void use(int count) {
    threads = count;
    threadOfShard = divide(count);
    roomyReviews = 0;
  }

  /** Each shard, from the busiest down, goes to the thread that has the least so far. */
  private int[] divide(int count) {
    int[] plan = new int[loads.length];
    if (count == 1) {
      return plan;
    }
    double[] given = new double[count];
    Comparator<Integer> busiestFirst = Comparator.comparingDouble(shard -> -loads[shard]);
    for (int shard : IntStream.range(0, plan.length).boxed().sorted(busiestFirst).toList()) {
      for (int thread = 1; thread < count; thread++) {
        plan[shard] = given[thread] < given[plan[shard]] ? thread : plan[shard];
      }
      given[plan[shard]] += Math.max(loads[shard], Double.MIN_NORMAL);
    }
    return plan;
  }

  /** A thread counts only if it could be relieved of something. */
  private boolean hasThreadOver(double most, int[] plan) {
    return IntStream.range(0, max)
        .anyMatch(thread -> loadOf(thread, plan) > most && movableLoadOf(thread, plan) > 0);
  }

  private double loadOf(int thread, int[] plan) {
    double sum = 0;
    for (int shard = 0; shard < plan.length; shard++) {
      sum += plan[shard] == thread ? loads[shard] : 0;
    }
    return sum;
  }

  /** That of all the thread's shards but the busiest, which must run somewhere. */
  private double movableLoadOf(int thread, int[] plan) {
    double busiest = 0;
    for (int shard = 0; shard < plan.length; shard++) {
      busiest = Math.max(busiest, plan[shard] == thread ? loads[shard] : 0);
    }
    return loadOf(thread, plan) - busiest;
  }
}
