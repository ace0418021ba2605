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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  @ParameterizedTest
  @CsvSource({"20, 5, false", "300, 9, false", "300, 1, false", "20, 9, true"})
  void batchIsNotStoredAgainThoughManyHaveFollowedIt(
      int followers, long theirMillis, boolean restarts) {
    answer(send(0, 0, 1, "first"));
    answer(send(0, 1, 5, "a"));
    for (int sequence = 2; sequence < 2 + followers; sequence++) {
      answer(send(0, sequence, theirMillis, "b"));
    }
    if (restarts) {
      cluster.runFor(seconds(20));
      cluster.nodes().forEach(SimNode::restart);
      cluster.runFor(seconds(20));
    }

    assertThat(answer(send(1, 0, 5, "a")))
        .as("a renumbered retry")
        .isInstanceOf(Outcome.Used.class);
    assertThat(answer(send(2, 0, 5, "new"))).isEqualTo(new Outcome.Saved(2 + followers));
  }

  /** A program that gives events their own times may send earlier ones at any moment. */
  @ParameterizedTest
  @ValueSource(longs = {4, 6})
  void newMessageIsStoredThoughNotAllBeforeItCanBeCompared(long timeMillis) {
    int next = fill(0, 5);

    assertThat(answer(send(1, 0, timeMillis, "new"))).isEqualTo(new Outcome.Saved(next));
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 12})
  void batchIsNotStoredAgainThoughVeryMuchHasFollowedIt(long followersMillis) {
    int sequence = fill(0, 1);
    answer(send(0, sequence, 9, "a"));
    fill(sequence + 1, followersMillis);

    assertThat(answer(send(1, 0, 9, "a"))).isInstanceOf(Outcome.Used.class);
  }

  @Test
  @KnownBug(id = "N49", failsWith = "a renumbered retry")
  void batchIsNotStoredAgainThoughVeryMuchWithLaterTimesIsOnBothSidesOfIt() {
    int sequence = fill(0, 12);
    answer(send(0, sequence, 9, "a"));
    fill(sequence + 1, 12);

    assertThat(answer(send(1, 0, 9, "a")))
        .as("a renumbered retry")
        .isInstanceOf(Outcome.Used.class);
  }

  /** Sends more than a leader will read in one search, and returns the next sequence number. */
  private int fill(int firstSequence, long timeMillis) {
    int next = firstSequence + 110;
    for (int sequence = firstSequence; sequence < next; sequence++) {
      answer(send(0, sequence, timeMillis, "x".repeat(700_000)));
    }
    return next;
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
