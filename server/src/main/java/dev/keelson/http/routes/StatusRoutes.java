package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;

import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.metrics.Metrics;
import dev.keelson.status.NodeMonitor;
import dev.keelson.status.NodeStatus;
import dev.keelson.status.StatusCollector;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** How this node and the cluster are doing. Every answer comes from memory. */
public record StatusRoutes(NodeMonitor monitor, Metrics metrics, StatusCollector collector) {
  public List<Route> routes() {
    return List.of(
        Route.of("GET /healthz", Route.anyone(), exchange -> exchange.reply(Response.text("ok\n"))),
        Route.of("GET /readyz", Route.anyone(), this::readiness),
        Route.of("GET /metrics", Route.onCluster(DESCRIBE), whenFresh(this::scrape)),
        Route.of("GET /v1/node", Route.onCluster(DESCRIBE), whenFresh(this::node)),
        Route.of("GET /v1/status", Route.onCluster(DESCRIBE), this::cluster),
        Route.of("GET /v1/status/history", Route.onCluster(DESCRIBE), this::history),
        Route.of("GET /v1/status/partitions", Route.onCluster(DESCRIBE), this::troubled));
  }

  private Consumer<Exchange> whenFresh(Consumer<Exchange> handler) {
    return exchange -> monitor.whenFresh(() -> exchange.attempt(() -> handler.accept(exchange)));
  }

  private void readiness(Exchange exchange) {
    String obstacle = monitor.whyNotReady();
    exchange.reply(
        obstacle == null ? Response.text("ready\n") : Problem.unavailable(obstacle).response());
  }

  private void scrape(Exchange exchange) {
    metrics.whenPrepared(() -> exchange.attempt(() -> sample(exchange)));
  }

  private void sample(Exchange exchange) {
    Supplier<byte[]> text = metrics.sample();
    exchange.replyFromWorker(
        () -> new Response(HttpResponseStatus.OK, Metrics.CONTENT_TYPE, text.get()));
  }

  private void node(Exchange exchange) {
    NodeStatus status = monitor.status();
    exchange.replyFromWorker(() -> Response.json(status));
  }

  private void cluster(Exchange exchange) {
    collector.status(exchange::isAbandoned, status -> reply(exchange, status));
  }

  private void history(Exchange exchange) {
    collector.history(exchange::isAbandoned, history -> reply(exchange, history));
  }

  private void troubled(Exchange exchange) {
    collector.troubled(exchange::isAbandoned, exchange::offLoop, found -> reply(exchange, found));
  }

  private static void reply(Exchange exchange, Supplier<?> view) {
    exchange.replyFromWorker(() -> Response.json(view.get()));
  }
}
