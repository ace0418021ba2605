package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;

import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.fault.FaultLayer;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.fault.FaultyNetwork.Impairment;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.disk.FaultyDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Injects disk faults on any node, through a peer RPC, so that one console can control them all.
 * Faults of the network and the CPU are set on the node itself, since they can put it out of its
 * peers' reach. No route says which faults are on: an operator sees a fault in the disk's latency,
 * as with a real one.
 *
 * <p>The node that has a fault writes its audit record, since any other may have a stalled disk and
 * no controller. For the same reason a fault is lifted without waiting for that record.
 */
public final class FaultRoutes {
  private static final long MAX_DELAY_MILLIS = 600_000;
  private static final long MAX_PAUSE_MILLIS = 10_000;
  private static final int MAX_STARVE_FACTOR = 100;
  private static final long TIMEOUT_NANOS = Nanos.seconds(5);

  /** The body of a PUT: a delay for some or all syncs, or a stall of every call. */
  record FaultRequest(
      @Nullable Long syncDelayMillis, @Nullable Double percent, @Nullable Boolean stall) {
    Fault fault() {
      if (Objects.equals(stall, true) && syncDelayMillis == null && percent == null) {
        return new Fault(true, 0, 0);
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
      return new Fault(false, Nanos.millis(syncDelayMillis), share);
    }
  }

  /** The body of a PUT of a network fault. */
  record NetworkRequest(
      @Nullable Boolean cut, @Nullable Double lossPercent, @Nullable Long delayMillis) {
    Impairment impairment() {
      double loss = Objects.requireNonNullElse(lossPercent, 0.0);
      long delay = Objects.requireNonNullElse(delayMillis, 0L);
      var impairment = new Impairment(Objects.equals(cut, true), loss / 100, Nanos.millis(delay));
      if (impairment.equals(Impairment.NONE)
          || !(loss >= 0 && loss < 100)
          || delay < 0
          || delay > MAX_PAUSE_MILLIS) {
        throw Problem.badRequest(
            "Give {\"cut\":true}, a lossPercent below 100, or a delayMillis up to %d."
                .formatted(MAX_PAUSE_MILLIS));
      }
      return impairment;
    }
  }

  /** The body of a PUT of a CPU fault. */
  record CpuRequest(@Nullable Long stutterMillis, @Nullable Integer starveFactor) {
    Consumer<FaultLayer> action() {
      long millis = Objects.requireNonNullElse(stutterMillis, 0L);
      int factor = Objects.requireNonNullElse(starveFactor, 0);
      if (starveFactor == null && millis >= 1 && millis <= MAX_PAUSE_MILLIS) {
        return layer -> layer.cpu().stutter(Nanos.millis(millis));
      }
      if (stutterMillis == null && factor >= 1 && factor <= MAX_STARVE_FACTOR) {
        return layer -> layer.cpu().starve(factor);
      }
      throw Problem.badRequest(
          "Give a stutterMillis from 1 to %d, or a starveFactor from 1 to %d."
              .formatted(MAX_PAUSE_MILLIS, MAX_STARVE_FACTOR));
    }
  }

  record Fault(boolean stall, long delayNanos, double percent) {
    static final Fault NONE = new Fault(false, 0, 0);

    boolean heals() {
      return !stall && delayNanos == 0;
    }
  }

  /** A fault on its way to its node, which saves the record first. */
  record Order(Fault fault, AuditRecord record) {
    ByteBuffer encode() {
      var out = new Encoder().flag(fault.stall).number(fault.delayNanos).real(fault.percent);
      return out.ignorable(1, record, null, each -> each.write(out)).end().written();
    }

    static Order decode(ByteBuffer message) {
      var in = new Decoder(message);
      var fault = new Fault(in.flag(), in.number(), in.real());
      return in.end(new Order(fault, in.required(1, () -> AuditRecord.read(in))));
    }
  }

  /** The ordinal is sent. */
  private enum Result {
    NO_FAULT_LAYER,
    DONE,
    NOT_RECORDED,
    DONE_UNRECORDED
  }

  private final Peers peers;
  private final Cluster cluster;
  private final @Nullable FaultLayer layer;

  /** Counted, so that a fault that has waited for its record does not undo a later healing. */
  private long healings;

  /** {@code layer} is null unless the node was started with {@code --faults}. */
  public FaultRoutes(Peers peers, Cluster cluster, @Nullable FaultLayer layer) {
    this.peers = peers;
    this.cluster = cluster;
    this.layer = layer;
    peers
        .rpc()
        .respond(
            Service.FAULT,
            Order::decode,
            (_, order, reply) ->
                apply(
                    order,
                    result -> reply.accept(ByteBuffer.wrap(new byte[] {(byte) result.ordinal()}))));
  }

  public List<Route> routes() {
    return List.of(
        Route.of(
            "PUT /v1/nodes/*/fault",
            Route.onCluster(ALTER),
            exchange ->
                exchange.offLoop(
                    () -> Json.read(exchange.body().bytes(), FaultRequest.class).fault(),
                    fault -> send(exchange, fault))),
        Route.of(
            "DELETE /v1/nodes/*/fault",
            Route.onCluster(ALTER),
            exchange -> send(exchange, Fault.NONE)),
        Route.of(
            "PUT /v1/nodes/*/fault/network",
            Route.onCluster(ALTER),
            exchange ->
                exchange.offLoop(
                    () -> Json.read(exchange.body().bytes(), NetworkRequest.class).impairment(),
                    impairment ->
                        applyHere(exchange, false, own -> own.network().impair(impairment)))),
        Route.of(
            "DELETE /v1/nodes/*/fault/network",
            Route.onCluster(ALTER),
            exchange -> applyHere(exchange, true, own -> own.network().impair(Impairment.NONE))),
        Route.of(
            "PUT /v1/nodes/*/fault/cpu",
            Route.onCluster(ALTER),
            exchange ->
                exchange.offLoop(
                    () -> Json.read(exchange.body().bytes(), CpuRequest.class).action(),
                    action -> applyHere(exchange, false, action))),
        Route.of(
            "DELETE /v1/nodes/*/fault/cpu",
            Route.onCluster(ALTER),
            exchange -> applyHere(exchange, true, own -> own.cpu().heal())));
  }

  private void applyHere(Exchange exchange, boolean heals, Consumer<FaultLayer> action) {
    int node = NodeRoutes.nodeIn(exchange.request());
    if (layer == null) {
      throw noFaultLayer(cluster.self());
    }
    if (node != cluster.self()) {
      throw Problem.badRequest(
          "This is node %d. Send this request to node %d itself.".formatted(cluster.self(), node));
    }
    change(exchange.startRecord(), heals, action, result -> answer(exchange, node, result));
  }

  private void send(Exchange exchange, Fault fault) {
    int node = NodeRoutes.nodeIn(exchange.request());
    if (layer == null) {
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
            new Order(fault, exchange.startRecord()).encode(),
            TIMEOUT_NANOS,
            in -> Result.values()[in.get()],
            result -> answer(exchange, node, result));
  }

  private static void answer(Exchange exchange, int node, @Nullable Result result) {
    switch (result) {
      case null ->
          exchange.fail(
              new Problem(Problem.Kind.OUTCOME_UNKNOWN, "Node " + node + " did not answer."));
      case NO_FAULT_LAYER -> exchange.fail(noFaultLayer(node));
      case DONE -> exchange.reply(Response.noContent());
      case NOT_RECORDED -> exchange.fail(Problem.notRecorded());
      case DONE_UNRECORDED -> exchange.fail(Problem.doneUnrecorded());
    }
  }

  private void apply(Order order, Consumer<Result> done) {
    Fault fault = order.fault;
    Consumer<FaultLayer> action =
        own -> {
          FaultyDisk disk = own.disk();
          if (fault.heals()) {
            disk.heal();
          } else if (fault.stall) {
            disk.stall();
          } else {
            disk.slow(fault.delayNanos, fault.percent);
          }
        };
    change(order.record, fault.heals(), action, done);
  }

  private void change(
      AuditRecord record, boolean heals, Consumer<FaultLayer> action, Consumer<Result> done) {
    FaultLayer own = layer;
    if (own == null) {
      done.accept(Result.NO_FAULT_LAYER);
    } else if (heals) {
      healings++;
      action.accept(own);
      cluster
          .audit()
          .reportAtOnce(record, saved -> done.accept(saved ? Result.DONE : Result.DONE_UNRECORDED));
    } else {
      long healingsBefore = healings;
      cluster
          .audit()
          .reportAtOnce(
              record,
              saved -> {
                boolean isInTime = saved && healings == healingsBefore;
                if (isInTime) {
                  action.accept(own);
                }
                done.accept(isInTime ? Result.DONE : Result.NOT_RECORDED);
              });
    }
  }

  private static Problem noFaultLayer(int node) {
    return new Problem(
        Problem.Kind.NOT_FOUND, "Node " + node + " has no fault layer. Start it with --faults.");
  }
}
