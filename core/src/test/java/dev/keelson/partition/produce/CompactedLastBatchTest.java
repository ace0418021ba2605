package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compaction removes a batch that somebody still relies on. */
class CompactedLastBatchTest {
  private static final TopicSettings EAGER =
      TopicSettings.DEFAULT.with(
          List.of(
              SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
              SettingEdit.set(TopicSetting.SEGMENT_MS, 100),
              SettingEdit.set(TopicSetting.DELETE_RETENTION_MS, 1_000),
              SettingEdit.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, 0)));

  private final Simulation cluster =
      Simulation.ofNodes(3).withTopics(List.of(new Command.NewTopic("table", 1, 3, EAGER)));
  private final Operator operator = new Operator(cluster);

  /** Connect's workers name a version of their settings by the last record that they have read. */
  @Test
  void thePartitionsLastRecordStaysThoughItIsATombstone() {
    operator.save("table", keyed("kept") + "value");
    operator.save("table", keyed("gone") + "value");
    operator.save("table", keyed("gone"));
    cluster.runFor(seconds(60));

    assertThat(operator.readByOffset("table").lastKey()).as("the last record").isEqualTo(2);
  }

  @Test
  @KnownBug(id = "K6", failsWith = "the table after the retry")
  void aRenumberedRetryDoesNotUndoALaterValue() {
    long sentMillis = cluster.wallMillis();
    send(0, 0, sentMillis, keyed("door") + "open");
    send(0, 1, sentMillis + 1, keyed("light") + "on");
    operator.save("table", keyed("door") + "shut");
    cluster.runFor(seconds(15));
    assertThat(cluster.readAll("table")).hasSize(2);

    send(1, 0, sentMillis, keyed("door") + "open");

    assertThat(cluster.readAll("table"))
        .as("the table after the retry")
        .doesNotContain(keyed("door") + "open");
  }

  private void send(int epoch, int sequence, long timeMillis, String text) {
    var numbers = new Publish.Sequence(7, epoch, sequence);
    var publish = new Publish(cluster, cluster.partitionOf("table"), numbers, 1);
    publish.timeMillis = timeMillis;
    publish.send(cluster.leaderOf("table"), List.of(text.getBytes(UTF_8)));
    cluster.await("an answer", publish::isAnswered);
  }
}
