package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The load shows each fault of a sick machine. All nodes have it here, so that none can give way.
 */
class OpenLoadTest {
  private final OpenLoad load =
      OpenLoad.on(Simulation.setup(3).cpuSlowness(1), 12, 1_000).withConsumers();
  private final List<SimNode> nodes = load.cluster.nodes();

  @Test
  void aHealthyClusterAnswersInAboutAnFsync() {
    OpenLoad.Span span = load.runFor(seconds(2));
    load.finish();

    assertThat(span.acks(load.partitions).count()).isBetween(1_800, 2_200);
    assertThat(span.acks(load.partitions).p99Nanos()).isBetween(millis(2), millis(6));
    assertThat(span.deliveries(load.partitions).maxNanos()).isBetween(millis(2), millis(10));
    assertThat(span.mostLeaderChanges()).isZero();
  }

  @Test
  void lostPacketsCostAFewMessagesARetransmissionTimeout() {
    nodes.forEach(node -> node.host().setLossShare(0.05));

    Waits waits = load.runFor(seconds(4)).acks(load.partitions);

    assertThat(waits.p50Nanos()).isLessThan(millis(15));
    assertThat(waits.maxNanos()).isGreaterThan(millis(100));
  }

  @Test
  void stutteringCostsTheLengthOfAStall() {
    nodes.forEach(node -> node.cpu().stutter(millis(80)));

    assertThat(load.runFor(seconds(3)).acks(load.partitions).p99Nanos())
        .isBetween(millis(70), millis(250));
  }

  @Test
  void queuesBuildOnAStarvedProcessorOnlyUnderLoad() {
    nodes.forEach(node -> node.cpu().starve(60));
    load.setRate(20);
    Waits light = load.runFor(seconds(2)).acks(load.partitions);
    load.setRate(2_000);
    Waits heavy = load.runFor(seconds(2)).acks(load.partitions);

    assertThat(heavy.p50Nanos()).isGreaterThan(5 * light.p50Nanos());
  }

  @Test
  void aDelayToClientsCountsBothWays() {
    nodes.forEach(node -> load.setClientLagNanos(node, millis(15)));

    assertThat(load.runFor(seconds(1)).acks(load.partitions).p50Nanos())
        .isBetween(millis(32), millis(36));
  }

  @Test
  void clientsFollowHintsWithoutBackingOff() {
    SimNode slow = nodes.get(1);
    List<Long> led = load.partitionsLedBy(slow);
    load.redirectWhen(
        (core, id) -> {
          LeaderAndEpoch known = core.cluster().leaderOf(id);
          return core.partitions().leadership(id) == null
              && known != null
              && known.node() != core.cluster().self();
        });
    slow.disk().freeze();

    OpenLoad.Span span = load.runFor(seconds(4));
    load.finish();

    assertThat(led).isNotEmpty().allMatch(id -> span.leaderChanges(id) == 1);
    assertThat(load.producerErrors()).isPositive();
    assertThat(span.acks(led).maxNanos()).isLessThan(millis(50));
  }
}
