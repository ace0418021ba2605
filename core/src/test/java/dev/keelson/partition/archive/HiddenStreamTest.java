package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.DeletedStreamTest.delete;
import static dev.keelson.partition.archive.RestoreTest.undelete;
import static dev.keelson.partition.archive.SoundBackupTest.atProductionPace;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.partition.OffsetJump;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With an archive, a deleted stream stays an ordinary Raft group that no client can reach. */
class HiddenStreamTest {
  private static final CommandResult DONE = new CommandResult.Decided(List.of(Verdict.DONE));
  private static final String ONLY_MESSAGE = SimBatches.keyed(1) + "unsaved";

  private static Topic hidden(Simulation cluster) {
    return List.copyOf(cluster.metadata().hiddenTopics()).getLast();
  }

  private static SimNode leaderOfHidden(TieredStream stream) {
    return stream.cluster.leaderOf(stream.partitionId);
  }

  @Test
  void itTakesNoMessageAndServesNoReadUntilItGoesOnAtItsOwnEnd() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    stream.publish(3);
    delete(stream);
    cluster.runFor(seconds(1));
    leaderOfHidden(stream).restart();
    cluster.runFor(seconds(5));

    var publish = new Publish(cluster, stream.partitionId, null, 1);
    publish.send(leaderOfHidden(stream), List.of(new byte[1]));
    cluster.await("an answer", publish::isAnswered);
    var reads = new ArrayList<ReadResult>();
    cluster.read(leaderOfHidden(stream), stream.partitionId, 0, 1, 0, reads::add);
    cluster.await("a read", () -> !reads.isEmpty());

