package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;

/** Finds stalls that are too far apart to share a {@link Window}, and yet spoil the p99. */
final class LongStalls {
  /** Longer than an ordinary collection. */
  private static final long LONG_NANOS = Nanos.millis(50);

  /** A shorter spell passes, and is not worth moving all clients for. */
  private static final int IN_A_ROW = 16;

  /** Stalls that are closer together are a window's to find. */
  private static final int LEAST_PERIODS_APART = Window.PERIODS / 2;

  /** 20 s. A peer that stalls as often still reports its last stall as noise. */
  private static final int MOST_PERIODS_APART = 267;

  /** Two thirds of a percent, since a tick sees only part of a stall. */
  private static final long ALLOWED_NANOS_PER_PERIOD = Nanos.micros(500);

  private record Stall(long period, long nanos) {}

  private final ArrayDeque<Stall> latest = new ArrayDeque<>();

  void add(long period, long nanos) {
    long apart = latest.isEmpty() ? Long.MAX_VALUE : period - latest.getLast().period();
    if (nanos < LONG_NANOS || apart < LEAST_PERIODS_APART) {
      return;
    }
    if (apart > MOST_PERIODS_APART) {
      latest.clear();
    } else if (latest.size() == IN_A_ROW) {
      latest.removeFirst();
    }
    latest.addLast(new Stall(period, nanos));
  }

  /** Whether the window that ends with this period has the last of such a row. */
  boolean recurAt(long period) {
    if (latest.size() < IN_A_ROW || period - latest.getLast().period() >= Window.PERIODS) {
      return false;
    }
    var nanos = latest.stream().mapToLong(Stall::nanos).summaryStatistics();
    long periods = latest.getLast().period() - latest.getFirst().period();
    return nanos.getSum() - nanos.getMax() > periods * ALLOWED_NANOS_PER_PERIOD;
  }
}
