package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.sim.checks.FinalChecks;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.clients.SimAdmin;
import dev.keelson.sim.clients.SimWorkload;
import dev.keelson.sim.faults.BucketFaults;
import dev.keelson.sim.faults.MistakenDeletions;
import dev.keelson.sim.faults.Nemesis;
import dev.keelson.sim.transactions.TransactionWorkload;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A random run that destroys its cluster amid load and faults, and restores it onto empty nodes.
 * The bucket has faults throughout, and nodes crash during the restore. The history goes on from
 * one cluster to the next, so each read and each retry is checked against what the first had
 * committed.
 */
final class RestoreRun {
  private RestoreRun() {}

  /** Returns the restored cluster. */
  static Simulation run(long seed, @Nullable Consumer<String> trace) {
    var dice = new Dice(new SplittableRandom(~seed));
    RunSettings settings = RunSettings.draw(dice);
    Simulation old = settings.setup(seed).archive(true).trace(trace).start();
    Map<Long, Long> owed = liveAndDie(old, settings, dice);
    String oldFolder = "%016x/".formatted(old.metadata().clusterId());

    Simulation cluster = settings.setup(seed).trace(trace).startInPlaceOf(old);
    cluster.usesFrontDoor = true;
    cluster.trace.add("", () -> "=== the cluster is destroyed, and restored");
    Map<String, byte[]> backup = cluster.bucket().objects.subMap(oldFolder, oldFolder + "~");
    var untouched = new TreeMap<>(backup);
    var bucket = new BucketFaults(cluster);
    restoreAmidCrashes(cluster, dice);
    requireAllThatIsOwed(cluster, owed);

    var nemesis = new Nemesis(cluster, settings);
    var workload = new SimWorkload(cluster, settings);
    cluster.metadata().topics().stream()
        .filter(topic -> !topic.settings().isReadOnly())
        .forEach(topic -> topic.partitionIds().forEach(workload::attach));
    suffer(cluster, nemesis, settings);
    bucket.stop();
    var ending =
        new FinalChecks(cluster, nemesis, new SimAdmin(cluster, settings, _ -> {}), workload);
    if (nemesis.rollbacks.majorityMayBeLost()) {
      ending.healWithoutDemands();
      return cluster;
    }
    ending.demandConvergence();
    cluster.await(
        "the copying to end",
        () ->
            cluster.nodes().stream()
                .allMatch(
                    node -> requireNonNull(node.core().archive()).inheritingPartitions() == 0));
    if (!backup.equals(untouched)) {
      throw Invariant.EVERY_MESSAGE_HAS_A_PLACE.broken("the restore has changed its backup");
    }
    cluster.trace.add("", () -> "=== the backup is deleted");
    backup.clear();
    cluster.runFor(seconds(11)); // The nodes' caches forget it.
    ending.demandConvergence();
    return cluster;
  }

  /**
   * The same with transactions, which write to several partitions, a compacted one and a group.
   * They go on in the restored cluster, and in the end each step must have been committed just
   * once.
   */
  static Simulation runWithTransactions(
      long seed, @Nullable Consumer<String> trace, boolean keepsCuts) {
    return runWithTransactions(seed, trace, keepsCuts, _ -> _ -> {});
  }

