package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes are given more to forward than the leader, or the way to it, can take. */
@Tag("long")
class ForwardingOverloadTest {
  private static final int STREAMS = 9;

  @Test
  void leaderGoesOnReadingItsOwnProducers() {
    var cluster =
        Simulation.setup(3)
            .store(ForwardingOverloadTest::store)
            .unansweredBytes(4 << 20)
            .start()
            .withStreams("s", STREAMS);
    SimNode leader = cluster.leaderOf("s0");
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(100)));
    for (SimNode follower : cluster.followersOf("s0")) {
      for (int i = 0; i < 40; i++) {
        cluster.producer("s0").via(() -> follower).sendSteadily(10, 30_000);
      }
    }
    cluster.runFor(seconds(2));

    SimProducer own = cluster.producer(ledBy(cluster, leader).getLast()).via(() -> leader);
    own.sendSteadily(10, 1);
    cluster.runFor(seconds(5));

    assertThat(own.timings()).hasSizeGreaterThan(30).allMatch(t -> t.waitNanos() < seconds(1));
    assertThat(own.errors()).isZero();
  }

  @ParameterizedTest(name = "relayed: {0}")
  @ValueSource(booleans = {false, true})
  void burstThatWouldOverfillALinkWaitsAndOtherPartitionsGetTheirTurn(boolean isRelayed) {
    var cluster =
        Simulation.setup(3)
            .shards(1)
            .store(ForwardingOverloadTest::store)
            .unansweredBytes(200 << 20)
            .start()
            .withStream("bulk", 1);
    IntStream.range(0, 3).forEach(i -> cluster.withStream("s" + i, 1));
    SimNode leader = cluster.leaderOf("bulk");
    SimNode entrance = cluster.node(leader.id() % 3 + 1);
    if (isRelayed) {
      entrance.cutFrom(leader);
      cluster.runFor(seconds(2));
    }
    cluster.await("a way", cluster.publish(entrance, "bulk", "first")::isAnswered);
    leader.host().setBytesPerSecond(50_000_000);
    String neighbour =
        List.of("s0", "s1", "s2").stream()
            .filter(name -> cluster.leaderOf(name).equals(leader))
            .findFirst()
            .orElseThrow();

    var burst = new ArrayList<Publish>();
    for (int i = 0; i < 100; i++) {
      burst.add(cluster.publish(entrance, "bulk", "x".repeat(900_000)));
    }
    Publish small = cluster.publish(entrance, neighbour, "parcel 7 left the depot");
    cluster.runFor(millis(300));
    boolean smallWasPrompt = small.isSaved();
    cluster.runFor(seconds(5));

    assertThat(burst).filteredOn(publish -> !publish.isSaved()).isEmpty();
    assertThat(smallWasPrompt).isTrue();
  }

  private static List<String> ledBy(Simulation cluster, SimNode node) {
    return IntStream.range(0, STREAMS)
        .mapToObj(i -> "s" + i)
        .filter(name -> cluster.leaderOf(name).equals(node))
        .toList();
  }

  private static StoreSettings store(int node) {
    return new StoreSettings(
        node, 16 << 20, 64 << 10, 16 << 20, 16 << 20, 4 << 10, 16 << 20, 48 << 20, seconds(2));
  }
}
