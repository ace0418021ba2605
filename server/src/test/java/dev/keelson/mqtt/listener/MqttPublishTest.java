package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.Packets.numbered;
import static dev.keelson.mqtt.listener.Packets.publish;
import static dev.keelson.mqtt.listener.Packets.reply;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREL;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_3_1_1;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.topic.TopicRule;
import dev.keelson.quota.Quotas;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What an acknowledgment means, and what is stored. */
@Tag("long")
class MqttPublishTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimMqtt mqtt =
      new SimMqtt(
          cluster,
          new MqttSettings(new TopicMap(List.of(TopicRule.parse("fleet/{key}/scan=scans"))), 0),
          16 << 20);

  private int follower() {
    return cluster.followersOf("scans").getFirst().id();
  }

  private static String shown(SimpleRecord record) {
    return (record.key() == null ? "no key" : UTF_8.decode(record.key()))
        + " "
        + Stream.of(record.headers())
            .map(each -> each.key() + "=" + new String(each.value(), UTF_8))
            .toList();
  }

  @Test
  void aTopicGivesTheStreamAndTheKeyAndPropertiesBecomeHeaders() {
    MqttProperties properties = Packets.pairs("unit", "kg");
    properties.add(new MqttProperties.StringProperty(MqttProperties.CONTENT_TYPE, "text/plain"));
    SimMqttClient client = mqtt.connect(follower());

    client.send(
        publish("scans/truck-7/door", "a", 1, 1),
        publish("scans", "b", 0, 0),
        publish("fleet/truck-8/scan", "c", 1, 2),
        Packets.message("/scans/9", "d", 1, 3).properties(properties).build());

    assertThat(client.soon()).containsExactly("PUBACK 1", "PUBACK 2", "PUBACK 3");
    assertThat(mqtt.records("scans").stream().map(MqttPublishTest::shown))
        .containsExactly(
            "truck-7/door [mqtt.qos=1]",
            "no key [mqtt.qos=0]",
            "truck-8 [mqtt.topic=fleet/truck-8/scan, mqtt.qos=1]",
            "9 [unit=kg, mqtt.content-type=text/plain, mqtt.topic=/scans/9, mqtt.qos=1]");
  }

  @Test
  void nothingIsAcknowledgedUntilAMajorityHasFsyncedIt() {
    SimMqttClient client = mqtt.connect(follower());
    cluster.followersOf("scans").forEach(node -> node.disk().freeze());

    client.send(publish("scans/7", "a", 1, 1), publish("scans/7", "b", 2, 2));
    assertThat(client.soon()).isEmpty();
    cluster.followersOf("scans").getFirst().disk().thaw();

    assertThat(List.of(client.next(), client.next())).containsExactly("PUBACK 1", "PUBREC 2");
  }

  @Test
  void aMessageThatNoMajorityConfirmsEndsItsConnectionUnanswered() {
    SimMqttClient client = mqtt.connect(follower());
    cluster.followersOf("scans").forEach(node -> node.disk().freeze());

    assertThat(client.send(publish("scans/7", "a", 1, 1)).untilClosed()).isEmpty();
    assertThat(cluster.nodes())
        .allMatch(node -> mqtt.listenerOf(node).broker.publishMemory().usedBytes() == 0);
  }

  @Test
  void version5RefusesAMessageInItsTurnAndGoesOn() {
    SimMqttClient client = mqtt.connect(1);

    client.send(
        publish("scans/7", "a", 1, 1),
        publish("no such", "b", 1, 2),
        publish("missing/7", "c", 2, 3),
        publish("scans/7", "d", 2, 3));

    assertThat(client.soon())
        .containsExactly("PUBACK 1", "PUBACK 2 0x90", "PUBREC 3 0x90", "PUBREC 3");
    assertThat(mqtt.values("scans")).containsExactly("a", "d");
  }

  @Test
  void version3ClosesTheConnectionInPlaceOfARefusal() {
    SimMqttClient client = mqtt.connect(1, Packets.connect(MQTT_3_1_1, "").build());

    client.send(publish("scans/7", "a", 1, 1), publish("missing/7", "b", 1, 2));

    assertThat(client.untilClosed()).containsExactly("PUBACK 1");
  }

  @Test
  void aRefusalAtQos0ClosesTheConnectionWithTheReason() {
    assertThat(mqtt.connect(1).send(publish("missing", "a", 0, 0)).untilClosed())
        .containsExactly("DISCONNECT 0x90");
  }

  @Test
  void aMessageThatIsTooLargeForItsStreamDoesNotFailItsNeighbours() {
    cluster.withTopics(
        List.of(new Command.NewTopic("small", 1, 3, new TopicSettings(-1, -1, 1_024, false))));
    SimMqttClient client = mqtt.connect(1);

    client.send(
        publish("small", "a", 1, 1),
        publish("small", "b", 1, 2),
        publish("small", "c".repeat(2_000), 1, 3),
        publish("small", "d", 1, 4));

    assertThat(client.soon()).containsExactly("PUBACK 1", "PUBACK 2", "PUBACK 3 0x83", "PUBACK 4");
    assertThat(mqtt.values("small")).containsExactly("a", "b", "d");
  }

  @Test
  void aBurstBeyondTheWindowIsStoredAndAcknowledgedInOrder() {
    SimMqttClient client = mqtt.connect(follower(), Packets.connect(MQTT_3_1_1, "").build());
    List<Integer> ids = IntStream.rangeClosed(1, 1_000).boxed().toList();

    ids.forEach(id -> client.send(publish("scans/7", "m" + id, 1, id)));

    assertThat(client.soon()).isEqualTo(ids.stream().map(id -> "PUBACK " + id).toList());
    assertThat(mqtt.values("scans")).isEqualTo(ids.stream().map(id -> "m" + id).toList());
  }

  @Test
  void aNumberedMessageThatIsSentAgainThroughAnotherNodeIsStoredOnce() {
    assertThat(mqtt.connect(1).send(numbered("scans/7", "a", 1, 0)).next()).isEqualTo("PUBACK 1");

    SimMqttClient again =
        mqtt.connect(2).send(numbered("scans/7", "a", 1, 0), numbered("scans/7", "b", 2, 1));

    assertThat(again.soon()).containsExactly("PUBACK 1", "PUBACK 2");
    assertThat(mqtt.values("scans")).containsExactly("a", "b");
  }

  @Test
  void aGapOrAReusedNumberIsRefusedWithTheNextNumber() {
    SimMqttClient client = mqtt.connect(1);
    client
        .send(
            numbered("scans/7", "a", 1, 0),
            numbered("scans/7", "c", 2, 2),
            numbered("scans/7", "other", 3, 0))
        .next();

    for (String kind : List.of("sequence-gap", "sequence-reused")) {
      var refusal = (MqttPubReplyMessageVariableHeader) client.packet().variableHeader();
      assertThat(refusal.reasonCode()).isEqualTo((byte) 0x83);
      assertThat((String) refusal.properties().getProperty(MqttProperties.REASON_STRING).value())
          .startsWith(kind + " next=1 ");
    }
    assertThat(mqtt.values("scans")).containsExactly("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"MQTT_3_1_1", "MQTT_5"})
  void qos2IsStoredOnceThoughItsNodeDiesBeforeTheClientHearsOfIt(MqttVersion version) {
    mqtt.connect(1, Packets.resume(version, "truck").build())
        .send(publish("scans/7", "a", 2, 9))
        .next();
    cluster.node(1).crash();

    SimMqttClient again = mqtt.connect(2, Packets.resume(version, "truck").build());
    again.send(publish("scans/7", "a", 2, 9), reply(PUBREL, 9));

    assertThat(again.connAck().isSessionPresent()).isTrue();
    assertThat(List.of(again.next(), again.next())).containsExactly("PUBREC 9", "PUBCOMP 9");
    assertThat(mqtt.values("scans")).containsExactly("a");
  }

  @Test
  void aPacketIdThatWasReleasedBeforeItsNodeDiedNamesANewMessage() {
    mqtt.connect(1, Packets.resume(MQTT_5, "truck").build())
        .send(publish("scans/7", "a", 2, 9), reply(PUBREL, 9))
        .soon();
    cluster.node(1).crash();

    mqtt.connect(2, Packets.resume(MQTT_5, "truck").build())
        .send(publish("scans/7", "a", 2, 9))
        .next();

    assertThat(mqtt.values("scans")).containsExactly("a", "a");
  }

  @Test
  void connectionsInTurnShareOneProducerAndEachStillRecognizesItsOwnRepeat() {
    for (int id = 0; id < 50; id++) {
      SimMqttClient client = mqtt.connect(1, Packets.resume(MQTT_5, "truck-" + id).build());
      client.send(publish("scans/7", "m" + id, 2, 1)).next();
      client.hangUp();
    }

    SimMqttClient back = mqtt.connect(2, Packets.resume(MQTT_5, "truck-3").build());

    assertThat(back.send(publish("scans/7", "m3", 2, 1)).soon()).containsExactly("PUBREC 1");
    assertThat(mqtt.values("scans")).hasSize(50);
    assertThat(cluster.leaderOf("scans").core().replicaManager().producers()).isEqualTo(1);
  }

  @Test
  void qos2GoesOnInAStreamThatHasBeenMadeAgain() {
    SimMqttClient client =
        mqtt.connect(1).send(publish("scans/7", "a", 2, 1), publish("scans/7", "b", 2, 2));
    client.soon();
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("scans")).id())));
    cluster.runFor(Nanos.seconds(20));
    cluster.forgetName("scans");
    cluster.withStream("scans");

    assertThat(client.send(publish("scans/7", "b", 2, 2), publish("scans/7", "c", 2, 3)).soon())
        .containsExactly("PUBREC 2", "PUBREC 3");
    assertThat(mqtt.values("scans")).containsExactly("b", "c");
  }

  @Test
  void repeatsAreStoredOnceThoughPartitionsWereAddedAndTheExpiryIntervalIsLower() {
    IntFunction<MqttMessage> expiring =
        seconds ->
            Packets.message("scans/7", "a", 2, 1)
                .properties(Packets.number(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, seconds))
                .build();
    SimMqttClient all = mqtt.connect(3).subscribe(0, "scans/#");
    mqtt.connect(1, Packets.resume(MQTT_5, "truck").build())
        .send(expiring.apply(600), numbered("scans/8", "b", 2, 0))
        .soon();
    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("scans")).id(), 7));

    SimMqttClient again = mqtt.connect(2, Packets.resume(MQTT_5, "truck").build());
    again.send(expiring.apply(590), numbered("scans/8", "b", 2, 0), publish("scans/7", "c", 2, 3));

    assertThat(List.of(again.next(), again.next(), again.next()))
        .containsExactly("PUBREC 1", "PUBACK 2", "PUBREC 3");
    assertThat(all.soon())
        .containsExactly("PUBLISH scans/7 a", "PUBLISH scans/8 b", "PUBLISH scans/7 c");
  }

  @Test
  void aDifferentMessageUnderAnUnreleasedPacketIdIsStored() {
    SimMqttClient client =
        mqtt.connect(1).send(publish("scans/7", "a", 2, 9), publish("scans/7", "b", 2, 9));

    assertThat(client.soon()).containsExactly("PUBREC 9", "PUBREC 9");
    assertThat(mqtt.values("scans")).containsExactly("a", "b");
  }

  @Test
  void aStreamIsCreatedForMessagesWhoseClientHasHungUpAtOnce() {
    var creating = new SimMqtt(Simulation.ofNodes(3));

    creating.connect(1).send(publish("fresh/1", "a", 0, 0), publish("fresh/2", "b", 0, 0)).hangUp();
    creating.cluster.runFor(Nanos.seconds(2));

    assertThat(creating.values("fresh")).containsExactly("a", "b");
  }

  @Test
  void aStreamThatAMessageCreatesGetsTheClustersDefaults() {
    var creating = new SimMqtt(Simulation.ofNodes(3));
    creating.cluster.submit(new Command.AlterStreamDefaults(SettingEdit.ofLimits(-1L, null, null)));

    assertThat(creating.connect(1).send(publish("fresh/1", "a", 1, 1)).next())
        .isEqualTo("PUBACK 1");

    var fresh = requireNonNull(creating.cluster.metadata().topic("fresh"));
    assertThat(fresh.settings().retentionMillis()).isEqualTo(-1);
  }

  @Test
  void aTopicAliasStandsForItsTopic() {
    MqttProperties alias = Packets.number(MqttProperties.TOPIC_ALIAS, 3);

    mqtt.connect(1)
        .send(
            Packets.message("scans/7/a", "a", 1, 1).properties(alias).build(),
            Packets.message("", "b", 1, 2).properties(alias).build())
        .soon();

    assertThat(mqtt.records("scans").stream().map(MqttPublishTest::shown))
        .containsExactly("7/a [mqtt.qos=1]", "7/a [mqtt.qos=1]");
  }

  @Test
  void aQuotaSlowsAPublisherAndRefusesNothing() {
    cluster.submit(
        new Command.AlterQuotas(
            Quotas.ANONYMOUS, Map.of(Quota.PRODUCER_BYTE_RATE, 10_000.0), List.of()));
    cluster.runFor(Nanos.seconds(2));
    SimMqttClient client = mqtt.connect(1);

    IntStream.rangeClosed(1, 60)
        .forEach(id -> client.send(publish("scans/7", "m".repeat(1_000), 1, id)));

    assertThat(client.soon()).hasSizeBetween(1, 30);
    cluster.runFor(Nanos.seconds(8));
    assertThat(client.soon()).endsWith("PUBACK 60");
  }
}
