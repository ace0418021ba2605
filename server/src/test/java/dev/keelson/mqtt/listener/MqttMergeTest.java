package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.seconds;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.quota.Quotas;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MqttMergeTest {
  private final Simulation cluster = Simulation.ofNodes(5);
  private final SimMqtt mqtt = new SimMqtt(cluster);

  @Test
  void sessionsAndRetainedMessagesReturnThoughAClientCameBeforeTheirNodes() {
    mergeAfter(
        () -> mqtt.connect(4, Packets.resume(MQTT_5, "other").cleanSession(true).build()).soon());

    assertThat(mqtt.connect(1).subscribe(1, "orders/limit").soon())
        .as("the retained messages")
        .containsExactly("PUBLISH orders/limit 80");
    assertThat(truck().soon()).containsExactly("PUBLISH orders/7 return");
  }

  @Test
  void sessionThatItsClientHasEndedSinceTheRecoveryDoesNotReturn() {
    mergeAfter(
        () ->
            mqtt.connect(4, Packets.connect(MQTT_5, "truck").build())
                .send(MqttMessage.DISCONNECT)
                .soon());

    assertThat(truck().soon()).isEmpty();
  }

  @Test
  void retainedMessageThatARecoveryGaveUpReturnsWithItsDisks() {
    SimMqtt broker = recovered("orders/limit", false, List.of());

    assertThat(retainedAfterTheReturn(broker)).containsExactly("PUBLISH orders/limit 50");
    assertThat(broker.values("orders.returned")).containsExactly("50");
  }

  @Test
  @KnownBug(id = "LE20", failsWith = "the retained messages")
  void retainedMessageReturnsThoughItsTopicHadMovedToAnotherPartition() {
    SimMqtt broker =
        recovered(
            "orders/limit",
            three -> {
              UUID orders = requireNonNull(three.metadata().topic("orders")).id();
              three.submit(new Command.AddPartitions(orders, 16));
              three.runFor(seconds(5));
            },
            false,
            List.of());

    assertThat(retainedAfterTheReturn(broker))
        .as("the retained messages")
        .containsExactly("PUBLISH orders/limit 50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "60"})
  void ofTwoLostMessagesInDifferentPartitionsTheLaterStays(String later) {
    Simulation three = Simulation.ofNodes(3).withStream("orders");
    var broker = new SimMqtt(three);
    retain(broker, "orders/other", "80");
    three.runFor(seconds(2));
    three.node(3).crash();
    three.runFor(seconds(3));
    retain(broker, "orders/limit", "50");
    UUID orders = requireNonNull(three.metadata().topic("orders")).id();
    three.submit(new Command.AddPartitions(orders, 16));
    three.runFor(seconds(5));
    retain(broker, "orders/limit", later);
    three.nodes().subList(0, 2).forEach(SimNode::crash);
    three.node(3).start();
    three.runFor(seconds(5));
    new Operator(three).recover(three.node(3));

    assertThat(retainedAfterTheReturn(broker))
        .isEqualTo(later.isEmpty() ? List.of() : List.of("PUBLISH orders/limit 60"));
  }

  private static void retain(SimMqtt broker, String topic, String value) {
    var message = Packets.message(topic, value, 1, 1).retained(true).build();
    assertThat(broker.connect(1).send(message).next()).isEqualTo("PUBACK 1");
  }

  @Test
  void topicsFirstRetainedMessageReturnsWithItsDisks() {
    assertThat(retainedAfterTheReturn("orders/other", false, List.of()))
        .as("the retained messages")
        .containsExactly("PUBLISH orders/limit 50");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainedMessageThatReturnsUndoesNoNewerValueOrRemoval(boolean isCopied) {
    assertThat(retainedAfterTheReturn("orders/limit", isCopied, List.of("30")))
        .containsExactly("PUBLISH orders/limit 30");
    assertThat(retainedAfterTheReturn("orders/limit", isCopied, List.of(""))).isEmpty();
  }

  @ParameterizedTest(name = "cleanup is resumed: {0}")
  @ValueSource(booleans = {true, false})
  void sessionThatEndedLongBeforeTheMergeDoesNotReturn(boolean resumes) {
    mergeAfter(
        () -> {
          cluster.useSeedsFrom(4);
          cluster.addNode(); // No tombstone goes while a replica is down.
          cluster.runFor(seconds(30));
          if (resumes) {
            new Operator(cluster).resumeCleanup(cluster.node(4));
          }
          mqtt.connect(4, Packets.connect(MQTT_5, "truck").build()).leave();
          int part = Math.floorMod(new SessionName(Quotas.ANONYMOUS, "truck").hash(), 16);
          long partitionId = requireNonNull(cluster.metadata().topic(Topic.MQTT)).partitionId(part);
          cluster.submit(
              cluster.node(4),
              new Command.Reassign(
                  List.of(new Command.Reassignment(partitionId, List.of(4, 5, 6)))));
          String neighbour =
              Stream.iterate(0, i -> i + 1)
                  .map(i -> "van-" + i)
                  .filter(
                      id -> Math.floorMod(new SessionName(Quotas.ANONYMOUS, id).hash(), 16) == part)
                  .findFirst()
                  .orElseThrow();
          for (int i = 0; i < 50; i++) {
            mqtt.connect(
                    4,
                    Packets.connect(MQTT_5, neighbour)
                        .willFlag(true)
                        .willTopic("vans")
                        .willMessage(new byte[30_000])
                        .build())
                .leave();
            cluster.runFor(seconds(30));
          }
        });

    assertThat(truck().soon()).isEmpty();
  }

  @Test
  void returnedRecordThatOnlyHasTheHeaderIsNotRetained() {
    assertThat(retainedAfterTheReturn("orders/limit", true, List.of()))
        .containsExactly("PUBLISH orders/limit 50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders/limit", "orders/other"})
  void retainedMessageThatReturnsLateUndoesNoRemoval(String firstTopic) {
    SimMqtt broker = recovered(firstTopic, false, List.of(""));
    broker.cluster.runFor(seconds(700));

    assertThat(retainedAfterTheReturn(broker)).isEmpty();
  }

  private static List<String> retainedAfterTheReturn(
      String firstTopic, boolean isCopied, List<String> valuesMeanwhile) {
    return retainedAfterTheReturn(recovered(firstTopic, isCopied, valuesMeanwhile));
  }

  private static List<String> retainedAfterTheReturn(SimMqtt broker) {
    broker.cluster.nodes().forEach(SimNode::start);
    broker.cluster.runFor(seconds(30));
    return broker.connect(1).subscribe(1, "orders/limit").soon();
  }

  private static SimMqtt recovered(
      String firstTopic, boolean isCopied, List<String> valuesMeanwhile) {
    return recovered(firstTopic, _ -> {}, isCopied, valuesMeanwhile);
  }

  /** The survivor has 80, and lacks the later 50. */
  private static SimMqtt recovered(
      String firstTopic,
      Consumer<Simulation> between,
      boolean isCopied,
      List<String> valuesMeanwhile) {
    Simulation three = Simulation.ofNodes(3).withStream("orders");
    var broker = new SimMqtt(three);
    broker.connect(1).send(Packets.message(firstTopic, "80", 1, 1).retained(true).build()).next();
    between.accept(three);
    three.runFor(seconds(2));
    three.node(3).crash();
    three.runFor(seconds(3));
    broker
        .connect(1)
        .send(Packets.message("orders/limit", "50", 1, 1).retained(true).build())
        .next();
    if (isCopied) { // A bridge's copy, which is dated ahead.
      Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
      broker.produce(
          "orders",
          new SimpleRecord(
              three.wallMillis() + 600_000, "limit".getBytes(UTF_8), new byte[1], headers));
    }
    three.nodes().subList(0, 2).forEach(SimNode::crash);
    three.node(3).start();
    three.runFor(seconds(5));
    new Operator(three).recover(three.node(3));
    for (String value : valuesMeanwhile) {
      three.node(2).wipe();
      three.node(2).start();
      three.runFor(seconds(30));
      assertThat(
              broker
                  .connect(3)
                  .send(Packets.message("orders/limit", value, 1, 1).retained(true).build())
                  .next())
          .isEqualTo("PUBACK 1");
    }
    return broker;
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "2, true"})
  void aRepeatAtQos2IsThereOnceThoughItsOriginalReturns(int partitions, boolean isOld) {
    List<List<Integer>> nodes = Collections.nCopies(partitions, List.of(4, 5, 3));
    var placed = new Command.NewTopic("orders", partitions, 3, TopicSettings.DEFAULT, nodes);
    cluster.withTopics(List.of(placed)).runFor(seconds(2));
    if (isOld) {
      Stories.unlinkProducerKeys(cluster, "orders");
    }
    truck().leave();
    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    SimMqttClient truck = truck();
    assertThat(truck.send(Packets.publish("orders", "first", 2, 1)).next()).isEqualTo("PUBREC 1");
    truck.send(Packets.publish("orders", "second", 2, 2)).soon(); // Its PUBREC is lost.
    cluster.nodes().subList(3, 5).forEach(SimNode::crash);
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(1));
    cluster.runFor(seconds(5));
    assertThat(truck().send(Packets.publish("orders", "second", 2, 2)).next())
        .isEqualTo("PUBREC 2");

    cluster.nodes().forEach(SimNode::start);
    operator.awaitWhole();
    operator.awaitReturns();

    assertThat(mqtt.values("orders")).as("each message once").containsExactly("second");
    assertThat(mqtt.values("orders.returned")).containsExactly("first", "second");
  }

  @Test
  void sessionReturnsThoughItsOwnClientCameBeforeItsNodes() {
    mergeAfter(
        () ->
            mqtt.attempt(4, Packets.resume(MQTT_5, "truck").build())
                .send(MqttMessage.DISCONNECT)
                .soon());

    assertThat(truck().soon())
        .as("the old session's message")
        .containsExactly("PUBLISH orders/7 return");
  }

  @Test
  void aClientGetsANewSessionOnceTheOperatorNoLongerWaitsForTheOldOnes() {
    mergeAfter(
        () -> {
          assertThat(mqtt.attempt(4, Packets.resume(MQTT_5, "truck").build()).untilClosed())
              .isEmpty();
          new Operator(cluster).resumeCleanup(cluster.node(4));
          cluster.runFor(seconds(1));
          assertThat(mqtt.resume(4, "truck", 10).connAck().isSessionPresent()).isFalse();
        });
  }

  @Test
  void oneLostNodeThatReturnsAfterCleanupHasResumedShutsNoClientOut() {
    mergeAfter(
        () -> {
          new Operator(cluster).resumeCleanup(cluster.node(4));
          cluster.runFor(seconds(1));
          mqtt.resume(4, "first", 10).leave();
          cluster.node(1).start();
          cluster.await(
              "the merge", () -> cluster.node(4).metadata().topic("__mqtt.displaced") != null);
          cluster.runFor(seconds(5));
          assertThat(mqtt.attempt(4, Packets.resume(MQTT_5, "new").build()).soon())
              .containsExactly("CONNACK");
        });
  }

  @Test
  void aNewClientGetsASessionOnceTheOldOnesAreBack() {
    mergeAfter(() -> mqtt.connect(4, Packets.connect(MQTT_5, "other").build()).leave());

    assertThat(mqtt.resume(4, "new", 10).connAck().isSessionPresent()).isFalse();
  }

  @Test
  void aDisplacedStreamsRetainedMessagesAreNotServedAsItsNamesakes() {
    mergeAfter(
        () -> {
          cluster.withStream("orders", 2);
          assertThat(
                  mqtt.connect(4)
                      .send(Packets.message("orders/new", "m", 1, 1).retained(true).build())
                      .next())
              .isEqualTo("PUBACK 1");
        });

    assertThat(cluster.metadata().topic("orders.displaced")).isNotNull();
    assertThat(mqtt.connect(4).subscribe(1, "orders/#").soon()).hasSize(1);
  }

  /** A recovery lacks all of MQTT's state, until its nodes return. */
  private void mergeAfter(Runnable meanwhile) {
    cluster.runFor(seconds(3));
    List<SimNode> ignorant = cluster.nodes().subList(3, 5);
    ignorant.forEach(SimNode::crash);
    cluster.runFor(seconds(10));
    cluster.withStream("orders");
    truck().subscribe(1, "orders/7").send(MqttMessage.DISCONNECT).soon();
    mqtt.publish("orders/7", "return");
    mqtt.connect(1).send(Packets.message("orders/limit", "80", 1, 1).retained(true).build()).next();
    cluster.nodes().subList(0, 3).forEach(SimNode::crash);
    ignorant.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    new Operator(cluster).recoverWithoutResuming(cluster.node(4), Recoveries.Scope.ALL);
    cluster.runFor(seconds(5));
    meanwhile.run();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));
  }

  private SimMqttClient truck() {
    return mqtt.connect(1, Packets.resume(MQTT_5, "truck").build());
  }
}
