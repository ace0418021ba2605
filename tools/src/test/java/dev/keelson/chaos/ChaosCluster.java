package dev.keelson.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.node.ManyThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes under test, as their operator sees them. */
public final class ChaosCluster implements AutoCloseable {
  static final int SEEDS = 3;

  private static final int MEMORY_MIB = 256;

  /** What {@code keelson server --help} says that the JVM needs besides. */
  private static final int JVM_MIB = 250;

  /** Only a hang takes this long. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final ObjectMapper JSON = new ObjectMapper();

  /** {@code status} is 0 if no answer came. */
  public record Reply(int status, JsonNode body) {}

  /** Ends a run, once the broken promise that caused it has been recorded. */
  static final class StuckException extends RuntimeException {
    StuckException(String message) {
      super(message);
    }
  }

  final PeerProxy switchboard = new PeerProxy();

  /** Whether clients send less, and nodes run without the JVM's optimizing compiler. */
  final boolean isLight;

  private final ClientHistory history;
  private final LocalCluster cluster;
  private final List<LocalNode> members = new CopyOnWriteArrayList<>();
  private final Set<LocalNode> meantToRun = ConcurrentHashMap.newKeySet();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<String> streams = ConcurrentHashMap.newKeySet();
  private long peakMib;
  private int probes;

  /** {@code plan} has the number of nodes, their folder and ports, and their bucket if any. */
  ChaosCluster(ClientHistory history, LocalCluster.Builder plan, boolean isLight) {
    this.isLight = isLight;
    this.history = history;
    cluster =
        plan.withMqtt()
            .flags("--faults", "--memory", MEMORY_MIB + "m")
            .environment(
                "KEELSON_JAVA_OPTS",
                ManyThreads.JAVA_OPTIONS + (isLight ? " -XX:TieredStopAtLevel=1" : ""))
            .peersVia(switchboard::extension)
            .build();
    members.addAll(cluster.nodes());
  }

  /** Makes a stream, which every node must then list for good. {@code settings} is JSON. */
  public void createStream(String name, String settings) {
    order("PUT", "/v1/streams/" + name, settings);
    streams.add(name);
  }

  /** Each has addresses for Kafka, HTTP and MQTT. Some may be down, and drains replace nodes. */
  public List<LocalNode> members() {
    return List.copyOf(members);
  }

  LocalNode member(int id) {
    return cluster.node(id);
  }

  /** Those of the workloads, in order. */
  List<String> streams() {
    return streams.stream().sorted().toList();
  }

  public LocalNode anyMember() {
    List<LocalNode> now = members();
    return now.get(ThreadLocalRandom.current().nextInt(now.size()));
  }

  public String bootstrapServers() {
    return members.stream()
        .limit(SEEDS)
        .map(node -> node.kafka().toString())
        .collect(Collectors.joining(","));
  }

  public Path directory() {
    return cluster.directory();
  }

  long peakMib() {
    return peakMib;
  }

  void kill(LocalNode node) {
    excuse(node);
    node.kill();
  }

  void stop(LocalNode node) {
    excuse(node);
    int status = node.stop();
    if (status != 0) {
      history.breach(Promise.NO_CRASH, "node " + node.id() + " met SIGTERM with status " + status);
    }
  }

  /** Starts the members that are not running, and waits until they listen. */
  void startAll() {
    members.forEach(this::examine);
    members.parallelStream().filter(node -> !node.isRunning()).forEach(LocalNode::start);
    meantToRun.addAll(members);
  }

  void add() {
    LocalNode node = cluster.addNode();
    members.add(node);
    meantToRun.add(node);
  }

  void drain(LocalNode node) {
    order("PUT", "/v1/nodes/" + node.id() + "/drain", "");
    await(
        () -> {
          JsonNode nodes = call(node, "GET", "/v1/nodes", "").body().path("nodes");
          boolean empty =
              nodes
                  .valueStream()
                  .anyMatch(
                      n -> n.path("id").asInt() == node.id() && n.path("replicas").asInt() == 0);
          return empty ? null : "node " + node.id() + " does not drain: " + nodes;
        });
  }

  void remove(LocalNode node) {
    stop(node);
    members.remove(node);
    order("PUT", "/v1/nodes/" + node.id() + "/dead", "");
    order("DELETE", "/v1/nodes/" + node.id(), "");
    node.wipe();
  }

  /** {@code path} is that of a part's fault, such as {@code fault} or {@code fault/cpu}. */
  void setFault(LocalNode node, String method, String path, String fault) {
    await(() -> failure(call(node, method, "/v1/nodes/" + node.id() + "/" + path, fault)));
  }

  /**
   * Sends an administrative request to any node, and repeats it until one answers that it is done.
   */
  public void order(String method, String path, String body) {
    await(
        () -> {
          Reply reply = call(anyMember(), method, path, body);
          return method.equals("DELETE") && reply.status() == 404 ? null : failure(reply);
        });
  }

