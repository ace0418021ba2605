package dev.keelson.chaos;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.chaos.OffsetMonitor.Question;
import dev.keelson.chaos.Promise.Breach;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One run: clients work while faults come and go, and then their record is checked. */
@Command(
    name = "chaos",
    mixinStandardHelpOptions = true,
    description = "Checks Keelson's promises on five real nodes, under load and random faults.")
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

  private final ClientHistory history = new ClientHistory();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Chaos()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    return run().isEmpty() ? 0 : 1;
  }

  /** Returns a few examples for each promise that was broken, and then keeps the nodes' folders. */
  List<Breach> run() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(Files.createDirectories(parent), seed + "-");
    System.out.printf("Seed %d, for %s minutes, in %s%n", seed, minutes, directory);
    List<List<Long>> logs;
    try (var cluster = new ChaosCluster(history, directory)) {
      logs = torment(cluster);
      cluster.examineLogs();
      System.out.printf("Memory: at most %d MiB in a node%n", cluster.peakMib());
    }
    summarize();
    var examples = new ArrayList<Breach>();
    Checker.check(history, logs).stream()
        .collect(groupingBy(Breach::promise))
        .forEach(
            (promise, all) -> {
              System.out.printf("BROKEN %d times: %s%n", all.size(), promise);
              all.stream().limit(EXAMPLES_PER_PROMISE).forEach(examples::add);
            });
    examples.forEach(System.out::println);
    if (examples.isEmpty()) {
      FolderDamage.delete(directory);
      System.out.printf("Seed %d: every promise was kept.%n", seed);
    } else {
      System.out.printf("Seed %d FAILED. The nodes' logs and data are in %s.%n", seed, directory);
    }
    return examples;
  }

  /**
   * Runs the clients and the faults. Returns what the streams hold in the end; nothing if they
   * cannot be read.
   */
  private List<List<Long>> torment(ChaosCluster cluster) throws InterruptedException {
    cluster.open();
    var nemesis = new ChaosNemesis(cluster, history, seed);
    List<ChaosClient> clients = clients(cluster);
    clients.forEach(ChaosClient::start);
    try {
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
    clients.forEach(ChaosClient::stop);
    var lastReader = new OffsetMonitor("last-reader", Question.END_OFFSET, cluster, history);
    try {
      nemesis.mend();
      for (ChaosClient client : clients) {
        client.join();
      }
      return lastReader.readEverything();
    } catch (RuntimeException e) {
      history.breach(Promise.PROGRESS, "the streams cannot be read in the end: " + e);
      return List.of();
    } finally {
      lastReader.finish();
    }
  }

  private List<ChaosClient> clients(ChaosCluster cluster) {
    var clients =
        new ArrayList<>(
            List.of(
                KafkaPublisher.idempotent("idempotent", "none", cluster, history),
                KafkaPublisher.idempotent("idempotent-lz4", "lz4", cluster, history),
                KafkaPublisher.plain("plain", cluster, history),
                AssignedConsumer.live("live-reader", cluster, history),
                AssignedConsumer.wandering("wandering-reader", cluster, history),
                new HttpReader("http-reader", cluster, history),
                new BulkPublisher(cluster, history),
                new SettingsOperator(cluster, history),
                new GroupConsumer("member-1", cluster, history),
                new GroupConsumer("member-2", cluster, history),
                new OffsetMonitor("end-inspector-1", Question.END_OFFSET, cluster, history),
                new OffsetMonitor("end-inspector-2", Question.END_OFFSET, cluster, history),
                new OffsetMonitor(
                    "commit-inspector", Question.COMMITTED_OFFSET, cluster, history)));
    for (int stream = 0; stream < ChaosCluster.STREAMS; stream++) {
      clients.add(new HttpPublisher(stream, cluster, history));
    }
    return clients;
  }

  private void summarize() {
    System.out.printf(
        "Publishes: %s%nReads: %d. End offsets: %d. Commits: %d. Committed offsets: %d.%n",
        history.publishes.stream()
            .collect(groupingBy(ClientHistory.Publish::answer, TreeMap::new, counting())),
        history.reads.size(),
        history.endOffsets.size(),
        history.commits.size(),
        history.committedOffsets.size());
  }
}
