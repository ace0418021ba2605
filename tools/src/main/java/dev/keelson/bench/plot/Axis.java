package dev.keelson.bench.plot;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A scale with round ticks, the first and last of which are its ends. */
public record Axis(List<Double> ticks, boolean logarithmic) {
  /** From 0 to at least {@code max}, in no more than {@code steps} steps. */
  public static Axis linear(double max, int steps) {
    double least = Math.max(max, 1e-3) / steps;
    double power = Math.pow(10, Math.floor(Math.log10(least)));
    double step =
        DoubleStream.of(1, 2, 5, 10)
            .map(n -> n * power)
            .filter(s -> s >= least)
            .min()
            .orElseThrow();
    int count = Math.max(1, (int) Math.ceil(max / step));
    return new Axis(IntStream.rangeClosed(0, count).mapToObj(i -> i * step).toList(), false);
  }

  /** Powers of ten, from 1 to at least {@code max}. */
  public static Axis logarithmic(double max) {
    int decades = Math.max(1, (int) Math.ceil(Math.log10(max)));
    return new Axis(
        IntStream.rangeClosed(0, decades).mapToObj(i -> Math.pow(10, i)).toList(), true);
  }

  /** Where a value lies, from 0 to 1. One that is off the scale is at its end. */
  double fraction(double value) {
    double first = ticks.getFirst();
    double last = ticks.getLast();
    double within = Math.clamp(value, first, last);
    return logarithmic
        ? Math.log(within / first) / Math.log(last / first)
        : (within - first) / (last - first);
  }
}
