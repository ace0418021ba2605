package dev.keelson.cluster.member;

import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.List;

/**
 * Waits until this node's metadata is at least as new as the controller's was when the wait began.
 * It sends a request that changes nothing. The controller answers that after a ReadIndex, with its
 * version, and the client holds the answer back until this node has that version. One request
 * serves all who wait. It belongs to the control loop.
 */
final class MetadataBarrier {
  private static final long GAP_NANOS = Nanos.millis(250);

  private final ControllerClient client;
  private final CoalescedTask sender;
  private final List<Runnable> waiting = new ArrayList<>();
  private boolean inFlight;

  MetadataBarrier(Loop loop, ControllerClient client) {
    this.client = client;
    sender = new CoalescedTask(loop, GAP_NANOS, this::send);
  }

  void await(Runnable done) {
    waiting.add(done);
    sender.ask();
  }

  private void send() {
    if (inFlight || waiting.isEmpty()) {
      return;
    }
    inFlight = true;
    List<Runnable> served = List.copyOf(waiting);
    waiting.clear();
    client.send(
        new ControllerRequest.Settled(List.of()),
        result -> {
          inFlight = false;
          served.forEach(result instanceof CommandResult.Decided ? Runnable::run : waiting::add);
          if (!waiting.isEmpty()) {
            sender.ask();
          }
        });
  }
}
