package dev.keelson.http.network;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.quota.LargePublishPacer;
import dev.keelson.quota.Quotas;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's socket. It takes requests one at a time, as RFC 9112 (9.3.2) asks for requests that
 * change something, and begins the next only when the last answer has been written. So a client
 * that pipelines or stops reading holds one read of input and one answer, and only for a limited
 * time.
 *
 * <p>Bodies of messages and long answers have reservations in an {@link HttpBudget}. All other
 * memory that the connection holds is reported to the node, which closes connections if together
 * they hold too much.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** What all connections of a node have in common. */
  public record Shared(
      Loop loop,
      Cluster cluster,
      Quotas quotas,
      Router router,
      HttpWorkers workers,
      AdmissionQueue congestion,
      AdmissionQueue pipelined,
      AdmissionQueue pipelinedByStrangers,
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

  private static final long FIRST_REQUEST_NANOS = Nanos.seconds(10);
  private static final long IDLE_NANOS = Nanos.seconds(300);
  public static final long TRANSFER_NANOS = Nanos.seconds(60);
  private static final long MEMORY_WAIT_NANOS = Nanos.seconds(10);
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

  private final Shared shared;
  private final Channel channel;
  private final HttpAuthorizer authorizer;
  private final LongConsumer onHeldBytes;
  private final HttpQuota quota;
  private final LargePublishPacer.Client pacer;
  private final RequestParser parser = new RequestParser();
  private final Runnable evict = this::abort;
  private State state = new AwaitingHead();
  private long deadlineNanos;
  private Loop.Timer deadlineCheck;
  private boolean advancing;
  private boolean awaitsTurn;
  private boolean hasSignedIn;

  // The state of the current request.
  private @Nullable Exchange exchange;
  private boolean keepAlive;
  private boolean headOnly;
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
    this.onHeldBytes = onHeldBytes;
    quota = new HttpQuota(shared.loop(), shared.quotas().newMeter());
    pacer = shared.quotas().largePublishes().newClient();
    deadlineNanos = shared.loop().nanos() + FIRST_REQUEST_NANOS;
    deadlineCheck = shared.loop().schedule(DEADLINE_CHECK_NANOS, this::checkDeadline);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    parser.add(context, (ByteBuf) message);
    advance();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    deadlineCheck.cancel();
    quota.stopCharging();
    releaseUnstarted();
    enter(new Closing(), NO_DEADLINE);
    advance();
    if (exchange != null) {
      exchange.abandon();
    }
  }

  /** A reset or a failed TLS handshake is the client's problem, so it is not logged. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof AssertionError) {
      shared.loop().fail(cause); // A broken invariant, after which Netty would carry on.
    }
    close();
  }

  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      ChannelHandlerContext context = channel.pipeline().lastContext();
      int parts = 0;
      for (HttpObject part; wantsInput() && (part = parser.next(context)) != null; ) {
        take(part);
        if (++parts == PARTS_PER_TURN) {
          awaitTurn();
        }
      }
    } finally {
      advancing = false;
    }
    if (isClosing()) {
      parser.discard();
    }
    // Reading stays on while a route works, because switching it off and on would cost each request
    // system calls.
    boolean reads = wantsInput() || !(parser.hasInput() || state instanceof AwaitingRoom);
    channel.config().setAutoRead(reads);
    reportHeldBytes();
  }

  private boolean wantsInput() {
    return !awaitsTurn && (state instanceof AwaitingHead || state instanceof AwaitingBody);
  }

  private AdmissionQueue turns() {
    return hasSignedIn ? shared.pipelined() : shared.pipelinedByStrangers();
  }

  private void awaitTurn() {
    awaitsTurn = true;
    turns()
        .queue(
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
        keepAlive = false;
        throw Problem.badRequest(
            "This is not HTTP/1.1, or its address or headers are too long or too many.");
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
    keepAlive = HttpUtil.isKeepAlive(head) && head.protocolVersion().equals(HttpVersion.HTTP_1_1);
    headOnly = head.method().equals(HttpMethod.HEAD);
    bodyUnread = declaredBytes > 0 || HttpUtil.isTransferEncodingChunked(head);
    expectsContinue = HttpUtil.is100ContinueExpected(head);
    Request request = shared.router().match(head);
    checkSize(request, declaredBytes);
    openToAnyone = request.needed() instanceof Permission.None;
    // Only the state refers to the request, so a slow authorizer does not keep it in memory after
    // the connection has closed.
    enter(new AwaitingAuthorization(request), NO_DEADLINE);
    admit(request, this::admitted, this::refuse);
  }

  private void admitted(HttpAuthorizer.Admitted user) {
    if (!(state instanceof AwaitingAuthorization(Request request))) {
      return;
    }
    hasSignedIn |= !openToAnyone;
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

  private void start(Request request, HttpAuthorizer.Admitted user) {
    if (!request.route().carriesMessages()) {
      awaitBody(request, user, null);
    } else if (!pacer.tryAdmit(declaredBytes)) {
      awaitRoom(
          shared.loop().schedule(LargePublishPacer.RECHECK_NANOS, () -> start(request, user)));
    } else if (shared.congestion().isOpen()) {
      reserveBody(request, user);
    } else {
      Runnable proceed = () -> reserveBody(request, user);
      shared.congestion().queue(proceed);
      awaitRoom(() -> shared.congestion().cancel(proceed));
    }
  }

  private void reserveBody(Request request, HttpAuthorizer.Admitted user) {
    HttpBudget.Reservation room = shared.bodies().tryReserve(declaredBytes);
    if (room != null) {
      awaitBody(request, user, room);
    } else {
      awaitRoom(shared.bodies().await(declaredBytes, later -> awaitBody(request, user, later)));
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
            case HttpAuthorizer.Unidentified() -> refused.accept(Problem.unidentified());
            case HttpAuthorizer.Forbidden(String user) -> {
              Problem problem = Problem.forbidden(user, needed);
              if (audit != null) {
                audit.denied(user, problem);
              }
              refused.accept(problem);
            }
            case HttpAuthorizer.Busy() -> refused.accept(Problem.cannotSignIn());
          }
        };
    authorizer.admit(authorization, needed, decided);
  }

  private void awaitBody(
      Request request, HttpAuthorizer.Admitted user, HttpBudget.@Nullable Reservation room) {
    var body = new Body();
    body.growTo((int) declaredBytes, room);
    unreservedBodyBytes = body.unreservedBytes();
    body.awaitClient(evict);
    enter(new AwaitingBody(request, user, body), TRANSFER_NANOS);
    if (expectsContinue) {
      write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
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
      var begun =
          new Exchange(this, shared.workers(), awaited.request(), awaited.user(), body, audit);
      exchange = begun;
      begun.attempt(() -> awaited.request().route().handler().accept(begun));
    }
  }

  /**
   * Grows a chunked body, or refuses the request at once if there is no memory. Waiting could
   * deadlock, with every body holding some memory and waiting for more.
   */
  private void growChunkedBody(Request request, Body body, int neededBytes) {
    checkSize(request, neededBytes);
    int capacity = Math.clamp(2L * body.capacity(), neededBytes, request.route().maxBodyBytes());
    HttpBudget.Reservation room = null;
    if (request.route().carriesMessages()) {
      body.releaseReservation();
      room = shared.bodies().tryReserve(capacity);
      if (room == null) {
        throw Problem.unavailable("This node is receiving too much at once. Nothing was stored.");
      }
    }
    body.growTo(capacity, room);
    body.awaitClient(evict);
    unreservedBodyBytes = body.unreservedBytes();
  }

  private static void checkSize(Request request, long bytes) {
    int maxBytes = request.route().maxBodyBytes();
    if (bytes > maxBytes) {
      throw new Problem(Problem.Kind.TOO_LARGE, "The limit is " + maxBytes + " bytes.")
          .with("maxBytes", maxBytes);
    }
  }

  private void refuse(Problem problem) {
    reply(problem.response(), null);
  }

  /**
   * Sends an answer. One that needs no sign-in is charged to its connection, so that
   * unauthenticated clients cannot use up the budget for answers.
   */
  void reply(Response response) {
    int bytes = response.message().content().readableBytes();
    if (bytes <= ALWAYS_SENT_BYTES || openToAnyone) {
      reply(response, null);
      return;
    }
    HttpBudget.Reservation room = shared.answers().tryReserve(bytes);
    if (room == null) {
      refuse(Problem.unavailable("This node has too many answers unread."));
    } else {
      reply(response, room);
    }
  }

  /** Releases {@code room} when the answer has been written. */
  void reply(Response response, HttpBudget.@Nullable Reservation room) {
    releaseUnstarted();
    FullHttpResponse message = response.message();
    if (headOnly) {
      message = message.replace(Unpooled.EMPTY_BUFFER);
    }
    boolean last = !keepAlive || bodyUnread || !shared.keepsAlive().getAsBoolean();
    HttpUtil.setKeepAlive(message, !last);
    send(message, room, last ? this::finish : this::awaitHead);
  }

  /** The end of an event stream is the end of its connection, so it needs no chunks. */
  void beginEvents() {
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/event-stream")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    HttpUtil.setKeepAlive(head, false);
    write(head);
    if (headOnly) {
      close();
    }
  }

  void sendEvents(ByteBuf events, HttpBudget.Reservation room, Runnable whenSent) {
    send(new DefaultHttpContent(events), room, () -> quota.whenPaid(whenSent));
  }

  void endEvents(byte[] events) {
    send(new DefaultLastHttpContent(Unpooled.wrappedBuffer(events)), null, this::close);
  }

  void publishTook(long nanos) {
    pacer.onAnswered(nanos);
  }

  boolean isClosing() {
    return state instanceof Closing;
  }

  /** {@code next} runs when the message has been written, or the write has failed. */
  private void send(HttpContent message, HttpBudget.@Nullable Reservation room, Runnable next) {
    int bytes = message.content().readableBytes();
    quota.sent(bytes);
    enter(new Busy(), TRANSFER_NANOS);
    ChannelFuture written = isClosing() ? null : channel.writeAndFlush(message);
    if (written == null || written.isDone()) {
      sent(written != null && written.isSuccess(), room, next);
      return;
    }
    written.addListener(_ -> sent(written.isSuccess(), room, next));
    if (room != null) {
      room.markStalled(evict);
    } else {
      unreservedAnswerBytes = bytes;
      reportHeldBytes();
    }
  }

  private void sent(boolean left, HttpBudget.@Nullable Reservation room, Runnable next) {
    if (room != null) {
      room.release();
    }
    unreservedAnswerBytes = 0;
    enter(left ? new Busy() : new Closing(), NO_DEADLINE);
    if (!left) {
      close();
    }
    next.run();
  }

  /**
   * Goes on to the next request. Pipelined requests of all clients take turns, a few in each cycle,
   * so that they cannot monopolize the loop.
   */
  private void awaitHead() {
    exchange = null;
    unreservedBodyBytes = 0;
    parser.endRequest();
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
      turns().queue(next);
    } else {
      shared.loop().schedule(0, next);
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
    shared.loop().schedule(LINGER_NANOS, this::close);
  }

  private void enter(State next, long timeoutNanos) {
    if (!isClosing()) {
      state = next;
      deadlineNanos =
          timeoutNanos == NO_DEADLINE ? NO_DEADLINE : shared.loop().nanos() + timeoutNanos;
    }
  }

  /** One coarse timer, rather than a new one at each step of each request. */
  private void checkDeadline() {
    deadlineCheck = shared.loop().schedule(DEADLINE_CHECK_NANOS, this::checkDeadline);
    if (shared.loop().nanos() < deadlineNanos) {
      return;
    }
    if (state instanceof AwaitingRoom) {
      refuse(Problem.unavailable("This node has too many publishes waiting. Nothing was stored."));
    } else {
      close();
    }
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

  private void write(HttpObject message) {
    channel.writeAndFlush(message);
  }

  private void close() {
    channel.close();
  }

  /**
   * Closes the socket at once. This bypasses any TLS handler, which would wait for the client to
   * read its close_notify.
   */
  private void abort() {
    ChannelHandlerContext lowest = channel.pipeline().firstContext();
    (lowest == null ? channel : lowest).close();
  }
}
