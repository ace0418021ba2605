package dev.keelson.sim;

import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.checks.Liveness;
import dev.keelson.sim.queues.QueueWorkload;
import dev.keelson.sim.transactions.TransactionWorkload;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs random clusters under random faults, and checks every invariant.")
public final class Simulate implements Callable<Integer> {
  private static final int PROGRESS_EVERY = 1_000;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run.")
  long count = 1_000;

  @Option(names = "--from", paramLabel = "S", description = "The first seed.")
  long first = 1;

  @Option(names = "--seed", paramLabel = "S", description = "Replay one seed, and write its trace.")
  @Nullable Long replayed;

  @Option(names = "--threads", paramLabel = "T", description = "How many seeds run at once.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", paramLabel = "N", description = "Stop after so many.")
  long maxFailures = 20;

  // This reaches the code for recoveries. It is off since such runs may lose saved messages, which
  // ordinary runs must never do. Turn it on after changing a recovery. The gain was not measured.
  // See journal/recover.md.
  @Option(names = "--recoveries", description = "Lose majorities instead, and recover from that.")
  boolean recoveries;

  // This reaches the code that forgets and refuses producers. It is off since it takes the place of
  // the ordinary runs. Turn it on after changing how producers are remembered. The gain was not
  // measured. See journal/bugs/w1-forgotten-producers.md.
  @Option(names = "--crowds", description = "Have more producers than there is room for instead.")
  boolean crowds;

  // This reaches the code for transactions. It is off since it takes the place of the ordinary
  // runs. Turn it on after changing a coordinator, reads or compaction. The gain was not measured.
  // See journal/transactions.md.
  @Option(names = "--transactions", description = "Have the clients use transactions instead.")
  boolean transactions;

  // This reaches the code for queues. It is off since it takes the place of the ordinary runs. Turn
  // it on after changing queues, hand-offs or a partition's state. The gain was not measured. See
  // journal/queues.md.
  @Option(names = "--queues", description = "Have the clients be a queue's workers instead.")
  boolean queues;

  // This reaches the code for tiering, also with --recoveries or --crowds. It is off since ordinary
  // runs cover
  // nodes that have no bucket. Turn it on after changing the archive, retention or snapshots. The
  // gain was not measured. See journal/archive-tiering.md.
  @Option(names = "--archive", description = "Give the nodes a bucket, which has faults too.")
  boolean archive;

  // This reaches the code for restores. It is off since it takes the place of the ordinary runs.
  // Turn
  // it on after changing backups or a partition's state. The gain was not measured. See
  // journal/backup-and-restore.md.
  @Option(names = "--restores", description = "Destroy the cluster instead, and restore it.")
  boolean restores;

  // This reaches what breaks only after minutes or hours. It is off since such a run takes many
  // times as long. Turn it on after changing a timer or an average. See
  // journal/bugs/co1-long-freeze-ends-hand-offs.md.
  @Option(names = "--long-faults", description = "Let some faults last for up to three hours.")
  boolean longFaults;

  // This has spares vote in most runs, where ordinary faults are mostly too short for that. It is
  // off since such a run takes some times as long. Turn it on after changing spares, memberships or
  // placements. See journal/spares-model.md.
  @Option(names = "--spares", description = "Let one node after another be bad for many seconds.")
  boolean spares;

  // This compares reads by key with a model. It is off since it takes the place of the ordinary
  // runs. Turn it on after changing those reads, or compaction. See journal/reads-by-key.md.
  @Option(names = "--keys", description = "Have the clients read by key instead.")
  boolean keys;

