package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Time after time a few nodes run while all others are off, and are recovered by themselves. In the
 * end all meet, and the operator chooses among the rivals. No disk is lost.
 */
@Tag("long")
class RandomRivalsTest {
  private final List<String> saved = new ArrayList<>();
  private final List<String> deleted = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private final Simulation cluster = Simulation.ofNodes(6);
  private final Operator operator = new Operator(cluster);
  private int names;

  /** In seed 75, a replica copies a stretch that ends in a jump. */
  static LongStream seeds() {
    return LongStream.concat(LongStream.rangeClosed(1, 12), LongStream.of(75));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everySavedMessageIsKeptOrReturned(long seed) {
    random = new SplittableRandom(seed);
    cluster.history.mayHaveRivals = true;
    cluster.runFor(seconds(5));
    work(cluster.nodes(), 6);
    for (int round = 1 + random.nextInt(3); round > 0; round--) {
      for (SimNode node : shuffled(cluster.nodes())) {
        node.cutPower();
        cluster.runFor(millis(random.nextInt(30)));
      }
      List<SimNode> side = shuffled(cluster.nodes()).subList(0, 1 + random.nextInt(3));
      side.forEach(SimNode::start);
      recoverWhatIsLeft(side.getFirst());
      work(side, 4);
    }

    for (SimNode node : shuffled(cluster.nodes())) {
      node.start();
      cluster.runFor(millis(random.nextInt(random.nextBoolean() ? 200 : 3_000)));
    }
    recoverWhatIsLeft(shuffled(cluster.nodes()).getFirst());
    operator.awaitWhole();

    var found = new HashSet<String>();
    for (Topic topic : streamsIn(cluster.metadata())) {
      operator.save(topic.name(), "the end");
      List<String> read = operator.readWithReturned(topic.name());
      assertThat(read).allMatch(text -> text.equals("the end") || text.endsWith(topic.name()));
      found.addAll(read);
    }
    saved.removeIf(text -> found.contains(text) || deleted.stream().anyMatch(text::endsWith));
    assertThat(saved).as("what is lost").isEmpty();
  }

  private void recoverWhatIsLeft(SimNode via) {
    var overruling = new Scope(null, null, true);
    for (int attempt = 0, calm = 0; attempt < 20 && calm < 2; attempt++) {
      cluster.runFor(seconds(5));
      if (operator.tryToPlan(via, overruling) instanceof Recoveries.Done(var plan)) {
        calm = plan.partitions().isEmpty() ? calm + 1 : 0;
        operator.confirm(via, overruling, plan);
        if (calm == 0 && random.nextInt(3) == 0) {
          cluster.runFor(millis(random.nextInt(random.nextBoolean() ? 20 : 500)));
          SimNode node =
              shuffled(cluster.nodes().stream().filter(SimNode::isRunning).toList()).getFirst();
          node.cutPower();
          node.start();
        }
      }
    }
  }

  private void work(List<SimNode> side, int times) {
    for (int i = 0; i < times; i++) {
      SimNode via = shuffled(side).getFirst();
      List<Topic> topics = shuffled(streamsIn(via.metadata()));
      List<Integer> nodes = shuffled(side).stream().limit(3).map(SimNode::id).toList();
      int kind = random.nextInt(5);
      if (topics.isEmpty() || kind < 2) {
        var topic =
            new NewTopic("s" + names++, 1, nodes.size(), TopicSettings.DEFAULT, List.of(nodes));
        cluster.submit(via, new Command.CreateTopics(List.of(topic)));
      } else if (kind == 2) {
        var edit = set(RETENTION_MS, 9_000_000 + names++);
        cluster.submit(via, new Command.AlterSettings(topics.getFirst().id(), List.of(edit)));
      } else if (kind == 3) {
        deleted.add(topics.getFirst().name());
        cluster.submit(via, new Command.DeleteTopics(List.of(topics.getFirst().id())));
      } else {
        var move = new Command.Reassignment(topics.getFirst().partitionId(0), nodes);
        cluster.submit(via, new Command.Reassign(List.of(move)));
      }
      cluster.runFor(millis(random.nextInt(1_000)));
      streamsIn(via.metadata()).forEach(topic -> publish(via, topic));
    }
  }

  private static List<Topic> streamsIn(Metadata metadata) {
    return metadata.topics().stream().filter(topic -> !topic.settings().isReadOnly()).toList();
  }

  private void publish(SimNode via, Topic topic) {
    String text = "message " + names++ + " of " + topic.name();
    var publish = new Publish(cluster, topic.partitionId(0), null, 1);
    publish.send(via, List.of(text.getBytes(UTF_8)));
    if (cluster.runUntil(publish::isSaved, millis(100))) {
      saved.add(text);
    }
  }

  private <T> List<T> shuffled(List<T> all) {
    var copy = new ArrayList<>(all);
    Collections.shuffle(copy, random);
    return copy;
  }
}
