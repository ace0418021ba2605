package dev.keelson.http;

import dev.keelson.core.Core;
import dev.keelson.door.FrontDoor;
import dev.keelson.fault.FaultLayer;
import dev.keelson.group.Groups;
import dev.keelson.group.SimGroups;
import dev.keelson.http.network.HostNames;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.keys.KeyReads;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.metrics.Metrics;
import dev.keelson.metrics.NodeMetrics;
import dev.keelson.metrics.QueueMetrics;
import dev.keelson.metrics.QuotaMetrics;
import dev.keelson.mqtt.state.KeptSessions;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.host.QueueHost;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.status.NodeMonitor;
import dev.keelson.status.NodeStatus;
import dev.keelson.status.ReturnedNotices;
import dev.keelson.transaction.Coordinator;
import dev.keelson.transaction.TransactionReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real HTTP listener, on every node of a simulation. The loop stands in for the workers. */
public final class SimHttp {
  /** These nodes run no coordinators, so a test says what those answer. */
  public Coordinator coordinator = (_, done) -> done.accept(TransactionReply.NOT_HERE);

  static final int BUFFER_BYTES = 256 << 10;

  /** One heap account for the listeners of all nodes. */
  final MemoryAccount heap = MemoryAccount.unlimited();

  final MemoryAccount direct = MemoryAccount.unlimited();

  /** While this is set, what is handed to the workers is never done. */
  boolean workersAreStuck;

  /** Every node reports these. */
  public final List<NodeStatus.Notice> notices = new ArrayList<>();

  /** Whether each node also tells of the set-aside messages that it really has. */
  public boolean reportsReturns;

  private final Simulation cluster;
  private final Map<Integer, HttpListener> listeners = new HashMap<>();
  private final Map<Integer, Groups> groupsByNode = new HashMap<>();

  private final Function<SimNode, @Nullable FaultLayer> faults;
  private final @Nullable Function<SimNode, KeptSessions> mqtt;

  public SimHttp(Simulation cluster) {
    this(cluster, _ -> null);
  }

  public SimHttp(Simulation cluster, Function<SimNode, @Nullable FaultLayer> faults) {
    this(cluster, faults, null);
  }

  /**
   * With {@code mqtt}, an operator sees those sessions, and the clients of the nodes' own doors.
   */
  public SimHttp(
      Simulation cluster,
      Function<SimNode, @Nullable FaultLayer> faults,
      @Nullable Function<SimNode, KeptSessions> mqtt) {
    this.mqtt = mqtt;
    this.faults = faults;
    this.cluster = cluster;
    cluster.onEachProcess(this::open);
  }

  HttpListener listenerOf(SimNode node) {
    return Objects.requireNonNull(listeners.get(node.id()));
  }

  public Groups groupsOn(SimNode node) {
    return Objects.requireNonNull(groupsByNode.get(node.id()));
  }

  public SimHttpClient connect(SimNode node) {
    return connect(node, HttpAuthorizer.OPEN);
  }

  public SimHttpClient connect(SimNode node, HttpAuthorizer authorizer) {
    return new SimHttpClient(cluster, node.loop(), listenerOf(node), authorizer);
  }

  /**
   * The value of a series on a node's /metrics. {@code series} lacks the prefix {@code keelson_}.
   */
  public double metric(SimNode node, String series) {
    return connect(node)
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("keelson_" + series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  /** These nodes serve no MQTT. */
  private static final class NoSessions implements KeptSessions {
    @Override
    public int partitions() {
      return 0;
    }

    @Override
    public int survey(Supplier<Visitor> visitors) {
      return 0;
    }

    @Override
    public long run() {
      return 0;
    }

    @Override
    public void end(SessionName name, long tag, Consumer<Ending> done) {
      done.accept(Ending.UNKNOWN);
    }
  }

  private void open(SimNode node) {
    Core core = node.core();
    var monitor =
        new NodeMonitor(
            node.loop(), node.store(), core.partitions(), core.replicaManager(), core.cluster());
    var metrics = new Metrics();
    NodeMetrics.register(metrics, monitor);
    var groups = SimGroups.on(node, heap);
    groupsByNode.put(node.id(), groups);
    FrontDoor door =
        mqtt != null
            ? node.door()
            : new FrontDoor(
                node.loop(), core.partitions(), core.cluster(), node.loop(), node.loop());
    door.onPublish(monitor::published);
    QuotaMetrics.register(metrics, door.quotas());
    var host =
        new QueueHost(
            node.loop(), core::rpcOf, core.partitions(), core.cluster(), 16 << 20, (_, _) -> true);
    var queues = new QueueDirectory(node.loop(), core.cluster(), door, groups, host);
    var queueMetrics = new QueueMetrics(node.loop(), core.cluster(), host);
    queueMetrics.register(metrics);
    monitor.reportNotices(
        () ->
            Stream.of(
                    notices,
                    queueMetrics.notices(),
                    reportsReturns
                        ? ReturnedNotices.of(node.id(), core.cluster().metadata(), node.returned())
                        : List.<NodeStatus.Notice>of())
                .flatMap(List::stream)
                .toList());
    var parts =
        new HttpListener.Parts(
            node.loop(),
            core.peers(),
            core.partitions(),
            core.cluster(),
            core.restores(),
            groups,
            queues,
            new KeyReads(
                node.loop(),
                core.rpcOf(node.loop()),
                core.partitions(),
                core.cluster(),
                node.loop(),
                heap,
                4 << 20),
            mqtt == null ? new NoSessions() : mqtt.apply(node),
            (request, done) -> coordinator.ask(request, done),
            door,
            SimSignIn.accountsOn(node),
            monitor,
            metrics);
    listeners.put(
        node.id(),
        new HttpListener(
            parts,
            new HostNames.Own(List.of("keelson")),
            BUFFER_BYTES,
            heap,
            direct,
            faults.apply(node),
            task -> {
              if (!workersAreStuck) {
                node.loop().execute(task);
              }
            },
            List.of()));
  }
}
