package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.RestoreTest.compacted;
import static dev.keelson.partition.archive.RestoreTest.emptyNodesAfter;
import static dev.keelson.partition.archive.RestoreTest.put;
import static dev.keelson.partition.archive.RestoreTest.refusePuts;
import static dev.keelson.partition.archive.RestoreTest.restored;
import static dev.keelson.partition.archive.RestoreTest.unexpire;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static dev.keelson.partition.archive.TieredStream.healthOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.Sealed;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.transactions.TransactionWorkload;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A healthy status means that the backup restores, and nothing deletes the only copy. */
class SoundBackupTest {
  static TieredStream atProductionPace() {
    return atProductionPace(3);
  }

  private static TieredStream atProductionPace(int nodes) {
    return new TieredStream(
        Simulation.setup(nodes)
            .archive(
                bucket -> {
                  bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS;
                  bucket.graceNanos = seconds(3_600);
                }));
  }

  static boolean isHealthy(Simulation cluster) {
    return cluster.nodes().stream()
        .filter(SimNode::isRunning)
        .map(TieredStream::healthOf)
        .allMatch(health -> health.problem() == null && health.damage() == null);
  }

  private static Simulation forTransactions() {
    Simulation cluster = Simulation.setup(3).archive(true).start();
    cluster.isolation = Isolation.STORED;
    return cluster;
  }

  @Test
  void aLeaderThatReturnsAfterTheGraceGivesCutsAPointThatExists() {
    Simulation cluster = forTransactions();
    var workload = new TransactionWorkload(cluster, TransactionWorkload.Plant.NONE);
    cluster.runFor(seconds(1));
    workload.finish();
    cluster.runFor(seconds(2));
    cluster.cutOff(List.of(cluster.node(2)));
    cluster.runFor(seconds(10));
    cluster.network().heal();
    cluster.runFor(seconds(60));

    assertThat(emptyNodesAfter(cluster).restore()).isInstanceOf(RestoreResult.Done.class);
  }

  @Test
  void theLastCutKeepsItsPointsWhileNoOtherIsMade() {
    Simulation cluster = forTransactions();
    var workload = new TransactionWorkload(cluster, TransactionWorkload.Plant.NONE);
    cluster.runFor(seconds(3));
    refusePuts(cluster.bucket(), "/cut-");
    cluster.runFor(seconds(10));
    workload.finish();
    cluster.bucket().beforePut = _ -> {};

    assertThat(emptyNodesAfter(cluster).restore()).isInstanceOf(RestoreResult.Done.class);
  }

  @Test
  void aSizeLimitDoesNotCountValuesThatCompactionHasReplaced() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    put(stream, "depot", "open");
    for (int i = 0; i < 400; i++) {
      put(stream, "truck", "x".repeat(500));
    }
    stream.cluster.runFor(seconds(3));
    stream.set(TopicSetting.CLEANUP_POLICY, "compact,delete");
    stream.set(TopicSetting.SEGMENT_MS, 100);
    put(stream, "truck", "last");
    stream.cluster.await("compaction", () -> stream.logOf(stream.leader()).sizeBytes() < 20_000);

    stream.set(TopicSetting.RETENTION_BYTES, 100_000);
    stream.cluster.runFor(seconds(5));

