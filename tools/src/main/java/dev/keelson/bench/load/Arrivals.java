package dev.keelson.bench.load;

import dev.keelson.bench.result.Workload;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * When messages fall due and whose they are: the sum of one Poisson process for each sender. It
 * knows nothing of answers, which is what makes the load open-loop.
 */
final class Arrivals {
  private final Workload workload;
  private final RandomGenerator random;
  private final double[] cumulativeRates;
  private double dueSeconds;

  Arrivals(Workload workload, double[] ratesBySender, RandomGenerator random) {
    this.workload = workload;
    this.random = random;
    this.cumulativeRates = ratesBySender.clone();
    Arrays.parallelPrefix(cumulativeRates, Double::sum);
    advance();
  }

  boolean hasNext() {
    return dueSeconds < workload.totalSeconds();
  }

  long dueNanos() {
    return (long) (dueSeconds * Measurements.SECOND_NANOS);
  }

  /** Returns whose the message at {@link #dueNanos} is, and moves on to the next. */
  int take() {
    advance();
    int found = Arrays.binarySearch(cumulativeRates, random.nextDouble(totalRate()));
    return found < 0 ? -found - 1 : found;
  }

  private void advance() {
    dueSeconds += random.nextExponential() / (totalRate() * workload.intensityAt(dueSeconds));
  }

  private double totalRate() {
    return cumulativeRates[cumulativeRates.length - 1];
  }
}
