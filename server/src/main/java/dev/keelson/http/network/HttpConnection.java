package dev.keelson.http.network;

import dev.keelson.cluster.Cluster;
import dev.keelson.door.ClientSession;
import dev.keelson.door.ConnectedClient.Protocol;
import dev.keelson.door.FrontDoor;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.quota.LargePublishPacer;
import dev.keelson.socket.ClientAddress;
import dev.keelson.socket.ClientProbe;
import dev.keelson.socket.CloseLog;
import dev.keelson.socket.LoopSocket;
import dev.keelson.socket.Poller;
import dev.keelson.socket.ShardAffinity;
import dev.keelson.socket.ShardSeats;
import dev.keelson.socket.TcpState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket. It takes requests one at a time, as RFC 9112 (9.3.2) asks for requests that
 * change something, and begins the next only when the last answer has been written. So a client
 * that pipelines or stops reading holds one read of input and one answer, and only for a limited
 * time.
 *
 * <p>Bodies of messages and long answers have reservations in an {@link HttpBudget}. All other
 * memory that the connection holds is reported to the node, which closes connections if together
 * they hold too much.
 *
 * <p>A connection begins on the control loop, and moves to the shards for good with the first
 * publish or read that it is allowed. So monitoring depends on no shard, and no stranger reaches
 * one. Between requests, a publisher follows its partition. Any other request runs on the control
 * loop, as an {@link Exchange} that answers by message.
 */
public final class HttpConnection implements LoopSocket.Handler {
  /** What all connections of a node have in common. */
  public record Shared(
      Loop control,
      List<Poller> pollers,
      Supplier<ShardLoop> nextShard,
      ShardSeats seats,
      Cluster cluster,
      FrontDoor door,
      Router router,
      HttpWorkers workers,
      PerLoop<WaitingLine> pipelined,
      WaitingLine pipelinedByStrangers,
      HttpBudget bodies,
      HttpBudget answers,
      BooleanSupplier keepsAlive) {}

  private sealed interface State {}

  private record AwaitingHead() implements State {}

  private record AwaitingAuthorization(Request request) implements State {}

  /**
   * Waiting for the user's quota, for a large publish's turn, for the node's congestion to end, and
   * then for memory for the body.
   */
  private record AwaitingRoom(Loop.Timer queuedWait) implements State {}

  private record AwaitingBody(Request request, HttpAuthorizer.Admitted user, Body body)
      implements State {}

  /** Waiting for the route to answer, or for the answer to be written. */
  private record Busy() implements State {}

  private record Closing() implements State {}

  /** An answer that the socket has yet to take, and what is to follow it. */
  private record Unsent(@Nullable Reservation room, Runnable next) {}

  /** A connection that has to wait keeps its last read, so reads are kept small. */
  public static final int MAX_READ_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final long FIRST_REQUEST_NANOS = Nanos.seconds(10);
  private static final long IDLE_NANOS = Nanos.seconds(300);
  public static final long TRANSFER_NANOS = Nanos.seconds(60);
  static final long MEMORY_WAIT_NANOS = Nanos.seconds(10);
  private static final long LINGER_NANOS = Nanos.seconds(2);
  private static final long DEADLINE_CHECK_NANOS = Nanos.seconds(10);
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /**
   * An answer up to this size is sent without a reservation. Every answer to a change is this
   * short, so a change that was made is never answered with 503 for lack of memory.
   */
  private static final int ALWAYS_SENT_BYTES = 1024;

  /** A body may come in chunks of one byte. After this many, it waits as pipelined requests do. */
  private static final int PARTS_PER_TURN = 64;

  final Shared shared;
  private final Channel channel;
  private final ClientProbe probe;
  private final LoopSocket socket;
  private final boolean isEncrypted;
  private final HttpAuthorizer authorizer;
  private final LongConsumer onHeldBytes;
  final HttpQuota quota;
  final ClientSession session;
  private final RequestParser parser = new RequestParser();
  private final ShardAffinity affinity = new ShardAffinity();
  private final Runnable evict;
  private @Nullable Unsent unsent;
  private volatile State state = new AwaitingHead();
  private long deadlineNanos;

  /** The last answer before the present request began to arrive, or else the opening. */
  long earliestRequestNanos;

  private Loop.Timer deadlineCheck;
  private boolean advancing;
  private boolean awaitsTurn;
  private boolean hasSignedIn;

