package dev.keelson.mqtt.listener;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.topic.TopicRule;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Devices go on while nodes are killed, paused and cut off, and lose power. Each run depends on its
 * seed alone. {@code -Dmqtt.seeds=N} runs more of them, from {@code -Dsim.seed} on.
 */
@Tag("long")
class MqttFaultsTest {
  private static final int FAULTS = 8;

  static LongStream seeds() {
    long first = Long.getLong("sim.seed", 1);
    return LongStream.range(first, first + Long.getLong("mqtt.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMessageIsStoredAndDeliveredInOrderAndOnceUnlessItIsPlainQos1(long seed) {
    Simulation cluster = clusterFor(seed).withStream("scans");
    var mqtt = new SimMqtt(cluster);
    List<SimTruck> trucks = subscribedTrucks(mqtt);
    trucks.forEach(truck -> truck.setCalm(false));
    inflictFaults(cluster, "scans");
    trucks.forEach(truck -> truck.setCalm(true));
    cluster.await("every answer", () -> trucks.stream().allMatch(SimTruck::isDone));

    List<String> stored = mqtt.values("scans");
    for (SimTruck truck : trucks) {
      Stream<String> own = stored.stream().filter(text -> text.startsWith(truck.name));
      assertThat(truck.published()).hasSizeGreaterThan(50);
      assertThat((truck.mode == SimTruck.Mode.QOS_1 ? own.distinct() : own).toList())
          .isEqualTo(truck.published());
    }
    mqtt.produce("scans", new SimpleRecord("all".getBytes(UTF_8), "end".getBytes(UTF_8)));
    cluster.await(
        "every delivery",
        () ->
            trucks.stream()
                .allMatch(
                    each -> !each.received.isEmpty() && each.received.getLast().equals("end")));
    assertEachGotAllInOrder(trucks);
  }

  /** The rules change in a rolling restart, and give the same topics another header. */
  @ParameterizedTest
  @MethodSource("seeds")
  void slowAndFastDevicesGetEachMessageInOrderThroughGrowthAndNewRules(long seed) {
    var scans = new Command.NewTopic("scans", 1 + (int) (seed / 2 % 2), 3, TopicSettings.DEFAULT);
    Simulation cluster = clusterFor(seed).withTopics(List.of(scans));
    var mqtt = new SimMqtt(cluster);
    var dice = new Dice(cluster.scheduler.newRandom());
    List<SimTruck> trucks = subscribedTrucks(mqtt);
    trucks.forEach(truck -> truck.setCalm(false));
    UUID id = requireNonNull(cluster.metadata().topic("scans")).id();

    for (int total : List.of(3, 4, 7, 9)) {
      trucks.forEach(truck -> truck.setSlow(dice.chance(0.3)));
      SimNode late = dice.pick(cluster.nodes());
      if (dice.chance(0.5)) {
        late.host().setLagNanos(dice.scaled(Nanos.millis(5), Nanos.millis(200)));
      } else {
        late.disk().freeze();
      }
      cluster.runFor(dice.scaled(Nanos.millis(5), Nanos.millis(300)));
      cluster.submit(cluster.node(late.id() % 3 + 1), new Command.AddPartitions(id, total));
      cluster.runFor(dice.scaled(Nanos.millis(50), Nanos.seconds(1)));
      cluster.network().heal();
      late.disk().thaw();
      if (total == 4) {
        var rules = new TopicMap(List.of(TopicRule.parse("scans/{key}/#=scans")));
        mqtt.settings = new MqttSettings(rules, 1);
        for (SimNode node : cluster.nodes()) {
          node.restart();
          cluster.runFor(Nanos.seconds(1));
        }
      }
    }
    trucks.forEach(truck -> truck.setCalm(true));
    trucks.forEach(truck -> truck.setSlow(false));
    cluster.await("every answer", () -> trucks.stream().allMatch(SimTruck::isDone));
    int published = trucks.stream().mapToInt(each -> each.published().size()).sum();
    for (int i = 0;
        i < 60 && trucks.stream().anyMatch(each -> Set.copyOf(each.received).size() < published);
        i++) {
      cluster.runFor(Nanos.seconds(1));
    }

    assertThat(requireNonNull(cluster.metadata().topic("scans")).partitions()).isEqualTo(9);
    assertThat(published).isGreaterThan(100);
    assertEachGotAllInOrder(trucks);
  }

  private static List<SimTruck> subscribedTrucks(SimMqtt mqtt) {
    var trucks = new ArrayList<SimTruck>();
    for (SimTruck.Mode mode : SimTruck.Mode.values()) {
      trucks.add(new SimTruck(mqtt, mode + "-a", mode, MqttVersion.MQTT_5));
      trucks.add(
          new SimTruck(
              mqtt,
              mode + "-b",
              mode,
              mode == SimTruck.Mode.NUMBERED ? MqttVersion.MQTT_5 : MqttVersion.MQTT_3_1_1));
    }

    mqtt.cluster.await("the subscriptions", () -> trucks.stream().allMatch(SimTruck::isSubscribed));
    return trucks;
  }

  private static void assertEachGotAllInOrder(List<SimTruck> trucks) {
    for (SimTruck subscriber : trucks) {
      for (SimTruck publisher : trucks) {
        Stream<String> own =
            subscriber.received.stream().filter(text -> text.startsWith(publisher.name));
        boolean isOnce =
            subscriber.mode == SimTruck.Mode.QOS_2 && publisher.mode == SimTruck.Mode.QOS_2;
        assertThat((isOnce ? own : own.distinct()).toList())
            .as("%s to %s", publisher.name, subscriber.name)
            .isEqualTo(publisher.published());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(longs = {9, 33, 112}) // A CONNECT waits for a pause, a cut, and an election.
  void everyDeviceIsRetainedAsItIsAndEachWillStandsBetweenItsConnections(long seed) {
    Simulation cluster = clusterFor(seed).withStream("status");
    var mqtt = new SimMqtt(cluster);
    List<SimBeacon> beacons =
        IntStream.range(10, 30).mapToObj(i -> new SimBeacon(mqtt, "status/" + i)).toList();

    inflictFaults(cluster, "status");
    beacons.forEach(each -> each.mood = SimBeacon.Mood.STAYING);
    cluster.runFor(Nanos.seconds(30));
    assertThat(beacons).allMatch(SimBeacon::isOnline);
    beacons.subList(0, 10).forEach(each -> each.mood = SimBeacon.Mood.DEAD);
    cluster.runFor(Nanos.seconds(5));

    List<String> stored = mqtt.values("status");
    for (SimBeacon beacon : beacons) {
      boolean isDead = beacon.mood == SimBeacon.Mood.DEAD;
      String truth = beacon.state(isDead ? "over" : "on");
      assertThat(stored.stream().filter(text -> text.startsWith(beacon.topic)).toList())
          .isSorted()
          .containsAll(beacon.acknowledged)
          .containsAll(beacon.wills.subList(0, beacon.wills.size() - 1))
          .endsWith(truth);
      assertThat(mqtt.connect(1).subscribe(0, beacon.topic).soon())
          .containsExactly("PUBLISH " + beacon.topic + " " + truth);
    }
  }

  private static Simulation clusterFor(long seed) {
    return Simulation.setup(seed % 2 == 0 ? 3 : 5).seed(seed).shards(1 + (int) (seed % 3)).start();
  }

  /** Half of them hit the stream's leader. */
  private static void inflictFaults(Simulation cluster, String stream) {
    var dice = new Dice(cluster.scheduler.newRandom());
    for (int fault = 0; fault < FAULTS; fault++) {
      cluster.runFor(dice.scaled(Nanos.millis(300), Nanos.seconds(3)));
      SimNode node = dice.chance(0.5) ? cluster.leaderOf(stream) : dice.pick(cluster.nodes());
      SimNode other = cluster.node(node.id() % cluster.nodes().size() + 1);
      List<Runnable> kinds =
          List.of(
              node::crash,
              node::cutPower,
              node::pause,
              () -> cluster.cutOff(List.of(node)),
              () -> node.cutFrom(other),
              () -> node.disk().freeze(),
              () -> cluster.nodes().forEach(SimNode::cutPower));
      dice.pick(kinds).run();
      cluster.runFor(dice.scaled(Nanos.millis(50), Nanos.seconds(14)));
      cluster.network().heal();
      node.disk().thaw();
      cluster.nodes().forEach(SimNode::start);
      node.resume();
    }
  }
}
