package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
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

  private void slowAndThenNoisy() {
    noisy.disk().setSyncNanos(millis(100));
    load.runFor(seconds(5));
    assertThat(load.partitionsLedBy(noisy)).isEmpty();
    makeNoisy(noisy);
  }

  /** No fsync ends in 70 ms of each 710. Each node has its stalls at other times. */
  private void makeNoisy(SimNode node) {
    long shiftNanos = millis(230) * node.id();
    node.disk()
        .setSyncNanos(
            () ->
                Math.max(
                    millis(2), millis(70) - (load.cluster.nanos() + shiftNanos) % millis(710)));
  }
}
