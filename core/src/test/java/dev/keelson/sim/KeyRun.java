package dev.keelson.sim;

import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.sim.checks.Liveness;
import dev.keelson.sim.faults.BucketFaults;
import dev.keelson.sim.faults.Nemesis;
import dev.keelson.sim.keys.KeyWorkload;
import dev.keelson.sim.transactions.TransactionWorkload;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A random run with the usual faults, whose clients read by key. */
final class KeyRun {
  /** Compaction leaves a segment alone for so long. */
  private static final long CALM_NANOS = seconds(10);

  private KeyRun() {}

  /** Throws if a read differs from the model, or an invariant breaks. */
  static SeededRun.Summary run(long seed, @Nullable Consumer<String> trace, boolean hasArchive) {
    RunSettings settings = RunSettings.draw(new Dice(new SplittableRandom(~seed)));
    Simulation simulation = settings.setup(seed).archive(hasArchive).trace(trace).startUnformed();
    simulation.trace.add("", () -> "seed " + seed + ": " + settings);
    simulation.isolation = Isolation.STORED;
    var nemesis = new Nemesis(simulation, settings);
    var transactions =
        new TransactionWorkload(simulation.awaitReady(), TransactionWorkload.Plant.NONE);
    var keys = new KeyWorkload(simulation, transactions, nemesis.rollbacks::majorityMayBeLost);
    Optional<BucketFaults> bucket =
        hasArchive ? Optional.of(new BucketFaults(simulation)) : Optional.empty();
    simulation.runFor(CALM_NANOS);
    nemesis.start();
    simulation.runFor(settings.chaosNanos());
    simulation.await("the last fault to be complete", () -> !nemesis.isBusy());
    nemesis.stop();
    bucket.ifPresent(BucketFaults::stop);
    simulation.network().heal();
    simulation.nodes().forEach(nemesis::heal);
    simulation.runFor(seconds(1));
    if (!nemesis.rollbacks.majorityMayBeLost()) {
      transactions.finish();
      keys.finish();
    }
    return SeededRun.Summary.of(simulation, nemesis.inflicted(), Liveness.Tally.NONE, false);
  }
}
