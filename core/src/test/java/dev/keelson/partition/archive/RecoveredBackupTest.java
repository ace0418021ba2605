package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.RestoreTest.put;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery gives up comes back from the bucket, and stays in the backup. */
class RecoveredBackupTest {
  private static final String RETURNED = NAME + ".returned";

  /** Node 3 misses what happens meanwhile, and then is the only node that keeps its disk. */
  private static Operator recoverAfter(Simulation cluster, Runnable meanwhile) {
    Operator operator = recoverOnceAfter(cluster, meanwhile);
    operator.awaitWhole();
    cluster.runFor(seconds(60));
    return operator;
  }

  private static Operator recoverOnceAfter(Simulation cluster, Runnable meanwhile) {
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    meanwhile.run();
    cluster.runFor(3 * cluster.bucket().intervalNanos);
    cluster.nodes().stream().filter(SimNode::isRunning).forEach(SimNode::wipe);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(3));
    return operator;
  }

  @Test
  void aCompactedStreamsMessagesComeBackFromItsCopies() {
    var stream = RestoreTest.compacted();
    put(stream, "kept", "old");

    Operator operator =
        recoverAfter(
            stream.cluster,
            () -> IntStream.range(0, 40).forEach(i -> put(stream, "key" + i, "x".repeat(500))));

    assertThat(operator.returnedOf(NAME)).isEqualTo(stream.texts.subList(1, 41));
  }

  @Test
  void whatWasDroppedDoesNotReturnAgainAfterADeletionIsUndone() {
    var stream = RestoreTest.withLongGrace();
    Simulation cluster = stream.cluster;
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(1);
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    stream.publish(3);
    var operator = new Operator(cluster);
    Runnable giveUpTwoAndBringThemBack =
        () -> {
          cluster.node(1).crash();
          cluster.node(2).crash();
          cluster.node(3).start();
          cluster.runFor(seconds(5));
          operator.recover(cluster.node(3));
          cluster.nodes().forEach(SimNode::start);
          operator.awaitWhole();
          cluster.runFor(seconds(60));
        };
    giveUpTwoAndBringThemBack.run();
    assertThat(operator.readWithReturned(NAME)).isEqualTo(stream.texts);
    Topic returned = ReturnedStreams.allIn(cluster.metadata()).getFirst();
    cluster.submit(new Command.DeleteTopics(List.of(returned.id())));
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic(NAME)).id())));
    cluster.runFor(seconds(3));
    RestoreTest.undelete(stream, NAME);
    cluster.runFor(seconds(5));

    giveUpTwoAndBringThemBack.run();

    assertThat(operator.readWithReturned(NAME)).isEqualTo(stream.texts.subList(0, 1));
  }

  @Test
  void whatAReturnedStreamLosesInARecoveryReturnsAgain() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    recoverAfter(
        stream.cluster,
        () -> {
          stream.publish(20);
          stream.cluster.runFor(seconds(2));
          stream.publish(1);
          stream.cluster.runFor(seconds(2));
          stream.bucket.hidden.add(stream.keys().getLast());
        });

    Operator operator =
        recoverAfter(
            stream.cluster,
            () -> {
              var givenUp = List.copyOf(stream.bucket.hidden);
              stream.bucket.hidden.clear();
              stream.cluster.runFor(seconds(10));
              // As if they had come from a disk that is lost now.
              givenUp.forEach(stream.bucket.objects::remove);
            });

    assertThat(operator.returnedOf(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void whatAReturnedStreamLosesBeforeItsUploadReturnsFromItsOriginsObjects() {
    var stream = SoundBackupTest.atProductionPace();
    Simulation cluster = stream.cluster;
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    Operator operator =
        recoverAfter(
            cluster,
            () -> {
              for (int objects = 0; objects < 2; objects++) {
                stream.publish(1);
                cluster.runFor(seconds(60));
              }
              stream.bucket.hidden.add(stream.keys().getLast());
            });
    long returned = cluster.partitionOf(RETURNED);
    cluster.submit(new Command.Reassign(List.of(new Command.Reassignment(returned, List.of(1)))));
    cluster.runFor(seconds(60));
    stream.bucket.hidden.clear();
    cluster.runFor(seconds(3));
    assertThat(operator.returnedOf(NAME)).isEqualTo(stream.texts);

    cluster.node(1).wipe();
    cluster.node(1).start();
    cluster.runFor(seconds(10));
    operator.recover(cluster.node(3));
    cluster.runFor(seconds(60));

    assertThat(operator.returnedOf(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aGivenUpObjectIsNotPassedOverWhileTheBucketIsUnmounted() {
    var stream = new TieredStream(3);
    Operator operator =
        recoverAfter(
            stream.cluster,
            () -> {
              stream.publish(1);
              stream.cluster.runFor(seconds(2));
              stream.bucket.hidden.addAll(stream.keys());
            });
    stream.cluster.history.of(stream.partitionId).mayLoseCommits = true;
    var mounted = new TreeMap<>(stream.bucket.objects);
    stream.bucket.objects.clear();
    stream.bucket.hidden.clear();
    stream.cluster.runFor(seconds(5));
    stream.bucket.objects.putAll(mounted);
    stream.cluster.runFor(seconds(10));

    assertThat(operator.returnedOf(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aStreamThatTheRecoveredControllerLacksComesBackFromTheBucket(int replicas) {
    Simulation cluster = RestoreTest.withLongGrace().cluster;

    Operator operator =
        recoverOnceAfter(
            cluster,
            () -> {
              cluster.withStream("orders", replicas);
              cluster.await("a message", cluster.publish("orders", "order 1")::isSaved);
            });
    cluster.runFor(seconds(5));

    assertThat(cluster.metadata().topic("orders")).isNotNull();
    operator.recover(cluster.node(3));
    cluster.runFor(seconds(30));
    assertThat(operator.returnedOf("orders")).containsExactly("order 1");
  }

  @Test
  void aRestoreThatARecoveryLacksIsMergedAndTheGraceWaitsMeanwhile() {
    var stream = RestoreTest.withLongGrace();
    Simulation cluster = stream.cluster;
    stream.publish(1);
    DeletedStreamTest.delete(stream);
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    stream.bucket.failures = 1;
    RestoreTest.undelete(stream, NAME);
    cluster.runFor(seconds(3));
    stream.publish(1);
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recoverWithoutResuming(cluster.node(3), Scope.ALL);
    cluster.runFor(seconds(200));
    assertThat(cluster.node(3).metadata().hiddenTopics()).hasSize(1);

    stream.bucket.heal();
    cluster.nodes().forEach(SimNode::start);
    operator.awaitWhole();
    cluster.runFor(seconds(60));

    assertThat(operator.readWithReturned(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aReturnedStreamKeepsNoMoreOnItsNodesThanItsOrigin() {
    var stream = new TieredStream(3);
    recoverAfter(stream.cluster, () -> stream.publish(300));

    long returned = stream.cluster.partitionOf(RETURNED);

    assertThat(requireNonNull(stream.cluster.leaderOf(RETURNED).log(returned)).sizeBytes())
        .isLessThan(30_000);
    assertThat(new Operator(stream.cluster).readWithReturned(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "compact"})
  void whatWasSavedBeforeADeletionComesBackIfARecoveryFollowsTheRestore(String policy) {
    var stream = RestoreTest.withLongGrace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.set(TopicSetting.CLEANUP_POLICY, policy);
    Operator operator =
        recoverAfter(
            stream.cluster,
            () -> {
              put(stream, "last", "saved");
              stream.cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
              stream.cluster.runFor(seconds(1));
              RestoreTest.undelete(stream, NAME);
              stream.bucket.failures = 1;
              stream.cluster.after(seconds(4), stream.bucket::heal);
            });

    assertThat(operator.readWithReturned(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest(name = "they hear of the recovery: {0}")
  @ValueSource(booleans = {true, false})
  void lostMessagesReturnThoughTheirStreamWasDeletedWhenTheirDisksCameBack(boolean hear) {
    var placed = new Command.NewTopic(NAME, 1, 3, TopicSettings.DEFAULT, List.of(List.of(4, 5, 3)));
    Simulation cluster =
        Simulation.setup(5)
            .archive(
                bucket -> {
                  bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS;
                  bucket.graceNanos = seconds(3_600);
                })
            .start()
            .withTopics(List.of(placed));
    cluster.publish(cluster.node(1), NAME, "kept");
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    cluster.publish(cluster.node(1), NAME, "lost");
    cluster.runFor(seconds(1));
    List<SimNode> givenUp = List.of(cluster.node(4), cluster.node(5));
    givenUp.forEach(SimNode::crash);
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(3));
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic(NAME)).id())));
    for (int i = 0; !hear && i < 200; i++) { // Then they catch up from a snapshot.
      cluster.submit(
          new Command.PutValue(
              "key", ByteBuffer.allocate(Command.MAX_VALUE_BYTES).putInt(0, i), false));
    }
    givenUp.forEach(SimNode::start);
    cluster.runFor(seconds(30));

    cluster.restore((restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, NAME, reply));
    cluster.runFor(seconds(60));

    assertThat(operator.readWithReturned(NAME)).containsExactly("kept", "lost");
  }

  @Test
  void aRestartedReplicaKeepsADeletedStreamAfterAnEarlierRecoveryOfTheController() {
    var stream = SoundBackupTest.atProductionPace();
    Simulation cluster = stream.cluster;
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, List.of(3)))));
    cluster.runFor(seconds(10));
    recoverAfter(cluster, () -> {});
    cluster.submit(PausedCleanup.RESUME);
    stream.bucket.failures = 1;
    stream.publish(2);
    cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
    cluster.runFor(seconds(2));
    cluster.node(3).restart();
    cluster.runFor(seconds(5));
    stream.bucket.heal();

    RestoreTest.undelete(stream, NAME);

    stream.assertWhole();
  }
}
