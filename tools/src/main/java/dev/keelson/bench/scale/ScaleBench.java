package dev.keelson.bench.scale;

import dev.keelson.bench.scale.Bystanders.Step;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.status.ClusterStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Fills a new cluster with partitions, and takes it through all that may cost more for that. Each
 * step is one line: its time, the nodes' CPU, the elections that it had no need of, and the longest
 * that {@link Bystanders} waited meanwhile.
 */
public final class ScaleBench {
  /** The parts of a run that can be left out. */
  public enum Part {
    IDLE,
    PUBLISH,
    ADMIN,
    FAILOVER,
    RESTART,
    JOIN,
    HEAP
  }

  private static final String PREFIX = "device-";
  private static final int ACTIVE_PERCENT = 40;
  private static final int SINGLE_CREATIONS = 100;
  private static final int IDLE_PERIODS = 4;
  private static final Duration SETTLING = Duration.ofSeconds(5);
  private static final Duration IDLING = Duration.ofSeconds(15);
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Pattern ELECTIONS =
      Pattern.compile("leader_changes_total\\{cause=\"election\"} (\\S+)");
  private static final Pattern LIVE_BYTES = Pattern.compile("Total +\\d+ +(\\d+)");

  private final LocalCluster cluster;
  private final List<String> topics;
  private final int partitionsEach;
  private final Consumer<String> out;
  private final AdminRequests admin;
  private final List<LocalNode> watched;
  private List<KnownPartition> bystanders = List.of();

  /** How many elections the present step cannot do without. */
  private long neededElections;

  public ScaleBench(LocalCluster cluster, int topics, int partitionsEach, Consumer<String> out) {
    this.cluster = cluster;
    this.topics = IntStream.range(0, topics).mapToObj(i -> PREFIX + i).toList();
    this.partitionsEach = partitionsEach;
    this.out = out;
    admin = new AdminRequests(cluster.node(1));
    watched = new ArrayList<>(cluster.nodes());
  }

  public void run(Set<Part> parts) throws IOException, InterruptedException {
    admin.create(List.of(Bystanders.TOPIC), 10 * watched.size());
    awaitHealth();
    bystanders = KnownPartition.listedBy(admin.node(), Bystanders.TOPIC);
    Bystanders.watch(watched, bystanders, ScaleBench::settle);

    out.accept(
        "%,d topics of %,d partitions, on %d nodes"
            .formatted(topics.size(), partitionsEach, watched.size()));
    out.accept(
        "%-38s %8s %7s %9s %10s %10s"
            .formatted("", "seconds", "CPU-s", "elections", "control ms", "publish ms"));
    measure("nothing", ScaleBench::settle);
    measure("create, until all are led", () -> create(topics, partitionsEach) + awaitHealth());
    measure("nothing", ScaleBench::settle);
    if (parts.contains(Part.IDLE)) {
      idle();
    }
    if (parts.contains(Part.PUBLISH)) {
      publish();
    }
    if (parts.contains(Part.ADMIN)) {
      administer();
    }
    if (parts.contains(Part.FAILOVER) || parts.contains(Part.RESTART)) {
      LocalNode victim = watched.removeLast();
      failOver(victim);
      if (parts.contains(Part.RESTART)) {
        restart(victim);
      }
    }
    if (parts.contains(Part.JOIN)) {
      measure("add a node, until it is ready", () -> "node " + cluster.addNode().id());
      measure("its first moves", ScaleBench::settle);
    }
    if (parts.contains(Part.HEAP)) {
      weighHeap();
    }
  }

  private String create(List<String> names, int partitions) throws IOException {
    neededElections += (long) names.size() * partitions;
    return admin.create(names, partitions);
  }

  private static String settle() throws InterruptedException {
    Thread.sleep(SETTLING);
    return "";
  }

  /** At first the nodes still compile, and write their checkpoint of the new partitions. */
  private void idle() throws InterruptedException {
    var cores = new ArrayList<String>();
    while (cores.size() < IDLE_PERIODS) {
      double before = cpuSeconds();
      Thread.sleep(IDLING);
      cores.add("%.3f".formatted((cpuSeconds() - before) / IDLING.toSeconds() / watched.size()));
    }
    out.accept(
        "idle, cores a node in each %d s: %s"
            .formatted(IDLING.toSeconds(), String.join(", ", cores)));
  }

  private void publish() throws IOException, InterruptedException {
    var all = new ArrayList<>(KnownPartition.listedBy(admin.node(), PREFIX));
    Collections.shuffle(all);
    List<KnownPartition> active = all.subList(0, (int) ((long) all.size() * ACTIVE_PERCENT / 100));
    for (String time : List.of("once", "again", "a third time")) {
      measure(
          "publish to %,d, %s".formatted(active.size(), time),
          () -> {
            KnownPartition.publishToAll(active, target -> cluster.node(target.leader()));
            return "";
          });
    }
  }

