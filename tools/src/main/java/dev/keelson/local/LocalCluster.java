package dev.keelson.local;

import static java.util.stream.Collectors.joining;

import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.peer.Address;
import dev.keelson.security.NodeSecrets;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.setup.Keyring;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Nodes numbered from 1, each a process started by {@code bin/keelson server}. None outlives this
 * process, however it ends.
 *
 * {@snippet :
 * try (var cluster = LocalCluster.ofNodes(3).flags("--faults").start()) {
 *   String bootstrapServers = cluster.bootstrapServers();
 *   cluster.node(2).kill();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  private static final int MAX_SEEDS = 3;

  private final Builder plan;
  private final Path directory;
  private final Reaper reaper;
  private final String seeds;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();

  /** Whether no node has had a folder yet, so that there can be no members to listen for. */
  private final boolean isNew;

  private volatile boolean isFounded;

  private LocalCluster(Builder plan) throws IOException {
    this.plan = plan;
    directory =
        plan.directory == null
            ? Files.createTempDirectory(Files.createDirectories(plan.parent), "keelson-")
            : Files.createDirectories(plan.directory.toAbsolutePath());
    reaper = new Reaper(plan.directory == null ? directory : null);
    List<Ports> ports = IntStream.rangeClosed(1, plan.size).mapToObj(plan.ports).toList();
    seeds =
        IntStream.rangeClosed(1, Math.min(plan.size, MAX_SEEDS))
            .mapToObj(id -> plan.detour.apply(id, ports.get(id - 1).peer()).toString())
            .collect(joining(","));
    ports.forEach(this::define);
    isNew = nodes.stream().noneMatch(node -> Files.exists(node.dataDirectory()));
  }

  public static Builder ofNodes(int size) {
    return new Builder(size);
  }

  /** The script that started this process, or else that of the checkout in the working folder. */
  public static Path launcher() {
    return Path.of(System.getProperty("keelson.launcher", "bin/keelson")).toAbsolutePath();
  }

  public List<LocalNode> nodes() {
    return List.copyOf(nodes);
  }

  public LocalNode node(int id) {
    return nodes.get(id - 1);
  }

  /** Every node's Kafka address, in the form of a client's {@code bootstrap.servers}. */
  public String bootstrapServers() {
    return nodes.stream().map(node -> node.kafka().toString()).collect(joining(","));
  }

  /** Holds the folder {@code nID} and the file {@code nID.log} for each node. */
  public Path directory() {
    return directory;
  }

  /** Starts one more node, and waits until it has joined. */
  public synchronized LocalNode addNode() {
    LocalNode node = define(plan.ports.apply(nodes.size() + 1));
    node.start();
    node.awaitReady();
    return node;
  }

  /** Starts, all at once, the nodes that are not running, and waits until every node is ready. */
  public void startAll() {
    nodes.stream().filter(node -> !node.isRunning()).forEach(LocalNode::launch);
    // A node that cannot start says why, while those that wait for it say nothing.
    nodes.forEach(node -> node.awaitLog("is listening"));
    nodes.forEach(LocalNode::awaitReady);
  }

  /** Every node's log, for the message of a failed test. */
  public String logs() {
    return nodes.stream().map(n -> "--- node " + n.id() + "\n" + n.log()).collect(joining());
  }

  /** Kills every node, and deletes the folder unless the caller chose it. */
  @Override
  public synchronized void close() {
    try {
      for (LocalNode node : nodes) {
        node.release();
      }
      reaper.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Does what {@code keelson init} does, if every seed runs, and until that has succeeded once. So
   * seeds that are wiped later wait for their cluster, as any others would.
   */
  private void found() {
    if (isFounded || !nodes.stream().limit(MAX_SEEDS).allMatch(LocalNode::isRunning)) {
      return;
    }
    try {
      ApiClient client = administrator();
      if (client != null) {
        client.send("PUT", isNew ? "/v1/cluster?listenMillis=0" : "/v1/cluster", null);
      } else if (isNew) {
        System.err.println(
            "keelson: no admin.password is at hand, so run 'keelson init' yourself.");
      }
      isFounded = true;
    } catch (IOException e) {
      // An earlier release founds its cluster unasked, and an existing cluster may refuse the
      // administrator's first password.
      isFounded = ApiException.isFinal(e);
    }
  }

  /** Null if the nodes are secured, and their folder is not where {@code keelson secure} put it. */
  private @Nullable ApiClient administrator() throws IOException {
    List<String> words = plan.flags.stream().flatMap(w -> Stream.of(w.split("=", 2))).toList();
    int flag = words.indexOf("--security");
    if (flag < 0) {
      return new ApiClient(node(1).httpUri("/"));
    }
    Path secrets = Path.of(words.get(flag + 1));
    var keyring = new Keyring(secrets.resolve("../.."));
    if (!Files.exists(keyring.passwordFile())) {
      return null;
    }
    var access =
        new ClientAccess(
            keyring.authorityFile(),
            Files.readAllLines(secrets.resolve(NodeSecrets.ADMINISTRATOR)).getFirst(),
            Files.readString(keyring.passwordFile()).strip());
    return new ApiClient(
        List.of(URI.create("https://" + node(1).http())),
        HttpClient.newBuilder().sslContext(access.sslContext()),
        Map.of("Authorization", access.basicAuthorization()));
  }

  private LocalNode define(Ports ports) {
    int id = nodes.size() + 1;
    var flags = new ArrayList<>(List.of("--seeds", seeds));
    Address reached = plan.detour.apply(id, ports.peer());
    if (!reached.equals(ports.peer())) {
      flags.addAll(List.of("--advertise-peer", reached.toString()));
    }
    if (plan.racks > 0) {
      flags.addAll(List.of("--rack", "rack" + (1 + (id - 1) % plan.racks)));
    }
    if (plan.hasArchive) {
      flags.addAll(List.of("--archive", "file://" + directory.resolve("archive")));
    }
    if (plan.hasMqtt) {
      flags.addAll(List.of(LocalNode.MQTT_OPTION, plan.mqtt.apply(ports, id).toString()));
    }
    flags.addAll(plan.flags);
    var node = new LocalNode(id, ports, directory, flags, plan.environment, reaper, this::found);
    nodes.add(node);
    return node;
  }

  /** What a cluster is to be like. */
  public static final class Builder {
    private final int size;
    private final List<String> flags = new ArrayList<>();
    private final Map<String, String> environment = new HashMap<>();
    private IntFunction<Ports> ports = _ -> Ports.free();
    private BiFunction<Integer, Address, Address> detour = (_, listened) -> listened;
    private BiFunction<Ports, Integer, Address> mqtt = Ports::mqtt;
    private int racks;
    private boolean hasMqtt;
    private boolean hasArchive;
    private @Nullable Path directory;
    private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    private Builder(int size) {
      this.size = size;
    }

    /** Keeps data and logs in this folder, and leaves it behind. The default is a temporary one. */
    public Builder in(Path directory) {
      this.directory = directory;
      return this;
    }

    /** Makes the temporary folder within this one, which may be on a disk of one's choice. */
    public Builder under(Path parent) {
      this.parent = parent.toAbsolutePath();
      return this;
    }

    /** Adds options of {@code keelson server}, for every node. */
    public Builder flags(String... words) {
      flags.addAll(List.of(words));
      return this;
    }

    /** Gives the nodes the folder {@code archive}, beside their own, for a bucket. */
    public Builder archiveInFolder() {
      hasArchive = true;
      return this;
    }

    /** Deals the nodes out to this many racks: with three, nodes 1, 4 and 7 share one. */
    public Builder racks(int count) {
      racks = count;
      return this;
    }

    /** Has nodes reach each other through a proxy, given each one's id and its own peer address. */
    public Builder peersVia(BiFunction<Integer, Address, Address> proxy) {
      detour = proxy;
      return this;
    }

    /** Sets a variable, such as {@code KEELSON_JAVA_OPTS}, for every node. */
    public Builder environment(String name, String value) {
      environment.put(name, value);
      return this;
    }

    /** Has every node listen for MQTT: with the usual ports, from 1883 on. */
    public Builder withMqtt() {
      hasMqtt = true;
      return this;
    }

    /** Puts node 1 on 9092 (Kafka) and 8080 (HTTP), node 2 on the next, and so on, where free. */
    public Builder usualPorts() {
      ports = Ports::usual;
      return this;
    }

    /** Gives each node five ports in a row, from this one on. */
    public Builder portsFrom(int first) {
      ports = id -> Ports.from(first + 5 * (id - 1));
      mqtt = (own, _) -> own.next();
      return this;
    }

    /** Chooses the ports and the folder, but starts no node. */
    public LocalCluster build() {
      try {
        return new LocalCluster(this);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Starts every node, and waits until all are ready. */
    public LocalCluster start() {
      LocalCluster cluster = build();
      try {
        cluster.startAll();
        return cluster;
      } catch (RuntimeException e) {
        cluster.close();
        throw e;
      }
    }
  }
}
