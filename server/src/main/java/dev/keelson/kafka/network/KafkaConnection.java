package dev.keelson.kafka.network;

import dev.keelson.kafka.budget.BudgetedConnection;
import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.kafka.budget.RequestThrottle;
import dev.keelson.kafka.network.Dispatcher.BadRequestException;
import dev.keelson.loop.ShardLoop;
import dev.keelson.socket.LoopSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's pipeline of requests: they start in order, run side by side, and are answered in
 * order. Reading stops only when a request is at hand that cannot start, so that keeping to the
 * bounds costs no system call until one of them is reached.
 *
 * <p>A connection belongs to the loop that owns its socket: a shard, but under TLS the control loop
 * until the client has signed in. Publishes and fetches run there. Any other request is a {@link
 * ControlRequest}. Other loops call only the methods of {@link BudgetedConnection}, and those that
 * say so.
 */
public final class KafkaConnection extends BudgetedConnection implements LoopSocket.Handler {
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

  /** How many batches in a row must go to one other shard before the connection follows them. */
  private static final int BATCHES_BEFORE_MOVE = 16;

  private enum State {
    OPEN,
    /** No request starts any more. The socket closes after the last answer. */
    CLOSING,
    /** The client has gone, leaving publishes with acks=0 that have yet to start. */
    ORPHANED,
    CLOSED
  }

  /** What the client has done. A fetch session keeps a connection where it is. */
  private enum Habit {
    NONE,
    PUBLISHES,

    FETCHES
  }

  final Connections shared;
  private final ByteBufAllocator allocator;
  private final LoopSocket socket;
  private final ClientContext client;
  private final ConnectionQuota quota;
  private final RequestBuffer requests;
  private final Call.Pipeline calls = new Call.Pipeline();
  private final Runnable flush = this::flush;
  private final Runnable start = this::start;
  private final boolean isEncrypted;
  private final AtomicLong decodedBytes = new AtomicLong();
  private volatile State state = State.OPEN;
  private volatile int unsentBytes;
  private volatile long parkedSinceNanos = NEVER;

  /** The next request, while the control loop has it. */
  private volatile @Nullable ControlRequest onControl;

  /** The call that must be answered, or release its hold, before another request starts. */
  private @Nullable Call holder;

  private Habit habit = Habit.NONE;
  private @Nullable ShardLoop batchesWentTo;

  /** The first batch is enough: a device may send only one a second. */
  private int batchesUntilMove = 1;

  /** The part of {@link #unsentBytes} that the socket has been given. */
  private int flushedBytes;

  private boolean starting;
  private boolean flushDue;
  private boolean lastPublishRefused;
  private boolean outlivesClient;

  KafkaConnection(Connections shared, Channel channel) {
    this.shared = shared;
    allocator = channel.alloc();
    isEncrypted = channel.pipeline().get(SslHandler.class) != null;
    client = new ClientContext(channel);
    quota =
        new ConnectionQuota(
            shared.quotas.newMeter(), shared.quotas.largePublishes().newClient(), client);
    requests = new RequestBuffer(shared.requestBudget);
    socket = new LoopSocket(channel, shared.control, shared.pollers, this);
  }

  /** Any loop may use it to reach this connection. */
  LoopSocket socket() {
    return socket;
  }

  ConnectionQuota quota() {
    return quota;
  }

  ClientContext client() {
    return client;
  }

  ByteBufAllocator allocator() {
    return allocator;
  }

  @Override
  protected long bufferedBytes() {
    return requests.heldBytes();
  }

  @Override
  protected long decodedBytes() {
    return decodedBytes.get();
  }

  @Override
  protected long unsentBytes() {
    return unsentBytes;
  }

  @Override
  protected long backedUpSinceNanos() {
    return Math.min(parkedSinceNanos, socket.blockedSinceNanos());
  }

  // Reading and starting requests.

  @Override
  public int maxReadBytes() {
    return shared.requestBudget.hasRoomFor(this) ? Integer.MAX_VALUE : ReadSizes.SCARCE_BYTES;
  }

