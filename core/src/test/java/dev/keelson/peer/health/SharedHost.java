package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.SplittableRandom;

/**
 * A host that takes a drifting share of one node's time, in stops that grow with that share. The
 * figures are fitted to 120 real machines: see journal/standing-by.md.
 */
final class SharedHost {
  private static final double MEDIAN_SHARE = 0.1;
  private static final double MOST_SHARE = 0.7;

  // Standard deviations of the share's logarithm: among hosts, and of one host over time.
  private static final double AMONG_HOSTS = 0.7;
  private static final double OVER_TIME = 0.6;
  private static final double DRIFT_SECONDS = 30;

  /** An fsync passes through so many of the host's threads, and each may have to wait. */
  private static final int WAITS_PER_SYNC = 4;

  /** The process's stops are shorter than those waits. */
  private static final double STOP_TO_WAIT = 0.6;

  private final Simulation cluster;
  private final SimNode node;

  /** Apart from the stops' numbers, so that a seed gives the same shares whatever the nodes do. */
  private final SplittableRandom drifts;

  private final SplittableRandom stops;
  private final double usualShare;
  private double drift;

  SharedHost(Simulation cluster, SimNode node, SplittableRandom random) {
    this.cluster = cluster;
    this.node = node;
    drifts = random.split();
    stops = random.split();
    usualShare = MEDIAN_SHARE * Math.exp(AMONG_HOSTS * drifts.nextGaussian());
    drift = drifts.nextGaussian();
  }

  void start() {
    cluster.world.every(seconds(1), this::driftOneSecond);
    node.disk().setSyncNanos(this::syncNanos);
    stop();
  }

  private void driftOneSecond() {
    double kept = Math.exp(-1 / DRIFT_SECONDS);
    drift = kept * drift + Math.sqrt(1 - kept * kept) * drifts.nextGaussian();
  }

  private double share() {
    return Math.min(MOST_SHARE, usualShare * Math.exp(OVER_TIME * drift));
  }

  private long stopNanos() {
    return (long) (millis(1) * (1 + 20 * share()) * stops.nextExponential());
  }

  long syncNanos() {
    long nanos = millis(2);
    for (int i = 0; i < WAITS_PER_SYNC; i++) {
      nanos += stops.nextDouble() < share() ? stopNanos() : 0;
    }
    return nanos;
  }

  private void stop() {
    long nanos = (long) (STOP_TO_WAIT * stopNanos());
    node.loop().standStill(nanos);
    cluster.after(nanos + (long) (STOP_TO_WAIT * stopNanos() * (1 / share() - 1)), this::stop);
  }
}
