package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.PublishAssert.assertThat;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that fill. The store's reserve here is a little over 2 MiB. */
@Tag("long")
class FullDiskTest {
  private static final long CAPACITY_BYTES = 5 << 20;
  private static final String MESSAGE = SimBatches.noise(2_000);

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans").withStream("bulk");

  @Test
  void fillingDiskHandsOffAndLaterCatchesUpAndLeadsAgain() {
    SimNode filling = cluster.leaderOf("scans");
    filling.disk().setCapacityBytes(CAPACITY_BYTES);
    var producer = cluster.producer("scans").via(() -> filling).sendSteadily(200, 2_000);

    cluster.runFor(seconds(20));

    assertThat(fitnessOf(filling)).isEqualTo(Fitness.FULL);
    assertThat(cluster.leaderOf("scans")).isNotEqualTo(filling);

    filling.disk().setCapacityBytes(10 * CAPACITY_BYTES);
    cluster.await("it to lead again", () -> filling.equals(cluster.leaderOf("scans")));

    assertThat(producer.errors()).isZero();
    assertThat(producer.timings()).allMatch(timing -> timing.waitNanos() < millis(20));
  }

  /** A disk that has recovered still counts as slow for some seconds. */
  @Test
  void fullLeaderHandsOffToAFollowerWhoseDiskWasSlowAMomentAgo() {
    Simulation five = Simulation.ofNodes(5).withStream("scans").withStreams("other", 10);
    SimNode leader = five.leaderOf("scans");
    List<SimNode> followers = five.followersOf("scans");
    followers.forEach(node -> node.disk().freeze());
    five.await("slow disks", () -> followers.stream().allMatch(n -> fitnessOf(n) == Fitness.SLOW));
    followers.forEach(node -> node.disk().thaw());

    leader.disk().setCapacityBytes(leader.disk().usedBytes() + (1 << 20));
    five.await("a full disk", () -> fitnessOf(leader) == Fitness.FULL);
    five.runFor(seconds(1));

    assertThat(followers).allMatch(node -> fitnessOf(node) == Fitness.SLOW);
    assertThat(five.leaderOf("scans")).isIn(followers);
  }

  @Test
  void leaderWithNoRoomLeftHandsOffEvenToAVerySlowFollower() {
    Simulation five = Simulation.ofNodes(5).withStream("scans").withStreams("other", 10);
    SimNode leader = five.leaderOf("scans");
    List<SimNode> followers = five.followersOf("scans");
    followers.forEach(node -> node.disk().setSyncNanos(seconds(2)));
    five.await("slow disks", () -> followers.stream().allMatch(n -> fitnessOf(n) == Fitness.SLOW));
    leader.disk().setCapacityBytes(leader.disk().usedBytes() + (1 << 20));
    five.runFor(seconds(3));

    Publish publish = five.publish("scans", MESSAGE);
    five.await("an answer", publish::isAnswered);

    assertThat(publish).isSaved();
  }

  /** Hand-offs take turns, and the busiest partition goes last. */
  @Test
  void fullLeaderOfManyPartitionsKeepsItsReserveUntilItHasHandedOff() {
    cluster.withStreams("quiet", 300);
    SimNode filling = cluster.leaderOf("bulk");
    filling.disk().setCapacityBytes(filling.disk().usedBytes() + CAPACITY_BYTES);
    var producer = cluster.producer("bulk").via(() -> filling).sendSteadily(400, 10_000);

    cluster.runFor(seconds(4));

    assertThat(filling.disk().freeBytes()).isGreaterThan(1 << 20);
    assertThat(producer.errors()).isZero();
    assertThat(producer.timings()).filteredOn(t -> t.waitNanos() > millis(300)).isEmpty();
    producer.stop();
    var bulk = requireNonNull(cluster.metadata().topic("bulk"));
    cluster.submit(new Command.AlterSettings(bulk.id(), null, 100_000L, null));
    cluster.await("room", () -> !filling.store().isFull());
  }

