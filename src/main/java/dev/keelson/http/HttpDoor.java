package dev.keelson.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.cluster.Cluster;
import dev.keelson.http.status.Metrics;
import dev.keelson.http.status.Monitor;
import dev.keelson.http.status.NodeMetrics;
import dev.keelson.http.status.Overview;
import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.peer.Peers;
import dev.keelson.store.FaultyDisk;
import dev.keelson.store.Store;
import dev.keelson.stream.Hosting;
import dev.keelson.stream.Streams;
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
public final class HttpDoor {
  /** The node that the door opens on. */
  public record Parts(
      Loop loop, Store store, Peers peers, Streams streams, Hosting hosting, Cluster cluster) {}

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
  public HttpDoor(
      Parts node,
      long bufferBytes,
      HeapAccount account,
      @Nullable FaultyDisk faults,
      Executor background,
      Executor onLoop) {
    Loop loop = node.loop();
    Cluster cluster = node.cluster();
    monitor = new Monitor(loop, node.store(), node.streams(), node.hosting(), cluster);
    var overview = new Overview(loop, node.peers(), cluster, monitor, faults != null);
    var catalog = new Catalog(loop, cluster);
    var bodies = new Budget(loop, account, bufferBytes, true);
    var pages = new Budget(loop, account, bufferBytes, true);
    var tails = new Budget(loop, account, bufferBytes / 4, true);
    var answers = new Budget(loop, account, bufferBytes / 4, false);

    routes.addAll(new PublishRoutes(loop, node.streams(), catalog, monitor).routes());
    routes.addAll(new ReadRoutes(loop, node.streams(), catalog, pages, tails).routes());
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
            new Workers(background, onLoop),
            new Turnstile(loop, node.streams()::isCongested),
            new Turnstile(loop, () -> false),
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
  public void serve(Channel channel, Gate gate, LongConsumer onHeldBytes) {
    connections++;
    channel.closeFuture().addListener(_ -> connections--);
    channel.config().setRecvByteBufAllocator(READ_SIZES);
    attach(channel, gate, onHeldBytes);
  }

  /**
   * Puts a monitor's requests to this door, and drops the answers. Code that runs for the first
   * time must be loaded and linked, and the first real scrape must not hold up publishes.
   */
  public void rehearse() {
    for (String path : REHEARSED) {
      var channel = new EmbeddedChannel();
      attach(channel, Gate.OPEN, _ -> {});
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

  private void attach(Channel channel, Gate gate, LongConsumer onHeldBytes) {
    channel
        .pipeline()
        .addLast(new HttpResponseEncoder(), new HttpConnection(shared, channel, gate, onHeldBytes));
  }
}
