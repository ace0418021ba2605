package dev.keelson.bench;

import dev.keelson.bench.job.Job;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Workload;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.status.ClusterStatus;
import dev.keelson.status.ClusterStatus.Health;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The loss of one zone of three, under the usual checked load. The controller's zone goes silent,
 * to its peers and its clients alike. A node elsewhere then reboots, and last the zone's nodes
 * boot.
 */
public final class ZoneDrill {
  public static final int ZONES = 3;

  /** Each end of a link adds this, also within a zone. */
  private static final int DELAY_MILLIS = 1;

  // Clients have the settings of docs/deploying.md.
  private static final int REQUEST_TIMEOUT_MILLIS = 1_000;
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  private final LocalCluster cluster;
  private final Workload workload;
  private final Consumer<String> say;
  private final List<String> timeline = new ArrayList<>();
  private Instant end = Instant.MAX;

  public ZoneDrill(LocalCluster cluster, Workload workload, Consumer<String> say) {
    this.cluster = cluster;
    this.workload = workload;
    this.say = say;
  }

  /** How long each step took, in words. */
  public List<String> timeline() {
    return timeline;
  }

  public Result run() throws IOException, InterruptedException {
    for (LocalNode node : cluster.nodes()) {
      api(node).delayPackets(node.id(), DELAY_MILLIS);
    }
    var testbed = new Testbed(cluster, null, List.of(), say);
    long seed = RandomGenerator.getDefault().nextLong();
    Job job = testbed.plainJob(workload, REQUEST_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS, seed);
    var threads = Executors.newSingleThreadExecutor();
    try (var generator = new Generator(job)) {
      Instant start = Instant.now().plusMillis(200);
      end = start.plusSeconds(workload.totalSeconds());
      var drilled = threads.submit(() -> drill(start.plusSeconds(workload.warmupSeconds() + 3L)));
      Result result =
          testbed.run(
              generator, workload, start, tick -> say.accept(ProgressLine.line(tick, List.of())));
      drilled.get();
      return result;
    } catch (ExecutionException e) {
      throw new IOException("the drill failed: " + e.getCause(), e);
    } finally {
      threads.shutdownNow();
    }
  }

  private boolean drill(Instant from) throws IOException, InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), from));
    int controller = Objects.requireNonNullElse(api(cluster.node(1)).status().controller(), 1);
    Predicate<LocalNode> isLost = node -> (node.id() - controller) % ZONES == 0;
    List<LocalNode> zone = cluster.nodes().stream().filter(isLost).toList();
    List<LocalNode> others = cluster.nodes().stream().filter(isLost.negate()).toList();
    ApiClient asked = api(others.getFirst());

    zone.parallelStream().forEach(LocalNode::pause);
    Instant since = step("The controller's zone goes silent.");
    await(asked, since, "the status says so first", status -> status.reason().startsWith("zone "));
    await(asked, since, "every partition has a leader", ZoneDrill::allAreLed);
    Thread.sleep(Duration.ofSeconds(10));

    // The first node of each zone has a replica of the controller, and would need to be vouched
    // for.
    since = reboot(List.of(others.getLast()), "Another node has lost power, and runs again.");
    await(asked, since, "every partition has a leader", ZoneDrill::allAreLed);
    Thread.sleep(Duration.ofSeconds(10));

    since = reboot(zone, "The zone's nodes have booted.");
    await(asked, since, "all have caught up", status -> status.health() == Health.HEALTHY);
    return true;
  }

  private static boolean allAreLed(ClusterStatus status) {
    return status.controller() != null && status.health() == Health.DEGRADED;
  }

  private Instant reboot(List<LocalNode> nodes, String what) throws IOException {
    nodes.forEach(LocalNode::cutPower);
    nodes.parallelStream().forEach(LocalNode::start);
    Instant since = step(what);
    for (LocalNode node : nodes) {
      api(node).delayPackets(node.id(), DELAY_MILLIS);
    }
    return since;
  }

  private void await(ApiClient asked, Instant since, String what, Predicate<ClusterStatus> isSo)
      throws IOException, InterruptedException {
    for (ClusterStatus status = asked.status(); !isSo.test(status); status = asked.status()) {
      if (Instant.now().isAfter(end)) {
        throw new IOException("the load ended before %s: %s".formatted(what, status.reason()));
      }
      Thread.sleep(100);
    }
    step(
        "  After %.1f s %s."
            .formatted(Duration.between(since, Instant.now()).toMillis() / 1e3, what));
  }

  private Instant step(String line) {
    timeline.add(line);
    say.accept("      > " + line);
    return Instant.now();
  }

  private static ApiClient api(LocalNode node) {
    return new ApiClient(node.httpUri("/"));
  }
}
