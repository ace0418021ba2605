package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.door.ReservationPool;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.deliver.Interest;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An acknowledgment is true, a refusal is final, and no publisher takes more than its share. */
class MqttAnswersTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  private static MqttMessage withProperties(String... namesAndValues) {
    return Packets.message("scans/7", "m", 1, 1).properties(Packets.pairs(namesAndValues)).build();
  }

  private static MqttMessage subscribeWithNoLocal() {
    var options =
        new MqttSubscriptionOption(
            MqttQoS.EXACTLY_ONCE,
            true,
            false,
            MqttSubscriptionOption.RetainedHandlingPolicy.SEND_AT_SUBSCRIBE);
    return MqttMessageBuilders.subscribe().messageId(9).addSubscription("scans/#", options).build();
  }

  private SimMqttClient lasting(int node, String id) {
    return mqtt.connect(node, Packets.resume(MQTT_5, id).build());
  }

  @Test
  void aDeepFilterIsRefusedWithoutBeingSplitIntoAllItsLevels() {
    String deep = "a/".repeat(30_000);

    assertThat(requireNonNull(Interest.filterOf(deep)).levels().size())
        .isEqualTo(TopicFilter.MAX_LEVELS + 1);
    assertThat(mqtt.connect(1).send(Packets.subscribe(1, "scans/#", deep)).next())
        .isEqualTo("SUBACK 1 8f");
  }

  @Test
  void aMessageAtQos2CountsAgainstTheBudgetWhileItsSessionIsBeingSaved() {
    SimMqttClient truck = lasting(1, "truck");
    cluster.nodes().forEach(node -> node.disk().freeze());

    truck.send(Packets.publish("scans/7", "x".repeat(900_000), 2, 1)).soon();
    assertThat(publishBytes()).isGreaterThan(900_000);

    truck.hangUp();
    cluster.runFor(Nanos.seconds(1));
    assertThat(publishBytes()).isZero();
  }

  private long publishBytes() {
    return mqtt.listenerOf(cluster.node(1)).broker.publishMemory().usedBytes();
  }

  @Test
  void moreSlowUploadsThanFitTakeTurnsAndAllEnd() {
    List<SimMqttClient> trucks = Stream.generate(() -> mqtt.connect(1)).limit(8).toList();
    byte[] photo = trucks.getFirst().encode(Packets.publish("scans/7", "x".repeat(900_000), 1, 1));
    int[] sentBytes = new int[trucks.size()];

    for (int second = 0; second < 100; second++) {
      for (int i = 0; i < trucks.size(); i++) {
        int end = Math.min(photo.length, sentBytes[i] + 20_000);
        if (trucks.get(i).isBeingRead() && end > sentBytes[i]) {
          trucks.get(i).sendBytes(Arrays.copyOfRange(photo, sentBytes[i], end));
          sentBytes[i] = end;
        }
      }
      cluster.runFor(Nanos.seconds(1));
    }

    assertThat(trucks.stream().map(SimMqttClient::received)).containsOnly(List.of("PUBACK 1"));
  }

  @Test
  void firstMessagesToHundredsOfNewStreamsAreAllStored() {
    List<SimMqttClient> depots = Stream.generate(() -> mqtt.connect(1)).limit(300).toList();

    IntStream.range(0, depots.size())
        .forEach(i -> depots.get(i).send(Packets.publish("depot-" + i + "/7", "m", 1, 1)));

    assertThat(depots.stream().map(SimMqttClient::next).distinct()).containsOnly("PUBACK 1");
  }

  @Test
  void numberedAndPlainMessagesOfOneTopicKeepTheirOrder() {
    mqtt.connect(1)
        .send(
            Packets.publish("scans/7", "a", 1, 1),
            Packets.publish("scans/7", "b", 1, 2),
            Packets.numbered("scans/7", "c", 3, 0),
            Packets.numbered("scans/7", "d", 4, 1),
            Packets.publish("scans/7", "e", 1, 5))
        .soon();

    assertThat(mqtt.values("scans")).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void aRepeatAtQos2IsStoredOnceThoughItsClientHasSinceSubscribedWithNoLocal() {
    lasting(1, "truck").send(Packets.publish("scans/7", "m", 2, 1), subscribeWithNoLocal()).soon();

    assertThat(lasting(2, "truck").send(Packets.publish("scans/7", "m", 2, 1)).soon())
        .contains("PUBREC 1");
    assertThat(mqtt.values("scans")).containsExactly("m");
  }

  @Test
  void aNumberedRepeatIsRecognizedThoughOnlyItsOriginalCameUnderNoLocal() {
    mqtt.connect(1).send(subscribeWithNoLocal(), Packets.numbered("scans/7", "m", 1, 0)).soon();

    assertThat(mqtt.connect(2).send(Packets.numbered("scans/7", "m", 1, 0)).next())
        .isEqualTo("PUBACK 1");
    assertThat(mqtt.values("scans")).containsExactly("m");
  }

  @Test
  void aNumberedMessageIsRefusedIfNoComparisonWouldSeeOneOfItsProperties() {
    MqttMessage message = withProperties("Producer-Id", "7", "Sequence", "0", "keelson-door", "up");

    assertThat(mqtt.connect(1).send(message).next()).isEqualTo("PUBACK 1 0x83");
    assertThat(mqtt.values("scans")).isEmpty();
  }

  @Test
  void aMessageIsRefusedIfNoSubscriberCouldBeSentOneOfItsProperties() {
    SimMqttClient client = mqtt.connect(1);

    assertThat(client.send(withProperties("to", "1 Dock Rd\nLeeds")).next())
        .isEqualTo("PUBACK 1 0x83");
    assertThat(client.send(withProperties("a\tb", "c")).next()).isEqualTo("PUBACK 1 0x83");
    assertThat(client.send(withProperties("to", "Malmö")).next()).isEqualTo("PUBACK 1");
    assertThat(mqtt.values("scans")).hasSize(1);
  }

  @Test
  void theSequenceOfACloudEventIsAPropertyLikeAnyOther() {
    MqttMessage numbered = withProperties("sequence", "x", "Producer-Id", "7", "Sequence", "0");

    assertThat(mqtt.connect(1).send(withProperties("sequence", "42")).next()).isEqualTo("PUBACK 1");
    assertThat(mqtt.connect(1).send(numbered).next()).isEqualTo("PUBACK 1");
  }

  @Test
  void aStartingNodeClosesWithNoRefusalSoThatItsClientsComeBack() {
    cluster.nodes().forEach(SimNode::crash);
    cluster.node(1).start();
    cluster.runFor(Nanos.seconds(1));

    assertThat(mqtt.attempt(1, Packets.resume(MQTT_5, "truck").build()).untilClosed()).isEmpty();
  }

  @Test
  void slowUploadsLeaveRoomForSmallerMessagesInBothDirections() {
    SimMqttClient office = mqtt.connect(1).subscribe(0, "scans/depot");
    byte[] photo = office.encode(Packets.publish("scans/7", "x".repeat(900_000), 1, 1));
    byte[] note = office.encode(Packets.publish("scans/depot", "x".repeat(40_000), 1, 1));
    IntStream.range(0, 8).forEach(_ -> mqtt.connect(1).sendBytes(Arrays.copyOf(photo, 20_000)));
    SimMqttClient depot = mqtt.connect(1).sendBytes(Arrays.copyOf(note, 1_000));
    cluster.runFor(Nanos.millis(100));

    assertThat(depot.isBeingRead()).isTrue();
    depot.sendBytes(Arrays.copyOfRange(note, 1_000, note.length));
    assertThat(office.soon()).hasSize(1);
  }

  @Test
  void slowUploadsHoldUpNoDeliveryOfTheirSize() {
    SimMqttClient office = mqtt.connect(2).subscribe(0, "scans/depot");
    byte[] photo = office.encode(Packets.publish("scans/7", "x".repeat(900_000), 1, 1));
    IntStream.range(0, 8).forEach(_ -> mqtt.connect(2).sendBytes(Arrays.copyOf(photo, 20_000)));
    mqtt.publish("scans/depot", "x".repeat(900_000));

    assertThat(office.soon()).hasSize(1);
  }

  @Test
  void numberedMessagesThatQueuedBehindAPlainOneGoSideBySide() {
    SimMqttClient truck = mqtt.connect(1).send(Packets.publish("scans/7", "plain", 1, 1));
    IntStream.range(0, 100).forEach(i -> truck.send(Packets.numbered("scans/7", "" + i, 2 + i, i)));
    long beganNanos = cluster.nanos();
    truck.next();

    cluster.runFor(20 * (cluster.nanos() - beganNanos));

    assertThat(truck.received()).hasSize(100).endsWith("PUBACK 101");
    assertThat(mqtt.values("scans").stream().skip(1).map(Integer::valueOf).toList()).isSorted();
  }

  @Test
  void aSteadyReaderOfLargeMessagesKeepsItsRoomWhileOthersWait() {
    SimMqttClient office = mqtt.connect(1).subscribe(0, "scans/depot");
    office.readSlowly();
    IntStream.range(0, 60).forEach(_ -> mqtt.publish("scans/depot", "x".repeat(20_000)));
    keepOthersWaitingForRoom();

    for (int read = 0; read < 50; read++) {
      cluster.runFor(Nanos.millis(500));
      office.readOne();
    }

    assertThat(office.isOpen()).isTrue();
  }

  @Test
  @KnownBug(id = "TG1", failsWith = "the fast upload")
  void slowUploadsHoldUpNoFastOneOfTheirSize() {
    SimMqttClient depot = mqtt.connect(1);
    byte[] photo = depot.encode(Packets.publish("scans/7", "x".repeat(900_000), 1, 1));
    IntStream.range(0, 8).forEach(_ -> mqtt.connect(1).sendBytes(Arrays.copyOf(photo, 20_000)));

    depot.sendBytes(Arrays.copyOf(photo, 20_000)).soon();

    assertThat(depot.isBeingRead()).as("the fast upload").isTrue();
  }

  @Test
  @KnownBug(id = "TM7", failsWith = "the fast reader")
  void slowReadersHoldUpNoFastOneOfTheirSize() {
    SimMqttClient office = mqtt.connect(2).subscribe(0, "scans/depot");
    IntStream.range(0, 8).forEach(_ -> mqtt.connect(2).subscribe(0, "scans/7").readSlowly());
    mqtt.publish("scans/7", "x".repeat(900_000));
    cluster.runFor(Nanos.millis(500));

    mqtt.publish("scans/depot", "x".repeat(900_000));

    assertThat(office.soon()).as("the fast reader").hasSize(1);
  }

  @Test
  @KnownBug(id = "TG6", failsWith = "the steady reader")
  void aSlowReaderStaysThoughItsKernelTakesBytesOnlyInBursts() {
    SimMqttClient office = mqtt.connect(1).subscribe(0, "scans/depot");
    office.readSlowly();
    IntStream.range(0, 60).forEach(_ -> mqtt.publish("scans/depot", "x".repeat(40_000)));
    keepOthersWaitingForRoom();

    for (int read = 0; read < 5; read++) {
      cluster.runFor(Nanos.seconds(4));
      office.readOne();
    }

    assertThat(office.isOpen()).as("the steady reader").isTrue();
  }

  private void keepOthersWaitingForRoom() {
    ReservationPool pool = mqtt.listenerOf(cluster.node(1)).largeDeliveries;
    IntStream.range(0, 60)
        .forEach(_ -> cluster.node(1).loop().execute(() -> pool.await("rival", 900_000, _ -> {})));
  }
}
