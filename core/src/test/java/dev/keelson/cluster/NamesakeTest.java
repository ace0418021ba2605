package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream is deleted and made again, under readers that know only its name. */
class NamesakeTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final Operator operator = new Operator(cluster);

  @Test
  void everyLeaderEpochOfADeletedStreamEndsAtTheStartOfItsNamesake() {
    var epochs = new ArrayList<Integer>();
    for (int life = 0; life < 3; life++) {
      epochs.add(leadership().epoch());
      SimNode leader = cluster.leaderOf("scans");
      leader.crash();
      cluster.runFor(seconds(3));
      epochs.add(leadership().epoch());
      leader.start();
      cluster.runFor(seconds(3));
      makeAgain();
      operator.save("scans", "first");

      var ends = new ArrayList<Long>();
      for (int epoch : epochs) {
        assertThat(leadership().epoch()).isGreaterThan(epoch);
        leadership().reader().endOfEpoch(epoch, end -> ends.add(requireNonNull(end).endOffset()));
      }
      assertThat(ends).hasSameSizeAs(epochs).containsOnly(0L);
    }
  }

  @Test
  void namesakeBeginsJustBeyondItsNamesEndAndLeadsOlderOffsetsThere() {
    for (int life = 1; life <= 3; life++) {
      operator.save("scans", "a");
      operator.save("scans", "b");

      makeAgain();
      cluster.runFor(seconds(1));

      assertThat(leadership().startOffset()).isEqualTo(3L * life);
      assertThat(leadership().endOffset()).isEqualTo(3L * life);
      assertThat(readAt("scans", 1)).isInstanceOf(ReadResult.Batches.class);
    }
  }

  @Test
  void namesakeNeverTellsOfAnEarlierOffsetThoughItsDisksAreSlow() {
    operator.save("scans", "a");
    operator.save("scans", "b");
    delete("scans");
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(20)));

    cluster.submit(
        new Command.CreateTopics(
            List.of(new Command.NewTopic("scans", 1, 3, TopicSettings.DEFAULT))));

    long partitionId = requireNonNull(cluster.metadata().topic("scans")).partitionId(0);
    var offsets = new ArrayList<Long>();
    for (int passed = 0; passed < 1_000; passed++) {
      for (SimNode node : cluster.nodes()) {
        LeaderHandle leadership = node.leadership(partitionId);
        if (leadership != null) {
          offsets.addAll(List.of(leadership.startOffset(), leadership.endOffset()));
        }
      }
      cluster.runFor(millis(1));
    }
    assertThat(offsets).containsOnly(3L);
  }

  @Test
  void nameThatWasNeverUsedBeginsAtZeroThoughItSharesAHash() {
    operator.save("scans", "old");
    makeAgain();
    String other =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "other-" + i)
            .filter(name -> Metadata.usedNameHash(name) == Metadata.usedNameHash("scans"))
            .findFirst()
            .orElseThrow();

    cluster.withStream(other);
    operator.save(other, "first");

    assertThat(operator.readByOffset(other)).containsOnlyKeys(0L);
  }

  @Test
  void namesakeBeginsBeyondAnEndThatOnlyADeadNodeKnew() {
    var alone = new Command.NewTopic("alone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(3)));
    cluster.withTopics(List.of(alone));
    operator.save("alone", "old");
    cluster.node(3).crash();
    cluster.runFor(seconds(10));
    delete("alone");
    cluster.submit(new Command.DeclareDead(3));

    cluster.withTopics(List.of(new Command.NewTopic("alone", 1, 1, TopicSettings.DEFAULT)));
    operator.save("alone", "new");

    assertThat(operator.readByOffset("alone").firstKey()).isPositive();
  }

  @Test
  void streamThatARecoveryHasLostLeavesNoOffsetToItsNamesake() {
    cluster.node(3).crash();
    cluster.runFor(seconds(10));
    var lost = new Command.NewTopic("lost", 1, 1, TopicSettings.DEFAULT);
    cluster.withTopics(List.of(lost));
    operator.save("lost", "old");
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    operator.recover(cluster.node(3));

    cluster.withTopics(List.of(lost));
    operator.save("lost", "new");

    assertThat(operator.readByOffset("lost").firstKey()).isPositive();
  }

  @Test
  void namesakeOfAnArchivedStreamBeginsJustBeyondItsNamesEnd() {
    Simulation archived = Simulation.setup(3).archive(true).start().withStream("scans");
    var itsOperator = new Operator(archived);
    itsOperator.save("scans", "old");
    archived.runFor(seconds(2)); // A follower that knows of no commit writes no final point.
    var id = requireNonNull(archived.metadata().topic("scans")).id();
    archived.bucket().stall();
    archived.submit(new Command.DeleteTopics(List.of(id)));
    archived.runFor(seconds(3));
    archived.bucket().heal();
    archived.runFor(seconds(3));

    archived.withStream("scans");
    itsOperator.save("scans", "new");

    assertThat(itsOperator.readByOffset("scans")).containsOnlyKeys(2L);
  }

  @Test
  void recoveredNamesakeStillLeadsOlderOffsetsToItsStart() {
    operator.save("scans", "old");
    makeAgain();
    operator.save("scans", "new");
    cluster.runFor(seconds(2));
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.runFor(seconds(5));

    operator.recover(cluster.node(3));
    cluster.node(1).start();
    cluster.node(2).start();
    operator.awaitWhole();

    assertThat(readAt("scans", 0)).isInstanceOf(ReadResult.Batches.class);
    assertThat(cluster.readAll("scans")).containsExactly("new");
  }

  @Test
  void restoredPointKeepsTheFirstOffset() {
    var cut = new RecoveryPoint.Cut(1_005, 250, 1_000_000_000);

    assertThat(RecoveryPoint.beginningAt(5, 100).restored(9, 7, true, cut).firstOffset())
        .isEqualTo(100);
  }

  @ParameterizedTest(name = "back before the deletion: {0}")
  @ValueSource(booleans = {true, false})
  void namesakeBeginsBeyondAnEndThatOnlyALostDiskKnew(boolean isBackFirst) {
    var alone = new Command.NewTopic("alone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(3)));
    cluster.withTopics(List.of(alone));
    operator.save("alone", "old");
    cluster.node(3).wipe();
    if (isBackFirst) {
      cluster.node(3).start();
    }
    cluster.runFor(seconds(20));
    delete("alone");
    cluster.node(3).start();
    cluster.runFor(seconds(10));

    cluster.withTopics(List.of(alone));
    operator.save("alone", "new");

    assertThat(operator.readByOffset("alone").firstKey()).as("the first offset").isPositive();
  }

  @Test
  void namesakeBeginsBeyondAnEndThatItsOnlyDiskHasForgotten() {
    var alone = new Command.NewTopic("alone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(3)));
    cluster.withTopics(List.of(alone));
    operator.save("alone", "kept");
    cluster.runFor(seconds(2));
    var image = cluster.node(3).disk().backup();
    operator.save("alone", "forgotten");
    cluster.runFor(seconds(5));
    cluster.node(3).restartOnSnapshot(image);
    cluster.runFor(seconds(20));

    delete("alone");
    cluster.withTopics(List.of(alone));
    operator.save("alone", "new");

    assertThat(operator.readByOffset("alone").firstKey()).isGreaterThan(1);
  }

  /** Returns the last offset of the stream that stood in for "lost". */
  private long mergeBesideAStandIn() {
    cluster.node(3).crash();
    cluster.runFor(seconds(10));
    var lost = new Command.NewTopic("lost", 1, 1, TopicSettings.DEFAULT);
    cluster.withTopics(List.of(lost));
    operator.save("lost", "old");
    cluster.runFor(seconds(2));
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    operator.recoverWithoutResuming(cluster.node(3), Scope.ALL);
    cluster.withTopics(List.of(lost));
    operator.save("lost", "stand-in");
    cluster.node(1).start();
    cluster.node(2).start();
    cluster.await("the merge", () -> cluster.metadata().topic("lost.displaced") != null);
    operator.awaitWhole();
    cluster.forgetName("lost");
    return operator.readByOffset("lost").lastKey();
  }

  @Test
  void readerOfAStandInGoesOnAfterTheLostStreamHasReturned() {
    long used = mergeBesideAStandIn();
    operator.save("lost", "new");

    assertThat(readAt("lost", used + 1))
        .as("the stand-in's reader")
        .isInstanceOf(ReadResult.Batches.class);
  }

  @Test
  void neitherOfTwoNamesakesLeavesAnOffsetToTheirName() {
    long used = mergeBesideAStandIn();
    delete("lost.displaced");
    delete("lost");

    cluster.withStream("lost");
    operator.save("lost", "new");

    assertThat(operator.readByOffset("lost").firstKey()).as("the first offset").isGreaterThan(used);
  }

  private ReadResult readAt(String stream, long offset) {
    var results = new ArrayList<ReadResult>();
    cluster
        .leaderOf("scans")
        .<ReadResult>request(
            (core, reply) ->
                core.partitions().read(cluster.partitionOf(stream), offset, 1_000, 0, reply),
            new ReadResult.Unavailable(),
            results::add);
    cluster.await("the read", () -> !results.isEmpty());
    return results.getFirst();
  }

  private void makeAgain() {
    delete("scans");
    cluster.withStream("scans");
  }

  private void delete(String stream) {
    var id = requireNonNull(cluster.metadata().topic(stream)).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(seconds(3));
  }

  private LeaderHandle leadership() {
    return requireNonNull(cluster.leaderOf("scans").leadership(cluster.partitionOf("scans")));
  }
}
