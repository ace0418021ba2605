package dev.keelson.sim.clients;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.partition.Outcome;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** An idempotent producer that sends one message a request, and follows leader hints. */
final class OpenLoadProducer {
  private static final int MAX_IN_FLIGHT = 5;

  final ClientNetwork.Route route;
  private final Simulation simulation;
  private final ClientNetwork network;
  private final Timeline timeline;
  private final long id;
  private final int messageBytes;

  /** Each message's number in the timeline, by sequence number. */
  private final IntArrayList messages = new IntArrayList();

  private int saved;
  private int sent;
  private long lastArrivalNanos;
  private boolean waiting;

  OpenLoadProducer(ClientNetwork network, long partitionId, Timeline timeline, int messageBytes) {
    this.simulation = network.simulation;
    this.network = network;
    this.route = network.new Route(partitionId);
    this.timeline = timeline;
    this.id = simulation.newProducerId();
    this.messageBytes = messageBytes;
  }

  void offer() {
    messages.addInt(timeline.add(simulation.nanos()));
    pump();
  }

  private void pump() {
    while (!waiting && sent < messages.size() && sent - saved < MAX_IN_FLIGHT) {
      int sequence = sent++;
      int round = route.round();
      SimNode node = route.node();
      // A connection keeps its order when its delay falls.
      lastArrivalNanos = Math.max(lastArrivalNanos, simulation.nanos() + network.lagNanos(node));
      simulation.after(lastArrivalNanos - simulation.nanos(), () -> arrive(node, sequence, round));
    }
  }

  private void arrive(SimNode node, int sequence, int round) {
    var timeout =
        simulation.scheduler.after(
            network.requestTimeoutNanos, () -> failed(sequence, round, null));
    byte[] value = ByteBuffer.allocate(messageBytes).putInt(messages.getInt(sequence)).array();
    var publish =
        new Publish(simulation, route.partitionId, new Publish.Sequence(id, 0, sequence), 1);
    publish.send(node, List.of(value), core -> network.redirects.test(core, route.partitionId));
    publish.whenAnswered(
        outcome -> {
          if (node.host().isPowered()) {
            timeout.cancel();
            LeaderAndEpoch hint =
                outcome instanceof Outcome.Refused
                    ? ClientNetwork.leaderKnownTo(node, route.partitionId)
                    : null;
            simulation.after(
                network.lagNanos(node),
                publish.isSaved() ? () -> saved(sequence) : () -> failed(sequence, round, hint));
          }
        });
  }

  private void saved(int sequence) {
    for (; saved <= sequence; saved++) {
      timeline.reached(Timeline.Stage.ACKNOWLEDGED, messages.getInt(saved), simulation.nanos());
    }
    sent = Math.max(sent, saved);
    pump();
  }

  private void failed(int sequence, int round, @Nullable LeaderAndEpoch hint) {
    if (round == route.round() && sequence >= saved) {
      waiting = true;
      route.failed(
          hint,
          () -> {
            waiting = false;
            sent = saved;
            pump();
          });
    }
  }
}
