package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.partition.Outcome;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A Kafka client raises its epoch, and numbers its unanswered messages from 0 again. */
class RenumberedBatchTest {
  private static final long PRODUCER = 1_000;

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  @Test
  void noneOfSeveralSavedBatchesIsStoredAgain() {
    answer(send(0, 0, 1, "a", "b"));
    answer(send(0, 2, 1, "c"));

    assertThat(answer(send(1, 0, 1, "a", "b"))).isInstanceOf(Outcome.Used.class);
    assertThat(answer(send(2, 0, 1, "c"))).isInstanceOf(Outcome.Used.class);
    assertThat(answer(send(3, 0, 1, "d"))).isEqualTo(new Outcome.Saved(3));
  }

  @Test
  void restOfABatchWhoseFirstMessageTimedOutIsNotStoredAgainByTheNextLeader() {
    answer(send(0, 0, 1, "a", "b"));
    cluster.leaderOf("scans").crash();
    cluster.runFor(seconds(5));

    assertThat(answer(send(1, 0, 1, "b"))).isInstanceOf(Outcome.Used.class);
  }

  @Test
  void batchIsComparedWithAnOriginalThatHasYetToCommit() {
    List<Outcome> original = send(0, 0, 1, "a");

    assertThat(answer(send(1, 0, 1, "a"))).isInstanceOf(Outcome.Used.class);
    assertThat(answer(original)).isEqualTo(new Outcome.Saved(0));
  }

  @Test
  void equalContentOfAnotherTimeIsStoredAheadOfTheBatchBehindIt() {
    answer(send(0, 0, 1, "a"));

    List<Outcome> first = send(1, 0, 2, "a");
    List<Outcome> second = send(1, 1, 1, "a");

    assertThat(answer(first)).isEqualTo(new Outcome.Saved(1));
    assertThat(answer(second)).isEqualTo(new Outcome.Saved(2));
  }

  /** Java goes on with a new leader while the old one has yet to answer. */
  @Test
  @KnownBug(id = "N49", failsWith = "a renumbered retry")
  void batchIsNotStoredAgainThoughManyHaveFollowedIt() {
    answer(send(0, 0, 1, "a"));
    for (int sequence = 1; sequence <= 20; sequence++) {
      answer(send(0, sequence, 1, "b"));
    }

    assertThat(answer(send(1, 0, 1, "a")))
        .as("a renumbered retry")
        .isInstanceOf(Outcome.Used.class);
  }

  private List<Outcome> send(int epoch, int sequence, long timeMillis, String... texts) {
    SimpleRecord[] records =
        Stream.of(texts)
            .map(text -> new SimpleRecord(timeMillis, text.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) epoch, sequence, records)
            .buffer();
    long partitionId = cluster.partitionOf("scans");
    SimNode leader = cluster.leaderOf("scans");
    var outcomes = new ArrayList<Outcome>();
    leader.<Outcome>request(
        (core, reply) -> core.partitions().publish(partitionId, PRODUCER, batch, reply),
        new Outcome.Unknown(),
        outcomes::add);
    return outcomes;
  }

  private Outcome answer(List<Outcome> outcomes) {
    cluster.await("an answer", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
