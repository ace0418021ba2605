package dev.keelson.chaos;

import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One run: clients work while faults come and go, and then their record is checked. */
@Command(
    name = "chaos",
    mixinStandardHelpOptions = true,
    description = "Checks Keelson's promises on real nodes, under load and random faults.")
final class Chaos implements Callable<Integer> {
  private static final int EXAMPLES_PER_PROMISE = 5;

  @Option(names = "--minutes", description = "How long faults go on (default: ${DEFAULT-VALUE}).")
  double minutes = 5;

  @Option(names = "--seed", description = "Decides the faults, though not how processes race.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000);

  @Option(
      names = "--under",
      description = "Where the nodes' folders go: 80 MB a minute (default: ${DEFAULT-VALUE}).")
  Path parent = Path.of("target/chaos");

  @Option(
      names = "--faults",
      split = ",",
      description = "Begin with these, however long they take: ${COMPLETION-CANDIDATES}.")
  List<ChaosNemesis.Fault> faults = List.of();

  @Option(
      names = "--draw",
      split = ",",
      description = "Then draw from these (default: all but the recoveries and the restore).")
  List<ChaosNemesis.Fault> drawn = ChaosNemesis.LOSSLESS;

  @Option(names = "--nodes", description = "Three or more (default: ${DEFAULT-VALUE}).")
  int nodes = 5;

  @Option(
      names = "--workloads",
      split = ",",
      description = "Run only these: ${COMPLETION-CANDIDATES}.")
  List<Workloads> chosen = List.of(Workloads.values());

  @Option(
      names = "--light",
      description = "Send a quarter as much, as a run does that has fewer cores than nodes.")
  boolean isLight;

  @Option(names = "--no-bucket", description = "Give the nodes no archive.")
  boolean lacksBucket;

  @Option(names = "--first-port", description = "Take five ports a node from here, not free ones.")
  int firstPort;

  @Option(
      names = "--plant",
      description = "Then plant wrongs in the record, and expect each found.")
  boolean plants;

  private final ClientHistory history = new ClientHistory();
  private final Map<Workloads, Workload> workloads = new EnumMap<>(Workloads.class);

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Chaos()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    return run().isEmpty() ? 0 : 1;
  }

  /** Returns a few examples for each promise that was broken, and then keeps the nodes' folders. */
  List<String> run() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(Files.createDirectories(parent), seed + "-");
    System.out.printf(
        "Seed %d, %d nodes, for %s minutes, in %s%n", seed, nodes, minutes, directory);
    var whole = new Verdict();
    try (var cluster =
        new ChaosCluster(
            history,
            plan(directory),
            isLight || Runtime.getRuntime().availableProcessors() < nodes)) {
      chosen.forEach(name -> workloads.put(name, name.on(cluster, history)));
      if (chosen.contains(Workloads.QUEUES)) {
        // Some jobs come in transactions, and that workload's operator ends those in doubt.
        workloads.computeIfAbsent(Workloads.TRANSACTIONS, name -> name.on(cluster, history));
      }
      torment(cluster);
      cluster.examineLogs();
      whole.count("MiB in a node at most", cluster.peakMib());
    }
    history.breaches.forEach(one -> whole.breach(one.promise(), one.evidence()));
    history.excuses.forEach(whole::excuse);
    var examples = new ArrayList<>(report("CLUSTER", whole));
    workloads.forEach((name, workload) -> examples.addAll(report(name.name(), workload.check())));
    if (plants && examples.isEmpty()) {
      workloads.forEach((name, workload) -> examples.addAll(missedPlants(name, workload)));
    }
    examples.forEach(System.out::println);
    if (examples.isEmpty()) {
      FolderDamage.delete(directory);
      System.out.printf("Seed %d: every promise was kept.%n", seed);
    } else {
      history.losses.forEach(loss -> System.out.println(loss + ": " + loss.safeBelow()));
      System.out.printf("Seed %d FAILED. The nodes' logs and data are in %s.%n", seed, directory);
    }
    return examples;
  }

  private LocalCluster.Builder plan(Path directory) {
    LocalCluster.Builder plan = LocalCluster.ofNodes(nodes).in(directory);
    if (firstPort > 0) {
      plan.portsFrom(firstPort);
    }
    return lacksBucket ? plan : plan.archiveInFolder();
  }

  /** Runs the clients and the faults, and then lets the clients read what is left. */
  private void torment(ChaosCluster cluster) throws InterruptedException {
    cluster.startAll();
    workloads.values().forEach(Workload::start);
    var operator = new DoubtOperator(cluster, history, workloads.values());
    operator.start();
    var disasters =
        new Disasters(cluster, history, loss -> workloads.values().forEach(one -> one.lost(loss)));
    var nemesis = new ChaosNemesis(cluster, history, disasters, drawn, seed);
    try {
      cluster.awaitWhole();
      nemesis.awaitProgress();
      long endNanos = history.nanos() + Duration.ofSeconds(Math.round(60 * minutes)).toNanos();
      faults.forEach(nemesis::deal);
      while (history.nanos() < endNanos && history.breaches.isEmpty()) {
        nemesis.dealOne();
      }
    } catch (ChaosCluster.StuckException e) {
      System.out.println("The faults end early, because " + e.getMessage());
    } catch (UncheckedIOException e) {
      history.breach(Promise.NO_CRASH, "a node cannot be started: " + e.getMessage());
    }
    System.out.println("Faults: " + nemesis.counts());
    workloads.values().forEach(Workload::stop);
    for (Map.Entry<Workloads, Workload> one : workloads.entrySet()) {
      try {
        nemesis.mend();
        one.getValue().drain();
      } catch (RuntimeException e) {
        history.breach(Promise.PROGRESS, one.getKey() + " cannot be read in the end: " + e);
      }
    }
    operator.stop();
  }

  /** Prints the counts, and returns a few examples for each broken promise. */
  private static List<String> report(String name, Verdict verdict) {
    System.out.printf("%s: %s%n  Excused: %s%n", name, verdict.counts(), verdict.excuses());
    var examples = new ArrayList<String>();
    verdict
        .breaches()
        .forEach(
            (promise, all) -> {
              System.out.printf("  BROKEN %d times: %s%n", all.size(), promise);
              all.stream()
                  .limit(EXAMPLES_PER_PROMISE)
                  .forEach(evidence -> examples.add(promise + ": " + evidence));
            });
    return examples;
  }

  private static List<String> missedPlants(Workloads name, Workload workload) {
    var missed = new ArrayList<String>();
    workload
        .plants()
        .forEach(
            (wrong, check) -> {
              var broken = check.get().breaches().keySet();
              System.out.printf("%s with %s: %s%n", name, wrong, broken);
              if (broken.isEmpty()) {
                missed.add("The check of " + name + " misses " + wrong);
              }
            });
    return missed;
  }
}
