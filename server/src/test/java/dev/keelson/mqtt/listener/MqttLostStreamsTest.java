package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.mqtt.listener.Packets.reply;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_3_1_1;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions keep track of partitions that are down, or that go and come back. */
@Tag("long")
class MqttLostStreamsTest {
  private static SimMqttClient truck(SimMqtt mqtt, int node) {
    return mqtt.resume(node, "truck", 20);
  }

  private static SimMqtt withBackup() {
    return new SimMqtt(
        Simulation.setup(3)
            .archive(bucket -> bucket.graceNanos = seconds(600))
            .archive(true)
            .start()
            .withStream("orders"));
  }

  private static void deleteOrders(Simulation cluster) {
    cluster.runFor(seconds(20));
    Topic orders = requireNonNull(cluster.metadata().topic("orders"));
    cluster.submit(new Command.DeleteTopics(List.of(orders.id())));
    cluster.runFor(seconds(3));
  }

  private static void restoreOrders(Simulation cluster, String newName) {
    assertThat(
            cluster.restore(
                (restores, reply) ->
                    restores.restoreDeleted(Actor.KEELSON, "orders", newName, reply)))
        .isInstanceOf(RestoreResult.Done.class);
    cluster.runFor(seconds(3));
  }

  /** Moves the partitions of MQTT's state, each to the nodes for its number. */
  private static void placeState(Simulation cluster, IntFunction<List<Integer>> nodes) {
    Topic state = requireNonNull(cluster.metadata().topic(Topic.MQTT));
    cluster.submit(
        new Command.Reassign(
            IntStream.range(0, state.partitions())
                .mapToObj(i -> new Command.Reassignment(state.partitionId(i), nodes.apply(i)))
                .toList()));
    cluster.runFor(seconds(30));
  }

  @Test
  void aSessionThatSawAStreamDeletedGetsWhatFollowsItsRestore() {
    SimMqtt mqtt = withBackup();
    SimMqttClient first = truck(mqtt, 1).subscribe(1, "orders/7");
    mqtt.publish("orders/7", "first");
    assertThat(first.takeAll()).hasSize(1);
    deleteOrders(mqtt.cluster);
    first.leave();

    restoreOrders(mqtt.cluster, "orders");
    mqtt.publish("orders/7", "after the restore");

    assertThat(truck(mqtt, 2).takeAll()).containsExactly("PUBLISH orders/7 after the restore");
  }

  @Test
  void aSessionThatSawAStreamDeletedGetsItsUnreadMessagesAfterTheRestore() {
    SimMqtt mqtt = withBackup();
    SimMqttClient first = truck(mqtt, 1).subscribe(1, "orders/7");
    mqtt.publish("orders/7", "read");
    assertThat(first.takeAll()).hasSize(1);
    first.leave();
    mqtt.publish("orders/7", "unread");
    deleteOrders(mqtt.cluster);
    truck(mqtt, 2).leave();

    restoreOrders(mqtt.cluster, "orders");
    mqtt.publish("orders/7", "between");
    deleteOrders(mqtt.cluster);
    restoreOrders(mqtt.cluster, "orders");

    assertThat(truck(mqtt, 3).takeAll())
        .containsExactly("PUBLISH orders/7 unread", "PUBLISH orders/7 between");
  }

  @Test
  void aRestoreDoesNotRepeatAMessageAtQos2ThatWasUnderWayAtTheDeletion() {
    SimMqtt mqtt = withBackup();
    SimMqttClient truck = truck(mqtt, 1).subscribe(2, "orders");
    mqtt.cluster.publish("orders", "once");
    assertThat(truck.next()).contains("once");

    deleteOrders(mqtt.cluster);
    restoreOrders(mqtt.cluster, "orders");

    assertThat(truck.soon()).noneMatch(packet -> packet.contains("once"));
  }

