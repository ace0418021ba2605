package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_3_1_1;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.state.SessionHold;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.state.SessionTerms;
import dev.keelson.mqtt.state.StateReply;
import dev.keelson.quota.Quotas;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.ConnectBuilder;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who is let in, and how fast: late and hasty clients, in a full room, and under a quota. */
class MqttAdmissionTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimMqtt mqtt = new SimMqtt(cluster, MqttSettings.DEFAULT, 16 * 8_000);

  private static MqttConnectMessage withWill(ConnectBuilder client, String topic, String text) {
    return client.willFlag(true).willTopic(topic).willMessage(text.getBytes(UTF_8)).build();
  }

  private static MqttMessage retained(String topic, String text) {
    return Packets.message(topic, text, 1, 1).retained(true).build();
  }

  private void fillTheRoom() {
    SimMqttClient filler = mqtt.connect(1);
    IntStream.range(0, 800).forEach(i -> filler.send(retained("parcels/" + i, "x")).next());
    assertThat(filler.send(retained("parcels/last", "x")).next()).isEqualTo("PUBACK 1 0x97");
  }

  private void limit(Quota quota, double value) {
    cluster.submit(new Command.AlterQuotas(Quotas.ANONYMOUS, Map.of(quota, value), List.of()));
    cluster.runFor(Nanos.seconds(2));
  }

  @Test
  void aFullRoomTurnsAwayOnlyNewcomers() {
    mqtt.resume(1, "truck", 10).leave();
    fillTheRoom();

    assertThat(mqtt.attempt(1, Packets.resume(MQTT_5, "n".repeat(200)).build()).next())
        .isEqualTo("CONNACK 0x97");
    assertThat(
            mqtt.attempt(1, withWill(Packets.resume(MQTT_5, "truck"), "scans/7", "w".repeat(900)))
                .next())
        .isEqualTo("CONNACK");
  }

  @Test
  void aKnownSessionAndAKnownTopicGrowInAFullRoom() {
    SimMqttClient truck = mqtt.resume(1, "truck", 10);
    truck.send(retained("scans/state", "up")).next();
    fillTheRoom();

    for (int id = 1; id <= 60; id++) {
      assertThat(truck.send(Packets.publish("scans/7", "m", 2, id)).next())
          .isEqualTo("PUBREC " + id);
    }
    assertThat(truck.send(retained("scans/state", "x".repeat(900))).next()).isEqualTo("PUBACK 1");
  }

  @Test
  void aConnectThatWaitedInAPausedNodeDoesNotWipeANewerSession() {
    cluster.node(3).pause();
    mqtt.attempt(3, Packets.resume(MQTT_5, "truck").cleanSession(true).build());
    cluster.runFor(Nanos.seconds(5));
    mqtt.resume(1, "truck", 10).subscribe(1, "scans/7").leave();
    mqtt.publish("scans/7", "return");

    cluster.node(3).resume();
    cluster.runFor(Nanos.seconds(5));

    assertThat(mqtt.resume(1, "truck", 10).soon()).containsExactly("PUBLISH scans/7 return");
  }

  @Test
  void aLateClaimTakesNoNewerSessionFromANewLeader() {
    mqtt.resume(1, "truck", 10).leave();
    SimNode late = cluster.addNode();
    cluster.runFor(Nanos.seconds(5));
    var replies = new ArrayList<StateReply>();
    late.loop()
        .execute(
            () -> {
              SessionHold hold =
                  mqtt.listenerOf(late)
                      .broker
                      .state()
                      .hold(new SessionName(Quotas.ANONYMOUS, "truck"), late.loop());
              late.loop()
                  .schedule(
                      Nanos.seconds(8),
                      () ->
                          hold.claim(new SessionTerms(true, 60, null), () -> false, replies::add));
            });
    cluster.runFor(Nanos.seconds(3));
    mqtt.resume(1, "truck", 10).subscribe(1, "scans/7").leave();

    cluster.nodes().subList(0, 3).forEach(SimNode::restart);
    cluster.await("the late claim's answer", () -> !replies.isEmpty());

    assertThat(replies).containsExactly(StateReply.Plain.LOST);
  }

  @Test
  void sharedSubscriptionsReportsCountAgainstTheQuotaOfRequests() {
    String[] filters =
        IntStream.range(0, 10).mapToObj(i -> "$share/" + i + "/scans/#").toArray(String[]::new);
    SimMqttClient worker = mqtt.connect(1).subscribe(0, filters);
    limit(Quota.REQUEST_PERCENTAGE, 0.001);
    cluster.runFor(Nanos.seconds(30));

    cluster.publish("scans", "job");
    assertThat(worker.soon()).as("the shares are kept").hasSize(10);
    assertThat(mqtt.connect(1).send(Packets.publish("scans/7", "m", 1, 1)).soon())
        .as("the user's answers")
        .isEmpty();
  }

  @Test
  void whatCameWithAConnectIntoAPausedNodeIsNotStoredAfterNewerMessages() {
    MqttConnectMessage connect = Packets.connect(MQTT_5, "truck").build();
    mqtt.connect(3, connect).leave();
    cluster.node(3).pause();
    mqtt.attempt(3, connect).send(retained("scans/7", "old")).hangUp();
    mqtt.attempt(3, withWill(Packets.connect(MQTT_5, "truck").keepAlive(1), "scans/7", "offline"));
    cluster.runFor(Nanos.seconds(5));
    mqtt.connect(1, connect).send(retained("scans/7", "new")).leave();

    cluster.node(3).resume();
    cluster.runFor(Nanos.seconds(5));

    assertThat(mqtt.values("scans")).containsExactly("new");
  }

  @Test
  void theMessagesOfAClientThatLeavesBeforeItsConnAckAreStored() {
    mqtt.attempt(1, withWill(Packets.connect(MQTT_3_1_1, "door"), "scans/door", "broken"))
        .send(Packets.publish("scans/door", "open", 0, 0), MqttMessage.DISCONNECT)
        .hangUp();
    cluster.runFor(Nanos.seconds(5));

    assertThat(mqtt.values("scans")).containsExactly("open");
    assertThat(mqtt.listenerOf(cluster.node(1)).openConnections()).isZero();
  }

  @Test
  void hastyConnectionsGetTheirSessionInTurnAndDisplaceNoLaterOne() {
    MqttConnectMessage connect = Packets.connect(MQTT_5, "door").build();
    mqtt.connect(1, connect);
    for (int i = 0; i < 8; i++) {
      mqtt.attempt(1, connect).send(retained("scans/7", "" + i), MqttMessage.DISCONNECT).hangUp();
      cluster.runFor(Nanos.millis(5));
    }

    SimMqttClient last = mqtt.connect(1, connect).send(retained("scans/7", "9"));
    cluster.runFor(Nanos.seconds(5));

    assertThat(mqtt.values("scans")).isSorted().hasSize(9);
    assertThat(last.isOpen()).isTrue();
  }

  @Test
  void aBridgesNotificationsAreStoredLikeAnyOtherMessages() {
    String topic = "$SYS/broker/connection/depot/state";
    SimMqttClient bridge =
        mqtt.connect(1, withWill(Packets.resume(MQTT_3_1_1, "depot"), topic, "0"));
    assertThat(bridge.send(retained(topic, "1")).next()).startsWith("PUBACK");
    SimMqttClient watcher = mqtt.connect(2).subscribe(0, "$SYS/#");

    bridge.hangUp();

    assertThat(watcher.soon())
        .containsExactly("PUBLISH " + topic + " 1", "PUBLISH " + topic + " 0");
  }

  @Test
  void willsCountAgainstThePublishersQuota() {
    limit(Quota.PRODUCER_BYTE_RATE, 2_000);
    long beganNanos = cluster.nanos();

    for (int i = 0; i < 20; i++) {
      mqtt.connect(1, withWill(Packets.connect(MQTT_5, ""), "scans/7", "w".repeat(2_000))).hangUp();
      cluster.runFor(Nanos.millis(50));
    }

    assertThat(cluster.nanos() - beganNanos).isGreaterThan(Nanos.seconds(15));
    assertThat(mqtt.values("scans")).hasSize(20);
  }

  @Test
  void theTopicThatAnAliasStandsForCountsAgainstThePublishersQuota() {
    limit(Quota.PRODUCER_BYTE_RATE, 10_000);
    SimMqttClient truck = mqtt.connect(1);

    for (int id = 1; id <= 100; id++) {
      truck.send(
          Packets.message(id == 1 ? "scans/" + "k".repeat(1_000) : "", "", 1, id)
              .properties(Packets.number(MqttProperties.TOPIC_ALIAS, 1))
              .build());
    }

    assertThat(truck.soon()).hasSizeBetween(2, 30);
  }

  @Test
  void subscriptionsCountAgainstTheQuotaOfRequests() {
    limit(Quota.REQUEST_PERCENTAGE, 1);
    String[] filters = IntStream.range(0, 100).mapToObj(i -> "scans/" + i).toArray(String[]::new);
    long beganNanos = cluster.nanos();

    IntStream.range(0, 10).forEach(_ -> mqtt.connect(1).subscribe(0, filters).hangUp());

    assertThat(cluster.nanos() - beganNanos).isGreaterThan(Nanos.seconds(8));
  }

  @Test
  void propertiesCountAgainstTheSubscribersQuota() {
    limit(Quota.CONSUMER_BYTE_RATE, 10_000);
    SimMqttClient office = mqtt.connect(2).subscribe(0, "scans/7");
    SimMqttClient truck = mqtt.connect(1);

    for (int id = 1; id <= 100; id++) {
      truck.send(
          Packets.message("scans/7", "", 1, id)
              .properties(Packets.pairs("note", "n".repeat(1_000)))
              .build());
    }

    assertThat(office.soon()).hasSizeBetween(2, 35);
  }

  @Test
  void aReturnThatBreaksBeforeItsConnAckLeavesADelayedWill() {
    for (int i = 0; i < 40; i++) {
      MqttConnectMessage connect =
          withWill(
              Packets.resume(MQTT_5, "t" + i)
                  .willProperties(Packets.number(MqttProperties.WILL_DELAY_INTERVAL, 3)),
              "scans/7",
              "offline " + i);
      mqtt.connect(1, connect).hangUp();
      cluster.runFor(Nanos.millis(200));
      cluster.after(Nanos.micros(150L * i), mqtt.attempt(1, connect)::hangUp);
      cluster.runFor(Nanos.seconds(5));

      assertThat(mqtt.values("scans")).contains("offline " + i);
    }
  }

  @Test
  void aCleanStartThatBreaksBeforeItsConnAckLeavesNoShareBehind() {
    for (int i = 0; i < 40; i++) {
      mqtt.resume(1, "truck", 10).subscribe(1, "$share/g/scans/#").leave();
      MqttConnectMessage clean = Packets.connect(MQTT_5, "truck").build();
      cluster.after(Nanos.micros(150L * i), mqtt.attempt(1, clean)::hangUp);
      cluster.runFor(Nanos.seconds(1));
      mqtt.connect(1, clean).leave();
      mqtt.publish("scans/7", "stale");

      SimMqttClient other = mqtt.connect(3).subscribe(1, "$share/g/scans/#");
      assertThat(other.soon()).isEmpty();
      other.leave();
    }
  }

  @Test
  void aCleanStartLeavesNoShareBehindThoughItsNodeDiesBeforeTheGrantArrives() {
    for (int i = 0; i < 6; i++) {
      SimNode node = cluster.node(1 + i % 3);
      mqtt.resume(1, "truck", 10).subscribe(1, "$share/g/scans/#").leave();
      MqttConnectMessage clean = Packets.connect(MQTT_5, "truck").build();
      cluster.nodes().forEach(each -> each.disk().freeze());
      mqtt.attempt(node.id(), clean);
      cluster.runFor(Nanos.millis(20));
      node.crash();
      cluster.nodes().forEach(each -> each.disk().thaw());
      node.start();
      cluster.runFor(Nanos.seconds(15));
      mqtt.connect(1, clean).leave();
      mqtt.publish("scans/7", "stale");

      SimMqttClient other = mqtt.connect(3).subscribe(1, "$share/g/scans/#");
      assertThat(other.soon()).isEmpty();
      other.leave();
    }
  }

  @Test
  void aTopicThatBeginsWithADollarSignIsRefusedUnlessItIsServed() {
    SimMqttClient client = mqtt.connect(1);

    assertThat(client.send(Packets.publish("$delayed/60/scans/7", "m", 1, 1)).next())
        .isEqualTo("PUBACK 1 0x90");
    assertThat(
            client.send(Packets.subscribe(0, "$queue/scans/#", "$share/g/$x/#", "$SYS/#")).next())
        .isEqualTo("SUBACK 8f 8f 0");
    var withWill = Packets.connect(MQTT_5, "a").willFlag(true).willTopic("$delayed/1/scans");
    assertThat(mqtt.attempt(1, withWill.willMessage(new byte[1]).build()).untilClosed())
        .containsExactly("CONNACK 0x90");
    assertThat(cluster.metadata().topic("delayed")).isNull();
  }
}
