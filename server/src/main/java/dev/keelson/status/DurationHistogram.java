package dev.keelson.status;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Arrays;

/**
 * A histogram of durations. The buckets are fixed, so that Prometheus and a {@code ClusterQuery}
 * can both add up the histograms of many nodes. They are finest below the 20 ms that Keelson
 * promises.
 */
public final class DurationHistogram {
  private static final long[] BOUNDS_MICROS = {
    250,
    500,
    1_000,
    1_500,
    2_000,
    2_500,
    3_000,
    4_000,
    5_000,
    6_000,
    8_000,
    10_000,
    12_500,
    15_000,
    20_000,
    30_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    5_000_000,
    30_000_000
  };

  /** One count for each bound, and a last one for durations beyond every bound. */
  private final long[] counts = new long[BOUNDS_MICROS.length + 1];

  private long sumNanos;

  void record(long nanos) {
    int found = Arrays.binarySearch(BOUNDS_MICROS, Math.ceilDiv(nanos, 1_000));
    counts[found >= 0 ? found : -found - 1]++;
    sumNanos += nanos;
  }

  void add(DurationHistogram other) {
    for (int i = 0; i < counts.length; i++) {
      counts[i] += other.counts[i];
    }
    sumNanos += other.sumNanos;
  }

  DurationHistogram copy() {
    var copy = new DurationHistogram();
    copy.add(this);
    return copy;
  }

  long count() {
    return Arrays.stream(counts).sum();
  }

  /** Interpolated within its bucket; 0 if nothing was recorded. */
  double quantileMillis(double quantile) {
    double rank = quantile * count();
    long below = 0;
    for (int i = 0; i < BOUNDS_MICROS.length; i++) {
      if (counts[i] > 0 && below + counts[i] >= rank) {
        long low = i == 0 ? 0 : BOUNDS_MICROS[i - 1];
        return Math.round(low + (BOUNDS_MICROS[i] - low) * (rank - below) / counts[i]) / 1e3;
      }
      below += counts[i];
    }
    return rank == 0 ? 0 : BOUNDS_MICROS[BOUNDS_MICROS.length - 1] / 1e3;
  }

  public double[] boundsSeconds() {
    double[] bounds = new double[counts.length];
    Arrays.setAll(
        bounds, i -> i < BOUNDS_MICROS.length ? BOUNDS_MICROS[i] / 1e6 : Double.POSITIVE_INFINITY);
    return bounds;
  }

  public long[] counts() {
    return counts.clone();
  }

  public double sumSeconds() {
    return sumNanos / 1e9;
  }

  void write(Encoder out) {
    for (long count : counts) {
      out.number(count);
    }
    out.end();
  }

  static DurationHistogram read(Decoder in) {
    var latencies = new DurationHistogram();
    Arrays.setAll(latencies.counts, _ -> in.number());
    return in.end(latencies);
  }
}
