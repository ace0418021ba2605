package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Loops;
import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.node.Peers;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard of one node stands still, under a steady load. The node's other loops go on. */
@Tag("long")
class StalledShardTest {
  private static final int STREAMS = 24;

  private final Simulation cluster =
      Simulation.setup(3).shards(4).start().withStreams("s", STREAMS);
  private final SimNode node = cluster.node(1);
  private final Loops loops = node.loop().loops();
  private final List<String> streams = IntStream.range(0, STREAMS).mapToObj(i -> "s" + i).toList();

  private ShardLoop shardOf(String stream) {
    return loops.shardOf(cluster.partitionOf(stream));
  }

  private List<String> ledBy(SimNode leader) {
    return streams.stream().filter(s -> leader.leadership(cluster.partitionOf(s)) != null).toList();
  }

  private int elections() {
    return streams.stream().mapToInt(cluster::electionsOf).sum();
  }

  private SimProducer load(String stream) {
    return cluster.producer(stream).window(5).sendSteadily(50, 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void shortStallDelaysOnlyThePartitionsThatTheShardLeads(int index) {
    ShardLoop shard = loops.shards().get(index);
    var bystanders = new ArrayList<SimProducer>();
    for (String stream : streams) {
      SimProducer producer = load(stream);
      if (!shardOf(stream).equals(shard) || !ledBy(node).contains(stream)) {
        bystanders.add(producer);
      }
    }
    cluster.runFor(seconds(2));
    int elections = elections();
    var lostLinks = new ArrayList<Integer>();
    cluster.nodes().forEach(any -> noteLostLinks(any, lostLinks));

    node.loop().stall(shard, millis(300));
    cluster.runFor(seconds(3));

    assertThat(lostLinks).isEmpty();
    assertThat(elections()).isEqualTo(elections);
    assertThat(bystanders)
        .flatMap(SimProducer::timings)
        .allMatch(timing -> timing.waitNanos() < millis(20));
  }

  private static void noteLostLinks(SimNode of, List<Integer> lost) {
    of.core()
        .peers()
        .addListener(
            new Peers.Listener() {
              @Override
              public void up(int peer) {}

              @Override
              public void down(int peer) {
                lost.add(peer);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void shardThatStaysStuckLosesItsPartitionsWithinTwoSecondsAndTheNodeComesBack(int index) {
    streams.forEach(this::load);
    cluster.runFor(seconds(2));

    node.loop().stall(loops.shards().get(index), seconds(5));
    cluster.runFor(seconds(2));

    assertThat(ledBy(cluster.node(2)).size() + ledBy(cluster.node(3)).size()).isEqualTo(STREAMS);
    cluster.runFor(seconds(5));
    assertThat(node.core().peers().up()).containsExactly(2, 3);
  }

  @Test
  void workDoesNotPileUpForAShardThatIsStuckForGood() {
    assertThat(backlogAfter(seconds(240))).isLessThan(backlogAfter(seconds(60)) + 200);
    assertThat(node.core().peers().up()).containsExactly(2, 3);
  }

  /** The tasks that a shard runs as soon as it wakes. */
  private long backlogAfter(long stallNanos) {
    ShardLoop shard = loops.shards().getFirst();
    node.loop().stall(shard, stallNanos);
    long before = shard.tasksRun();
    cluster.runFor(stallNanos + millis(1));
    long backlog = shard.tasksRun() - before;
    cluster.runFor(seconds(10));
    return backlog;
  }

  /** The audit recovers a copy of what is synced, and compares it with all that was promised. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void checkpointsThatMeetAStalledShardSurviveAPowerCut(int index) {
    streams.forEach(stream -> cluster.producer(stream).window(5).sendSteadily(50, 1000));
    for (int stall = 0; stall < 20; stall++) {
      node.loop().stall(loops.shards().get(index), millis(40));
      cluster.runFor(millis(37));
      node.audit();
      cluster.runFor(millis(stall));
    }

    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);

    streams.forEach(stream -> assertThat(cluster.readAll(stream)).isNotEmpty());
  }

  // Shards 1 and 2 read the node's two links. While one of those is stalled, all that comes over
  // its link waits too, and the tests below need both links or the only one that is left.

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void otherShardsCatchAFollowerUpMeanwhile(int index) {
    ShardLoop shard = loops.shards().get(index);
    List<SimProducer> producers =
        ledBy(node).stream()
            .map(s -> cluster.producer(s).window(5).sendSteadily(50, 1000))
            .toList();
    cluster.node(2).disk().freeze();
    cluster.runFor(seconds(4));
    producers.forEach(SimProducer::stop);
    cluster.runFor(millis(100));
    long backlog = backlogOutside(shard);

    node.loop().stall(shard, millis(900));
    cluster.node(2).disk().thaw();
    cluster.runFor(millis(850));

    assertThat(backlog).isGreaterThan(500);
    assertThat(backlogOutside(shard)).isZero();
  }

  private long backlogOutside(ShardLoop shard) {
    return node.replicas().statuses().stream()
        .filter(replica -> !loops.shardOf(replica.partitionId()).equals(shard))
        .flatMap(replica -> replica.followers().stream())
        .mapToLong(ReplicaStatus.Follower::backlogEntries)
        .sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void otherShardsElectMeanwhile(int index) {
    ShardLoop shard = loops.shards().get(index);
    cluster.runFor(seconds(2));

    node.loop().stall(shard, millis(900));
    cluster.node(2).crash();
    cluster.runFor(millis(500));

    assertThat(streams)
        .filteredOn(stream -> !shardOf(stream).equals(shard))
        .allMatch(
            stream -> ledBy(node).contains(stream) || ledBy(cluster.node(3)).contains(stream));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void otherShardsHandOffMeanwhile(int index) {
    ShardLoop shard = loops.shards().get(index);
    cluster.runFor(seconds(2));

    node.loop().stall(shard, millis(900));
    node.leave();
    cluster.runFor(millis(500));

    assertThat(ledBy(node)).allMatch(stream -> shardOf(stream).equals(shard));
  }
}