    assertThat(stream.startOffset()).isZero();
  }

  @Test
  void aCompactedStreamKeepsItsBackupWhenUploadsAreTurnedOff() {
    var stream = compacted();
    put(stream, "depot", "open");
    stream.cluster.runFor(seconds(2));
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    put(stream, "later", "unsaved");
    stream.cluster.runFor(seconds(10));

    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts.subList(0, 1));
  }

  @Test
  void aBackupKeepsItsProducersWhenUploadsAreTurnedOff() {
    var stream = new TieredStream(3);
    var first = new Publish.Sequence(7, 0, 0);
    stream.publish(first, 1_000, "numbered");
    stream.cluster.runFor(seconds(2));
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    for (int i = 1; i < 20; i++) {
      stream.publish(new Publish.Sequence(7, 0, i), 1_000, "later");
      stream.publish(1);
    }
    stream.cluster.runFor(seconds(2));

    Simulation cluster = restored(stream.cluster);
    var retry = new Publish(cluster, stream.partitionId, first, 1);
    retry.isSelfNamed = true;
    retry.send(cluster.leaderOf(NAME), List.of("numbered".getBytes(UTF_8)));
    cluster.await("an answer", retry::isAnswered);

    assertThat(retry.outcome()).isInstanceOf(Outcome.Duplicate.class);
  }

  @Test
  void aLostBucketGetsTheMetadataAndCompactedStreamsAgain() {
    var stream = compacted();
    put(stream, "depot", "open");
    stream.cluster.runFor(seconds(3));
    stream.bucket.objects.keySet().removeIf(key -> !key.contains("/marker-"));
    stream.cluster.runFor(seconds(3));

    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aBucketInWhichTheMetadataStandsStillIsReported() {
    var stream = new TieredStream(3).withHistory(10);
    stream.bucket.hidden.add(
        "%016x/metadata/confirmed".formatted(stream.cluster.metadata().clusterId()));
    stream.cluster.runFor(seconds(4));

    assertThat(healthOf(stream.leader()).problem()).contains("the same --archive");
    stream.bucket.hidden.clear();
    stream.cluster.runFor(seconds(1));
    assertThat(isHealthy(stream.cluster)).isTrue();
  }

  @Test
  void noMessageExpiresUnuploadedWhileRestartedNodesCheckTheBucket() {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.set(TopicSetting.RETENTION_MS, 2_000);
    stream.publish(10);
    stream.bucket.stall();
    stream.cluster.nodes().forEach(SimNode::restart);
    stream.cluster.runFor(seconds(15));
    stream.bucket.heal();
    stream.cluster.await("all to expire", () -> stream.startOffset() == 10);
    stream.set(TopicSetting.RETENTION_MS, -1);

    assertThat(unexpire(stream)).isEqualTo(new RestoreResult.Untrimmed(List.of(0L)));
  }

  @Test
  void aBackupThatIsOverAMinuteBehindIsReported() {
    var stream = atProductionPace();
    stream.cluster.runFor(seconds(5));
    stream.bucket.stall();
    stream.publish(1);
    stream.cluster.runFor(seconds(61));

    assertThat(healthOf(stream.leader()).problem()).isNotNull();
  }

  @Test
  void aNewLeaderDoesNotHideAStaleBackup() {
    var stream = atProductionPace();
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    refusePuts(stream.bucket, "/copy-");
    put(stream, "depot", "open");
    stream.cluster.runFor(seconds(100));
    stream.leader().crash();
    stream.cluster.runFor(seconds(8));

    assertThat(healthOf(stream.leader()).behindMillis()).isGreaterThan(60_000);
  }

  @Test
  void aRestoreWaitsWhileItsBackupIsUnmounted() {
    var stream = new TieredStream(3).withHistory(10);
    Simulation cluster = emptyNodesAfter(stream.cluster);
    var backup = new TreeMap<>(cluster.bucket().objects);
    cluster.bucket().beforePut =
        key -> {
          if (key.contains("/marker-")) {
            cluster.bucket().objects.keySet().removeAll(backup.keySet());
            cluster.after(millis(1_000), () -> cluster.bucket().objects.putAll(backup));
          }
        };
    cluster.restore();
    cluster.runFor(seconds(2));

    assertThat(cluster.restore()).isInstanceOf(RestoreResult.Done.class);
    assertThat(cluster.readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aRevocationIsDoneOnlyOnceARestoreWouldHaveIt() {
    Simulation cluster = atProductionPace().cluster;
    cluster.submit(new Command.PutValue("u/leaver/1", UTF_8.encode("secret"), false));
    cluster.runFor(seconds(50));
    cluster.bucket().stall();
    cluster.submit(cluster.node(2), new Command.DeleteValue("u/leaver/1"));
    assertThat(areAccountsBackedUp(cluster)).isFalse();

    cluster.bucket().heal();

    assertThat(areAccountsBackedUp(cluster)).isTrue();
    assertThat(restored(cluster).metadata().value("u/leaver/1")).isNull();
  }

  private static boolean areAccountsBackedUp(Simulation cluster) {
    var answers = new ArrayList<Boolean>();
    cluster
        .node(2)
        .<Boolean>request(
            (core, reply) -> core.cluster().backup().awaitAccounts(reply), false, answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  @Test
  void aFirstTransactionDoesNotSetTheBackupBack() {
    var stream = atProductionPace();
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.cluster.isolation = Isolation.STORED;
    var workload = new TransactionWorkload(stream.cluster, TransactionWorkload.Plant.NONE);
    stream.cluster.runFor(seconds(1));
    workload.finish();
    stream.publish(1);
    stream.cluster.runFor(seconds(50));
    stream.publish(1);
    var cuts = new ArrayList<String>();
    stream.bucket.beforePut = key -> cuts.addAll(key.contains("/cut-") ? List.of(key) : List.of());
    stream.cluster.runUntil(() -> cuts.size() == 3, seconds(150));
    stream.cluster.runFor(seconds(5));
    stream.publish(1);
    stream.cluster.runUntil(() -> cuts.size() == 4, seconds(50));
    stream.cluster.runFor(seconds(1));

    // After a first transaction here, no later point would be of use until the next cut.
    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  /** As 0.4.0 could leave it: the cuts are old, and the points that they need have been deleted. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aCutWhosePointsHaveGoneIsRestoredFromTheNearestAndSaysSo(int secondsOfCuts) {
    Simulation cluster = forTransactions();
    cluster.runFor(seconds(2));
    var workload = new TransactionWorkload(cluster, TransactionWorkload.Plant.NONE);
    cluster.runFor(seconds(secondsOfCuts));
    var oldCuts = new TreeMap<>(cluster.bucket().objects);
    oldCuts.keySet().removeIf(key -> !key.contains("/cut-"));
    cluster.runFor(seconds(2));
    workload.finish();
    cluster.runFor(seconds(10));
    Simulation next = emptyNodesAfter(cluster);
    next.bucket().objects.keySet().removeIf(key -> key.contains("/cut-"));
    next.bucket().objects.putAll(oldCuts);

    assertThat(next.restore())
        .isInstanceOfSatisfying(
            RestoreResult.Done.class,
            done -> {
              assertThat(done.ends()).anyMatch(end -> end.endOffset() > 0);
              assertThat(requireNonNull(done.backup()).outsideCut()).isNotEmpty();
            });
  }

  @Test
  void anOldBucketThatFailsForLongDoesNotCostTheExpiredHistory() {
    var stream = RestoreTest.withLongGrace().withHistory(100);
    stream.set(TopicSetting.RETENTION_MS, 1);
    stream.cluster.await("all to expire", () -> stream.startOffset() == 100);
    stream.cluster.runFor(seconds(2));
    Simulation cluster = emptyNodesAfter(stream.cluster);
    cluster.bucket().hidden.addAll(stream.keys());
    cluster.restore();
    cluster.runFor(seconds(20));
    cluster.bucket().hidden.clear();
    cluster.runFor(seconds(3));

    var mended = List.of(SettingEdit.set(TopicSetting.RETENTION_MS, -1));
    cluster.submit(new Command.AlterSettings(stream.topicId(), mended));
    Topic topic = requireNonNull(cluster.metadata().topic(NAME));
    cluster.restore((restores, reply) -> restores.restoreExpired(topic, reply));

    assertThat(cluster.readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void nothingIsBroughtBackThatALateDeletionWillTake() {
    var stream = new TieredStream(3).withHistory(20);
    var late = new ArrayList<String>();
    stream.bucket.lateDeletions = late;
    stream.cluster.trimBefore(stream.partitionId, 20);
    stream.cluster.await("the collection", () -> late.containsAll(stream.keys()));

    assertThat(unexpire(stream)).isEqualTo(new RestoreResult.Untrimmed(List.of(20L)));
  }

  @Test
  void eachRestoredPartitionHasItsOwnNumberOfReplicas() {
    var stream = new TieredStream(3);
    stream.cluster.submit(new Command.AddPartitions(stream.topicId(), 3));
    stream.cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, List.of(1)))));
    stream.cluster.runFor(seconds(10));

    Metadata metadata = restored(stream.cluster).metadata();

    assertThat(requireNonNull(metadata.topic(NAME)).partitionIds())
        .map(id -> requireNonNull(metadata.placement(id)).slots().size())
        .containsExactly(1, 3, 3);
  }

  @Test
  void cutsGoOnWhileAPartitionWithNoTransactionsIsDown() {
    Simulation cluster = forTransactions().withStream("lone", 1);
    var workload = new TransactionWorkload(cluster, TransactionWorkload.Plant.NONE);
    cluster.runFor(seconds(1));
    workload.finish();
    cluster.leaderOf("lone").crash();
    cluster.runFor(seconds(3));
    var written = new ArrayList<String>();
    cluster.bucket().beforePut = written::add;
    cluster.runFor(seconds(5));

    assertThat(written).as("cuts").anyMatch(key -> key.contains("/cut-"));
  }

  @Test
  void aLostBucketIsNotHealthyAgainBeforeItHasACut() {
    Simulation cluster = withTransactionsAtProductionPace();
    var written = new ArrayList<String>();
    cluster.bucket().beforePut = written::add;
    while (written.stream().noneMatch(key -> key.contains("/cut-"))) {
      cluster.runFor(seconds(1));
    }
    var marker = new TreeMap<>(cluster.bucket().objects);
    marker.keySet().removeIf(key -> !key.contains("/marker-"));
    cluster.runFor(seconds(1));
    cluster.bucket().objects.clear();
    cluster.nodes().forEach(node -> requireNonNull(node.core().archive()).client().distrust("404"));
    cluster.runFor(seconds(7));
    cluster.bucket().objects.putAll(marker);

    assertHasACutOnceHealthy(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCutNamesNoLostPointsOfNodesThatHaveYetToReachTheBucket(int firstNode) {
    Simulation cluster = withTransactionsAtProductionPace();
    cluster.bucket().objects.keySet().removeIf(key -> !key.contains("/marker-"));
    cluster.nodes().forEach(node -> clientOf(node).noteLoss());
    List<SimNode> late = cluster.nodes().stream().filter(node -> node.id() != firstNode).toList();
    cluster.runUntil(
        () -> {
          late.forEach(node -> clientOf(node).distrust("503"));
          return false;
        },
        seconds(20));
    cluster.runFor(seconds(15));

    assertThat(isHealthy(cluster)).isTrue();
    assertThat(emptyNodesAfter(cluster).restore())
        .isInstanceOfSatisfying(
            RestoreResult.Done.class,
            done -> assertThat(requireNonNull(done.backup()).outsideCut()).isEmpty());
  }

  @Test
  void aLostBucketIsNotHealthyAgainBeforeItHasThePointsAndTheMetadata() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    put(stream, "depot", "open");
    cluster.runFor(seconds(70));
    stream.bucket.objects.keySet().removeIf(key -> !key.contains("/marker-"));
    cluster.nodes().forEach(node -> clientOf(node).noteLoss());
    cluster.runFor(seconds(1));
    cluster.await("a healthy status", () -> isHealthy(cluster));

    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aLossThatOneNodeHasFoundIsNotOverOnceThatNodeHasUploadedAgain() {
    Simulation cluster = bucketLostButFoundByOneNode();
    awaitHealthy(cluster);

    assertThat(restored(cluster).readAll(NAME)).hasSize(1);
  }

  @Test
  @KnownBug(id = "K3", failsWith = "healthy with no points")
  void aLossOfSomeObjectsIsNoticedWithinSeconds() {
    var stream = atProductionPace();
    stream.publish(1);
    stream.cluster.runFor(seconds(70));
    stream.cluster.history.of(stream.partitionId).mayLoseCommits = true;

    stream.bucket.objects.keySet().removeIf(key -> key.contains("/partitions/"));

    assertThat(stream.cluster.runUntil(() -> !isHealthy(stream.cluster), seconds(2)))
        .as("no longer healthy with no points")
        .isTrue();
  }

  @Test
  void aLossInTheBucketIsNoticedWithinSeconds() {
    var stream = atProductionPace();
    stream.publish(1);
    stream.cluster.runFor(seconds(70));
    stream.cluster.history.of(stream.partitionId).mayLoseCommits = true;

    stream.bucket.objects.keySet().removeIf(key -> !key.contains("/marker-"));

    assertThat(stream.cluster.runUntil(() -> !isHealthy(stream.cluster), seconds(2)))
        .as("no longer healthy with an empty bucket")
        .isTrue();
  }

  @Test
  void aFalseAlarmIsSoonOverThoughANodeIsDown() {
    Simulation cluster = atProductionPace().cluster;
    cluster.runFor(seconds(70));
    cluster.node(3).crash();
    cluster.runFor(seconds(10));
    int follower = 3 - cluster.leaderOf(Cluster.CONTROLLER_PARTITION).id();
    clientOf(cluster.node(follower)).noteLoss();
    assertThat(isHealthy(cluster)).isFalse();

    assertThat(cluster.runUntil(() -> isHealthy(cluster), seconds(5))).isTrue();
  }

  /** The others go on asking a removed node for as long as it is one of their neighbours. */
  @Test
  void aFalseAlarmIsSoonOverThoughARemovedNodeStillRuns() {
    Simulation cluster = atProductionPace(4).cluster;
    cluster.submit(new Command.DrainNode(4));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);
    cluster.runFor(seconds(70));
    assertThat(cluster.submit(new Command.RemoveNode(4))).isEqualTo(Stories.DONE);
    cluster.await("node 4 to hear", () -> cluster.node(4).metadata().node(4) == null);
    SimNode finder = cluster.node(1);
    clientOf(finder).noteLoss();
    assertThat(TieredStream.healthOf(finder).problem()).isNotNull();

    assertThat(cluster.runUntil(() -> TieredStream.healthOf(finder).problem() == null, seconds(15)))
        .isTrue();
  }

  @Test
  void allNodesMendALossWithinTheTimeOfOneCheck() {
    Simulation cluster = bucketLostButFoundByOneNode();
    cluster.runFor(seconds(30));
    awaitHealthy(cluster);

    assertThat(restored(cluster).readAll(NAME)).hasSize(1);
  }

  private static Simulation bucketLostButFoundByOneNode() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    put(stream, "depot", "open");
    cluster.runFor(seconds(70));
    stream.bucket.objects.keySet().removeIf(key -> !key.contains("/marker-"));
    int controller = requireNonNull(cluster.currentLeaderOf(Cluster.CONTROLLER_PARTITION)).id();
    clientOf(cluster.node(controller % 3 + 1)).noteLoss();
    return cluster;
  }

  private static BucketClient clientOf(SimNode node) {
    return requireNonNull(node.core().archive()).client();
  }

  @Test
  void aNewBucketIsNotHealthyBeforeItHasACut() {
    Simulation cluster = withTransactionsAtProductionPace();
    cluster.bucket().objects.keySet().removeIf(key -> !key.contains("/marker-"));
    cluster.nodes().forEach(SimNode::restart);

    assertHasACutOnceHealthy(cluster);
  }

  @Test
  void aStreamWithTransactionsIsNotHealthyBeforeACutHasItsFirstUploads() {
    Simulation cluster = withTransactionsAtProductionPace(early -> setUploads(early, false));
    List<String> saved = cluster.readAll("table");
    setUploads(cluster, true);
    cluster.runFor(seconds(1));
    awaitHealthy(cluster);

    Simulation restored = restored(cluster);
    restored.isolation = Isolation.STORED;
    assertThat(restored.readAll("table")).isNotEmpty().containsAll(lastOf(saved));
  }

  @Test
  void aCompactedStreamIsNotHealthyBeforeItsFirstUploads() {
    var stream = atProductionPace();
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    put(stream, "depot", "open");
    stream.cluster.runFor(seconds(70));
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, false);
    stream.cluster.runFor(seconds(1));
    awaitHealthy(stream.cluster);

    assertThat(restored(stream.cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aChangeOfLeaderLeavesTheBackupInDoubtOnlyUntilItHasLooked() {
    var stream = atProductionPace();
    stream.publish(3);
    stream.cluster.runFor(seconds(70));
    stream.leader().crash();
    stream.leader();

    assertThat(stream.cluster.runUntil(() -> isHealthy(stream.cluster), seconds(3))).isTrue();
  }

  private static List<String> lastOf(List<String> rows) {
    return rows.subList(rows.size() - 1, rows.size());
  }

  private static void setUploads(Simulation cluster, boolean areOn) {
    var edits = List.of(SettingEdit.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, !areOn));
    cluster.submit(
        new Command.AlterSettings(requireNonNull(cluster.metadata().topic("table")).id(), edits));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLostBucketIsNotHealthyAgainJustBecauseItsLeadersHaveChanged(int stopped) {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    put(stream, "depot", "open");
    cluster.runFor(seconds(70));
    stream.bucket.objects.keySet().removeIf(key -> !key.contains("/marker-"));
    cluster.nodes().forEach(node -> clientOf(node).noteLoss());
    cluster.node(stopped).crash();
    cluster.leaderOf(NAME);
    cluster.await(
        "a controller", () -> cluster.currentLeaderOf(Cluster.CONTROLLER_PARTITION) != null);
    awaitHealthy(cluster);

    assertThat(restored(cluster).readAll(NAME)).isEqualTo(stream.texts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandoverLeavesTheStatusAsItWas(boolean isBehind) {
    Simulation cluster = atProductionPace().cluster;
    List<String> names = List.of("a", "b", "c");
    names.forEach(name -> cluster.withStream(name).publish(name, "m"));
    cluster.runFor(seconds(70));
    SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    String name =
        names.stream()
            .filter(each -> !cluster.leaderOf(each).equals(controller))
            .findFirst()
            .orElseThrow();
    SimNode leader = cluster.leaderOf(name);
    cluster.bucket().latencyNanos = seconds(1) / 2;
    if (isBehind) {
      var id = requireNonNull(cluster.metadata().topic(name)).id();
      for (boolean isOff : List.of(true, false)) {
        cluster.runFor(seconds(60));
        if (!isOff) {
          cluster.bucket().stall();
        }
        var edit = SettingEdit.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, isOff);
        cluster.submit(new Command.AlterSettings(id, List.of(edit)));
      }
      cluster.runFor(seconds(2));
    }

    leader.disk().freeze();

    assertThat(cluster.runUntil(() -> isHealthy(cluster) == isBehind, seconds(15))).isFalse();
    assertThat(cluster.leaderOf(name)).isNotEqualTo(leader);
  }

  @Test
  void aRollingRestartIsNotTakenForTwoCopiesOfTheBucket() {
    Simulation cluster = atProductionPace(4).cluster;
    cluster.runFor(seconds(70));
    for (int i = 0; i < 8; i++) {
      requireNonNull(cluster.currentLeaderOf(Cluster.CONTROLLER_PARTITION)).restart();
      cluster.runUntil(() -> clientOf(cluster.node(4)).isAbandoned(), seconds(20));

      assertThat(healthOf(cluster.node(4)).problem()).isNull();
    }
  }

  @Test
  void aNewLeaderThatHasYetToLookDoesNotSayHowFarBehindTheBucketIs() {
    var stream = atProductionPace();
    Simulation cluster = stream.cluster;
    put(stream, "depot", "open");
    cluster.runFor(seconds(70));
    stream.leader().crash();
    cluster.await("a new leader", () -> !isHealthy(cluster));

    assertThat(cluster.nodes())
        .filteredOn(node -> node.isRunning() && healthOf(node).problem() != null)
        .allMatch(node -> healthOf(node).isOnlyUnchecked());
    awaitHealthy(cluster);
  }

  private static void awaitHealthy(Simulation cluster) {
    assertThat(cluster.runUntil(() -> isHealthy(cluster), seconds(20))).isTrue();
  }

  private static Simulation withTransactionsAtProductionPace() {
    return withTransactionsAtProductionPace(_ -> {});
  }

  private static Simulation withTransactionsAtProductionPace(Consumer<Simulation> prepare) {
    Simulation cluster = forTransactions();
    var workload = new TransactionWorkload(cluster, TransactionWorkload.Plant.NONE);
    prepare.accept(cluster);
    cluster.runFor(seconds(1));
    workload.finish();
    cluster.bucket().intervalNanos = ArchiveSettings.INTERVAL_NANOS;
    cluster.nodes().forEach(SimNode::restart);
    cluster.runFor(seconds(70));
    return cluster;
  }

  private static void assertHasACutOnceHealthy(Simulation cluster) {
    var written = new ArrayList<String>();
    cluster.bucket().beforePut = written::add;
    cluster.await("a point", () -> written.stream().anyMatch(key -> key.contains("/point-")));
    for (int step = 0; step < 600 && !isHealthy(cluster); step++) {
      cluster.runFor(millis(100));
    }
    assertThat(isHealthy(cluster)).isTrue();
    assertThat(written.stream().filter(key -> key.contains("/cut-")))
        .as("a cut after the empty first one")
        .anyMatch(key -> !key.endsWith(Sealed.newestFirst(0)));
  }

  @Test
  void aCompactedStreamWithUploadsOffKeepsItsBackupThroughARestore() {
    var stream = compacted();
    put(stream, "depot", "open");
    stream.cluster.runFor(seconds(2));
    stream.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, true);
    stream.cluster.runFor(seconds(2));
    var firstFolder = List.copyOf(stream.bucket.objects.keySet());
    Simulation second = restored(stream.cluster);
    second.runFor(seconds(10));
    firstFolder.forEach(second.bucket().objects::remove);

    assertThat(restored(second).readAll(NAME)).isEqualTo(stream.texts);
  }

  @Test
  void aNewLeaderKnowsHowOldTheLastPointIsThoughTheBucketHangs() {
    var stream = atProductionPace();
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    stream.cluster.runFor(seconds(5));
    stream.bucket.stall();
    put(stream, "depot", "open");
    stream.cluster.runFor(seconds(100));
    stream.cluster.nodes().forEach(SimNode::restart);
    stream.cluster.runFor(seconds(8));

    assertThat(healthOf(stream.leader()).behindMillis()).isGreaterThan(60_000);
  }

  @Test
  void aNodeThatLacksTheArchiveDoesNotCallAChangeToTheAccountsBackedUp() {
    Simulation cluster = Simulation.setup(3).archive(true).start();
    cluster.runFor(seconds(20));
    cluster.node(2).useBucket(null);
    cluster.node(2).restart();
    cluster.runFor(seconds(3));
    cluster.bucket().stall();
    cluster.submit(cluster.node(2), new Command.PutValue("u/ann/1", UTF_8.encode("secret"), false));

    assertThat(areAccountsBackedUp(cluster)).isFalse();
  }

  @Test
  void aClusterThatHasGivenUpItsArchiveDoesNotWaitForIt() {
    Simulation cluster = Simulation.setup(3).archive(true).start();
    cluster.runFor(seconds(20));
    for (SimNode node : cluster.nodes()) {
      node.useBucket(null);
      node.restart();
      cluster.runFor(seconds(35));
    }

    assertThat(areAccountsBackedUp(cluster)).isTrue();
  }

  @Test
  void aDamagedSegmentIsNotReplacedByObjectsFromBeforeItsCompaction() {
    var stream = new TieredStream(1);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    put(stream, "leaver", "secret");
    put(stream, "depot", "stays open");
    stream.cluster.runFor(seconds(3));
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    stream.set(TopicSetting.SEGMENT_MS, 100);
    put(stream, "leaver", "");
    while (stream.cluster.readAll(NAME).toString().contains("secret")) {
      put(stream, "busy", "value");
      stream.cluster.runFor(millis(200));
    }
    stream.cluster.runFor(seconds(70));
    stream.leader().rot(disk -> Operator.damage(disk, SimDisk.Kind.SEGMENT, "stays open"));

    assertThat(stream.read(0)).isNotInstanceOf(ReadResult.Batches.class);
  }

  @Test
  void aNewControllerKnowsHowOldTheLastCutIs() {
    Simulation cluster = forTransactions();
    var workload = new TransactionWorkload(cluster, TransactionWorkload.Plant.NONE);
    cluster.runFor(seconds(3));
    workload.finish();
    long needed = cluster.partitionOf(TransactionWorkload.TABLE);
    cluster.submit(new Command.Reassign(List.of(new Command.Reassignment(needed, List.of(1)))));
    cluster.runFor(seconds(5));
    cluster.node(1).crash();
    cluster.runFor(seconds(60));
    List<SimNode> others = cluster.nodes().stream().filter(SimNode::isRunning).toList();

    others.forEach(SimNode::restart);
    cluster.runFor(seconds(10));

    assertThat(others).anyMatch(node -> TieredStream.healthOf(node).behindMillis() > 60_000);
  }
}
