package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.sim.checks.Liveness;
import dev.keelson.sim.faults.BucketFaults;
import dev.keelson.sim.faults.MistakenDeletions;
import dev.keelson.sim.faults.Nemesis;
import dev.keelson.sim.transactions.TransactionWorkload;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A random run with the usual faults, whose clients use transactions. */
final class TransactionRun {
  private TransactionRun() {}

  /** Throws if an invariant breaks. */
  static SeededRun.Summary run(
      long seed,
      @Nullable Consumer<String> trace,
      boolean hasArchive,
      TransactionWorkload.Plant plant) {
    return run(seed, trace, hasArchive, plant, false);
  }

  static SeededRun.Summary withBadNodes(
      long seed, @Nullable Consumer<String> trace, boolean hasArchive) {
    return run(seed, trace, hasArchive, TransactionWorkload.Plant.NONE, true);
  }

  private static SeededRun.Summary run(
      long seed,
      @Nullable Consumer<String> trace,
      boolean hasArchive,
      TransactionWorkload.Plant plant,
      boolean hasBadNodes) {
    return WorkloadRun.run(
        seed,
        trace,
        hasArchive,
        hasBadNodes,
        simulation -> new TransactionWorkload(simulation, plant)::finish);
  }
}
