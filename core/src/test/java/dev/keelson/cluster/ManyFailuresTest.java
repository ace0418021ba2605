package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many nodes fail together under load. The processors are slow, so that this small load keeps them
 * busy. For 120 nodes, add {@code -Dnodes=120}.
 */
@Tag("long")
class ManyFailuresTest {
  private static final int NODES = Integer.getInteger("nodes", 30);

  private static final long REBUILD_AFTER_NANOS = seconds(15);

  private final OpenLoad load =
      OpenLoad.on(
              Simulation.setup(NODES)
                  .racks(3)
                  .rebuildAfterNanos(REBUILD_AFTER_NANOS)
                  .cpuSlowness(25),
              16 * NODES,
              100 * NODES)
          .requestTimeoutNanos(millis(500));
  private final Simulation cluster = load.cluster;

  @BeforeEach
  void letTheControllerGrow() {
    cluster.await("five voters", () -> cluster.votersOf(0).getFirst().size() == 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut", "crash", "power"})
  void aLostRackCostsOneElectionForEachPartitionThatItLedAndMovesNoReplica(String how) {
    load.runFor(seconds(1));
    List<SimNode> rack = cluster.rackOf(Stories.controllerOf(cluster));
    List<Long> orphans = ledBy(rack);
    var placements = List.copyOf(cluster.metadata().placements());

    switch (how) {
      case "cut" -> cluster.cutOff(rack);
      case "crash" -> rack.forEach(SimNode::crash);
      default -> rack.forEach(SimNode::cutPower);
    }
    OpenLoad.Span outage = load.runFor(seconds(6));
    report(how + ", where the rack led", outage, orphans);

    assertThat(orphans).isNotEmpty().allMatch(id -> outage.leaderChanges(id) == 1);
    assertThat(outage.leaderChanges(load.partitionsOtherThan(orphans))).isZero();
    if (!how.equals("power")) {
      // The clients of a machine without power hear nothing, and wait for their own timeouts.
      assertThat(outage.acks(orphans).maxNanos()).isLessThan(seconds(1));
    }

    cluster.network().heal();
    rack.forEach(SimNode::start);
    OpenLoad.Span recovery = load.runFor(seconds(20));
    load.finish();
    report(how + ", once the rack is back", recovery, load.partitions);

    assertThat(recovery.mostLeaderChanges()).isOne();
    assertThat(recovery.leaderChanges(load.partitionsOtherThan(orphans))).isZero();
    assertThat(cluster.metadata().placements()).isEqualTo(placements);
  }

  @Test
  void aRackThatStaysAwayIsRebuiltWhilePublishesGoOn() {
    load.runFor(seconds(1));
    List<SimNode> rack = cluster.rackOf(Stories.controllerOf(cluster));
    rack.forEach(SimNode::crash);
    load.runFor(REBUILD_AFTER_NANOS);

    var moving = new LongSummaryStatistics();
    var started = new ArrayList<Integer>();
    var seen = new HashSet<Long>();
    cluster.world.every(
        millis(100),
        () -> {
          List<Long> now =
              cluster.metadata().placements().stream()
                  .filter(Placement::isMoving)
                  .map(Placement::partitionId)
                  .toList();
          moving.accept(now.size());
          int before = seen.size();
          if (seen.addAll(now)) {
            started.add(seen.size() - before);
          }
        });
    OpenLoad.Span rebuild = load.runFor(seconds(25));
    report("rebuilding, " + moving.getMax() + " at once", rebuild, load.partitions);

    assertThat(load.partitionsOn(rack)).isEmpty();
    assertThat(started.getFirst()).as("the first moves").isLessThanOrEqualTo(8);
    assertThat(started).as("moves begun together").allMatch(n -> n < load.partitions.size() / 5);
    assertThat(moving.getMax()).as("moves at once").isLessThan(load.partitions.size() / 5);
    assertThat(rebuild.acks(load.partitions).p99Nanos()).isLessThan(millis(100));
    assertThat(rebuild.mostLeaderChanges()).isLessThanOrEqualTo(2);
    assertThat(rebuild.acks(load.partitions).maxNanos()).isLessThan(seconds(1));
  }

  @Test
  void aTenthOfTheDisksSlowTogetherMoveOnlyTheirOwnLeadersAndThoseOnce() {
    load.runFor(seconds(1));
    List<SimNode> slow = cluster.nodes().stream().filter(node -> node.id() % 10 == 0).toList();
    List<Long> led = ledBy(slow);
    var placements = List.copyOf(cluster.metadata().placements());
    List<Long> withMajority =
        load.partitions.stream()
            .filter(id -> slow.stream().filter(node -> node.log(id) != null).count() < 2)
            .toList();

    slow.forEach(node -> node.disk().setSyncNanos(seconds(2)));
    OpenLoad.Span fault = load.runFor(seconds(10));
    report("slow disks, where a majority is healthy", fault, withMajority);

    assertThat(led).isNotEmpty().allMatch(id -> fault.leaderChanges(id) == 1);
    assertThat(fault.leaderChanges(load.partitionsOtherThan(led))).isZero();
    assertThat(fault.acks(withMajority).p99Nanos()).isLessThan(millis(20));
    assertThat(cluster.metadata().placements().stream().map(Placement::slots))
        .isEqualTo(placements.stream().map(Placement::slots).toList());
  }

  private static void report(String when, OpenLoad.Span span, List<Long> partitions) {
    System.out.printf(
        "%s: %d leader changes; %s%n", when, span.leaderChanges(partitions), span.acks(partitions));
  }

  private List<Long> ledBy(List<SimNode> nodes) {
    return nodes.stream().flatMap(node -> load.partitionsLedBy(node).stream()).toList();
  }
}
