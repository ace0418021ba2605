package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * What an operator is told when one partition has two bad disks, no spare replaces them, and most
 * of the cluster is well.
 */
class WaitingPartitionsTest {
  private final Simulation cluster =
      Simulation.setup(5).withoutSpares().start().withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode leader = cluster.leaderOf("scans");
  private final List<SimNode> followers = cluster.followersOf("scans");

  @Test
  void aPartitionThatSavesNothingIsUnavailableUntilOneOfItsDisksThaws() {
    followers.forEach(node -> node.disk().freeze());
    cluster.publish("scans", "parcel 7");
    cluster.runFor(seconds(7));

    assertThat(verdict())
        .startsWith("unavailable: 1 partition is saving nothing; ")
        .contains("1 partition depends on the slow disks of " + named(followers));
    assertThat(http.metric(leader, "partitions_stuck")).isEqualTo(1);

    cluster.runFor(seconds(60));
    assertThat(verdict()).startsWith("unavailable: 1 partition is saving nothing; ");

    followers.getFirst().disk().thaw();
    cluster.runFor(seconds(10));

    assertThat(verdict())
        .startsWith(
            "degraded: 1 replica on node %1$d is behind; 1 partition has too few replicas; node %1$d's disk"
                .formatted(followers.getLast().id()));
    assertThat(http.metric(leader, "partitions_stuck")).isZero();
  }

  @Test
  void aPartitionIsUnavailableTooWhenOneOfTheFrozenDisksIsTheLeaders() {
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
  void aPartitionThatGoesAtTheSpeedOfASlowDiskIsDegraded() {
    followers.forEach(node -> node.disk().setSyncNanos(millis(100)));
    cluster.producer("scans").sendSteadily(20, 100);
    cluster.runFor(seconds(10));

    assertThat(verdict())
        .startsWith("degraded: 1 partition depends on the slow disks of " + named(followers));
    assertThat(http.metric(leader, "partitions_slowed")).isEqualTo(1);
    assertThat(http.metric(leader, "partitions_stuck")).isZero();
  }

  @Test
  void theStatusSaysWhomARebootedNodeWaitsForAndHowToGiveItUp() {
    List<SimNode> replicas = cluster.replicasOf("scans");
    SimNode rebooted = replicas.stream().min(Comparator.comparingInt(SimNode::id)).orElseThrow();
    SimNode absent = replicas.stream().max(Comparator.comparingInt(SimNode::id)).orElseThrow();
    absent.cutPower();
    rebooted.cutPower();
    rebooted.start();
    cluster.runFor(seconds(60));

    assertThat(verdict())
        .startsWith("unavailable: ")
        .containsPattern("on node %d waits? for node %d".formatted(rebooted.id(), absent.id()))
        .contains("'keelson recover --lost %d'".formatted(absent.id()));

    absent.start();
    cluster.runFor(seconds(10));
    assertThat(verdict()).startsWith("healthy: ");
  }

  @Test
  void theStatusNamesTheStartForWhichAnOperatorCanVouchThroughAnotherNode() {
    SimNode rebooted = followers.getFirst();
    followers.forEach(SimNode::cutPower);
    rebooted.start();
    cluster.runFor(seconds(10));
    String reason = http.connect(leader).get("/v1/status").text("/reason");
    String start = reason.replaceAll(".*'keelson node vouch " + rebooted.id() + "@(\\w+)'.*", "$1");
    String call = "POST /v1/nodes/" + rebooted.id() + "/vouch?start=";
    assertThat(http.connect(leader).call(call + "000000", "").status()).isEqualTo(409);
    assertThat(http.connect(leader).call(call + "x", "").status()).isEqualTo(400);
    assertThat(http.connect(leader).call("POST /v1/nodes/99/vouch", "").status()).isEqualTo(404);
    assertThat(rebooted.replicas().isAnyInDoubt()).isTrue();

    assertThat(http.connect(leader).call(call + start, "").status()).isEqualTo(204);

    assertThat(cluster.runUntil(cluster.publish(leader, "scans", "parcel 7")::isSaved, seconds(2)))
        .isTrue();
  }

  private static String named(List<SimNode> two) {
    return "nodes %d and %d".formatted(two.stream().map(SimNode::id).sorted().toArray());
  }

  private String verdict() {
    ReceivedResponse status = http.connect(cluster.node(1)).get("/v1/status");
    return status.text("/health") + ": " + status.text("/reason");
  }
}
