package dev.keelson.kafka;

import dev.keelson.kafka.Dispatcher.BadRequestException;
import dev.keelson.loop.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's pipeline of requests: they start in order, run side by side, and are answered in
 * order. Reading stops only when a request is at hand that cannot start, so that keeping to the
 * bounds costs no system call until one of them is reached.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger log = LoggerFactory.getLogger(Connection.class);

  static final int MAX_CALLS = 256;
  private static final int MAX_CALL_BYTES = 8 << 20;
  private static final int MAX_UNSENT_BYTES = 256 << 10;

  private enum State {
    OPEN,
    /** No request starts any more. The socket closes after the last answer. */
    CLOSING,
    /** The client has gone, leaving publishes that want no answer and have yet to start. */
    ORPHANED,
    CLOSED
  }

  private final Loop loop;
  private final Channel channel;
  private final Dispatcher dispatcher;
  private final Inflow inflow;
  private final Outflow outflow;
  private final Consumer<Connection> onClosed;
  private final Client client;
  private final Inbox inbox;

  private State state = State.OPEN;
  private @Nullable Call oldest;
  private @Nullable Call newest;
  private @Nullable Call holder;
  private int calls;
  private int callBytes;
  private int unsentBytes;
  private int writesInProgress;
  private boolean starting;
  private boolean flushDue;
  private boolean readingLargeRequest;
  private boolean outlivesClient;

  Connection(
      Loop loop,
      Channel channel,
      Dispatcher dispatcher,
      Inflow inflow,
      Outflow outflow,
      Consumer<Connection> onClosed) {
    this.loop = loop;
    this.channel = channel;
    this.dispatcher = dispatcher;
    this.inflow = inflow;
    this.outflow = outflow;
    this.onClosed = onClosed;
    this.client = new Client(channel);
    this.inbox = new Inbox(inflow);
  }

  Client client() {
    return client;
  }

  ByteBufAllocator allocator() {
    return channel.alloc();
  }

  Guard guard() {
    return dispatcher.guard();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var arrived = (ByteBuf) message;
    if (state == State.OPEN) {
      inbox.add(arrived);
      resume();
    } else {
      arrived.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (state == State.OPEN && outlivesClient && !inflow.isFull()) {
      state = State.ORPHANED;
      resume();
    } else {
      dispose();
    }
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error fatal) {
      loop.fail(fatal); // Netty would carry on.
    } else if (cause instanceof IOException || cause.getCause() instanceof IOException) {
      log.debug("Lost the connection from {}: {}", client.host(), cause.toString());
      client.disconnect();
    } else {
      fail(cause);
    }
  }

  /** Starts what requests it can, and reads on if it needs more. */
  void resume() {
    if (starting || state == State.CLOSED) {
      return;
    }
    starting = true;
    boolean wantsMore = false;
    try {
      wantsMore = startRequests();
    } catch (BadRequestException e) {
      log.info("Closing the connection from {}: {}", client.host(), e.getMessage());
      closeAfterAnswers();
    } catch (RuntimeException e) {
      fail(e);
    }
    starting = false;
    if (state == State.CLOSING || state == State.CLOSED) {
      inbox.discard();
    } else if (state == State.ORPHANED && holder == null && !inbox.hasWholeRequest()) {
      dispose();
    } else {
      inbox.settle();
      if (state == State.OPEN && channel.config().isAutoRead() != wantsMore) {
        channel.config().setAutoRead(wantsMore);
      }
    }
  }

  private boolean startRequests() throws BadRequestException {
    while ((state == State.OPEN || state == State.ORPHANED) && inbox.hasPrefix()) {
      if (!hasRoom()) {
        endLargeRequest();
        return false;
      }
      ApiKeys api = dispatcher.admit(client, inbox.length(), inbox.apiKey());
      if (!inbox.hasWholeRequest()) {
        readingLargeRequest = inbox.length() > Inflow.SMALL_REQUEST_BYTES;
        return !readingLargeRequest || inflow.mayKeepReading(this);
      }
      endLargeRequest();
      if (api == ApiKeys.PRODUCE && !inflow.mayPublish(this, inbox.length())) {
        return false;
      }
      dispatcher.start(this, api, inbox.take());
    }
    return true;
  }

  private boolean hasRoom() {
    return holder == null
        && calls < MAX_CALLS
        && callBytes < MAX_CALL_BYTES
        && unsentBytes < MAX_UNSENT_BYTES;
  }

  private void endLargeRequest() {
    if (readingLargeRequest) {
      readingLargeRequest = false;
      inflow.stoppedReading(this);
    }
  }

  Call begin(RequestHeaderData header, int frameBytes) {
    var call = new Call(this, header, frameBytes);
    if (newest == null) {
      oldest = call;
    } else {
      newest.next = call;
    }
    newest = call;
    calls++;
    callBytes += frameBytes;
    return call;
  }

  /** A call that holds up others is keeping its request, so that still counts as inflow. */
  void holdFor(Call call) {
    if (holder == null && state != State.CLOSED) {
      holder = call;
      inflow.chargeKept(call.frameBytes);
    }
  }

  void release(Call call) {
    if (call.equals(holder)) {
      holder = null;
      inflow.chargeKept(-call.frameBytes);
      flushAtCycleEnd();
    }
  }

  void outliveClient() {
    outlivesClient = true;
  }

  private boolean isHeard() {
    return state == State.OPEN || state == State.CLOSING;
  }

  void answer(Call call, ApiMessage response, short version) {
    if (isHeard()) {
      try {
        answer(call, Frames.encode(channel.alloc(), call.correlationId(), response, version));
        return;
      } catch (RuntimeException e) {
        fail(e);
      }
    }
    finish(call);
  }

  void answer(Call call, ByteBuf frame) {
    if (isHeard()) {
      call.answer = frame;
      chargeUnsent(frame.readableBytes());
    } else {
      frame.release();
    }
    finish(call);
  }

  void finish(Call call) {
    release(call);
    if (call.equals(oldest)) {
      flushAtCycleEnd();
    }
  }

  private void flushAtCycleEnd() {
    if (!flushDue && state != State.CLOSED) {
      flushDue = true;
      outflow.flushAtCycleEnd(this);
    }
  }

  /** The next answer, if it may go straight to the socket. */
  Couriers.@Nullable Letter nextLetter() {
    ByteBuf answer = oldest == null ? null : oldest.answer;
    return answer == null || writesInProgress > 0 ? null : client.letter(answer);
  }

  /** Sends every answer that is next in order, in one system call. */
  void flush() {
    flushDue = false;
    send();
    if (state == State.CLOSING && oldest == null && writesInProgress == 0) {
      client.disconnect();
    }
    resume();
  }

  private void send() {
    ChannelFuture lastWrite = null;
    int bytes = 0;
    while (oldest != null && oldest.isAnswered()) {
      ByteBuf answer = removeOldest(oldest);
      if (answer != null) {
        bytes += answer.writerIndex();
        if (answer.isReadable()) {
          lastWrite = channel.write(answer);
        } else {
          answer.release();
        }
      }
    }
    if (lastWrite != null) {
      channel.flush();
    }
    if (lastWrite == null || lastWrite.isDone()) {
      chargeUnsent(-bytes);
    } else {
      awaitSocket(lastWrite, bytes);
    }
  }

  private void awaitSocket(ChannelFuture write, int bytes) {
    writesInProgress++;
    outflow.backedUp(this);
    write.addListener(
        _ -> {
          chargeUnsent(-bytes);
          if (--writesInProgress == 0) {
            outflow.cleared(this);
          }
          flushAtCycleEnd();
        });
  }

  private @Nullable ByteBuf removeOldest(Call call) {
    oldest = call.next;
    if (oldest == null) {
      newest = null;
    }
    calls--;
    callBytes -= call.frameBytes;
    ByteBuf answer = call.answer;
    call.answer = null;
    call.next = null;
    return answer;
  }

  private void chargeUnsent(int bytes) {
    if (state != State.CLOSED) {
      unsentBytes += bytes;
      outflow.charge(bytes);
    }
  }

  void closeAfterAnswers() {
    if (state == State.OPEN) {
      state = State.CLOSING;
      inflow.forget(this);
      flushAtCycleEnd();
    } else if (state == State.ORPHANED) {
      dispose();
    }
  }

  /** Answers what can be answered at once, and closes. */
  void dismiss() {
    for (Call call = oldest; call != null; call = call.next) {
      call.interrupt();
    }
    send();
    dispose();
  }

  void drop(String reason) {
    log.info("Dropping the connection from {}: {}", client.host(), reason);
    dispose();
  }

  private void fail(Throwable cause) {
    log.warn("Dropping the connection from {} after an unexpected failure", client.host(), cause);
    dispatcher.countFailure();
    dispose();
  }

  private void dispose() {
    if (state == State.CLOSED) {
      return;
    }
    chargeUnsent(-unsentBytes);
    state = State.CLOSED;
    while (oldest != null) {
      Call call = oldest;
      ByteBuf answer = removeOldest(call);
      if (answer != null) {
        answer.release();
      }
      release(call);
      call.interrupt();
    }
    if (!starting) {
      inbox.discard();
    }
    inflow.forget(this);
    outflow.cleared(this);
    onClosed.accept(this);
    client.disconnect();
  }
}
