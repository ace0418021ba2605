package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.topic.RuleHistory;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.topic.TopicRule;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics move between streams and keys, and sessions neither miss nor repeat a message. */
class MqttRuleChangeTest {
  private static final String DOOR = "commands/7/door";

  private final Simulation cluster =
      Simulation.setup(3)
          .archive(bucket -> bucket.graceNanos = Nanos.seconds(600))
          .archive(true)
          .start()
          .withStream("orders")
          .withStream("commands");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  MqttRuleChangeTest() {
    cluster.runFor(Nanos.seconds(1));
  }

  private void restartWith(String rules, int... nodes) {
    List<TopicRule> list =
        Stream.of(rules.split(" ")).filter(each -> !each.isEmpty()).map(TopicRule::parse).toList();
    mqtt.settings = new MqttSettings(new TopicMap(list), 1);
    for (int node : nodes) {
      cluster.node(node).restart();
      cluster.runFor(Nanos.seconds(5));
    }
  }

  private SimMqttClient truck(int node) {
    return mqtt.resume(node, "truck", 5);
  }

  private List<String> visit(int node) {
    SimMqttClient truck = truck(node);
    List<String> taken = truck.takeAll();
    truck.leave();
    return taken;
  }

  /** Publishes through node 1, and returns what a subscriber is to get. */
  private List<String> send(String topic, String text, int count) {
    IntStream.range(0, count).forEach(i -> mqtt.publish(topic, text + i));
    return IntStream.range(0, count).mapToObj(i -> "PUBLISH " + topic + " " + text + i).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "'', commands/{key}/#=commands",
    "'', commands/{key}/#=orders",
    "'', commands/{key}/#=wide",
    "commands/{key}/#=orders, ''",
    "commands/#=wide, commands/{key}/#=wide"
  })
  void anAbsentDeviceGetsItsBacklogFirstAndOnce(String before, String after) {
    cluster.withTopics(
        List.of(new Command.NewTopic("wide", 7, 3, TopicSettings.DEFAULT, List.of())));
    restartWith(before, 1, 2, 3);
    truck(1).subscribe(2, "commands/7/#").leave();
    var owed = new ArrayList<>(send(DOOR, "before ", 30));
    restartWith(after, 1, 2, 3);
    owed.addAll(send(DOOR, "after ", 3));

    assertThat(visit(3)).isEqualTo(owed);
    assertThat(visit(2)).isEmpty();
  }

  @Test
  void rulesThatCameAndWentWhileADeviceWasAwayLoseNothing() {
    truck(1).subscribe(1, "commands/7/#").leave();
    String longList =
        IntStream.range(0, 900)
            .mapToObj(i -> "site/" + i + "/{key}=orders ")
            .collect(Collectors.joining());
    restartWith(longList + "commands/{key}/#=orders", 1);
    var owed = new ArrayList<>(send(DOOR, "meanwhile ", 3));
    restartWith("", 1);
    owed.addAll(send(DOOR, "after ", 3));

    assertThat(visit(3)).isEqualTo(owed);
  }

  @Test
  void aSessionMissesNothingHoweverOftenTheRulesChange() {
    truck(2).subscribe(1, "fleet/7/#").leave();
    var owed = new ArrayList<String>();
    for (int i = 0; i < 20; i++) {
      restartWith("fleet/{key}/#=orders site/" + i + "=orders", 1);
      mqtt.produce("orders", new SimpleRecord(1, "7".getBytes(UTF_8), ("" + i).getBytes(UTF_8)));
      owed.add("PUBLISH fleet/7 " + i);
    }

    assertThat(visit(1)).isEqualTo(owed);
  }

  @Test
  void aKafkaProducersCommandsOutliveARuleThatGivesThemAnotherTopic() {
    truck(1).subscribe(1, "commands/7").leave();
    mqtt.produce("commands", new SimpleRecord("7".getBytes(UTF_8), "go".getBytes(UTF_8)));
    restartWith("fleet/{key}/command=commands", 1, 2, 3);

    assertThat(visit(2)).containsExactly("PUBLISH commands/7 go");
  }

  @Test
  void aSubscriberOfAnOldNodeGetsWhatANewNodeStores() {
    SimMqttClient truck = truck(2).subscribe(1, "commands/7/#");
    restartWith("commands/{key}/#=orders", 1);
    List<String> owed = send(DOOR, "", 3);

    assertThat(truck.takeAll()).isEqualTo(owed);
  }

  @Test
  void aFormerStreamsWriterCannotPoseAsTheTopicOnceTheBacklogIsRead() {
    truck(1).subscribe(1, "commands/7/#").leave();
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    assertThat(visit(1)).isEmpty();
    mqtt.produce("commands", new SimpleRecord("7/door".getBytes(UTF_8), new byte[1]));

    assertThat(visit(2)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "commands/7/door, '', commands/{key}/#=orders",
    "fleet/7/door, fleet/{key}/#=orders, fleet/{key}/#=orders"
  })
  void aDeviceThatMovesBetweenOldAndNewNodesGetsNothingAgain(
      String topic, String first, String then) {
    truck(1).subscribe(2, topic).leave();
    restartWith(first, 1);
    List<String> owed = send(topic, "", 5);
    assertThat(visit(1)).isEqualTo(owed);
    restartWith(then, 1);

    assertThat(Stream.of(1, 2, 1, 2).flatMap(node -> visit(node).stream())).isEmpty();
  }

  private void restore(String name, String as) {
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic(name)).id())));
    cluster.runFor(Nanos.seconds(3));
    cluster.restore((restores, reply) -> restores.restoreDeleted(Actor.KEELSON, name, as, reply));
    cluster.runFor(Nanos.seconds(3));
  }

  @Test
  void aStreamThatGetsItsNameBackGoesOnWhereEachSubscriptionWas() {
    SimMqttClient truck = truck(2).subscribe(2, "commands/7/#", "orders/7");
    List<String> done = send(DOOR, "", 5);
    assertThat(truck.takeAll()).isEqualTo(done);
    send("commands/8", "before its subscription ", 1);
    restore("commands", "old");
    truck
        .send(MqttMessageBuilders.unsubscribe().messageId(2).addTopicFilter("orders/7").build())
        .next();
    truck.subscribe(1, "commands/8");
    restore("old", "commands");
    List<String> owed = send(DOOR, "new ", 1);

    assertThat(truck.takeAll()).isEqualTo(owed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"commands/{key}/#=commands", "commands/{key}/#=orders"})
  void aRepeatAtQos2IsStoredOnce(String rule) {
    MqttMessage once = Packets.publish(DOOR, "once", 2, 1);
    assertThat(truck(1).send(once).next()).isEqualTo("PUBREC 1");
    restartWith(rule, 1, 2, 3);

    assertThat(truck(2).send(Packets.publish(DOOR, "once", 2, 1)).next()).isEqualTo("PUBREC 1");
    assertThat(mqtt.values("commands")).containsExactly("once");
    assertThat(mqtt.values("orders")).isEmpty();
  }

  @Test
  void aNumberedRepeatIsToldFromAnotherMessageWithItsNumber() {
    assertThat(truck(1).send(Packets.numbered(DOOR, "first", 1, 0)).next()).isEqualTo("PUBACK 1");
    restartWith("commands/{key}/#=commands", 1, 2, 3);
    SimMqttClient truck = truck(2);

    assertThat(truck.send(Packets.numbered(DOOR, "first", 1, 0)).next()).isEqualTo("PUBACK 1");
    assertThat(truck.send(Packets.numbered(DOOR, "other", 2, 0)).next()).isEqualTo("PUBACK 2 0x83");
    assertThat(mqtt.values("commands")).containsExactly("first");
  }

  @Test
  void aRepeatIsRecognizedInItsFormerStreamIfTheNewOneWouldRefuseItsNumber() {
    SimMqttClient before = truck(1);
    assertThat(before.send(Packets.numbered(DOOR, "first", 1, 0)).next()).isEqualTo("PUBACK 1");
    assertThat(before.send(Packets.numbered(DOOR, "second", 2, 1)).next()).isEqualTo("PUBACK 2");
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    SimMqttClient truck = truck(2);

    assertThat(truck.send(Packets.numbered(DOOR, "second", 2, 1)).next()).isEqualTo("PUBACK 2");
    assertThat(truck.send(Packets.numbered(DOOR, "other", 3, 1)).next()).isEqualTo("PUBACK 3 0x83");
    assertThat(truck.send(Packets.numbered(DOOR, "third", 4, 2)).next()).isEqualTo("PUBACK 4 0x83");
    assertThat(mqtt.values("commands")).containsExactly("first", "second");
    assertThat(mqtt.values("orders")).isEmpty();
  }

  @Test
  @KnownBug(id = "DV6", failsWith = "the other stream")
  void aNumberedRepeatIsStoredOnceThoughItsTopicHasMovedToAnotherStream() {
    assertThat(truck(1).send(Packets.numbered(DOOR, "first", 1, 0)).next()).isEqualTo("PUBACK 1");
    restartWith("commands/{key}/#=orders", 1, 2, 3);

    assertThat(truck(2).send(Packets.numbered(DOOR, "first", 1, 0)).next()).isEqualTo("PUBACK 1");

    assertThat(mqtt.values("orders")).as("the other stream").isEmpty();
  }

  @Test
  void aWillThatOutlivesItsRulesReachesItsSubscribers() {
    truck(1).subscribe(1, DOOR).leave();
    mqtt.connect(
        3,
        Packets.resume(MQTT_5, "van")
            .willFlag(true)
            .willTopic(DOOR)
            .willQoS(MqttQoS.AT_LEAST_ONCE)
            .willMessage("gone".getBytes(UTF_8))
            .willProperties(Packets.number(MqttProperties.WILL_DELAY_INTERVAL, 30))
            .build());
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    assertThat(visit(1)).isEmpty();
    cluster.runFor(Nanos.seconds(60));

    assertThat(visit(2)).containsExactly("PUBLISH " + DOOR + " gone");
  }

  @Test
  void aLeaderThatHearsOfNewRulesLateStoresNothingBeforeTheSubscriptionBegins() {
    truck(1).subscribe(1, DOOR).leave();
    SimNode lone = cluster.addNode();
    cluster.runFor(Nanos.seconds(5));
    cluster.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(cluster.partitionOf("orders"), List.of(lone.id())))));
    cluster.runFor(Nanos.seconds(10));
    cluster.cutOff(List.of(lone));
    restartWith("commands/{key}/#=orders", 1);
    SimMqttClient office = mqtt.connect(1).send(Packets.publish(DOOR, "owed", 1, 1));
    cluster.runFor(Nanos.seconds(1));

    cluster.network().heal();

    assertThat(office.next()).isEqualTo("PUBACK 1");
    assertThat(visit(2)).containsExactly("PUBLISH " + DOOR + " owed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"van", "bus", "cab", "tram"})
  void aSharesBacklogInAFormerStreamGoesToAWorkerThatFollowsIt(String newcomer) {
    truck(1).subscribe(1, "$share/g/" + DOOR).leave();
    List<String> owed = send(DOOR, "", 3);
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    mqtt.resume(2, newcomer, 5).subscribe(1, "$share/g/" + DOOR);

    assertThat(truck(3).takeAll()).isEqualTo(owed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cmd/7/open", "$share/g/cmd/+/open"})
  void anOlderListGivesAMessageNoOtherTopicThanItWasPublishedTo(String filter) {
    restartWith("cmd/{key}/open=commands", 1, 2, 3);
    truck(1).subscribe(1, filter).leave();
    restartWith("cmd/{key}/open=commands cmd/{key}/lock=commands", 1, 2, 3);
    send("cmd/7/lock", "lock ", 1);
    List<String> owed = send("cmd/7/open", "open ", 1);

    assertThat(visit(2)).isEqualTo(owed);
  }

  @Test
  void aBacklogKeepsItsOrderThoughARuleIsTakenBack() {
    truck(1).subscribe(1, DOOR).leave();
    var owed = new ArrayList<>(send(DOOR, "before ", 3));
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    owed.addAll(send(DOOR, "meanwhile ", 3));
    restartWith("", 1, 2, 3);
    owed.addAll(send(DOOR, "after ", 3));

    assertThat(visit(2)).containsExactlyInAnyOrderElementsOf(owed).as("the order").isEqualTo(owed);
  }

  @Test
  @KnownBug(id = "DX2", failsWith = "the backlog's order")
  void aBacklogKeepsItsOrderThoughARuleIsTakenBackBeforeEveryNodeHadIt() {
    truck(1).subscribe(1, DOOR).leave();
    var owed = new ArrayList<>(send(DOOR, "before ", 3));
    restartWith("commands/{key}/#=orders", 1);
    owed.addAll(send(DOOR, "meanwhile ", 3));
    restartWith("", 1);
    owed.addAll(send(DOOR, "after ", 3));

    assertThat(visit(2))
        .containsExactlyInAnyOrderElementsOf(owed)
        .as("the backlog's order")
        .isEqualTo(owed);
  }

  @Test
  void aRepeatWhoseOriginalWasNotStoredGoesWhereSubscribersNowRead() {
    truck(1).subscribe(1, DOOR).leave();
    SimNode lone = cluster.addNode();
    cluster.runFor(Nanos.seconds(5));
    cluster.submit(
        new Command.Reassign(
            List.of(
                new Command.Reassignment(cluster.partitionOf("commands"), List.of(lone.id())))));
    cluster.runFor(Nanos.seconds(10));
    cluster.cutOff(List.of(lone));
    mqtt.resume(1, "office", 5).send(Packets.publish(DOOR, "once", 2, 1));
    cluster.runFor(Nanos.seconds(2));
    restartWith("commands/{key}/#=orders", 1, 2, 3, lone.id());
    cluster.network().heal();
    cluster.runFor(Nanos.seconds(10));
    assertThat(visit(1)).isEmpty();

    SimMqttClient office = mqtt.resume(2, "office", 5).send(Packets.publish(DOOR, "once", 2, 1));

    assertThat(office.next()).isEqualTo("PUBREC 1");
    assertThat(visit(3)).containsExactly("PUBLISH " + DOOR + " once");
    assertThat(mqtt.values("commands")).isEmpty();
  }

  @Test
  void aNewRuleBringsAConnectedDeviceNothingFromBeforeIt() {
    long tomorrowMillis = Long.MAX_VALUE / 2;
    mqtt.produce("orders", new SimpleRecord(tomorrowMillis, "7".getBytes(UTF_8), new byte[1]));
    var trucks = new ArrayList<SimMqttClient>();
    for (int i = 0; i < 20; i++) {
      trucks.add(mqtt.resume(2 + i % 2, "truck-" + i, 5).subscribe(1, "commands/7"));
    }
    restartWith("commands/{key}=orders", 1);
    List<String> owed = send("commands/7", "", 1);

    trucks.forEach(each -> assertThat(each.takeAll()).isEqualTo(owed));
  }

  @Test
  void aTicketThatNamesNoRulesHasTheFirstList() {
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    restartWith("", 1, 2, 3);
    restartWith("commands/{key}/#=commands", 1);

    RuleHistory history = RuleHistory.of(cluster.metadata(), mqtt.settings.topics());

    assertThat(history.withDigest(RuleHistory.NO_LIST)).isEqualTo(TopicMap.DEFAULT);
  }

  @Test
  void aRemovedNodesRulesCountNoLonger() {
    int removed = cluster.addNode().id();
    cluster.runFor(Nanos.seconds(5));
    truck(1).subscribe(1, DOOR).leave();
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    cluster.submit(new Command.DrainNode(removed));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(removed) == 0);
    cluster.submit(new Command.RemoveNode(removed));
    cluster.runFor(Nanos.seconds(5));
    assertThat(visit(1)).isEmpty();

    mqtt.produce("commands", new SimpleRecord("7/door".getBytes(UTF_8), new byte[1]));
    cluster.addNode();
    cluster.runFor(Nanos.seconds(5));

    assertThat(visit(2)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"commands/{key}/#=orders", "commands/{key}/#=commands"})
  void aNewWorkerGetsItsSharesBacklogInAFormerStream(String rule) {
    send(DOOR, "before the share ", 1);
    truck(1).subscribe(1, "$share/g/" + DOOR).leave();
    List<String> owed = send(DOOR, "", 3);
    restartWith(rule, 1, 2, 3);

    SimMqttClient van = mqtt.resume(2, "van", 5).subscribe(1, "$share/g/" + DOOR);

    assertThat(van.takeAll()).isEqualTo(owed);
    van.leave();
    assertThat(mqtt.resume(3, "bus", 5).subscribe(1, "$share/g/" + DOOR).takeAll()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {DOOR, "commands/7/#"})
  void aFormerStreamsWriterCannotPoseAsAWorkersTopic(String filter) {
    var posed = new SimpleRecord("7/door".getBytes(UTF_8), "posed".getBytes(UTF_8));
    truck(1).subscribe(1, "$share/g/" + filter).leave();
    restartWith("commands/{key}/#=orders", 2, 3);
    List<String> owed = send(DOOR, "by the last old node ", 3);
    restartWith("commands/{key}/#=orders", 1);
    mqtt.produce("commands", posed);

    SimMqttClient van = mqtt.resume(2, "van", 5).subscribe(1, "$share/g/" + filter);
    assertThat(van.takeAll()).isEqualTo(owed);

    mqtt.produce("commands", posed);
    List<String> newer = send(DOOR, "after ", 1);
    assertThat(van.takeAll()).isEqualTo(newer);
  }

  @Test
  void aNewWorkerGetsWhatRulesStoredThatCameAndWentWhileItsShareHadNoWorker() {
    truck(1).subscribe(1, "$share/g/" + DOOR).leave();
    restartWith("commands/{key}/#=orders", 1, 2, 3);
    List<String> owed = send(DOOR, "", 3);
    restartWith("", 1, 2, 3);

    assertThat(mqtt.resume(2, "van", 5).subscribe(1, "$share/g/" + DOOR).takeAll()).isEqualTo(owed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unfinishedDeliveriesAtQos2AreRepeatedFromARenamedStream(boolean isThereAtTheRenaming) {
    SimMqttClient truck = mqtt.resume(2, "truck", 2).subscribe(2, "commands/7/#", "old/8");
    for (int i = 0; i < 2; i++) {
      mqtt.connect(1).send(Packets.publish(DOOR, "open " + i, 2, 1)).next();
    }
    assertThat(truck.soon()).hasSize(2);
    if (!isThereAtTheRenaming) {
      truck.leave();
    }
    restore("commands", "old");
    List<String> newer = send("old/8", "", 1);

    List<String> taken = mqtt.resume(3, "truck", 2).takeAll();

    assertThat(taken).hasSize(3).endsWith(newer.getFirst());
    assertThat(taken.get(0)).contains(DOOR + " open 0");
    assertThat(taken.get(1)).contains(DOOR + " open 1");
  }
}
