package dev.keelson.kafka.network;

import dev.keelson.kafka.network.Dispatcher.BadRequestException;
import dev.keelson.loop.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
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
public final class KafkaConnection extends ChannelInboundHandlerAdapter {
  private static final Logger log = LoggerFactory.getLogger(KafkaConnection.class);

  public static final int MAX_CALLS = 256;
  private static final int MAX_CALL_BYTES = 8 << 20;
  private static final int MAX_UNSENT_BYTES = 256 << 10;

  /** The heap that an answer takes until it is sent, beside its bytes. */
  private static final int ANSWER_OVERHEAD_BYTES = 256;

  /**
   * With more than this behind a call that is not answered, it counts as leaving answers unread.
   */
  private static final int MAX_PARKED_BYTES = 64 << 10;

  private static final class NoRoomException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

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
  private final RequestBudget requestBudget;
  private final ResponseBudget responseBudget;
  private final RequestHeap heap;
  private final RequestThrottle turns;
  private final IntFunction<ByteBuf> answerAllocator = this::allocateAnswer;
  private final Consumer<KafkaConnection> onClosed;
  private final ClientContext client;
  private final RequestBuffer inbox;

  private State state = State.OPEN;
  private @Nullable Call oldest;
  private @Nullable Call newest;
  private @Nullable Call holder;
  private int calls;
  private int callBytes;
  private long decodedBytes;

  private int unsentBytes;
  private int writesInProgress;
  private boolean parked;
  private boolean starting;
  private boolean flushDue;
  private boolean readingLargeRequest;
  private boolean outlivesClient;
  private boolean lastPublishRefused;

  public KafkaConnection(
      Loop loop,
      Channel channel,
      Dispatcher dispatcher,
      RequestBudget requestBudget,
      ResponseBudget responseBudget,
      RequestHeap heap,
      RequestThrottle turns,
      Consumer<KafkaConnection> onClosed) {
    this.loop = loop;
    this.channel = channel;
    this.dispatcher = dispatcher;
    this.requestBudget = requestBudget;
    this.responseBudget = responseBudget;
    this.heap = heap;
    this.turns = turns;
    this.onClosed = onClosed;
    this.client = new ClientContext(channel);
    this.inbox = new RequestBuffer(requestBudget);
  }

  /** Closes those that hold the most, until they have given up {@code wantedBytes} between them. */
  static void dropHeaviest(
      Collection<KafkaConnection> candidates,
      ToLongFunction<KafkaConnection> holding,
      long wantedBytes,
      String reason) {
    if (wantedBytes <= 0) {
      return;
    }
    long freedBytes = 0;
    for (KafkaConnection connection :
        candidates.stream().sorted(Comparator.comparingLong(holding).reversed()).toList()) {
      long bytes = holding.applyAsLong(connection);
      if (freedBytes >= wantedBytes || bytes == 0) {
        return;
      }
      freedBytes += bytes;
      connection.drop(reason);
    }
  }

  long inboxBytes() {
    return inbox.heldBytes();
  }