  /** Ids rise, so the client has been seen to be there since each partition up to this was made. */
  private long confirmedPartitionId = -1;

  // The state of the current request.
  private @Nullable Exchange exchange;
  private boolean keepAlive;
  private boolean headOnly;
  private boolean isEventSource;
  private boolean expectsContinue;
  private boolean openToAnyone;
  private boolean bodyUnread;
  private long declaredBytes;
  private int unreservedBodyBytes;
  private int unreservedAnswerBytes;

  public HttpConnection(
      Shared shared, Channel channel, HttpAuthorizer authorizer, LongConsumer onHeldBytes) {
    this.authorizer = authorizer;
    this.shared = shared;
    this.channel = channel;
    probe = new ClientProbe(channel);
    this.onHeldBytes = onHeldBytes;
    isEncrypted = channel.pipeline().get(SslHandler.class) != null;
    socket = new LoopSocket(channel, shared.control(), shared.pollers(), this);
    shared.seats().take(shared.control());
    evict =
        () -> {
          logClose("its request or answer took too long while memory was short");
          socket.abort();
        };
    session = shared.door().connect(false);
    quota = new HttpQuota(shared.control().loops(), session.quota());
    earliestRequestNanos = shared.control().nanos();
    deadlineNanos = shared.control().nanos() + FIRST_REQUEST_NANOS;
    deadlineCheck = socket.owner().schedule(DEADLINE_CHECK_NANOS, this::checkDeadline);
  }

  @Override
  public int maxReadBytes() {
    // The rest of a body has its room already.
    return state instanceof AwaitingBody awaited && !awaitsTurn
        ? (int) Math.max(MAX_READ_BYTES, declaredBytes - awaited.body().length())
        : MAX_READ_BYTES;
  }

  @Override
  public void onBytes(ByteBuf bytes) {
    parser.add(bytes, state instanceof AwaitingBody);
    advance();
  }

  @Override
  public void onSent() {
    if (socket.unsentBytes() == 0) {
      sent();
    }
  }

