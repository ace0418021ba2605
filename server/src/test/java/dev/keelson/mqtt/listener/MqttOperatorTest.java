package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.topic.TopicRule;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator is shown of sessions, and what ending one does. */
class MqttOperatorTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("commands");
  private final SimMqtt mqtt = new SimMqtt(cluster);
  private final SimHttp http =
      new SimHttp(cluster, _ -> null, node -> mqtt.listenerOf(node).broker.sessions());

  private ReceivedResponse list(String search) {
    return http.connect(cluster.node(1)).get("/v1/clients?search=" + search);
  }

  private int end(String clientId, String etag) {
    return http.connect(cluster.node(1))
        .call("DELETE /v1/sessions/ANONYMOUS%2F" + clientId, "", "If-Match: " + etag)
        .status();
  }

  private SimMqttClient truck() {
    return mqtt.resume(2, "truck", 100);
  }

  @Test
  void aLateOrderEndsNoNewerSession() {
    SimMqttClient first = truck().subscribe(1, "commands/#");
    String etag = list("truck").text("/clients/0/etag");
    assertThat(end("truck", etag)).isEqualTo(204);
    assertThat(first.isOpen()).isFalse();
    truck().subscribe(1, "commands/#").leave();
    mqtt.publish("commands/7", "owed");

    assertThat(end("truck", etag)).isEqualTo(412);
    assertThat(
            http.connect(cluster.node(1))
                .send(SimHttpClient.bareRequest("DELETE /v1/sessions/ANONYMOUS%2Ftruck", ""))
                .answer()
                .status())
        .isEqualTo(428);

    assertThat(truck().takeAll()).containsExactly("PUBLISH commands/7 owed");
  }

  @Test
  void theSessionOfAClientWithNoIdEnds() {
    SimMqttClient nameless = mqtt.connect(2).subscribe(1, "commands/#");

    assertThat(end(list("keelson-").text("/clients/0/clientId"), "*")).isEqualTo(204);

    assertThat(nameless.untilClosed()).containsExactly("DISCONNECT 0x98");
  }

  @Test
  void noCompleteListLacksTheSessionsOfANodeThatHasRestarted() {
    truck().subscribe(1, "commands/#");
    cluster.node(2).restart();

    for (int second = 0; second < 20; second++) {
      cluster.runFor(seconds(1));
      ReceivedResponse page = list("truck");
      if (page.text("/total").equals("0")) {
        assertThat(page.text("/complete")).isEqualTo("false");
      }
    }

    assertThat(list("truck").text("/complete")).isEqualTo("true");
    assertThat(end("truck", list("truck").text("/clients/0/etag"))).isEqualTo(204);
  }

  @Test
  void aRestartDoesNotChangeSinceWhenAClientIsAway() {
    truck().subscribe(1, "commands/#").leave();
    long sinceMillis = Long.parseLong(list("truck").text("/clients/0/sinceMillis"));
    cluster.runFor(seconds(30));

    cluster.nodes().forEach(SimNode::crash);
    cluster.runFor(seconds(60));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(40));

    assertThat(Long.parseLong(list("truck").text("/clients/0/sinceMillis")))
        .as("since when it is away")
        .isBetween(sinceMillis - 5_000, sinceMillis + 5_000);
  }

  @Test
  void aBacklogCountsWhatIsUnacknowledgedAndStreamsThatAreNew() {
    SimMqttClient truck = truck().subscribe(1, "commands/#", "updates/#");
    mqtt.publish("commands/7", "unacknowledged");
    assertThat(truck.soon()).hasSize(1);
    assertThat(list("truck").text("/clients/0/backlog")).isEqualTo("1");
    truck.hangUp();
    cluster.runFor(seconds(1));
    mqtt.publish("updates/7", "in a new stream");
    cluster.runFor(seconds(2));

    assertThat(list("truck").text("/clients/0/backlog")).isEqualTo("2");
  }

  @Test
  void aBacklogIsNotGivenWithoutAStreamThatARuleHasBrought() {
    cluster.withStream("orders");
    truck().subscribe(1, "commands/#").leave();
    var rules = new TopicMap(List.of(TopicRule.parse("commands/{key}=orders")));
    mqtt.settings = new MqttSettings(rules, 1);
    for (SimNode node : cluster.nodes()) {
      node.restart();
      cluster.runFor(seconds(5));
    }
    mqtt.publish("commands/7", "owed");

    ReceivedResponse list = list("truck");
    assertThat(list.text("/clients/0/etag")).isNotEmpty();
    assertThat(list.json().at("/clients/0/backlog").isNumber()).as(list.body()).isFalse();
  }

  @Test
  void aCrowdOfRequestsForTheListTakesTurnsOrIsRefused() {
    List<SimHttpClient> crowd =
        IntStream.range(0, 100).mapToObj(_ -> http.connect(cluster.node(1))).toList();

    crowd.forEach(each -> each.send(SimHttpClient.request("GET /v1/clients", "")));

    assertThat(crowd.stream().map(each -> each.answer().status())).containsOnly(200, 503);
    assertThat(list("").status()).isEqualTo(200);
  }
}
