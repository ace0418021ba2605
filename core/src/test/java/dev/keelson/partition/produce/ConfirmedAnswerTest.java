package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Headers;
import dev.keelson.partition.Outcome;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader answers from what it knows of a producer only once a majority has confirmed it. */
class ConfirmedAnswerTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimNode leader = cluster.leaderOf("scans");
  private final List<SimNode> followers = cluster.followersOf("scans");
  private final List<Outcome> outcomes = new ArrayList<>();

  @BeforeEach
  void saveTwoMessages() {
    send(1, 0, 2);
    cluster.runFor(seconds(1));
    outcomes.clear();
  }

  @ParameterizedTest
  @CsvSource({"1,0,2,Duplicate", "1,1,2,OutOfSequence", "0,0,1,Refused"})
  void answerWaitsForAMajority(int epoch, int sequence, int records, String answer) {
    followers.forEach(SimNode::pause);
    send(epoch, sequence, records);
    cluster.runFor(millis(20));
    assertThat(outcomes).isEmpty();

    followers.getFirst().resume();
    cluster.runFor(millis(20));

    assertThat(outcomes).map(one -> one.getClass().getSimpleName()).containsExactly(answer);
  }

  @Test
  void confirmationWaitsForNoDiskAndServesAnyNumberOfRetries() {
    cluster.nodes().forEach(node -> node.disk().freeze());
    for (int i = 0; i < 1_500; i++) {
      send(1, 0, 2);
    }
    cluster.runFor(millis(20));

    assertThat(outcomes).hasSize(1_500).containsOnly(new Outcome.Duplicate(0));
  }

  private void send(int epoch, int sequence, int records) {
    long partitionId = cluster.partitionOf("scans");
    leader.<Outcome>request(
        (core, reply) ->
            core.partitions()
                .publish(partitionId, 9, Headers.batch(9, epoch, sequence, records), reply),
        new Outcome.Unknown(),
        outcomes::add);
  }
}
