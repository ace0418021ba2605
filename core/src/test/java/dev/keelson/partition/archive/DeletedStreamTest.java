package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.RestoreTest.put;
import static dev.keelson.partition.archive.RestoreTest.restored;
import static dev.keelson.partition.archive.RestoreTest.undelete;
import static dev.keelson.partition.archive.RestoreTest.unexpire;
import static dev.keelson.partition.archive.SoundBackupTest.atProductionPace;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream that is deleted by mistake comes back as it was at that moment. */
class DeletedStreamTest {
  private static void delete(TieredStream stream) {
    stream.cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
  }

  @ParameterizedTest
  @CsvSource({"delete,-2,0", "delete,100,0", "delete,-2,100", "compact,-2,0"})
  void itHasAllThatWasSavedSinceItsLastPoint(String policy, int localMillis, int afterSeconds) {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, localMillis);
    stream.set(TopicSetting.CLEANUP_POLICY, policy);
    put(stream, "first", "old");
    stream.cluster.runFor(seconds(50));
    IntStream.range(0, 100).forEach(i -> put(stream, "key" + i, "x".repeat(500)));
    stream.cluster.runFor(seconds(3));
    put(stream, "last", "new");
    delete(stream);
    stream.cluster.runFor(seconds(afterSeconds));

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.assertWhole();
    put(stream, "next", "newer");
    stream.cluster.runFor(seconds(60));
    assertThat(SoundBackupTest.isHealthy(stream.cluster)).isTrue();
    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void itsFollowersSaveItIfItsLeaderHasJustDied() {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(1);
    stream.cluster.runFor(seconds(50));
    stream.publish(10);
    stream.cluster.runFor(seconds(1));
    var leader = stream.leader();
    delete(stream);
    leader.crash();
    stream.cluster.runFor(seconds(10));
    leader.start();
    stream.cluster.runFor(seconds(10));

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.assertWhole();
  }

  @Test
  void itHasTheSettingsThatItWasGivenLast() {
    var stream = atProductionPace();
    stream.set(TopicSetting.RETENTION_MS, 100_000);
    stream.cluster.runFor(seconds(50));
    stream.set(TopicSetting.RETENTION_MS, -1);
    var settings = requireNonNull(stream.cluster.metadata().topic(NAME)).settings();
    delete(stream);

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    assertThat(requireNonNull(stream.cluster.metadata().topic(NAME)).settings())
        .isEqualTo(settings);
  }

  @ParameterizedTest
  @CsvSource({"0", "300"})
  void anEarlierNameBringsItBackAsItWasLast(int afterSeconds) {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    var id = stream.topicId();
    stream.publish(1);
    delete(stream);
    cluster.restore((restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, "u", reply));
    cluster.submit(new Command.AddPartitions(id, 2));
    var partitionIds = requireNonNull(cluster.metadata().topic(id)).partitionIds();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(seconds(afterSeconds));

    undelete(stream, NAME);

    assertThat(requireNonNull(cluster.metadata().topic(NAME)).partitionIds())
        .isEqualTo(partitionIds);
  }

  @Test
  void aTrimThatWasUndoneStaysUndone() {
    var stream = atProductionPace().withHistory(10);
    stream.cluster.trimBefore(stream.partitionId, 10);
    stream.cluster.runFor(seconds(100));
    unexpire(stream);
    delete(stream);

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.assertWhole();
  }

  @Test
  void aStreamThatNoSnapshotHadComesBack() {
    var stream = atProductionPace();
    stream.cluster.runFor(seconds(20));
    delete(stream);
    stream.cluster.withStream(NAME);
    stream.cluster.await("a message", stream.cluster.publish(NAME, "brief")::isSaved);
    delete(stream);

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    assertThat(stream.cluster.readAll(NAME)).containsExactly("brief");
  }

  @Test
  void aFailingBucketDoesNotKeepItsFilesForLong() {
    var stream = new TieredStream(3);
    stream.bucket.failures = 1;
    stream.publish(10);
    delete(stream);
    stream.cluster.runFor(seconds(5));

    assertThat(stream.cluster.nodes()).allMatch(node -> node.log(stream.partitionId) == null);
  }

