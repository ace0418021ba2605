package dev.keelson.cluster.recovery;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Recoveries.Outcome;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.RecoveryPlan.Loss;
import dev.keelson.partition.Outcome.Saved;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Disasters, each followed by recoveries that crashes interrupt, and by the return of the old
 * replicas. The simulator's invariants catch a fork. For more seeds, set {@code recovery.seeds}.
 */
class RandomRecoveryTest {
  private static final List<String> STREAMS = List.of("s0", "s1", "s2", "s3");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("recovery.seeds", 25))
        .map(seed -> seed + Long.getLong("recovery.firstSeed", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noLogForksAndWhatThePlanKeptStays(long seed) {
    new Run(seed).run();
  }

  private static final class Run {
    private record Sent(String stream, String text, Publish publish) {}

    private final SplittableRandom random;
    private final Simulation cluster;
    private final Operator operator;
    private final List<Sent> mustSurvive = new ArrayList<>();
    private int messages;

    Run(long seed) {
      random = new SplittableRandom(seed);
      cluster =
          Simulation.setup(3 + random.nextInt(3))
              .seed(seed)
              .trace(Boolean.getBoolean("recovery.trace") ? System.out::println : null)
              .start()
              .withStreams("s", STREAMS.size());
      operator = new Operator(cluster);
      cluster.runFor(seconds(1));
    }

    void run() {
      for (int disasters = 1 + random.nextInt(2); disasters > 0; disasters--) {
        List<SimNode> away = disaster();
        recoverUnderFaults();
        publishFor(seconds(1));
        Collections.shuffle(away, random);
        for (SimNode node : away) {
          node.start();
          publishFor(random.nextBoolean() ? 0 : millis(random.nextInt(2_000)));
        }
        publishFor(seconds(2)); // By now they have heard of the recovery.
        for (int faults = random.nextInt(3); faults > 0; faults--) {
          restartAnyNode();
          publishFor(millis(random.nextInt(500)));
        }
        recoverUnderFaults(); // Those that had no replica within reach before.
        operator.awaitWhole();
        check();
      }
    }

    /** Returns the nodes that stay away. The others keep their disks, though perhaps as copies. */
    private List<SimNode> disaster() {
      var nodes = new ArrayList<>(cluster.nodes());
      Collections.shuffle(nodes, random);
      publishFor(millis(random.nextInt(1_000)));
      if (random.nextBoolean()) {
        nodes.getLast().host().isolate();
        publishFor(millis(random.nextInt(2_000)));
      }
      var away = new ArrayList<SimNode>();
      var victims =
          random.nextInt(4) == 0 ? nodes : nodes.subList(0, 2 + random.nextInt(nodes.size() - 2));
      for (SimNode node : victims) {
        kill(node);
        publishFor(millis(random.nextInt(3) * 20L));
      }
      cluster.network().heal();
      for (SimNode node : victims) {
        // At least one node stays, with its metadata.
        switch (node.equals(nodes.getLast()) ? 0 : random.nextInt(4)) {
          case 0 -> node.restartOnCopyOf(node.disk().backup());
          case 1 -> {
            node.wipe();
            node.start();
          }
          default -> away.add(node);
        }
      }
      cluster.runFor(seconds(2));
      return away;
    }

    private void recoverUnderFaults() {
      int faultsLeft = random.nextInt(4);
      for (int attempt = 0; attempt < 100; attempt++) {
        SimNode via = anyRunningNode();
        if (operator.tryToPlan(via, Scope.ALL) instanceof Recoveries.Done(var plan)) {
          if (plan.partitions().isEmpty()
              && plan.skipped().stream()
                  .allMatch(s -> s.why() == RecoveryPlan.Obstacle.NO_REPLICA)) {
            return;
          }
          plan.partitions().forEach(this::accept);
          List<Outcome> outcomes = operator.begin(via, Scope.ALL, plan);
          List<Outcome> rival =
              random.nextInt(4) == 0 ? operator.begin(anyRunningNode(), Scope.ALL, plan) : outcomes;
          if (faultsLeft-- > 0) {
            // Collecting the nodes' logs comes first, and waits for the nodes that are away.
            long version = cluster.metadata().version();
            cluster.runUntil(() -> cluster.metadata().version() > version, seconds(3));
            cluster.runFor(millis(random.nextInt(random.nextBoolean() ? 10 : 600)));
            restartAnyNode();
          }
          cluster.await("the recovery to end", () -> !outcomes.isEmpty() && !rival.isEmpty());
        }
        publishFor(seconds(2));
      }
      throw new AssertionError(
          "the recovery never ended: " + operator.tryToPlan(anyRunningNode(), Scope.ALL));
    }

    /** The operator gives up only what the plan says may be lost. */
    private void accept(RecoveryPlan.Partition planned) {
      if (planned.loss() != Loss.NONE_KNOWN) {
        mustSurvive.removeIf(
            sent ->
                sent.stream.equals(planned.stream())
                    && !(sent.publish.outcome() instanceof Saved(long offset, _)
                        && offset < planned.savedOffset()));
      }
    }

    private void check() {
      for (String stream : STREAMS) {
        operator.save(stream, "the end");
        List<String> read = cluster.readAll(stream);
        for (Sent sent : mustSurvive) {
          if (sent.stream.equals(stream)
              && sent.publish.outcome() instanceof Saved(long offset, _)) {
            assertThat(read).as(stream).hasSizeGreaterThan((int) offset);
            assertThat(read.get((int) offset))
                .as("offset %d of %s", offset, stream)
                .isEqualTo(sent.text);
          }
        }
      }
    }

    private void publishFor(long nanos) {
      for (long end = cluster.nanos() + nanos; cluster.nanos() < end; cluster.runFor(millis(20))) {
        String stream = STREAMS.get(random.nextInt(STREAMS.size()));
        String text = "message " + messages++;
        SimNode via = cluster.node(1 + random.nextInt(cluster.nodes().size()));
        mustSurvive.add(new Sent(stream, text, cluster.publish(via, stream, text)));
      }
    }

    private void restartAnyNode() {
      SimNode node = anyRunningNode();
      kill(node);
      cluster.runFor(millis(random.nextInt(100)));
      node.start();
    }

    private void kill(SimNode node) {
      if (random.nextBoolean()) {
        node.crash();
      } else {
        node.cutPower();
      }
    }

    private SimNode anyRunningNode() {
      List<SimNode> running = cluster.nodes().stream().filter(SimNode::isRunning).toList();
      return running.get(random.nextInt(running.size()));
    }
  }
}
