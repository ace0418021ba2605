package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.RecoveryPlan.Obstacle;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Streams are created, moved, changed and deleted while the nodes stop one by one. The controller
 * is recovered from those that stopped first, and the rest return in any order. No disk is lost.
 */
@Tag("long")
class RandomHistoryTest {
  private final Map<String, List<String>> savedByStream = new TreeMap<>();
  private SplittableRandom random = new SplittableRandom(0);
  private final Simulation cluster = Simulation.ofNodes(7);
  private final Operator operator = new Operator(cluster);
  private int names;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everySavedMessageIsKeptOrSetAside(long seed) {
    random = new SplittableRandom(seed);
    cluster.runFor(seconds(5));
    changeSomething(8);
    List<SimNode> behind = cluster.nodes().subList(5 + random.nextInt(2), 7);
    behind.forEach(SimNode::crash);
    changeSomething(6);
    cluster.node(1 + random.nextInt(5)).crash();
    changeSomething(4);
    cluster.nodes().forEach(SimNode::crash);

    behind.forEach(SimNode::start);
    cluster.runFor(seconds(3));
    operator.recover(behind.getFirst(), random.nextBoolean() ? Scope.ALL : new Scope("none", null));
    for (SimNode node : shuffled(cluster.nodes().stream().filter(n -> !n.isRunning()).toList())) {
      node.start();
      cluster.runFor(millis(random.nextInt(random.nextBoolean() ? 200 : 3_000)));
      if (random.nextInt(4) == 0) {
        node.restart();
      }
    }
    recoverWhatIsLeft();
    operator.awaitWhole();

    var found = new HashSet<String>();
    cluster.nodes().forEach(node -> found.addAll(Operator.setAsideOn(node)));
    for (var saved : savedByStream.entrySet()) {
      if (cluster.metadata().topic(saved.getKey()) != null) {
        operator.save(saved.getKey(), "the end");
        found.addAll(cluster.readAll(saved.getKey()));
      }
      assertThat(found).containsAll(saved.getValue());
    }
  }

  private void recoverWhatIsLeft() {
    for (int attempt = 0; attempt < 20; attempt++) {
      cluster.runFor(seconds(5));
      if (operator.tryToPlan(cluster.node(7), Scope.ALL) instanceof Recoveries.Done(var plan)) {
        if (plan.partitions().isEmpty()
            && plan.skipped().stream().allMatch(each -> each.why() == Obstacle.HAS_MAJORITY)) {
          return;
        }
        operator.confirm(cluster.node(7), Scope.ALL, plan);
      }
    }
  }

  private void changeSomething(int times) {
    for (int i = 0; i < times; i++) {
      List<String> streams = List.copyOf(savedByStream.keySet());
      String name = streams.isEmpty() ? "" : streams.get(random.nextInt(streams.size()));
      Topic topic = cluster.metadata().topic(name);
      int kind = random.nextInt(6);
      if (topic == null || kind < 2) {
        String created = "s" + names++;
        var wanted = new NewTopic(created, 1, 3, TopicSettings.DEFAULT, List.of(threeNodes()));
        submit(new Command.CreateTopics(List.of(wanted)));
        savedByStream.put(created, new ArrayList<>());
      } else if (kind == 2) {
        savedByStream.remove(name);
        submit(new Command.DeleteTopics(List.of(topic.id())));
      } else if (kind == 3) {
        submit(new Command.AlterSettings(topic.id(), List.of(set(RETENTION_MS, 9_000_000 + i))));
      } else {
        var move = new Command.Reassignment(topic.partitionId(0), threeNodes());
        submit(new Command.Reassign(List.of(move)));
      }
      savedByStream.forEach(this::publish);
      cluster.runFor(millis(random.nextInt(1_000)));
    }
  }

  private void submit(Command command) {
    cluster.submit(shuffled(running()).getFirst(), command);
  }

  private void publish(String stream, List<String> saved) {
    SimNode leader =
        cluster.metadata().topic(stream) == null
            ? null
            : cluster.currentLeaderOf(cluster.partitionOf(stream));
    if (leader != null) {
      String text = "message " + names++;
      var publish = cluster.publish(leader, stream, text);
      if (cluster.runUntil(publish::isSaved, millis(100))) {
        saved.add(text);
      }
    }
  }

  private List<Integer> threeNodes() {
    return shuffled(running()).stream().limit(3).map(SimNode::id).toList();
  }

  private List<SimNode> running() {
    return cluster.nodes().stream().filter(SimNode::isRunning).toList();
  }

  private List<SimNode> shuffled(List<SimNode> nodes) {
    var copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }
}