  private void administer() throws IOException, InterruptedException {
    for (var reader : admin.readers(topics).entrySet()) {
      measure(reader.getKey(), reader.getValue());
    }
    measure("change one topic's retention", () -> admin.keepForEver(topics.getFirst()));
    List<String> extra = IntStream.range(0, SINGLE_CREATIONS).mapToObj(i -> "extra-" + i).toList();
    measure(
        "create and delete 100 topics in turn",
        () -> {
          for (String name : extra) {
            create(List.of(name), 1);
            admin.delete(List.of(name));
          }
          return "";
        });
    List<String> more =
        topics.stream().limit(Math.ceilDiv(topics.size(), 25)).map(name -> "more-" + name).toList();
    String partitions = "%,d more partitions".formatted(more.size() * partitionsEach);
    measure("create " + partitions, () -> create(more, partitionsEach) + awaitHealth());
    measure("delete them", () -> admin.delete(more));
  }

  private void failOver(LocalNode victim) throws IOException, InterruptedException {
    List<KnownPartition> orphans =
        KnownPartition.listedBy(admin.node(), "").stream()
            .filter(each -> each.leader() == victim.id())
            .toList();
    Function<KnownPartition, LocalNode> survivor =
        target ->
            cluster.node(
                target.replicas().stream()
                    .filter(id -> id != victim.id())
                    .findFirst()
                    .orElseThrow());
    measure(
        "kill a node, until all it led save",
        () -> {
          neededElections = orphans.size();
          ProcessHandle.of(victim.pid()).ifPresent(ProcessHandle::destroyForcibly);
          KnownPartition.publishToAll(orphans, survivor);
          return "it led %,d".formatted(orphans.size());
        });
    victim.kill();
  }

  private void restart(LocalNode victim) throws IOException, InterruptedException {
    measure(
        "start it, until all is well",
        () -> {
          victim.start();
          victim.awaitReady();
          return awaitHealth();
        });
    watched.add(victim);
  }

  /** This stops the node for a full collection, so it comes last. */
  private void weighHeap() throws IOException {
    LocalNode node = admin.node();
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, String.valueOf(node.pid()), "GC.class_histogram").start();
    String histogram = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    out.accept("live heap of node 1: %.0f MB".formatted(numberIn(histogram, LIVE_BYTES) / 1e6));
  }

  private void measure(String name, Step step) throws IOException, InterruptedException {
    neededElections = 0;
    long electionsBefore = elections();
    double cpuBefore = cpuSeconds();
    Bystanders.Outcome outcome = Bystanders.watch(watched, bystanders, () -> attempt(step));
    double cpu = cpuSeconds() - cpuBefore;
    out.accept(
        "%-38s %8.2f %7.1f %,9d %10.0f %10.0f  %s"
            .formatted(
                name,
                outcome.tookNanos() / 1e9,
                cpu,
                Math.max(0, elections() - electionsBefore - neededElections),
                outcome.longestAnswerNanos() / 1e6,
                outcome.longestPublishNanos() / 1e6,
                outcome.remark())
            .stripTrailing());
  }

  private static String attempt(Step step) throws InterruptedException {
    try {
      return step.run();
    } catch (IOException e) {
      return "FAILED: " + e;
    }
  }

  private String awaitHealth() throws IOException, InterruptedException {
    var api = new ApiClient(admin.node().httpUri("/"));
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      ClusterStatus status = api.status();
      int led = status.nodes().stream().mapToInt(ClusterStatus.NodeView::leads).sum();
      if (status.partitions().underReplicated() == 0 && led >= status.partitions().total()) {
        return "";
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(status.reason());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private long elections() throws IOException, InterruptedException {
    var counts = new ArrayList<Callable<Double>>();
    watched.forEach(
        node -> counts.add(() -> numberIn(new AdminRequests(node).get("/metrics"), ELECTIONS)));
    return BlockingConnection.inParallel(counts).stream().mapToLong(Double::longValue).sum();
  }

  private static double numberIn(String text, Pattern pattern) throws IOException {
    Matcher found = pattern.matcher(text);
    if (!found.find()) {
      throw new IOException("a node's report has no " + pattern);
    }
    return Double.parseDouble(found.group(1));
  }

  private double cpuSeconds() {
    return watched.stream()
            .flatMap(
                node ->
                    ProcessHandle.of(node.pid())
                        .flatMap(each -> each.info().totalCpuDuration())
                        .stream())
            .mapToLong(Duration::toMillis)
            .sum()
        / 1e3;
  }
}
