package dev.keelson.cluster;

import static dev.keelson.cluster.Operator.setAsideOn;
import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.ReadResult;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.store.CleanupOffsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clusters that are stopped below the base level, and started on this release. The old state is
 * made with the present code, by lowering the level and having replicas expire by themselves.
 * {@code FolderFixtureIT} opens what the real builds wrote.
 */
@Tag("long")
class MigrationTest {
  private static final Release OLD = new Release("old", new Range(6, 7), new Range(1, 7));
  private static final int COUNT = 50;

  private Release release = OLD;

  /** Nodes 1 to 3 hold the controller, and nodes 4 to 6 the partition, with node 4 as leader. */
  private final Simulation cluster = Simulation.setup(6).releases(_ -> release).start();

  private final List<String> saved = new ArrayList<>();

  @Test
  void nothingChangesUntilEveryNodeIsUp() {
    createAtLevelOne(-1);
    saveSome();
    stopAll();

    start(1, 2, 3, 4, 5);
    cluster.runFor(seconds(5));
    var publish = cluster.publish(cluster.node(4), "parcels", "early");
    cluster.runFor(seconds(30));

    assertThat(publish.isSaved()).isFalse();
    assertThat(logOn(4).endOffset()).isEqualTo(COUNT);
    assertThat(cluster.submit(Stories.createTopic("new"))).isNotEqualTo(DONE);
    assertThat(progress()).contains("waits for nodes [6], and nothing is saved");
    assertThat(cluster.metadata().featureLevel().target()).isEqualTo(1);
    start(6);
    awaitMigration();
    assertThat(cluster.readAll("parcels")).startsWith(saved.toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void replicaWithAHoleCopiesItFromTheFullest(int node) {
    createAtLevelOne(-1);
    saveSome();
    stopAllAfterAnExpiryOn(node);

    startAllAndMigrate();

    assertEveryLogStartsAt(0);
    assertThat(cluster.readAll("parcels")).isEqualTo(saved);
    assertThat(cluster.nodes()).allMatch(each -> setAsideOn(each).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holeDoesNotSpreadToAReplicaThatIsFarBehind(boolean isWiped) {
    createAtLevelOne(-1);
    saveSome();
    cluster.node(6).crash();
    saveSome();
    stopAllAfterAnExpiryOn(4);
    if (isWiped) {
      cluster.node(6).wipe();
    }

    startAllAndMigrate();

    new Operator(cluster).awaitWhole();
    assertEveryLogStartsAt(0);
    assertThat(cluster.readAll("parcels")).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatExpiredWhileAReplicaWasAwayIsSetAsideAndStaysOutOfTheStream(boolean isFarBehind) {
    createAtLevelOne(-1);
    List<String> first = saveSome();
    cluster.node(6).crash();
    if (isFarBehind) {
      saveSome();
    }
    stopAllAfterAnExpiryOn(4, 5);

    startAllAndMigrate();

    assertEveryLogStartsAt(saved.size());
    assertThat(setAsideOn(cluster.node(6))).isEqualTo(first);
  }

  /** With node 6's disk, the messages stay in the first history and go in the second. */
  @Test
  void wipeLeavesTheSameFoldersWhetherOneReplicaOrTwoHadExpired() {
    var other = new MigrationTest();

    stopAndWipeNodeSixAfterAnExpiryOn(4);
    other.stopAndWipeNodeSixAfterAnExpiryOn(4, 6);

    for (SimNode node : cluster.nodes()) {
      assertThat(node.disk().contents()).isEqualTo(other.cluster.node(node.id()).disk().contents());
    }
    startAllAndMigrate();
    new Operator(cluster).awaitWhole();
    assertThat(cluster.readAll("parcels")).isEqualTo(saved);
  }

  @Test
  @KnownBug(id = "L18", failsWith = "the start on node 5")
  void whatMostReplicasHadExpiredLeavesTheStreamThoughOneOfThemIsWiped() {
    stopAndWipeNodeSixAfterAnExpiryOn(4, 6);

    startAllAndMigrate();

    new Operator(cluster).awaitWhole();
    cluster.runFor(seconds(10));
    assertThat(logOn(5).startOffset()).as("the start on node 5").isEqualTo(COUNT);
  }

  @Test
  void whatAWipeKeepsInTheStreamExpiresByTheRetentionAfterTheMigration() {
    createAtLevelOne(20_000);
    saveSome();
    stopAllAfterAnExpiryOn(4, 6);
    cluster.node(6).wipe();

    startAllAndMigrate();

    cluster.runFor(seconds(20));
    assertEveryLogStartsAt(COUNT);
  }

  @Test
  void leaderSetsAsideWhatBothFollowersHaveExpired() {
    createAtLevelOne(-1);
    saveSome();
    stopAllAfterAnExpiryOn(5, 6);

    startAllAndMigrate();

    assertEveryLogStartsAt(COUNT);
    assertThat(setAsideOn(cluster.node(4))).isEqualTo(saved);
  }

  @Test
  void lastCopyIsSetAsideThoughItsReplicaNeverHeardOfItsCommit() {
    createAtLevelOne(-1);
    long index = logOn(6).lastIndex() + 1;
    var publish = cluster.publish("parcels", "the first");
    cluster.await("its copy", () -> logOn(6).durableIndex() == index);
    cluster.node(6).crash();
    cluster.await("the publish", publish::isSaved);
    saveSome();
    stopAllAfterAnExpiryOn(4, 5);

    startAllAndMigrate();

    assertThat(setAsideOn(cluster.node(6))).containsExactly("the first");
  }

  @Test
  void whileAHoleWaitsNothingExpiresAndNoReaderSkipsIt() {
    createAtLevelOne(20_000);
    saveSome();
    stopAllAfterAnExpiryOn(4);
    beginAndLoseNodeSix();

    cluster.runFor(seconds(60));

    assertThat(progress()).contains("waits for nodes [4, 6] to compare their logs");
    assertThat(logOn(5).startOffset()).isZero();
    assertThat(cluster.leaderOf("parcels").id()).isEqualTo(4);
    var answers = new ArrayList<ReadResult>();
    cluster.read(cluster.node(4), cluster.partitionOf("parcels"), 0, 1 << 20, 0, answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    assertThat(answers).containsExactly(new ReadResult.Unavailable());
    saveSome();

    start(6);
    awaitMigration();
    cluster.await("the expiry", () -> logOn(5).startOffset() >= COUNT);
  }

  @ParameterizedTest
  @CsvSource({"4,false", "4,true", "5,false", "5,true"})
  void withOneNodeDeclaredDeadWhatEitherOtherHadExpiredIsReturned(int expiredOn, boolean diesLate) {
    createAtLevelOne(-1);
    saveSome();
    stopAllAfterAnExpiryOn(expiredOn, 6);
    if (diesLate) {
      beginAndLoseNodeSix();
    } else {
      start(1, 2, 3, 4, 5);
    }
    cluster.runFor(seconds(30));

    assertThat(cluster.submit(new Command.DeclareDead(6))).isEqualTo(DONE);

    awaitMigration();
    cluster.runFor(seconds(10));
    assertThat(Stream.of(4, 5).map(node -> logOn(node).startOffset())).containsOnly((long) COUNT);
    cluster.submit(new Command.DrainNode(6));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(6) == 0);
    assertThat(cluster.submit(new Command.RemoveNode(6))).isEqualTo(DONE);

    cluster.runFor(seconds(30));
    assertThat(cluster.readAll("parcels.returned")).isEqualTo(saved);
  }

  @Test
  void holeThatReturnsAfterTheMigrationTakesNothingFromTheOnlyOtherReplica() {
    createAtLevelOne(-1);
    saveSome();
    stopAllAfterAnExpiryOn(6);
    start(1, 2, 3, 4, 5);
    cluster.runFor(seconds(30));
    cluster.submit(new Command.DeclareDead(6));
    awaitMigration();
    cluster.node(5).crash();
    cluster.runFor(seconds(30));
    cluster.submit(new Command.DeclareDead(5));

    start(6);

    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("parcels")).isEqualTo(saved);
  }

  @Test
  void nodeThatReturnsAfterTheMigrationFillsItsHole() {
    createAtLevelOne(-1);
    saveSome();
    stopAllAfterAnExpiryOn(6);
    start(1, 2, 3, 4, 5);
    cluster.runFor(seconds(30));
    cluster.submit(new Command.DeclareDead(6));
    awaitMigration();

    start(6);

    assertEveryLogStartsAt(0);
  }

  @Test
  void endOfTheMigrationGrantsCleanupToEveryPartitionUntilItHasSettled() {
    createAtLevelOne(-1);
    stopAll();

    startAllAndMigrate();

    assertThat(cluster.metadata().cleanupGrants()).containsKey(cluster.partitionOf("parcels"));
    cluster.await("the end of the grants", () -> cluster.metadata().cleanupGrants().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void clusterThatHasGrantsWaitsForEveryNodeAndIsGrantedNothing(int level) {
    create(-1);
    lowerTheLevelTo(level);
    saveSome();
    stopAll();

    start(1, 2, 3, 4, 5);
    cluster.runFor(seconds(5));
    var publish = cluster.publish(cluster.node(4), "parcels", "early");
    cluster.runFor(seconds(30));

    assertThat(publish.isSaved()).isFalse();
    assertThat(progress()).contains("from feature level " + level + " waits for nodes [6]");
    start(6);
    awaitMigration();
    assertThat(cluster.metadata().cleanupGrants()).isEmpty();
    assertThat(PausedCleanup.isOn(cluster.metadata())).isFalse();
    assertThat(cluster.readAll("parcels")).startsWith(saved.toArray(String[]::new));
  }

  @Test
  void oldRecoveryOfTheControllerPausesCleanup() {
    create(30_000);
    List.of(2, 3).forEach(id -> cluster.node(id).wipe());
    start(2, 3);
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(1));
    operator.awaitWhole();
    operator.resumeCleanup(cluster.node(1));
    lowerTheLevelTo(1, new Change.ValueDeleted("paused-cleanup-history"));
    saveSome();
    stopAll();

    startAllAndMigrate();

    cluster.runFor(seconds(90));
    assertThat(cluster.readAll("parcels")).isEqualTo(saved);
    assertThat(PausedCleanup.streamsIn(cluster.metadata())).containsExactly("parcels");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("migration.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void killsAndPowerCutsAtAnyPointLoseNothing(int seed) {
    boolean hasExpired = seed % 2 == 0;
    createAtLevelOne(-1);
    List<String> first = saveSome();
    cluster.node(6).crash();
    saveSome();
    stopAllAfterAnExpiryOn(hasExpired ? new int[] {4, 5} : new int[] {4});
    var random = new Random(seed);

    start(1, 2, 3, 4, 5, 6);
    var producer = cluster.producer("parcels").sendSteadily(50, 20);
    for (int fault = 0; fault < 20; fault++) {
      cluster.runFor(random.nextLong(millis(2L << random.nextInt(10))));
      for (SimNode node : cluster.nodes()) {
        switch (random.nextInt(10)) {
          case 0 -> node.crash();
          case 1 -> node.cutPower();
          default -> {}
        }
        start(node.id());
      }
    }
    awaitMigration();
    stopAndExpectAllSaved(cluster, List.of(producer));

    assertEveryLogStartsAt(hasExpired ? saved.size() : 0);
    if (hasExpired) {
      assertThat(setAsideOn(cluster.node(6))).containsAll(first);
    } else {
      assertThat(cluster.readAll("parcels")).containsSequence(saved);
    }
  }

  private void createAtLevelOne(long retentionMillis) {
    create(retentionMillis);
    lowerTheLevelTo(1);
  }

  private void create(long retentionMillis) {
    var settings = TopicSettings.DEFAULT.with(List.of(set(RETENTION_MS, retentionMillis)));
    cluster.withTopics(
        List.of(new Command.NewTopic("parcels", 1, 3, settings, List.of(List.of(4, 5, 6)))));
  }

  /** The replicas keep the assignments that they have, and so go on taking messages. */
  private void lowerTheLevelTo(int level, Change... also) {
    Stories.commitUnchecked(
        cluster,
        version ->
            Stream.concat(Stream.of(also), Stream.of(new FeatureLevel(level, level, version)))
                .toList());
    assertThat(cluster.nodes()).allMatch(node -> Migration.isGathering(node.metadata()));
  }

  private List<String> saveSome() {
    var texts = IntStream.range(0, COUNT).mapToObj(n -> "parcel " + (saved.size() + n)).toList();
    texts.forEach(text -> cluster.await(text, cluster.publish("parcels", text)::isSaved));
    saved.addAll(texts);
    cluster.runFor(seconds(1));
    return texts;
  }

  private void stopAllAfterAnExpiryOn(int... nodes) {
    cluster.nodes().forEach(node -> node.host().isolate());
    IntStream.of(nodes).forEach(this::expireOn);
    cluster.runFor(seconds(5));
    stopAll();
    cluster.nodes().forEach(node -> node.host().rejoin());
  }

  /** Node 6 stops last, so that what it does draws none of the others' random numbers. */
  private void stopAndWipeNodeSixAfterAnExpiryOn(int... nodes) {
    createAtLevelOne(-1);
    saveSome();
    cluster.nodes().forEach(node -> node.host().isolate());
    for (SimNode node : cluster.nodes()) {
      IntStream.of(nodes).filter(id -> id == node.id()).forEach(this::expireOn);
      cluster.runFor(seconds(5));
      node.crash();
      node.host().rejoin();
    }
    stopAll();
    cluster.node(6).wipe();
  }

  private void expireOn(int node) {
    long end = logOn(node).endOffset();
    logOn(node).allow(new CleanupOffsets(end, 0, 0));
    cluster.await("a hole", () -> logOn(node).startOffset() == end);
  }

  private void stopAll() {
    cluster.nodes().forEach(SimNode::crash);
    release = Release.ofThisBuild("new");
  }

  private void start(int... nodes) {
    IntStream.of(nodes).mapToObj(cluster::node).filter(n -> !n.isRunning()).forEach(SimNode::start);
  }

  private void startAllAndMigrate() {
    start(1, 2, 3, 4, 5, 6);
    awaitMigration();
  }

  private void beginAndLoseNodeSix() {
    start(1, 2, 3, 4, 5, 6);
    cluster.await("the beginning", () -> cluster.node(1).metadata().featureLevel().isRising());
    cluster.node(6).crash();
  }

  private void awaitMigration() {
    cluster.await(
        "the migration", () -> cluster.metadata().featureLevel().current() == Feature.BASE_LEVEL);
  }

  private String progress() {
    return requireNonNull(Migration.progress(cluster.node(1).core().cluster()));
  }

  private void assertEveryLogStartsAt(long offset) {
    cluster.runFor(seconds(10));
    assertThat(Stream.of(4, 5, 6).map(this::logOn))
        .noneMatch(WatchedLog::lacksRetainedData)
        .extracting(WatchedLog::startOffset)
        .containsOnly(offset);
  }

  private WatchedLog logOn(int id) {
    return requireNonNull(cluster.node(id).log(cluster.partitionOf("parcels")));
  }
}
