package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.mqtt.listener.Packets.reply;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Devices go on, or stay away, while an operator changes the cluster and their stream. The seeds
 * are those of {@link MqttFaultsTest}.
 */
@Tag("long")
class MqttOperationsTest {
  private static final int OPERATIONS = 6;

  @ParameterizedTest
  @MethodSource("dev.keelson.mqtt.listener.MqttFaultsTest#seeds")
  void everySessionGetsEveryMessageInOrder(long seed) {
    var run = new Run(seed);
    List<Runnable> operations =
        List.of(run::replaceANode, run::addPartitions, run::deleteAndRestore, run::recover);

    for (int i = 0; i < OPERATIONS; i++) {
      run.publishForAWhile();
      run.dice.pick(operations).run();
    }
    run.publishForAWhile();
    run.stopPublishing();
    run.offices.forEach(each -> each.setAway(false));
    run.cluster.runFor(seconds(60));

    Stream.concat(run.trucks.stream(), run.offices.stream()).forEach(run::assertAllHasComeTo);
  }

  private static final class Run {
    final Simulation cluster;
    final Dice dice;
    final List<SimTruck> trucks = new ArrayList<>();

    /** These only subscribe, and are often away. */
    final List<SimTruck> offices = new ArrayList<>();

    final List<SimNode> members;

    Run(long seed) {
      cluster =
          Simulation.setup(4)
              .seed(seed)
              .shards(1 + (int) (seed % 3))
              .archive(bucket -> bucket.graceNanos = seconds(600))
              .archive(true)
              .start()
              .withStream("scans");
      dice = new Dice(cluster.scheduler.newRandom());
      members = new ArrayList<>(cluster.nodes());
      var mqtt = new SimMqtt(cluster);
      for (SimTruck.Mode mode : SimTruck.Mode.values()) {
        trucks.add(new SimTruck(mqtt, mode + "-a", mode, MqttVersion.MQTT_5));
        trucks.add(new SimTruck(mqtt, mode + "-b", mode, MqttVersion.MQTT_5));
        offices.add(new SimTruck(mqtt, "office-" + mode, mode, MqttVersion.MQTT_3_1_1));
      }
      cluster.await(
          "the subscriptions",
          () -> Stream.concat(trucks.stream(), offices.stream()).allMatch(SimTruck::isSubscribed));
    }

    void publishForAWhile() {
      trucks.forEach(each -> each.setCalm(false));
      offices.forEach(each -> each.setAway(dice.chance(0.7)));
      cluster.runFor(dice.scaled(Nanos.millis(300), seconds(2)));
    }

    void stopPublishing() {
      trucks.forEach(each -> each.setCalm(true));
      cluster.await("every answer", () -> trucks.stream().allMatch(SimTruck::isDone));
    }

    void replaceANode() {
      SimNode leaving = dice.pick(members.subList(3, members.size()));
      members.add(cluster.addNode());
      members.remove(leaving);
      cluster.submit(new Command.DrainNode(leaving.id()));
      cluster.await("the drain", () -> cluster.metadata().partitionsOn(leaving.id()) == 0);
      cluster.submit(new Command.RemoveNode(leaving.id()));
      cluster.await("the removal", () -> cluster.metadata().node(leaving.id()) == null);
      cluster.runFor(seconds(1));
      leaving.crash();
    }

    void addPartitions() {
      cluster.submit(new Command.AddPartitions(stream().id(), stream().partitions() + 1));
    }

    /** A message would create the stream again, so none is published meanwhile. */
    void deleteAndRestore() {
      stopPublishing();
      cluster.runFor(seconds(20));
      for (long id : stream().partitionIds()) { // After a recovery, new partitions begin above 0.
        long firstOffset =
            requireNonNull(cluster.metadata().placement(id)).recovery().firstOffset();
        cluster.history.of(id).settings.trimAskedFor(firstOffset);
      }
      cluster.submit(new Command.DeleteTopics(List.of(stream().id())));
      cluster.runFor(seconds(1));
      offices.forEach(each -> each.setAway(dice.chance(0.5)));
      cluster.runFor(seconds(3));
      assertThat(
              cluster.restore(
                  (restores, reply) ->
                      restores.restoreDeleted(Actor.KEELSON, "scans", "scans", reply)))
          .isInstanceOf(RestoreResult.Done.class);
      cluster.runFor(seconds(1));
    }

    /** The survivor has caught up, so nothing that was saved is given up. */
    void recover() {
      stopPublishing();
      cluster.runFor(seconds(20));
      var lost = new ArrayList<>(cluster.replicasOf("scans"));
      SimNode survivor = dice.pick(lost);
      lost.remove(survivor);
      lost.forEach(SimNode::crash);
      cluster.runFor(seconds(10));
      new Operator(cluster).recover(survivor);
      lost.forEach(SimNode::start);
      cluster.runFor(seconds(20));
    }

    private Topic stream() {
      return requireNonNull(cluster.metadata().topic("scans"));
    }

    void assertAllHasComeTo(SimTruck subscriber) {
      for (SimTruck publisher : trucks) {
        Stream<String> own =
            subscriber.received.stream().filter(text -> text.startsWith(publisher.name));
        boolean isOnce =
            subscriber.mode == SimTruck.Mode.QOS_2 && publisher.mode == SimTruck.Mode.QOS_2;
        assertThat((isOnce ? own : own.distinct()).toList())
            .as("%s to %s", publisher.name, subscriber.name)
            .isNotEmpty()
            .containsExactlyElementsOf(publisher.published());
      }
    }
  }
}
