package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class MqttRetainedAndWillsTest {
  private static final int TRUCKS = 80;

  private final Simulation cluster = Simulation.ofNodes(3).withStream("status");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  private static MqttPublishMessage retained(String topic, String text) {
    return Packets.message(topic, text, 1, 1).retained(true).build();
  }

  private void retain(String topic, String text) {
    assertThat(mqtt.connect(1).send(retained(topic, text)).next()).isEqualTo("PUBACK 1");
  }

  private SimMqttClient truck(int node, int willDelaySeconds) {
    return mqtt.connect(
        node,
        Packets.resume(MQTT_5, "truck")
            .willFlag(true)
            .willTopic("status/7")
            .willMessage("gone".getBytes(UTF_8))
            .willQoS(MqttQoS.AT_LEAST_ONCE)
            .willRetain(true)
            .willProperties(Packets.number(MqttProperties.WILL_DELAY_INTERVAL, willDelaySeconds))
            .build());
  }

  @Test
  void aNewSubscriberGetsEachTopicsLastRetainedMessageEvenAfterAPowerCut() {
    retain("status/7", "old");
    retain("status/7", "new");
    retain("status/8", "removed");
    retain("status/8", "");
    retain("status/9/door", "open");
    mqtt.publish("status/7", "not retained");

    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitReady();

    assertThat(mqtt.connect(2).subscribe(1, "status/#").acknowledgeAll())
        .containsExactlyInAnyOrder("PUBLISH status/7 new", "PUBLISH status/9/door open");
    assertThat(mqtt.connect(3).subscribe(1, "status/7").packet().fixedHeader().isRetain()).isTrue();
  }

  @Test
  void whatIsRetainedAfterASubackComesOnce() {
    retain("status/old", "m");
    SimMqttClient publisher = mqtt.connect(1);
    SimMqttClient subscriber = mqtt.connect(2).subscribe(0, "status/#");

    IntStream.range(0, 40).forEach(key -> publisher.send(retained("status/" + key, "m")));

    assertThat(subscriber.soon()).hasSize(41).doesNotHaveDuplicates();
  }

  @Test
  void moreRetainedMessagesThanFitInAPageAllArrive() {
    SimMqttClient publisher = mqtt.connect(1);
    IntStream.range(0, 400)
        .forEach(key -> publisher.send(retained("status/" + key, "x".repeat(3_000))).next());

    assertThat(mqtt.connect(2).subscribe(1, "+/+").acknowledgeAll())
        .hasSize(400)
        .doesNotHaveDuplicates();
  }

  /** One of the nodes leads neither the stream nor the retained message's partition. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void wheneverAClientSubscribesItEndsUpWithTheLatestValue(int node) {
    subscribeWhileThePublishersNodeStandsStill(node, Nanos.millis(20));
  }

  /** Each node has a cluster of its own, since its last pause can outlast its story. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aClientThatSubscribesWhileThePublishersNodeIsPausedEndsUpWithTheLatestValue(int node) {
    subscribeWhileThePublishersNodeStandsStill(node, Nanos.seconds(7));
  }

  private void subscribeWhileThePublishersNodeStandsStill(int node, long stillNanos) {
    SimMqttClient publisher = mqtt.connect(node);
    retain("status/7", "first");

    for (int micros = 0; micros < 8_000; micros += 100) {
      SimMqttClient subscriber = mqtt.connect(node % 3 + 1);
      publisher.send(retained("status/7", "at " + micros));
      cluster.runFor(Nanos.micros(micros));
      cluster.node(node).loop().standStill(stillNanos);
      subscriber.subscribe(0, "status/7");
      assertThat(publisher.next()).isEqualTo("PUBACK 1");

      assertThat(subscriber.soon())
          .as("the latest value")
          .endsWith("PUBLISH status/7 at " + micros);
      subscriber.hangUp();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whatAStreamHasIsRetainedEvenIfEveryNodeLostPowerBeforeItWasAcknowledged(int node) {
    retain("status/7", "first");

    for (int micros = 0; micros < 12_000; micros += 400) {
      mqtt.connect(node).send(retained("status/7", "at " + micros));
      cluster.runFor(Nanos.micros(micros));
      cluster.nodes().forEach(SimNode::cutPower);
      cluster.nodes().forEach(SimNode::start);
      cluster.awaitReady();

      assertThat(mqtt.connect(node).subscribe(1, "status/#").acknowledgeAll())
          .endsWith("PUBLISH status/7 " + mqtt.values("status").getLast());
    }
    assertThat(mqtt.values("status")).hasSizeBetween(5, 29);
  }

  /** The last ones die too soon to store their messages. */
  private void killPublishersOfRetainedMessages() {
    for (int micros = 8_000; micros >= 0; micros -= 400) {
      mqtt.connect(2).send(retained("status/7", "b"));
      cluster.runFor(Nanos.micros(micros));
      cluster.node(2).cutPower();
      cluster.node(2).start();
      cluster.awaitReady().runFor(Nanos.seconds(3));
    }
  }

  @Test
  void theAnnouncementsOfMessagesThatNeverCameTakeNoRoomAfterAQuarterOfAnHour() {
    retain("status/7", "a");
    long usedBytes = usedBytes();
    killPublishersOfRetainedMessages();
    cluster.runFor(Nanos.seconds(130));
    long withAnnouncements = usedBytes();

    cluster.runFor(Nanos.seconds(900));

    // A message that was found in its stream has two more headers.
    assertThat(usedBytes()).isLessThan(withAnnouncements).isLessThan(usedBytes + 220);
  }

  @Test
  void aNodeThatWasPausedUntilItsAnnouncementsEndedStoresNothingThatIsNotRetained() {
    outlastAnnouncements(false);

    assertThat(retainedNow()).hasSameSizeAs(mqtt.values("status"));
    assertEachRepeatIsAcknowledgedAndRetained();
  }

  @Test
  void aNumberedRepeatReplacesAnOlderValueThoughItsOriginalWasNotRetained() {
    IntStream.range(0, TRUCKS).forEach(truck -> retain("status/" + truck, "a"));
    outlastAnnouncements(true);

    assertEachRepeatIsAcknowledgedAndRetained();
  }

  @Test
  void aTopicsFirstValueIsRetainedThoughItsNodeWasSuspendedWithItsClock() {
    outlastAnnouncements(true);

    assertEachRepeatIsAcknowledgedAndRetained();
  }

  /** Stops node 2 while it has numbered messages at every stage of their way. */
  private void outlastAnnouncements(boolean stopsClock) {
    retain("status/depot", "a");
    List<SimMqttClient> trucks = Stream.generate(() -> mqtt.connect(2)).limit(TRUCKS).toList();
    for (int truck = 0; truck < TRUCKS; truck++) {
      trucks.get(truck).send(numberedAndRetained("status/" + truck));
      cluster.runFor(Nanos.micros(100));
    }
    cluster.node(2).pause();
    cluster.runFor(Nanos.seconds(1_000));
    SimLoop control = cluster.node(2).loop();
    control.hidePause(stopsClock ? Nanos.seconds(1_000) : 0);
    control.stall(control, Nanos.millis(5)); // It reads its answers before it misses its links.
    cluster.node(2).resume();
    cluster.runFor(Nanos.seconds(15));
  }

  private void assertEachRepeatIsAcknowledgedAndRetained() {
    for (int truck = 0; truck < TRUCKS; truck++) {
      assertThat(mqtt.connect(1).send(numberedAndRetained("status/" + truck)).next())
          .isEqualTo("PUBACK 1");
    }
    assertThat(retainedNow().stream().filter(each -> each.endsWith(" b")).count())
        .as("the retained messages")
        .isEqualTo(TRUCKS);
  }

  private List<String> retainedNow() {
    return mqtt.connect(3).subscribe(0, "status/#").soon();
  }

  private static MqttPublishMessage numberedAndRetained(String topic) {
    return Packets.message(topic, "b", 1, 1)
        .properties(Packets.pairs("Producer-Id", topic, "Sequence", "0"))
        .retained(true)
        .build();
  }

  @Test
  void theAnnouncementsOfADeadNodeTakeNoRoomOnceTheirTopicHasANewerMessage() {
    retain("status/7", "a");
    long usedBytes = usedBytes();
    killPublishersOfRetainedMessages();

    retain("status/7", "c");
    assertThat(usedBytes()).isGreaterThan(usedBytes);
    cluster.runFor(Nanos.seconds(130));

    assertThat(usedBytes()).isEqualTo(usedBytes);
  }

  private long usedBytes() {
    return cluster.nodes().stream()
        .mapToLong(node -> mqtt.listenerOf(node).broker.state().usedBytes())
        .sum();
  }

  @Test
  void aMessageForWhichThereIsNoRoomIsNeitherRetainedNorStored() {
    var small =
        new SimMqtt(Simulation.ofNodes(3).withStream("status"), MqttSettings.DEFAULT, 16 * 2_000);

    assertThat(small.connect(1).send(retained("status/7", "x".repeat(3_000))).next())
        .isEqualTo("PUBACK 1 0x97");
    assertThat(small.values("status")).isEmpty();
  }

  @Test
  void deletingAStreamRemovesItsRetainedMessages() {
    retain("status/7", "a");

    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("status")).id())));
    cluster.runFor(Nanos.seconds(2));

    assertThat(mqtt.connect(2).subscribe(1, "status/#").soon()).isEmpty();
    assertThat(cluster.nodes())
        .allMatch(node -> mqtt.listenerOf(node).broker.state().usedBytes() == 0);
  }

  @Test
  void aRetainedMessageThatWasNotAcknowledgedComesAgainWithTheSession() {
    retain("status/7", "a");
    mqtt.connect(1, Packets.resume(MQTT_5, "screen").build()).subscribe(1, "status/7").next();

    assertThat(mqtt.connect(2, Packets.resume(MQTT_5, "screen").build()).soon())
        .containsExactly("PUBLISH status/7 a");
  }

  @Test
  void aWillIsPublishedOnceIfTheClientHangsUpAndNotIfItSaysGoodbye() {
    truck(1, 0).send(MqttMessage.DISCONNECT).hangUp();
    truck(2, 0).hangUp();

    cluster.runFor(Nanos.seconds(30));

    assertThat(mqtt.values("status")).containsExactly("gone");
  }

  @Test
  void theWillOfADeadNodesClientIsPublished() {
    truck(1, 0);
    SimMqttClient screen = mqtt.connect(2).subscribe(1, "status/#");

    cluster.node(1).cutPower();

    assertThat(screen.next()).isEqualTo("PUBLISH status/7 gone");
  }

  @Test
  void aWillComesBeforeWhatItsClientPublishesOnceItIsBack() {
    truck(1, 0);
    cluster.node(1).cutPower();

    truck(2, 0).send(retained("status/7", "here")).next();
    cluster.runFor(Nanos.seconds(30));

    assertThat(mqtt.values("status")).containsExactly("gone", "here");
    assertThat(mqtt.connect(3).subscribe(1, "status/7").soon())
        .containsExactly("PUBLISH status/7 here");
  }

  @Test
  void aDelayedWillIsDroppedOnlyIfItsClientIsBackInTime() {
    truck(1, 5).hangUp();
    cluster.runFor(Nanos.seconds(4));
    truck(2, 5).hangUp();
    cluster.runFor(Nanos.seconds(4));
    assertThat(mqtt.values("status")).isEmpty();

    cluster.runFor(Nanos.seconds(2));

    assertThat(mqtt.values("status")).containsExactly("gone");
  }

  @Test
  void aCleanStartEndsTheDelayOfAWill() {
    truck(1, 600).hangUp();

    mqtt.connect(2, Packets.connect(MQTT_5, "truck").build());

    assertThat(mqtt.values("status")).containsExactly("gone");
  }

  @Test
  void aDisconnectThatIsStillOnItsWayCancelsTheWillOfAClientThatHasMoved() {
    SimMqttClient watcher = mqtt.connect(3).subscribe(0, "gone/#");
    var truck =
        Packets.connect(MQTT_5, "far")
            .willFlag(true)
            .willTopic("gone/7")
            .willMessage(new byte[1])
            .build();
    SimMqttClient far = mqtt.connect(1, truck);

    cluster.after(Nanos.millis(300), () -> far.send(MqttMessage.DISCONNECT));
    mqtt.connect(2, Packets.connect(MQTT_5, "far").build());

    assertThat(watcher.soon()).isEmpty();
  }

  @Test
  @KnownBug(id = "K5", failsWith = "the wills")
  void aDisconnectCancelsTheWillThoughItsNodeThenLosesPower() {
    SimMqttClient watcher = mqtt.connect(3).subscribe(0, "status/#");
    SimMqttClient truck = truck(1, 0);
    cluster.runFor(Nanos.seconds(2));

    truck.send(MqttMessage.DISCONNECT);
    cluster.runFor(Nanos.micros(50));
    cluster.node(1).cutPower();
    cluster.runFor(Nanos.seconds(30));

    assertThat(watcher.received()).as("the wills").isEmpty();
  }
}
