package dev.keelson.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.access.Accounts;
import dev.keelson.activity.ClientSurvey;
import dev.keelson.activity.TrafficMeter;
import dev.keelson.activity.TrafficSurvey;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.archive.Restores;
import dev.keelson.door.FrontDoor;
import dev.keelson.fault.FaultLayer;
import dev.keelson.group.Groups;
import dev.keelson.http.accounts.FleetRoutes;
import dev.keelson.http.accounts.UserRoutes;
import dev.keelson.http.activity.ActivityRoutes;
import dev.keelson.http.groups.GroupRoutes;
import dev.keelson.http.groups.GroupTurns;
import dev.keelson.http.keys.KeyRoutes;
import dev.keelson.http.merges.MergeRoutes;
import dev.keelson.http.network.HostNames;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.HttpBudget;
import dev.keelson.http.network.HttpConnection;
import dev.keelson.http.network.HttpWorkers;
import dev.keelson.http.network.Route;
import dev.keelson.http.network.Router;
import dev.keelson.http.queues.JobRoutes;
import dev.keelson.http.queues.QueueRoutes;
import dev.keelson.http.restore.RestoreRoutes;
import dev.keelson.http.routes.AuditRoutes;
import dev.keelson.http.routes.CommandSubmitter;
import dev.keelson.http.routes.DefaultsRoutes;
import dev.keelson.http.routes.DeletedStreamRoutes;
import dev.keelson.http.routes.FaultRoutes;
import dev.keelson.http.routes.FeatureRoutes;
import dev.keelson.http.routes.FileRoutes;
import dev.keelson.http.routes.FoundingRoutes;
import dev.keelson.http.routes.NodeRoutes;
import dev.keelson.http.routes.PublishRoutes;
import dev.keelson.http.routes.QuotaRoutes;
import dev.keelson.http.routes.ReadRoutes;
import dev.keelson.http.routes.RecoveryRoutes;
import dev.keelson.http.routes.StatusRoutes;
import dev.keelson.http.routes.StreamRoutes;
import dev.keelson.http.routes.TopicLookup;
import dev.keelson.http.routes.TransactionRoutes;
import dev.keelson.keys.KeyReads;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.metrics.GroupMetrics;
import dev.keelson.metrics.Metrics;
import dev.keelson.metrics.TrafficMetrics;
import dev.keelson.mqtt.state.KeptSessions;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.node.Peers;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.record.BatchValidator;
import dev.keelson.socket.Poller;
import dev.keelson.socket.ShardSeats;
import dev.keelson.status.NodeMonitor;
import dev.keelson.status.StatusCollector;
import dev.keelson.transaction.Coordinator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Wires the routes to the node, and serves HTTP on the connections that it is given. Use it only on
 * the control loop.
 */
public final class HttpListener {
  private static final int MAX_UNSENT_BYTES = 128 << 10;

  /** Leaves the control loop idle for most of the time, however much strangers pipeline. */
  private static final int STRANGERS_TURNS_PER_MILLI = 4;

  /** The parts of the node that the routes are built on. */
  public record Parts(
      Loop loop,
      Peers peers,
      Partitions partitions,
      Cluster cluster,
      Restores restores,
      Groups groups,
      QueueDirectory queues,
      KeyReads keys,
      KeptSessions sessions,
      Coordinator transactions,
      FrontDoor door,
      @Nullable Accounts accounts,
      NodeMonitor monitor,
      Metrics metrics) {}

  private static final AdaptiveRecvByteBufAllocator READ_SIZES =
      new AdaptiveRecvByteBufAllocator(512, 2048, HttpConnection.MAX_READ_BYTES);

  private static final List<String> WARM_UP_PATHS =
      List.of(
          "/readyz",
          "/metrics",
          "/v1/node",
          "/v1/status",
          "/v1/status/history",
          "/v1/status/partitions",
          "/v1/streams?limit=1",
          "/missing");

  private final ReadRoutes reads;
  private final List<Route> routes = new ArrayList<>();
  private final HttpConnection.Shared shared;
  private int connections;
  private int nextShard;
  private volatile boolean keepsAlive = true;