  private final LongSummaryStatistics simulatedNanos = new LongSummaryStatistics();
  private Liveness.Tally probes = Liveness.Tally.NONE;
  private long faults;
  private long elections;
  private long entries;
  private long sparesThatVoted;
  private long failures;
  private long runsWithAnOverloadedDisk;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    if (queues && (crowds || longFaults || keys || (spares && recoveries))) {
      System.err.println(
          "--queues goes with --archive, --spares, --transactions, --restores, or --recoveries without --spares");
      return 2;
    }
    if (spares && (restores || crowds || longFaults || keys)) {
      System.err.println("--spares goes only with --archive, --transactions and --recoveries");
      return 2;
    }
    return replayed != null ? replay(replayed) : runMany();
  }

  private SeededRun.Summary runWithQueues(long seed, @Nullable Consumer<String> trace) {
    if (restores) {
      return QueueRun.withARestore(seed, trace);
    } else if (transactions) {
      return QueueRun.withTransactions(seed, trace, archive, spares, QueueWorkload.Plant.NONE);
    }
    return recoveries
        ? QueueRun.withRecoveries(seed, trace, archive)
        : QueueRun.run(seed, trace, archive, spares, QueueWorkload.Plant.NONE);
  }

  private SeededRun.Summary run(long seed, @Nullable Consumer<String> trace) {
    if (queues) {
      return runWithQueues(seed, trace);
    }
    if (spares) {
      return runWithSpares(seed, trace);
    }
    if (transactions && !restores) {
      return TransactionRun.run(seed, trace, archive, TransactionWorkload.Plant.NONE);
    }
    if (restores) {
      return SeededRun.Summary.of(
          transactions
              ? RestoreRun.runWithTransactions(seed, trace, true)
              : RestoreRun.run(seed, trace),
          0,
          Liveness.Tally.NONE,
          false);
    }
    if (keys) {
      return KeyRun.run(seed, trace, archive);
    }
    if (crowds) {
      Simulation simulation = new CrowdedRun(seed, trace, archive).run().simulation;
      return SeededRun.Summary.of(simulation, 0, Liveness.Tally.NONE, false);
    }
    if (recoveries) {
      RecoveryRun run =
          archive ? RecoveryRun.withAnArchive(seed, trace) : new RecoveryRun(seed, trace);
      return SeededRun.Summary.of(run.run(), 0, Liveness.Tally.NONE, false);
    }
    return SeededRun.run(seed, trace, archive, longFaults);
  }

  private SeededRun.Summary runWithSpares(long seed, @Nullable Consumer<String> trace) {
    if (recoveries) {
      return RecoveryRun.summaryWithSpares(seed, trace, archive);
    }
    return transactions
        ? TransactionRun.withBadNodes(seed, trace, archive)
        : SeededRun.withBadNodes(seed, trace, archive);
  }

  private int replay(long seed) throws IOException {
    Path file = Files.createDirectories(Path.of("target", "simulate")).resolve(seed + ".trace");
    System.out.println("The trace is in " + file);
    try (var out = new PrintWriter(Files.newBufferedWriter(file))) {
      try {
        System.out.println("seed " + seed + " passes: " + run(seed, out::println));
        return 0;
      } catch (RuntimeException | AssertionError failure) {
        failure.printStackTrace(out);
        failure.printStackTrace(System.out);
        return 1;
      }
    }
  }

  /**
   * A digest of every frame that was sent, and when. A change that only moves code leaves it the
   * same.
   */
  private long digest;

  private int runMany() {
    long startNanos = System.nanoTime();
    var next = new AtomicLong(first);
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(() -> work(next));
      }
    }
    long passed = simulatedNanos.getCount();
    var system =
        (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    System.out.printf(
        "%d seeds passed and %d failed in %d s, at %.3f s of CPU a seed. Those that passed had"
            + " %.1f simulated hours, %d faults, %d elections, %d spares that voted and %d"
            + " committed entries.%n",
        passed,
        failures,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        system.getProcessCpuTime() / 1e9 / (double) (passed + failures),
        simulatedNanos.getSum() / 3.6e12,
        faults,
        elections,
        sparesThatVoted,
        entries);
    System.out.printf(
        "They saved %d publishes that were owed: %d during faults, and %d of those after a wait.%n",
        probes.probes(), probes.duringFaults(), probes.late());
    System.out.printf(
        "In %d of them a node was excused for a while, because load alone had put its disk behind.%n",
        runsWithAnOverloadedDisk);
    System.out.printf("The digest of their histories is %016x.%n", digest);
    return failures == 0 && passed == count ? 0 : 1;
  }

  private void work(AtomicLong next) {
    for (long seed = next.getAndIncrement(); goesOn(seed); seed = next.getAndIncrement()) {
      try {
        passed(run(seed, null));
      } catch (RuntimeException | AssertionError | StackOverflowError failure) {
        failed(seed, failure);
      }
    }
  }

  private synchronized boolean goesOn(long seed) {
    return seed < first + count && failures < maxFailures;
  }

  private synchronized void passed(SeededRun.Summary summary) {
    simulatedNanos.accept(summary.simulatedNanos());
    probes = probes.plus(summary.probes());
    faults += summary.faults();
    runsWithAnOverloadedDisk += summary.excusedAnOverloadedDisk() ? 1 : 0;
    elections += summary.elections();
    entries += summary.entries();
    sparesThatVoted += summary.spares();
    digest += summary.fingerprint();
    if (simulatedNanos.getCount() % PROGRESS_EVERY == 0) {
      System.out.println(simulatedNanos.getCount() + " passed");
    }
  }

  private synchronized void failed(long seed, Throwable failure) {
    failures++;
    String what =
        failure instanceof Invariant.Violation ? failure.getMessage() : failure.toString();
    System.out.printf(
        "FAILED, replay with bin/simulate%s%s%s --seed %d: %s%n",
        (spares ? " --spares" : "") + (queues ? " --queues" : "") + (keys ? " --keys" : ""),
        transactions
            ? " --transactions"
            : crowds
                ? " --crowds"
                : recoveries ? " --recoveries" : longFaults ? " --long-faults" : "",
        restores ? " --restores" : archive ? " --archive" : "",
        seed,
        String.valueOf(what).strip().lines().findFirst().orElse(""));
  }
}
