package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Among noisy hosts, a starved node takes its partitions back only if that gains something. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class StandByTest {
  private final OpenLoad load = OpenLoad.on(Simulation.setup(3).shards(1).capacity(200), 12, 20);
  private final SimNode starved = load.cluster.node(2);
  private boolean isNoisy = true;

  @BeforeEach
  void makeAllHostsNoisy() {
    load.cluster.world.every(
        millis(1_710),
        () -> load.cluster.nodes().forEach(node -> node.loop().standStill(isNoisy ? millis(40) : 0)));
    load.runFor(seconds(16));
  }

  @Test
  void nodeThatHasBeenSickStaysOutUntilTheHostsAreQuiet() {
    starved.cpu().stutter(millis(80));
    load.runFor(seconds(5));
    starved.cpu().heal();
    staysOutFor(seconds(60));

    isNoisy = false;
    leadsItsShareWithin(seconds(90));
  }

  @Test
  void nodeWhoseDiskWasALittleSlowStaysOutForTwentyOneMinutes() {
    slowTheDisk(millis(60));
    staysOutFor(seconds(1_270));

    leadsItsShareWithin(seconds(20));
  }

  @Test
  void nodeReturnsOnceAPeerIsLoaded() {
    slowTheDisk(millis(60));
    staysOutFor(seconds(30));

    load.setRate(300);
    leadsItsShareWithin(seconds(15));
  }

  @Test
  void nodeReturnsOnceOnlyOnePeerIsFit() {
    slowTheDisk(millis(60));
    staysOutFor(seconds(30));

    load.cluster.node(3).disk().setSyncNanos(seconds(2));
    leadsItsShareWithin(seconds(8));
  }

  @Test
  void nodeWhoseDiskWasPlainlySlowReturnsAsOnQuietHosts() {
    slowTheDisk(millis(500));

    leadsItsShareWithin(seconds(18));
  }

  @Test
  void restartEndsTheWait() {
    slowTheDisk(millis(60));
    staysOutFor(seconds(30));

    starved.restart();
    leadsItsShareWithin(seconds(18));
  }

  private void slowTheDisk(long syncNanos) {
    starved.disk().setSyncNanos(syncNanos);
    load.runFor(seconds(5));
    assertThat(load.partitionsLedBy(starved)).isEmpty();
    starved.disk().setSyncNanos(millis(2));
  }

  private void staysOutFor(long nanos) {
    assertThat(load.runFor(nanos).mostLeaderChanges()).isZero();
    assertThat(load.partitionsLedBy(starved)).isEmpty();
  }

  private void leadsItsShareWithin(long nanos) {
    load.runFor(nanos);
    assertThat(load.partitionsLedBy(starved)).hasSizeGreaterThanOrEqualTo(4);
  }
}
