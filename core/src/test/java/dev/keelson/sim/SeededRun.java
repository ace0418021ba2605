package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.sim.checks.FinalChecks;
import dev.keelson.sim.checks.Liveness;
import dev.keelson.sim.checks.PartitionHistory;
import dev.keelson.sim.clients.SimAdmin;
import dev.keelson.sim.clients.SimWorkload;
import dev.keelson.sim.faults.BucketFaults;
import dev.keelson.sim.faults.Nemesis;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One random run: a cluster, its clients and its faults, all decided by a seed. */
final class SeededRun {
  /** What a run that passed did. */
  record Summary(
      long fingerprint,
      long simulatedNanos,
      int faults,
      long elections,
      long entries,
      long spares,
      Liveness.Tally probes,
      boolean excusedAnOverloadedDisk) {
    static Summary of(Simulation simulation, int faults, Liveness.Tally probes, boolean excused) {
      var partitions = simulation.history.partitions();
      return new Summary(
          simulation.fingerprint(),
          simulation.nanos(),
          faults,
          partitions.stream().mapToLong(PartitionHistory::elections).sum(),
          partitions.stream().mapToLong(partition -> partition.lastCommitted().index).sum(),
          partitions.stream().mapToLong(partition -> partition.copies.sparesThatVoted()).sum(),
          probes,
          excused);
    }
  }

  private static final int AUDITS_AT_COMMITS = 6;
  private static final long AUDIT_GAP_NANOS = millis(700);

  private SeededRun() {}

  /** Throws if an invariant breaks. */
  static Summary run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, trace, false);
  }

  static Summary run(long seed, @Nullable Consumer<String> trace, boolean hasArchive) {
    return run(seed, trace, hasArchive, false);
  }

  /** With {@code hasLongFaults}, those in force halfway last for five minutes to three hours. */
  static Summary run(
      long seed, @Nullable Consumer<String> trace, boolean hasArchive, boolean hasLongFaults) {
    return run(seed, trace, hasArchive, hasLongFaults, false);
  }

  static Summary withBadNodes(long seed, @Nullable Consumer<String> trace, boolean hasArchive) {
    return run(seed, trace, hasArchive, false, true);
  }

  private static Summary run(
      long seed,
      @Nullable Consumer<String> trace,
      boolean hasArchive,
      boolean hasLongFaults,
      boolean hasBadNodes) {
    var dice = new Dice(new SplittableRandom(~seed));
    RunSettings settings = RunSettings.draw(dice, hasBadNodes);
    boolean addsArchive = hasArchive && seed % 4 == 0;
    Setup setup = settings.setup(seed).archive(hasArchive).trace(trace);
    Simulation simulation = (addsArchive ? setup.withArchiveUnused() : setup).startUnformed();
    simulation.usesFrontDoor = true;
    simulation.trace.add("", () -> "seed " + seed + ": " + settings);
    var nemesis = new Nemesis(simulation, settings);
    var workload = new SimWorkload(simulation, settings);
    var administrator = new SimAdmin(simulation, settings, workload::attach);
    var liveness = new Liveness(simulation, settings, nemesis, administrator);
    Optional<BucketFaults> bucket =
        hasArchive ? Optional.of(new BucketFaults(simulation)) : Optional.empty();
    auditAtSomeCommits(simulation, settings, dice);
    if (settings.compacts()) {
      auditNowAndThen(simulation);
    }

    if (dice.chance(0.85)) {
      simulation.awaitReady();
    }
    administrator.start();
    administrator.startChangingRules();
    simulation.runFor(dice.scaled(millis(1), millis(500)));
    nemesis.start();
    if (addsArchive) {
      simulation.nodes().forEach(node -> node.useBucket(simulation.bucket()));
    }
    if (hasLongFaults) {
      simulation.runFor(settings.chaosNanos());
      simulation.await("the last fault to be complete", () -> !nemesis.isBusy());
      liveness.dropProbes();
      simulation.leaveAloneFor(dice.scaled(seconds(300), seconds(3 * 3_600)));
    }
    simulation.runFor(settings.chaosNanos());
    simulation.await("the last fault to be complete", () -> !nemesis.isBusy());
    nemesis.stop();
    administrator.stop();

    var ending = new FinalChecks(simulation, nemesis, administrator, workload);
    ending.demandProgress(liveness);
    bucket.ifPresent(BucketFaults::stop);
    if (addsArchive) {
      giveAllTheArchive(simulation);
    }
    if (nemesis.rollbacks.majorityMayBeLost()) {
      ending.healWithoutDemands();
    } else {
      ending.demandConvergence();
      ending.demandQuiet();
      bucket.ifPresent(BucketFaults::demandATidyBucket);
      if (settings.disksMayGoBackUnseen()) {
        ending.demandProgressAfterARebootBesideADeadNode(liveness);
      }
    }
    return Summary.of(
        simulation,
        nemesis.inflicted(),
        liveness.tally(),
        nemesis.faults.hasExcusedAnOverloadedDisk());
  }

  /** So far a node has got it only if a fault has restarted it. */
  private static void giveAllTheArchive(Simulation simulation) {
    for (SimNode node : simulation.nodes()) {
      node.useBucket(simulation.bucket());
      if (node.isRunning() && node.core().archive() == null) {
        node.restart();
      }
    }
  }

  /**
   * Replicas compact and are rebuilt while nothing commits, too. Each audit reads what they kept.
   */
  private static void auditNowAndThen(Simulation simulation) {
    var dice = new Dice(simulation.scheduler.newRandom());
    simulation.world.every(
        AUDIT_GAP_NANOS,
        () -> {
          SimNode node = dice.pick(simulation.nodes());
          if (node.isRunning()
              && node.store().logs().stream()
                  .anyMatch(log -> log.startOffset() < log.base().offset())) {
            node.audit();
          }
        });
  }

  /**
   * Every commit is checked against what the stores call durable. Their claims are checked against
   * the disks at every start, and here also at the very instant of a commit. Each such audit costs
   * a recovery of the store, so only some commits get one.
   */
  private static void auditAtSomeCommits(Simulation simulation, RunSettings settings, Dice dice) {
    double chance =
        AUDITS_AT_COMMITS * (double) settings.messageGapNanos() / (double) settings.chaosNanos();
    simulation.onMoment(
        (moment, _, partitionId) -> {
          if (moment == Moment.FIRST_COMMIT
              ? dice.chance(0.1)
              : moment == Moment.COMMIT && dice.chance(chance)) {
            List<SimNode> nodes = simulation.nodes();
            nodes.stream().filter(node -> node.log(partitionId) != null).forEach(SimNode::audit);
          }
        });
  }
}
