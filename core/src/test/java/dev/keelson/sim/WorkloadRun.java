package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.sim.checks.Liveness;
import dev.keelson.sim.faults.BucketFaults;
import dev.keelson.sim.faults.MistakenDeletions;
import dev.keelson.sim.faults.Nemesis;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A random run with the usual faults, whose clients bring their own streams and checks. */
final class WorkloadRun {
  private WorkloadRun() {}

  /**
   * Throws if an invariant breaks. {@code startClients} returns the last checks, for when all is
   * healed.
   */
  static SeededRun.Summary run(
      long seed,
      @Nullable Consumer<String> trace,
      boolean hasArchive,
      boolean hasBadNodes,
      Function<Simulation, Runnable> startClients) {
    RunSettings settings = RunSettings.draw(new Dice(new SplittableRandom(~seed)), hasBadNodes);
    boolean deletes = hasArchive && seed % 2 == 0;
    Setup setup = settings.setup(seed).archive(hasArchive).trace(trace);
    Simulation simulation =
        (deletes ? setup.archive(bucket -> bucket.graceNanos = seconds(600)) : setup)
            .startUnformed();
    simulation.trace.add("", () -> "seed " + seed + ": " + settings);
    simulation.isolation = Isolation.STORED;
    var nemesis = new Nemesis(simulation, settings);
    Optional<BucketFaults> bucket =
        hasArchive ? Optional.of(new BucketFaults(simulation)) : Optional.empty();
    Runnable finish = startClients.apply(simulation.awaitReady());
    simulation.runFor(millis(500));
    Optional<MistakenDeletions> deletions =
        deletes ? Optional.of(new MistakenDeletions(simulation)) : Optional.empty();
    nemesis.start();
    simulation.runFor(settings.chaosNanos());
    simulation.await("the last fault to be complete", () -> !nemesis.isBusy());
    nemesis.stop();
    bucket.ifPresent(BucketFaults::stop);
    deletions.ifPresent(MistakenDeletions::stop);
    simulation.network().heal();
    simulation.nodes().forEach(nemesis::heal);
    simulation.runFor(seconds(1));
    if (!nemesis.rollbacks.majorityMayBeLost()
        && deletions.stream().allMatch(each -> each.undoIn(simulation))) {
      finish.run();
    }
    return SeededRun.Summary.of(simulation, nemesis.inflicted(), Liveness.Tally.NONE, false);
  }
}
