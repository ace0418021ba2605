package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.core.Core;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The way between an {@link OpenLoad}'s clients and the nodes, and what Kafka's listener tells
 * them.
 */
final class ClientNetwork {
  private static final long BACK_OFF_NANOS = millis(100);

  final Simulation simulation;
  long requestTimeoutNanos = seconds(30);
  BiPredicate<Core, Long> redirects = (_, _) -> false;
  private final SplittableRandom random;
  private final Map<Integer, Long> lagNanosByNode = new HashMap<>();

  ClientNetwork(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.scheduler.newRandom();
  }

  void setLagNanos(SimNode node, long nanos) {
    lagNanosByNode.put(node.id(), nanos);
  }

  long lagNanos(SimNode node) {
    return lagNanosByNode.getOrDefault(node.id(), 0L);
  }

  /** The leader that a node would name in an error or in its metadata, if it knows a live one. */
  static @Nullable LeaderAndEpoch leaderKnownTo(SimNode node, long partitionId) {
    if (!node.isRunning()) {
      return null;
    }
    LeaderAndEpoch leader = node.core().cluster().leaderOf(partitionId);
    return leader != null && node.core().cluster().isUp(leader.node()) ? leader : null;
  }

  /** The leader that a Metadata request to a random node would name. */
  @Nullable LeaderAndEpoch lookUp(long partitionId) {
    return leaderKnownTo(
        simulation.node(1 + random.nextInt(simulation.nodes().size())), partitionId);
  }

  long backOffNanos() {
    return (long) ((double) BACK_OFF_NANOS * random.nextDouble(0.8, 1.2));
  }

  /** One client's view of who leads its partition. It changes only to a newer epoch. */
  final class Route {
    final long partitionId;
    private LeaderAndEpoch leader;

    /** Counts failures, so that an answer to a request from before the last can be ignored. */
    private int round;

    private int errors;

    Route(long partitionId) {
      this.partitionId = partitionId;
      this.leader = new LeaderAndEpoch(simulation.leaderOf(partitionId).id(), 0);
      learn(leaderKnownTo(node(), partitionId));
    }

    SimNode node() {
      return simulation.node(leader.node());
    }

    int round() {
      return round;
    }

    int errors() {
      return errors;
    }

    /**
     * Runs {@code retry} once a newer leader is named by the hint or by a look-up, after the round
     * trips of a new connection; and otherwise after a back-off.
     */
    void failed(@Nullable LeaderAndEpoch hint, Runnable retry) {
      round++;
      errors++;
      if (learn(hint) || learn(lookUp(partitionId))) {
        simulation.after(millis(1) + 4 * lagNanos(node()), retry);
      } else {
        simulation.after(
            backOffNanos(),
            () -> {
              learn(lookUp(partitionId));
              retry.run();
            });
      }
    }

    private boolean learn(@Nullable LeaderAndEpoch named) {
      if (named == null || named.epoch() <= leader.epoch()) {
        return false;
      }
      leader = named;
      return true;
    }
  }
}