  @Test
  void aStreamThatComesBackUnderAnotherNameHasTheTopicsOfThatName() {
    SimMqtt mqtt = withBackup();
    mqtt.publish("orders/7", "first");
    truck(mqtt, 1).subscribe(1, "orders/#").leave();
    deleteOrders(mqtt.cluster);
    restoreOrders(mqtt.cluster, "old");
    SimMqttClient truck = truck(mqtt, 2);
    truck.soon();
    SimMqttClient auditor = mqtt.connect(2).subscribe(1, "old/#");

    mqtt.publish("old/7", "for old");

    assertThat(truck.takeAll()).isEmpty();
    assertThat(auditor.takeAll()).containsExactly("PUBLISH old/7 for old");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aSessionThatConnectedWhileTheControllerLackedAStreamGetsItAfterTheMerge(int staySeconds) {
    SimMqtt mqtt =
        loseAndMergeOrders(
            lacking -> {
              SimMqttClient visit = truck(lacking, 4);
              lacking.cluster.runFor(seconds(staySeconds));
              visit.leave();
            });

    assertThat(truck(mqtt, 4).takeAll())
        .containsExactly(
            "PUBLISH orders/7 before the recovery", "PUBLISH orders/7 after the merge");
  }

  @Test
  void aNewWorkerGetsAStreamThatWasMergedWhileTheOthersWereAway() {
    SimMqtt mqtt =
        loseAndMergeOrders(
            lacking -> lacking.resume(4, "worker", 1).subscribe(1, "$share/g/orders/#").leave());
    mqtt.cluster.runFor(seconds(12));

    assertThat(mqtt.connect(4).subscribe(1, "$share/g/orders/#").takeAll())
        .contains("PUBLISH orders/7 after the merge");
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders/#", "$share/g/orders/#"})
  void aMergeSkipsNoMessageThatIsDatedInThePast(String filter) {
    SimMqtt mqtt =
        loseAndMergeOrders(lacking -> lacking.resume(4, "van", 9).subscribe(1, filter).leave());
    mqtt.cluster.runFor(seconds(12));

    assertThat(mqtt.resume(4, "van", 9).takeAll())
        .containsExactly("PUBLISH orders/7 after the merge");
  }

  private static SimMqtt loseAndMergeOrders(Consumer<SimMqtt> whileLacking) {
    Simulation cluster = Simulation.setup(6).start().awaitReady();
    var mqtt = new SimMqtt(cluster);
    var operator = new Operator(cluster);
    List<SimNode> voters = cluster.nodes().subList(0, 3);
    List<SimNode> others = cluster.nodes().subList(3, 6);
    cluster.runFor(seconds(5));
    truck(mqtt, 4).subscribe(1, "orders/#").leave();
    placeState(cluster, _ -> List.of(4, 5, 6));
    others.forEach(SimNode::crash);
    var onVoters =
        new Command.NewTopic("orders", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)));
    cluster.submit(new Command.CreateTopics(List.of(onVoters)));
    mqtt.publish("orders/7", "before the recovery");
    cluster.runFor(seconds(2));
    voters.forEach(SimNode::crash);
    others.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    operator.recoverWithoutResuming(cluster.node(4), Scope.ALL);
    cluster.runFor(seconds(10));
    whileLacking.accept(mqtt);

    voters.forEach(SimNode::start);
    cluster.await("the merge", () -> cluster.node(4).metadata().topic("orders") != null);
    operator.awaitWhole();
    operator.resumeCleanup(cluster.node(4));
    mqtt.produce(
        "orders", new SimpleRecord(1, "7".getBytes(UTF_8), "after the merge".getBytes(UTF_8)));
    return mqtt;
  }

  @Test
  void aRestoredSessionGivesNoNewMessageAPacketIdThatItsClientHolds() {
    SimMqtt old = withBackup();
    SimMqttClient first = truck(old, 1).subscribe(2, "orders");
    old.cluster.runFor(seconds(70));
    old.cluster.publish("orders", "lost");
    var heldIds = new HashSet<Integer>();
    assertThat(first.take(1, heldIds)).hasSize(1);

    Simulation cluster = Simulation.setup(3).startInPlaceOf(old.cluster);
    var mqtt = new SimMqtt(cluster);
    assertThat(cluster.restore()).isInstanceOf(RestoreResult.Done.class);
    cluster.runFor(seconds(5));
    SimMqttClient second = truck(mqtt, 1);
    mqtt.connect(1).send(Packets.publish("orders", "new", 2, 1)).next();

    assertThat(second.take(Integer.MAX_VALUE, heldIds)).containsExactly("PUBLISH orders new");
    assertThat(heldIds).isEmpty();
  }

