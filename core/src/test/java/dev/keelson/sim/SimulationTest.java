package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.PublishAssert.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void leaderWithFrozenDiskStillAcknowledges() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    cluster.leaderOf("scans").disk().freeze();

    var publish = cluster.publish("scans", "parcel 7 left the depot");
    cluster.runFor(millis(5));

    assertThat(publish).isSavedAt(0);
  }

  @Test
  void savedMessageSurvivesAPowerCutOfTheWholeCluster() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    var publish = cluster.publish("scans", "parcel 7 left the depot");
    cluster.runUntil(publish::isSaved, seconds(1));

    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);

    assertThat(cluster.readAll("scans")).containsExactly("parcel 7 left the depot");
  }

  @Test
  void producerCarriesOnThroughTheDeathOfTheLeader() {
    var cluster = Simulation.ofNodes(5).withStream("scans");
    var producer = cluster.producer("scans").sendSteadily(500, 100);
    cluster.runFor(seconds(1));

    cluster.leaderOf("scans").cutPower();
    cluster.runFor(seconds(1));
    producer.stop();
    cluster.runFor(seconds(1));

    assertThat(producer.unsaved()).isZero();
    assertThat(cluster.readAll("scans")).hasSameSizeAs(producer.timings());
  }
}
