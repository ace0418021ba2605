package dev.keelson.bench.result;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;

/**
 * A histogram of waits from 0.1 ms up, in buckets 2.2% wide. Quantiles round up; the maximum is
 * exact.
 *
 * <p>A fleet's results hold tens of thousands of these. HdrHistogram offers buckets of 6%, too
 * coarse to compare two runs, or of under 1%, which takes four times as many.
 */
public final class LatencyHistogram {
  private static final double FLOOR_NANOS = 100_000;
  private static final double BUCKETS_PER_LOG = 32 / Math.log(2);

  private long[] counts = new long[0];
  private long maxMicros;

  public void record(long nanos) {
    int bucket =
        nanos <= FLOOR_NANOS ? 0 : (int) Math.ceil(Math.log(nanos / FLOOR_NANOS) * BUCKETS_PER_LOG);
    if (bucket >= counts.length) {
      counts = Arrays.copyOf(counts, bucket + 32);
    }
    counts[bucket]++;
    maxMicros = Math.max(maxMicros, nanos / 1000);
  }

  public void add(LatencyHistogram other) {
    if (other.counts.length > counts.length) {
      counts = Arrays.copyOf(counts, other.counts.length);
    }
    for (int i = 0; i < other.counts.length; i++) {
      counts[i] += other.counts[i];
    }
    maxMicros = Math.max(maxMicros, other.maxMicros);
  }

  public long count() {
    return Arrays.stream(counts).sum();
  }

  public double quantileMillis(double quantile) {
    return quantileMillis(quantile, count());
  }

  /** The quantile among {@code population} waits, of which those not recorded never ended. */
  public double quantileMillis(double quantile, long population) {
    if (population == 0) {
      return Double.NaN;
    }
    long rank = Math.max(1, (long) Math.ceil(quantile * population));
    for (int i = 0; i < counts.length; i++) {
      rank -= counts[i];
      if (rank <= 0) {
        return Math.min(maxMicros / 1e3, FLOOR_NANOS * Math.exp(i / BUCKETS_PER_LOG) / 1e6);
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /** The maximum, then the counts, with a run of n empty buckets written as -n. */
  @JsonValue
  long[] packed() {
    var packed = new long[counts.length + 1];
    int length = 0;
    packed[length++] = maxMicros;
    int empty = 0;
    for (long count : counts) {
      if (count == 0) {
        empty++;
        continue;
      }
      if (empty > 0) {
        packed[length++] = -empty;
        empty = 0;
      }
      packed[length++] = count;
    }
    return Arrays.copyOf(packed, length);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencyHistogram unpack(long[] packed) {
    var waits = new LatencyHistogram();
    waits.maxMicros = packed[0];
    waits.counts =
        Arrays.stream(packed, 1, packed.length)
            .flatMap(n -> Arrays.stream(n < 0 ? new long[(int) -n] : new long[] {n}))
            .toArray();
    return waits;
  }
}