  private static SimMqtt withOnePartitionOnEachSide() {
    List<List<Integer>> sides = List.of(List.of(1, 2, 3), List.of(3, 4, 5));
    return new SimMqtt(
        Simulation.ofNodes(5)
            .withTopics(List.of(new Command.NewTopic("jobs", 2, 3, TopicSettings.DEFAULT, sides))));
  }

  private static void loseOneSide(Simulation cluster) {
    cluster.node(4).crash();
    cluster.node(5).crash();
    cluster.runFor(seconds(3));
  }

  @Test
  void aSharedSubscriptionGoesOnBesideAPartitionThatIsDown() {
    SimMqtt mqtt = withOnePartitionOnEachSide();
    truck(mqtt, 1).subscribe(1, "$share/workers/jobs/#").leave();
    placeState(mqtt.cluster, _ -> List.of(1, 2, 3));
    loseOneSide(mqtt.cluster);
    mqtt.publish("jobs", "healthy");

    SimMqttClient worker = truck(mqtt, 1);

    assertThat(worker.takeAll()).containsExactly("PUBLISH jobs healthy");
    mqtt.cluster.runFor(seconds(15));
    assertThat(worker.isOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs/#", "other/#"})
  void retainedMessagesThatAreOutOfReachHoldNoOtherMessageBack(String filter) {
    SimMqtt mqtt = withOnePartitionOnEachSide();
    SimMqttClient client = mqtt.connect(1).subscribe(1, "jobs/#");
    placeState(mqtt.cluster, number -> number == 5 ? List.of(3, 4, 5) : List.of(1, 2, 3));
    loseOneSide(mqtt.cluster);

    client.subscribe(1, filter);
    mqtt.publish("jobs", "healthy");

    mqtt.cluster.runFor(seconds(15));
    assertThat(client.received()).containsExactly("PUBLISH jobs healthy");
  }

  @Test
  void aRestoreBringsASubscriptionNothingFromBeforeItWasMade() {
    SimMqtt mqtt = withBackup();
    SimMqttClient first = mqtt.resume(1, "truck", 1).subscribe(1, "orders/7");
    List.of("orders/7", "orders/7", "orders/8", "orders/9")
        .forEach(topic -> mqtt.publish(topic, "old"));
    first.next();
    first.subscribe(1, "orders/8");
    deleteOrders(mqtt.cluster);
    first.subscribe(1, "orders/9").leave();

    restoreOrders(mqtt.cluster, "orders");
    List.of("orders/8", "orders/9").forEach(topic -> mqtt.publish(topic, "new"));

    assertThat(truck(mqtt, 2).takeAll())
        .containsExactly(
            "PUBLISH orders/7 old",
            "PUBLISH orders/7 old",
            "PUBLISH orders/8 new",
            "PUBLISH orders/9 new");
  }

  @Test
  void aSharedSubscriptionKeepsItsBacklogThroughARestore() {
    SimMqtt mqtt = withBackup();
    SimMqttClient worker = mqtt.resume(1, "worker", 1).subscribe(1, "$share/g/orders/#");
    IntStream.range(0, 5).forEach(i -> mqtt.publish("orders/7", "job " + i));

    deleteOrders(mqtt.cluster);
    restoreOrders(mqtt.cluster, "orders");

    assertThat(worker.takeAll().stream().distinct()).hasSize(5);
  }

  @Test
  void unacknowledgedMessagesComeAfterARestoreThoughAnotherSubscriptionHasQos2() {
    SimMqtt mqtt = withBackup();
    SimMqttClient deaf = truck(mqtt, 1).subscribe(1, "orders/7").subscribe(2, "other");
    IntStream.range(0, 3).forEach(i -> mqtt.publish("orders/7", "go " + i));
    deleteOrders(mqtt.cluster);
    deaf.hangUp();
    truck(mqtt, 2).leave();

    restoreOrders(mqtt.cluster, "orders");

    assertThat(truck(mqtt, 3).takeAll()).hasSize(3).isSorted();
  }

  @Test
  void aRestoreBringsAStreamThatCameAndWentWhileTheSessionWasAway() {
    SimMqtt mqtt = withBackup();
    deleteOrders(mqtt.cluster);
    truck(mqtt, 1).subscribe(1, "orders/7").leave();
    mqtt.publish("orders/7", "unseen");
    deleteOrders(mqtt.cluster);
    SimMqttClient visit = truck(mqtt, 2);
    mqtt.cluster.runFor(seconds(5));
    visit.leave();

    restoreOrders(mqtt.cluster, "orders");

    assertThat(truck(mqtt, 3).takeAll()).containsExactly("PUBLISH orders/7 unseen");
  }

  /** Its last partition gets both messages. */
  private static void makeAndDeleteOrders(SimMqtt mqtt, int partitions) {
    Simulation cluster = mqtt.cluster;
    cluster.withTopics(
        List.of(new Command.NewTopic("orders", partitions, 1, TopicSettings.DEFAULT)));
    long last = requireNonNull(cluster.metadata().topic("orders")).partitionIds().getLast();
    for (String key : List.of("7", "8")) {
      mqtt.produce(
          cluster.node(1), last, new SimpleRecord(key.getBytes(UTF_8), "m".getBytes(UTF_8)));
    }
    deleteOrders(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void aSubscriptionToADeletedStreamBringsNothingOldAndTakesNothingFromAnEarlierOne(
      int partitions) {
    SimMqtt mqtt = withBackup();
    deleteOrders(mqtt.cluster);
    truck(mqtt, 1).subscribe(1, "orders/7").leave();
    makeAndDeleteOrders(mqtt, partitions);
    truck(mqtt, 2).subscribe(1, "orders/8").leave();

    restoreOrders(mqtt.cluster, "orders");

    assertThat(truck(mqtt, 3).takeAll()).containsExactly("PUBLISH orders/7 m");
  }

  @Test
  void aSubscriptionBringsNothingOldFromALargeStreamThatWasNotTheLastToBeDeleted() {
    SimMqtt mqtt = withBackup();
    deleteOrders(mqtt.cluster);
    makeAndDeleteOrders(mqtt, 300);
    mqtt.cluster.withStream("other");
    Topic other = requireNonNull(mqtt.cluster.metadata().topic("other"));
    mqtt.cluster.submit(new Command.DeleteTopics(List.of(other.id())));
    mqtt.cluster.runFor(seconds(3));
    SimMqttClient truck = truck(mqtt, 2).subscribe(1, "+/7");

    restoreOrders(mqtt.cluster, "orders");

    assertThat(truck.takeAll()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders/7", "$share/g/orders/7"})
  void aSubscriptionToADeletedStreamBeginsAtItsRestoreHoweverTheMessagesAreDated(String filter) {
    SimMqtt mqtt = withBackup();
    long nowMillis = mqtt.cluster.wallMillis();
    byte[] key = "7".getBytes(UTF_8);
    mqtt.produce("orders", new SimpleRecord(nowMillis + 86_400_000, key, "old".getBytes(UTF_8)));
    deleteOrders(mqtt.cluster);
    truck(mqtt, 1).subscribe(1, filter).leave();
    restoreOrders(mqtt.cluster, "orders");
    mqtt.produce("orders", new SimpleRecord(nowMillis - 86_400_000, key, "new".getBytes(UTF_8)));
    mqtt.cluster.nodes().forEach(SimNode::restart);
    mqtt.cluster.runFor(seconds(12));

    assertThat(truck(mqtt, 2).takeAll()).containsExactly("PUBLISH orders/7 new");
  }

  @Test
  void aNewWorkerGetsARestoredStreamThatCameAndWentWhileTheOthersWereAway() {
    SimMqtt mqtt = withBackup();
    deleteOrders(mqtt.cluster);
    truck(mqtt, 1).subscribe(1, "$share/g/orders/7").leave();
    mqtt.publish("orders/7", "unseen");
    deleteOrders(mqtt.cluster);
    SimMqttClient visit = truck(mqtt, 2);
    mqtt.cluster.runFor(seconds(5));
    visit.leave();
    restoreOrders(mqtt.cluster, "orders");

    assertThat(mqtt.connect(3).subscribe(1, "$share/g/orders/7").takeAll())
        .containsExactly("PUBLISH orders/7 unseen");
  }

  /** A dead link swallows so many messages at QoS 2, and their stream is then deleted. */
  private static SimMqtt withSwallowed(int count) {
    return withSwallowed(count, mqtt -> truck(mqtt, 1));
  }

  private static SimMqtt withSwallowed(int count, Function<SimMqtt, SimMqttClient> connect) {
    SimMqtt mqtt = withBackup();
    mqtt.cluster.withStream("other");
    SimMqttClient deaf = connect.apply(mqtt).subscribe(2, "orders", "other");
    IntStream.range(0, count).forEach(i -> mqtt.cluster.publish("orders", "order " + i));
    deleteOrders(mqtt.cluster);
    deaf.hangUp();
    return mqtt;
  }

  @Test
  void exchangesThatHaveBegunAreFinishedFromADeletedStreamAndNoNewOneBegins() {
    SimMqtt mqtt = withSwallowed(30);

    var heldIds = new HashSet<>(List.of(1, 2, 3));
    SimMqttClient truck = truck(mqtt, 2);
    assertThat(truck.take(Integer.MAX_VALUE, heldIds)).hasSize(17).doesNotHaveDuplicates();
    assertThat(heldIds).isEmpty();
    restoreOrders(mqtt.cluster, "orders");

    assertThat(truck.takeAll()).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void anExchangeEndsOnceItsStreamIsErased() {
    SimMqtt mqtt = withSwallowed(1);
    mqtt.cluster.runFor(seconds(610));

    assertThat(truck(mqtt, 2).soon()).containsExactly("PUBREL 1");
  }

  @Test
  void aRestoreFromTheBucketBringsALaterSubscriptionNoOlderMessages() {
    SimMqtt mqtt = withBackup();
    Simulation cluster = mqtt.cluster;
    truck(mqtt, 1).subscribe(1, "orders/7").leave();
    mqtt.publish("orders/7", "unread");
    mqtt.publish("orders/8", "before its subscription");
    Topic orders = requireNonNull(cluster.metadata().topic("orders"));
    deleteOrders(cluster);
    cluster.runFor(seconds(30));
    cluster.node(3).disk().setCapacityBytes(0);
    cluster.await("the drop", () -> cluster.metadata().placement(orders.partitionId(0)) == null);
    cluster.node(3).disk().setCapacityBytes(1L << 40);
    cluster.runFor(seconds(15));
    truck(mqtt, 2).subscribe(1, "orders/8").leave();

    restoreOrders(cluster, "orders");
    mqtt.publish("orders/8", "new");

    assertThat(truck(mqtt, 3).takeAll())
        .containsExactly("PUBLISH orders/7 unread", "PUBLISH orders/8 new");
  }

  @Test
  void aDeletedStreamsRetainedMessagesAreNotSentUntilItIsRestored() {
    SimMqtt mqtt = withBackup();
    mqtt.retainAtQos2("orders/7", "kept");
    deleteOrders(mqtt.cluster);
    assertThat(mqtt.connect(2).subscribe(1, "#").takeAll()).isEmpty();

    restoreOrders(mqtt.cluster, "orders");

    assertThat(mqtt.connect(2).subscribe(1, "#").takeAll()).hasSize(1);
  }

  @Test
  void aWholeWindowAtQos2ComesThoughAnotherStreamNeedsAPlace() {
    assertAllComeOnce(20, mqtt -> truck(mqtt, 2));
  }

  @Test
  void aClientWithALargerWindowThanTheNodesLosesNoDeliveryToADeletion() {
    assertAllComeOnce(128, mqtt -> mqtt.resume(2, "truck", 0xffff));
  }

  @Test
  void aClientThatCannotStateItsWindowLosesNoDeliveryToADeletion() {
    assertAllComeOnce(20, mqtt -> mqtt.connect(2, Packets.resume(MQTT_3_1_1, "truck").build()));
  }

  @Test
  void whatAnEarlierConnectionLeftAtQos2CountsAgainstWhatABridgeHolds() {
    assertNeverHoldsOverTwenty(
        mqtt -> mqtt.connect(2, Packets.resume(MQTT_3_1_1, "truck").build()));
  }

  @Test
  void whatAnEarlierConnectionLeftAtQos2CountsAgainstTheReceiveMaximum() {
    assertNeverHoldsOverTwenty(mqtt -> truck(mqtt, 2));
  }

  private static void assertNeverHoldsOverTwenty(Function<SimMqtt, SimMqttClient> connect) {
    for (List<String> streams : List.of(List.of("orders", "other"), List.of("other", "orders"))) {
      SimMqtt mqtt = withBackup();
      mqtt.cluster.withStream("other");
      connect.apply(mqtt).subscribe(2, "orders", "other").hangUp();
      var held = new HashSet<String>();
      for (String stream : streams) {
        IntStream.range(0, 30).forEach(i -> mqtt.cluster.publish(stream, stream + i));
        SimMqttClient mute = connect.apply(mqtt);
        mute.soon().forEach(each -> held.add(each.replaceAll(".* (o[a-z]+\\d+).*", "$1")));
        mute.hangUp();
      }

      assertThat(held).hasSizeBetween(19, 20);
      assertThat(connect.apply(mqtt).takeAll()).hasSize(60).doesNotHaveDuplicates();
    }
  }

  private static void assertAllComeOnce(int count, Function<SimMqtt, SimMqttClient> connect) {
    SimMqtt mqtt = withSwallowed(count, connect);
    mqtt.publish("other", "m");
    SimMqttClient truck = connect.apply(mqtt);
    var all = new ArrayList<>(truck.takeAll());
    assertThat(all).contains("PUBLISH other m");
    restoreOrders(mqtt.cluster, "orders");

    all.addAll(truck.takeAll());
    assertThat(all).hasSize(count + 1).doesNotHaveDuplicates();
  }

  @Test
  void aBacklogInAFailingBucketHoldsUpNoRecentOne() {
    SimMqtt mqtt = withBackup();
    Simulation cluster = mqtt.cluster;
    var id = requireNonNull(cluster.metadata().topic("orders")).id();
    mqtt.resume(1, "old", 20).subscribe(1, "orders/old").leave();
    mqtt.publish("orders/old", "archived");
    String page = new BigInteger(400_000, new Random(1)).toString(32); // It does not compress.
    for (long localMillis : List.of(1_000L, 3_600_000L)) {
      cluster.submit(
          new Command.AlterSettings(
              id, List.of(SettingEdit.set(TopicSetting.LOCAL_RETENTION_MS, localMillis))));
      mqtt.connect(1, Packets.connect(MQTT_5, "truck").build()).leave();
      truck(mqtt, 1).subscribe(1, "orders/7").leave();
      IntStream.range(0, 60).forEach(_ -> mqtt.publish("orders/8", page));
      cluster.runFor(seconds(90));
    }
    mqtt.publish("orders/7", "recent");
    cluster.bucket().stall();
    mqtt.connect(1).subscribe(1, "orders/live");

    assertThat(mqtt.resume(1, "old", 20).soon()).isEmpty();
    assertThat(truck(mqtt, 1).soon()).containsExactly("PUBLISH orders/7 recent");
  }

  @Test
  void aRestoreBringsBackARetainedMessageThatAnInterimStreamReplaced() {
    SimMqtt mqtt = withBackup();
    Simulation cluster = mqtt.cluster;
    mqtt.retainAtQos2("orders/7", "real");
    deleteOrders(cluster);
    mqtt.retainAtQos2("orders/7", "interim");
    restoreOrders(cluster, "kept");
    assertThat(mqtt.connect(2).subscribe(0, "#").soon())
        .containsExactly("PUBLISH orders/7 interim");
    deleteOrders(cluster);
    cluster.nodes().forEach(SimNode::restart);
    cluster.runFor(seconds(10));
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("kept")).id())));
    cluster.runFor(seconds(3));

    cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "kept", "orders", reply));
    cluster.runFor(seconds(3));

    assertThat(mqtt.connect(2).subscribe(0, "#").soon()).containsExactly("PUBLISH orders/7 real");
  }
}
