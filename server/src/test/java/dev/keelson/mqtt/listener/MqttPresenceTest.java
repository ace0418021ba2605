package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.ConnectBuilder;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A device's messages, its will and its next connection's messages are stored in that order. */
@Tag("long")
class MqttPresenceTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("status");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  private static MqttMessage retained(String topic, String text, int qos) {
    return Packets.message(topic, text, qos, 1).retained(true).build();
  }

  private static ConnectBuilder truck(String topic) {
    return Packets.connect(MQTT_5, topic)
        .willFlag(true)
        .willTopic(topic)
        .willMessage("offline".getBytes(UTF_8))
        .willRetain(true);
  }

  private SimMqttClient connect(int node, String topic) {
    return mqtt.connect(node, truck(topic).build());
  }

  private SimMqttClient sendTenStates() {
    SimMqttClient truck = connect(1, "status/7");
    IntStream.range(0, 10).forEach(i -> truck.send(retained("status/7", "state " + i, 0)));
    return truck;
  }

  @Test
  void aWillFollowsItsDevicesLastMessages() {
    sendTenStates().hangUp();
    cluster.runFor(Nanos.seconds(2));

    assertThat(mqtt.values("status")).hasSize(11).endsWith("state 9", "offline");
  }

  @Test
  void aConnectionsLastMessagesComeBeforeTheNextOnesFirst() {
    sendTenStates().send(MqttMessage.DISCONNECT);

    connect(2, "status/7").send(retained("status/7", "newest", 1)).soon();

    assertThat(mqtt.values("status")).hasSize(11).endsWith("state 9", "newest");
  }

  @Test
  void aGoodbyeBehindABurstCountsThoughItsClientIsBackAtOnce() {
    connect(1, "status/8");
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(Nanos.millis(20)));
    sendStatesAndGoodbye(false);

    connect(2, "status/7").send(retained("status/7", "newest", 1)).next();

    assertThat(mqtt.values("status")).hasSize(601).endsWith("state 599", "newest");
  }

  @Test
  void aGoodbyeCancelsTheWillThoughTheMessagesBeforeItCannotBeStored() {
    connect(1, "status/8").send(retained("status/8", "makes the state", 1)).soon();
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(Nanos.millis(200)));
    sendStatesAndGoodbye(true);

    connect(2, "status/7");
    cluster.runFor(Nanos.seconds(20));

    assertThat(mqtt.values("status")).contains("state 0").doesNotContain("state 599", "offline");
  }

  /** More than a connection's window. */
  private void sendStatesAndGoodbye(boolean areRetained) {
    var packets = new MqttMessage[601];
    Arrays.setAll(
        packets,
        i -> Packets.message("status/7", "state " + i, 0, 1).retained(areRetained).build());
    packets[600] = MqttMessage.DISCONNECT;
    connect(1, "status/7").send(packets).hangUp();
  }

  /** The node stops with messages, or with wills, at every stage of their way. */
  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,false", "1,true", "2,true", "3,true"})
  void whatAPausedNodeHadUnderWayDoesNotFollowADevicesReturn(int paused, boolean areWills) {
    int other = paused % 3 + 1;
    List<String> topics = IntStream.range(0, 40).mapToObj(i -> "status/" + i).toList();
    List<SimMqttClient> trucks =
        topics.stream().map(topic -> connect(areWills ? other : paused, topic)).toList();
    for (int i = 0; i < topics.size(); i++) {
      if (areWills) {
        trucks.get(i).hangUp();
      } else {
        trucks.get(i).send(retained(topics.get(i), "old", 1));
      }
      cluster.runFor(Nanos.micros(200));
    }
    cluster.node(paused).pause();
    for (String topic : topics) {
      assertThat(connect(other, topic).send(retained(topic, "online", 1)).next())
          .isEqualTo("PUBACK 1");
    }

    cluster.node(paused).resume();
    cluster.runFor(Nanos.seconds(15));

    assertThat(mqtt.connect(other).subscribe(0, "status/#").soon())
        .hasSameSizeAs(topics)
        .allMatch(each -> each.endsWith("online"));
    assertThat(mqtt.values("status"))
        .endsWith("online")
        .filteredOn("offline"::equals)
        .hasSizeGreaterThanOrEqualTo(topics.size());
  }

  @Test
  void willsStayOwedWhileTheirPartitionIsDownAndHoldUpOnlyTheirTopic() {
    SimNode only = cluster.withStream("frail", 1).leaderOf("frail");
    int other = only.id() % 3 + 1;
    SimMqttClient first = connect(other, "frail/7");
    only.crash();
    first.hangUp();
    cluster.runFor(Nanos.seconds(30));
    connect(other, "frail/7").hangUp();
    SimMqttClient third = connect(other, "frail/7");
    assertThat(third.send(Packets.publish("status/7", "m", 1, 1)).next()).isEqualTo("PUBACK 1");
    cluster.runFor(Nanos.seconds(30));

    only.start();

    assertThat(third.send(retained("frail/7", "online", 1)).next()).isEqualTo("PUBACK 1");
    cluster.runFor(Nanos.seconds(15));
    assertThat(mqtt.values("frail")).containsExactly("offline", "offline", "online");
  }

  @Test
  void willsForAPartitionThatIsDownHoldUpNoOthers() {
    SimNode only = cluster.withStream("frail", 1).leaderOf("frail");
    int other = only.id() % 3 + 1;
    SimMqttClient door = connect(other, "status/door");
    List<SimMqttClient> crowd =
        IntStream.range(0, 1_600).mapToObj(i -> connect(other, "frail/" + i)).toList();
    only.crash();
    crowd.forEach(SimMqttClient::hangUp);
    cluster.runFor(Nanos.seconds(5));

    door.hangUp();
    cluster.runFor(Nanos.seconds(1));

    assertThat(mqtt.values("status")).containsExactly("offline");
  }

  @Test
  void aWillThatWasAcceptedIsRetainedThoughTheRoomHasSinceFilled() {
    var small =
        new SimMqtt(Simulation.ofNodes(3).withStream("status"), MqttSettings.DEFAULT, 16 * 4_000);
    SimMqttClient truck = small.connect(1, truck("status/truck").build());
    SimMqttClient filler = small.connect(1);
    IntStream.range(0, 400).forEach(i -> filler.send(retained("status/" + i, "x", 1)).next());

    truck.hangUp();
    small.cluster.runFor(Nanos.seconds(2));

    assertThat(small.values("status")).endsWith("offline");
  }

  @Test
  void aRestartDoesNotBeginAWillsDelayAgain() {
    ConnectBuilder lasting =
        truck("status/7")
            .properties(Packets.number(MqttProperties.SESSION_EXPIRY_INTERVAL, 45))
            .willProperties(Packets.number(MqttProperties.WILL_DELAY_INTERVAL, 40));
    mqtt.connect(1, lasting.build()).hangUp();
    cluster.runFor(Nanos.seconds(35));

    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitReady().runFor(Nanos.seconds(12));

    assertThat(mqtt.values("status")).containsExactly("offline");
  }
}
