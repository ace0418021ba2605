package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Partitions in trouble, as when two of five disks go bad, must cost the others nothing. */
@Tag("long")
class NeighboursTest {
  private static final int STREAMS = 60;
  private static final int STORE_BYTES = 1 << 20;

  private Simulation cluster = start(1 << 20);
  private SimNode shared = cluster.leaderOf("s0");
  private List<SimNode> bad = cluster.followersOf("s0");

  @Test
  void partitionWithNoMajorityHoldsUpNoOther() {
    bad.forEach(node -> node.disk().freeze());
    List<SimProducer> crowd = crowdOn("s0", shared);

    assertPrompt(healthyStreamLedBy(shared), shared, 100);

    assertThat(crowd).allMatch(producer -> producer.timings().isEmpty());
    assertAllSavedOnceHealed(crowd);
  }

  @Test
  void largePublishToAPartitionWithNoMajorityNeverStopsTheNodeFromReading() {
    cluster = start(64 << 10);
    shared = cluster.leaderOf("s0");
    cluster.followersOf("s0").forEach(node -> node.disk().freeze());
    cluster.publish(shared, "s0", "x".repeat(12 << 10));
    cluster.runFor(seconds(2));

    cluster.publish(shared, "s0", "x".repeat(56 << 10));

    assertThat(cluster.runUntil(shared.core().partitions()::isCongested, seconds(1))).isFalse();
  }

  @Test
  void busyPartitionWithTwoSlowDisksGoesOnAndHoldsUpNoOther() {
    bad.forEach(node -> node.disk().setSyncNanos(millis(400)));
    List<SimProducer> crowd = crowdOn("s0", shared);

    assertPrompt(healthyStreamLedBy(shared), shared, 100);

    assertThat(crowd.stream().mapToInt(producer -> producer.timings().size()).sum())
        .as("what the slow partition saves meanwhile")
        .isGreaterThan(100);
    assertAllSavedOnceHealed(crowd);
  }

  @Test
  void nodeThatForwardsToABusyPartitionWithTwoSlowDisksIsNotHeldUp() {
    bad.forEach(node -> node.disk().setSyncNanos(millis(400)));
    crowdOn("s0", bad.getFirst());

    assertPrompt(healthyStreamLedBy(shared), bad.getFirst(), 100);
  }

  @Test
  void producersOfADeletedStreamHoldUpNoOther() {
    var topic = Objects.requireNonNull(cluster.metadata().topic("s0"));
    String healthy = healthyStreamLedBy(shared);
    cluster.submit(new Command.DeleteTopics(List.of(topic.id())));
    cluster.runFor(seconds(1));
    crowdOn("s0", shared);

    assertPrompt(healthy, shared, 100);
  }

  @Test
  void restoredStreamThatWaitsForTheControllerHoldsUpNoOther() {
    cluster = setup(1 << 20).archive(_ -> {}).start().withStreams("s", STREAMS);
    cluster.runFor(seconds(10));
    shared = cluster.leaderOf("s0");
    List<SimNode> left = List.of(shared, cluster.followersOf("s0").getFirst());
    String healthy =
        streams(
                name ->
                    shared.equals(cluster.leaderOf(name))
                        && cluster.replicasOf(name).containsAll(left))
            .getLast();
    var topic = Objects.requireNonNull(cluster.metadata().topic("s0"));
    cluster.submit(new Command.DeleteTopics(List.of(topic.id())));
    cluster.runFor(seconds(1));
    long hiddenAt = List.copyOf(cluster.metadata().hiddenTopics()).getLast().hiddenAt();
    cluster.submit(shared, new Command.RestoreHidden(topic.id(), hiddenAt, "s0"));
    cluster.nodes().stream().filter(node -> !left.contains(node)).forEach(SimNode::crash);
    List<SimProducer> crowd = crowdOn("s0", shared);
    cluster.runFor(seconds(2));

    assertPrompt(healthy, shared, 100);

    assertThat(crowd).allMatch(producer -> producer.timings().isEmpty());
  }

  /** Here it is the store that fills, as it would if clients went on retrying for long enough. */
  @Test
  void entriesThatCannotCommitLeaveRoomForThoseThatCan() {
    cluster = start(64 << 20);
    shared = cluster.leaderOf("s0");
    bad = cluster.followersOf("s0");
    List<String> stuck = streams(name -> cluster.replicasOf(name).containsAll(bad));
    String needsShared =
        streams(name -> cluster.replicasOf(name).containsAll(List.of(shared, bad.getFirst())))
            .stream()
            .filter(name -> !stuck.contains(name))
            .filter(name -> !List.of(shared, bad.getFirst()).contains(cluster.leaderOf(name)))
            .findFirst()
            .orElseThrow();
    bad.forEach(node -> node.disk().freeze());
    for (String name : stuck) {
      cluster.publish(shared, name, "x".repeat(STORE_BYTES / 8));
      cluster.runFor(millis(100));
    }
    cluster.runFor(seconds(5));

    assertPrompt(needsShared, cluster.leaderOf(needsShared), 500);

    assertThat(shared.store().roomBytes()).as("room").isLessThan(STORE_BYTES / 2);
  }

  private static Simulation start(long unansweredBytes) {
    return setup(unansweredBytes).start().withStreams("s", STREAMS);
  }

  /** A spare would end the stall beside which these stories measure the other partitions. */
  private static Setup setup(long unansweredBytes) {
    return Simulation.setup(5)
        .withoutSpares()
        .store(NeighboursTest::store)
        .unansweredBytes(unansweredBytes);
  }

  private static StoreSettings store(int node) {
    return new StoreSettings(
        node, STORE_BYTES, 16 << 10, 4 << 20, 4 << 20, 4 << 10, 4 << 20, 12 << 20, seconds(2));
  }

  private List<String> streams(Predicate<String> which) {
    return IntStream.range(0, STREAMS).mapToObj(i -> "s" + i).filter(which).toList();
  }

  private String healthyStreamLedBy(SimNode node) {
    return streams(
            name ->
                node.equals(cluster.leaderOf(name)) && !cluster.replicasOf(name).containsAll(bad))
        .getFirst();
  }

  /** Together these producers have more in flight than the node's whole budget, within a second. */
  private List<SimProducer> crowdOn(String name, SimNode via) {
    var crowd = new ArrayList<SimProducer>();
    while (crowd.size() < 40) {
      crowd.add(cluster.producer(name).via(() -> via).sendSteadily(5, 10_000));
    }
    return crowd;
  }

  private void assertPrompt(String name, SimNode via, int perSecond) {
    SimProducer producer = cluster.producer(name).via(() -> via).sendSteadily(perSecond, 1000);
    cluster.runFor(seconds(10));
    producer.stop();

    assertThat(producer.errors()).isZero();
    assertThat(producer.timings().stream().mapToLong(SimProducer.Timing::waitNanos).max().orElse(0))
        .as("the longest wait")
        .isLessThan(millis(20));
    assertThat(producer.timings().size()).isGreaterThan(9 * perSecond);
  }

  private void assertAllSavedOnceHealed(List<SimProducer> crowd) {
    crowd.forEach(SimProducer::stop);
    bad.forEach(node -> node.disk().thaw());
    bad.forEach(node -> node.disk().setSyncNanos(millis(2)));
    cluster.await("the crowd to be saved", () -> crowd.stream().allMatch(p -> p.unsaved() == 0));
  }
}