  @Override
  public void onBytes(ByteBuf arrived) {
    if (state != State.OPEN) {
      arrived.release();
      return;
    }
    // When a client hangs up, all that is left is read, wanted or not. Without room to spare that
    // would be copied again for each read.
    boolean draining = !socket.isReading();
    requests.add(arrived, draining || shared.requestBudget.hasRoomFor(this));
    if (draining && shared.requestBudget.mustDrop(this)) {
      close("it sent what could not start while memory was short");
    }
    start();
  }

  @Override
  public void resume() {
    ControlRequest waiting = onControl;
    if (waiting == null
        || !shared.control.equals(shared.control.loops().current())
        || !waiting.tryAgain()) {
      socket.execute(start);
    }
  }

  /** Starts as many buffered requests as the budgets allow, and reads on if it needs more bytes. */
  private void start() {
    if (starting || state == State.CLOSED) {
      return;
    }
    starting = true;
    boolean wantsMore = false;
    try {
      wantsMore = startRequests();
    } catch (BadRequestException | RuntimeException e) {
      onFailure(e);
    }
    starting = false;
    if (state == State.CLOSING || state == State.CLOSED) {
      requests.discard();
    } else if (state == State.ORPHANED && holder == null && !requests.hasWholeRequest()) {
      dispose();
    } else {
      requests.settle();
      socket.setReading(wantsMore);
      moveIfDue();
    }
  }

  /** Returns whether more should be read from the socket. */
  private boolean startRequests() throws BadRequestException {
    RequestBudget budget = shared.requestBudget;
    while ((state == State.OPEN || state == State.ORPHANED) && requests.hasPrefix()) {
      if (onControl != null) {
        // Pausing the socket would cost two system calls, and the client seldom sends more.
        return requests.heldBytes() <= RequestBudget.SMALL_REQUEST_BYTES;
      }
      if (holder != null && requests.apiKey() != ApiKeys.FETCH.id) {
        holder.requestArrivedBehind();
      }
      if (!hasRoom() || mustLeaveControl()) {
        budget.stoppedReading(this);
        return false;
      }
      int length = requests.length();
      ApiKeys api = shared.dispatcher.admit(client, length, requests.apiKey());
      if (quota.isMuted(api, length)) {
        quota.wakeLater(socket.owner(), this::resume);
        budget.stoppedReading(this);
        return false;
      }
      if (!requests.hasWholeRequest()) {
        return length <= RequestBudget.SMALL_REQUEST_BYTES || budget.mayKeepReading(this, length);
      }
      budget.hasWholeRequest(this);
      if (api != ApiKeys.PRODUCE && api != ApiKeys.FETCH) {
        passToControl(api);
      } else if (mayStart(api) && startHere(api)) {
        requests.skip(length);
        budget.stoppedReading(this);
      } else {
        return false;
      }
    }
    return true;
  }

  private boolean hasRoom() {
    return holder == null
        && calls.size() < MAX_CALLS
        && calls.frameBytes() < MAX_CALL_BYTES
        && unsentBytes < MAX_UNSENT_BYTES;
  }

  /**
   * Produce and Fetch need not wait for the {@link ResponseBudget}: the response to the first is
   * short, and the second waits for room after it has started.
   */
  private boolean mayStart(ApiKeys api) {
    return !shared.heap.keepsWaiting(this)
        && (api == ApiKeys.FETCH
            || (shared.publishLines.get().mayPublish(this)
                && (!lastPublishRefused || shared.throttles.get().mayStart(this))));
  }

  private boolean startHere(ApiKeys api) throws BadRequestException {
    if (api == ApiKeys.FETCH || habit == Habit.NONE) {
      habit = api == ApiKeys.FETCH ? Habit.FETCHES : Habit.PUBLISHES;
      socket.setPublisher(habit == Habit.PUBLISHES);
    }
    ByteBuffer frame = requests.peek();
    return shared.dispatcher.start(new Call(this, socket.owner(), api, frame), frame);
  }

