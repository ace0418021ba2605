package dev.keelson.sim;

import dev.keelson.sim.transactions.TransactionWorkload;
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
        simulation -> {
          var workload = new TransactionWorkload(simulation, plant);
          return () -> {
            workload.finish();
            if (seed % 5 == 0) {
              workload.runLongTransactions();
            }
          };
        });
  }
}
