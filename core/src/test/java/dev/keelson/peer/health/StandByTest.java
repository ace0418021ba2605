package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Among noisy hosts, a starved node takes its partitions back only if that gains something. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class StandByTest {
  private boolean isNoisy = true;
  private final OpenLoad load = onNoisyHosts(3);
  private final SimNode starved = load.cluster.node(2);

  private OpenLoad onNoisyHosts(int nodes) {
    OpenLoad load =
        OpenLoad.on(Simulation.setup(nodes).shards(1).capacity(200).withoutSpares(), 4 * nodes, 20);
    load.cluster.world.every(
        millis(1_710),
        () ->
            load.cluster.nodes().forEach(node -> node.loop().standStill(isNoisy ? millis(40) : 0)));
    load.runFor(seconds(16));
    return load;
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

  @ParameterizedTest
  @CsvSource({"disk, 60, true", "disk, 500, false", "stalls, 60, true", "loss, 10, false"})
  void onlyAPlainFaultSendsAPartitionToANodeThatStandsBy(String fault, int size, boolean stays) {
    OpenLoad seven = onNoisyHosts(7);
    SimNode leader = seven.cluster.leaderOf("s0");
    for (SimNode follower : seven.cluster.followersOf("s0")) {
      follower.disk().setSyncNanos(millis(60));
      seven.runFor(seconds(5));
      follower.disk().setSyncNanos(millis(2));
      seven.runFor(seconds(20));
    }

    switch (fault) {
      case "disk" -> leader.disk().setSyncNanos(millis(size));
      case "stalls" -> leader.cpu().stutter(millis(size));
      default -> leader.host().setLossShare(size / 100.0);
    }
    seven.runFor(seconds(6));

    assertThat(leader.core().replicaManager().disk().fitness().canLead()).isFalse();
    assertThat(seven.cluster.leaderOf("s0").id() == leader.id()).as("stays").isEqualTo(stays);
  }

  /** With a tenth stolen from the median host, 0.6.0 moves these leaders back and forth. */
  @Test
  void leadersLeaveStarvedHostsOnceAndStayAway() {
    OpenLoad fleet = OpenLoad.on(Simulation.setup(9).shards(1).racks(3).cpuSlowness(1), 54, 100);
    var random = new SplittableRandom(1);
    fleet.cluster.nodes().forEach(node -> new SharedHost(fleet.cluster, node, random).start());

    OpenLoad.Span span = fleet.runFor(seconds(180));

    assertThat(span.leaderChanges(fleet.partitions)).isBetween(6, 30);
    assertThat(span.mostLeaderChanges()).isLessThanOrEqualTo(2);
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
