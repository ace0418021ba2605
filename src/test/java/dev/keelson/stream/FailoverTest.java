package dev.keelson.stream;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Publish;
import dev.keelson.sim.Publish.Sequence;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Nodes that die, are cut off, forget and return. All limits are in simulated time. */
class FailoverTest {
  @Test
  void nodeThatIsCutOffSendsAReaderElsewhereAtOnce() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode lonely = cluster.followersOf("scans").getFirst();
    lonely.host().isolate();
    cluster.runFor(seconds(1));

    var results = new ArrayList<ReadResult>();
    cluster.read(lonely, cluster.streamOf("scans"), 0, 1000, seconds(1), results::add);
    cluster.runFor(millis(10));

    assertThat(results).containsExactly(new ReadResult.Unavailable());
  }

  @Test
  void streamsAreServedAgainWithinHalfASecondOfAPowerCut() {
    assertFailsOverWithin(millis(500), SimNode::cutPower);
  }

  @Test
  void streamsAreServedAgainWithinHalfASecondOfAPartition() {
    assertFailsOverWithin(millis(500), node -> node.host().isolate());
  }

  @Test
  void closedConnectionsStartTheElectionsAtOnce() {
    assertFailsOverWithin(millis(100), SimNode::crash);
  }

  private static void assertFailsOverWithin(long limitNanos, Consumer<SimNode> fault) {
    var depot = new Depot(60, 20);
    SimNode lost = depot.cluster.node(3);
    List<String> led = depot.ledBy(lost);

    fault.accept(lost);
    depot.cluster.runFor(limitNanos);

    assertThat(led).noneMatch(name -> lost.equals(leaderNow(depot, name)));
    assertThat(led).allMatch(name -> leaderNow(depot, name) != null);
    assertThat(depot.streams)
        .allMatch(name -> depot.leaderChangesOf(name) == (led.contains(name) ? 1 : 0));
  }

  private static @Nullable SimNode leaderNow(Depot depot, String name) {
    return depot.cluster.currentLeaderOf(depot.cluster.streamOf(name));
  }

  @Test
  void publishThatWasBeingForwardedToADeadLeaderGoesToTheNextAtOnce() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode forwarder = cluster.followersOf("scans").getLast();
    var producer = cluster.producer("scans").via(() -> forwarder).sendSteadily(1000, 100);
    cluster.runFor(seconds(1));

    cluster.leaderOf("scans").crash();
    cluster.runFor(seconds(3));

    assertThat(producer.errors()).isZero();
    assertThat(producer.timings()).allMatch(timing -> timing.waitNanos() < millis(200));
  }

  @Test
  void restartedFollowerChangesNoLeaderAndDelaysNoPublish() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    var tenure = leader.tenure(cluster.streamOf("scans"));
    var producer = cluster.producer("scans").sendSteadily(200, 100);

    cluster.followersOf("scans").getFirst().restart();
    cluster.runFor(seconds(5));

    assertThat(cluster.electionsOf("scans")).as("it re-elects itself, once").isEqualTo(2);
    assertThat(leader.tenure(cluster.streamOf("scans"))).isSameAs(tenure);
    assertThat(producer.errors()).isZero();
    assertThat(producer.timings()).allMatch(timing -> timing.waitNanos() < millis(20));
  }

  @Test
  void cutOffNodeKnowsItAndComesBack() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode node = cluster.leaderOf("scans");

    node.host().isolate();
    cluster.runFor(millis(500));
    assertThat(node.core().streams().isCutOff()).isTrue();

    node.host().rejoin();
    cluster.runFor(seconds(3));
    assertThat(node.core().streams().isCutOff()).isFalse();
  }

  @Test
  void wipedNodeDoesNotHelpAStaleOneToWin() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    SimNode stale = cluster.followersOf("scans").getFirst();
    SimNode wiped = cluster.followersOf("scans").getLast();
    stale.host().isolate();
    Publish publish = cluster.publish("scans", "parcel 7 left the depot");
    cluster.await("the publish", publish::isSaved);

    leader.pause();
    wiped.wipe();
    wiped.start();
    stale.host().rejoin();
    cluster.runFor(seconds(10));
    assertThat(cluster.electionsOf("scans")).isEqualTo(1);

    leader.resume();
    cluster.runFor(seconds(10));
    leader.cutPower();
    assertThat(cluster.readAll("scans")).containsExactly("parcel 7 left the depot");
  }

  @Test
  void nodeRestoredFromABackupFindsOutFromItsPeers() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode node = cluster.followersOf("scans").getFirst();
    int incarnation = node.store().incarnation();
    var backup = node.disk().backup();
    cluster.publish("scans", "parcel 7 left the depot");
    cluster.runFor(seconds(1));

    node.crash();
    node.tamper(disk -> disk.restore(backup));
    node.start();
    cluster.runFor(seconds(5));

    assertThat(node.store().incarnation()).isNotEqualTo(incarnation);
    assertThat(node.core().hosting().replicas()).allMatch(ReplicaStatus::voter);
  }

  @Test
  void acknowledgmentFromADiskThatIsThenPutBackCommitsNothing() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    SimNode restored = cluster.followersOf("scans").getFirst();
    SimNode frozen = cluster.followersOf("scans").getLast();
    cluster.runFor(seconds(1));
    var backup = restored.disk().backup();
    leader.disk().freeze();
    frozen.disk().freeze();
    Publish publish = cluster.publish("scans", "parcel 7 left the depot");
    cluster.runFor(millis(50));

    restored.crash();
    restored.tamper(disk -> disk.restore(backup));
    restored.start();
    restored.disk().freeze();
    cluster.runFor(millis(50));
    leader.disk().thaw();
    cluster.runFor(millis(50));
    assertThat(publish.isAnswered()).as("only the leader's disk has it").isFalse();

    frozen.disk().thaw();
    cluster.await("the publish", publish::isSaved);
  }

  @Test
  void batchThatOvertakesItsPredecessorWaitsForIt() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    SimNode other = cluster.followersOf("scans").getFirst();

    Publish second = cluster.publish(leader, "scans", new Sequence(9, 0, 1), "second");
    Publish first = cluster.publish(other, "scans", new Sequence(9, 0, 0), "first");
    Publish gap = cluster.publish(leader, "scans", new Sequence(9, 0, 5), "too early");
    cluster.runFor(seconds(1));

    assertThat(first.outcome()).isEqualTo(new Outcome.Saved(0));
    assertThat(second.outcome()).isEqualTo(new Outcome.Saved(1));
    assertThat(gap.outcome()).isEqualTo(new Outcome.OutOfSequence(2));
  }

  @Test
  void idleStreamsSendNothing() {
    var few = Simulation.ofNodes(3).withStreams("s", 3);
    var many = Simulation.ofNodes(3).withStreams("s", 300);

    assertThat(idleBytes(many)).isLessThan(idleBytes(few) * 11 / 10);
  }

  private static long idleBytes(Simulation cluster) {
    cluster.runFor(seconds(2));
    long before = cluster.node(1).host().sentBytes();
    cluster.runFor(seconds(10));
    return cluster.node(1).host().sentBytes() - before;
  }
}
