package dev.keelson.kafka.network;

import dev.keelson.kafka.budget.BudgetedConnection;
import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.kafka.budget.RequestHeap;
import dev.keelson.kafka.budget.RequestThrottle;
import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.kafka.network.Dispatcher.BadRequestException;
import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.quota.Quotas;
import dev.keelson.socket.DirectSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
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
 *
 * <p>A connection belongs to a lane, which reads its socket, starts its publishes and fetches, and
 * writes its answers. Other requests, and whatever touches the Netty channel, wait for serial code.
 * Under TLS it gets its lane once the client has signed in.
 */
public final class KafkaConnection extends ChannelInboundHandlerAdapter
    implements BudgetedConnection {
  private static final Logger log = LoggerFactory.getLogger(KafkaConnection.class);

  public static final int MAX_CALLS = 256;
  private static final int MAX_CALL_BYTES = 8 << 20;
  private static final int MAX_UNSENT_BYTES = 256 << 10;

  /** The heap that an answer takes until it is sent, beside its bytes. */
  private static final int ANSWER_OVERHEAD_BYTES = 256;

  /**
   * Responses wait behind an earlier call that is not yet answered. With more than this waiting,
   * the connection counts as backed up, as if its client were not reading.
   */
  private static final int MAX_PARKED_BYTES = 64 << 10;

  /** How many batches in a row must go to one other lane before the connection follows them. */
  private static final int BATCHES_BEFORE_MOVE = 16;

  private static final class NoRoomException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private enum State {
    OPEN,
    /** No request starts any more. The socket closes after the last answer. */
    CLOSING,
    /** The client has gone, leaving publishes with acks=0 that have yet to start. */
    ORPHANED,
    /** A lane has given up on it, and serial code is about to close it. */
    DROPPED,
    CLOSED
  }

  private final Loop loop;
  private final Channel channel;
  private final Dispatcher dispatcher;
  private final RequestBudget requestBudget;
  private final ResponseBudget responseBudget;
  private final ConnectionLanes lanes;

  private final Runnable flush = this::flush;
  private final Runnable flushInLane = this::flushInLane;
  private final RequestHeap heap;
  private final RequestThrottle throttle;
  private final IntFunction<ByteBuf> answerAllocator = this::allocateAnswer;
  private final Consumer<KafkaConnection> onClosed;
  private final ClientContext client;
  private final ConnectionQuota quota;
  private final RequestBuffer requestBuffer;

  private final Call.Pipeline calls = new Call.Pipeline();
  private State state = State.OPEN;

  /** Both are null for a connection that only serial code serves. */
  private @Nullable DirectSocket socket;

  private volatile @Nullable Lane lane;

  /** The lane to move to, once no request is under way. */
  private @Nullable Lane nextLane;

  private @Nullable Lane batchesWentTo;

  /** The first batch is enough: a device may send only one a second. */
  private int batchesUntilMove = 1;

  private boolean reading = true;

  /** The call that must be answered, or release its hold, before another request starts. */
  private @Nullable Call holder;

  private long decodedBytes;

  private int unsentBytes;
  private int writesInProgress;
  private boolean parked;
  private boolean starting;
  private boolean hasTurn;
  private boolean awaitsSerialStart;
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
      ConnectionLanes lanes,
      RequestHeap heap,
      RequestThrottle throttle,
      Quotas quotas,
      Consumer<KafkaConnection> onClosed) {
    this.loop = loop;
    this.channel = channel;
    this.dispatcher = dispatcher;
    this.requestBudget = requestBudget;
    this.responseBudget = responseBudget;
    this.lanes = lanes;
    this.heap = heap;
    this.throttle = throttle;
    this.onClosed = onClosed;
    this.client = new ClientContext(channel);
    this.quota =
        new ConnectionQuota(quotas.newMeter(), quotas.largePublishes().newClient(), client);
    this.requestBuffer = new RequestBuffer(requestBudget);
    enterLane();
  }

  private void enterLane() {
    Lane first = lanes.forNewConnection();
    socket = lanes.open(channel, first, this::read);
    if (socket != null) {
      socket.watch().setReading(reading);
      lane = first;
    }
  }

  /** As {@link #execute}, but always later. */
  void post(Runnable task) {
    Lane own = lane;
    if (own == null) {
      loop.atCycleEnd(task);
    } else {
      own.post(() -> execute(task));
    }
  }

  /** As {@link #execute}, after a delay. Only for code that may touch this connection. */
  Loop.Timer schedule(long delayNanos, Runnable task) {
    Lane own = lane;
    return own == null
        ? loop.schedule(delayNanos, task)
        : own.schedule(delayNanos, () -> execute(task));
  }

  /** Runs {@code task} where it may touch this connection: now, if the caller's lane may. */
  void execute(Runnable task) {
    Lane current = Lane.current();
    Lane own = lane;
    if (current == null || current == own) {
      task.run();
    } else if (own == null) {
      Lane.serially(task);
    } else {
      own.post(() -> execute(task));
    }
  }

  /** Notes where a batch has gone, and moves to that lane if batches keep going there. */
  void publishedTo(long partitionId) {
    Lane theirs = lanes.laneOf(partitionId);
    if (batchesWentTo != null && theirs != batchesWentTo) {
      batchesUntilMove = BATCHES_BEFORE_MOVE;
    }
    batchesWentTo = theirs;
    if (lane != null && theirs != lane && --batchesUntilMove <= 0) {
      batchesUntilMove = BATCHES_BEFORE_MOVE;
      nextLane = lanes.hasRoom(theirs) ? theirs : null;
    }
  }

  /**
   * Gives the connection to another lane, after which this one must not touch it. A batch that is
   * still on its way from here could be overtaken, so none may be unanswered, or sent with acks=0.
   */
  private void moveIfIdle() {
    Lane from = lane;
    Lane to = nextLane;
    if (from != null
        && to != null
        && socket != null
        && state == State.OPEN
        && calls.size() == 0
        && !flushDue
        && !outlivesClient) {
      nextLane = null;
      lanes.move(from, to);
      socket.watch().moveTo(to);
      lane = to;
    }
  }

  /** Reads the socket once, in the connection's lane. */
  private void read() {
    Lane own = lane;
    if (socket == null || own == null || own != Lane.current() || !reading) {
      return;
    }
    int maxBytes =
        !requestBudget.isFull() || requestBudget.isFinisher(this)
            ? ConnectionLanes.READ_BUFFER_BYTES
            : ReadSizes.SCARCE_BYTES;
    ByteBuf arrived = lanes.borrowReadBuffer(own, channel.alloc());
    try {
      socket.read(arrived, maxBytes);
    } catch (IOException e) {
      arrived.release();
      lose(e);
      return;
    }
    take(arrived);
  }

  @Override
  public long bufferedBytes() {
    return requestBuffer.heldBytes();
  }

  @Override
  public long decodedBytes() {
    return decodedBytes;
  }

  @Override
  public long unsentBytes() {
    return unsentBytes;
  }

  long maxRequestWeightBytes() {
    return heap.maxRequestBytes();
  }

  ConnectionQuota quota() {
    return quota;
  }

  ClientContext client() {
    return client;
  }

  ByteBufAllocator allocator() {
    return channel.alloc();
  }

  KafkaAuthorizer authorizer() {
    return dispatcher.authorizer();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    take((ByteBuf) message);
  }

  private void take(ByteBuf arrived) {
    if (state == State.OPEN) {
      // When a client hangs up, Netty reads all that is left, wanted or not. Without room to spare
      // that would be copied again for each read.
      boolean draining = !reading;
      requestBuffer.add(
          arrived, draining || !requestBudget.isFull() || requestBudget.isFinisher(this));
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
      lose(cause);
    } else {
      fail(cause);
    }
  }

  private void lose(Throwable cause) {
    log.debug("Lost the connection from {}: {}", client.host(), cause.toString());
    client.disconnect();
  }

  /**
   * Starts as many buffered requests as the budgets allow, and reads from the socket again if it
   * needs more bytes.
   */
  @Override
  public void resume() {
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
    if (state == State.CLOSING || state == State.DROPPED || state == State.CLOSED) {
      requestBuffer.discard();
    } else if (state == State.ORPHANED && holder == null && !requestBuffer.hasWholeRequest()) {
      dispose();
    } else {
      requestBuffer.settle();
      if (state == State.OPEN && reading != wantsMore) {
        reading = wantsMore;
        if (socket == null) {
          channel.config().setAutoRead(reading);
        } else {
          socket.watch().setReading(reading);
        }
      }
    }
  }

  @Override
  public boolean takeTurnInLane() {
    if (lane != null) {
      post(
          () -> {
            hasTurn = true;
            resume();
            hasTurn = false;
          });
    }
    return lane != null;
  }

  /** Returns whether more should be read from the socket. */
  private boolean startRequests() throws BadRequestException {
    while ((state == State.OPEN || state == State.ORPHANED) && requestBuffer.hasPrefix()) {
      if (holder != null && requestBuffer.apiKey() != ApiKeys.FETCH.id) {
        holder.requestArrivedBehind();
      }
      if (!hasRoom()) {
        endLargeRequest();
        return false;
      }
      int length = requestBuffer.length();
      ApiKeys api = dispatcher.admit(client, length, requestBuffer.apiKey());
      if (quota.isMuted(api, length)) {
        quota.wakeLater(this::schedule, this::resume);
        endLargeRequest();
        return false;
      }
      if (!requestBuffer.hasWholeRequest()) {
        readingLargeRequest = length > RequestBudget.SMALL_REQUEST_BYTES;
        return !readingLargeRequest || requestBudget.mayKeepReading(this, length);
      }
      if (Lane.current() != null && !mayStartInLane(api)) {
        boolean firstTime = !awaitsSerialStart;
        awaitsSerialStart = true;
        if (firstTime) {
          Lane.serially(this::startSerially);
        }
        // Serial code may start fewer requests than one more read would bring.
        return firstTime && requestBuffer.heldBytes() <= RequestBudget.SMALL_REQUEST_BYTES;
      }
      if (!mayStart(api) || !dispatcher.start(this, api, requestBuffer.peek())) {
        return false;
      }
      requestBuffer.skip(length);
      endLargeRequest();
    }
    return true;
  }

  private boolean mayStartInLane(ApiKeys api) {
    return api == ApiKeys.FETCH || (api == ApiKeys.PRODUCE && !lastPublishRefused);
  }

  private void startSerially() {
    awaitsSerialStart = false;
    resume();
  }

  /**
   * Produce and Fetch need not wait for the {@link ResponseBudget}: the response to the first is
   * short, and the second waits for room after it has started.
   */
  private boolean mayStart(ApiKeys api) {
    if (heap.keepsWaiting(this)) {
      return false;
    }
    return api == ApiKeys.PRODUCE
        ? (hasTurn ? requestBudget.mayPublishAhead(this) : requestBudget.mayPublish(this))
            && (!lastPublishRefused || throttle.mayStart(this))
        : api == ApiKeys.FETCH || (responseBudget.mayStartRequest(this) && throttle.mayStart(this));
  }

  private boolean hasRoom() {
    return holder == null
        && calls.size() < MAX_CALLS
        && calls.frameBytes() < MAX_CALL_BYTES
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
    if (api == ApiKeys.FETCH.id) {
      Lane own = lane;
      nextLane = own == null || batchesWentTo != null ? nextLane : lanes.forConsumer(own);
    } else if (api != ApiKeys.PRODUCE.id) {
      throttle.spend(weightBytes);
    } else if (lastPublishRefused) {
      throttle.spend(RequestThrottle.REFUSED_PUBLISH_BYTES + weightBytes);
    }
    if (!heap.mayStart(this, weightBytes)) {
      return null;
    }
    var call = new Call(this, header, frameBytes, weightBytes);
    chargeDecoded(weightBytes);
    calls.add(call);
    quota.started(api, frameBytes, weightBytes);
    return call;
  }

  boolean reserve(long bytes) {
    boolean fits = state != State.CLOSED && heap.hasRoomFor(this, bytes);
    if (fits) {
      chargeDecoded(bytes);
    }
    return fits;
  }

  void chargeDecoded(long bytes) {
    decodedBytes += bytes;
    heap.charge(bytes);
  }

  /**
   * Starts no later request until {@code call} is released. A publish keeps its batches meanwhile,
   * so they still count against the {@link RequestBudget}.
   */
  void holdFor(Call call) {
    if (holder == null && state != State.CLOSED) {
      holder = call;
      requestBudget.chargeKept(call.keptBytes());
    }
  }

  void release(Call call) {
    if (call.equals(holder)) {
      holder = null;
      requestBudget.chargeKept(-call.keptBytes());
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

  private boolean canRespond() {
    return state == State.OPEN || state == State.CLOSING;
  }

  void answer(Call call, ApiMessage response, short version) {
    if (canRespond()) {
      try {
        quota.tell(response, version);
        ByteBuf frame = Frames.encode(answerAllocator, call.correlationId(), response, version);
        if (Lane.current() == null && response.apiKey() != ApiKeys.PRODUCE.id) {
          throttle.spendOnAnswer(frame.readableBytes());
        }
        answer(call, frame);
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
    if (canRespond()) {
      call.keepAnswer(frame);
      quota.answered(frame.readableBytes());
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
    if (call.equals(calls.oldest())) {
      flushAtCycleEnd();
    }
  }

  private void flushAtCycleEnd() {
    if (!flushDue && state != State.CLOSED) {
      flushDue = true;
      Lane own = lane;
      if (own == null) {
        loop.atCycleEnd(flush);
      } else {
        own.postForNextRound(flushInLane);
      }
    }
  }

  private void flushInLane() {
    execute(flush);
  }

  /** Sends every response that is next in order, in one system call. */
  private void flush() {
    flushDue = false;
    if (state == State.DROPPED) {
      return;
    }
    if (Lane.current() == null) {
      send();
      responseBudget.evictStalled();
      if (socket == null && state == State.OPEN && client.isSignedIn()) {
        enterLane();
      }
    } else if (sendDirectly()) {
      send();
    } else {
      Lane.serially(flush);
      return;
    }
    if (state == State.CLOSING && calls.size() == 0 && writesInProgress == 0) {
      client.disconnect();
    }
    resume();
    if (nextLane != null) {
      moveIfIdle();
    }
  }

  /**
   * Returns whether the socket took everything, so that {@link #send} will not need the channel.
   */
  private boolean sendDirectly() {
    encryptAnswers();
    List<ByteBuf> answers = calls.answersInOrder();
    // A call may have been ended with no answer. Its client would mistake the next one for that.
    boolean mayWrite = writesInProgress == 0 && !client.isDisconnecting();
    if (socket != null && mayWrite && !answers.isEmpty()) {
      socket.write(answers);
    }
    return answers.isEmpty() || !answers.getLast().isReadable();
  }

  private void encryptAnswers() {
    if (socket != null && socket.encrypts()) {
      chargeUnsent(calls.encryptAnswersInOrder(socket::encode));
    }
  }

  private void send() {
    encryptAnswers();
    ChannelFuture lastWrite = null;
    int bytes = 0;
    for (Call call; (call = calls.oldest()) != null && call.isAnswered(); ) {
      ByteBuf answer = calls.removeOldest();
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
    calls.interruptAll();
    send();
    dispose();
  }

  @Override
  public void drop(String reason) {
    log.info("Dropping the connection from {}: {}", client.host(), reason);
    dispose();
  }

  private void fail(Throwable cause) {
    log.warn("Dropping the connection from {} after an unexpected failure", client.host(), cause);
    Lane.serially(dispatcher::countFailure);
    dispose();
  }

  private void dispose() {
    if (state == State.CLOSED) {
      return;
    }
    if (Lane.current() != null) {
      state = State.DROPPED;
      if (socket != null) {
        socket.watch().setReading(false);
      }
      Lane.serially(this::dispose);
      return;
    }
    Lane own = lane;
    if (own != null && socket != null) {
      lanes.leave(own);
      socket.watch().cancel();
    }
    chargeUnsent(-unsentBytes);
    state = State.CLOSED;
    for (Call call; (call = calls.oldest()) != null; ) {
      ByteBuf answer = calls.removeOldest();
      if (answer != null) {
        answer.release();
      }
      release(call);
      call.interrupt();
    }
    if (!starting) {
      requestBuffer.discard();
    }
    requestBudget.forget(this);
    heap.forget(this);
    throttle.forget(this);
    responseBudget.forget(this);
    onClosed.accept(this);
    client.disconnect();
  }
}
