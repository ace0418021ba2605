package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.partition.ReadResult;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.ResponseChecker;
import java.nio.ByteBuffer;

/** A consumer that long-polls the node that it believes to lead, and follows leader hints. */
final class OpenLoadConsumer {
  private static final long MAX_WAIT_NANOS = millis(500);
  private static final int MAX_BYTES = 1 << 20;
  private static final ReadResult UNAVAILABLE = new ReadResult.Unavailable();

  private final Simulation simulation;
  private final ClientNetwork network;
  private final ClientNetwork.Route route;
  private final Timeline timeline;
  private final ResponseChecker checker;
  private long offset;

  OpenLoadConsumer(ClientNetwork network, long partitionId, Timeline timeline) {
    this.simulation = network.simulation;
    this.network = network;
    this.route = network.new Route(partitionId);
    this.timeline = timeline;
    this.checker = simulation.history.of(partitionId).answers;
    this.offset = checker.endOffset();
  }

  void fetch() {
    SimNode node = route.node();
    simulation.after(network.lagNanos(node), () -> arrive(node, route.round()));
  }

  private void arrive(SimNode node, int round) {
    long from = offset;
    long endAtCall = checker.endOffset();
    var timeout =
        simulation.scheduler.after(
            network.requestTimeoutNanos + MAX_WAIT_NANOS, () -> route.failed(null, this::fetch));
    node.<ReadResult>request(
        (core, reply) -> {
          if (core.partitions().leadership(route.partitionId) == null) {
            reply.accept(UNAVAILABLE);
          } else {
            core.partitions().read(route.partitionId, from, MAX_BYTES, MAX_WAIT_NANOS, reply);
          }
        },
        UNAVAILABLE,
        result -> {
          checker.checkRead(from, endAtCall, result);
          if (round != route.round() || !node.host().isPowered()) {
            return;
          }
          timeout.cancel();
          if (result instanceof ReadResult.Batches read) {
            int[] messages =
                read.batches().stream().mapToInt(OpenLoadConsumer::messageIn).toArray();
            simulation.after(network.lagNanos(node), () -> deliver(messages));
          } else {
            simulation.after(0, () -> refusedBy(node));
          }
        });
  }

  private static int messageIn(ByteBuffer batch) {
    return SimBatches.firstValue(batch).getInt();
  }

  private void deliver(int[] messages) {
    for (int message : messages) {
      timeline.reached(Timeline.Stage.DELIVERED, message, simulation.nanos());
    }
    offset += messages.length;
    fetch();
  }

  private void refusedBy(SimNode node) {
    LeaderAndEpoch hint = ClientNetwork.leaderKnownTo(node, route.partitionId);
    simulation.after(network.lagNanos(node), () -> route.failed(hint, this::fetch));
  }
}
