package dev.keelson.logging;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;

/**
 * Logs what clients can cause without end. Each reason has an allowance of its own, so that a flood
 * of one hides no other. Any thread may call.
 */
public final class BoundedLog {
  static final int LINES_PER_REASON = 10;
  static final int PERIOD_SECONDS = 10;

  /** A reason may quote a client. Further ones share one allowance. */
  static final int MAX_REASONS = 50;

  private record Period(long beganNanos, Map<String, AtomicLong> linesByReason) {}

  private final Logger log;
  private final LongSupplier nanos;
  private volatile Period period;

  public BoundedLog(Logger log) {
    this(log, System::nanoTime);
  }

  BoundedLog(Logger log, LongSupplier nanos) {
    this.log = log;
    this.nanos = nanos;
    period = new Period(nanos.getAsLong(), new ConcurrentHashMap<>());
  }

  /** Logs {@code EVENT: REASON}, unless the reason has used up its allowance. */
  public void info(String event, String reason) {
    long count = count(reason);
    if (count < LINES_PER_REASON) {
      log.info("{}: {}", event, reason);
    } else if (count == LINES_PER_REASON) {
      log.info("{}: {} (more like this go unlogged for up to {} s)", event, reason, PERIOD_SECONDS);
    }
  }

  private long count(String reason) {
    long nowNanos = nanos.getAsLong();
    if (nowNanos - period.beganNanos >= TimeUnit.SECONDS.toNanos(PERIOD_SECONDS)) {
      period = new Period(nowNanos, new ConcurrentHashMap<>());
    }
    Map<String, AtomicLong> lines = period.linesByReason;
    String key = lines.size() < MAX_REASONS || lines.containsKey(reason) ? reason : "";
    return lines.computeIfAbsent(key, _ -> new AtomicLong()).incrementAndGet();
  }
}
