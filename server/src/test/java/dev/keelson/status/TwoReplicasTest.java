package dev.keelson.status;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A majority of two replicas is both, so a partition with two cannot lose a node. */
class TwoReplicasTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimHttp http = new SimHttp(cluster);

  @Test
  void requestForTwoGetsThreeAndMayBeRepeated() {
    ReceivedResponse created = create("scans", 2);

    assertThat(created.json().get("replicas").asInt()).isEqualTo(3);
    assertThat(create("scans", 2).status()).isEqualTo(200);
    assertThat(create("scans", 1).status()).isEqualTo(409);
    assertThat(status().text("/reason")).endsWith("all is well");
  }

  @Test
  void clusterOfTwoNodesGivesTwo() {
    var small = Simulation.ofNodes(2);
    var client = new SimHttp(small).connect(small.node(1));

    assertThat(
            client.call("PUT /v1/streams/scans", "{\"replicas\":2}").json().get("replicas").asInt())
        .isEqualTo(2);
  }

  @Test
  void streamPlacedByHandOnTwoNodesIsNamedUntilItsThirdReplicaVotes() {
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, 2, TopicSettings.DEFAULT, List.of(List.of(1, 2)))));
    create("safe", 3);
    assertThat(status().text("/reason"))
        .isEqualTo(
            "stream scans would not survive the loss of a node, with fewer than three replicas");

    cluster.node(3).disk().freeze();
    cluster.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(cluster.partitionOf("scans"), List.of(1, 2, 3)))));
    assertThat(status().text("/reason")).contains("stream scans would not survive");

    cluster.node(3).disk().thaw();
    cluster.runFor(seconds(10));
    assertThat(status().text("/reason")).doesNotContain("scans");
  }

  @Test
  void manyExposedStreamsAreCounted() {
    for (int i = 100; i < 220; i++) {
      create("s" + i, 1);
    }

    ReceivedResponse status = status();

    assertThat(status.text("/health")).isEqualTo("healthy");
    assertThat(status.text("/reason"))
        .startsWith("streams s100, s101, s102, s103, s104 and 115 more");
    assertThat(status.json().at("/exposedToNodeLoss/names")).hasSize(100);
  }

  private ReceivedResponse create(String name, int replicas) {
    return http.connect(cluster.node(1))
        .call("PUT /v1/streams/" + name, "{\"replicas\":" + replicas + "}");
  }

  private ReceivedResponse status() {
    cluster.runFor(seconds(3));
    return http.connect(cluster.node(1)).get("/v1/status");
  }
}
