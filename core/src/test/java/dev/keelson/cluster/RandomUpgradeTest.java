package dev.keelson.cluster;

import static dev.keelson.cluster.UpgradeTest.NEW;
import static dev.keelson.cluster.UpgradeTest.OLD;
import static dev.keelson.cluster.UpgradeTest.isRaised;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.schema.Release;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Raises of the feature level race with downgrades, joins, power cuts, frozen disks and cut links.
 * A member that has started on the old release must never be overtaken by the level, and a start
 * that is refused must change nothing. {@code -Dupgrade.seeds=N} tries more runs.
 */
@Tag("long")
class RandomUpgradeTest {
  private static final int STEPS = 60;
  private static final int MAX_NODES = 6;

  private final Map<Integer, Release> releases = new HashMap<>();

  /**
   * The nodes that were registered when their process started on the old release, and still run.
   */
  private final Set<SimNode> oldMembers = new HashSet<>();

  /**
   * The nodes that registered before the level rose. One that joins later has no mark in its folder
   * at first. On the old release it would start, and stop as soon as it heard from the cluster.
   */
  private final Set<Integer> earlyMembers = new HashSet<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("upgrade.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLevelNeverOvertakesAMember(long seed) {
    Simulation cluster =
        Simulation.setup(4)
            .seed(seed)
            .releases(id -> releases.getOrDefault(id, OLD))
            .start()
            .withStreams("s", 2);
    var dice = new Dice(cluster.scheduler.newRandom());
    cluster.onEachProcess(node -> node.core().cluster().onChange(() -> check(node)));
    cluster.nodes().forEach(node -> restart(node, NEW, false));
    List<SimProducer> producers = Stories.load(cluster.awaitReady(), 5);

    for (int step = 0; step < STEPS; step++) {
      act(cluster, dice, dice.pick(cluster.nodes()));
      cluster.runFor(dice.scaled(100_000, millis(500)));
    }

    cluster.runFor(seconds(30)); // No command is still being retried after that.
    for (SimNode node : cluster.nodes()) {
      if (!node.isRunning() || !NEW.equals(releases.get(node.id()))) {
        restart(node, NEW, false);
      }
    }
    cluster.awaitReady().runFor(seconds(3));
    assertThat(cluster.submit(new Command.SetFeatureLevel(8))).isEqualTo(Stories.DONE);
    cluster.await(
        "the level to rise",
        () -> cluster.nodes().stream().allMatch(node -> isRaised(node.metadata())));
    Stories.stopAndExpectAllSaved(cluster, producers);
  }

  private void act(Simulation cluster, Dice dice, SimNode node) {
    long durationNanos = dice.scaled(millis(5), seconds(2));
    switch (dice.below(8)) {
      case 0, 1 -> Stories.submitAndCarryOn(node, new Command.SetFeatureLevel(8));
      case 2 -> Stories.submitAndCarryOn(node, new Command.SetFeatureLevel(7));
      case 3 -> {
        // The downgrade comes within the few milliseconds that a raise takes.
        Stories.submitAndCarryOn(dice.pick(cluster.nodes()), new Command.SetFeatureLevel(8));
        cluster.runFor(dice.scaled(10_000, millis(20)));
        restart(node, OLD, dice.chance(0.5));
        cluster.after(durationNanos, () -> restart(node, NEW, false));
      }
      case 4 -> restart(node, NEW, dice.chance(0.5));
      case 5 -> {
        node.host().isolate();
        cluster.after(durationNanos, node.host()::rejoin);
      }
      case 6 -> {
        node.disk().freeze();
        cluster.after(durationNanos, node.disk()::thaw);
      }
      default -> {
        if (cluster.nodes().size() < MAX_NODES && dice.chance(0.3)) {
          SimNode joiner = cluster.addNode();
          cluster.after(durationNanos, () -> restart(joiner, NEW, false));
        }
      }
    }
  }

  private void restart(SimNode node, Release release, boolean losesPower) {
    assertThat(!oldMembers.remove(node) || node.isRunning())
        .as("%s started on the old release, and then stopped: %s", node, node.exitReason())
        .isTrue();
    if (losesPower) {
      node.cutPower();
    } else {
      node.crash();
    }
    Map<String, ByteBuffer> before = node.disk().contents();
    releases.put(node.id(), release);
    node.start();
    if (!node.isRunning()) {
      assertThat(release).isEqualTo(OLD);
      assertThat(node.exitReason()).contains("is at feature level 8");
      assertThat(node.disk().contents()).isEqualTo(before);
    } else if (release.equals(OLD) && earlyMembers.contains(node.id())) {
      oldMembers.add(node);
    }
  }

  private void check(SimNode observer) {
    if (isRaised(observer.metadata())) {
      assertThat(oldMembers).as("members on the old release at level 8").isEmpty();
      assertThat(observer.metadata().nodes()).allMatch(node -> node.release().equals(NEW));
    } else {
      observer.metadata().nodes().forEach(node -> earlyMembers.add(node.id()));
    }
  }
}
