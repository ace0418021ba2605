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
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.archive.BucketWatch;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream that is deleted by mistake comes back as it was at that moment. */
class DeletedStreamTest {
  /** Deletes it, and has a full disk take its replicas, so that only the bucket has it. */
  static void drop(TieredStream stream) {
    UUID id = stream.topicId();
    SimNode node = stream.leader();
    delete(stream);
    node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 20));
    stream.cluster.await(
        "its replicas to go", () -> stream.cluster.metadata().topicEvenIfHidden(id) == null);
    node.disk().setCapacityBytes(1L << 40);
    stream.cluster.runFor(seconds(3));
  }

  static void delete(TieredStream stream) {
    stream.cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
  }

  @ParameterizedTest
  @CsvSource({
    "delete,-2,0,false",
    "delete,100,0,false",
    "delete,-2,100,false",
    "compact,-2,0,false",
    "delete,-2,0,true",
    "delete,100,100,true",
    "compact,-2,0,true"
  })
  void itHasAllThatWasSavedSinceItsLastPoint(
      String policy, int localMillis, int afterSeconds, boolean isDropped) {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, localMillis);
    stream.set(TopicSetting.CLEANUP_POLICY, policy);
    put(stream, "first", "old");
    stream.cluster.runFor(seconds(50));
    IntStream.range(0, 100).forEach(i -> put(stream, "key" + i, "x".repeat(500)));
    stream.cluster.runFor(seconds(3));
    put(stream, "last", "new");
    if (isDropped) {
      drop(stream);
    } else {
      delete(stream);
    }
    stream.cluster.runFor(seconds(afterSeconds));

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.assertWhole();
    put(stream, "next", "newer");
    stream.cluster.runFor(seconds(60));
    assertThat(SoundBackupTest.isHealthy(stream.cluster)).isTrue();
    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void itCanBeRestoredThoughTheClusterHadNeverReachedItsBucket(boolean isReachedMeanwhile) {
    Simulation cluster = withUnreachedBucket(600);
    cluster.publish(NAME, "kept");
    UUID id = requireNonNull(cluster.metadata().topic(NAME)).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.bucket().isFull = !isReachedMeanwhile;
    cluster.runFor(seconds(20));

    assertThat(
            cluster.restore(
                (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, NAME, reply)))
        .isInstanceOf(RestoreResult.Done.class);
    cluster.bucket().isFull = false;
    cluster.runFor(seconds(20));

    assertThat(restored(cluster).readAll(NAME)).containsExactly("kept");
  }

  @Test
  void itsGraceEndsThoughTheClusterNeverReachesItsBucket() {
    Simulation cluster = withUnreachedBucket(10);
    UUID id = requireNonNull(cluster.metadata().topic(NAME)).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    assertThat(cluster.metadata().topicEvenIfHidden(id)).isNotNull();

    cluster.runFor(seconds(15));

    assertThat(cluster.metadata().topicEvenIfHidden(id)).isNull();
  }

  private static Simulation withUnreachedBucket(int graceSeconds) {
    Simulation cluster =
        Simulation.setup(3)
            .archive(
                bucket -> {
                  bucket.isFull = true;
                  bucket.graceNanos = seconds(graceSeconds);
                })
            .archive(true)
            .start()
            .withStream(NAME);
    assertThat(BucketWatch.urlIn(cluster.metadata())).isNull();
    return cluster;
  }

  @Test
  void aFinalPointOfTheEarlierReleaseIsStillRead() {
    var stream = RestoreTest.withLongGrace().withHistory(5);
    drop(stream);
    String folder =
        "%016x/partitions/%d/".formatted(stream.cluster.metadata().clusterId(), stream.partitionId);
    var points = stream.bucket.objects.subMap(folder + "point-", folder + "point-none");
    String newest = points.firstKey();
    stream.bucket.objects.put(newest.replace("/point-", "/final-"), points.get(newest));
    points.clear();

    undelete(stream, NAME);

    stream.assertWhole();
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
  void onlyItsLastNameBringsItBack(int afterSeconds) {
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

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Refused.class);
    cluster.restore((restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "u", NAME, reply));

    assertThat(requireNonNull(cluster.metadata().topic(NAME)).partitionIds())
        .isEqualTo(partitionIds);
  }

  /**
   * With uploads off, the earlier one keeps its replicas when a full disk takes the later one's.
   */
  @Test
  @KnownBug(id = "HS1", failsWith = "the stream that is restored")
  void theLastOfItsNameIsRestoredThoughOnlyAnEarlierOneIsStillListed() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    UUID earlier = stream.topicId();
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    stream.publish(1);
    delete(stream);
    cluster.withStream(NAME);
    UUID later = stream.topicId();
    cluster.await("a message", cluster.publish(NAME, "later")::isSaved);
    drop(stream);
    assertThat(cluster.metadata().hiddenTopics()).map(Topic::id).containsExactly(earlier);

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);

    assertThat(stream.topicId()).as("the stream that is restored").isEqualTo(later);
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
    var stream =
        new TieredStream(Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(8)))
            .withHistory(10);
    drop(stream);
    stream.cluster.await(
        "its grace to be nearly over", () -> stream.cluster.nanos() % seconds(8) > seconds(6));
    stream.bucket.beforePut =
        key -> {
          if (key.contains("/seed-")) {
            stream.cluster.nodes().forEach(node -> node.disk().freeze());
          }
        };
    stream.cluster.world.every(
        millis(300),
        () -> {
          if (stream.bucket.objects.keySet().stream().noneMatch(key -> key.contains("/deleted/"))) {
            stream.cluster.after(
                millis(300), () -> stream.cluster.nodes().forEach(node -> node.disk().thaw()));
          }
        });

    undelete(stream, NAME);

    stream.cluster.runFor(seconds(20));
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

    undelete(stream, NAME);
    assertThat(stream.cluster.readAll(NAME)).hasSizeGreaterThanOrEqualTo((int) savedOffset);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aDeposedLeadersUnsavedMessagesTakeNoOffsetsOfSavedOnes(boolean othersRestart) {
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
      stream.cluster.runFor(seconds(100));
      others.forEach(node -> node.disk().setCapacityBytes(1L << 40));
    }
    stream.bucket.heal();
    stream.cluster.network().heal();
    stream.cluster.runFor(seconds(30));

    undelete(stream, NAME);
    assertThat(stream.cluster.readAll(NAME)).isEqualTo(stream.texts);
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

  @Test
  void erasingItFreesFullDisksThoughTheBucketFails() {
    TieredStream stream = deletedFromFullDisks();
    Topic hidden = List.copyOf(stream.cluster.metadata().hiddenTopics()).getFirst();

    stream.cluster.submit(new Command.EraseHidden(hidden.id(), hidden.hiddenAt()));
    stream.cluster.runFor(seconds(5));

    assertThat(stream.cluster.nodes()).allMatch(node -> node.log(stream.partitionId) == null);
  }

  @Test
  void fullDisksKeepWhatAFailingBucketLacks() {
    TieredStream stream = deletedFromFullDisks();
    stream.cluster.nodes().forEach(node -> node.disk().setCapacityBytes(1L << 40));
    stream.bucket.heal();
    stream.cluster.runFor(seconds(60));

    undelete(stream, NAME);

    stream.assertWhole();
  }

  @Test
  void itIsRestoredWhileMostOfItsReplicasAreDownAndIsWholeOnceTheyReturn() {
    var stream = awayFromTheController();
    Simulation cluster = stream.cluster;
    stream.bucket.failures = 1;
    stream.publish(1);
    delete(stream);
    List<SimNode> absent = List.of(cluster.node(5), cluster.node(6));
    absent.forEach(SimNode::crash);
    cluster.runFor(seconds(20));

    assertThat(undelete(stream, NAME)).isEqualTo(new RestoreResult.Done(true, null, List.of()));

    absent.forEach(SimNode::start);
    cluster.runFor(seconds(10));
    stream.publish(1);
    stream.assertWhole();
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

  private static void orderRestoreOnce(SimNode node, String name, String newName) {
    node.<RestoreResult>request(
        (core, reply) -> core.restores().restoreDeleted(Actor.KEELSON, name, newName, reply),
        new RestoreResult.Refused("no answer"),
        _ -> {});
  }

  @Test
  void aRestoreThatNobodyAsksForAnyMoreIsGivenUp() {
    var stream = atProductionPace().withHistory(5);
    drop(stream);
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
    drop(stream);
    SimNode late = pausedAmidRestore(stream, newName);

    orderRestoreOnce(cluster.node(1), NAME, rivalsName);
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
    drop(stream);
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