  long decodedBytes() {
    return decodedBytes;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  long maxRequestWeightBytes() {
    return heap.maxRequestBytes();
  }

  ClientContext client() {
    return client;
  }

  ByteBufAllocator allocator() {
    return channel.alloc();
  }

  KafkaAuthorizer guard() {
    return dispatcher.guard();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var arrived = (ByteBuf) message;
    if (state == State.OPEN) {
      // When a client hangs up, Netty reads all that is left, wanted or not. Without room to spare
      // that would be copied again for each read.
      boolean draining = !channel.config().isAutoRead();
      inbox.add(arrived, draining || !requestBudget.isFull() || requestBudget.isFinisher(this));
      if (draining && requestBudget.mustDrop(this)) {
        drop("it sent what could not start while memory was short");
      }
      resume();
    } else {
      arrived.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (state == State.OPEN && outlivesClient && !requestBudget.isFull()) {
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
      int length = inbox.length();
      ApiKeys api = dispatcher.admit(client, length, inbox.apiKey());
      if (!inbox.hasWholeRequest()) {
        readingLargeRequest = length > RequestBudget.SMALL_REQUEST_BYTES;
        return !readingLargeRequest || requestBudget.mayKeepReading(this, length);
      }
      if (!mayStart(api) || !dispatcher.start(this, api, inbox.peek())) {
        return false;
      }
      inbox.skip(length);
      endLargeRequest();
    }
    return true;
  }

  /** A publish has a short answer, and a fetch waits for room by itself. */
  private boolean mayStart(ApiKeys api) {
    if (heap.keepsWaiting(this)) {
      return false;
    }
    return api == ApiKeys.PRODUCE
        ? requestBudget.mayPublish(this) && (!lastPublishRefused || turns.mayStart(this))
        : api == ApiKeys.FETCH || (responseBudget.mayAsk(this) && turns.mayStart(this));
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
      requestBudget.stoppedReading(this);
    }
  }

  /** Null if the request must wait for memory. */
  @Nullable Call begin(RequestHeaderData header, int frameBytes, long weightBytes) {
    short api = header.requestApiKey();
    if (api != ApiKeys.PRODUCE.id) {
      turns.spend(api == ApiKeys.FETCH.id ? 0 : weightBytes);
    } else if (lastPublishRefused) {
      turns.spend(RequestThrottle.REFUSED_PUBLISH_BYTES + weightBytes);
    }
    if (!heap.mayStart(this, weightBytes)) {
      return null;
    }
    var call = new Call(this, header, frameBytes);
    chargeDecoded(call, weightBytes);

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

  boolean reserve(Call call, long bytes) {
    boolean fits = state != State.CLOSED && heap.hasRoomFor(this, bytes);
    if (fits) {
      chargeDecoded(call, bytes);
    }
    return fits;
  }

  void refund(Call call) {
    chargeDecoded(call, -call.weightBytes);
  }

  private void chargeDecoded(Call call, long bytes) {
    call.weightBytes += bytes;
    decodedBytes += bytes;
    heap.charge(bytes);
  }

  /** A publish that holds up others is keeping its batches, so those still count as inflow. */
  void holdFor(Call call) {
    if (holder == null && state != State.CLOSED) {
      holder = call;
      requestBudget.chargeKept(call.isPublish ? call.frameBytes : 0);
    }
  }

  void release(Call call) {
    if (call.equals(holder)) {
      holder = null;
      requestBudget.chargeKept(call.isPublish ? -call.frameBytes : 0);
      flushAtCycleEnd();
    }
  }

  /**
   * A publish that is refused holds no memory, so only {@link RequestThrottle} can slow its sender.
   */
  void published(boolean refused) {
    lastPublishRefused = refused;
  }

  void outliveClient() {
    outlivesClient = true;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  private boolean isHeard() {
    return state == State.OPEN || state == State.CLOSING;
  }

  void answer(Call call, ApiMessage response, short version) {
    if (isHeard()) {
      try {
        answer(call, Frames.encode(answerAllocator, call.correlationId(), response, version));
        return;
      } catch (NoRoomException _) {
        drop("there was no room for a large answer");
      } catch (RuntimeException e) {
        fail(e);
      }
    }
    finish(call);
  }

  private ByteBuf allocateAnswer(int bytes) {
    if (!responseBudget.mayEncode(bytes)) {
      throw new NoRoomException();
    }
    return channel.alloc().ioBuffer(bytes);
  }

  void answer(Call call, ByteBuf frame) {
    if (isHeard()) {
      call.answer = frame;
      chargeUnsent(frame.readableBytes() + ANSWER_OVERHEAD_BYTES);
      if (unsentBytes > MAX_PARKED_BYTES) {
        flushAtCycleEnd();
      }
    } else {
      frame.release();
    }
    finish(call);
  }

  void finish(Call call) {
    call.forgetRequest();
    release(call);
    if (call.equals(oldest)) {
      flushAtCycleEnd();
    }
  }

  private void flushAtCycleEnd() {
    if (!flushDue && state != State.CLOSED) {
      flushDue = true;
      responseBudget.flushAtCycleEnd(this);
    }
  }

  /** The next answer, if it may go straight to the socket. */
  ResponseWriters.@Nullable Letter nextLetter() {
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
        bytes += answer.writerIndex() + ANSWER_OVERHEAD_BYTES;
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
    boolean wasParked = parked;
    parked = state != State.CLOSED && unsentBytes > MAX_PARKED_BYTES;
    if (parked) {
      responseBudget.backedUp(this);
    } else if (wasParked && writesInProgress == 0) {
      responseBudget.cleared(this);
    }
  }

  private void awaitSocket(ChannelFuture write, int bytes) {
    writesInProgress++;
    responseBudget.backedUp(this);
    write.addListener(
        _ -> {
          chargeUnsent(-bytes);
          if (--writesInProgress == 0) {
            responseBudget.cleared(this);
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
      responseBudget.charge(bytes);
    }
  }

  void closeAfterAnswers() {
    if (state == State.OPEN) {
      state = State.CLOSING;
      requestBudget.forget(this);
      heap.forget(this);
      flushAtCycleEnd();
    } else if (state == State.ORPHANED) {
      dispose();
    }
  }

  /** Answers what can be answered at once, and closes. */
  public void dismiss() {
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
    requestBudget.forget(this);
    heap.forget(this);
    turns.forget(this);
    responseBudget.forget(this);
    onClosed.accept(this);
    client.disconnect();
  }
}
