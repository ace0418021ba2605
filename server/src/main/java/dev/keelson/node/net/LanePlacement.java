package dev.keelson.node.net;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides which thread runs which lane, from the time that each lane has lately been busy. A light
 * load stays on one thread, where nothing is lost to waking others or to moving data between cores.
 * Lanes stay where they are if they can, because a lane that moves loses its cache.
 */
final class LanePlacement {
  /** Queues are short up to about this share of a thread's time. */
  private static final double TARGET_LOAD = 0.55;

  /** Threads are given up only when the rest would have this much room, and only after a while. */
  private static final double SHRINK_MARGIN = 1.25;

  private static final int PERIODS_BEFORE_SHRINKING = 20;
  private static final int PERIODS_BETWEEN_SHUFFLES = 10;

  private final int minThreads;
  private final int maxThreads;
  private final double[] loads;
  private int[] threadOfLane;
  private int threads;
  private int periodsWithSpareThreads;
  private int periodsSinceMove;

  LanePlacement(int lanes, int minThreads, int maxThreads) {
    this.maxThreads = Math.min(lanes, maxThreads);
    this.minThreads = Math.min(minThreads, this.maxThreads);
    threads = this.minThreads;
    loads = new double[lanes];
    threadOfLane = new int[lanes];
    Arrays.setAll(threadOfLane, lane -> lane % threads);
  }

  int threads() {
    return threads;
  }

  int threadOf(int lane) {
    return threadOfLane[lane];
  }

  /**
   * Takes the share of the last period for which each lane was busy. Returns whether any lane must
   * move.
   */
  boolean review(double[] busy) {
    Arrays.setAll(loads, lane -> (loads[lane] + busy[lane]) / 2);
    double total = Arrays.stream(loads).sum();
    periodsWithSpareThreads =
        threadsFor(SHRINK_MARGIN * total) < threads ? periodsWithSpareThreads + 1 : 0;
    periodsSinceMove++;
    int wanted =
        periodsWithSpareThreads > PERIODS_BEFORE_SHRINKING
            ? threadsFor(SHRINK_MARGIN * total)
            : Math.max(threads, threadsFor(total));
    if (wanted == threads
        && (periodsSinceMove < PERIODS_BETWEEN_SHUFFLES
            || highestLoad(threadOfLane) < TARGET_LOAD)) {
      return false;
    }
    int[] plan = plan(wanted, total);
    if (wanted == threads && highestLoad(plan) > 0.85 * highestLoad(threadOfLane)) {
      return false;
    }
    threads = wanted;
    threadOfLane = plan;
    periodsSinceMove = 0;
    periodsWithSpareThreads = 0;
    return true;
  }

  private int threadsFor(double load) {
    return Math.clamp((long) Math.ceil(load / TARGET_LOAD), minThreads, maxThreads);
  }

  /** The busiest lanes choose first: their present thread if it has room, or else the emptiest. */
  private int[] plan(int count, double total) {
    int[] plan = new int[loads.length];
    double[] placed = new double[count];
    List<Integer> busiestFirst =
        IntStream.range(0, loads.length)
            .boxed()
            .sorted(Comparator.comparingDouble(lane -> -loads[lane]))
            .toList();
    for (int lane : busiestFirst) {
      int thread = threadOfLane[lane];
      if (thread >= count || (placed[thread] > 0 && placed[thread] + loads[lane] > total / count)) {
        thread = 0;
        for (int other = 1; other < count; other++) {
          thread = placed[other] < placed[thread] ? other : thread;
        }
      }
      plan[lane] = thread;
      placed[thread] += loads[lane];
    }
    return plan;
  }

  private double highestLoad(int[] plan) {
    double[] placed = new double[maxThreads];
    for (int lane = 0; lane < plan.length; lane++) {
      placed[plan[lane]] += loads[lane];
    }
    return Arrays.stream(placed).max().orElse(0);
  }
}
