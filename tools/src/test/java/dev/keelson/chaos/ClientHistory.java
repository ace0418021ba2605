package dev.keelson.chaos;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** The part of a run's record that all workloads share. Times are from its start, on one clock. */
public final class ClientHistory {
  /** A time throughout which at most one disk worked. */
  public record Freeze(long fromNanos, long untilNanos) {}

  /** A time between two faults, throughout which the cluster was whole. */
  public record Calm(long fromNanos, long untilNanos) {}

  public final Queue<Calm> calms = new ConcurrentLinkedQueue<>();
  public final Queue<SlowDisk> slowDisks = new ConcurrentLinkedQueue<>();

  /** The recoveries and restores so far. */
  public final List<Loss> losses = new CopyOnWriteArrayList<>();

  /** The cluster's size, once it has had a loss. */
  volatile int nodes;

  /** For each recovery whose given-up disks came back, the messages that the operator was given. */
  final Map<Loss, Set<Long>> returned = new ConcurrentHashMap<>();

  public final Queue<Freeze> freezes = new ConcurrentLinkedQueue<>();

  /** Broken promises that a client or the nemesis saw directly, with no need of a check. */
  final Queue<Promise.Breach> breaches = new ConcurrentLinkedQueue<>();

  final Queue<String> excuses = new ConcurrentLinkedQueue<>();

  /** For each thing that some client keeps doing, when it began its latest success. */
  final Map<String, Long> progressNanos = new ConcurrentHashMap<>();

  private final long startNanos = System.nanoTime();
  private final AtomicLong messages = new AtomicLong();
  private volatile long lastLossNanos = Long.MIN_VALUE;

  public long nanos() {
    return System.nanoTime() - startNanos;
  }

  public long newMessage() {
    return messages.incrementAndGet();
  }

  /** Notes a success of something that a client keeps doing. Announce it first with time 0. */
  public void progressed(String activity, long beganNanos) {
    progressNanos.merge(activity, beganNanos, Math::max);
  }

  /** Fails the run, and ends its faults. */
  public void breach(Promise promise, String evidence) {
    breaches.add(new Promise.Breach(promise, "at %.3f s, %s".formatted(nanos() / 1e9, evidence)));
  }

  /**
   * For a client that sees what only a loss allows. If a recovery or a restore has been under way
   * since then, or still is, this counts the excuse and returns true.
   */
  public boolean excusesByLossSince(long sinceNanos, String excuse) {
    boolean isExcused = lastLossNanos >= sinceNanos;
    if (isExcused) {
      excuses.add(excuse);
    }
    return isExcused;
  }

  void lossBegins() {
    lastLossNanos = Long.MAX_VALUE;
  }

  void lossEnds(Loss loss) {
    losses.add(loss);
    lastLossNanos = loss.untilNanos();
  }
}
