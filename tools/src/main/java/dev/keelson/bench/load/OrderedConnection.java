package dev.keelson.bench.load;

import dev.keelson.bench.audit.AckedOffsets;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.result.Refusals;
import dev.keelson.bench.socket.FrameSocket;
import dev.keelson.bench.socket.Framing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContext;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection on which requests are answered in order, or timed out. */
sealed class OrderedConnection implements FrameSocket.Listener permits ClientConnection {
  /**
   * Told what becomes of a connection. It is never called from within its own call to the
   * connection.
   */
  interface Listener {
    void opened();

    /** The connection is gone, with every call on it. Not called after {@link #close}. */
    void lost(String cause);
  }

  private record Call(long sentNanoTime, Consumer<ByteBuf> then) {}

  final ClientLoop loop;
  private final Broker broker;
  private final Listener listener;
  private final long timeoutNanos;
  private final FrameSocket socket;
  private final ArrayDeque<Call> calls = new ArrayDeque<>(AckedOffsets.MAX_IN_FLIGHT);
  private final ArrayDeque<ByteBuf> delayed = new ArrayDeque<>(0);
  private boolean open;
  private boolean hasHeard;
  private boolean closed;
  private boolean closedByCaller;
  private boolean timerSet;

  OrderedConnection(
      ClientLoop loop,
      Broker broker,
      Framing framing,
      @Nullable SslContext ownTls,
      int timeoutMillis,
      Listener listener) {
    this.loop = loop;
    this.broker = broker;
    this.listener = listener;
    this.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    this.socket = loop.open(broker, framing, ownTls, this);
  }

  Broker broker() {
    return broker;
  }

  boolean isOpen() {
    return open && !closed;
  }

  /** The caller may reuse the request at once. The answer is valid only while {@code then} runs. */
  void send(ByteBuffer request, Consumer<ByteBuf> then) {
    calls.add(new Call(System.nanoTime(), then));
    socket.send(request);
    if (!timerSet) {
      checkTimeout();
    }
  }

  /** Leaves whatever the node sends in the socket, as a consumer that hangs would. */
  void stopReading() {
    socket.stopReading();
    calls.clear();
  }

  void close() {
    closedByCaller = true;
    hangUp();
  }

  private void hangUp() {
    closed = true;
    calls.clear();
    socket.close();
  }

  @Override
  public void connected() {
    if (!closed) {
      greet();
    }
  }

  /** Does what the protocol needs on a new connection, and ends with {@link #becomeOpen}. */
  void greet() {
    becomeOpen();
  }

  /** Reads whatever ties an answer to its request, and says whether that is the oldest request. */
  boolean isInTurn(ByteBuf answer) {
    return true;
  }

  void becomeOpen() {
    open = true;
    listener.opened();
  }

  /** One timer for each timeout period costs less than one for each call. */
  private void checkTimeout() {
    Call oldest = calls.peek();
    timerSet = oldest != null;
    if (oldest != null) {
      long leftNanos = oldest.sentNanoTime() + timeoutNanos - System.nanoTime();
      if (leftNanos > 0) {
        loop.after(leftNanos, this::checkTimeout);
      } else {
        failed("timeout");
      }
    }
  }

  @Override
  public void received(ByteBuf frame) {
    hasHeard = true;
    long delayNanos = loop.addedRoundTripNanos(broker);
    if (delayNanos == 0 && delayed.isEmpty()) {
      answered(frame);
    } else {
      // Each timer takes the oldest answer, so the answers keep their order when the delay ends.
      delayed.add(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)));
      loop.after(delayNanos, () -> answered(delayed.remove()));
    }
  }

  private void answered(ByteBuf frame) {
    if (closed) {
      return;
    }
    Call call = calls.poll();
    if (call == null || !isInTurn(frame)) {
      failed("answer out of turn");
    } else {
      call.then().accept(frame);
    }
  }

  @Override
  public void failed(String cause) {
    if (!closed) {
      // One that has asked nothing may have been closed as idle.
      boolean isRefused =
          cause.equals(FrameSocket.DISCONNECTED) && !hasHeard && !(open && calls.isEmpty());
      hangUp();
      loop.after(
          0,
          () -> {
            if (!closedByCaller) {
              listener.lost(isRefused ? Refusals.cause(broker.id()) : cause);
            }
          });
    }
  }
}
