package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka client that may reuse its numbers retries a batch that the log no longer has. */
class RemovedOriginalTest {
  private static final long PRODUCER = 1_000;

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private Compression compression = Compression.NONE;

  /** kafkajs gives each attempt a new timestamp. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryIsADuplicateAndOtherContentIsNot(boolean restarts) {
    send(0, 1, "left");
    send(1, 2, "arrived");
    cluster.trimBefore(cluster.partitionOf("scans"), 2);
    cluster.runFor(seconds(60));
    if (restarts) {
      cluster.nodes().forEach(SimNode::restart);
      cluster.awaitReady().runFor(seconds(5));
    }

    assertThat(send(0, 3, "left")).as("an earlier batch").isEqualTo(new Outcome.Duplicate(0));
    assertThat(send(0, 3, "arrived")).isEqualTo(new Outcome.Used(2));
    assertThat(send(1, 3, "arrived")).isEqualTo(new Outcome.Duplicate(1));
    assertThat(send(1, 3, "other")).isEqualTo(new Outcome.Used(2));
  }

  @Test
  @KnownBug(id = "UG1", failsWith = "the answer to the retry")
  void retryOfACompressedBatchIsADuplicateToo() {
    compression = Compression.gzip().build();
    send(0, 1, "left");
    send(1, 2, "arrived");
    cluster.trimBefore(cluster.partitionOf("scans"), 2);
    cluster.runFor(seconds(60));

    assertThat(send(0, 3, "left"))
        .as("the answer to the retry")
        .isEqualTo(new Outcome.Duplicate(0));
  }

  private Outcome send(int sequence, long timeMillis, String text) {
    var message = new SimpleRecord(timeMillis, text.getBytes(UTF_8));
    ByteBuffer batch =
        MemoryRecords.withIdempotentRecords(compression, 7, (short) 0, sequence, message).buffer();
    long partitionId = cluster.partitionOf("scans");
    BatchSender sender = BatchSender.NOBODY.reusingNumbers();
    var outcomes = new ArrayList<Outcome>();
    cluster
        .leaderOf("scans")
        .<Outcome>request(
            (core, reply) -> core.partitions().publish(partitionId, PRODUCER, sender, batch, reply),
            new Outcome.Unknown(),
            outcomes::add);
    cluster.await("an answer", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
