package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.raft.Raft;
import dev.keelson.sim.checks.Liveness;
import dev.keelson.sim.queues.Canary;
import dev.keelson.sim.queues.QueueWorkload;
import dev.keelson.sim.queues.SideQueues;
import dev.keelson.sim.transactions.TransactionWorkload;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A random run whose clients are a queue's workers. Every fourth seed has only slow disks, one at a
 * time, with the spares that follow, and many hand-offs. Those must cost a worker nothing.
 */
final class QueueRun {
  private QueueRun() {}

  /** Throws if an invariant breaks. */
  static SeededRun.Summary run(
      long seed,
      @Nullable Consumer<String> trace,
      boolean hasArchive,
      boolean hasBadNodes,
      QueueWorkload.Plant plant) {
    if (seed % 4 == 0) {
      return withSlowDisks(seed, trace, hasArchive, plant);
    }
    return WorkloadRun.run(
        seed,
        trace,
        hasArchive,
        hasBadNodes,
        simulation -> new QueueWorkload(simulation, plant, false)::finish);
  }

  /** The jobs are what transactions write, also to a compacted stream. */
  static SeededRun.Summary withTransactions(
      long seed,
      @Nullable Consumer<String> trace,
      boolean hasArchive,
      boolean hasBadNodes,
      QueueWorkload.Plant plant) {
    return WorkloadRun.run(
        seed,
        trace,
        hasArchive,
        hasBadNodes,
        simulation -> {
          var producers = new TransactionWorkload(simulation, TransactionWorkload.Plant.NONE);
          var workers = new SideQueues(simulation, TransactionWorkload.STREAMS, plant);
          var canary = new Canary(simulation, workers.nodes(), plant);
          return () -> {
            producers.finish();
            canary.stop();
            workers.finish(false);
          };
        });
  }

  static SeededRun.Summary withRecoveries(
      long seed, @Nullable Consumer<String> trace, boolean hasArchive) {
    RecoveryRun run =
        hasArchive ? RecoveryRun.withAnArchive(seed, trace) : new RecoveryRun(seed, trace);
    var workers = new SideQueues(run.cluster, RecoveryRun.STREAMS, QueueWorkload.Plant.NONE);
    run.run();
    workers.finish(true);
    return SeededRun.Summary.of(run.cluster, 0, Liveness.Tally.NONE, false);
  }

  static SeededRun.Summary withARestore(long seed, @Nullable Consumer<String> trace) {
    Simulation restored =
        RestoreRun.runWithTransactions(
            seed,
            trace,
            true,
            old -> {
              var workers =
                  new SideQueues(old, TransactionWorkload.STREAMS, QueueWorkload.Plant.NONE);
              return next -> workers.afterRestore(next).finish(true);
            });
    return SeededRun.Summary.of(restored, 0, Liveness.Tally.NONE, false);
  }

  private static SeededRun.Summary withSlowDisks(
      long seed, @Nullable Consumer<String> trace, boolean hasArchive, QueueWorkload.Plant plant) {
    var dice = new Dice(new SplittableRandom(~seed));
    Simulation simulation =
        Simulation.setup(dice.between(3, 6)).seed(seed).archive(hasArchive).trace(trace).start();
    var workload = new QueueWorkload(simulation, plant, true);
    // A slow disk's few hand-offs would seldom meet a request on its way.
    simulation.world.every(
        millis(150), () -> handOff(simulation, dice.pick(workload.partitionIds), dice));
    int faults = dice.between(1, 2);
    for (int i = 0; i < faults; i++) {
      simulation.runFor(seconds(2));
      SimNode node = dice.pick(simulation.nodes());
      if (dice.chance(0.5)) {
        node.disk().freeze();
      } else {
        node.disk().setSyncNanos(dice.scaled(millis(50), seconds(2)));
      }
      simulation.runFor(dice.scaled(millis(500), seconds(20)));
      node.disk().setSyncNanos(millis(1));
      node.disk().thaw();
      simulation.runFor(dice.scaled(seconds(3), seconds(25)));
    }
    workload.finish();
    return SeededRun.Summary.of(simulation, faults, Liveness.Tally.NONE, false);
  }

  private static void handOff(Simulation simulation, long partitionId, Dice dice) {
    SimNode leader = simulation.currentLeaderOf(partitionId);
    Raft raft = leader == null ? null : leader.core().raftOf(partitionId);
    if (leader == null || raft == null) {
      return;
    }
    int skipped = dice.below(2);
    Runnable transfer =
        () ->
            raft.followers().stream()
                .filter(raft::canTransferTo)
                .filter(
                    each -> !simulation.node(ReplicaSlot.nodeOf(each.member())).disk().isFrozen())
                .skip(skipped)
                .findFirst()
                .ifPresent(raft::transferTo);
    leader.loop().loops().shardOf(partitionId).execute(transfer);
  }
}
