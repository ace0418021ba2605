package dev.keelson.bench.starved;

import static dev.keelson.bench.result.Numbers.duration;
import static dev.keelson.bench.result.Numbers.plain;

import dev.keelson.bench.Fault;
import dev.keelson.bench.Generator;
import dev.keelson.bench.ProgressLine;
import dev.keelson.bench.Testbed;
import dev.keelson.bench.job.ClientSettings;
import dev.keelson.bench.job.Job;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Workload;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What a slow disk costs its streams while every node loses a changing share of its CPU, under the
 * usual checked load. See journal/starved-machines.md.
 */
public final class StarvedBench {
  private static final int STREAMS_PER_NODE = 20;
  private static final int PRODUCERS_PER_STREAM = 5;
  private static final String COLUMNS = "%-6s %9s %9s %6s %12s %9s %12s%n";

  /** The report is in words, and ends in one line of figures for scripts. */
  public record Outcome(Result result, String report) {}

  private final LocalCluster cluster;
  private final long seed;
  private final List<Round> rounds;
  private final Workload workload;

  /** The seed chooses the nodes whose disks turn slow, the shares of CPU and the load. */
  public StarvedBench(
      LocalCluster cluster, int roundCount, int windowSeconds, int rate, long seed) {
    this.cluster = cluster;
    this.seed = seed;
    var nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, new Random(seed));
    rounds =
        IntStream.range(0, roundCount)
            .mapToObj(i -> new Round(i, nodes.get(i).id(), windowSeconds))
            .toList();
    int streams = STREAMS_PER_NODE * nodes.size();
    workload =
        new Workload(
            streams,
            PRODUCERS_PER_STREAM * streams,
            rate,
            0.6,
            3 * windowSeconds / 2,
            roundCount * Round.WINDOWS * windowSeconds,
            Workload.Sizes.USUAL,
            Workload.Bursts.NONE);
  }

  public Outcome run(Consumer<String> say) throws IOException, InterruptedException {
    List<Fault> faults = rounds.stream().flatMap(round -> round.faults().stream()).toList();
    var testbed = new Testbed(cluster, null, faults, fault -> say.accept("      > " + fault));
    Job job =
        testbed.plainJob(
            workload,
            ClientSettings.JAVA_REQUEST_TIMEOUT_MILLIS,
            ClientSettings.JAVA_CONNECT_TIMEOUT_MILLIS,
            seed);
    var threads = Executors.newCachedThreadPool();
    try (var generator = new Generator(job)) {
      Instant start = Instant.now().plusMillis(200);
      Instant end = start.plusSeconds(workload.totalSeconds());
      var random = new SplittableRandom(seed);
      var thefts = new ArrayList<Future<Double>>();
      for (LocalNode node : cluster.nodes()) {
        var thief = new CpuThief(node, random);
        thefts.add(threads.submit(() -> thief.stealUntil(end)));
      }
      var api = new ApiClient(cluster.node(1).httpUri("/"));
      var troubles = threads.submit(() -> new TroubleCounter().countUntil(end, api));
      Result result =
          testbed.run(
              generator,
              workload,
              start,
              tick -> say.accept(ProgressLine.line(tick, job.watches())));
      double stolen = 0;
      for (Future<Double> theft : thefts) {
        stolen += theft.get() / thefts.size();
      }
      TroubleCounter counted = troubles.get();
      return new Outcome(result, table(result, counted) + figures(result, counted, stolen));
    } catch (ExecutionException e) {
      throw new IOException("the run is void: " + e.getCause(), e);
    } finally {
      threads.shutdownNow();
    }
  }

  private String table(Result result, TroubleCounter troubles) {
    Instant secondZero =
        Instant.ofEpochMilli(result.startEpochMillis()).plusSeconds(workload.warmupSeconds());
    var text = new StringBuilder("The p99 of each slow disk's streams:\n");
    text.append(
        COLUMNS.formatted(
            "node", "no fault", "slow", "ratio", "second half", "return", "spares left"));
    for (Round round : rounds) {
      var spares = troubles.sparesAt.floorEntry(secondZero.plusSeconds(round.toSecond()));
      text.append(
          COLUMNS.formatted(
              round.node(),
              duration(round.beforeP99Millis(result)),
              duration(round.slowP99Millis(result)),
              plain(round.slowP99Millis(result) / round.beforeP99Millis(result)),
              duration(round.secondHalfP99Millis(result)),
              duration(round.returnP99Millis(result)),
              spares == null ? "-" : spares.getValue()));
    }
    return text.append(byNode("Times sick", troubles.sicknesses.byNode))
        .append(byNode("Votes lost to spares", troubles.votesLost.byNode))
        .toString();
  }

  private static String byNode(String what, Map<Integer, Integer> counts) {
    return "%s, by node: %s%n".formatted(what, counts.isEmpty() ? "none" : counts);
  }

  private String figures(Result result, TroubleCounter troubles, double stolenShare) {
    return String.join(
        " ",
        "median_ratio=" + medianRatio(result, round -> round.slowP99Millis(result)),
        "second_half_ratio=" + medianRatio(result, round -> round.secondHalfP99Millis(result)),
        "return_ratio=" + medianRatio(result, round -> round.returnP99Millis(result)),
        "moves_with_no_fault=" + rounds.stream().mapToLong(r -> r.movesWithNoFault(result)).sum(),
        "sick_nodes=" + troubles.sicknesses.byNode.size(),
        "sicknesses=" + troubles.sicknesses.total(),
        "spares_made=" + troubles.spares.total(),
        "stopped_percent=" + plain(100 * stolenShare),
        "seed=" + seed);
  }

  private String medianRatio(Result result, ToDoubleFunction<Round> p99Millis) {
    double[] ratios =
        rounds.stream()
            .mapToDouble(round -> p99Millis.applyAsDouble(round) / round.beforeP99Millis(result))
            .sorted()
            .toArray();
    return plain((ratios[(ratios.length - 1) / 2] + ratios[ratios.length / 2]) / 2);
  }
}
