package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.Packets.publish;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who holds a session, and for how long it lasts. */
@Tag("long")
class MqttSessionTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  private static MqttConnectMessage resume() {
    return Packets.resume(MQTT_5, "truck").build();
  }

  @Test
  void aSecondConnectionThroughAnotherNodeDisplacesTheFirst() {
    SimMqttClient first = mqtt.connect(1, resume());

    SimMqttClient second = mqtt.connect(2, resume());

    assertThat(first.soon()).containsExactly("DISCONNECT 0x8e");
    assertThat(second.connAck().isSessionPresent()).isTrue();
    assertThat(second.isOpen()).isTrue();
  }

  @Test
  void twoDevicesWithOneIdDisplaceEachOtherOnceASecondAtMost() {
    mqtt.connect(1, resume());
    long startNanos = cluster.nanos();

    for (int turn = 0; turn < 4; turn++) {
      mqtt.connect(1 + turn % 2, resume());
    }

    assertThat(cluster.nanos() - startNanos).isBetween(Nanos.seconds(3), Nanos.seconds(4));
  }

  @Test
  void aCleanStartThatWasGivenUpOnAPausedNodeLeavesTheLaterSessionAlone() {
    mqtt.connect(2, resume()).hangUp();
    cluster.node(1).pause();
    mqtt.attempt(1, Packets.connect(MQTT_5, "truck").build()).hangUp();
    SimMqttClient later = mqtt.connect(2, resume());

    cluster.node(1).resume();
    cluster.runFor(Nanos.seconds(15));

    assertThat(later.isOpen()).isTrue();
    assertThat(mqtt.connect(3, resume()).connAck().isSessionPresent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whatAPausedNodeHadNotReadDoesNotFollowWhatItsClientsHaveSincePublished(int node) {
    List<MqttConnectMessage> connects =
        IntStream.range(0, 30)
            .mapToObj(id -> Packets.connect(MQTT_5, "truck-" + id).build())
            .toList();
    List<SimMqttClient> first = connects.stream().map(each -> mqtt.connect(node, each)).toList();
    cluster.node(node).pause();
    first.forEach(each -> each.send(publish("scans", "left behind", 1, 1)));
    cluster.runFor(Nanos.millis(1_500));
    connects.forEach(
        each -> mqtt.connect(node % 3 + 1, each).send(publish("scans", "new", 1, 1)).next());

    cluster.node(node).resume();
    cluster.runFor(Nanos.seconds(10));

    assertThat(first).noneMatch(SimMqttClient::isOpen);
    assertThat(mqtt.values("scans")).containsOnly("new");
  }

  @Test
  void aCleanStartDiscardsTheSession() {
    mqtt.connect(1, resume()).hangUp();

    assertThat(
            mqtt.connect(2, Packets.connect(MQTT_5, "truck").build()).connAck().isSessionPresent())
        .isFalse();
    assertThat(mqtt.connect(3, resume()).connAck().isSessionPresent()).isFalse();
  }

  @Test
  void aSessionOutlivesAPowerCutOfEveryNode() {
    mqtt.connect(1, resume()).send(publish("scans/7", "a", 2, 1)).next();

    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitReady();

    assertThat(mqtt.connect(2, resume()).send(publish("scans/7", "a", 2, 1)).next())
        .isEqualTo("PUBREC 1");
    assertThat(mqtt.values("scans")).containsExactly("a");
  }

  @Test
  void theSessionOfADeadNodesClientExpires() {
    MqttProperties brief = Packets.number(MqttProperties.SESSION_EXPIRY_INTERVAL, 5);
    mqtt.connect(1, Packets.resume(MQTT_5, "truck").properties(brief).build());

    cluster.node(1).crash();
    cluster.runFor(Nanos.seconds(20));

    assertThat(
            mqtt.listenerOf(cluster.node(2)).broker.state().usedBytes()
                + mqtt.listenerOf(cluster.node(3)).broker.state().usedBytes())
        .isZero();
    assertThat(mqtt.connect(2, resume()).connAck().isSessionPresent()).isFalse();
  }

  @Test
  void sessionsStayHeldWhileEveryOtherNodeRestarts() {
    List<SimMqttClient> clients =
        IntStream.range(0, 40)
            .mapToObj(id -> mqtt.connect(1, Packets.resume(MQTT_5, "truck-" + id).build()))
            .toList();

    for (int node = 2; node <= 3; node++) {
      cluster.node(node).restart();
      cluster.runFor(Nanos.seconds(15));
    }

    assertThat(clients).allMatch(SimMqttClient::isOpen);
  }

  @Test
  void whenLastingSessionsFillTheRoomPlainPublishersStillConnect() {
    var small = new SimMqtt(Simulation.ofNodes(3), MqttSettings.DEFAULT, 16 * 2_000);

    List<String> answers =
        IntStream.range(0, 150)
            .mapToObj(id -> small.attempt(1, Packets.resume(MQTT_5, "t" + id).build()).next())
            .toList();

    assertThat(answers).containsOnly("CONNACK", "CONNACK 0x97");
    assertThat(
            small
                .attempt(1, Packets.connect(MQTT_5, "t" + answers.indexOf("CONNACK 0x97")).build())
                .next())
        .isEqualTo("CONNACK");
  }

  @Test
  void aSilentClientIsClosedAfterHalfAsLongAgainAsItsKeepAlive() {
    SimMqttClient client = mqtt.connect(1, Packets.connect(MQTT_5, "").keepAlive(4).build());

    cluster.runFor(Nanos.seconds(5));
    assertThat(client.send(MqttMessage.PINGREQ).next()).isEqualTo("PINGRESP");
    cluster.runFor(Nanos.millis(5_900));

    assertThat(client.isOpen()).isTrue();
    assertThat(client.soon()).containsExactly("DISCONNECT 0x8d");
  }

  @Test
  void aNodeThatStandsStillForASecondKeepsItsClients() {
    SimMqttClient client = mqtt.connect(1, resume());

    cluster.node(1).loop().standStill(Nanos.seconds(1));

    assertThat(client.send(publish("scans/7", "a", 2, 1)).next()).isEqualTo("PUBREC 1");
  }

  @Test
  void aCrowdThatConnectsWhileADiskIsFrozenSharesItsCommits() {
    mqtt.connect(1, resume()).soon();
    cluster.node(2).disk().freeze();

    List<SimMqttClient> crowd =
        IntStream.range(0, 3_000)
            .mapToObj(id -> mqtt.attempt(1, Packets.connect(MQTT_5, "scanner-" + id).build()))
            .toList();
    cluster.runFor(Nanos.millis(50));

    assertThat(crowd).allMatch(each -> each.poll() instanceof MqttConnAckMessage && each.isOpen());
  }

  @Test
  void aFrozenDiskDelaysNoPublishAtQos2() {
    List<SimMqttClient> clients =
        IntStream.range(0, 8)
            .mapToObj(id -> mqtt.connect(1 + id % 3, Packets.resume(MQTT_5, "truck-" + id).build()))
            .toList();
    cluster.leaderOf("scans").disk().freeze();

    for (long endNanos = cluster.nanos() + Nanos.seconds(5); cluster.nanos() < endNanos; ) {
      clients.forEach(
          each ->
              each.send(publish("scans/7", "a", 2, 1), Packets.reply(MqttMessageType.PUBREL, 1)));
      cluster.runFor(Nanos.millis(40));
      assertThat(clients)
          .allMatch(each -> each.received().equals(List.of("PUBREC 1", "PUBCOMP 1")));
    }
  }

  @Test
  void manyClientsInTurnLeaveNothingThatANewLeaderMustKeep() {
    mqtt.connect(1, resume());
    long metadataBytes = cluster.metadata().sizeBytes();
    IntStream.range(0, 1_500)
        .forEach(id -> mqtt.connect(1, Packets.connect(MQTT_5, "scanner-" + id).build()).hangUp());
    cluster.runFor(Nanos.seconds(20));

    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady().runFor(Nanos.seconds(3));

    assertThat(mqtt.connect(2, resume()).connAck().isSessionPresent()).isTrue();
    assertThat(
            cluster.nodes().stream()
                .mapToLong(node -> mqtt.listenerOf(node).broker.state().usedBytes())
                .sum())
        .isLessThan(1_000);
    assertThat(cluster.metadata().sizeBytes()).isLessThan(metadataBytes + 1_000);
  }

  @Test
  void aNodeThatIsCutOffSendsItsClientsAway() {
    SimMqttClient client = mqtt.connect(1);

    cluster.cutOff(List.of(cluster.node(1)));

    assertThat(client.untilClosed()).isEmpty();
  }

  @Test
  void aStoppingNodeSendsNoDisconnectSoThatItsClientsComeBack() {
    SimMqttClient client = mqtt.connect(1);

    cluster.node(1).loop().execute(mqtt.listenerOf(cluster.node(1))::dismissClients);

    assertThat(client.untilClosed()).isEmpty();
  }

  /** A renewal's reply comes through a slow relay, and grants overtake it on the mended link. */
  @Test
  void noDeviceIsToldOfATakeoverWhenACutLinkComesBack() {
    mqtt.connect(1, Packets.connect(MQTT_5, "first").build());
    cluster.node(3).host().setLagNanos(Nanos.millis(60));
    var devices = new ArrayList<SimMqttClient>();
    Runnable connectSome =
        () -> {
          for (int i = 0; i < 500; i++) {
            devices.add(mqtt.attempt(1, Packets.connect(MQTT_5, "d" + devices.size()).build()));
            cluster.runFor(Nanos.millis(8));
          }
        };

    for (int round = 0; round < 4; round++) {
      cluster.node(1).host().cutTo(cluster.node(2).host());
      cluster.node(2).host().cutTo(cluster.node(1).host());
      connectSome.run();
      cluster.node(1).host().mendTo(cluster.node(2).host());
      cluster.node(2).host().mendTo(cluster.node(1).host());
      connectSome.run();
    }

    assertThat(devices.stream().flatMap(each -> each.received().stream()).distinct())
        .singleElement()
        .asString()
        .startsWith("CONNACK");
  }

  @Test
  void aDeviceIsNotToldOfATakeoverWhenItsNodeHasOnlyStoodStill() {
    List<SimMqttClient> devices =
        IntStream.range(0, 20)
            .mapToObj(i -> mqtt.connect(1, Packets.connect(MQTT_5, "d" + i).keepAlive(0).build()))
            .toList();

    cluster.node(1).pause();
    cluster.runFor(Nanos.seconds(20));
    cluster.node(1).resume();

    assertThat(devices).allSatisfy(each -> assertThat(each.untilClosed()).isEmpty());
  }

  /** The node stopped renewing when its last device left, and that lease runs out after 10 s. */
  @Test
  void aDeviceThatReturnsAsItsNodesLastLeaseRunsOutIsNotTakenForGone() {
    MqttConnectMessage withWill =
        Packets.connect(MQTT_5, "truck")
            .willFlag(true)
            .willTopic("scans/truck")
            .willMessage(new byte[] {1})
            .build();
    mqtt.connect(1, withWill).leave();
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(Nanos.millis(300)));

    for (int awayMillis = 6_000; awayMillis < 10_000; awayMillis += 250) {
      cluster.runFor(Nanos.millis(awayMillis));
      SimMqttClient truck = mqtt.connect(1, withWill);
      cluster.runFor(Nanos.seconds(1));
      truck.leave();
    }

    assertThat(mqtt.values("scans")).isEmpty();
  }

  /** Both wait for the sessions' topic, as on first use or during a restore, and go on together. */
  @ParameterizedTest
  @CsvSource({"1,2", "2,1", "1,3", "3,1", "2,3", "3,2"})
  void aConnectThatItsClientGaveUpDisplacesNoLaterOneThatWaitedWithIt(int given, int later) {
    cluster.nodes().forEach(node -> node.disk().freeze());
    mqtt.attempt(given, resume());
    cluster.runFor(Nanos.millis(1_500));
    SimMqttClient truck = mqtt.attempt(later, resume());
    cluster.runFor(Nanos.millis(100));

    cluster.nodes().forEach(node -> node.disk().thaw());
    cluster.runFor(Nanos.seconds(5));

    assertThat(truck.received()).containsExactly("CONNACK");
  }
}
