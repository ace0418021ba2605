package dev.keelson.kafka.network;

import dev.keelson.door.ClientSession;
import dev.keelson.door.ConnectedClient.Protocol;
import dev.keelson.kafka.budget.BudgetedConnection;
import dev.keelson.kafka.budget.ReadSizes;
import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.kafka.budget.RequestThrottle;
import dev.keelson.kafka.network.Dispatcher.BadRequestException;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.socket.ClientProbe;
import dev.keelson.socket.CloseLog;
import dev.keelson.socket.LoopSocket;
import dev.keelson.socket.ShardAffinity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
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

  public static final int MAX_CALLS = Pipeline.MAX_CALLS;

  private static final AttributeKey<KafkaConnection> OF_CHANNEL =
      AttributeKey.valueOf("kafkaConnection");

  /** No client gives a request up sooner. */
  private static final long LATE_AFTER_SILENCE_NANOS = Nanos.seconds(1);

  private enum State {
    OPEN,
    /** No request starts any more. The socket closes after the last answer. */
    CLOSING,
    /** The client has gone, and may have left publishes with acks=0 that have yet to start. */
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
  final ClientProbe probe;
  final ClientSession session;

  private final ByteBufAllocator allocator;
  private final LoopSocket socket;
  private final ClientContext client;
  private final ConnectionQuota quota;
  private final RequestBuffer requests;
  private final Pipeline pipeline;
  private final ShardAffinity affinity = new ShardAffinity();
  private final Runnable flush = this::flush;
  private final Runnable start = this::start;
  private final boolean isEncrypted;
  private final AtomicLong decodedBytes = new AtomicLong();
  private volatile State state = State.OPEN;

  /** The next request, while the control loop has it. */
  private volatile @Nullable ControlRequest onControl;

  /** The call that must be answered, or release its hold, before another request starts. */
  private @Nullable Call holder;

  /** {@link #NEVER} while a request is unanswered. */
  private volatile long idleSinceNanos;

  /** The administrative requests that have started. It belongs to the control loop. */
  int unansweredChanges;

  private long heardAtNanos;
  private long answeredAtNanos;

  /** The last answer before the buffered requests began to arrive, or else the opening. */
  private long earliestRequestNanos;

  private boolean hasAnswered;

  /** Whether any answer came before the buffered requests. */
  private boolean followsAnswer;

  /** Whether bytes have come after a silence, and the client has not been looked for since. */
  boolean mayBeLate;

  /** Whether a publish waits for that look. The requests behind it may have acks=0. */
  boolean looksForClient;

  private Habit habit = Habit.NONE;

  private boolean starting;
  private boolean flushDue;
  private boolean lastPublishRefused;
  private boolean outlivesClient;

  KafkaConnection(Connections shared, Channel channel) {
    this.shared = shared;
    allocator = channel.alloc();
    isEncrypted = channel.pipeline().get(SslHandler.class) != null;
    client = new ClientContext(channel);
    client.noteConnected(shared.control.nanos());
    probe = new ClientProbe(channel);
    session = shared.door.connect(true);

    quota = new ConnectionQuota(session.quota(), session.pacer(), client);
    requests = new RequestBuffer(shared.requestBudget, allocator);
    socket = new LoopSocket(channel, shared.control, shared.pollers, this);
    pipeline = new Pipeline(socket, shared.responseBudget);
    idleSinceNanos = shared.control.nanos();
    heardAtNanos = shared.control.nanos();
    answeredAtNanos = heardAtNanos;
    channel.attr(OF_CHANNEL).set(this);
  }

  /**
   * For how long a Kafka client has asked nothing on this channel; 0 for any other channel. Only
   * for the control loop.
   */
  public static long idleNanos(Channel channel) {
    KafkaConnection connection = channel.attr(OF_CHANNEL).get();
    return connection == null
        ? 0
        : Math.max(0, connection.shared.control.nanos() - connection.idleSinceNanos);
  }

  public static ClientContext clientOn(Channel channel) {
    return channel.attr(OF_CHANNEL).get().client;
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
  protected String user() {
    return client.user();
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
    return pipeline.unsentBytes();
  }

  @Override
  protected long backedUpSinceNanos() {
    return pipeline.backedUpSinceNanos();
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
    idleSinceNanos = NEVER;
    long nowNanos = shared.control.nanos();
    mayBeLate |= nowNanos - heardAtNanos > LATE_AFTER_SILENCE_NANOS;
    heardAtNanos = nowNanos;
    // A request that is lent stays in the buffer, perhaps even after its answer has left.
    if (!(onControl == null ? requests.hasPrefix() : requests.hasSecondPrefix())) {
      earliestRequestNanos = answeredAtNanos;
      followsAnswer = hasAnswered;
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
      requests.settle(expectsPublishes());
      socket.setReading(wantsMore);
      moveIfDue();
    }
  }

  /** {@link #flush} asks again after each answer, so an idle connection holds nothing. */
  private boolean expectsPublishes() {
    return habit == Habit.PUBLISHES && pipeline.hasCalls() && onControl == null;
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
      if (holder != null || !pipeline.hasRoom() || mustLeaveControl()) {
        budget.stoppedReading(this);
        return false;
      }
      int length = requests.length();
      ApiKeys api = shared.dispatcher.admit(client, length, requests.apiKey(), shared.maxSendBytes);
      if (quota.isMuted(api, length)) {
        quota.wakeLater(socket.owner(), this::resume);
        budget.stoppedReading(this);
        return false;
      }
      if (!requests.hasWholeRequest()) {
        return length <= RequestBudget.SMALL_REQUEST_BYTES || budget.mayKeepReading(this, length);
      }
      budget.hasWholeRequest(this);
      if (api != ApiKeys.PRODUCE && !Call.isOfReader(api)) {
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

  /**
   * Produce and Fetch need not wait for the {@link ResponseBudget}: the response to the first is
   * short, and the second waits for room after it has started.
   */
  private boolean mayStart(ApiKeys api) {
    return !shared.heap.keepsWaiting(this)
        && (Call.isOfReader(api)
            || (hasItsTurn() && (!lastPublishRefused || shared.throttles.get().mayStart(this))));
  }

  private boolean hasItsTurn() {
    WaitingLine line = shared.door.lines().get();
    if (line.isClosed()) {
      line.join(start);
      return false;
    }
    return true;
  }

  private boolean startHere(ApiKeys api) throws BadRequestException {
    if (Call.isOfReader(api) || habit == Habit.NONE) {
      habit = Call.isOfReader(api) ? Habit.FETCHES : Habit.PUBLISHES;
      socket.setPublisher(habit == Habit.PUBLISHES);
    }
    ByteBuffer frame = requests.peek();
    return shared.dispatcher.start(new Call(this, socket.owner(), api, frame), frame);
  }

  private void passToControl(ApiKeys api) {
    ByteBuf frame = requests.lend();
    var call = new Call(this, shared.control, api, frame.nioBuffer());
    call.earliestNanos = earliestRequestNanos;
    call.followsAnswer = followsAnswer;
    if (!session.client().isListedAs(client.quotaUser())) {
      call.peekAtClientId(frame.nioBuffer());
    }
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
    pipeline.add(call);
    quota.started(call.api().id, call.frameBytes());
    if (!session.client().isListedAs(client.quotaUser())) {
      list(call);
    }
    if (lastPublishRefused && call.api() == ApiKeys.PRODUCE) {
      shared.throttles.get().spend(RequestThrottle.REFUSED_PUBLISH_BYTES + call.startWeightBytes());
    }
  }

  private void list(Call call) {
    if (!quota.isSigningIn(call.api().id)) {
      session
          .client()
          .list(
              Protocol.KAFKA,
              client.quotaUser(),
              call.clientId(),
              client.address(),
              () -> close("an operator has disconnected it"));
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
      flushSoon();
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

  /** Notes where a batch has gone: see {@link ShardAffinity}. */
  void publishedTo(long partitionId) {
    affinity.onBatch(shared.control.loops().shardOf(partitionId), socket.owner());
  }

  private boolean mustLeaveControl() {
    return socket.owner().equals(shared.control) && (!isEncrypted || client.isSignedIn());
  }

  /**
   * Gives the connection to another loop, after which this one must not touch it. A batch that is
   * still on its way from here could be overtaken, so none may be unanswered, or sent with acks=0.
   */
  private void moveIfDue() {
    if (state != State.OPEN || pipeline.hasCalls() || flushDue || onControl != null) {
      return;
    }
    ShardLoop to = mustLeaveControl() ? shared.seats.emptiest() : betterShard();
    if (to != null) {
      leaveLines();
      shared.seats.leave(socket.owner());
      shared.seats.take(to);
      socket.moveTo(to);
      socket.post(start);
    }
  }

  private @Nullable ShardLoop betterShard() {
    if (habit != Habit.PUBLISHES || outlivesClient || !(socket.owner() instanceof ShardLoop here)) {
      return null;
    }
    return shared.seats.betterThan(here, affinity);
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
    } else if (frame != null) {
      frame.release();
    }
    if (pipeline.finish(call, canRespond() ? frame : null)) {
      flushSoon();
    }
    release(call);
  }

  private void flushSoon() {
    if (!flushDue && state != State.CLOSED) {
      flushDue = true;
      socket.owner().afterTurn(flush);
    }
  }

  private void flush() {
    flushDue = false;
    if (state == State.CLOSED) {
      return;
    }
    pipeline.send();
    answeredAtNanos = socket.owner().nanos();
    hasAnswered = true;
    if (state == State.CLOSING && !pipeline.hasCalls() && !pipeline.awaitsSocket()) {
      dispose();
    } else if (requests.hasPrefix() || state == State.ORPHANED) {
      socket.post(start); // In another cycle, or a flood of requests would never let this one end.
    } else {
      requests.settle(expectsPublishes());
      if (!pipeline.hasCalls() && !pipeline.awaitsSocket()) {
        idleSinceNanos = socket.owner().nanos();
      }
      moveIfDue();
    }
  }

  @Override
  public void onSent() {
    if (pipeline.awaitsSocket()) {
      flushSoon();
    }
  }

  // Closing.

  @Override
  public void onClosed() {
    if (state == State.OPEN
        && (outlivesClient || looksForClient)
        && !shared.requestBudget.isFull()) {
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
      logClose(String.valueOf(cause.getMessage()));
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
      flushSoon();
    } else if (state == State.ORPHANED) {
      dispose();
    }
  }

  /** Closes with no answer, if the client has published or fetched here. Any loop may call. */
  void hangUpIfUsed() {
    socket.execute(
        () -> {
          if (!client.clingsToRack().isEmpty()) {
            dismiss(); // A reader at a follower must be told to go back to the leader.
          } else if (habit != Habit.NONE) {
            dispose();
          }
        });
  }

  /** Answers what can be answered at once, and closes. Any loop may call. */
  void dismiss() {
    socket.execute(
        () -> {
          if (state != State.CLOSED) {
            pipeline.interruptAll();
            pipeline.send();
            dispose();
          }
        });
  }

  @Override
  protected void close(String reason) {
    logClose(reason);
    socket.execute(this::dispose);
  }

  /** Any loop may call. */
  void logClose(String reason) {
    CloseLog.note("Kafka", client.host(), reason);
  }

  /** Each loop has lines of its own. */
  private void leaveLines() {
    shared.door.lines().get().leave(start);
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
    session.client().close();
    if (holder != null) {
      release(holder);
    }
    pipeline.discard();
    if (!starting) {
      requests.discard();
    }
    stopWaiting();
    shared.onClosed(this, socket.owner());
    socket.close();
    socket.owner().atCycleEnd(client::closed);
  }
}
