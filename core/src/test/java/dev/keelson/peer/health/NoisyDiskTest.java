package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * On a starved host, some fsyncs are far behind for minutes on end, and only now and then enough of
 * them to make the disk slow.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class NoisyDiskTest {
  private final OpenLoad load = OpenLoad.on(Simulation.setup(3), 12, 200);
  private final SimNode noisy = load.cluster.node(2);

  @Test
  void diskThatHasBeenSlowLeadsNothingUntilItIsAsCalmAsItsPeers() {
    load.runFor(seconds(16));
    slowAndThenNoisy();

    for (int second = 0; second < 90; second++) {
      load.runFor(seconds(1));
      assertThat(load.partitionsLedBy(noisy)).as("in second %d", second).isEmpty();
    }

    noisy.disk().setSyncNanos(millis(2));
    load.runFor(seconds(17));
    assertThat(load.partitionsLedBy(noisy)).hasSize(4);
  }

  @Test
  void nodeThatHasBeenSickBeginsNoTrialWhileItsDiskIsNoisy() {
    load.runFor(seconds(16));
    makeNoisy(noisy);
    noisy.cpu().stutter(millis(40));
    load.runFor(seconds(7));
    noisy.cpu().heal();

    for (int second = 0; second < 60; second++) {
      load.runFor(seconds(1));
      assertThat(load.partitionsLedBy(noisy)).as("in second %d", second).isEmpty();
    }
  }

  @Test
  void noiseThatAllDisksShareKeepsNoneFromLeadingAgain() {
    makeNoisy(load.cluster.node(1));
    makeNoisy(load.cluster.node(3));
    load.runFor(seconds(16));

    slowAndThenNoisy();
    load.runFor(seconds(40));

    assertThat(load.partitionsLedBy(noisy)).hasSize(4);
  }

  @Test
  void noiseAloneMovesNoLeader() {
    load.runFor(seconds(16));

    makeNoisy(noisy);
    load.runFor(seconds(40));

    assertThat(load.partitionsLedBy(noisy)).hasSize(4);
  }

  @Test
  void noisyNodeLeadsAgainWhenOneOfItsTwoPeersFallsSick() {
    load.runFor(seconds(16));
    List<Long> led = load.partitionsLedBy(noisy);
    slowAndThenNoisy();
    load.runFor(seconds(40));
    assertThat(load.partitionsLedBy(noisy)).isEmpty();

    load.cluster.node(3).host().setLagNanos(millis(15));
    load.runFor(seconds(6));

    assertThat(load.partitionsLedBy(load.cluster.node(3))).isEmpty();
    assertThat(load.partitionsLedBy(noisy)).containsAll(led);
  }

  @Test
  void calmNodeThatIsDrainedKeepsNoNoisyOneOut() {
    OpenLoad four = OpenLoad.on(Simulation.setup(4), 12, 200);
    four.runFor(seconds(16));
    for (int id = 2; id <= 3; id++) {
      SimNode node = four.cluster.node(id);
      node.disk().setSyncNanos(millis(100));
      four.runFor(seconds(3));
      makeNoisy(four.cluster, node);
      four.runFor(seconds(20));
      assertThat(four.partitionsLedBy(node)).isEmpty();
    }

    four.cluster.submit(new Command.DrainNode(4));
    four.runFor(seconds(40));

    assertThat(four.partitionsOn(four.cluster.node(4))).isEmpty();
    assertThat(four.partitionsLedBy(four.cluster.node(1))).hasSizeLessThanOrEqualTo(9);
  }

  private void slowAndThenNoisy() {
    noisy.disk().setSyncNanos(millis(100));
    load.runFor(seconds(5));
    assertThat(load.partitionsLedBy(noisy)).isEmpty();
    makeNoisy(noisy);
  }

  private void makeNoisy(SimNode node) {
    makeNoisy(load.cluster, node);
  }

  /** No fsync ends in 70 ms of each 710. Each node has its stalls at other times. */
  private static void makeNoisy(Simulation cluster, SimNode node) {
    long shiftNanos = millis(230) * node.id();
    node.disk()
        .setSyncNanos(
            () -> Math.max(millis(2), millis(70) - (cluster.nanos() + shiftNanos) % millis(710)));
  }
}