  /** A restore can bring back those that were deleted in its last minute. */
  void deleteProbes() {
    for (int probe = Math.max(0, probes - 2); probe <= probes; probe++) {
      order("DELETE", "/v1/streams/probe-" + probe + "?erase=true", "");
    }
  }

  /** Waits until every node calls the cluster healthy, and the controller takes changes. */
  void awaitWhole() {
    order("PUT", "/v1/streams/probe-" + (probes + 1), "");
    order("DELETE", "/v1/streams/probe-" + probes + "?erase=true", "");
    probes++;
    for (LocalNode node : members) {
      await(
          () -> {
            JsonNode status = call(node, "GET", "/v1/status", "").body();
            boolean healthy = status.path("health").asText().equalsIgnoreCase("healthy");
            return healthy ? null : "node " + node.id() + " says " + status.path("reason");
          });
      await(
          Promise.METADATA_STAYS,
          () -> {
            JsonNode streams = call(node, "GET", "/v1/streams", "").body();
            List<String> names = streams.findValuesAsText("name");
            boolean right =
                names.containsAll(this.streams)
                    && names.stream()
                        .filter(name -> name.startsWith("probe-"))
                        .toList()
                        .equals(List.of("probe-" + probes));
            return right ? null : "node " + node.id() + " lists the streams " + names;
          });
    }
  }

  /** Waits until {@code obstacle}, which describes what is still awaited, returns null. */
  public void await(Supplier<@Nullable String> obstacle) {
    await(Promise.PROGRESS, obstacle);
  }

  private void await(Promise promise, Supplier<@Nullable String> obstacle) {
    long deadlineNanos = history.nanos() + PATIENCE.toNanos();
    for (String reason = obstacle.get(); reason != null; reason = obstacle.get()) {
      members.forEach(this::examine);
      if (history.nanos() > deadlineNanos) {
        history.breach(promise, reason);
        saveViews();
        throw new StuckException(reason);
      }
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
  }

  public Reply send(HttpRequest request) {
    try {
      var response = http.send(request, BodyHandlers.ofByteArray());
      return new Reply(response.statusCode(), JSON.readTree(response.body()));
    } catch (IOException e) {
      return new Reply(0, JSON.getNodeFactory().textNode(e.toString()));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Records each error in the nodes' logs. Warnings about a damaged disk are expected. */
  void examineLogs() {
    for (LocalNode node : cluster.nodes()) {
      node.log()
          .lines()
          .filter(line -> line.matches("\\S+ ERROR .*|[\\w.$]+(Exception|Error)\\b.*"))
          .forEach(line -> history.breach(Promise.NO_CRASH, "node " + node.id() + ": " + line));
    }
  }

  @Override
  public void close() {
    cluster.close();
    switchboard.close();
    http.shutdownNow();
  }

  /** One request, which waits for up to ten seconds. */
  public Reply call(LocalNode node, String method, String path, String body) {
    var request = HttpRequest.newBuilder(node.httpUri(path));
    if (method.equals("DELETE") || path.endsWith("/dead") || path.endsWith("/resume-cleanup")) {
      request.header("If-Match", "*");
    }
    return send(
        request
            .method(method, BodyPublishers.ofString(body))
            .timeout(Duration.ofSeconds(10))
            .build());
  }

  void deleteIfUnchanged(String path, String etag) {
    send(
        HttpRequest.newBuilder(anyMember().httpUri(path))
            .header("If-Match", etag)
            .DELETE()
            .timeout(Duration.ofSeconds(10))
            .build());
  }

  private static @Nullable String failure(Reply reply) {
    return reply.status() / 100 == 2 ? null : "the operator is told " + reply;
  }

  /** Keeps beside each node's log how that node sees the cluster, before the faults are mended. */
  private void saveViews() {
    List<String> paths =
        Stream.concat(Stream.of("status"), streams().stream().map(name -> "streams/" + name))
            .toList();
    for (LocalNode node : members) {
      List<String> views =
          paths.stream()
              .map(path -> call(node, "GET", "/v1/" + path, ""))
              .takeWhile(reply -> reply.status() != 0)
              .map(reply -> reply.body().toString())
              .toList();
      try {
        Files.write(directory().resolve("n" + node.id() + ".json"), views);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void excuse(LocalNode node) {
    examine(node);
    meantToRun.remove(node);
  }

  private void examine(LocalNode node) {
    if (!meantToRun.contains(node)) {
      return;
    }
    if (!node.isRunning()) {
      history.breach(Promise.NO_CRASH, "node " + node.id() + " has exited");
      throw new StuckException("node " + node.id() + " has exited");
    }
    long mib = peakResidentMib(node);
    if (mib > Math.max(peakMib, MEMORY_MIB + JVM_MIB)) {
      history.breach(Promise.BOUNDED_MEMORY, "node " + node.id() + " has held " + mib + " MiB");
    }
    peakMib = Math.max(peakMib, mib);
  }

  /** Zero where the system does not say. */
  private static long peakResidentMib(LocalNode node) {
    try {
      return Files.readAllLines(Path.of("/proc/" + node.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
          .sum();
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
