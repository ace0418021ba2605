package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.partition.Outcome;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Where a producer may begin in a stream that was deleted and made again. */
class InheritedPositionsTest {
  private static final long KEY = 1_000;
  private static final long KAFKA_ID = 7;

  private final Simulation cluster = Simulation.ofNodes(5).withStream("scans");

  @Test
  void kafkaProducerGoesOnWhereItStoodEachTime() {
    for (int sequence = 0; sequence < 6; sequence++) {
      assertThat(send("scans", KAFKA_ID, sequence)).isEqualTo(new Outcome.Saved(2L * sequence));
      makeAgain();
    }
  }

  /** librdkafka would take the later batch's answer for the earlier one's too. */
  @Test
  void batchThatOvertakesItsPredecessorNeverBeginsAProducer() {
    send("scans", KAFKA_ID, 0);
    makeAgain();

    for (int resend = 0; resend < 40; resend++) {
      assertThat(send("scans", KAFKA_ID, 2)).isEqualTo(new Outcome.OutOfSequence(0));
    }
    assertThat(send("scans", KAFKA_ID, 1)).isEqualTo(new Outcome.Saved(2));
  }

  @Test
  void positionHoldsInNoStreamOfAnotherName() {
    send("scans", KAFKA_ID, 0);
    makeAgain();
    cluster.withStream("other");

    assertThat(send("other", KAFKA_ID, 1)).isEqualTo(new Outcome.OutOfSequence(0));
  }

  @Test
  void selfNamedProducerNumbersFromZeroAgain() {
    send("scans", KEY, 0);
    makeAgain();

    assertThat(send("scans", KEY, 1)).isEqualTo(new Outcome.OutOfSequence(0));
    assertThat(send("scans", KEY, 0)).isEqualTo(new Outcome.Saved(2));
  }

  private void makeAgain() {
    var topic = requireNonNull(cluster.metadata().topic("scans"));
    cluster.submit(new Command.DeleteTopics(List.of(topic.id())));
    cluster.runFor(seconds(1));
    cluster.withStream("scans");
  }

  private Outcome send(String stream, long producerId, int sequence) {
    long partitionId = cluster.partitionOf(stream);
    ByteBuffer batch =
        RecordBatches.buildIdempotent(producerId, sequence, new SimpleRecord(new byte[1]));
    var outcomes = new ArrayList<Outcome>();
    cluster
        .leaderOf(stream)
        .<Outcome>request(
            (core, reply) -> core.partitions().publish(partitionId, KEY, batch, reply),
            new Outcome.Unknown(),
            outcomes::add);
    cluster.await("an answer", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
