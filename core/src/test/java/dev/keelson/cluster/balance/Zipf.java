package dev.keelson.cluster.balance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Traffic that is spread over streams by Zipf's law, with the ranks dealt out at random. */
final class Zipf {
  /** What a follower does for a publish of 1 KiB, as a share of the leader's work. */
  private static final double FOLLOWER = 0.25;

  /** Each stream's publishes a second. */
  final double[] rates;

  Zipf(int streams, double exponent, double perSecond, RandomGenerator random) {
    var ranks = new ArrayList<>(IntStream.rangeClosed(1, streams).boxed().toList());
    Collections.shuffle(ranks, random);
    double sum = ranks.stream().mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    rates = ranks.stream().mapToDouble(r -> perSecond * Math.pow(r, -exponent) / sum).toArray();
  }

  /**
   * How the busiest node compares.
   *
   * @param load all its work, over the greater of the mean and the hottest stream's at its leader
   * @param led the same, for the publishes that it leads alone
   */
  record Busiest(int node, double load, double led, double overMean) {
    @Override
    public String toString() {
      return "node %d: load %.2f, led %.2f (load over mean %.2f)"
          .formatted(node, load, led, overMean);
    }
  }

  /** {@code replicasOf} gives each stream's nodes, its leader first. Nodes are numbered from 1. */
  Busiest busiest(int nodes, IntFunction<List<Integer>> replicasOf) {
    double[] load = new double[nodes];
    double[] led = new double[nodes];
    for (int stream = 0; stream < rates.length; stream++) {
      List<Integer> replicas = replicasOf.apply(stream);
      led[replicas.getFirst() - 1] += rates[stream];
      for (int rank = 0; rank < replicas.size(); rank++) {
        load[replicas.get(rank) - 1] += rates[stream] * (rank == 0 ? 1 : FOLLOWER);
      }
    }
    int node = IntStream.range(0, nodes).filter(n -> load[n] == max(load)).min().orElseThrow() + 1;
    return new Busiest(
        node,
        max(load) / Math.max(mean(load), max(rates)),
        max(led) / Math.max(mean(led), max(rates)),
        max(load) / mean(load));
  }

  /**
   * The most that any node can be spared: the mean load, or the hottest stream's if that is more.
   */
  double leastPeak(int nodes) {
    return Math.max(Arrays.stream(rates).sum() * (1 + 2 * FOLLOWER) / nodes, max(rates));
  }

  private static double max(double[] values) {
    return Arrays.stream(values).max().orElseThrow();
  }

  private static double mean(double[] values) {
    return Arrays.stream(values).average().orElseThrow();
  }
}