  private void passToControl(ApiKeys api) {
    ByteBuf frame = requests.lend();
    var call = new Call(this, shared.control, api, frame.nioBuffer());
    add(call);
    call.setThrottleMillis(quota.throttleMillis());
    var request = new ControlRequest(this, call, frame);
    onControl = request;
    shared.control.execute(request::arrive);
  }

  /** The control loop has started the request that it was lent, or has given up on it. */
  void onControlStarted(long weightBytes) {
    onControl = null;
    if (state == State.OPEN || state == State.ORPHANED) {
      quota.worked(Math.max(0, weightBytes - requests.length()));
      requests.skip(requests.length());
      shared.requestBudget.stoppedReading(this);
      start();
    }
  }

  /** Puts a call that is starting in the pipeline. */
  void add(Call call) {
    calls.add(call);
    quota.started(call.api().id, call.frameBytes());
    if (lastPublishRefused && call.api() == ApiKeys.PRODUCE) {
      shared.throttles.get().spend(RequestThrottle.REFUSED_PUBLISH_BYTES + call.startWeightBytes());
    }
  }

  /** Any loop may call. */
  void chargeDecoded(long bytes) {
    if (bytes != 0) {
      decodedBytes.addAndGet(bytes);
      shared.heap.charge(bytes);
    }
  }

  /**
   * Starts no later request until {@code call} is released. A publish keeps its batches meanwhile,
   * so they still count against the {@link RequestBudget}.
   */
  void holdFor(Call call) {
    if (holder == null && state != State.CLOSED) {
      holder = call;
      shared.requestBudget.chargeKept(call.keptBytes());
    }
  }

