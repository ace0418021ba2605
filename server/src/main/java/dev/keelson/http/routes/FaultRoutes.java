package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;

import dev.keelson.cluster.Cluster;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.disk.FaultyDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Injects disk faults on any node, through a peer RPC, so that one console can control them all. No
 * route says which faults are on: an operator sees a fault in the disk's latency, as with a real
 * one.
 */
public final class FaultRoutes {
  private static final long MAX_DELAY_MILLIS = 600_000;
  private static final long TIMEOUT_NANOS = Nanos.seconds(5);

  /** The body of a PUT: a delay for some or all syncs, or a stall of every call. */
  record FaultRequest(
      @Nullable Long syncDelayMillis, @Nullable Double percent, @Nullable Boolean stall) {
    ByteBuffer encode() {
      if (Objects.equals(stall, true) && syncDelayMillis == null && percent == null) {
        return message(true, 0, 0);
      }
      double share = Objects.requireNonNullElse(percent, 100.0);
      if (stall != null
          || syncDelayMillis == null
          || syncDelayMillis < 1
          || syncDelayMillis > MAX_DELAY_MILLIS
          || !(share > 0 && share <= 100)) {
        throw Problem.badRequest(
            "Give {\"stall\":true}, or a syncDelayMillis from 1 to %d and perhaps a percent."
                .formatted(MAX_DELAY_MILLIS));
      }
      return message(false, Nanos.millis(syncDelayMillis), share);
    }
  }

  private record Fault(boolean stall, long delayNanos, double percent) {
    static Fault decode(ByteBuffer message) {
      var in = new Decoder(message);
      return in.end(new Fault(in.flag(), in.number(), in.real()));
    }
  }

  private final Peers peers;
  private final Cluster cluster;
  private final @Nullable FaultyDisk disk;

  /** {@code disk} is null unless the node was started with {@code --faults}. */
  public FaultRoutes(Peers peers, Cluster cluster, @Nullable FaultyDisk disk) {
    this.peers = peers;
    this.cluster = cluster;
    this.disk = disk;
    peers
        .rpc()
        .respond(
            Service.FAULT,
            Fault::decode,
            (_, fault, reply) -> reply.accept(ByteBuffer.wrap(new byte[] {apply(fault)})));
  }

  public List<Route> routes() {
    return List.of(
        Route.of(
            "PUT /v1/nodes/*/fault",
            Route.onCluster(ALTER),
            exchange ->
                exchange.offLoop(
                    () -> Json.read(exchange.body().bytes(), FaultRequest.class).encode(),
                    fault -> send(exchange, fault))),
        Route.of(
            "DELETE /v1/nodes/*/fault",
            Route.onCluster(ALTER),
            exchange -> send(exchange, message(false, 0, 0))));
  }

  private static ByteBuffer message(boolean stall, long delayNanos, double percent) {
    return new Encoder().flag(stall).number(delayNanos).real(percent).end().written();
  }

  private void send(Exchange exchange, ByteBuffer fault) {
    int node = NodeRoutes.nodeIn(exchange.request());
    if (disk == null) {
      throw noFaultLayer(cluster.self());
    }
    if (node != cluster.self() && cluster.metadata().node(node) == null) {
      throw NodeRoutes.noSuchNode(node);
    }
    peers
        .rpc()
        .call(
            node,
            Service.FAULT,
            fault,
            TIMEOUT_NANOS,
            in -> in.get() == 1,
            applied -> {
              if (applied == null) {
                exchange.fail(
                    new Problem(Problem.Kind.OUTCOME_UNKNOWN, "Node " + node + " did not answer."));
              } else {
                exchange.reply(applied ? Response.noContent() : noFaultLayer(node).response());
              }
            });
  }

  /** Returns the RPC's answer: 1 if the fault was applied, or 0 if this node has no fault layer. */
  private byte apply(Fault fault) {
    if (disk == null) {
      return 0;
    }
    if (fault.stall) {
      disk.stall();
    } else if (fault.delayNanos > 0) {
      disk.slow(fault.delayNanos, fault.percent);
    } else {
      disk.heal();
    }
    return 1;
  }

  private static Problem noFaultLayer(int node) {
    return new Problem(
        Problem.Kind.NOT_FOUND, "Node " + node + " has no fault layer. Start it with --faults.");
  }
}
