package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Outcome;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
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
  void aRenumberedRetryDoesNotUndoALaterValue() {
    long sentMillis = cluster.wallMillis();
    send(0, 0, sentMillis, "door", "open");
    send(0, 1, sentMillis + 1, "light", "on");
    operator.save("table", keyed("door") + "shut");
    cluster.runFor(seconds(15));
    assertThat(cluster.readAll("table")).hasSize(2);

    send(1, 0, sentMillis, "door", "open");

    assertThat(cluster.readAll("table"))
        .as("the table after the retry")
        .doesNotContain(keyed("door") + "open");
  }

  @Test
  void aNewEpochMayRepeatAValueThatWasCompacted() {
    send(0, 0, cluster.wallMillis(), "door", "open");
    operator.save("table", keyed("door") + "shut");
    cluster.runFor(seconds(15));

    send(1, 0, cluster.wallMillis(), "door", "open");

    assertThat(cluster.readAll("table")).endsWith(keyed("door") + "open");
  }

  @Test
  void aProgramWithEarlierTimesIsNotRefusedForEver() {
    send(0, 0, 1, "door", "open");
    operator.save("table", keyed("door") + "shut");
    cluster.runFor(seconds(15));

    send(1, 0, 2, "door", "open");
    send(2, 0, 3, "door", "open");

    assertThat(cluster.readAll("table")).endsWith(keyed("door") + "open");
  }

  /** A simulated publish has a header of its own, so no two of those are equal. */
  private void send(int epoch, int sequence, long timeMillis, String key, String value) {
    var message =
        new SimpleRecord(timeMillis, key.getBytes(UTF_8), (keyed(key) + value).getBytes(UTF_8));
    ByteBuffer batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) epoch, sequence, message)
            .buffer();
    long partitionId = cluster.partitionOf("table");
    var outcomes = new ArrayList<Outcome>();
    cluster
        .leaderOf("table")
        .<Outcome>request(
            (core, reply) -> core.partitions().publish(partitionId, 1_000, batch, reply),
            new Outcome.Unknown(),
            outcomes::add);
    cluster.await("an answer", () -> !outcomes.isEmpty());
  }
}
