package dev.keelson.door;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Outcome;
import dev.keelson.record.Home;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two partitions are on nodes 3, 4 and 5, and a recovery gives up what only the last two had. */
class PublishAfterLossTest {
  private static final List<Integer> REPLICAS = List.of(4, 5, 3);

  private Simulation cluster;
  private KeyedStream stream;
  private Operator operator;
  private KeyedStream.Client device;

  PublishAfterLossTest() {
    beginWith(2, Simulation.ofNodes(5));
  }

  private void beginWith(int partitions) {
    beginWith(partitions, Simulation.ofNodes(5));
  }

  private void beginWith(int partitions, Simulation nodes) {
    var placed = Collections.nCopies(partitions, REPLICAS);
    var scans = new Command.NewTopic("scans", partitions, 3, TopicSettings.DEFAULT, placed);
    cluster = nodes.withTopics(List.of(scans));
    stream = new KeyedStream(cluster);
    operator = new Operator(cluster);
    device = stream.connect(1);
  }

  @Test
  void nodeThatSawNumbersSavedTellsOfTheGapOnceTheyAreLost() {
    device.publish(0, "truck=0");
    lose(() -> device.publish(1, "truck=1"));

    assertThat(device.publish(2, "truck=2")).isInstanceOf(Outcome.OutOfSequence.class);
  }

  @Test
  void lostMessageCanBeSentAgainThroughTheNodeThatClosedItsHome() {
    device.publish(0, "truck=0");
    lose(
        () -> {
          device.publish(1, "truck=1");
          moveTheKeyToANewPartition();
          device.publish(1, "truck=1");
        });

    assertThat(device.publish(1, "truck=1")).isInstanceOf(Outcome.Saved.class);
    assertThat(stream.readAll()).containsExactly("truck=0", "truck=1");
  }

  @Test
  void deviceThatRetriesAfterItsMessagesHaveReturnedHasEachInTheStreamOnce() {
    beginWith(1);
    device.publish(0, keyed(0, 2));
    lose(() -> IntStream.range(1, 10).forEach(i -> device.publish(2 * i, keyed(2 * i, 2))));
    bringBack();

    assertThat(device.publish(2, keyed(2, 18))).isInstanceOf(Outcome.Saved.class);
    assertThat(device.publish(5, "truck=other")).isEqualTo(new Outcome.Reused(5, 20));
    assertThat(device.publish(20, keyed(20, 1))).isInstanceOf(Outcome.Saved.class);
    assertThat(stream.readAll()).containsExactly(keyed(0, 21));
  }

  @ParameterizedTest(name = "from {0}, made below level 6: {1}")
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void lostMessagesThatAreSentAgainAfterAGrowthAreInTheStreamOnce(int partitions, boolean isOld) {
    beginWith(partitions);
    if (isOld) {
      Stories.unlinkProducerKeys(cluster, "scans");
    }
    lose(() -> device.publish(0, keyed(0, 20)));
    stream.growTo(3);
    assertThat(device.publish(0, keyed(0, 20))).isInstanceOf(Outcome.Saved.class);

    bringBack();

    assertThat(stream.readAll()).as("each message once").containsExactlyInAnyOrder(keyed(0, 20));
  }

  /** The gap is true, and a device that fills it has each message in the stream once. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void randomKeyedBatchesAreAllStoredOnceAfterALossAndTheirRetries(int seed) {
    var random = new SplittableRandom(seed);
    cluster.runFor(seconds(2)); // Until both partitions have a leader.
    int kept = random.nextInt(30);
    publishInRandomBatches(0, kept, random);
    if (random.nextBoolean()) {
      stream.growTo(3);
    }
    lose(() -> publishInRandomBatches(kept, 60, random));

    Object answer = device.publish(61, keyed(61, 1));
    assertThat(answer).isInstanceOf(Outcome.OutOfSequence.class);
    var gap = (Outcome.OutOfSequence) answer;
    assertThat(List.of(keyed(0, gap.expected()))).isSubsetOf(stream.readAll());
    publishInRandomBatches(gap.expected(), 60, random);
    bringBack();

    assertThat(stream.readAll()).containsExactlyInAnyOrder(keyed(0, 60));
  }

  private void publishInRandomBatches(int first, int end, SplittableRandom random) {
    for (int next = first; next < end; ) {
      int count = Math.min(end - next, 1 + random.nextInt(8));
      assertThat(device.publish(next, keyed(next, count)))
          .isInstanceOfAny(Outcome.Saved.class, Outcome.Duplicate.class);
      next += count;
    }
  }

  @Test
  void lostMessageWhoseKeyHasMovedCanBeSentAgainThoughALaterOneWasKept() {
    device.publish(0, "truck=0");
    lose(
        () -> {
          device.publish(1, "truck=1");
          moveTheKeyToANewPartition();
          device.publish(2, "truck=2");
        });

    assertThat(stream.connect(2).publish(2, "truck=other")).isEqualTo(new Outcome.Reused(2, 3));

    device.mayRenumber = true; // As at QoS 2, where a used number counts as stored.
    assertThat(device.publish(1, "truck=1")).isEqualTo(new Outcome.Reused(1, 3));
    device.mayRenumber = false;

    assertThat(stream.connect(2).publish(1, "truck=1")).isInstanceOf(Outcome.Saved.class);
    assertThat(device.publish(1, "truck=1")).isInstanceOf(Outcome.Duplicate.class);
    assertThat(stream.readAll()).containsExactly("truck=0", "truck=1", "truck=2");
  }

  /** The stream grows during the loss, and its new partitions keep what they got. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void deviceThatGoesOnIsToldOfItsLostNumbersAndResendsEachOnce(int seed) {
    var random = new SplittableRandom(seed);
    cluster.runFor(seconds(2));
    int kept = random.nextInt(20);
    publishInRandomBatches(0, kept, random);
    lose(
        () -> {
          publishInRandomBatches(kept, 40, random);
          moveTheKeyToANewPartition();
          publishInRandomBatches(40, 60, random);
          device.publish(60, "truck=60");
        });

    var gap = (Outcome.OutOfSequence) device.publish(61, keyed(61, 1));
    assertThat(List.of(keyed(0, gap.expected()))).isSubsetOf(stream.readAll());
    publishInRandomBatches(gap.expected(), 60, random);

    assertThat(stream.connect(2).publish(0, keyed(0, 60))).isInstanceOf(Outcome.Duplicate.class);
    assertThat(stream.connect(3).publish(61, "truck=61")).isInstanceOf(Outcome.Saved.class);
    assertThat(stream.readAll()).contains(keyed(0, 60)).hasSize(62);
  }

  private static String[] keyed(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> "parcel-" + i + "=" + i)
        .toArray(String[]::new);
  }

  private void bringBack() {
    cluster.nodes().forEach(SimNode::start);
    operator.awaitWhole();
    operator.awaitReturns();
  }

  private void moveTheKeyToANewPartition() {
    int total =
        IntStream.range(3, 20)
            .filter(count -> Home.of("truck".getBytes(UTF_8), count).partition() > 1)
            .findFirst()
            .orElseThrow();
    stream.growTo(total);
    cluster.runFor(seconds(3));
  }

  private void lose(Runnable publishes) {
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(2));
    publishes.run();
    cluster.runFor(seconds(3));
    cluster.node(4).crash();
    cluster.node(5).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    operator.recover(cluster.node(1));
    cluster.runFor(seconds(5));
  }
}
