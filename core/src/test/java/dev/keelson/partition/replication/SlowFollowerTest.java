package dev.keelson.partition.replication;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.NodeEvent;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import org.junit.jupiter.api.Test;

/** What a leader sends a follower whose disk is slow. All limits are in simulated time. */
class SlowFollowerTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode slow = cluster.followersOf("scans").getFirst();
  private final SimNode other = cluster.followersOf("scans").getLast();

  @Test
  void itsEntriesShareFramesAndItStaysInStep() {
    cluster.producer("scans").window(5).sendSteadily(200, 100);
    cluster.runFor(seconds(2));
    long usualFrames = framesSentInASecond();

    slow.disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(5));

    assertThat(framesSentInASecond()).isLessThan(usualFrames - 120);
    assertThat(lastIndexAt(leader) - lastIndexAt(slow)).isLessThan(20);
    assertThat(leader.events()).noneMatch(e -> e.kind() == NodeEvent.Kind.CATCH_UP_BEGAN);
  }

  @Test
  void itCarriesTheCommitsAsSoonAsItHealsWhileTheOtherDiskFreezes() {
    slow.disk().setSyncNanos(millis(300));
    cluster.producer("scans").window(5).sendSteadily(200, 100);
    cluster.runFor(seconds(5));

    other.disk().freeze();
    slow.disk().setSyncNanos(millis(1));
    cluster.runFor(millis(500));
    SimProducer later = cluster.producer("scans").window(5).sendSteadily(200, 100);
    cluster.runFor(seconds(1));

    assertThat(later.timings()).hasSizeGreaterThan(150).allMatch(t -> t.waitNanos() < millis(10));
  }

  private long framesSentInASecond() {
    long before = leader.host().sentFrames();
    cluster.runFor(seconds(1));
    return leader.host().sentFrames() - before;
  }

  private long lastIndexAt(SimNode node) {
    return requireNonNull(node.log(cluster.partitionOf("scans"))).lastIndex();
  }
}
