package dev.keelson.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.cluster.Cluster;
import dev.keelson.http.network.AdmissionQueue;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.HttpBudget;
import dev.keelson.http.network.HttpConnection;
import dev.keelson.http.network.HttpWorkers;
import dev.keelson.http.network.Route;
import dev.keelson.http.network.Router;
import dev.keelson.http.routes.Commands;
import dev.keelson.http.routes.FaultRoutes;
import dev.keelson.http.routes.FileRoutes;
import dev.keelson.http.routes.NodeRoutes;
import dev.keelson.http.routes.PublishRoutes;
import dev.keelson.http.routes.ReadRoutes;
import dev.keelson.http.routes.RecoveryRoutes;
import dev.keelson.http.routes.StatusRoutes;
import dev.keelson.http.routes.StreamRoutes;
import dev.keelson.http.routes.TopicLookup;
import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.metrics.Metrics;
import dev.keelson.metrics.NodeMetrics;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.peer.node.Peers;
import dev.keelson.status.Monitor;
import dev.keelson.status.Overview;
import dev.keelson.store.Store;
import dev.keelson.store.disk.FaultyDisk;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Speaks HTTP on the connections that it is given. Use it only on the loop. */
public final class HttpListener {
  /** The node that the door opens on. */
  public record Parts(
      Loop loop,
      Store store,
      Peers peers,
      Partitions partitions,
      ReplicaManager replicaManager,
      Cluster cluster) {}

  /** A connection that has to wait keeps its last read, so reads are short. */
  private static final AdaptiveRecvByteBufAllocator READ_SIZES =
      new AdaptiveRecvByteBufAllocator(512, 2048, 16 << 10);

  private static final List<String> REHEARSED =
      List.of("/readyz", "/metrics", "/v1/node", "/v1/status", "/v1/streams?limit=1", "/missing");

  private final Monitor monitor;
  private final Metrics metrics = new Metrics();
  private final List<Route> routes = new ArrayList<>();
  private final HttpConnection.Shared shared;
  private int connections;
  private boolean keepsAlive = true;

  /**
   * Makes a door with every route.
   *
   * @param bufferBytes memory for the bodies of publishes, as much for pages of messages, and half
   *     as much for other answers and for the messages that readers at a stream's end share
   * @param account what all of those borrow from
   * @param faults the disk's fault layer, or null if the node was not started with one
   * @param background where requests are parsed and answers rendered
   * @param onLoop runs a task on the loop, from any thread
   */
  public HttpListener(
      Parts node,
      long bufferBytes,
      HeapAccount account,
      @Nullable FaultyDisk faults,
      Executor background,
      Executor onLoop) {
    Loop loop = node.loop();
    Cluster cluster = node.cluster();
    monitor = new Monitor(loop, node.store(), node.partitions(), node.replicaManager(), cluster);
    var overview = new Overview(loop, node.peers(), cluster, monitor, faults != null);
    var catalog = new TopicLookup(loop, cluster);
    var bodies = new HttpBudget(loop, account, bufferBytes, true);
    var pages = new HttpBudget(loop, account, bufferBytes, true);
    var tails = new HttpBudget(loop, account, bufferBytes / 4, true);
    var answers = new HttpBudget(loop, account, bufferBytes / 4, false);

    routes.addAll(new PublishRoutes(loop, node.partitions(), catalog, monitor).routes());
    routes.addAll(new ReadRoutes(loop, node.partitions(), catalog, pages, tails).routes());
    routes.addAll(new StreamRoutes(cluster, catalog, overview).routes());
    routes.addAll(new NodeRoutes(new Commands(cluster), overview).routes());
    routes.addAll(new RecoveryRoutes(cluster).routes());
    routes.addAll(new StatusRoutes(monitor, metrics, overview).routes());
    routes.addAll(new FaultRoutes(node.peers(), cluster, faults).routes());
    routes.addAll(FileRoutes.load());
    shared =
        new HttpConnection.Shared(
            loop,
            new Router(routes),
            new HttpWorkers(background, onLoop),
            new AdmissionQueue(loop, node.partitions()::isCongested),
            new AdmissionQueue(loop, () -> false),
            bodies,
            answers,
            () -> keepsAlive);

    NodeMetrics.register(metrics, monitor);
    metrics.gauge("http_connections", "Open connections to the HTTP port.", () -> connections);
    metrics.buffer("http_requests", bodies::usedBytes, bufferBytes);
    metrics.buffer(
        "http_responses",
        () -> pages.usedBytes() + tails.usedBytes() + answers.usedBytes(),
        pages.capacityBytes() + tails.capacityBytes() + answers.capacityBytes());
  }

  /** Where the other door reports its publishes. */
  public Monitor monitor() {
    return monitor;
  }

  /** Where the rest of the node adds its metrics. */
  public Metrics metrics() {
    return metrics;
  }

  /**
   * Takes a new connection, behind whatever handlers (such as TLS) its pipeline already has.
   *
   * @param onHeldBytes hears how much the connection holds that is in none of this door's budgets:
   *     input, a large head, a short answer. It may close the connection.
   */
  public void serve(Channel channel, HttpAuthorizer authorizer, LongConsumer onHeldBytes) {
    connections++;
    channel.closeFuture().addListener(_ -> connections--);
    channel.config().setRecvByteBufAllocator(READ_SIZES);
    attach(channel, authorizer, onHeldBytes);
  }

  /**
   * Puts a monitor's requests to this door, and drops the answers. Code that runs for the first
   * time must be loaded and linked, and the first real scrape must not hold up publishes.
   */
  public void rehearse() {
    for (String path : REHEARSED) {
      var channel = new EmbeddedChannel();
      attach(channel, HttpAuthorizer.OPEN, _ -> {});
      String request = "GET " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n";
      channel.closeFuture().addListener(_ -> channel.releaseOutbound());
      channel.writeInbound(Unpooled.copiedBuffer(request, US_ASCII));
    }
  }

  /** For a node that no longer listens: each client is told to reconnect, and so goes elsewhere. */
  public void stopKeepingAlive() {
    keepsAlive = false;
  }

  List<Route> routes() {
    return List.copyOf(routes);
  }

  private void attach(Channel channel, HttpAuthorizer authorizer, LongConsumer onHeldBytes) {
    channel
        .pipeline()
        .addLast(
            new HttpResponseEncoder(),
            new HttpConnection(shared, channel, authorizer, onHeldBytes));
  }
}
