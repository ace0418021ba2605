package dev.keelson.bench;

import dev.keelson.bench.flood.Flooder;
import dev.keelson.bench.job.ClientSettings;
import dev.keelson.bench.job.ClientSettings.Consumers;
import dev.keelson.bench.job.Job;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Tick;
import dev.keelson.bench.result.Workload;
import dev.keelson.bench.socket.DeviceCredentials;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.setup.Keyring;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a load on a local cluster, while injecting faults into it and metering its nodes. */
public final class Testbed {
  private final LocalCluster cluster;
  private final @Nullable ClientAccess access;
  private final List<Fault> faults;
  private final Consumer<String> announce;
  private @Nullable Flooder flooder;

  /** {@code access} is null unless the nodes are secured. */
  public Testbed(
      LocalCluster cluster,
      @Nullable ClientAccess access,
      List<Fault> faults,
      Consumer<String> announce) {
    this.access = access;
    this.cluster = cluster;
    this.faults = faults;
    this.announce = announce;
  }

  /** Nodes that have the fault layer, with this much added to every fsync. */
  public static LocalCluster.Builder nodes(int count, int fsyncMillis) {
    return LocalCluster.ofNodes(count)
        .flags("--faults", "--fsync-delay-ms", String.valueOf(fsyncMillis));
  }

  /** Adds the fleet, and lets its devices publish to every stream. */
  public void admit(DeviceCredentials fleet) throws IOException, GeneralSecurityException {
    ApiClient api = api(cluster.node(1));
    api.send("PUT", "/v1/fleets/" + DeviceCredentials.FLEET, fleet.fleet());
    String everyDevice = AccountKeys.anyDevice(DeviceCredentials.FLEET);
    var rule = Map.of("user", everyDevice, "operation", "write", "name", "*");
    api.change("PATCH", "/v1/rules", api.tagOf("/v1/rules"), Map.of("add", List.of(rule)));
  }

  /** Secures the nodes with a new keyring, and returns its administrator's access. */
  public static ClientAccess secure(LocalCluster.Builder nodes, Keyring keyring)
      throws IOException, GeneralSecurityException {
    keyring.create("admin");
    nodes.flags("--security", keyring.issueNode(List.of("127.0.0.1")).toString());
    String password = Files.readString(keyring.passwordFile()).strip();
    return new ClientAccess(keyring.authorityFile(), keyring.administrator(), password);
  }

  /**
   * Creates the streams for a load of Kafka producers and one consumer, with each fault watched.
   */
  public Job plainJob(
      Workload workload, int requestTimeoutMillis, int connectTimeoutMillis, long seed)
      throws IOException, InterruptedException {
    try (var topics = new Topics(cluster.bootstrapServers(), access, "bench", workload.streams())) {
      topics.create(3, Map.of());
      var readers = new Consumers(1, null, null, true);
      return new Job(
          Job.Protocol.KAFKA,
          workload,
          new ClientSettings(
              requestTimeoutMillis, connectTimeoutMillis, 45, List.of(), access, readers),
          Fault.watches(faults, true),
          topics.brokers(),
          List.of(),
          topics.targets(workload, 0, 1),
          seed,
          (int) Math.ceil(workload.rate() / 16_000));
    }
  }

  public Testbed floodedBy(Flooder flooder) {
    this.flooder = flooder;
    return this;
  }

  public Result run(Generator generator, Workload workload, Instant start, Consumer<Tick> progress)
      throws IOException, InterruptedException {
    Instant from = start.plusSeconds(workload.warmupSeconds());
    Instant to = from.plusSeconds(workload.seconds());
    var threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var cost = threads.submit(() -> new NodeMeter(cluster).measure(from, to));
      var injected = threads.submit(() -> injectAll(from, to));
      var flooded = threads.submit(() -> flood(from));
      Result result = generator.run(start, progress);
      flooded.get();
      injected.get();
      return result.plus(cost.get());
    } catch (ExecutionException e) {
      throw new IOException("the run is void, because a fault failed: " + e.getCause(), e);
    } finally {
      threads.shutdownNow();
    }
  }

  private boolean flood(Instant from) throws IOException, InterruptedException {
    if (flooder != null) {
      flooder.run(from, announce);
    }
    return true;
  }

  private boolean injectAll(Instant from, Instant to) throws IOException, InterruptedException {
    if (!faults.isEmpty()) {
      // The first HTTP call takes a good part of a second, which would delay the first fault.
      api(cluster.node(1)).nodeStatus();
    }
    for (Fault fault : faults) {
      Thread.sleep(Duration.between(Instant.now(), from.plusSeconds(fault.second())));
      announce.accept(fault.toString());
      inject(fault, to);
    }
    return true;
  }

  private void inject(Fault fault, Instant end) throws IOException, InterruptedException {
    if (fault.verb() == Fault.Verb.ROLL) {
      roll(Duration.ofSeconds(fault.amount()), end);
    }
    var injections = new ArrayList<Callable<Boolean>>();
    fault.nodes().ids().forEach(id -> injections.add(() -> inject(fault, cluster.node(id))));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> injection : threads.invokeAll(injections)) {
        injection.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(fault + ": " + e.getCause(), e);
    }
  }

  private boolean inject(Fault fault, LocalNode node) throws IOException {
    int id = node.id();
    switch (fault.verb()) {
      case SLOW -> api(node).slowDisk(id, Duration.ofMillis(fault.amount()), 100);
      case SPIKY ->
          api(node).slowDisk(id, Duration.ofMillis(fault.amount()), fault.arguments().getLast());
      case FREEZE -> api(node).stallDisk(id);
      case HEAL -> api(node).healDisk(id);
      case KILL -> node.kill();
      case STOP -> node.stop();
      case START -> node.start();
      case PAUSE -> node.pause();
      case STUTTER -> api(node).stutter(id, fault.amount());
      case STARVE -> api(node).starve(id, fault.amount());
      case RESUME -> {
        node.resume();
        api(node).healCpu(id);
      }
      case CUT -> api(node).cutOff(id);
      case LOSSY -> api(node).losePackets(id, fault.amount());
      case DELAY, DISTANT -> api(node).delayPackets(id, fault.amount());
      case JOIN -> api(node).healNetwork(id);
      case ROLL -> throw new IllegalArgumentException("a rolling restart names no nodes");
    }
    return true;
  }

  private ApiClient api(LocalNode node) throws IOException {
    return access == null
        ? new ApiClient(node.httpUri("/"))
        : new ApiClient(
            List.of(URI.create("https://" + node.http())),
            HttpClient.newBuilder().sslContext(access.sslContext()),
            Map.of("Authorization", access.basicAuthorization()));
  }

  private void roll(Duration gap, Instant end) throws IOException, InterruptedException {
    for (LocalNode node : cluster.nodes()) {
      if (Instant.now().isAfter(end)) {
        throw new IOException("the load ended before node " + node.id() + "'s turn to restart");
      }
      announce.accept("restart " + node.id());
      node.restart();
      node.awaitReady();
      Thread.sleep(gap);
    }
  }
}
