package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.network.Tunnel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** For the full size: {@code mvn test -Dtest=MassStartTest -Dnodes=1000 -Dtest.heap=20g}. */
@Tag("long")
class MassStartTest {
  private static final int NODES = Integer.getInteger("nodes", 150);

  /** At any size, a link to every node would take more than all that a machine has. */
  private static final long PACKET_NANOS = millis(100) / NODES;

  private final Simulation cluster = Simulation.setup(NODES).startUnformed();
  private final List<Tunnel> tunnels = new ArrayList<>();
  private final Set<Integer> takenForDead = new TreeSet<>();

  @Test
  void smallMachinesThatAllStartAtOnceFormAClusterAndCostTheSeedsLittle() {
    startAllAtOnce();

    assertThat(tunnels.subList(0, 3)).allMatch(seed -> seed.connections() < 2L * NODES);
    assertThat(requireNonNull(cluster.node(1).core().cluster().leaderOf(0)).epoch()).isOne();
  }

  @Test
  void smallMachinesThatAllRestartAtOnceComeBackAndCostTheSeedsLittle() {
    cluster.awaitReady().runFor(seconds(1));

    startAllAtOnce();

    assertThat(tunnels.subList(0, 3)).allMatch(seed -> seed.connections() < 4L * NODES);
  }

  private void startAllAtOnce() {
    long startNanos = cluster.nanos();
    var random = new SplittableRandom(1);
    for (SimNode node : cluster.nodes()) {
      node.crash();
      tunnels.add(node.host().putBehindTunnel(PACKET_NANOS, random.nextLong(seconds(2))));
      cluster.after(random.nextLong(seconds(5)), node::start);
    }

    while (joined() < NODES && cluster.nanos() - startNanos < seconds(120)) {
      cluster.runFor(millis(250));
      noteWhomTheSeedsTakeForDead();
    }

    report(cluster.nanos() - startNanos);
    assertThat(joined()).isEqualTo(NODES);
    assertThat(cluster.nanos() - startNanos).isLessThan(seconds(30));
    assertThat(takenForDead).isEmpty();
  }

  private long joined() {
    return Stories.running(cluster).stream().filter(n -> n.core().cluster().isReady()).count();
  }

  private void noteWhomTheSeedsTakeForDead() {
    for (SimNode seed : cluster.nodes().subList(0, 3)) {
      if (seed.isRunning()) {
        seed.metadata().nodes().stream()
            .filter(node -> !seed.core().cluster().isUp(node.id()))
            .forEach(node -> takenForDead.add(node.id()));
      }
    }
  }

  private void report(long tookNanos) {
    System.out.printf(
        "%d of %d nodes ready after %d ms, %d taken for dead%n",
        joined(), NODES, Nanos.toMillis(tookNanos), takenForDead.size());
    for (Tunnel seed : tunnels.subList(0, 3)) {
      System.out.printf(
          "a seed: %d peers, %d connections, %d packets%n",
          seed.peers(), seed.connections(), seed.packets());
    }
  }
}