  /**
   * {@code startOthers} adds clients to the first cluster, and returns what ends and checks them in
   * the second.
   */
  static Simulation runWithTransactions(
      long seed,
      @Nullable Consumer<String> trace,
      boolean keepsCuts,
      Function<Simulation, Consumer<Simulation>> startOthers) {
    var dice = new Dice(new SplittableRandom(~seed));
    RunSettings settings = RunSettings.draw(dice);
    Simulation old =
        settings
            .setup(seed)
            .archive(bucket -> bucket.graceNanos = seconds(600))
            .trace(trace)
            .start();
    old.isolation = Isolation.STORED;
    var workload = new TransactionWorkload(old, TransactionWorkload.Plant.NONE);
    Consumer<Simulation> finishOthers = startOthers.apply(old);
    old.runFor(dice.scaled(seconds(1), seconds(4)));
    boolean isCalm = dice.chance(0.2);
    Optional<MistakenDeletions> deletions =
        !isCalm && seed % 2 == 0 ? Optional.of(new MistakenDeletions(old)) : Optional.empty();
    if (isCalm) {
      workload.finish();
    } else if (dice.chance(0.6)) {
      var _ = new BucketFaults(old);
      suffer(old, new Nemesis(old, settings), settings);
    }

    deletions.ifPresent(MistakenDeletions::stop);
    Simulation cluster = settings.setup(seed).trace(trace).startInPlaceOf(old);
    cluster.isolation = Isolation.STORED;
    cluster.bucket().objects.keySet().removeIf(key -> !keepsCuts && key.contains("/cut-"));
    restoreAmidCrashes(cluster, dice);
    if (deletions.stream().allMatch(each -> each.undoIn(cluster))) {
      workload.afterRestore(cluster, !isCalm).finish();
      finishOthers.accept(cluster);
    }
    return cluster;
  }

  /** Returns how far each partition must be restored, which is known only after a calm end. */
  private static Map<Long, Long> liveAndDie(Simulation old, RunSettings settings, Dice dice) {
    old.usesFrontDoor = true;
    old.await(
        "a first backup",
        () -> old.bucket().objects.keySet().stream().anyMatch(key -> key.contains("/metadata/")));
    var nemesis = new Nemesis(old, settings);
    var workload = new SimWorkload(old, settings);
    var administrator = new SimAdmin(old, settings, workload::attach);
    var bucket = new BucketFaults(old);
    administrator.start();
    old.runFor(dice.scaled(millis(1), millis(500)));
    suffer(old, nemesis, settings);
    var owed = new TreeMap<Long, Long>();
    if (dice.chance(0.3) && !nemesis.rollbacks.majorityMayBeLost()) {
      administrator.stop();
      bucket.stop();
      new FinalChecks(old, nemesis, administrator, workload).demandConvergence();
      old.runFor(seconds(2));
      old.await(
          "the bucket to catch up",
          () ->
              old.nodes().stream()
                  .allMatch(node -> requireNonNull(node.core().archive()).behindMillis() == 0));
      old.metadata()
          .topics()
          .forEach(
              topic ->
                  topic
                      .partitionIds()
                      .forEach(id -> owed.put(id, old.history.of(id).answers.endOffset())));
    }
    return owed;
  }

  private static void suffer(Simulation cluster, Nemesis nemesis, RunSettings settings) {
    nemesis.start();
    cluster.runFor(settings.chaosNanos());
    cluster.await("the last fault to be complete", () -> !nemesis.isBusy());
    nemesis.stop();
  }

  private static void restoreAmidCrashes(Simulation cluster, Dice dice) {
    long lastNanos = 0;
    for (int crashes = dice.below(4); crashes > 0; crashes--) {
      SimNode node = dice.pick(cluster.nodes());
      lastNanos += dice.scaled(millis(50), millis(1_000));
      cluster.after(lastNanos, node::restart);
    }
    long calmAtNanos = cluster.nanos() + lastNanos;
    RestoreResult result = cluster.restore();
    // A bucket that fails at the very start is taken for a wrong URL, and the operator asks again.
    for (int tries = 0; result instanceof RestoreResult.Refused && tries < 100; tries++) {
      cluster.runFor(millis(300));
      result = cluster.restore();
    }
    if (!(result instanceof RestoreResult.Done)) {
      throw Invariant.CONVERGENCE.broken("the restore ends with " + result);
    }
    cluster.runFor(Math.max(0, calmAtNanos - cluster.nanos()) + 1);
    cluster.awaitReady();
  }

  private static void requireAllThatIsOwed(Simulation cluster, Map<Long, Long> owed) {
    owed.forEach(
        (partitionId, endOffset) -> {
          Placement placement = cluster.metadata().placement(partitionId);
          if (placement == null
              || placement.recovery().cuts().getLast().savedOffset() != endOffset) {
            throw Invariant.EVERY_MESSAGE_HAS_A_PLACE.broken(
                "s%d ended at %d, and is restored as %s"
                    .formatted(partitionId, endOffset, placement));
          }
        });
  }
}
