package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.mqtt.listener.Packets.reply;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_3_1_1;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import dev.keelson.record.Home;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session gets all that it is owed, once, in order and in time. */
@Tag("long")
class MqttDeliveryTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("orders");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  private SimMqttClient truck(int node) {
    return mqtt.resume(node, "truck", 5);
  }

  @Test
  void aBacklogInManyPartitionsComesAsFastAsItIsAcknowledged() {
    cluster.withTopics(List.of(new Command.NewTopic("depots", 200, 3, TopicSettings.DEFAULT)));
    truck(1).subscribe(1, "depots/#").leave();
    IntStream.range(0, 400).forEach(key -> mqtt.publish("depots/" + key, "x".repeat(8_000)));

    long startNanos = cluster.nanos();
    assertThat(truck(2).take(400, new HashSet<>())).hasSize(400).doesNotHaveDuplicates();

    assertThat(cluster.nanos() - startNanos).as("the time to catch up").isLessThan(seconds(2));
  }

  @Test
  void aRecordWithTooManyHeadersHidesNoOtherOfItsBatch() {
    SimMqttClient client = truck(2).subscribe(1, "orders");
    var headers = new Header[10_001];
    Arrays.fill(headers, new RecordHeader("h", new byte[0]));

    mqtt.produce(
        "orders",
        new SimpleRecord(0, null, "odd".getBytes(UTF_8), headers),
        new SimpleRecord(0, null, "plain".getBytes(UTF_8)));

    assertThat(client.soon()).containsExactly("PUBLISH orders plain");
    assertThat(mqtt.listenerOf(cluster.node(2)).broker.sources().feeds().skippedOffsets()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anUnacknowledgedMessageComesAgainOnlyWithTheTimeThatItHasLeft(int qos) {
    SimMqttClient silent = truck(1).subscribe(qos, "orders/7");
    for (int seconds : new int[] {5, 600}) {
      MqttProperties expiry = Packets.number(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, seconds);
      mqtt.connect(1)
          .send(Packets.message("orders/7", "for " + seconds, qos, 1).properties(expiry).build())
          .next();
    }
    cluster.runFor(seconds(10));
    assertThat(silent.received()).hasSize(2);

    var again = (MqttPublishMessage) truck(1).packet();

    assertThat(Packets.describe(again)).isEqualTo("PUBLISH orders/7 for 600");
    MqttProperties properties = again.variableHeader().properties();
    assertThat((int) properties.getProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL).value())
        .isBetween(585, 590);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void subscribingAgainBringsRetainedMessagesThatTheirStreamHasLost(int topics) {
    cluster.withStream("config");
    truck(1).subscribe(1, "orders/7", "config/#").leave();
    IntStream.range(0, topics).forEach(key -> mqtt.retainAtQos2("config/" + key, "limit 60"));
    IntStream.range(0, 20).forEach(_ -> mqtt.publish("orders/7", "go"));
    SimMqttClient client = truck(2);
    List<String> first = client.soon();
    cluster.trimBefore(cluster.partitionOf("config"), topics);
    cluster.runFor(seconds(1));
    mqtt.retainAtQos2("config/last", "limit 60");
    cluster.runFor(seconds(1));
    cluster.trimBefore(cluster.partitionOf("config"), topics + 1L);
    cluster.runFor(seconds(1));

    client.subscribe(1, "config/#");
    IntStream.rangeClosed(1, first.size())
        .forEach(id -> client.send(reply(MqttMessageType.PUBACK, id)));

    assertThat(client.takeAll())
        .filteredOn(each -> each.endsWith("limit 60"))
        .as("the settings")
        .hasSize(topics + 1)
        .doesNotHaveDuplicates();
  }

  @Test
  void anOpenTransactionHidesNoRetainedMessage() {
    SimNode leader = cluster.leaderOf("orders");
    long partitionId = cluster.partitionOf("orders");
    ByteBuffer open = SimBatches.transactional(7, (short) 0, 0, cluster.wallMillis(), "open");
    var outcomes = new ArrayList<Outcome>();
    leader
        .loop()
        .execute(() -> leader.core().partitions().publish(partitionId, 0, open, outcomes::add));
    cluster.await("an outcome", () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Saved.class);
    mqtt.retainAtQos2("orders/7", "limit 60");

    assertThat(truck(2).subscribe(1, "orders/7").soon())
        .containsExactly("PUBLISH orders/7 limit 60");
  }

  @Test
  void retainedMessagesAtQos2ComeOnceThoughTheConnectionBreaks() {
    IntStream.range(0, 60).forEach(key -> mqtt.retainAtQos2("orders/" + key, "m"));
    var heldIds = new HashSet<Integer>();
    SimMqttClient first = truck(1).subscribe(2, "orders/#");
    var taken = new ArrayList<>(first.take(22, heldIds));
    first.soon();
    first.hangUp();

    taken.addAll(truck(2).take(Integer.MAX_VALUE, heldIds));

    assertThat(taken).doesNotHaveDuplicates().hasSize(60);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "2, 6", "2, 3"})
  void aTopicKeepsItsOrderWhenPartitionsAreAdded(int before, int after) {
    cluster.withTopics(List.of(new Command.NewTopic("doors", before, 3, TopicSettings.DEFAULT)));
    truck(1).subscribe(1, "doors/#").leave();

    assertDoorsKeepTheirOrder(after);
  }

  @Test
  void aTopicKeepsItsOrderBesideRecordsThatAnotherPartitionerPlaced() {
    cluster.withTopics(List.of(new Command.NewTopic("doors", 2, 3, TopicSettings.DEFAULT)));
    truck(1).subscribe(1, "doors/#").leave();
    IntStream.range(0, 20)
        .forEach(
            key ->
                mqtt.produce("doors", new SimpleRecord(("k" + key).getBytes(UTF_8), new byte[1])));

    assertDoorsKeepTheirOrder(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3", "2, 3, 4", "3, 5, 6"})
  void aTopicKeepsItsOrderThoughItMovesAwayAndBack(int before, int between, int after) {
    cluster.withTopics(List.of(new Command.NewTopic("doors", before, 3, TopicSettings.DEFAULT)));
    truck(1).subscribe(1, "doors/#").leave();

    assertDoorsKeepTheirOrder(between, after);
  }

  @Test
  void aTopicKeepsItsOrderForASessionThatLeavesAfterPartitionsAreAdded() {
    assertOrderThroughGrowth(false);
  }

  @Test
  void aTopicKeepsItsOrderThoughAMessageIsOnItsWayAsPartitionsAreAdded() {
    assertOrderThroughGrowth(true);
  }

  private void assertOrderThroughGrowth(boolean areSavedLate) {
    cluster.withTopics(List.of(new Command.NewTopic("doors", 1, 1, TopicSettings.DEFAULT)));
    SimMqttClient truck = truck(1).subscribe(1, "doors/#");
    SimMqttClient depot = mqtt.connect(1);
    SimNode leader = cluster.leaderOf("doors");
    if (areSavedLate) {
      leader.disk().freeze();
    }
    String unlock = "unlock" + " ".repeat(8_000);
    for (int key = 1; key <= 20; key++) {
      depot.send(Packets.publish("doors/" + key, unlock, 1, key));
    }
    cluster.runFor(seconds(1));
    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("doors")).id(), 2));
    cluster.runFor(seconds(2));
    truck.leave();
    leader.disk().thaw();
    assertThat(depot.soon()).as("the acknowledgments").hasSize(20);
    IntStream.rangeClosed(1, 20).forEach(key -> mqtt.publish("doors/" + key, "lock"));

    List<String> taken = truck(3).takeAll().stream().map(String::strip).toList();

    for (int key = 1; key <= 20; key++) {
      String start = "PUBLISH doors/" + key + " ";
      assertThat(taken).as("all that came").contains(start + "unlock", start + "lock");
      assertThat(taken.stream().filter(each -> each.startsWith(start)))
          .as("the commands of %d", key)
          .containsExactly(start + "unlock", start + "lock");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSubscriptionNeedsNoCommitInPartitionsThatAreClosedAlready(int node) {
    List<SimNode> followers = growDoorsUnderTheControllersLeader();
    IntStream.range(0, 20).forEach(key -> mqtt.publish("doors/" + key, "lock"));
    SimMqttClient dashboard = mqtt.connect(node).subscribe(0, "orders");
    SimMqttClient depot = mqtt.connect(1);
    followers.forEach(each -> each.disk().freeze());
    IntStream.range(0, 20).forEach(key -> depot.send(Packets.publish("doors/" + key, "x", 0, 0)));
    cluster.runFor(seconds(5));

    dashboard.subscribe(0, "doors/#");

    cluster.nodes().forEach(each -> each.disk().thaw());
    cluster.runFor(seconds(5));
    mqtt.publish("doors/7", "unlock");
    assertThat(dashboard.soon()).endsWith("PUBLISH doors/7 unlock");
  }

  @Test
  @KnownBug(id = "XC1", failsWith = "the answer while nothing commits")
  void theFirstSubscriptionAfterAGrowthNeedsNoCommit() {
    List<SimNode> followers = growDoorsUnderTheControllersLeader();
    SimMqttClient dashboard = mqtt.connect(1).subscribe(0, "orders");
    followers.forEach(each -> each.disk().freeze());

    dashboard.send(Packets.subscribe(0, "doors/#"));
    cluster.runFor(seconds(5));
    List<String> meanwhile = dashboard.soon();

    followers.forEach(each -> each.disk().thaw());
    cluster.runFor(seconds(5));
    assertThat(dashboard.isOpen()).isTrue();
    assertThat(meanwhile).as("the answer while nothing commits").containsExactly("SUBACK 0");
  }

  /** Returns the two other nodes. */
  private List<SimNode> growDoorsUnderTheControllersLeader() {
    SimNode sound = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    List<Integer> soundFirst = List.of(sound.id(), sound.id() % 3 + 1, (sound.id() + 1) % 3 + 1);
    var placed = List.of(soundFirst, soundFirst);
    cluster.withTopics(List.of(new Command.NewTopic("doors", 2, 3, TopicSettings.DEFAULT, placed)));
    var doors = requireNonNull(cluster.metadata().topic("doors"));
    cluster.submit(new Command.AddPartitions(doors.id(), 4, placed, false));
    cluster.runFor(seconds(3));
    return soundFirst.subList(1, 3).stream().map(cluster::node).toList();
  }

  @Test
  void aTransactionHoldsBackNoEarlierMessageAfterPartitionsAreAdded() {
    cluster.withTopics(List.of(new Command.NewTopic("doors", 2, 3, TopicSettings.DEFAULT)));
    truck(1).subscribe(1, "doors/#").leave();
    var doors = requireNonNull(cluster.metadata().topic("doors"));
    cluster.submit(new Command.AddPartitions(doors.id(), 3));
    cluster.runFor(seconds(3));
    IntStream.range(0, 20).forEach(key -> mqtt.publish("doors/" + key, "lock"));
    ByteBuffer open = SimBatches.transactional(7, (short) 0, 0, cluster.wallMillis(), "open");
    SimNode node = cluster.node(1);
    node.loop()
        .execute(() -> node.core().partitions().publish(doors.partitionId(0), 0, open, _ -> {}));
    cluster.runFor(seconds(1));

    assertThat(truck(2).takeAll()).as("the earlier messages").hasSize(20);
  }

  @Test
  void aLargeTransactionHoldsBackNoEarlierMessageAfterPartitionsAreAdded() {
    cluster.withTopics(List.of(new Command.NewTopic("doors", 2, 3, TopicSettings.DEFAULT)));
    truck(1).subscribe(1, "doors/#").leave();
    var doors = requireNonNull(cluster.metadata().topic("doors"));
    cluster.submit(new Command.AddPartitions(doors.id(), 3));
    cluster.runFor(seconds(3));
    IntStream.range(0, 20).forEach(key -> mqtt.publish("doors/" + key, "lock"));
    SimNode node = cluster.node(1);
    for (int sequence = 0; sequence < 3; sequence++) {
      ByteBuffer open =
          SimBatches.transactional(
              7, (short) 0, sequence, cluster.wallMillis(), " ".repeat(150_000));
      node.loop()
          .execute(() -> node.core().partitions().publish(doors.partitionId(0), 0, open, _ -> {}));
      cluster.runFor(millis(300));
    }

    assertThat(truck(2).takeAll()).as("the earlier messages").hasSize(20);
  }

  @Test
  void aKeyThatHasMovedStillWaitsForItsOlderMessageBehindATransaction() {
    cluster.withTopics(List.of(new Command.NewTopic("doors", 2, 3, TopicSettings.DEFAULT)));
    truck(1).subscribe(1, "doors/#").leave();
    var doors = requireNonNull(cluster.metadata().topic("doors"));
    String key = keyThatMovesTo(2);
    ByteBuffer open = SimBatches.transactional(7, (short) 0, 0, cluster.wallMillis(), "open");
    SimNode node = cluster.node(1);
    node.loop()
        .execute(() -> node.core().partitions().publish(doors.partitionId(0), 0, open, _ -> {}));
    cluster.runFor(seconds(1));
    mqtt.publish("doors/" + key, "older");
    cluster.submit(new Command.AddPartitions(doors.id(), 3));
    cluster.runFor(seconds(3));
    mqtt.publish("doors/" + key, "newer");

    assertThat(truck(2).takeAll()).isEmpty();
  }

  @Test
  void aRepeatAtQos2WaitsForNoNewMessageAfterPartitionsAreAdded() {
    cluster.withTopics(List.of(new Command.NewTopic("doors", 2, 3, TopicSettings.DEFAULT)));
    var doors = requireNonNull(cluster.metadata().topic("doors"));
    for (int key = 0; key < 16; key++) {
      SimMqttClient mute = mqtt.resume(1, "d" + key, 1).subscribe(2, "doors/k" + key);
      produceIn(doors.partitionId(key % 2), "k" + key);
      assertThat(mute.soon()).hasSize(1);
      mute.hangUp();
      produceIn(doors.partitionId(1 - key % 2), "k" + key);
    }

    cluster.submit(new Command.AddPartitions(doors.id(), 3));
    cluster.runFor(seconds(3));

    for (int key = 0; key < 16; key++) {
      assertThat(mqtt.resume(2, "d" + key, 1).takeAll()).hasSize(2);
    }
  }

  @Test
  void aMovedKeyWaitsForItsBacklogFromTheMomentThatPartitionsAreAdded() {

    cluster.withTopics(List.of(new Command.NewTopic("doors", 2, 3, TopicSettings.DEFAULT)));
    var doors = requireNonNull(cluster.metadata().topic("doors"));
    String key = keyThatMovesTo(1);
    SimMqttClient truck = mqtt.resume(2, "truck", 1).subscribe(1, "doors/#");
    var owed = new ArrayList<String>();
    for (int i = 0; i <= 60; i++) {
      if (i == 60) {
        cluster.submit(new Command.AddPartitions(doors.id(), 3));
        cluster.runFor(millis(10));
      }
      mqtt.publish("doors/" + key, i + " ".repeat(10_000));
      owed.add("PUBLISH doors/" + key + " " + i);
    }

    assertThat(truck.takeAll().stream().map(String::strip)).isEqualTo(owed);
  }

  /** From partition 0 of two, to this one of three. */
  private static String keyThatMovesTo(int partition) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "k" + i)
        .filter(each -> Home.of(each.getBytes(UTF_8), 2).partition() == 0)
        .filter(each -> Home.of(each.getBytes(UTF_8), 3).partition() == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Gives "doors" two partitions with one replica, on a node that does not lead the controller. */
  private SimNode placeDoorsOnOneNode() {
    int id = cluster.leaderOf(Cluster.CONTROLLER_PARTITION).id() % 3 + 1;
    List<List<Integer>> placedOn = List.of(List.of(id), List.of(id));
    cluster.withTopics(
        List.of(new Command.NewTopic("doors", 2, 1, TopicSettings.DEFAULT, placedOn)));
    return cluster.node(id);
  }

  private void growDoorsToThree() {
    cluster.submit(
        cluster.leaderOf(Cluster.CONTROLLER_PARTITION),
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("doors")).id(), 3));
  }

  private SimpleRecord recordOf(String key, String text) {
    return new SimpleRecord(cluster.wallMillis(), key.getBytes(UTF_8), text.getBytes(UTF_8));
  }

  @Test
  void aMessageFromKafkaWaitsForItsBacklogOnANodeThatHasYetToHearOfTheGrowth() {
    assertOrderOnANodeThatLacksTheGrowthFor(millis(300));
  }

  @Test
  @KnownBug(id = "DV14", failsWith = "the topic's messages")
  void aMessageFromKafkaWaitsForItsBacklogThoughItsNodeIsLongWithoutTheController() {
    assertOrderOnANodeThatLacksTheGrowthFor(seconds(5));
  }

  private void assertOrderOnANodeThatLacksTheGrowthFor(long lagNanos) {
    SimNode lagging = placeDoorsOnOneNode();
    String key = keyThatMovesTo(1);
    SimMqttClient truck = mqtt.resume(lagging.id(), "truck", 1).subscribe(1, "doors/#");
    var owed = new ArrayList<String>();
    for (int i = 0; i < 60; i++) {
      mqtt.publish("doors/" + key, i + " ".repeat(10_000));
      owed.add("PUBLISH doors/" + key + " " + i);
    }
    lagging.host().isolate();
    growDoorsToThree();
    Topic known = requireNonNull(lagging.metadata().topic("doors"));
    mqtt.produce(lagging, known.partitionId(1), recordOf(key, "60"));
    owed.add("PUBLISH doors/" + key + " 60");
    assertThat(known.partitions()).isEqualTo(2);
    cluster.after(lagNanos, lagging.host()::rejoin);

    var taken = new ArrayList<>(truck.takeAll());
    cluster.runFor(lagNanos);
    taken.addAll(truck.takeAll());
    assertThat(taken.stream().map(String::strip).toList())
        .containsExactlyInAnyOrderElementsOf(owed)
        .as("the topic's messages")
        .isEqualTo(owed);
  }

  @Test
  void messagesOfAnotherPartitionerComeThoughTheControllerIsAway() {
    SimNode alone = placeDoorsOnOneNode();
    long second = requireNonNull(cluster.metadata().topic("doors")).partitionId(1);
    SimMqttClient truck = mqtt.connect(alone.id()).subscribe(0, "doors/#");
    cluster.runFor(seconds(1));
    alone.host().isolate();
    mqtt.produce(alone, second, recordOf(keyThatMovesTo(1), "first"));
    cluster.runFor(seconds(3));
    assertThat(truck.isOpen()).isTrue();
    assertThat(truck.received()).hasSize(1);

    mqtt.produce(alone, second, recordOf(keyThatMovesTo(1), "second"));
    cluster.runFor(millis(50));

    assertThat(truck.received()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aMessageThatReachesItsPartitionAfterTheGrowthIsPlacedAgain(int qos) {
    SimNode leader = placeDoorsOnOneNode();
    SimNode entrance = cluster.node(leader.id() % 3 + 1);
    String topic = "doors/" + keyThatMovesTo(2);
    truck(leader.id()).subscribe(1, "doors/#").leave();
    SimMqttClient depot = mqtt.connect(entrance.id());
    entrance.host().setLagNanos(millis(20));
    var growth =
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("doors")).id(), 3);
    leader.loop().execute(() -> leader.core().cluster().submit(Actor.KEELSON, growth, _ -> {}));
    cluster.await(
        "the growth", () -> requireNonNull(leader.metadata().topic("doors")).partitions() == 3);
    assertThat(requireNonNull(entrance.metadata().topic("doors")).partitions()).isEqualTo(2);
    depot.send(Packets.publish(topic, "unlock", qos, qos));
    if (qos == 0) {
      depot.hangUp();
    }
    cluster.runFor(seconds(2));

    Topic doors = requireNonNull(cluster.metadata().topic("doors"));
    assertThat(requireNonNull(leader.log(doors.partitionId(0))).endOffset())
        .as("the former partition's end")
        .isZero();
    assertThat(truck(leader.id()).soon()).containsExactly("PUBLISH " + topic + " unlock");
  }

  @Test
  @KnownBug(id = "GO1", failsWith = "the order of the producer's messages")
  void aMessageFromKafkaIsNotOvertakenThoughItIsOnItsWayAsPartitionsAreAdded() {
    SimNode leader = placeDoorsOnOneNode();
    SimNode gateway = cluster.node(leader.id() % 3 + 1);
    String key = keyThatMovesTo(2);
    SimMqttClient truck = truck(gateway.id() % 3 + 1).subscribe(1, "doors/#");
    Topic doors = requireNonNull(cluster.metadata().topic("doors"));
    gateway.host().stallDataTo(leader.host());
    var outcomes = mqtt.beginToProduce(gateway, doors.partitionId(0), recordOf(key, "unlock"));
    cluster.submit(
        cluster.leaderOf(Cluster.CONTROLLER_PARTITION),
        new Command.AddPartitions(doors.id(), 3, List.of(List.of(gateway.id())), false));
    cluster.runFor(millis(300));
    Topic grown = requireNonNull(cluster.metadata().topic("doors"));
    mqtt.produce(gateway, grown.partitionId(2), recordOf(key, "lock"));
    cluster.runFor(seconds(5));
    cluster.network().heal();
    cluster.await("the first attempt's outcome", () -> !outcomes.isEmpty());
    if (outcomes.getFirst() instanceof Outcome.Unknown) {
      // A Kafka producer retries in the partition that it chose at first.
      mqtt.produce(gateway, doors.partitionId(0), recordOf(key, "unlock"));
    }

    var owed = List.of("PUBLISH doors/" + key + " unlock", "PUBLISH doors/" + key + " lock");
    assertThat(truck.takeAll())
        .containsExactlyInAnyOrderElementsOf(owed)
        .as("the order of the producer's messages")
        .isEqualTo(owed);
  }

  private void produceIn(long partitionId, String key) {
    var record = new SimpleRecord(cluster.wallMillis(), key.getBytes(UTF_8), new byte[1]);
    mqtt.produce(cluster.node(1), partitionId, record);
  }

  private void assertDoorsKeepTheirOrder(int... counts) {
    var commands = new ArrayList<String>();
    for (int count : counts) {
      commands.add("unlock " + count);
      String unlock = commands.getLast() + " ".repeat(8_000);
      IntStream.range(0, 60).forEach(key -> mqtt.publish("doors/" + key, unlock));
      cluster.submit(
          new Command.AddPartitions(requireNonNull(cluster.metadata().topic("doors")).id(), count));
      cluster.runFor(seconds(3));
    }
    commands.add("lock");
    IntStream.range(0, 60).forEach(key -> mqtt.publish("doors/" + key, "lock"));

    SimMqttClient brief = truck(2);
    brief.soon();
    brief.leave();
    List<String> taken = truck(3).takeAll().stream().map(String::strip).toList();

    for (int key = 0; key < 60; key++) {
      String start = "PUBLISH doors/" + key + " ";
      assertThat(taken.stream().filter(each -> each.startsWith(start)))
          .as("the commands of %d", key)
          .isEqualTo(commands.stream().map(start::concat).toList());
    }
  }

  @Test
  void aDeliveryThatHadBegunBeforeAnUnsubscribeIsCompleted() {
    SimMqttClient first = truck(1).subscribe(2, "orders");
    cluster.publish("orders", "begun");
    first.next();
    first.send(MqttMessageBuilders.unsubscribe().messageId(2).addTopicFilter("orders").build());
    assertThat(first.next()).isEqualTo("UNSUBACK");
    cluster.publish("orders", "later");
    first.leave();

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH orders begun");
    assertThat(mqtt.listenerOf(cluster.node(2)).broker.sources().memory().usedBytes()).isZero();
  }

  @Test
  void aClientThatCannotStateItsWindowHasNineteenMessagesAtQos2UnderWay() {
    SimMqttClient bridge =
        mqtt.connect(2, Packets.connect(MQTT_3_1_1, "bridge").build()).subscribe(2, "orders");

    IntStream.range(0, 50).forEach(_ -> cluster.publish("orders", "m"));

    assertThat(bridge.soon()).hasSize(19);
  }

  @Test
  void aCleanStartEndsTheSessionsPartInItsSharedSubscriptions() {
    truck(1).subscribe(1, "$share/workers/orders/#").leave();
    mqtt.connect(2, Packets.connect(MQTT_5, "truck").build()).leave();
    mqtt.publish("orders/7", "stale");

    SimMqttClient other = mqtt.connect(3).subscribe(1, "$share/workers/orders/#");
    mqtt.publish("orders/7", "new");

    assertThat(other.takeAll()).containsExactly("PUBLISH orders/7 new");
  }

  @ParameterizedTest
  @CsvSource({"1, -3600000", "2, 3600000", "3, 3600000", "1, 3600000", "2, -3600000"})
  void oneNodesWrongClockChangesNoMessagesExpiry(int node, long errorMillis) {
    truck(2).subscribe(1, "orders/7").leave();
    cluster.node(node).loop().jumpWallClock(errorMillis);
    cluster.runFor(Nanos.seconds(1));

    assertOnlyTheFreshMessageComes();
  }

  @Test
  void aWrongClockExpiresNothingThoughOnlyOneOtherNodeIsUp() {
    truck(2).subscribe(1, "orders/7").leave();
    cluster.node(3).crash();
    cluster.runFor(Nanos.seconds(5));
    cluster.node(1).loop().jumpWallClock(-3_600_000);

    assertOnlyTheFreshMessageComes();
  }

  @ParameterizedTest
  @CsvSource({"1, -3600000", "2, 3600000"})
  void aMessageThatComesJustAfterAJumpIsFresh(int node, long errorMillis) {
    SimMqttClient truck = truck(2).subscribe(1, "orders/7");
    SimMqttClient publisher = mqtt.connect(1);
    cluster.runFor(Nanos.seconds(1));

    cluster.node(node).loop().jumpWallClock(errorMillis);
    publishForAMinute(publisher, "orders/7");

    assertThat(truck.takeAll()).containsExactly("PUBLISH orders/7 fresh");
  }

  @ParameterizedTest
  @CsvSource({"1, -3600000", "2, 3600000"})
  void aNodeThatStartsWithAWrongClockBesideOneOtherExpiresNothing(int node, long errorMillis) {
    truck(2).subscribe(1, "orders/7").leave();
    cluster.node(3).crash();
    cluster.node(node).restart();
    cluster.node(node).loop().jumpWallClock(errorMillis);
    cluster.runFor(Nanos.seconds(10));

    publishForAMinute(mqtt.connect(1), "orders/7");

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH orders/7 fresh");
  }

  @Test
  void aLeaderWithAWrongClockDatesItsAppendsByMostClocks() {
    TopicSettings settings =
        TopicSettings.DEFAULT.with(
            List.of(SettingEdit.set(TopicSetting.MESSAGE_TIMESTAMP_TYPE, "LogAppendTime")));
    cluster.withTopics(List.of(new Command.NewTopic("dated", 1, 3, settings)));
    truck(2).subscribe(1, "dated/7").leave();
    cluster.leaderOf("dated").loop().jumpWallClock(-3_600_000);
    cluster.runFor(Nanos.seconds(1));

    publishForAMinute(mqtt.connect(1), "dated/7");

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH dated/7 fresh");
  }

  private static void publishForAMinute(SimMqttClient publisher, String topic) {
    MqttProperties expiry = Packets.number(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, 60);
    publisher.send(Packets.message(topic, "fresh", 1, 1).properties(expiry).build()).next();
  }

  private void assertOnlyTheFreshMessageComes() {
    SimMqttClient publisher = mqtt.connect(1);
    for (int seconds : List.of(2, 60)) {
      MqttProperties expiry = Packets.number(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, seconds);
      publisher
          .send(Packets.message("orders/7", "for " + seconds, 1, 1).properties(expiry).build())
          .next();
    }
    cluster.runFor(Nanos.seconds(5));

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH orders/7 for 60");
  }

  @Test
  void anUnacknowledgedMessageKeepsNoOtherEndedSubscriptionInTheSession() {
    SimMqttClient worker = truck(1).subscribe(1, "orders/job");
    mqtt.publish("orders/job", "held");
    worker.next();

    for (int i = 0; i < 300; i++) {
      String replies = "orders/reply-" + i;
      assertThat(worker.send(Packets.subscribe(1, replies)).next()).isEqualTo("SUBACK 1");
      worker
          .send(MqttMessageBuilders.unsubscribe().messageId(2).addTopicFilter(replies).build())
          .next();
    }
  }

  @Test
  @KnownBug(id = "TA1", failsWith = "fresh")
  void aJumpOfMostClocksExpiresNothing() {
    truck(2).subscribe(1, "orders/7").leave();
    MqttProperties expiry = Packets.number(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, 60);
    mqtt.connect(1)
        .send(Packets.message("orders/7", "fresh", 1, 1).properties(expiry).build())
        .next();

    cluster.nodes().forEach(node -> node.loop().jumpWallClock(3_600_000));
    cluster.runFor(Nanos.seconds(1));

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH orders/7 fresh");
  }

  @Test
  void aMessageAtQos2ThatNoLongerFitsIsReleased() {
    SimMqttClient first = mqtt.resume(1, "small", 10).subscribe(2, "doors/#");
    mqtt.connect(1).send(Packets.publish("doors/7", "m".repeat(500), 2, 1)).next();
    assertThat(first.soon()).hasSize(1);
    first.hangUp();

    MqttProperties asked = Packets.number(MqttProperties.MAXIMUM_PACKET_SIZE, 200);
    SimMqttClient second =
        mqtt.connect(2, Packets.resume(MQTT_5, "small").properties(asked).build());

    assertThat(second.soon()).containsExactly("PUBREL 1");
  }

  @ParameterizedTest
  @CsvSource({"false,20", "false,2", "true,20", "true,2"})
  void aWholeWindowAtQos2ThatNoLongerFitsIsReleasedAndDeliveryGoesOn(
      boolean areRetained, int window) {
    SimMqttClient first = mqtt.resume(1, "small", 10);
    if (!areRetained) {
      first.subscribe(2, "doors/#");
    }
    IntStream.range(0, 12).forEach(i -> mqtt.retainAtQos2("doors/" + i, "m".repeat(500)));
    if (areRetained) {
      first.subscribe(2, "doors/#");
    }
    var heldIds = new HashSet<Integer>();
    IntStream.rangeClosed(1, first.soon().size()).forEach(heldIds::add);
    assertThat(heldIds).hasSize(10);
    first.hangUp();
    mqtt.retainAtQos2("doors/last", "fits");

    MqttProperties asked = Packets.number(MqttProperties.MAXIMUM_PACKET_SIZE, 200);
    asked.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, window));
    SimMqttClient second =
        mqtt.connect(2, Packets.resume(MQTT_5, "small").properties(asked).build());

    assertThat(second.take(Integer.MAX_VALUE, heldIds)).singleElement().asString().contains("fits");
    assertThat(heldIds).isEmpty();
  }
}