  void release(Call call) {
    if (call.equals(holder)) {
      holder = null;
      shared.requestBudget.chargeKept(-call.keptBytes());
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

  // Moving.

  /** Notes where a batch has gone: see {@link Connections}. */
  void publishedTo(long partitionId) {
    ShardLoop theirs = shared.control.loops().shardOf(partitionId);
    if (batchesWentTo != null && !theirs.equals(batchesWentTo)) {
      batchesUntilMove = BATCHES_BEFORE_MOVE;
    }
    batchesWentTo = theirs;
    batchesUntilMove -= theirs.equals(socket.owner()) || batchesUntilMove == 0 ? 0 : 1;
  }

  private boolean mustLeaveControl() {
    return socket.owner().equals(shared.control) && (!isEncrypted || client.isSignedIn());
  }

  /**
   * Gives the connection to another loop, after which this one must not touch it. A batch that is
   * still on its way from here could be overtaken, so none may be unanswered, or sent with acks=0.
   */
  private void moveIfDue() {
    if (state != State.OPEN || calls.size() > 0 || flushDue || onControl != null) {
      return;
    }
    ShardLoop to = null;
    if (mustLeaveControl()) {
      to = shared.emptiestShard();
    } else if (batchesUntilMove == 0 && habit == Habit.PUBLISHES && !outlivesClient) {
      batchesUntilMove = BATCHES_BEFORE_MOVE;
      to = batchesWentTo != null && shared.hasRoom(batchesWentTo) ? batchesWentTo : null;
    }
    if (to != null && !to.equals(socket.owner())) {
      leaveLines();
      shared.onMoved(socket.owner(), to);
      socket.moveTo(to);
      socket.post(start);
    }
  }

  // Answering.

  /** Any loop may ask. */
  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** Any loop may ask. */
  boolean canRespond() {
    return state == State.OPEN || state == State.CLOSING;
  }

  /** Ends a call, and takes its response if it has one. */
  void finish(Call call, @Nullable ByteBuf frame) {
    if (frame != null && canRespond()) {
      quota.worked(frame.readableBytes());
      chargeUnsent(frame.readableBytes() + ANSWER_OVERHEAD_BYTES);
    } else if (frame != null) {
      frame.release();
    }
    call.finish(canRespond() ? frame : null);
    release(call);
    if (call.equals(calls.oldest()) || unsentBytes > MAX_PARKED_BYTES) {
      flushAtCycleEnd();
    }
  }

  private void flushAtCycleEnd() {
    if (!flushDue && state != State.CLOSED) {
      flushDue = true;
      socket.owner().atCycleEnd(flush);
    }
  }

  private void flush() {
    flushDue = false;
    if (state == State.CLOSED) {
      return;
    }
    sendAnswers();
    if (state == State.CLOSING && calls.size() == 0 && flushedBytes == 0) {
      dispose();
    } else if (requests.hasPrefix() || state == State.ORPHANED) {
      socket.post(start); // In another cycle, or a flood of requests would never let this one end.
    } else {
      moveIfDue();
    }
  }

  /** Sends every response that is next in order, in one system call. */
  private void sendAnswers() {
    for (Call call; (call = calls.oldest()) != null && call.isFinished(); ) {
      ByteBuf answer = calls.removeOldest();
      if (answer != null) {
        flushedBytes += answer.readableBytes() + ANSWER_OVERHEAD_BYTES;
        socket.send(answer);
      }
    }
    socket.flush();
    if (socket.unsentBytes() == 0) {
      chargeUnsent(-flushedBytes);
      flushedBytes = 0;
    }
    boolean isParked = unsentBytes - flushedBytes > MAX_PARKED_BYTES;
    if (isParked != (parkedSinceNanos != NEVER)) {
      parkedSinceNanos = isParked ? shared.control.nanos() : NEVER;
    }
    if (isParked || flushedBytes > 0) {
      shared.responseBudget.onBackedUp();
    }
  }

  @Override
  public void onSent() {
    if (flushedBytes > 0) {
      flushAtCycleEnd();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Other loops only read it.
  private void chargeUnsent(int bytes) {
    unsentBytes += bytes;
    shared.responseBudget.charge(bytes);
  }

  // Closing.

  @Override
  public void onClosed() {
    if (state == State.OPEN && outlivesClient && !shared.requestBudget.isFull()) {
      state = State.ORPHANED;
      client.closed();
      start();
    } else {
      dispose();
    }
  }

  /** A request was bad, or has met a fault in Keelson. */
  void onFailure(Exception cause) {
    if (cause instanceof BadRequestException) {
      log.info("Closing the connection from {}: {}", client.host(), cause.getMessage());
      closeAfterAnswers();
    } else {
      log.warn("Dropping the connection from {} after an unexpected failure", client.host(), cause);
      shared.dispatcher.countFailure();
      dispose();
    }
  }

  void closeAfterAnswers() {
    if (state == State.OPEN) {
      state = State.CLOSING;
      stopWaiting();
      flushAtCycleEnd();
    } else if (state == State.ORPHANED) {
      dispose();
    }
  }

  /** Closes with no answer, if the client has published or fetched here. Any loop may call. */
  void hangUpIfUsed() {
    socket.execute(
        () -> {
          if (habit != Habit.NONE) {
            dispose();
          }
        });
  }

  /** Answers what can be answered at once, and closes. Any loop may call. */
  void dismiss() {
    socket.execute(
        () -> {
          if (state != State.CLOSED) {
            calls.interruptAll();
            sendAnswers();
            dispose();
          }
        });
  }

  @Override
  protected void close(String reason) {
    log.info("Dropping the connection from {}: {}", client.host(), reason);
    socket.execute(this::dispose);
  }

  /** Each loop has lines of its own. */
  private void leaveLines() {
    shared.publishLines.get().forget(this);
    shared.throttles.get().forget(this);
  }

  private void stopWaiting() {
    shared.requestBudget.stoppedReading(this);
    leaveLines();
    ControlRequest waiting = onControl;
    if (waiting == null) {
      shared.heap.forget(this);
    } else {
      shared.control.execute(waiting::tryAgain);
    }
  }

  void dispose() {
    if (state == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    chargeUnsent(-unsentBytes);
    flushedBytes = 0;
    for (Call call; (call = calls.oldest()) != null; ) {
      ByteBuf answer = calls.removeOldest();
      if (answer != null) {
        answer.release();
      }
      release(call);
      call.interrupt();
    }
    if (!starting) {
      requests.discard();
    }
    stopWaiting();
    shared.onClosed(this, socket.owner());
    socket.close();
    socket.owner().atCycleEnd(client::closed);
  }
}
