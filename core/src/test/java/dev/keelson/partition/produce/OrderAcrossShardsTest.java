package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.partition.Headers;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One loop's publishes keep their order with no sequence numbers, whichever loop that is. */
class OrderAcrossShardsTest {
  private static final int PUBLISHES = 9;

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final long partitionId = cluster.partitionOf("scans");
  private long nextOffset;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesAreSavedInOrderAndAnsweredWhereTheyBegan(boolean forwarded) {
    cluster.runFor(seconds(1));
    SimNode node = forwarded ? cluster.followersOf("scans").getFirst() : cluster.leaderOf("scans");
    Loops loops = node.loop().loops();

    for (int i = 0; i < loops.count(); i++) {
      publishFrom(loops.get(i), node);
    }
  }

  @Test
  void oldestPublishIsNotRefusedForThoseBehindItOnTheirWayToTheShard() {
    Simulation small = Simulation.setup(3).unansweredBytes(8_000).start().withStream("scans");
    List<Publish> burst =
        IntStream.range(0, 20).mapToObj(_ -> small.publish("scans", "x".repeat(1_000))).toList();

    small.runFor(seconds(1));

    assertThat(burst.subList(0, 8)).allMatch(Publish::isSaved);
    assertThat(burst.getLast().outcome()).isEqualTo(new Outcome.Refused(Outcome.Reason.OVERLOADED));
  }

  @Test
  void smallPublishesOnTheirWayToTheShardAreChargedInFull() {
    Simulation small = Simulation.setup(3).unansweredBytes(200_000).start().withStream("scans");
    SimNode leader = small.leaderOf("scans");

    for (int i = 0; i < 5_000; i++) {
      small.publish(leader, "scans", "x");
    }

    small.runFor(seconds(1)); // The simulator checks the budget after each cycle.
  }

  /** Some start in one task, some in the next, and some while the partition's shard is stalled. */
  private void publishFrom(Loop caller, SimNode node) {
    var outcomes = new ArrayList<Outcome>();
    Runnable publish = () -> publish(caller, node, outcomes);
    for (int round = 0; round < PUBLISHES / 3; round++) {
      if (round == 1) {
        node.loop().stall(caller.loops().shardOf(partitionId), millis(3));
      }
      caller.execute(
          () -> {
            caller.execute(publish);
            publish.run();
          });
      caller.execute(publish);
      cluster.runFor(millis(2));
    }
    cluster.runFor(seconds(1));

    assertThat(outcomes).hasSize(PUBLISHES);
    outcomes.forEach(outcome -> assertThat(outcome).isEqualTo(new Outcome.Saved(nextOffset++)));
  }

  private void publish(Loop caller, SimNode node, List<Outcome> outcomes) {
    int number = outcomes.size();
    outcomes.add(new Outcome.Saved(-1));
    node.core()
        .partitions()
        .publish(
            partitionId,
            Partitions.NO_PRODUCER,
            Headers.batch(-1, -1, -1, 1),
            outcome -> {
              assertThat(caller.loops().current()).isSameAs(caller);
              outcomes.set(number, outcome);
            });
  }
}
