package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.Packets.publish;
import static dev.keelson.mqtt.listener.Packets.reply;
import static dev.keelson.mqtt.listener.Packets.subscribe;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREC;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.deliver.Subscriber;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.topic.TopicRule;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a subscriber is sent, and from where. */
@Tag("long")
class MqttSubscriptionTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("orders");
  private final SimMqtt mqtt =
      new SimMqtt(
          cluster,
          new MqttSettings(new TopicMap(List.of(TopicRule.parse("fleet/{key}/door=doors"))), 1),
          16 << 20);

  private SimMqttClient truck(int node) {
    return mqtt.connect(node, Packets.resume(MQTT_5, "truck").build());
  }

  private void leave(SimMqttClient client) {
    client.send(MqttMessage.DISCONNECT).soon();
  }

  @Test
  void aSubscriberGetsWhatMatchesFromWhenItSubscribed() {
    mqtt.publish("orders/7/stop", "before");
    SimMqttClient client = mqtt.connect(2).subscribe(1, "orders/+/stop", "orders/7/#");

    Stream.of("orders/7/stop", "orders/8/stop", "orders/8/go", "orders/7")
        .forEach(topic -> mqtt.publish(topic, "m"));

    assertThat(client.soon())
        .containsExactly(
            "PUBLISH orders/7/stop m", "PUBLISH orders/8/stop m", "PUBLISH orders/7 m");
  }

  @Test
  void recordsOfOtherProtocolsGetTheTopicsThatTheirKeysStandFor() {
    cluster.withStream("doors");
    SimMqttClient client = mqtt.connect(2).subscribe(2, "#");
    Header[] forged = {new RecordHeader("mqtt.topic", bytes("doors/8"))};
    Header[] neighbours = {new RecordHeader("mqtt.topic", bytes("orders/7"))};

    mqtt.produce(
        "orders",
        new SimpleRecord(0, bytes("7"), bytes("a")),
        new SimpleRecord(0, null, bytes("b")),
        new SimpleRecord(0, bytes("#"), bytes("c")),
        new SimpleRecord(0, bytes("8"), null, forged),
        new SimpleRecord(0, bytes("8"), bytes("d"), neighbours));
    mqtt.produce("doors", new SimpleRecord(0, bytes("7"), bytes("e")));

    assertThat(client.soon())
        .containsExactly(
            "PUBLISH orders/7 a",
            "PUBLISH orders b",
            "PUBLISH orders c",
            "PUBLISH orders/8 ",
            "PUBLISH orders/8 d",
            "PUBLISH fleet/7/door e");
  }

  @Test
  void headersBecomeUserPropertiesUnlessTheyAreNotText() {
    SimMqttClient client = mqtt.connect(2).subscribe(1, "orders");
    Header[] headers = {
      new RecordHeader("unit", bytes("kg")), new RecordHeader("trace", new byte[] {0, -1})
    };

    mqtt.produce("orders", new SimpleRecord(0, null, bytes("a"), headers));

    MqttProperties properties =
        ((MqttPublishMessage) client.packet()).variableHeader().properties();
    assertThat(properties.getProperty(MqttProperties.USER_PROPERTY).value())
        .isEqualTo(List.of(new MqttProperties.StringPair("unit", "kg")));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  @Test
  void aSessionGetsWhatItMissedThroughAnotherNodeAfterItsOwnHasDied() {
    truck(3).subscribe(1, "orders/7", "fresh/#");
    cluster.node(3).cutPower();
    cluster.runFor(Nanos.seconds(3));

    mqtt.publish("orders/7", "a");
    mqtt.publish("fresh/7", "in a stream that is newer than the subscription");

    assertThat(truck(2).soon())
        .containsExactlyInAnyOrder(
            "PUBLISH orders/7 a",
            "PUBLISH fresh/7 in a stream that is newer than the subscription");
  }

  @Test
  void partitionsThatAreAddedAreReadFromTheirStart() {
    SimMqttClient client = mqtt.connect(2).subscribe(0, "orders/#");

    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("orders")).id(), 4));
    IntStream.range(0, 20).forEach(key -> mqtt.publish("orders/" + key, "m"));

    assertThat(client.soon()).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void aNewSubscriptionDoesNotGetTheBacklogThatAnOlderOneIsReading() {
    MqttProperties oneAtATime = Packets.number(MqttProperties.SESSION_EXPIRY_INTERVAL, 60);
    oneAtATime.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, 1));
    leave(truck(1).subscribe(1, "orders/7"));
    Stream.of("orders/7", "orders/7", "orders/all").forEach(topic -> mqtt.publish(topic, "old"));

    SimMqttClient client =
        mqtt.connect(2, Packets.resume(MQTT_5, "truck").properties(oneAtATime).build());
    assertThat(client.soon()).containsExactly("PUBLISH orders/7 old");
    client.subscribe(1, "orders/all");
    mqtt.publish("orders/all", "new");

    assertThat(client.send(reply(PUBACK, 1)).acknowledgeAll())
        .containsExactly("PUBLISH orders/7 old", "PUBLISH orders/all new");
  }

  @Test
  void onlyWhatWasNotAcknowledgedComesAgainAndUnderItsOwnPacketId() {
    SimMqttClient first = truck(1).subscribe(1, "orders/7");
    Stream.of("a", "b", "c").forEach(text -> mqtt.publish("orders/7", text));
    assertThat(first.soon()).hasSize(3);
    leave(first.send(reply(PUBACK, 1), reply(PUBACK, 3)));

    SimMqttClient second = truck(2);
    var again = (MqttPublishMessage) second.packet();

    assertThat(Packets.describe(again)).isEqualTo("PUBLISH orders/7 b");
    assertThat(again.variableHeader().packetId()).isEqualTo(2);
    assertThat(again.fixedHeader().isDup()).isTrue();
    assertThat(second.soon()).isEmpty();
  }

  @Test
  void qos2GoesOnWithItsPubrelAfterItsNodeHasDied() {
    SimMqttClient first = truck(3).subscribe(2, "orders");
    cluster.publish("orders", "a");
    first.next();
    assertThat(first.send(reply(PUBREC, 1)).next()).isEqualTo("PUBREL 1");

    cluster.node(3).crash();

    assertThat(truck(2).soon()).containsExactly("PUBREL 1");
  }

  @Test
  void nothingComesAfterAnUnsubscribe() {
    SimMqttClient client = truck(1).subscribe(1, "orders/7");

    assertThat(
            client
                .send(
                    MqttMessageBuilders.unsubscribe()
                        .messageId(2)
                        .addTopicFilter("orders/7")
                        .build())
                .next())
        .isEqualTo("UNSUBACK");
    mqtt.publish("orders/7", "a");

    assertThat(client.soon()).isEmpty();
    assertThat(truck(2).soon()).isEmpty();
  }

  @Test
  void aSubscriberThatStopsAcknowledgingHoldsNoMemoryAndMissesNothing() {
    SimMqttClient stuck = mqtt.connect(2).subscribe(1, "orders/#");
    SimMqttClient quick = mqtt.connect(2).subscribe(0, "orders/#");
    List<String> texts = IntStream.range(0, 1_000).mapToObj(i -> i + "x".repeat(500)).toList();
    List<String> expected = texts.stream().map(text -> "PUBLISH orders/7 " + text).toList();

    texts.forEach(text -> mqtt.publish("orders/7", text));

    assertThat(quick.soon()).isEqualTo(expected);
    assertThat(mqtt.listenerOf(cluster.node(2)).broker.sources().feeds().memory().usedBytes())
        .isZero();
    assertThat(stuck.acknowledgeAll()).isEqualTo(expected);
  }

  @Test
  void manySubscribersCostAPartitionsLeaderNoMoreThanOne() {
    int node = cluster.followersOf("orders").getFirst().id();
    LongSupplier tasksForSomeMessages =
        () -> {
          cluster.runFor(Nanos.seconds(1));
          long before = cluster.leaderOf("orders").loop().tasksRun();
          IntStream.range(0, 100).forEach(_ -> mqtt.publish("orders/0", "m"));
          return cluster.leaderOf("orders").loop().tasksRun() - before;
        };
    mqtt.connect(node).subscribe(0, "orders/0");
    long withOne = tasksForSomeMessages.getAsLong();

    IntStream.range(1, 200).forEach(key -> mqtt.connect(node).subscribe(0, "orders/" + key));

    assertThat(tasksForSomeMessages.getAsLong()).isLessThan(withOne * 3 / 2);
  }

  @Test
  void whatRetentionHasDeletedIsPassedOverAndCounted() {
    leave(truck(1).subscribe(1, "orders/7"));
    Stream.of("a", "b", "c").forEach(text -> mqtt.publish("orders/7", text));
    cluster.trimBefore(cluster.partitionOf("orders"), 2);
    cluster.runFor(Nanos.seconds(1));

    assertThat(truck(2).soon()).containsExactly("PUBLISH orders/7 c");
    assertThat(mqtt.listenerOf(cluster.node(2)).broker.sources().feeds().skippedOffsets())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders", "$share/workers/orders"})
  void aSubscriberThatWasAheadOfARecoveryGetsTheSurvivorsMessagesOnce(String filter) {
    var placed =
        new Command.NewTopic("orders", 1, 3, TopicSettings.DEFAULT, List.of(List.of(4, 5, 6)));
    Simulation six = Simulation.ofNodes(6).withTopics(List.of(placed));
    SimMqttClient client = new SimMqtt(six).connect(1).subscribe(0, filter);
    SimNode survivor = six.leaderOf("orders");
    List<SimNode> others = six.followersOf("orders");
    client.soon();
    survivor.host().isolate();
    six.publish(survivor, "orders", "the survivor's");
    six.runFor(Nanos.seconds(3));
    six.publish(others.getFirst(), "orders", "given up");
    assertThat(client.soon()).containsExactly("PUBLISH orders given up");

    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    six.runFor(Nanos.seconds(3));
    new Operator(six).recover(six.node(1));
    six.runFor(Nanos.seconds(15));

    assertThat(client.soon()).containsExactly("PUBLISH orders the survivor's");
  }

  @Test
  void aMessageWhoseIntervalHasPassedIsNotSent() {
    leave(truck(1).subscribe(1, "orders/7"));
    for (int seconds : new int[] {2, 600}) {
      mqtt.connect(1)
          .send(
              Packets.message("orders/7", "for " + seconds, 1, 1)
                  .properties(Packets.number(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, seconds))
                  .build())
          .next();
    }

    cluster.runFor(Nanos.seconds(3));

    assertThat(truck(1).soon()).containsExactly("PUBLISH orders/7 for 600");
  }

  @Test
  void noLocalLeavesOutOnlyTheClientsOwnMessages() {
    var options =
        new MqttSubscriptionOption(
            MqttQoS.AT_MOST_ONCE,
            true,
            false,
            MqttSubscriptionOption.RetainedHandlingPolicy.SEND_AT_SUBSCRIBE);
    SimMqttClient client =
        mqtt.connect(2)
            .send(
                MqttMessageBuilders.subscribe()
                    .messageId(1)
                    .addSubscription("orders", options)
                    .build());

    assertThat(client.send(publish("orders", "own", 0, 0)).soon()).containsExactly("SUBACK 0");
    mqtt.publish("orders", "another's");

    assertThat(client.soon()).containsExactly("PUBLISH orders another's");
  }

  @Test
  void aSessionsSubscriptionsAreLimited() {
    SimMqttClient client =
        mqtt.connect(1)
            .subscribe(
                0,
                IntStream.range(0, Subscriber.MAX_SUBSCRIPTIONS)
                    .mapToObj(i -> "orders/" + i)
                    .toArray(String[]::new));

    assertThat(client.send(subscribe(1, "orders/more", "orders/0", "a/".repeat(40))).next())
        .isEqualTo("SUBACK 97 1 8f");
  }

  @Test
  void theMembersOfASharedSubscriptionDivideItsPartitionsAndTakeOverFromOneThatIsLost() {
    cluster.withTopics(List.of(new Command.NewTopic("jobs", 4, 3, TopicSettings.DEFAULT)));
    SimMqttClient staying = mqtt.connect(2).subscribe(1, "$share/workers/jobs/#");
    SimMqttClient lost = mqtt.connect(3).subscribe(1, "$share/workers/jobs/#");
    cluster.runFor(Nanos.seconds(2));

    IntStream.range(0, 40).forEach(key -> mqtt.publish("jobs/" + key, "m"));
    List<String> own = staying.acknowledgeAll();
    List<String> unacknowledged = lost.soon();
    assertThat(own)
        .isNotEmpty()
        .hasSize(40 - unacknowledged.size())
        .doesNotContainAnyElementsOf(unacknowledged);
    cluster.node(3).cutPower();
    cluster.runFor(Nanos.seconds(15));

    assertThat(staying.acknowledgeAll()).containsExactlyInAnyOrderElementsOf(unacknowledged);
  }

  @Test
  void aMemberThatComesBackToTheSameKeeperGetsWhatItMissed() {
    leave(truck(1).subscribe(1, "$share/workers/orders/#"));

    mqtt.publish("orders/7", "a");

    assertThat(truck(2).acknowledgeAll()).containsExactly("PUBLISH orders/7 a");
  }

  @Test
  void aNewMemberReadsFromTheirStartThePartitionsThatAreNewerThanTheShare() {
    leave(truck(1).subscribe(1, "$share/workers/orders/#"));
    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("orders")).id(), 4));
    cluster.runFor(Nanos.seconds(1));

    IntStream.range(0, 20).forEach(key -> mqtt.publish("orders/" + key, "m"));

    assertThat(mqtt.connect(2).subscribe(1, "$share/workers/orders/#").acknowledgeAll())
        .hasSize(20)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSharedSubscriptionWaitsForAMemberWhoseSessionLasts() {
    leave(truck(1).subscribe(1, "$share/workers/orders/#"));
    mqtt.publish("orders/7", "a");
    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady();

    assertThat(truck(2).acknowledgeAll()).containsExactly("PUBLISH orders/7 a");
  }
}
