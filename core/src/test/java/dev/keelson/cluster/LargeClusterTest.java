package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.awaitCoarsely;
import static dev.keelson.cluster.Stories.partitionsOf;
import static dev.keelson.cluster.Stories.running;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** For the full size: {@code mvn test -Dtest=LargeClusterTest -Dnodes=1000 -Dtest.heap=40g}. */
@Tag("long")
class LargeClusterTest {
  private static final int NODES = Integer.getInteger("nodes", 120);

  /** A snapshot of 16,000 streams takes 1.5 MB, which is more than the simulator's usual store. */
  private static final int STORE_BYTES = NODES > 400 ? 4 << 20 : 1 << 20;

  private final Simulation cluster =
      Simulation.setup(NODES)
          .racks(10)
          .store(node -> SimDisk.settings(node, STORE_BYTES))
          .startUnformed();

  @Test
  void largeClusterFormsKeepsFewLinksAndLosesTenNodesWithoutAStorm() {
    cluster.awaitReady();
    report("formed after %d ms".formatted(Nanos.toMillis(cluster.nanos())));
    cluster.withStreams("s", 16 * NODES);
    report("every node knew every leader after %d ms".formatted(Nanos.toMillis(cluster.nanos())));
    assertThat(cluster.nanos()).isLessThan(seconds(120));

    cluster.runFor(seconds(12));
    IntSummaryStatistics links =
        cluster.nodes().stream().mapToInt(n -> n.core().peers().up().size()).summaryStatistics();
    long frames = sentFrames();
    cluster.runFor(seconds(3));
    report("links a node: %s".formatted(links));
    report("idle frames a second a node: %d".formatted((sentFrames() - frames) / 3 / NODES));
    // Six in copysets and four on the rings. The controller's five replicas have each other too.
    List<Integer> controllers = cluster.metadata().placements().getFirst().replicas();
    assertThat(cluster.nodes())
        .allMatch(
            node -> node.core().peers().up().size() <= (controllers.contains(node.id()) ? 14 : 10));

    loseTenNodes();
  }

  private void loseTenNodes() {
    var dead = new HashSet<>(List.of(Stories.controllerOf(cluster).id()));
    new SplittableRandom(1).ints(4, NODES + 1).distinct().limit(9).forEach(dead::add);
    List<Placement> streams =
        partitionsOf(cluster).stream()
            .filter(p -> p.replicas().stream().filter(dead::contains).count() < 2)
            .toList();
    long startNanos = cluster.nanos();

    dead.forEach(id -> cluster.node(id).cutPower());
    List<Placement> orphans =
        streams.stream().filter(p -> dead.contains(p.preferredLeader())).toList();
    awaitCoarsely(
        cluster,
        "every node to hear of the new leaders",
        () ->
            running(cluster).stream()
                .allMatch(node -> orphans.stream().allMatch(p -> epochOf(node, p) > 1)));
    long tookNanos = cluster.nanos() - startNanos;
    report(
        "%d new leaders known everywhere in %d ms"
            .formatted(orphans.size(), Nanos.toMillis(tookNanos)));
    cluster.runFor(seconds(8));

    assertThat(tookNanos).isLessThan(seconds(1));
    SimNode witness = running(cluster).getFirst();
    assertThat(streams)
        .allMatch(p -> epochOf(witness, p) == (dead.contains(p.preferredLeader()) ? 2 : 1));
    assertThat(cluster.nodes())
        .allMatch(n -> witness.core().cluster().isUp(n.id()) == n.isRunning());
    assertThat(cluster.submit(Stories.createTopic("after"))).isEqualTo(Stories.DONE);
  }

  private static int epochOf(SimNode node, Placement placement) {
    return requireNonNull(node.core().cluster().leaderOf(placement.partitionId())).epoch();
  }

  private long sentFrames() {
    return cluster.nodes().stream().mapToLong(node -> node.host().sentFrames()).sum();
  }

  private static void report(String line) {
    System.out.println(NODES + " nodes: " + line);
  }
}
