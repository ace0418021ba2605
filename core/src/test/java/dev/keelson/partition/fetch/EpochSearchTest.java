package dev.keelson.partition.fetch;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.PartitionReader.EpochEnd;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Thirty epochs, of which every fourth has no message, and the replicas remember eight. */
class EpochSearchTest {
  private final Simulation cluster = Simulation.ofNodes(3);

  /** Of the epochs that have messages. */
  private final TreeMap<Integer, Long> ends = new TreeMap<>();

  @Test
  void forgottenEpochEndsWhereItDid() {
    electAndForget(TopicSettings.DEFAULT);

    for (int epoch = ends.firstKey(); epoch <= ends.lastKey(); epoch++) {
      var last = ends.floorEntry(epoch);
      assertThat(endOf(epoch)).isEqualTo(new EpochEnd(last.getKey(), last.getValue()));
    }
  }

  @Test
  void forgottenEpochEndsBetweenTheMessagesThatCompactionHasLeft() {
    electAndForget(
        TopicSettings.DEFAULT.with(
            List.of(
                set(CLEANUP_POLICY, "compact"),
                set(SEGMENT_MS, 100),
                set(MIN_CLEANABLE_DIRTY_RATIO, 0))));

    assertThat(cluster.readAll("parcels")).hasSizeLessThan(2 * ends.size());
    ends.forEach((epoch, end) -> assertThat(endOf(epoch)).isEqualTo(new EpochEnd(epoch, end)));
  }

  @Test
  void forgottenEpochThatHasBeenDeletedEndsAtTheStartOfTheLog() {
    electAndForget(TopicSettings.DEFAULT);
    long startOffset = ends.floorEntry(10).getValue();
    cluster.trimBefore(cluster.partitionOf("parcels"), startOffset);
    cluster.runFor(seconds(1));

    assertThat(endOf(2).endOffset()).isEqualTo(startOffset);
  }

  private void electAndForget(TopicSettings settings) {
    cluster.withTopics(List.of(new NewTopic("parcels", 1, 3, settings)));
    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < round % 4; i++) {
        String text = keyed(i == 0 ? round : 99) + "value";
        cluster.await("the publish", cluster.publish("parcels", text)::isSaved);
        ends.put(leadership().epoch(), leadership().endOffset());
      }
      replaceTheLeader();
    }
    cluster.runFor(seconds(30));
    cluster.nodes().forEach(node -> node.replicas().forgetOldEpochs());
    replaceTheLeader();
  }

  private void replaceTheLeader() {
    SimNode leader = cluster.leaderOf("parcels");
    leader.host().isolate();
    cluster.runFor(seconds(2));
    leader.host().rejoin();
    cluster.runFor(seconds(1));
  }

  private EpochEnd endOf(int epoch) {
    var answers = new ArrayList<@Nullable EpochEnd>();
    cluster
        .leaderOf("parcels")
        .loop()
        .execute(() -> leadership().reader().endOfEpoch(epoch, answers::add));
    cluster.await("an answer", () -> !answers.isEmpty());
    return requireNonNull(answers.getFirst());
  }

  private LeaderHandle leadership() {
    return requireNonNull(cluster.leaderOf("parcels").leadership(cluster.partitionOf("parcels")));
  }
}
