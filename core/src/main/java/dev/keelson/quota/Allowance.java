package dev.keelson.quota;

import dev.keelson.cluster.metadata.Quota;
import dev.keelson.loop.Nanos;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One user's use of this node, under one set of limits. Each quota is a token bucket that may go
 * into debt, kept as a single number: the time by which all that was charged is paid for (the
 * generic cell rate algorithm). Any thread may use it.
 */
final class Allowance {
  /** What a user has not used is saved up, to this much. */
  private static final long BURST_NANOS = Nanos.seconds(1);

  private static final long MAX_DEBT_NANOS = Nanos.seconds(86_400);

  private record Bucket(double nanosPerUnit, AtomicLong paidAtNanos) {}

  private final Map<Quota, Double> limits;
  private final Map<Quota, Bucket> buckets = new EnumMap<>(Quota.class);

  Allowance(Map<Quota, Double> limits, long nowNanos) {
    this.limits = limits;
    limits.forEach(
        (quota, limit) -> {
          // Requests are charged in nanoseconds of work, and the others in bytes.
          double nanosPerUnit = (quota == Quota.REQUEST_PERCENTAGE ? 100 : 1e9) / limit;
          buckets.put(quota, new Bucket(nanosPerUnit, new AtomicLong(nowNanos - BURST_NANOS)));
        });
  }

  boolean hasLimits(Map<Quota, Double> others) {
    return limits.equals(others);
  }

  /** Returns how long it will take to pay off the debt, this charge included. */
  long charge(Quota quota, long units, long nowNanos) {
    Bucket bucket = buckets.get(quota);
    if (bucket == null) {
      return 0;
    }
    long costNanos = (long) Math.min(units * bucket.nanosPerUnit, (double) MAX_DEBT_NANOS);
    while (true) {
      long before = bucket.paidAtNanos.get();
      long after =
          Math.min(Math.max(before, nowNanos - BURST_NANOS) + costNanos, nowNanos + MAX_DEBT_NANOS);
      if (bucket.paidAtNanos.compareAndSet(before, after)) {
        return Math.max(0, after - nowNanos);
      }
    }
  }

  long debtNanos(Quota quota, long nowNanos) {
    Bucket bucket = buckets.get(quota);
    return bucket == null ? 0 : Math.max(0, bucket.paidAtNanos.get() - nowNanos);
  }

  /** The longest of its debts. */
  long debtNanos(long nowNanos) {
    return buckets.keySet().stream().mapToLong(quota -> debtNanos(quota, nowNanos)).max().orElse(0);
  }

  /** Whether a new allowance would be no different. */
  boolean isFull(long nowNanos) {
    return buckets.values().stream().allMatch(b -> b.paidAtNanos.get() <= nowNanos - BURST_NANOS);
  }
}
