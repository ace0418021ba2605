package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The status in the first moments of a fault. */
class EarlyStatusTest {
  @Test
  void aDiskThatHasJustRecoveredIsNotCalledSlow() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    var http = new SimHttp(cluster);
    cluster.producer("scans").sendSteadily(20, 100);
    cluster.node(2).disk().setSyncNanos(millis(200));
    cluster.runFor(seconds(10));
    assertThat(http.connect(cluster.node(1)).get("/v1/status").text("/reason"))
        .contains("node 2's disk is slow");

    cluster.node(2).disk().setSyncNanos(millis(2));

    var reasons = new ArrayList<String>();
    for (int look = 0; look < 30; look++) {
      reasons.add(http.connect(cluster.node(1)).get("/v1/status").text("/reason"));
      cluster.runFor(millis(250));
    }
    assertThat(reasons)
        .noneMatch(reason -> reason.matches(".*is slow, [0-4](\\.\\d)? ms.*"))
        .anyMatch(reason -> reason.contains("node 2 had a slow disk until a moment ago"));
  }

  @Test
  void aSpareThatIsShownAsAVoterHidesASecondFault() {
    Simulation cluster = Simulation.ofNodes(6).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    List<SimNode> followers = cluster.followersOf("scans");
    var http = new SimHttp(cluster);
    cluster.producer("scans").sendSteadily(20, 100);
    cluster.runFor(seconds(16));
    followers.getFirst().disk().freeze();
    cluster.await("a spare", () -> cluster.metadata().hasSpares());
    followers.getLast().disk().setSyncNanos(millis(200));
    SimHttpClient operator = http.connect(leader);
    for (int look = 0; !showsVotingSpare(operator.get("/v1/streams/scans")); look++) {
      assertThat(look).isLessThan(10_000);
    }

    followers.getLast().cutPower();

    assertThat(cluster.runUntil(cluster.publish(leader, "scans", "after")::isSaved, seconds(10)))
        .as("a publish after the second fault")
        .isTrue();
  }

  private static boolean showsVotingSpare(ReceivedResponse stream) {
    return stream
        .json()
        .at("/partitions/0/replicas")
        .valueStream()
        .anyMatch(
            it -> it.path("spare").asBoolean() && it.path("role").asText().equals("follower"));
  }
}
