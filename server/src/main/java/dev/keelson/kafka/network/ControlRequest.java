package dev.keelson.kafka.network;

import dev.keelson.kafka.network.Dispatcher.BadRequestException;
import io.netty.buffer.ByteBuf;

/**
 * A request other than Produce and Fetch, from when its connection lends it to the control loop
 * until it has started there. A connection has one at a time, and they take turns in the {@link
 * RequestThrottle}. It belongs to the control loop.
 */
final class ControlRequest {
  private final KafkaConnection connection;
  private final Call call;
  private final ByteBuf frame;
  private boolean isWaiting;

  ControlRequest(KafkaConnection connection, Call call, ByteBuf frame) {
    this.connection = connection;
    this.call = call;
    this.frame = frame;
  }

  void arrive() {
    if (changesSomething()) {
      connection.probe.await(connection.shared.control, this::getInLine);
    } else {
      getInLine();
    }
  }

  private boolean changesSomething() {
    return switch (call.api()) {
      case OFFSET_COMMIT, JOIN_GROUP, LEAVE_GROUP, CONSUMER_GROUP_HEARTBEAT -> true;
      default -> Dispatcher.isAdministrative(call.api());
    };
  }

  private void getInLine() {
    isWaiting = true;
    tryAgain();
  }

  /** Starts the request if the budgets allow. Returns false if it was not waiting for them. */
  boolean tryAgain() {
    if (!isWaiting) {
      return false;
    }
    isWaiting = false;
    try {
      isWaiting = !connection.isClosed() && !tryStart();
    } catch (BadRequestException | RuntimeException e) {
      call.fail(e);
    }
    if (!isWaiting) {
      frame.release();
      connection.shared.heap.forget(connection);
      long weightBytes = call.startWeightBytes();
      connection.socket().post(() -> connection.onControlStarted(weightBytes));
    }
    return true;
  }

  private boolean tryStart() throws BadRequestException {
    Connections shared = connection.shared;
    return !shared.heap.keepsWaiting(connection)
        && shared.responseBudget.mayStartRequest(connection)
        && shared.throttles.get().mayStart(connection)
        && shared.dispatcher.start(call, frame.nioBuffer());
  }
}