  @Override
  public void onClosed() {
    shared.seats().leave(socket.owner());
    session.client().close();
    deadlineCheck.cancel();
    quota.stopCharging();
    releaseUnstarted();
    enter(new Closing(), NO_DEADLINE);
    advance();
    sent();
    if (exchange != null) {
      exchange.abandon();
    }
  }

  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      int parts = 0;
      for (HttpObject part; wantsInput() && (part = parser.next()) != null; ) {
        take(part);
        if (++parts == PARTS_PER_TURN) {
          awaitTurn();
        }
      }
    } catch (RuntimeException e) {
      logClose("its request could not be handled: " + e);
      LOG.debug("The failure in full", e);
      close();
    } finally {
      advancing = false;
    }
    if (isClosing()) {
      parser.discard();
    } else if (state instanceof AwaitingBody awaited) {
      awaited.body().markArriving(evict);
    }
    // Reading stays on while a route works, because switching it off and on would cost each request
    // system calls.
    boolean reads = wantsInput() || !(parser.hasInput() || state instanceof AwaitingRoom);
    socket.setReading(reads);
    reportHeldBytes();
  }

  private boolean wantsInput() {
    return !awaitsTurn && (state instanceof AwaitingHead || state instanceof AwaitingBody);
  }

  private WaitingLine turns() {
    return hasSignedIn ? shared.pipelined().get() : shared.pipelinedByStrangers();
  }

  private void awaitTurn() {
    awaitsTurn = true;
    turns()
        .join(
            () -> {
              awaitsTurn = false;
              advance();
            });
  }

  private void reportHeldBytes() {
    if (!advancing) {
      onHeldBytes.accept(parser.compact() + unreservedBodyBytes + unreservedAnswerBytes);
    }
  }

  private void take(HttpObject part) {
    try {
      if (part.decoderResult().isFailure()) {
        logClose("its request is malformed, or too long");
        keepAlive = false;
        headOnly = part instanceof HttpRequest head && head.method().equals(HttpMethod.HEAD);
        throw part instanceof HttpRequest
            ? HeadRules.undecodable(part.decoderResult().cause())
            : Problem.badRequest("The body's chunks or trailers are malformed, or too long.");
      } else if (state instanceof AwaitingHead && part instanceof HttpRequest head) {
        begin(head);
      } else if (state instanceof AwaitingBody awaited && part instanceof HttpContent content) {
        receive(awaited, content);
      }
    } catch (Problem problem) {
      refuse(problem);
    } finally {
      ReferenceCountUtil.release(part);
    }
  }

  private void begin(HttpRequest head) {
    quota.stopCharging();
    declaredBytes = HttpUtil.getContentLength(head, 0L);
    keepAlive = HttpUtil.isKeepAlive(head) && !HeadRules.isVersion10(head);
    headOnly = head.method().equals(HttpMethod.HEAD);
    isEventSource = isFromEventSource(head);
    bodyUnread = declaredBytes > 0 || head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
    expectsContinue = HttpUtil.is100ContinueExpected(head);
    Request request = shared.router().match(head);
    checkEncoding(request);
    checkSize(request, declaredBytes);
    openToAnyone = request.needed() instanceof Permission.None;
    // Only the state refers to the request, so a slow authorizer does not keep it in memory after
    // the connection has closed.
    enter(new AwaitingAuthorization(request), NO_DEADLINE);
    admit(request, this::admitted, this::refuse);
  }

  /** A browser's EventSource always sends these two headers. */
  private static boolean isFromEventSource(HttpRequest head) {
    return head.method().equals(HttpMethod.GET)
        && Request.acceptsEvents(head.headers())
        && head.headers().containsValue(HttpHeaderNames.CACHE_CONTROL, "no-cache", true);
  }

  private void admitted(HttpAuthorizer.Admitted user) {
    if (!(state instanceof AwaitingAuthorization(Request request))) {
      return;
    }
    hasSignedIn |= !openToAnyone;
    if (!openToAnyone && !session.client().isListedAs(user.user())) {
      list(user.user());
    }
    if (request.route().runsOnShard() && socket.owner().equals(shared.control())) {
      socket.post(() -> moveToShard(user)); // Later, since the callers still use the connection.
      return;
    }
    Runnable start = () -> start(request, user);
    Loop.Timer throttled =
        quota.admit(
            request.needed(),
            request.route().carriesMessages(),
            user.user(),
            declaredBytes,
            start,
            this::refuse);
    if (throttled == null) {
      start.run();
    } else {
      awaitRoom(throttled);
    }
  }

  private void list(String user) {
    session.client().list(Protocol.HTTP, user, "", ClientAddress.of(channel), socket::abort);
  }

  private void moveToShard(HttpAuthorizer.Admitted user) {
    if (!isClosing()) {
      moveTo(shared.nextShard().get(), () -> admitted(user));
    }
  }

  /** After this, the caller's loop must not touch the connection. */
  private void moveTo(ShardLoop shard, Runnable then) {
    deadlineCheck.cancel();
    deadlineCheck = () -> {};
    shared.seats().leave(socket.owner());
    shared.seats().take(shard);
    socket.moveTo(shard);
    socket.post(
        () -> {
          if (!isClosing()) {
            deadlineCheck.cancel(); // A later move may have set one already.
            checkDeadline();
            then.run();
          }
        });
  }

  private void start(Request request, HttpAuthorizer.Admitted user) {
    // A long body must not be left unread half way, while it holds memory that others wait for.
    socket.setPublisher(
        request.route().carriesMessages() && declaredBytes > 0 && declaredBytes < MAX_READ_BYTES);
    WaitingLine line = shared.door().lines().get();
    if (!request.route().carriesMessages()) {
      awaitBody(request, user, null);
    } else if (!session.pacer().tryAdmit(declaredBytes)) {
      awaitRoom(
          socket.owner().schedule(LargePublishPacer.RECHECK_NANOS, () -> start(request, user)));
    } else if (!line.isClosed()) {
      reserveBody(request, user);
    } else {
      Runnable proceed = () -> reserveBody(request, user);
      line.join(proceed);
      awaitRoom(() -> line.leave(proceed));
    }
  }

  private void reserveBody(Request request, HttpAuthorizer.Admitted user) {
    Reservation room = shared.bodies().tryReserve(declaredBytes);
    if (room != null) {
      awaitBody(request, user, room);
    } else {
      awaitRoom(
          shared
              .bodies()
              .await(user.user(), declaredBytes, later -> awaitBody(request, user, later)));
    }
  }

  private void awaitRoom(Loop.Timer queuedWait) {
    enter(new AwaitingRoom(queuedWait), MEMORY_WAIT_NANOS);
    advance();
  }

  void admit(
      Request request, Consumer<HttpAuthorizer.Admitted> admitted, Consumer<Problem> refused) {
    Permission needed = request.needed();
    var audit = RequestAudit.of(shared.cluster(), request, channel);
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    Consumer<HttpAuthorizer.Decision> decided =
        decision -> {
          switch (decision) {
            case HttpAuthorizer.Admitted user -> admitted.accept(user);
            case HttpAuthorizer.Unidentified(String why) ->
                refused.accept(Problem.unidentified(why));
            case HttpAuthorizer.Forbidden(String user) -> {
              Problem problem = Problem.forbidden(user, needed);
              if (audit == null) {
                refused.accept(problem);
              } else {
                // The answer waits for the report, so that reports cannot pile up.
                shared
                    .control()
                    .execute(
                        () -> {
                          audit.denied(user, problem);
                          socket.execute(() -> refused.accept(problem));
                        });
              }
            }
            case HttpAuthorizer.Busy(boolean closes) -> {
              keepAlive &= !closes;
              refused.accept(Problem.cannotSignIn());
            }
          }
        };
    authorizer.admit(
        authorization, needed, decision -> socket.execute(() -> decided.accept(decision)));
  }

  private void awaitBody(
      Request request, HttpAuthorizer.Admitted user, @Nullable Reservation room) {
    var body = new Body();
    body.growTo((int) declaredBytes, room);
    unreservedBodyBytes = body.unreservedBytes();
    enter(new AwaitingBody(request, user, body), TRANSFER_NANOS);
    if (expectsContinue) {
      writeHead(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    advance();
  }

  private void receive(AwaitingBody awaited, HttpContent content) {
    Body body = awaited.body();
    int neededBytes = body.length() + content.content().readableBytes();
    if (neededBytes > body.capacity()) {
      growChunkedBody(awaited.request(), body, neededBytes);
    }
    body.append(content.content());
    if (content instanceof LastHttpContent) {
      bodyUnread = false;
      quota.received(body.length() - declaredBytes);
      body.end();
      enter(new Busy(), NO_DEADLINE);
      var audit = RequestAudit.of(shared.cluster(), awaited.request(), channel);
      Loop loop = awaited.request().route().runsOnShard() ? socket.owner() : shared.control();
      exchange =
          new Exchange(
              this, loop, shared.workers(), awaited.request(), awaited.user(), body, audit);
      exchange.start();
    }
  }

  /**
   * Grows a chunked body, or refuses the request at once if there is no memory. Waiting could
   * deadlock, with every body holding some memory and waiting for more.
   */
  private void growChunkedBody(Request request, Body body, int neededBytes) {
    checkSize(request, neededBytes);
    int capacity = Math.clamp(2L * body.capacity(), neededBytes, request.route().maxBodyBytes());
    Reservation room = null;
    if (request.route().carriesMessages()) {
      body.releaseReservation();
      room = shared.bodies().tryReserve(capacity);
      if (room == null) {
        throw Problem.unavailable("This node is receiving too much at once. Nothing was stored.");
      }
    }
    body.growTo(capacity, room);
    unreservedBodyBytes = body.unreservedBytes();
  }

  /** Only a body of messages is unpacked, since no other has a budget. */
  private static void checkEncoding(Request request) {
    boolean unpacks = request.route().carriesMessages();
    if (request.headers().contains(HttpHeaderNames.CONTENT_ENCODING)
        && !(unpacks && request.isGzipped())
        && !request.headers().getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
            .allMatch("identity"::equalsIgnoreCase)) {
      throw new Problem(
              Problem.Kind.UNSUPPORTED_ENCODING,
              "The only Content-Encoding is gzip, and that only for messages.")
          .withHeader(HttpHeaderNames.ACCEPT_ENCODING, unpacks ? "gzip" : "identity");
    }
  }

  private static void checkSize(Request request, long bytes) {
    int maxBytes = request.route().maxBodyBytes();
    if (bytes > maxBytes) {
      throw new Problem(Problem.Kind.TOO_LARGE, "The limit is " + maxBytes + " bytes.")
          .with("maxBytes", maxBytes);
    }
  }

  private void refuse(Problem problem) {
    if (bodyUnread) {
      logClose("its request was refused with its body unread: " + problem.getMessage());
    }
    reply(problem.response(), null);
  }

  /**
   * Sends an answer. One that needs no sign-in is charged to its connection, so that
   * unauthenticated clients cannot use up the budget for answers. Any loop may call.
   */
  void reply(Response response) {
    int bytes = response.message().content().readableBytes();
    if (bytes <= ALWAYS_SENT_BYTES || openToAnyone) {
      socket.execute(() -> reply(response, null));
      return;
    }
    Reservation room = shared.answers().tryReserve(bytes);
    if (room == null) {
      socket.execute(() -> refuse(Problem.unavailable("This node has too many answers unread.")));
    } else {
      socket.execute(() -> reply(response, room));
    }
  }

  /** See {@link Exchange#acknowledge}. */
  void acknowledge(Response response, long partitionId) {
    socket.owner().afterTurn(new Acknowledgment(this, response, partitionId));
  }

  private record Acknowledgment(HttpConnection connection, Response response, long partitionId)
      implements Runnable {
    @Override
    public void run() {
      connection.reply(response, null);
      connection.follow(partitionId);
    }
  }

  /** Only an idle connection moves: any other may be in one of its loop's lines. */
  private void follow(long partitionId) {
    if (state instanceof AwaitingHead
        && !awaitsTurn
        && !parser.hasInput()
        && socket.owner() instanceof ShardLoop here) {
      affinity.onBatch(here.loops().shardOf(partitionId), here);
      ShardLoop to = shared.seats().betterThan(here, affinity);
      if (to != null) {
        moveTo(to, () -> {});
      }
    }
  }

  /** Releases {@code room} when the answer has been written. */
  void reply(Response response, @Nullable Reservation room) {
    releaseUnstarted();
    // An EventSource comes back when its events end, but gives up at any status other than 200.
    boolean isEvent = isEventSource && response.saysTryAgain();
    FullHttpResponse message = (isEvent ? response.asProblemEvent() : response).message();
    ByteBuf content = headOnly ? Unpooled.EMPTY_BUFFER : message.content();
    boolean last = isEvent || !keepAlive || bodyUnread || !shared.keepsAlive().getAsBoolean();
    HttpUtil.setKeepAlive(message, !last);
    send(encode(message), content, room, last ? this::finish : this::awaitHead);
  }

  /**
   * The end of an event stream is the end of its connection, so it needs no chunks. Proxies are
   * asked neither to compress nor to buffer it, since either would hold events back.
   */
  void beginEvents() {
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/event-stream")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform")
        .set("x-accel-buffering", "no");
    HttpUtil.setKeepAlive(head, false);
    writeHead(head);
  }

  void sendEvents(ByteBuf events, Reservation room, Runnable whenSent) {
    Runnable next =
        () -> {
          if (headOnly) {
            close();
          }
          quota.whenPaid(whenSent);
        };
    send(Unpooled.EMPTY_BUFFER, headOnly ? Unpooled.EMPTY_BUFFER : events, room, next);
  }

  void endEvents(byte[] events) {
    send(Unpooled.EMPTY_BUFFER, Unpooled.wrappedBuffer(events), null, this::close);
  }

  /** Tells whether the client has been there at some time since the partition was made. */
  void confirmClientSince(long partitionId, Consumer<Boolean> done) {
    if (partitionId <= confirmedPartitionId) {
      done.accept(true);
      return;
    }
    Loop control = shared.control();
    Consumer<Boolean> reply =
        control
            .loops()
            .replyHere(
                isOpen -> {
                  confirmedPartitionId = isOpen ? partitionId : confirmedPartitionId;
                  done.accept(isOpen);
                });
    control.execute(() -> probe.await(control, () -> reply.accept(tcpState().isOpen())));
  }

  /** Only for the control loop. */
  ClientProbe probe() {
    return probe;
  }

  /** Only for the control loop. */
  TcpState tcpState() {
    return TcpState.of(channel);
  }

  /** Any loop may ask. */
  boolean isClosing() {
    return state instanceof Closing;
  }

  /** {@code next} runs when the message has been written, or the write has failed. */
  private void send(ByteBuf head, ByteBuf content, @Nullable Reservation room, Runnable next) {
    int bytes = content.readableBytes();
    quota.sent(bytes);
    enter(new Busy(), TRANSFER_NANOS);
    unsent = new Unsent(room, next);
    if (!isClosing()) {
      write(head, content);
    }
    if (isClosing() || socket.unsentBytes() == 0) {
      sent();
    } else if (room != null) {
      room.markSending(() -> socket.deliveredBytes(bytes), evict);
    } else {
      unreservedAnswerBytes = bytes;
      reportHeldBytes();
    }
  }

  private void sent() {
    Unsent answer = unsent;
    if (answer == null) {
      return;
    }
    unsent = null;
    if (answer.room() != null) {
      answer.room().release();
    }
    unreservedAnswerBytes = 0;
    enter(new Busy(), NO_DEADLINE);
    answer.next().run();
  }

  /**
   * Goes on to the next request. Pipelined requests of all clients take turns, a few in each cycle,
   * so that they cannot monopolize the loop.
   */
  private void awaitHead() {
    exchange = null;
    unreservedBodyBytes = 0;
    parser.endRequest();
    if (!parser.hasInput()) {
      earliestRequestNanos = socket.owner().nanos();
    }
    if (!parser.hasInput() && !advancing) {
      enter(new AwaitingHead(), IDLE_NANOS);
      advance();
      return;
    }
    Runnable next =
        () -> {
          enter(new AwaitingHead(), IDLE_NANOS);
          advance();
        };
    if (parser.hasInput()) {
      turns().join(next);
    } else {
      socket.owner().schedule(0, next);
    }
  }

  /**
   * Closes the connection after its last answer. Closing a socket with unread input resets it, and
   * the client might lose the answer, so in that case input is discarded for a while first.
   */
  private void finish() {
    if (!bodyUnread) {
      close();
      return;
    }
    enter(new Closing(), NO_DEADLINE);
    advance();
    socket.owner().schedule(LINGER_NANOS, this::close);
  }

  private void enter(State next, long timeoutNanos) {
    if (!isClosing()) {
      state = next;
      deadlineNanos =
          timeoutNanos == NO_DEADLINE ? NO_DEADLINE : shared.control().nanos() + timeoutNanos;
    }
  }

  /** One coarse timer, rather than a new one at each step of each request. */
  private void checkDeadline() {
    deadlineCheck = socket.owner().schedule(DEADLINE_CHECK_NANOS, this::checkDeadline);
    if (shared.control().nanos() < deadlineNanos) {
      return;
    }
    if (state instanceof AwaitingRoom) {
      refuse(Problem.unavailable("This node has too many publishes waiting. Nothing was stored."));
    } else if (state instanceof AwaitingBody) {
      refuse(
          new Problem(
              Problem.Kind.REQUEST_TIMEOUT, "The body took too long to arrive. Nothing was done."));
    } else {
      logClose(
          state instanceof AwaitingHead
              ? "no request came in time"
              : "it has not read its answer in time");
      close();
    }
  }

  private void logClose(String reason) {
    CloseLog.note("HTTP", channel.remoteAddress(), reason);
  }

  /**
   * Releases what a request holds before it reaches its route. From then on its {@link Exchange}
   * does the releasing.
   */
  private void releaseUnstarted() {
    if (state instanceof AwaitingRoom(Loop.Timer queuedWait)) {
      queuedWait.cancel();
    } else if (state instanceof AwaitingBody awaited) {
      awaited.body().drop();
    }
  }

  private void writeHead(HttpResponse head) {
    write(encode(head), Unpooled.EMPTY_BUFFER);
  }

  private ByteBuf encode(HttpResponse head) {
    return Response.encodeHead(head, socket.owner().wallMillis());
  }

  /** The operating system takes only direct memory. Encryption copies a long answer by itself. */
  private void write(ByteBuf head, ByteBuf content) {
    int bytes = head.readableBytes() + content.readableBytes();
    if (bytes <= ALWAYS_SENT_BYTES
        && socket.trySendNow(bytes, head.nioBuffer(), content.nioBuffer())) {
      return;
    }
    socket.send(
        isEncrypted && bytes > ALWAYS_SENT_BYTES
            ? Unpooled.wrappedBuffer(head, content)
            : channel.alloc().ioBuffer(bytes).writeBytes(head).writeBytes(content));
    socket.flush();
  }

  /** The socket closes a moment later, and no request begins meanwhile. */
  private void close() {
    releaseUnstarted();
    enter(new Closing(), NO_DEADLINE);
    socket.close();
  }
}
