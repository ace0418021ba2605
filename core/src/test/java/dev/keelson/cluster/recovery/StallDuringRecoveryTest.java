package dev.keelson.cluster.recovery;

import static dev.keelson.loop.Nanos.micros;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Recoveries.Outcome;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every folder has been moved. A node then stands still for long enough to lose its links. */
@Tag("long")
class StallDuringRecoveryTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1", "2, 2", "2, 3"})
  void recoveryIsDoneWheneverANodeBrieflyStandsStill(int asked, int stalled) {
    for (int afterMicros = 0; afterMicros <= 1_000; afterMicros += 100) {
      Simulation cluster = withMovedFolders();
      var operator = new Operator(cluster);
      SimNode via = cluster.node(asked);

      List<Outcome> outcomes = operator.begin(via, Scope.ALL, operator.plan(via));
      cluster.runFor(micros(afterMicros));
      cluster.node(stalled).pause();
      cluster.runFor(millis(700));
      cluster.node(stalled).resume();
      cluster.await("the recovery to end", () -> !outcomes.isEmpty());

      assertThat(outcomes.getFirst())
          .as("with a stall after %d µs", afterMicros)
          .isInstanceOf(Recoveries.Done.class);
      operator.awaitWhole();
      assertThat(cluster.readAll("scans")).containsExactly("parcel");
    }
  }

  @Test
  void noPlanGivesUpANodeWhileTheNodesTakeTurnsToStandStill() {
    Simulation cluster = withMovedFolders();
    cluster.nodes().forEach(node -> node.host().setLagNanos(millis(20)));
    var random = new SplittableRandom(1);
    keepStalling(cluster, random);

    for (int plans = 0; plans < 200; plans++) {
      cluster.runFor(millis(random.nextInt(500)));
      assertThat(new Operator(cluster).plan(cluster.node(1)).unreachable()).isEmpty();
    }
  }

  private static void keepStalling(Simulation cluster, SplittableRandom random) {
    SimNode node = cluster.node(1 + random.nextInt(3));
    long stallNanos = millis(random.nextInt(200, 700));
    node.pause();
    cluster.after(stallNanos, node::resume);
    cluster.after(stallNanos + millis(random.nextInt(1, 600)), () -> keepStalling(cluster, random));
  }

  private static Simulation withMovedFolders() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    new Operator(cluster).save("scans", "parcel");
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(node -> node.restartOnCopyOf(node.disk().backup()));
    cluster.runFor(seconds(5));
    return cluster;
  }

  /** Slow cores stand in for more partitions. */
  @Test
  @KnownBug(id = "J60", failsWith = "the longest wait")
  void aRecoveryOfTheControllerHoldsUpNoOtherStreamThoughThereAreManyPartitions() {
    var placed = Collections.nCopies(2_000, List.of(3, 4, 5));
    var wide = new Command.NewTopic("wide", placed.size(), 3, TopicSettings.DEFAULT, placed);
    Simulation crowded = Simulation.ofNodes(5).withTopics(List.of(wide));
    crowded.nodes().subList(0, 2).forEach(SimNode::crash);
    crowded.runFor(seconds(20));
    crowded.nodes().forEach(node -> node.cpu().starve(100));
    SimProducer producer =
        new SimProducer(crowded, crowded.partitionOf("wide"), 1)
            .via(() -> crowded.node(4))
            .sendSteadily(20, 10);
    LongSupplier longestNanos =
        () ->
            producer.timings().stream()
                .mapToLong(SimProducer.Timing::waitNanos)
                .max()
                .orElseThrow();
    crowded.runFor(seconds(3));
    assertThat(longestNanos.getAsLong()).isLessThan(millis(200));

    var operator = new Operator(crowded);
    Outcome outcome = operator.confirm(crowded.node(3), Scope.ALL, operator.plan(crowded.node(3)));
    crowded.runFor(seconds(5));

    assertThat(longestNanos.getAsLong()).as("the longest wait").isLessThan(millis(200));
    // This comes second, since the same stall can outlast the recovery's wait for its answer.
    assertThat(outcome).isInstanceOf(Recoveries.Done.class);
  }
}