  /**
   * Makes a listener with every route.
   *
   * @param bufferBytes the memory for the bodies of publishes. Pages of messages get as much again.
   *     Other answers get a quarter of it, and so do the batches shared by readers at a partition's
   *     end.
   * @param account the heap account that all those budgets borrow from
   * @param direct what pages and other answers also borrow from, since they are direct once written
   * @param faults the fault layer, or null if the node was not started with one
   * @param background where long request bodies are parsed and long answers rendered
   * @param pollers one for each shard, or none
   */
  public HttpListener(
      Parts node,
      HostNames hosts,
      long bufferBytes,
      MemoryAccount account,
      MemoryAccount direct,
      @Nullable FaultLayer faults,
      Executor background,
      List<Poller> pollers) {
    Loop loop = node.loop();
    Cluster cluster = node.cluster();
    NodeMonitor monitor = node.monitor();
    Metrics metrics = node.metrics();
    var collector =
        new StatusCollector(
            loop, node.peers(), node.partitions(), cluster, monitor, faults != null);
    var topics = new TopicLookup(node.door(), cluster);
    var bodies = new HttpBudget(loop, List.of(account), bufferBytes, HttpBudget.Use.UPLOADS);
    var pages = new HttpBudget(loop, List.of(account, direct), bufferBytes, HttpBudget.Use.PAGES);
    var tails = new HttpBudget(loop, List.of(account), bufferBytes / 4, HttpBudget.Use.PAGES);
    var answers =
        new HttpBudget(loop, List.of(account, direct), bufferBytes / 4, HttpBudget.Use.OTHER);

    routes.addAll(new PublishRoutes().routes());
    reads = new ReadRoutes(loop, node.partitions(), topics, pages, tails, bufferBytes);
    routes.addAll(reads.routes());
    routes.addAll(new KeyRoutes(cluster, node.keys(), pages).routes());
    routes.addAll(new StreamRoutes(cluster, node.door(), topics, collector).routes());
    var scanner = new BatchValidator(loop, background, loop);
    routes.addAll(
        new GroupRoutes(loop, cluster, node.partitions(), node.groups(), collector, scanner)
            .routes());
    routes.addAll(new JobRoutes(node.queues(), topics, pages).routes());
    routes.addAll(new QueueRoutes(node.queues(), node.groups(), new GroupTurns(loop)).routes());
    routes.addAll(new NodeRoutes(cluster, new CommandSubmitter(cluster), collector).routes());
    var meter = new TrafficMeter(loop, node.partitions(), cluster, node.door().clients());
    TrafficMetrics.register(metrics, meter);
    GroupMetrics.register(metrics, loop, monitor, cluster, node.groups(), collector);
    var traffic = new TrafficSurvey(loop, cluster, monitor, collector, meter, background);
    var clients =
        new ClientSurvey(loop, cluster, collector, node.door().clients(), node.sessions());
    routes.addAll(
        new ActivityRoutes(
                cluster, collector, traffic, clients, node.sessions(), new GroupTurns(loop))
            .routes());
    routes.addAll(new AuditRoutes(cluster.audit()).routes());
    routes.addAll(new FoundingRoutes(node.peers(), node.restores()).routes());
    routes.addAll(new FeatureRoutes(cluster).routes());
    routes.addAll(new UserRoutes(cluster, node.accounts()).routes());
    routes.addAll(new FleetRoutes(cluster, node.accounts()).routes());
    routes.addAll(new DefaultsRoutes(cluster).routes());
    routes.addAll(new QuotaRoutes(cluster).routes());
    routes.addAll(new RecoveryRoutes(cluster).routes());
    routes.addAll(new TransactionRoutes(node.transactions()).routes());
    routes.addAll(new MergeRoutes(cluster).routes());
    routes.addAll(new RestoreRoutes(cluster, node.restores()).routes());
    routes.addAll(new DeletedStreamRoutes(cluster).routes());
    routes.addAll(new StatusRoutes(monitor, metrics, collector).routes());
    routes.addAll(new FaultRoutes(node.peers(), cluster, faults).routes());
    routes.addAll(FileRoutes.load());
    List<ShardLoop> shards = loop.loops().shards();
    var seats = new ShardSeats(loop.loops());
    loop.every(ShardSeats.REVIEW_NANOS, seats::review);
    shared =
        new HttpConnection.Shared(
            loop,
            pollers,
            () -> shards.get(Math.floorMod(nextShard++, shards.size())),
            seats,
            cluster,
            node.door(),
            new Router(routes, hosts),
            new HttpWorkers(background),
            loop.loops().each(WaitingLine::new),
            new WaitingLine(loop, STRANGERS_TURNS_PER_MILLI, Nanos.millis(1), () -> false),
            bodies,
            answers,
            () -> keepsAlive);

    metrics.gauge("http_connections", "Open connections to the HTTP port.", () -> connections);
    metrics.buffer("key_filters", node.keys()::indexBytes, node.keys().maxIndexBytes());
    metrics.buffer("http_requests", bodies::usedBytes, bufferBytes);
    metrics.buffer(
        "http_responses",
        () -> pages.usedBytes() + tails.usedBytes() + answers.usedBytes(),
        pages.capacityBytes() + tails.capacityBytes() + answers.capacityBytes());
  }

  /**
   * Takes a new connection, behind whatever handlers (such as TLS) its pipeline already has.
   *
   * @param onHeldBytes is told how much memory the connection holds outside this listener's
   *     budgets: unparsed input, a large head, a short answer. It may close the connection.
   */
  public void serve(Channel channel, HttpAuthorizer authorizer, LongConsumer onHeldBytes) {
    connections++;
    channel.closeFuture().addListener(_ -> connections--);
    channel.config().setRecvByteBufAllocator(READ_SIZES);
    limitUnsentBytes(channel);
    attach(channel, authorizer, onHeldBytes);
  }

  /**
   * The next answer is made once the kernel has taken the last. Left alone it takes megabytes, so a
   * client that reads nothing would have dozens of pages made for it. Bytes in flight do not count.
   */
  private static void limitUnsentBytes(Channel channel) {
    try {
      if (channel instanceof EpollSocketChannel socket) {
        socket.config().setTcpNotSentLowAt(MAX_UNSENT_BYTES);
      }
    } catch (ChannelException _) {
      // It has closed.
    }
  }

  /**
   * Sends this listener the requests that monitoring would, and drops the answers. That loads and
   * links their code now, so that the first real scrape does not hold up publishes.
   */
  public void warmUp() {
    for (String path : WARM_UP_PATHS) {
      var channel = new EmbeddedChannel();
      attach(channel, HttpAuthorizer.OPEN, _ -> {});
      String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      channel.closeFuture().addListener(_ -> channel.releaseOutbound());
      channel.writeInbound(Unpooled.copiedBuffer(request, US_ASCII));
    }
  }

  /**
   * For a node that is shutting down: each further answer closes its connection, so the client
   * reconnects to another node.
   */
  public void stopKeepingAlive() {
    keepsAlive = false;
  }

  List<Route> routes() {
    return List.copyOf(routes);
  }

  private void attach(Channel channel, HttpAuthorizer authorizer, LongConsumer onHeldBytes) {
    var _ = new HttpConnection(shared, channel, authorizer, onHeldBytes);
  }

  /** How much of the room for readers is in use. */
  public double readersRatio() {
    return reads.readersRatio();
  }
}