    assertThat(publish.outcome()).isInstanceOf(Outcome.Refused.class);
    assertThat(reads).containsExactly(new ReadResult.Unavailable());
    assertThat(cluster.metadata().topics()).noneMatch(topic -> topic.name().equals(NAME));
    undelete(stream, NAME);
    assertThat(stream.publish(null, cluster.wallMillis(), "next")).isEqualTo(new Outcome.Saved(3));
  }

  @Test
  void aMoveThatIsDecidedTogetherWithItsDeletionIsRefused() {
    var stream = new TieredStream(4);
    stream.publish(3);
    stream.cluster.runFor(seconds(2));
    SimNode controller = stream.cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    var move = new Command.Reassignment(stream.partitionId, List.of(4, 3, 2));
    var results = new ArrayList<CommandResult>();

    // The first keeps the controller busy, so that the other two are decided in one delta.
    for (Command command :
        List.of(
            new Command.CreateTopics(
                List.of(new Command.NewTopic("other", 1, 3, TopicSettings.DEFAULT)), false),
            new Command.DeleteTopics(List.of(stream.topicId())),
            new Command.Reassign(List.of(move)))) {
      controller.<CommandResult>request(
          (core, reply) -> core.cluster().submit(Actor.KEELSON, command, reply),
          new CommandResult.Unknown(),
          results::add);
    }
    stream.cluster.await("the answers", () -> results.size() == 3);

    assertThat(results).contains(new CommandResult.Decided(List.of(Verdict.NOT_FOUND)));
  }

  @Test
  void nothingExpiresWhileItIsHidden() {
    var stream = atProductionPace();
    stream.set(TopicSetting.RETENTION_MS, 20_000);
    stream.publish(3);
    delete(stream);
    stream.cluster.runFor(seconds(200));

    assertThat(requireNonNull(leaderOfHidden(stream).leadership(stream.partitionId)).startOffset())
        .isZero();
  }

  @Test
  void afterANamesakeItGoesOnBeyondThatOnesOffsetsAndEpochs() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    stream.publish(3);
    delete(stream);
    cluster.forgetName(NAME);
    cluster.withStream(NAME);
    for (int i = 0; i < 10; i++) {
      cluster.await("a message", cluster.publish(NAME, "newer")::isSaved);
    }
    var namesake = requireNonNull(stream.leader().leadership(cluster.partitionOf(NAME)));
    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Refused.class);
    cluster.submit(new Command.DeleteTopics(List.of(stream.topicId()), true));

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    cluster.forgetName(NAME);
    cluster.runFor(seconds(2));

    var saved = (Outcome.Saved) stream.publish(null, cluster.wallMillis(), "next");
    assertThat(saved.offset()).isGreaterThan(namesake.endOffset());
    var described = new ArrayList<ReplicaManager.Description>();
    SimNode leader = stream.leader();
    leader.loop().execute(() -> leader.core().replicaManager().describeReplicas(described::add));
    cluster.await("a description", () -> !described.isEmpty());
    assertThat(described.getFirst().replicas())
        .flatMap(ReplicaStatus::jumps)
        .containsExactly(new OffsetJump(3, saved.offset()));
    assertThat(requireNonNull(stream.leader().leadership(stream.partitionId)).epoch())
        .isGreaterThan(namesake.epoch());
    stream.assertWhole();
  }

  @Test
  void aNamesakeBeginsBeyondItsEnd() {
    var stream = atProductionPace();
    stream.publish(3);
    delete(stream);
    stream.cluster.withStream(NAME);

    var publish = stream.cluster.publish(NAME, "newer");
    stream.cluster.await("a message", publish::isSaved);

    assertThat(publish.outcome()).isEqualTo(new Outcome.Saved(4));
  }

  @Test
  void anOrderForAnEarlierDeletionChangesNothing() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    delete(stream);
    Topic first = hidden(cluster);
    undelete(stream, NAME);
    delete(stream);

    cluster.submit(new Command.EraseHidden(first.id(), first.hiddenAt()));
    cluster.submit(new Command.RestoreHidden(first.id(), first.hiddenAt(), NAME));

    assertThat(cluster.metadata().hiddenTopics()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasingNeedsNoRoomAndNoBucketAndEmptiesTheBucketLater(boolean wasHidden) {
    var stream = atProductionPace().withHistory(10);
    Simulation cluster = stream.cluster;
    var id = stream.topicId();
    if (wasHidden) {
      delete(stream);
      cluster.runFor(seconds(5));
    }
    stream.bucket.failures = 1;
    cluster
        .nodes()
        .forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 20)));
    cluster.runFor(seconds(2));

    assertThat(
            cluster.submit(
                wasHidden
                    ? new Command.EraseHidden(id, hidden(cluster).hiddenAt())
                    : new Command.DeleteTopics(List.of(id), true)))
        .isEqualTo(DONE);
    cluster.runFor(seconds(2));
    assertThat(cluster.nodes()).allMatch(node -> node.log(stream.partitionId) == null);

    stream.bucket.heal();
    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Refused.class);
    cluster.runFor(seconds(30));
    assertThat(stream.bucket.objects.keySet())
        .noneMatch(key -> key.contains("/partitions/" + stream.partitionId + "/"))
        .noneMatch(key -> key.contains("/deleted/"));
    assertThat(ValueFamily.ERASED.names(cluster.metadata())).isEmpty();
    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneFullDiskDoesNotCostWhatTheBucketLacks(boolean bucketStalls) {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    cluster.runFor(seconds(20));
    if (bucketStalls) {
      stream.bucket.stall();
    } else {
      stream.bucket.failures = 1;
    }
    stream.publish(3);
    SimNode full = cluster.followersOf(NAME).getFirst();
    delete(stream);
    full.disk().setCapacityBytes(full.disk().usedBytes() + (1 << 20));
    cluster.runFor(seconds(200));
    assertThat(cluster.metadata().hiddenTopics()).hasSize(1);

    stream.bucket.heal();
    cluster.await("the disk to be freed", () -> full.log(stream.partitionId) == null);
    full.disk().setCapacityBytes(1L << 40);
    cluster.runFor(seconds(3));
    undelete(stream, NAME);

    stream.assertWhole();
  }

  @Test
  void itIsErasedWhenItsGraceEnds() {
    var stream = RestoreTest.withLongGrace().withHistory(10);
    delete(stream);
    stream.cluster.runFor(seconds(58));
    assertThat(stream.cluster.metadata().hiddenTopics()).hasSize(1);

    stream.cluster.runFor(seconds(6));

    assertThat(stream.cluster.nodes()).allMatch(node -> node.log(stream.partitionId) == null);
    assertThat(stream.keys()).isEmpty();
  }

  @Test
  void onlyAsManyOfTheOldestMakeRoomAsANewStreamNeeds() {
    Simulation cluster =
        Simulation.setup(3)
            .maxReplicas(_ -> 40)
            .archive(bucket -> bucket.graceNanos = seconds(600))
            .start();
    for (String name : List.of("older", "newer")) {
      assertThat(create(cluster, name, 15)).isEqualTo(DONE);
      cluster.await("a message", cluster.publish(name, "of " + name)::isSaved);
      cluster.submit(
          new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic(name)).id())));
    }

    assertThat(create(cluster, "huge", 100))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.NO_CAPACITY)));
    assertThat(cluster.metadata().hiddenTopics()).hasSize(2);
    assertThat(create(cluster, "live", 15)).isEqualTo(DONE);
    assertThat(cluster.metadata().hiddenTopics()).extracting(Topic::name).containsExactly("newer");

    cluster.runFor(seconds(2));
    cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "older", "older", reply));
    assertThat(cluster.readAll("older")).containsExactly("of older");
  }

  @Test
  void aNewStreamIsRefusedTheRoomOfOneThatTheBucketLacks() {
    Simulation cluster = withOlder();
    cluster.runFor(seconds(5));
    cluster.bucket().failures = 1;
    deleteOlder(cluster);

    assertThat(create(cluster, "live", 15))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.NO_CAPACITY)));

    cluster.bucket().heal();
    cluster.runFor(seconds(30));
    assertThat(create(cluster, "live", 15)).isEqualTo(DONE);
  }

  @Test
  void aNewStreamIsRefusedTheRoomOfOneWithUploadsOff() {
    Simulation cluster = withOlder(SettingEdit.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true));
    deleteOlder(cluster);

    assertOlderKeepsItsRoom(cluster);
  }

  @Test
  void aLeaderThatHasNoArchiveYetDropsNothing() {
    Simulation cluster = withOlder();
    cluster.runFor(seconds(5));
    cluster.nodes().forEach(node -> node.useBucket(null));
    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady();
    deleteOlder(cluster);

    assertOlderKeepsItsRoom(cluster);
  }

  /** A cluster in which the stream "older" takes most of the room for replicas. */
  private static Simulation withOlder(SettingEdit... settings) {
    Simulation cluster =
        Simulation.setup(3)
            .maxReplicas(_ -> 40)
            .archive(bucket -> bucket.graceNanos = seconds(600))
            .start();
    var older = new Command.NewTopic("older", 30, 3, TopicSettings.DEFAULT.with(List.of(settings)));
    assertThat(cluster.submit(new Command.CreateTopics(List.of(older)))).isEqualTo(DONE);
    return cluster;
  }

  private static void deleteOlder(Simulation cluster) {
    cluster.await("a message", cluster.publish("older", ONLY_MESSAGE)::isSaved);
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("older")).id())));
  }

  private static void assertOlderKeepsItsRoom(Simulation cluster) {
    assertThat(create(cluster, "live", 15))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.NO_CAPACITY)));

    Topic older = hidden(cluster);
    cluster.submit(new Command.RestoreHidden(older.id(), older.hiddenAt(), "older"));
    assertThat(cluster.readAll("older")).containsExactly(ONLY_MESSAGE);
  }

  @Test
  void fullDisksKeepAStreamWithUploadsOff() {
    var stream = atProductionPace();
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    stream.publish(3);
    delete(stream);

    Simulation cluster = stream.cluster;

    cluster.nodes().forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes()));
    cluster.runFor(seconds(120));
    cluster.nodes().forEach(node -> node.disk().setCapacityBytes(1L << 40));
    cluster.runFor(seconds(3));

    undelete(stream, NAME);
    stream.assertWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "compact"})
  void aPointIsNoEvidenceWithoutTheObjectsThatItNames(String policy) {
    Simulation cluster = withOlder(SettingEdit.set(TopicSetting.CLEANUP_POLICY, policy));
    deleteOlder(cluster);
    cluster.runFor(seconds(60));
    String folder = "/partitions/" + hidden(cluster).partitionId(0) + "/";
    cluster
        .bucket()
        .objects
        .keySet()
        .removeIf(key -> key.contains(folder) && !key.contains(Stamp.POINT));

    // It gets the room only if a replica mends the bucket.
    if (create(cluster, "live", 15).equals(DONE)) {
      UUID live = requireNonNull(cluster.metadata().topic("live")).id();
      cluster.submit(new Command.DeleteTopics(List.of(live), true));
    }

    cluster.runFor(seconds(2));
    cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "older", "older", reply));
    assertThat(cluster.readAll("older")).containsExactly(ONLY_MESSAGE);
  }

  private static CommandResult create(Simulation cluster, String name, int partitions) {
    return cluster.submit(
        new Command.CreateTopics(
            List.of(new Command.NewTopic(name, partitions, 3, TopicSettings.DEFAULT))));
  }

  @Test
  void aRestoredClusterKnowsItAsDeletedBesideItsNamesake() {
    var stream = atProductionPace();
    stream.publish(3);
    delete(stream);
    stream.cluster.withStream(NAME);
    stream.cluster.await("a message", stream.cluster.publish(NAME, "newer")::isSaved);
    stream.cluster.runFor(seconds(70));

    Simulation next = RestoreTest.restored(stream.cluster);
    assertThat(next.readAll(NAME)).containsExactly("newer");
    next.restore((restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, "old", reply));

    assertThat(next.readAll("old")).isEqualTo(stream.texts);
  }
}
