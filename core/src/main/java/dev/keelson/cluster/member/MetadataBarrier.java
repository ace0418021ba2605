package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Waits until this node's metadata is at least as new as the controller's was when the wait began.
 * It sends a request that changes nothing. The controller answers that after a ReadIndex, with its
 * version, and the client holds the answer back until this node has that version. One request
 * serves all who wait. It belongs to the control loop.
 */
final class MetadataBarrier {
  private static final long GAP_NANOS = Nanos.millis(250);
  private static final long GAP_FOR_CLIENTS_NANOS = Nanos.millis(20);
  private static final long HASTY_GAP_NANOS = Nanos.millis(4);

  private final Loop loop;
  private final ControllerClient client;
  private final CoalescedTask sender;
  private final CoalescedTask promptSender;
  private final CoalescedTask hastySender;
  private final List<Runnable> waiting = new ArrayList<>();
  private final AtomicBoolean clientWaits = new AtomicBoolean();
  private volatile long roundsBegun;
  private volatile long confirmedRound;
  private boolean inFlight;
  private boolean isHastened;

  MetadataBarrier(Loop loop, ControllerClient client) {
    this.loop = loop;
    this.client = client;
    sender = new CoalescedTask(loop, GAP_NANOS, this::send);
    promptSender = new CoalescedTask(loop, GAP_FOR_CLIENTS_NANOS, this::send);
    hastySender = new CoalescedTask(loop, HASTY_GAP_NANOS, this::send);
  }

  /**
   * See {@link Cluster#confirmMetadata}. Any loop may call. Rounds are counted, and not timed,
   * because a pause can fall between a look at the clock and the reading of a request.
   */
  BooleanSupplier confirm() {
    long round = roundsBegun + 1;
    if (!clientWaits.getAndSet(true)) {
      loop.execute(promptSender::ask);
    }
    return () -> confirmedRound >= round;
  }

  void hasten() {
    isHastened = true;
    hastySender.ask();
  }

  void await(Runnable done) {
    waiting.add(done);
    sender.ask();
  }

  private void send() {
    if (inFlight || (!clientWaits.getAndSet(false) && waiting.isEmpty())) {
      return;
    }
    inFlight = true;
    isHastened = false;
    long round = roundsBegun + 1;
    roundsBegun = round;
    List<Runnable> served = List.copyOf(waiting);
    waiting.clear();
    client.send(
        ControllerRequest.nothing(),
        result -> {
          inFlight = false;
          if (result instanceof CommandResult.Decided) {
            confirmedRound = round;
            served.forEach(Runnable::run);
          } else {
            waiting.addAll(served);
            clientWaits.set(true);
          }
          if (clientWaits.get()) {
            (isHastened ? hastySender : promptSender).ask();
          } else if (!waiting.isEmpty()) {
            sender.ask();
          }
        });
  }
}
