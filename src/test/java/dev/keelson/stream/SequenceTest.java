package dev.keelson.stream;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Publish;
import dev.keelson.sim.Publish.Sequence;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

/** What a stream makes of its producers' sequence numbers. */
class SequenceTest {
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
}
