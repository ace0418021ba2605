package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Headers;
import dev.keelson.partition.Outcome;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a partition makes of its producers' sequence numbers. */
class SequenceTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimNode leader = cluster.leaderOf("scans");
  private final List<Outcome> outcomes = new ArrayList<>();

  @Test
  void batchThatOvertakesItsPredecessorWaitsForIt() {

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
  void newLeaderSaysWhatComesNextOnlyOnceAllBeforeThatIsSaved() {
    SimNode follower = cluster.followersOf("scans").getFirst();
    cluster.nodes().forEach(node -> node.disk().freeze());
    send(leader, 0, 2);
    cluster.runFor(millis(10));
    leader.crash();
    cluster.runFor(millis(500));

    send(follower, 1, 2);
    send(follower, 5, 1);
    cluster.runFor(millis(500));
    assertThat(outcomes).containsExactly(new Outcome.Unknown());

    cluster.nodes().forEach(node -> node.disk().thaw());
    cluster.runFor(seconds(1));
    assertThat(outcomes).endsWith(new Outcome.OutOfSequence(2), new Outcome.OutOfSequence(2));
  }

  @Test
  void onlySoManyBatchesWaitForTheirPredecessors() {

    for (int sequence = 1; sequence <= 1_025; sequence++) {
      send(leader, sequence, 1);
    }
    cluster.runFor(millis(10));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Outcome.Reason.OVERLOADED));
  }

  @Test
  void batchIsNotToldOfAGapWhileAHandOffHoldsUpItsPredecessor() {
    cluster.runFor(seconds(1));
    send(leader, 1, 1);
    cluster.runFor(millis(190));
    beginHandOffThatStalls(cluster.followersOf("scans").getFirst());

    send(leader, 0, 1);
    cluster.runFor(seconds(1));

    assertThat(outcomes).containsExactly(new Outcome.Saved(0), new Outcome.Saved(1));
  }

  @Test
  void forwardedBatchThatWaitsOutAHandOffGoesToTheSuccessor() {
    SimNode successor = cluster.followersOf("scans").getFirst();
    SimNode other = cluster.followersOf("scans").getLast();
    cluster.runFor(seconds(1));
    beginHandOffThatStalls(successor);
    send(other, 0, 1);
    cluster.runFor(millis(10));

    successor.resume();
    cluster.runFor(seconds(1));

    assertThat(outcomes).containsExactly(new Outcome.Saved(0));
  }

  private void beginHandOffThatStalls(SimNode successor) {
    Raft raft = requireNonNull(leader.core().raftOf(cluster.partitionOf("scans")));
    Progress follower =
        raft.followers().stream()
            .filter(one -> nodeOf(one.member()) == successor.id())
            .findFirst()
            .orElseThrow();
    successor.pause();
    leader
        .loop()
        .loops()
        .shardOf(cluster.partitionOf("scans"))
        .execute(() -> raft.transferTo(follower));
    cluster.runFor(millis(1));
  }

  private void send(SimNode via, int sequence, int records) {
    ByteBuffer batch = Headers.batch(9, 0, sequence, records);
    via.<Outcome>request(
        (core, reply) -> core.partitions().publish(cluster.partitionOf("scans"), 9, batch, reply),
        new Outcome.Unknown(),
        outcomes::add);
  }
}