  /** A producer has saved up its messages while they were refused. */
  @Test
  void fullLeaderKeepsItsReserveWhenAMajorityWithRoomReturns() {
    cluster.withStreams("quiet", 300);
    cluster
        .nodes()
        .forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes() + (2 << 20)));
    cluster.runFor(seconds(3));
    SimNode full = cluster.leaderOf("bulk");
    List<SimNode> followers = cluster.followersOf("bulk");
    var producer = cluster.producer("bulk").via(() -> full).sendSteadily(100, 10_000);
    cluster.runFor(seconds(5));
    assertThat(cluster.leaderOf("bulk")).isEqualTo(full);

    followers.forEach(node -> node.disk().setCapacityBytes(10 * CAPACITY_BYTES));
    producer.stop();
    cluster.await("the refused publishes", () -> producer.unsaved() == 0);

    assertThat(full.disk().freeBytes()).isGreaterThan(1 << 20);
  }

  /** What each partition lacks would fit, but not what they lack together. */
  @Test
  void fullFollowerCanStillDeleteAfterManyCommitsHaveWaitedForItAtOnce() {
    cluster.withStreams("s", 40);
    SimNode full = cluster.node(2);
    full.disk().setCapacityBytes(CAPACITY_BYTES);
    var producers =
        IntStream.range(0, 40)
            .mapToObj(stream -> cluster.producer("s" + stream).sendSteadily(10, 4_000))
            .toList();
    cluster.await("a full disk", () -> fitnessOf(full) == Fitness.FULL);
    cluster.runFor(seconds(6));

    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    producers.forEach(SimProducer::stop);

    var ids =
        IntStream.range(0, 40)
            .mapToObj(stream -> requireNonNull(cluster.metadata().topic("s" + stream)).id())
            .toList();
    cluster.submit(new Command.DeleteTopics(ids));
    cluster.await("room", () -> !full.store().isFull());
  }

  @Test
  void fullClusterRefusesWritesServesReadsAndRecoversWhenATopicIsDeleted() {
    int saved = fillUp();

    assertThat(publish("scans")).isRefused(Outcome.Reason.DISK_FULL);
    assertThat(cluster.readAll("bulk")).hasSize(saved);

    var bulk = requireNonNull(cluster.metadata().topic("bulk"));
    assertThat(cluster.submit(new Command.DeleteTopics(List.of(bulk.id()))))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.DONE)));
    cluster.runFor(seconds(2));

    assertThat(publish("scans")).isSavedAt(0);
  }

  /** Flushes are as far apart here as on a real node, and room comes at any time between two. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_000, 1_500})
  void writesResumeSoonAfterRoomIsMade(int phaseMillis) {
    Simulation real =
        Simulation.setup(3).store(FullDiskTest::withRealFlushes).start().withStream("scans");
    real.nodes().forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 20)));
    real.runFor(seconds(6) + millis(phaseMillis));
    assertThat(real.nodes()).allMatch(node -> fitnessOf(node) == Fitness.FULL);

    real.nodes().forEach(node -> node.disk().setCapacityBytes(10 * CAPACITY_BYTES));
    real.runFor(millis(500));

    Publish publish = real.publish("scans", MESSAGE);
    real.runFor(millis(100));
    assertThat(publish).isSaved();
    assertThat(real.nodes()).noneMatch(node -> fitnessOf(node) == Fitness.FULL);
  }

  private static StoreSettings withRealFlushes(int node) {
    StoreSettings small = SimDisk.settings(node, 1 << 20);
    return new StoreSettings(
        node,
        small.memoryBytes(),
        small.chunkBytes(),
        small.walFileBytes(),
        small.segmentBytes(),
        small.indexStrideBytes(),
        small.checkpointBytes(),
        small.reserveBytes(),
        StoreSettings.of(node, 64 << 20).flushIntervalNanos());
  }

  @Test
  void fullClusterRecoversWhenRetentionIsShortened() {
    fillUp();

    var bulk = requireNonNull(cluster.metadata().topic("bulk"));
    cluster.submit(new Command.AlterSettings(bulk.id(), null, 100_000L, null));
    cluster.runFor(seconds(2));

    assertThat(publish("bulk")).isSaved();
  }

  @Test
  void fullClusterRestartsAndStillServesReads() {
    int saved = fillUp();

    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);

    assertThat(cluster.readAll("bulk")).hasSize(saved);
    fillUp(); // A start frees the spare log files.
    assertThat(publish("bulk")).isRefused(Outcome.Reason.DISK_FULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullFollowerKeepsItsRoomToStartWhenACommitWaitsForIt(boolean isFarBehind) {
    SimNode full = cluster.followersOf("bulk").getFirst();
    SimNode other = cluster.followersOf("bulk").getLast();
    full.disk().setCapacityBytes(CAPACITY_BYTES);
    var producer = cluster.producer("bulk").sendSteadily(200, 2_000);
    cluster.await("a full disk", () -> fitnessOf(full) == Fitness.FULL);
    cluster.runFor(isFarBehind ? seconds(15) : 0);

    other.disk().setSyncNanos(millis(500));
    cluster.runFor(seconds(30));
    producer.stop();

    assertThat(full.isRunning()).isTrue();
    assertThat(full.store().freeBytes()).isGreaterThan(1 << 20);
    full.restart();
    assertThat(full.isRunning()).isTrue();
  }

  @Test
  void newLeaderTakesNoneOfThePublishesThatWaitedForIt() {
    fillUp();
    SimNode leader = cluster.leaderOf("bulk");
    long endOffset = requireNonNull(leader.leadership(cluster.partitionOf("bulk"))).endOffset();
    var producer = cluster.producer("bulk").sendSteadily(200, 2_000);

    for (int restarts = 0; restarts < 5; restarts++) {
      cluster.leaderOf("bulk").restart();
      cluster.nodes().forEach(node -> node.disk().setCapacityBytes(CAPACITY_BYTES - (500 << 10)));
      cluster.runFor(seconds(2));
    }
    producer.stop();

    assertThat(cluster.readAll("bulk")).hasSize((int) endOffset);
  }

  /**
   * Each time that the other goes, the partition's last messages can commit only on the full one.
   */
  @Test
  void fullFollowerKeepsItsRoomToStartWhileTheOtherFollowerComesAndGoes() {
    SimNode leader = cluster.leaderOf("bulk");
    SimNode full = cluster.followersOf("bulk").getFirst();
    SimNode other = cluster.followersOf("bulk").getLast();
    other.disk().freeze();
    full.disk().setCapacityBytes(CAPACITY_BYTES);
    cluster.producer("bulk").via(() -> leader).sendSteadily(50, 20_000);

    for (int times = 0; times < 60; times++) {
      cluster.runFor(millis(700));
      cluster.cutOff(List.of(other));
      cluster.runFor(millis(700));
      cluster.network().heal();
    }

    assertThat(full.exitReason()).isNull();
    full.restart();
    assertThat(full.exitReason()).isNull();
  }

  @Test
  void fullFollowerFreesWhatWasTrimmedWithoutIt() {
    SimNode full = fillOneFollower();

    cluster.trimBefore(cluster.partitionOf("bulk"), cluster.readAll("bulk").size());

    cluster.await("room", () -> !full.store().isFull());
  }

  @Test
  void smallRecordsOfStateGoOnOnceLargeOnesAreRefusedAndStillLeaveRoomToDelete() {
    var settings =
        new TopicSettings(-1, -1, 1 << 20, true)
            .with(List.of(SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact")));
    cluster.withTopics(List.of(new Command.NewTopic("state", 1, 3, settings)));
    fillUp();
    while (publish("state").isSaved()) {
      cluster.runFor(millis(1));
    }
    cluster.runFor(seconds(5));

    int saved = 0;
    while (publish("state", "a session's place").isSaved()) {
      saved++;
    }

    assertThat(saved).isGreaterThan(2_000);
    var bulk = requireNonNull(cluster.metadata().topic("bulk"));
    assertThat(cluster.submit(new Command.DeleteTopics(List.of(bulk.id()))))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.DONE)));
  }

  /** MQTT's and transactions' state is compacted, and the groups' is not. */
  @ParameterizedTest
  @CsvSource({"compact, 1048576", "delete, 1"})
  void stateThatKeepsGrowingLeavesRoomToDeleteAndToCompact(String policy, long leftBytes) {
    var settings =
        new TopicSettings(-1, -1, 1 << 20, true)
            .with(List.of(SettingEdit.set(TopicSetting.CLEANUP_POLICY, policy)));
    cluster.withTopics(List.of(new Command.NewTopic("state", 1, 3, settings)));
    fillUp();

    int saved = 0;
    while (publish("state").isSaved()) {
      saved++;
    }
    cluster.runFor(seconds(5));

    assertThat(saved).isPositive();
    assertThat(cluster.nodes()).allMatch(node -> node.disk().freeBytes() >= leftBytes);
    var bulk = requireNonNull(cluster.metadata().topic("bulk"));
    assertThat(cluster.submit(new Command.DeleteTopics(List.of(bulk.id()))))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.DONE)));
  }

  /** No follower can take over, since all are full, and a leader stores all that it takes. */
  @ParameterizedTest
  @CsvSource({"compact, 1350000", "delete, 100000"})
  void stateLeavesRoomOnALeaderThatHasLessThanItsFollowers(String policy, long leftBytes) {
    var settings =
        new TopicSettings(-1, -1, 1 << 20, true)
            .with(List.of(SettingEdit.set(TopicSetting.CLEANUP_POLICY, policy)));
    cluster.withTopics(List.of(new Command.NewTopic("state", 1, 3, settings)));
    fillUp();
    SimNode leader = cluster.leaderOf("state");
    leader.disk().setCapacityBytes(CAPACITY_BYTES - (700 << 10));
    cluster.runFor(seconds(2));

    while (publish("state").isSaved()) {
      assertThat(cluster.leaderOf("state")).isEqualTo(leader);
    }
    cluster.runFor(seconds(5));

    assertThat(leader.disk().freeBytes()).isGreaterThan(leftBytes);
    var bulk = requireNonNull(cluster.metadata().topic("bulk"));
    assertThat(cluster.submit(new Command.DeleteTopics(List.of(bulk.id()))))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.DONE)));
  }

  @Test
  void fullFollowerFreesWhatRetentionBySizeHasDeleted() {
    var bulk = requireNonNull(cluster.metadata().topic("bulk"));
    cluster.submit(new Command.AlterSettings(bulk.id(), null, CAPACITY_BYTES, null));
    SimNode full = fillOneFollower();

    cluster.producer("bulk").sendSteadily(200, 2_000);

    cluster.await("room", () -> !full.store().isFull());
  }

  private SimNode fillOneFollower() {
    SimNode full = cluster.followersOf("bulk").getFirst();
    full.disk().setCapacityBytes(CAPACITY_BYTES);
    while (fitnessOf(full) != Fitness.FULL) {
      publish("bulk");
    }
    IntStream.range(0, 500).forEach(_ -> publish("bulk"));
    cluster.runFor(seconds(10));
    assertThat(full.store().isFull()).isTrue();
    return full;
  }

  /** Returns how many messages that took. */
  private int fillUp() {
    cluster.nodes().forEach(node -> node.disk().setCapacityBytes(CAPACITY_BYTES));
    int saved = 0;
    while (publish("bulk").isSaved()) {
      saved++;
    }
    cluster.runFor(seconds(1));
    assertThat(cluster.nodes()).allMatch(SimNode::isRunning);
    return saved;
  }

  private Publish publish(String name) {
    return publish(name, MESSAGE);
  }

  private Publish publish(String name, String message) {
    Publish publish = cluster.publish(name, message);
    cluster.await("an answer", publish::isAnswered);
    return publish;
  }

  private static Fitness fitnessOf(SimNode node) {
    return node.core().replicaManager().disk().fitness();
  }
}