  @Test
  void itIsForgottenAfterItsGraceThoughItsFirstPartitionWasEmpty() {
    var stream = new TieredStream(3);
    Simulation cluster = stream.cluster;
    cluster.submit(new Command.AddPartitions(stream.topicId(), 2));
    long second = requireNonNull(cluster.metadata().topic(NAME)).partitionId(1);
    cluster.runFor(seconds(2));
    SimProducer producer = cluster.producer(second).sendSteadily(10, 10);
    cluster.runFor(seconds(2));
    producer.stop();
    delete(stream);
    cluster.runFor(5 * stream.bucket.graceNanos);

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Refused.class);
  }

  @Test
  void jumpsOfTheClocksDoNotEndItsGrace() {
    var stream =
        new TieredStream(Simulation.setup(1).archive(bucket -> bucket.graceNanos = seconds(100)))
            .withHistory(10);
    delete(stream);
    for (int jump = 0; jump < 3; jump++) {
      stream.cluster.runFor(seconds(10));
      stream.cluster.node(1).pause(); // Its timers cannot tell this from a jump.
      stream.cluster.runFor(seconds(110));
      stream.cluster.node(1).resume();
    }
    stream.cluster.runFor(seconds(10));

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.assertWhole();
  }

  @Test
  void aRestoreThatCommitsAsTheGraceEndsKeepsItsSeed() {
    var stream = new TieredStream(3).withHistory(10);
    delete(stream);
    stream.cluster.runFor(seconds(1));
    stream.cluster.nodes().forEach(node -> node.disk().freeze());
    stream.cluster.world.every(
        millis(300),
        () -> {
          if (stream.bucket.objects.keySet().stream().noneMatch(key -> key.contains("/deleted/"))) {
            stream.cluster.after(
                millis(300), () -> stream.cluster.nodes().forEach(node -> node.disk().thaw()));
          }
        });

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.cluster.runFor(seconds(10));
    stream.assertWhole();
  }

  @Test
  void itsFollowersSaveEvenTheMessageWhoseCommitTheyHadNotHeardOf() {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.cluster.runFor(seconds(20));
    SimNode leader = stream.leader();
    SimProducer producer = stream.cluster.producer(NAME).sendSteadily(5_000, 10);
    stream.cluster.runFor(millis(100));
    stream.bucket.stall();
    leader.disk().freeze(); // So that it acts on the deletion last.
    delete(stream);
    stream.cluster.runFor(millis(500));
    producer.stop();
    long savedOffset = stream.cluster.history.of(stream.partitionId).answers.endOffset();
    leader.disk().thaw();
    leader.restart();
    stream.bucket.heal();
    stream.cluster.runFor(seconds(10));

    var done = (RestoreResult.Done) undelete(stream, NAME);

    assertThat(done.ends().getFirst().endOffset())
        .as("the last")
        .isGreaterThanOrEqualTo(savedOffset);
    assertThat(stream.cluster.readAll(NAME)).hasSize((int) done.ends().getFirst().endOffset());
  }

  @Test
  void aFinalPointThatAnEarlierRestoreMissedHidesNoLaterMessages() {
    var stream = RestoreTest.withLongGrace();
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    IntStream.range(0, 20).forEach(i -> RestoreTest.put(stream, "key" + i, "first life"));
    delete(stream);
    stream.cluster.runFor(seconds(2));
    var late = new TreeMap<>(stream.bucket.objects);
    late.keySet().removeIf(key -> !key.contains("/partitions/" + stream.partitionId + "/"));
    stream.bucket.objects.keySet().removeAll(late.keySet());
    undelete(stream, NAME);
    stream.bucket.objects.putAll(late);
    stream.texts.clear();
    stream.cluster.runFor(seconds(2));
    RestoreTest.put(stream, "key", "second life");
    delete(stream);
    stream.cluster.runFor(seconds(2));

    undelete(stream, NAME);

    assertThat(stream.cluster.readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 4"})
  void aDeposedLeadersUnsavedMessagesTakeNoOffsetsOfSavedOnes(boolean othersRestart, int restored) {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(2);
    stream.cluster.runFor(seconds(20));
    SimNode deposed = stream.leader();
    List<SimNode> others = List.copyOf(stream.cluster.followersOf(NAME));
    stream.bucket.failures = 1;
    stream.cluster.cutOff(List.of(deposed));
    IntStream.range(0, 3).forEach(i -> stream.cluster.publish(deposed, NAME, "unsaved " + i));
    stream.cluster.runFor(seconds(5));
    stream.publish(2);
    stream.cluster.submit(others.getFirst(), new Command.DeleteTopics(List.of(stream.topicId())));
    stream.cluster.runFor(seconds(2));
    if (othersRestart) {
      others.forEach(SimNode::restart); // They go on trying to save their messages.
      stream.cluster.runFor(seconds(5));
    } else {
      others.forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes()));
      stream.cluster.runFor(seconds(100)); // The others give up.
      others.forEach(node -> node.disk().setCapacityBytes(1L << 40));
    }
    stream.bucket.heal();
    stream.cluster.network().heal();
    stream.cluster.runFor(seconds(30));

    var done = (RestoreResult.Done) undelete(stream, NAME);

    assertThat(done.ends().getFirst().endOffset()).isEqualTo(restored);
    assertThat(stream.cluster.readAll(NAME)).isEqualTo(stream.texts.subList(0, restored));
  }

  @ParameterizedTest
  @CsvSource({"delete", "compact"})
  void itsReplicasSaveItThoughAllRestartBeforeTheirUploads(String policy) {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.set(TopicSetting.CLEANUP_POLICY, policy);
    put(stream, "first", "old");
    stream.cluster.runFor(seconds(50));
    stream.bucket.failures = 1;
    put(stream, "last", "new");
    delete(stream);
    stream.cluster.runFor(seconds(2));
    stream.cluster.nodes().forEach(SimNode::restart);
    stream.cluster.runFor(seconds(5));
    stream.bucket.heal();

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.assertWhole();
  }

  @Test
  void itHasItsLastMessagesThoughTheBucketFailedForMinutes() {
    var stream = atProductionPace();
    stream.cluster.runFor(seconds(20));
    stream.bucket.failures = 1;
    stream.publish(1);
    delete(stream);
    stream.cluster.runFor(seconds(120));
    stream.bucket.heal();

    undelete(stream, NAME);

    assertThat(stream.cluster.readAll(NAME)).as("all that was saved").isEqualTo(stream.texts);
  }

  @Test
  void itHasItsLastPartitionsThoughTheBucketFailedForMinutes() {
    TieredStream stream = grownAndDeletedInAnOutage();
    stream.cluster.runFor(seconds(600));

    assertBothPartitionsReturn(stream);
  }

  @Test
  @KnownBug(id = "UH1", failsWith = "the restored partitions")
  void itHasItsLastPartitionsThoughAllNodesRestartWhileTheBucketFails() {
    TieredStream stream = grownAndDeletedInAnOutage();
    for (SimNode node : stream.cluster.nodes()) {
      stream.cluster.runFor(seconds(30));
      node.restart();
    }

    assertBothPartitionsReturn(stream);
  }

  private static TieredStream grownAndDeletedInAnOutage() {
    var stream = atProductionPace();
    stream.cluster.runFor(seconds(50));
    stream.bucket.failures = 1;
    stream.publish(1);
    stream.cluster.submit(new Command.AddPartitions(stream.topicId(), 2));
    delete(stream);
    return stream;
  }

  private static void assertBothPartitionsReturn(TieredStream stream) {
    stream.bucket.heal();
    stream.cluster.runFor(seconds(60));
    undelete(stream, NAME);

    assertThat(requireNonNull(stream.cluster.metadata().topic(NAME)).partitionIds())
        .as("the restored partitions")
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void itsRestoreWaitsOnlyForAMajorityThatLacksTheBucket(int lacking, boolean isBackAtOnce) {
    var stream = awayFromTheController();
    Simulation cluster = stream.cluster;
    List<SimNode> nodes = List.of(cluster.node(5), cluster.node(6)).subList(0, lacking);
    var unmounted = new SimBucket(cluster.scheduler);
    unmounted.graceNanos = stream.bucket.graceNanos;
    for (SimNode node : nodes) {
      node.useBucket(unmounted);
      node.restart();
    }
    cluster.runFor(seconds(20));
    stream.publish(1);
    delete(stream);
    cluster.runFor(seconds(1));

    orderRestoreOnce(cluster.node(1), NAME, NAME);
    cluster.runFor(seconds(10));
    assertThat(cluster.metadata().topic(NAME) != null).isEqualTo(isBackAtOnce);

    for (SimNode node : nodes) {
      node.useBucket(stream.bucket);
      node.restart();
    }
    cluster.runFor(seconds(20));
    stream.assertWhole();
  }

  @Test
  void aFullDiskDoesNotWaitForAFailingBucket() {
    TieredStream stream = deletedFromFullDisks();

    assertThat(stream.cluster.nodes()).allMatch(node -> node.log(stream.partitionId) == null);
  }

  @Test
  @KnownBug(id = "TH5", failsWith = "all that was saved")
  void itHasItsLastMessagesThoughTheDisksWereFull() {
    TieredStream stream = deletedFromFullDisks();
    stream.cluster.nodes().forEach(node -> node.disk().setCapacityBytes(1L << 40));
    stream.bucket.heal();
    stream.cluster.runFor(seconds(60));

    undelete(stream, NAME);

    assertThat(stream.cluster.readAll(NAME)).as("all that was saved").isEqualTo(stream.texts);
  }

  private static TieredStream deletedFromFullDisks() {
    var stream = atProductionPace();
    stream.cluster.runFor(seconds(20));
    stream.bucket.failures = 1;
    stream.publish(1);
    delete(stream);
    stream.cluster.runFor(seconds(120));
    stream.cluster.nodes().forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes()));
    stream.cluster.runFor(seconds(20));
    return stream;
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void itIsNotRestoredWithoutTheNodesThatHaveItsLastMessagesUnlessTheyAreDead(boolean theyReturn) {
    var stream = awayFromTheController();
    Simulation cluster = stream.cluster;
    stream.bucket.failures = 1;
    stream.publish(1);
    delete(stream);
    cluster.runFor(seconds(2));
    List<SimNode> absent = List.of(cluster.node(5), cluster.node(6));
    absent.forEach(SimNode::crash);
    stream.bucket.heal();
    cluster.runFor(seconds(20));

    assertThat(undelete(stream, NAME))
        .isInstanceOfSatisfying(
            RestoreResult.Refused.class, refused -> assertThat(refused.reason()).contains("5, 6"));

    for (SimNode node : absent) {
      if (theyReturn) {
        node.start();
      } else {
        cluster.submit(
            new Command.PutValue(
                ValueFamily.DEAD_NODES.key(node.id()), ValueFamily.DEAD_NODES.encode(true), false));
      }
    }
    cluster.runFor(seconds(10));
    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    if (theyReturn) {
      stream.assertWhole();
    }
  }

  @Test
  void replicasThatRestartBeforeTheirFirstCheckpointStillKnowTheirVoters() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    cluster.runFor(seconds(20));
    stream.bucket.failures = 1;
    cluster.withStream("young");
    cluster.await("a message", cluster.publish("young", "brief")::isSaved);
    long partitionId = cluster.partitionOf("young");
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("young")).id())));
    cluster.runFor(millis(30));
    cluster.nodes().forEach(SimNode::restart);
    stream.bucket.heal();
    cluster.runFor(seconds(20));

    assertThat(stream.bucket.objects.keySet())
        .anyMatch(key -> key.contains("/" + partitionId + "/copy-"));
  }

  private static void orderRestoreOnce(SimNode node, String name, String newName) {
    node.<RestoreResult>request(
        (core, reply) -> core.restores().restoreDeleted(Actor.KEELSON, name, newName, reply),
        new RestoreResult.Refused("no answer"),
        _ -> {});
  }

  @Test
  void aRestoreThatNobodyAsksForAnyMoreIsGivenUp() {
    var stream = atProductionPace().withHistory(5);
    delete(stream);
    stream.cluster.runFor(seconds(20));
    stream.bucket.isFull = true;
    orderRestoreOnce(stream.cluster.node(1), NAME, NAME);
    stream.cluster.runFor(seconds(60));

    stream.bucket.isFull = false;
    stream.cluster.runFor(seconds(20));

    assertThat(stream.cluster.metadata().topic(NAME)).isNull();
  }

  @ParameterizedTest
  @CsvSource({NAME + "," + NAME, "other," + NAME, NAME + ",alias", "other,alias"})
  void aPlanFromBeforeItsLastLifeIsNotCarriedOut(String newName, String rivalsName) {
    var stream = RestoreTest.withLongGrace().withHistory(5);
    Simulation cluster = stream.cluster;
    var deletion = new Command.DeleteTopics(List.of(stream.topicId()));
    cluster.submit(deletion);
    if (!rivalsName.equals(NAME)) {
      cluster.restore(
          (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, rivalsName, reply));
      cluster.runFor(seconds(5));
      cluster.submit(deletion);
    }
    SimNode late = pausedAmidRestore(stream, newName);
    orderRestoreOnce(cluster.node(1), rivalsName, rivalsName);
    cluster.runFor(seconds(3));
    assertThat(cluster.metadata().topic(rivalsName)).isNotNull();
    cluster.await("a message", cluster.publish(rivalsName, "later")::isSaved);
    cluster.submit(cluster.node(1), deletion);

    late.resume();
    cluster.runFor(seconds(20));

    assertThat(cluster.metadata().topic(newName)).isNull();
  }

  @Test
  void aNamesakeThatIsMadeMeanwhileDoesNotHinderARestoreUnderAnotherName() {
    var stream = RestoreTest.withLongGrace().withHistory(5);
    Simulation cluster = stream.cluster;
    cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
    SimNode late = pausedAmidRestore(stream, "old");
    cluster.submit(
        cluster.node(1), new Command.CreateTopics(List.of(Command.NewTopic.named(NAME))));

    late.resume();
    cluster.runFor(seconds(20));

    assertThat(cluster.metadata().topic("old")).isNotNull();
  }

  /** A new node that has planned a restore, and is paused as it writes the seed. */
  private static SimNode pausedAmidRestore(TieredStream stream, String newName) {
    Simulation cluster = stream.cluster;
    SimNode late = cluster.addNode();
    cluster.runFor(seconds(5));
    stream.bucket.beforePut =
        key -> {
          if (key.contains("/seed-")) {
            throw new IllegalStateException("the bucket is out of reach");
          }
        };
    orderRestoreOnce(late, NAME, newName);
    cluster.runFor(seconds(1));
    stream.bucket.beforePut =
        key -> {
          if (key.contains("/seed-")) {
            late.pause();
            stream.bucket.beforePut = _ -> {};
          }
        };
    cluster.runFor(seconds(3));
    return late;
  }

  /** On nodes 5, 6 and 7. */
  private static TieredStream awayFromTheController() {
    var stream =
        new TieredStream(
            Simulation.setup(7)
                .archive(
                    bucket -> {
                      bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS;
                      bucket.graceNanos = seconds(3_600);
                    }));
    Simulation cluster = stream.cluster;
    cluster.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(stream.partitionId, List.of(5, 6, 7)))));
    cluster.runFor(seconds(30));
    return stream;
  }

  @Test
  void replicasThatStopWhileTheRestoreWaitsForThemCountAsDown() {
    var stream = awayFromTheController();
    Simulation cluster = stream.cluster;
    stream.bucket.isFull = true;
    stream.publish(1);
    delete(stream);
    cluster.after(
        seconds(5),
        () -> {
          IntStream.of(5, 6, 7).forEach(id -> cluster.node(id).crash());
          stream.bucket.isFull = false;
        });
    orderRestoreOnce(cluster.node(1), NAME, NAME);
    cluster.runFor(seconds(10));

    assertThat(cluster.metadata().topic(NAME)).isNull();
  }

  @Test
  void aReplicaThatFindsNoMajorityOfVotesKeepsItsLastMessages() {
    assertThat(new Operator(restoreAfterALoneVote()).readWithReturned(NAME))
        .containsExactly("saved");
  }

  @Test
  @KnownBug(id = "TV2", failsWith = "the stream itself")
  void aReplicaThatFindsNoMajorityOfVotesGetsItsLastMessagesIntoTheStream() {
    assertThat(restoreAfterALoneVote().readAll(NAME))
        .as("the stream itself")
        .containsExactly("saved");
  }

  private static Simulation restoreAfterALoneVote() {
    var stream = awayFromTheController();
    Simulation cluster = stream.cluster;
    SimNode leader = stream.leader();
    SimNode absent = cluster.followersOf(NAME).getFirst();
    absent.crash();
    cluster.runFor(seconds(1));
    stream.publish(null, cluster.wallMillis(), "saved");
    leader.crash();
    delete(stream);
    cluster.runFor(seconds(30));
    absent.start();
    cluster.submit(new Command.DeclareDead(leader.id()));
    cluster.runFor(seconds(30));

    undelete(stream, NAME);
    cluster.runFor(seconds(30));
    return cluster;
  }
}
