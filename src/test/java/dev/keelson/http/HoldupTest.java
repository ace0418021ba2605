package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator is told when one stream has two bad disks, and most of the cluster is well. */
class HoldupTest {
  private final Simulation cluster = Simulation.ofNodes(5).withStream("scans");
  private final SimDoors doors = new SimDoors(cluster);
  private final SimNode leader = cluster.leaderOf("scans");
  private final List<SimNode> followers = cluster.followersOf("scans");

  @Test
  void aStreamThatSavesNothingIsUnavailableUntilOneOfItsDisksThaws() {
    followers.forEach(node -> node.disk().freeze());
    cluster.publish("scans", "parcel 7");
    cluster.runFor(seconds(7));

    assertThat(verdict())
        .startsWith("unavailable: 1 stream is saving nothing; ")
        .contains("1 stream depends on the slow disks of " + named(followers));
    assertThat(doors.metric(leader, "streams_stuck")).isEqualTo(1);

    cluster.runFor(seconds(60));
    assertThat(verdict()).startsWith("unavailable: 1 stream is saving nothing; ");

    followers.getFirst().disk().thaw();
    cluster.runFor(seconds(10));

    assertThat(verdict()).startsWith("healthy: node " + followers.getLast().id() + "'s disk");
    assertThat(doors.metric(leader, "streams_stuck")).isZero();
  }

  @Test
  void soItIsWhenOneOfTheFrozenDisksIsTheLeaders() {
    leader.disk().freeze();
    followers.getFirst().disk().freeze();
    cluster.publish("scans", "parcel 7");
    cluster.runFor(seconds(10));

    for (int second = 0; second < 40; second++) {
      assertThat(verdict())
          .startsWith("unavailable: ")
          .contains(named(List.of(leader, followers.getFirst())));
      cluster.runFor(seconds(1));
    }
  }

  @Test
  void aStreamThatGoesAtTheSpeedOfASlowDiskIsDegraded() {
    followers.forEach(node -> node.disk().setSyncNanos(millis(100)));
    cluster.producer("scans").sendSteadily(20, 100);
    cluster.runFor(seconds(10));

    assertThat(verdict())
        .startsWith("degraded: 1 stream depends on the slow disks of " + named(followers));
    assertThat(doors.metric(leader, "streams_slowed")).isEqualTo(1);
    assertThat(doors.metric(leader, "streams_stuck")).isZero();
  }

  private static String named(List<SimNode> two) {
    return "nodes %d and %d".formatted(two.stream().map(SimNode::id).sorted().toArray());
  }

  private String verdict() {
    Answer status = doors.connect(cluster.node(1)).get("/v1/status");
    return status.text("/health") + ": " + status.text("/reason");
  }
}
