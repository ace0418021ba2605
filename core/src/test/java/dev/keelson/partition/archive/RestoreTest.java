package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.Sealed;
import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters and streams come back from the bucket. */
class RestoreTest {
  static Simulation emptyNodesAfter(Simulation old) {
    return Simulation.setup(3).startInPlaceOf(old);
  }

  static Simulation restored(Simulation old) {
    Simulation cluster = emptyNodesAfter(old);
    assertThat(cluster.restore()).isInstanceOf(RestoreResult.Done.class);
    return cluster;
  }

  private static String folderOf(Simulation cluster) {
    return "%016x/".formatted(cluster.metadata().clusterId());
  }

  private static boolean needsBackup(Simulation cluster) {
    return cluster.nodes().stream()
        .anyMatch(node -> TieredStream.healthOf(node).neededBackup() != null);
  }

  private static String reasonOf(RestoreResult result) {
    assertThat(result).isInstanceOf(RestoreResult.Refused.class);
    return ((RestoreResult.Refused) result).reason();
  }

  static TieredStream withLongGrace() {
    return new TieredStream(Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(60)));
  }

  static RestoreResult undelete(TieredStream stream, String newName) {
    return stream.cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, newName, reply));
  }

  static RestoreResult unexpire(TieredStream stream) {
    Topic topic = requireNonNull(stream.cluster.metadata().topic(NAME));
    return stream.cluster.restore((restores, reply) -> restores.restoreExpired(topic, reply));
  }

  @Test
  void aRestoredClusterIsBehindUntilItsOwnFolderHasItsMetadata() {
    var stream = SoundBackupTest.atProductionPace();
    stream.cluster.runFor(seconds(20));
    Simulation next = restored(stream.cluster);

    next.await(
        "every node to be content with its backup",
        () ->
            next.nodes().stream()
                .map(TieredStream::healthOf)
                .allMatch(each -> each.problem() == null && each.neededBackup() == null));

    assertThat(next.bucket().objects.keySet())
        .anyMatch(key -> key.startsWith(folderOf(next) + "metadata/") && !key.contains("cut-"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "compact"})
  void theBucketIsAtMostAMinuteBehindThoughALeaderDiesJustBeforeItsUpload(String policy) {
    var stream =
        new TieredStream(
            Simulation.setup(3)
                .archive(bucket -> bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS));
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.set(TopicSetting.CLEANUP_POLICY, policy);
    var pointsAtNanos = new ArrayList<>(List.of(stream.cluster.nanos()));
    stream.bucket.beforePut =
        key -> {
          if (key.contains("/" + stream.partitionId + "/point-")) {
            pointsAtNanos.add(stream.cluster.nanos());
          }
        };
    stream.cluster.producer(NAME).sendSteadily(1, 10);
    stream.cluster.await("two points", () -> pointsAtNanos.size() == 3);
    stream.cluster.runFor(seconds(44));
    long savedOffset = stream.logOf(stream.leader()).endOffset() - 1;
    stream.leader().crash();
    stream.cluster.runFor(seconds(10));

    assertThat(pointsAtNanos).hasSizeGreaterThan(3);
    assertThat(IntStream.range(1, pointsAtNanos.size()))
        .allMatch(i -> pointsAtNanos.get(i) - pointsAtNanos.get(i - 1) < seconds(55));
    assertThat(restored(stream.cluster).readAll(NAME))
        .hasSizeGreaterThanOrEqualTo((int) savedOffset);
  }

  @Test
  void aRestoredClusterServesAtOnceAndKnowsItsProducers() {
    var stream = new TieredStream(3).withHistory(200);
    var sequence = new Publish.Sequence(7, 0, 0);
    stream.publish(sequence, 1_000, "numbered");
    stream.cluster.runFor(seconds(2));
    Simulation cluster = emptyNodesAfter(stream.cluster);
    cluster.bucket().latencyNanos = millis(100);

    var done = (RestoreResult.Done) cluster.restore();
    var retry = new Publish(cluster, stream.partitionId, sequence, 1);
    retry.isSelfNamed = true;
    retry.send(cluster.leaderOf(NAME), List.of("numbered".getBytes(UTF_8)));
    cluster.await("an answer", retry::isAnswered);

    assertThat(needsBackup(cluster)).isTrue();
    assertThat(cluster.metadata().version())
        .isGreaterThan(stream.cluster.metadata().version() + 1_000_000);
    assertThat(retry.outcome()).isInstanceOf(Outcome.Duplicate.class);
    assertThat(done.ends()).extracting(RestoreResult.End::endOffset).containsExactly(201L);
    assertThat(cluster.readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aClusterThatIsDestroyedWhileItCopiesIsRestoredFromBothFolders() {
    var stream = new TieredStream(3).withHistory(1_000);
    Simulation second = emptyNodesAfter(stream.cluster);
    second.bucket().latencyNanos = millis(150);
    second.restore();
    second.leaderOf(NAME);
    second.await("a new message", second.publish(NAME, "new")::isSaved);
    stream.texts.add("new");
    second.runFor(millis(2_500));
    assertThat(needsBackup(second)).isTrue();

    Simulation third = restored(second);
    third.leaderOf(NAME);
    third.runFor(seconds(1));
    third.await("the copying to end", () -> !needsBackup(third));
    third.bucket().objects.keySet().removeIf(key -> !key.startsWith(folderOf(third)));

    assertThat(third.readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aMissingObjectKeepsTheClusterDegradedButTheOthersAreCopied() {
    var stream = new TieredStream(3).withHistory(100);
    Simulation cluster = emptyNodesAfter(stream.cluster);
    cluster.bucket().hidden.add(stream.keys().get(1));
    cluster.restore();
    cluster.runFor(seconds(5));

    assertThat(needsBackup(cluster)).isTrue();
    assertThat(TieredStream.healthOf(cluster.leaderOf(NAME)).damage()).contains("missing");
    assertThat(cluster.bucket().objects)
        .containsKey(stream.keys().getLast().replace(folderOf(stream.cluster), folderOf(cluster)));
    cluster.bucket().hidden.clear();
    cluster.await("the copying to end", () -> !needsBackup(cluster));
  }

  @Test
  void theCopyingEndsThoughWhatIsLeftHasExpiredAndBeenCollected() {
    var stream = new TieredStream(3).withHistory(100);
    Simulation cluster = emptyNodesAfter(stream.cluster);
    cluster.bucket().hidden.addAll(stream.keys());
    cluster.restore();
    cluster.leaderOf(NAME);
    for (int n = 0; n < 60; n++) {
      Publish publish = cluster.publish(NAME, "new");
      cluster.await("a new message", publish::isSaved);
      cluster.runFor(seconds(2));
      cluster.trimBefore(
          stream.partitionId, ((Outcome.Saved) requireNonNull(publish.outcome())).offset());
    }

    cluster.bucket().hidden.clear();

    cluster.await("the copying to end", () -> !needsBackup(cluster));
    cluster.bucket().objects.keySet().removeIf(key -> !key.startsWith(folderOf(cluster)));
    assertThat(restored(cluster).readAll(NAME)).contains("new");
  }

  @Test
  void aDamagedPointStopsTheRestoreUntilTheOperatorDeletesIt() {
    var stream = new TieredStream(3).withHistory(100);
    Simulation cluster = emptyNodesAfter(stream.cluster);
    String newest =
        cluster
            .bucket()
            .objects
            .ceilingKey(folderOf(stream.cluster) + "partitions/" + stream.partitionId + "/point-");
    requireNonNull(cluster.bucket().objects.get(newest))[9] ^= 1;
    BooleanSupplier isConfirmed = cluster.node(1).core().cluster().confirmMetadata();

    assertThat(((RestoreResult.Running) cluster.restore()).obstacle())
        .contains(newest + " is damaged");

    assertThat(cluster.submit(new Command.CreateTopics(List.of(Command.NewTopic.named(NAME)))))
        .isEqualTo(new CommandResult.Unavailable());
    assertThat(isConfirmed.getAsBoolean()).isFalse();

    cluster.bucket().objects.remove(newest);
    assertThat(cluster.restore()).isInstanceOf(RestoreResult.Done.class);
    List<String> read = cluster.readAll(NAME);
    assertThat(read).isNotEmpty().isEqualTo(stream.texts.subList(0, read.size()));
  }

  @Test
  void aRetentionThatWasCutJustBeforeTheDisasterCanBeUndoneAfterTheRestore() {
    var stream = withLongGrace().withHistory(100);
    stream.set(TopicSetting.RETENTION_MS, 1);
    stream.cluster.await("all to expire", () -> stream.startOffset() == 100);
    stream.cluster.runFor(seconds(2));
    Simulation cluster = restored(stream.cluster);
    cluster.runFor(seconds(3));
    assertThat(needsBackup(cluster)).isFalse();

    var mended = List.of(SettingEdit.set(TopicSetting.RETENTION_MS, -1));
    cluster.submit(new Command.AlterSettings(stream.topicId(), mended));
    Topic topic = requireNonNull(cluster.metadata().topic(NAME));
    cluster.restore((restores, reply) -> restores.restoreExpired(topic, reply));

    assertThat(cluster.readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void theTimeBetweenADisasterAndItsRestoreAgesNoMessage() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.RETENTION_MS, 30_000);
    stream.withHistory(100).cluster.nodes().forEach(SimNode::crash);
    stream.cluster.runFor(seconds(600));

    Simulation cluster = restored(stream.cluster);
    cluster.runFor(seconds(15));

    assertThat(cluster.readAll(NAME)).isEqualTo(stream.texts);
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll(NAME)).isEmpty();
  }

  @Test
  void partitionsThatAreNewerThanTheMetadatasBackupAreAddedAgain() {
    var stream = new TieredStream(3).withHistory(10);
    String metadata = folderOf(stream.cluster) + "metadata/";
    var before = new TreeMap<>(stream.bucket.objects.subMap(metadata, metadata + "~"));
    stream.cluster.submit(new Command.AddPartitions(stream.topicId(), 3));
    var spread = new Publish(stream.cluster, stream.partitionId, new Publish.Sequence(7, 0, 0), 1);
    spread.isSelfNamed = true;
    spread.sender = new BatchSender(0, false, 3, 0);
    spread.send(stream.leader(), List.of(new byte[1]));
    stream.cluster.await("the publish", spread::isSaved);
    stream.cluster.runFor(seconds(2));
    stream.bucket.objects.subMap(metadata, metadata + "~").clear();
    stream.bucket.objects.putAll(before);

    assertThat(requireNonNull(restored(stream.cluster).metadata().topic(NAME)).partitions())
        .isEqualTo(3);
  }

  @Test
  void aTrimmedPartitionWithACopyAndNoPointYetDoesNotStopTheRestore() {
    var stream = compacted();
    stream.cluster.runFor(seconds(3));
    String folder = "/" + stream.partitionId + "/";
    refusePuts(stream.bucket, folder);
    IntStream.range(0, 3).forEach(i -> put(stream, "key" + i, "x"));
    stream.cluster.trimBefore(stream.partitionId, 1);
    stream.cluster.runFor(seconds(1));
    stream.leader().crash(); // Its successor begins a chain at the new start.
    refusePuts(stream.bucket, folder + "point-f");
    stream.cluster.await(
        "a copy",
        () ->
            stream.bucket.objects.keySet().stream()
                .anyMatch(key -> key.contains(folder + "copy-")));

    assertThat(emptyNodesAfter(stream.cluster).restore()).isInstanceOf(RestoreResult.Done.class);
  }

  @Test
  void aRecoveryLeavesAloneAPartitionThatIsStillBeingDownloaded() {
    var stream = compacted();
    put(stream, "key", "kept");
    stream.cluster.runFor(seconds(5));
    List<String> saved = stream.cluster.readAll(NAME);
    Simulation cluster = emptyNodesAfter(stream.cluster);
    var operator = new Operator(cluster);
    cluster.bucket().latencyNanos = millis(100);
    cluster.restore();
    cluster.bucket().objects.keySet().stream()
        .filter(key -> key.contains("/" + stream.partitionId + "/copy-"))
        .forEach(cluster.bucket().hidden::add);
    cluster.runFor(seconds(10));

    assertThat(operator.recover(cluster.node(1)).skipped())
        .contains(new RecoveryPlan.Skipped(NAME, 0, RecoveryPlan.Obstacle.DOWNLOADING));
    assertThat(operator.tryToPlan(cluster.node(1), new Recoveries.Scope(NAME, 0)))
        .as("the plan of an operator who names the partition")
        .isInstanceOfSatisfying(
            Recoveries.Done.class, done -> assertThat(done.plan().partitions()).hasSize(1));

    cluster.bucket().hidden.clear();
    assertThat(cluster.readAll(NAME)).isEqualTo(saved);
  }

  static void refusePuts(SimBucket bucket, String partOfKey) {
    bucket.beforePut =
        key -> {
          if (key.contains(partOfKey)) {
            throw new UncheckedIOException(new IOException("refused"));
          }
        };
  }

  @Test
  void messagesWhosePointsAreMissingStopTheRestore() {
    var stream = new TieredStream(3).withHistory(10);
    Simulation cluster = emptyNodesAfter(stream.cluster);
    cluster.bucket().objects.keySet().removeIf(key -> key.contains("/point-"));

    assertThat(((RestoreResult.Running) cluster.restore()).obstacle())
        .contains("point-* objects are missing");
  }

  @Test
  void aRestoreIntoAClusterThatExistsIsRefused() {
    var stream = new TieredStream(3).withHistory(10);

    assertThat(reasonOf(stream.cluster.restore())).contains("exists already");
    stream.assertWhole();
  }

  @Test
  void aPrefixWithTwoUnrelatedClustersFoundsNothing() {
    var stream = new TieredStream(3).withHistory(10);
    var other = new TieredStream(Simulation.setup(1).seed(77)).withHistory(10);
    Simulation cluster = emptyNodesAfter(stream.cluster);
    cluster.bucket().objects.putAll(other.bucket.objects);

    assertThat(reasonOf(cluster.restore()))
        .contains("several clusters", folderOf(other.cluster).replace("/", ""));
    assertThat(cluster.nodes()).allMatch(node -> node.core().cluster().isEmptyNode());
  }

  @Test
  void aRehearsalsFolderIsNotTakenInPlaceOfTheRealOne() {
    var stream = new TieredStream(3).withHistory(10);
    Simulation rehearsal = restored(stream.cluster);
    rehearsal.submit(new Command.DeleteTopics(List.of(stream.topicId()), true));
    rehearsal.runFor(seconds(10));
    Simulation next = emptyNodesAfter(rehearsal);
    String real = folderOf(stream.cluster).replace("/", "");

    assertThat(
            reasonOf(
                next.restore(
                    (restores, reply) -> restores.restoreCluster("sim://bucket", 0, reply))))
        .contains("several clusters", "sim://bucket/" + real, "restored from " + real);

    next.restore((restores, reply) -> restores.restoreCluster("sim://bucket/" + real, 0, reply));
    assertThat(next.readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theAdministratorsChangedPasswordIsRestoredOnlyOntoNodesWithTheSameFirstOne(boolean isSame) {
    var stream = new TieredStream(3);
    secure(stream.cluster, 1);
    for (String user : List.of("admin", "ann")) {
      stream.cluster.submit(
          new Command.PutValue("u/" + user + "/1", ByteBuffer.allocate(8), false));
    }
    stream.cluster.runFor(seconds(5));
    Simulation next = emptyNodesAfter(stream.cluster);
    secure(next, isSame ? 1 : 2);

    next.restore();

    assertThat(next.metadata().value("u/ann/1")).isNotNull();
    assertThat(next.metadata().value("u/admin/1") != null).isEqualTo(isSame);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void soIsOneThatWasChangedBelowLevelEight(boolean isRaised, boolean isSame) {
    int[] level = {7};
    var stream =
        new TieredStream(
            Simulation.setup(3)
                .releases(_ -> Release.ofThisBuild("simulated").limitedTo(level[0])));
    Simulation old = stream.cluster;
    secure(old, 1);
    old.submit(new Command.PutValue("u/admin/1", ByteBuffer.allocate(8), false));
    if (isRaised) {
      level[0] = 8;
      for (SimNode node : old.nodes()) {
        node.restart();
        old.runFor(seconds(5));
      }
      secure(old, 1);
      old.submit(new Command.SetFeatureLevel(8));
    }
    old.runFor(seconds(10));
    assertThat(old.metadata().isOn(Feature.FIRST_PASSWORD)).isEqualTo(isRaised);
    Simulation next = emptyNodesAfter(old);
    secure(next, isSame ? 1 : 2);

    next.restore();

    assertThat(next.metadata().value("u/admin/1") != null).isEqualTo(isSame);
  }

  private static void secure(Simulation cluster, long firstPassword) {
    var rules = new AccountKeys.MergeRules("admin", firstPassword, (_, _) -> Optional.empty());
    cluster.nodes().forEach(node -> node.core().cluster().setMergeRules(rules));
  }

  @Test
  void aKeyWhoseTombstoneWasPurgedWhileTheBucketWasDownStaysDeleted() {
    var stream = compacted();
    put(stream, "gone", "value");
    stream.cluster.runFor(seconds(2));
    stream.bucket.failures = 1;
    put(stream, "gone", "");
    while (stream.logOf(stream.leader()).allowed().purgeBelow() < 2
        || stream.cluster.readAll(NAME).toString().contains("gone")) {
      put(stream, "busy", "value");
      stream.cluster.runFor(millis(200));
    }
    stream.bucket.heal();
    stream.cluster.runFor(seconds(2));

    assertThat(restored(stream.cluster).readAll(NAME))
        .isNotEmpty()
        .noneMatch(text -> text.contains("gone"));
  }

  @Test
  void theBackupOfACompactedStreamDoesNotGrowWithItsHistory() {
    var stream = compacted();
    for (int i = 0; i < 1_000; i++) {
      put(stream, "key" + i % 5, "x".repeat(500));
      stream.cluster.runFor(millis(50));
    }
    stream.cluster.runFor(seconds(10));

    assertThat(stream.bucket.objects.values().stream().mapToInt(object -> object.length).sum())
        .isLessThan(100_000);
  }

  static TieredStream compacted() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    stream.set(TopicSetting.SEGMENT_MS, 100);
    stream.set(TopicSetting.DELETE_RETENTION_MS, 3_000);
    return stream;
  }

  static void put(TieredStream stream, String key, String value) {
    assertThat(stream.publish(null, stream.cluster.wallMillis(), SimBatches.keyed(key) + value))
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aClusterThatFindsNewerMetadataInItsFolderLeavesTheBucketAlone() {
    var stream = new TieredStream(3).withHistory(10);
    String newer =
        folderOf(stream.cluster) + "metadata/version-" + Sealed.newestFirst(1L << 40) + "-1";
    stream.bucket.objects.put(newer, new byte[1]);
    stream.cluster.runFor(seconds(2));
    List<String> before = stream.keys();
    stream.set(TopicSetting.RETENTION_MS, 1);
    stream.cluster.runFor(seconds(10));

    assertThat(stream.keys()).isEqualTo(before);
    assertThat(TieredStream.healthOf(stream.leader()).problem())
        .contains("a copy of the cluster has used it");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aDeletedStreamComesBackWithinTheGrace(int afterSeconds) {
    var stream = withLongGrace().withHistory(100);
    stream.cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
    stream.cluster.runFor(seconds(afterSeconds));

    assertThat(undelete(stream, NAME)).isInstanceOf(RestoreResult.Done.class);
    stream.publish(10);
    stream.cluster.runFor(seconds(130));
    stream.assertWhole();
    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aDeletedStreamWhoseNameIsTakenComesBackUnderAnother() {
    var stream = withLongGrace().withHistory(10);
    stream.cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
    stream.cluster.submit(new Command.CreateTopics(List.of(Command.NewTopic.named(NAME))));

    assertThat(reasonOf(undelete(stream, NAME))).contains("already exists");
    assertThat(undelete(stream, "old-scans")).isInstanceOf(RestoreResult.Done.class);
    assertThat(requireNonNull(stream.cluster.metadata().topicOf(stream.partitionId)).name())
        .isEqualTo("old-scans");
    stream.assertWhole();
  }

  @Test
  void aStreamThatWasDeletedBeforeTheGraceIsNotRestored() {
    var stream = new TieredStream(3).withHistory(10);
    stream.cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));
    stream.cluster.runFor(seconds(8));

    assertThat(reasonOf(undelete(stream, NAME))).contains("no deleted stream");
    assertThat(stream.bucket.objects.keySet())
        .noneMatch(key -> key.contains("/deleted/") || key.contains("/partitions/"));
  }

  @Test
  void aRetentionThatWasCutIsUndoneWithAllThatWasPublishedMeanwhile() {
    var stream = withLongGrace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    long firstMillis = stream.cluster.wallMillis();
    stream.publish(300);
    stream.set(TopicSetting.RETENTION_MS, 1);
    stream.publish(300);
    stream.cluster.await("all to expire", () -> stream.startOffset() == 600);
    assertThat(unexpire(stream)).isEqualTo(new RestoreResult.Untrimmed(List.of(600L)));

    stream.set(TopicSetting.RETENTION_MS, 200_000);
    assertThat(unexpire(stream)).isEqualTo(new RestoreResult.Untrimmed(List.of(0L)));

    assertThat(stream.findByTime(firstMillis)).hasValue(0);
    stream.leader().restart();
    stream.cluster.runFor(seconds(130));
    stream.assertWhole();
    stream.cluster.await("the messages to expire again", () -> stream.startOffset() == 600);
  }

  @Test
  void undoingAnExpiryPassesOverMessagesThatTheBucketNeverGot() {
    var stream = withLongGrace().withHistory(50);
    stream.bucket.failures = 1;
    stream.set(TopicSetting.RETENTION_MS, 1);
    stream.publish(50);
    stream.cluster.await("all to expire", () -> stream.startOffset() == 100);
    stream.bucket.heal();
    stream.cluster.runFor(seconds(1));
    stream.publish(50);
    stream.cluster.await("all to expire", () -> stream.startOffset() == 150);
    stream.set(TopicSetting.RETENTION_MS, -1);

    assertThat(unexpire(stream)).isEqualTo(new RestoreResult.Untrimmed(List.of(0L)));
    stream.texts.subList(50, 100).clear();
    stream.assertWhole();
    assertThat(stream.findByTime(0)).hasValue(0);

    stream.cluster.runFor(seconds(10));
    Simulation next = emptyNodesAfter(stream.cluster);
    next.restore();
    assertThat(next.readAll(NAME)).as("after a restore").isEqualTo(stream.texts);
  }

  @Test
  void undoingAnExpiryBringsBackWhatLiesBeforeAGapToo() {
    var stream = withLongGrace().withHistory(50);
    stream.bucket.failures = 1;
    stream.set(TopicSetting.RETENTION_MS, 1);
    stream.publish(1);
    stream.cluster.await("all to expire", () -> stream.startOffset() == 51);
    stream.bucket.heal();
    stream.set(TopicSetting.RETENTION_MS, -1);

    unexpire(stream);

    assertThat(stream.startOffset()).as("the start of what the bucket had").isZero();
    stream.texts.removeLast();
    stream.publish(1);
    stream.cluster.nodes().forEach(SimNode::restart);
    stream.cluster.runFor(seconds(10));
    stream.assertWhole();
  }

  @Test
  void recordsThatWereDeletedByHandComeBackThoughTheLastWereNotUploaded() {
    var stream = withLongGrace().withHistory(50);
    stream.bucket.failures = 1;
    stream.publish(20);
    stream.cluster.trimBefore(stream.partitionId, 60);
    stream.bucket.heal();
    stream.withHistory(1);

    assertThat(unexpire(stream)).isEqualTo(new RestoreResult.Untrimmed(List.of(0L)));
    stream.texts.subList(50, 60).clear();
    stream.assertWhole();
  }

  @Test
  void whatAnUndoingBringsBackStays() {
    var stream = withLongGrace().withHistory(50);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, 600_000);
    stream.bucket.failures = 1;
    for (String text : List.of("deleted", "kept", "kept too")) {
      stream.publish(null, stream.cluster.wallMillis(), text);
    }
    stream.cluster.trimBefore(stream.partitionId, 51);
    stream.cluster.runFor(seconds(5));
    stream.bucket.heal();
    unexpire(stream);
    List<String> back = stream.cluster.readAll(NAME);

    stream.set(TopicSetting.LOCAL_RETENTION_MS, 100);
    stream.withHistory(0);

    assertThat(stream.cluster.readAll(NAME))
        .as("what the undoing has brought back")
        .isEqualTo(back);
  }

  @Test
  void aRestoreWaitsUntilEveryNodeCanReadItsBackup() {
    var stream = new TieredStream(3).withHistory(5);
    Release release = Release.ofThisBuild("simulated");
    var third = new AtomicReference<>(release.limitedTo(7));
    Simulation next =
        Simulation.setup(3)
            .releases(id -> id == 3 ? third.get() : release)
            .startInPlaceOf(stream.cluster);
    assertThat(next.restore().toString()).contains("feature level " + Feature.LEVELS.max());

    third.set(release);
    next.node(3).restart();

    assertThat(next.restore()).isInstanceOf(RestoreResult.Done.class);
    assertThat(next.metadata().featureLevel().current()).isEqualTo(Feature.LEVELS.max());
    assertThat(next.readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void theBackupIsNeededUntilADeletedStreamHasBeenCopiedToo() {
    var stream = withLongGrace().withHistory(100);
    var id = stream.topicId();
    String oldFolder = "%016x/".formatted(stream.cluster.metadata().clusterId());
    Simulation next = emptyNodesAfter(stream.cluster);
    next.bucket().hidden.add(stream.keys().getFirst());
    next.restore();
    next.runFor(seconds(3));
    next.submit(new Command.DeleteTopics(List.of(id)));
    next.nodes().forEach(SimNode::restart);
    next.runFor(seconds(10));
    assertThat(needsBackup(next)).isTrue();

    next.bucket().hidden.clear();
    next.runFor(seconds(15));
    assertThat(needsBackup(next)).isFalse();

    next.bucket().objects.subMap(oldFolder, oldFolder + "~").clear();
    next.restore((restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, NAME, reply));
    assertThat(next.readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamThatIsDeletedAgainNeedsTheBackupOnlyIfItIsStillUncopied(boolean isCopied) {
    var stream = withLongGrace().withHistory(100);
    var deletion = new Command.DeleteTopics(List.of(stream.topicId()));
    Simulation next = emptyNodesAfter(stream.cluster);
    next.bucket().hidden.add(stream.keys().getFirst());
    next.restore();
    next.runFor(seconds(3));
    next.submit(deletion);
    next.runFor(seconds(10));
    if (isCopied) {
      next.bucket().hidden.clear();
    }
    next.restore((restores, reply) -> restores.restoreDeleted(Actor.KEELSON, NAME, NAME, reply));
    next.runFor(seconds(15));
    assertThat(next.metadata().topic(NAME)).isNotNull();

    next.submit(deletion);
    next.runFor(seconds(3));

    assertThat(needsBackup(next)).isEqualTo(!isCopied);
  }
}
