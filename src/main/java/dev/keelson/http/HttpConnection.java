package dev.keelson.http;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.buffer.ByteBufUtil;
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
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One client's socket. It takes requests one at a time, as RFC 9112 (9.3.2) asks for those that
 * change something, and begins the next only when the last answer has left. So a client that
 * pipelines or stops reading holds one read of input and one answer, and those for a limited time.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** What all connections of a node have in common. */
  record Shared(
      Loop loop,
      Router router,
      Workers workers,
      Turnstile congestion,
      Budget bodies,
      Budget answers,
      BooleanSupplier keepsAlive) {}

  private sealed interface State {}

  private record AwaitingHead() implements State {}

  private record AwaitingRoom(Runnable proceed) implements State {}

  private record AwaitingBody(Request request, String user, ByteArrayOutputStream body)
      implements State {}

  /** The gate, the route or the socket has the next move. */
  private record Busy() implements State {}

  private record Closing() implements State {}

  private static final long FIRST_REQUEST_NANOS = Nanos.seconds(10);
  private static final long IDLE_NANOS = Nanos.seconds(300);
  static final long TRANSFER_NANOS = Nanos.seconds(60);
  private static final long CONGESTION_NANOS = Nanos.seconds(10);
  private static final long LINGER_NANOS = Nanos.seconds(2);
  private static final long DEADLINE_CHECK_NANOS = Nanos.seconds(10);
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** Every answer to a change is shorter, so that what was done is never reported as not done. */
  private static final int ALWAYS_SENT_BYTES = 1024;

  /** More than one read can hold. Only a client that hangs up gets its input read regardless. */
  private static final int MAX_INBOX_PARTS = 4096;

  private final Shared shared;
  private final Channel channel;
  private final Gate gate;
  private final ArrayDeque<HttpObject> inbox = new ArrayDeque<>(2);
  private final Runnable evict = this::close;
  private State state = new AwaitingHead();
  private long deadlineNanos;
  private Loop.Timer deadlineCheck;
  private boolean advancing;

  // Of the request in hand.
  private boolean keepAlive;
  private boolean headOnly;
  private boolean bodyUnread;
  private long declaredBytes;
  private long bodyBytesHeld;

  HttpConnection(Shared shared, Channel channel, Gate gate) {
    this.gate = gate;
    this.shared = shared;
    this.channel = channel;
    deadlineNanos = shared.loop().nanos() + FIRST_REQUEST_NANOS;
    deadlineCheck = shared.loop().schedule(DEADLINE_CHECK_NANOS, this::checkDeadline);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    inbox.add((HttpObject) message);
    if (inbox.size() > MAX_INBOX_PARTS) {
      close();
    }
    advance();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (state instanceof AwaitingRoom waiting) {
      shared.congestion().cancel(waiting.proceed());
    }
    // A route keeps its body until it answers, whether or not anyone is left to hear.
    if (!(state instanceof Busy)) {
      releaseBody();
    }
    deadlineCheck.cancel();
    enter(new Closing(), NO_DEADLINE);
    advance();
  }

  /** A reset or a failed handshake is the client's affair, and not worth a line in the log. */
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
      while (!inbox.isEmpty() && !(state instanceof Busy || state instanceof AwaitingRoom)) {
        take(inbox.remove());
      }
    } finally {
      advancing = false;
    }
    channel.config().setAutoRead(inbox.isEmpty());
  }

  private void take(HttpObject part) {
    try {
      if (part.decoderResult().isFailure() && !isClosing()) {
        keepAlive = false;
        throw Problem.badRequest("This is not HTTP/1.1, or its address or headers are too long.");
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
    declaredBytes = HttpUtil.getContentLength(head, 0L);
    keepAlive = HttpUtil.isKeepAlive(head) && head.protocolVersion().equals(HttpVersion.HTTP_1_1);
    headOnly = head.method().equals(HttpMethod.HEAD);
    bodyUnread = declaredBytes > 0 || HttpUtil.isTransferEncodingChunked(head);
    Request request = shared.router().match(head);
    checkSize(request, declaredBytes);
    enter(new Busy(), NO_DEADLINE);
    admit(
        request,
        user -> {
          Runnable proceed = () -> awaitBody(head, request, user);
          if (request.route().carriesMessages() && !isClosing()) {
            enter(new AwaitingRoom(proceed), CONGESTION_NANOS);
            shared.congestion().pass(proceed);
          } else {
            proceed.run();
          }
        },
        this::refuse);
  }

  void admit(Request request, Consumer<String> admitted, Consumer<Problem> refused) {
    Permission needed = request.needed();
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    Consumer<Gate.Decision> decided =
        decision -> {
          switch (decision) {
            case Gate.Admitted(String user) -> admitted.accept(user);
            case Gate.Unidentified() -> refused.accept(Problem.unidentified());
            case Gate.Forbidden(String user) -> refused.accept(Problem.forbidden(user, needed));
            case Gate.Busy() -> refused.accept(Problem.cannotSignIn());
          }
        };
    gate.admit(authorization, needed, decided);
  }

  private void awaitBody(HttpRequest head, Request request, String user) {
    if (HttpUtil.is100ContinueExpected(head)) {
      write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    enter(new AwaitingBody(request, user, new ByteArrayOutputStream(0)), TRANSFER_NANOS);
    advance();
  }

  private void receive(AwaitingBody awaited, HttpContent content) {
    Route route = awaited.request().route();
    int bytes = content.content().readableBytes();
    checkSize(awaited.request(), (long) awaited.body().size() + bytes);
    if (route.carriesMessages()) {
      long sizeBytes = Math.max(declaredBytes, bodyBytesHeld + bytes);
      if (!shared.bodies().hasRoomFor(sizeBytes, bodyBytesHeld)) {
        throw Problem.unavailable("This node is receiving too much at once. Nothing was stored.");
      }
      shared.bodies().take(bytes);
      bodyBytesHeld += bytes;
    }
    awaited.body().writeBytes(ByteBufUtil.getBytes(content.content()));
    if (content instanceof LastHttpContent) {
      bodyUnread = false;
      shared.bodies().caughtUp(evict);
      enter(new Busy(), NO_DEADLINE);
      byte[] body = awaited.body().toByteArray();
      var exchange = new Exchange(this, shared.workers(), awaited.request(), awaited.user(), body);
      exchange.attempt(() -> route.handler().accept(exchange));
    } else if (bodyBytesHeld > 0) {
      shared.bodies().dawdles(evict);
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
    reply(problem.response());
  }

  void reply(Response response) {
    releaseBody();
    FullHttpResponse message = response.message();
    int bytes = message.content().readableBytes();
    if (bytes > ALWAYS_SENT_BYTES && !shared.answers().hasRoomFor(0, 0)) {
      message = Problem.unavailable("This node has too many answers unread.").response().message();
    }
    if (headOnly) {
      message = message.replace(Unpooled.EMPTY_BUFFER);
    }
    boolean last = !keepAlive || bodyUnread || !shared.keepsAlive().getAsBoolean();
    HttpUtil.setKeepAlive(message, !last);
    send(message, message.content().readableBytes(), last ? this::finish : this::awaitHead);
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

  void sendEvents(byte[] events, Runnable whenSent) {
    send(new DefaultHttpContent(Unpooled.wrappedBuffer(events)), events.length, whenSent);
  }

  void endEvents(byte[] events) {
    send(new DefaultLastHttpContent(Unpooled.wrappedBuffer(events)), events.length, this::close);
  }

  boolean isClosing() {
    return state instanceof Closing;
  }

  /** {@code next} runs when the message has left, or never will. */
  private void send(HttpObject message, int bytes, Runnable next) {
    if (isClosing()) {
      next.run();
      return;
    }
    enter(new Busy(), TRANSFER_NANOS);
    shared.answers().take(bytes);
    ChannelFuture written = channel.writeAndFlush(message);
    if (!written.isDone()) {
      shared.answers().dawdles(evict);
    }
    written.addListener(
        _ -> {
          shared.answers().caughtUp(evict);
          shared.answers().giveBack(bytes);
          enter(written.isSuccess() ? new Busy() : new Closing(), NO_DEADLINE);
          if (!written.isSuccess()) {
            close();
          }
          next.run();
        });
  }

  /** A request that came with the last one waits a cycle, or one client could fill this one. */
  private void awaitHead() {
    if (inbox.isEmpty() && !advancing) {
      enter(new AwaitingHead(), IDLE_NANOS);
      return;
    }
    Runnable next =
        () -> {
          enter(new AwaitingHead(), IDLE_NANOS);
          advance();
        };
    shared.loop().schedule(0, next);
  }

  /** Closing a socket that has unread input resets it, and the client might lose the answer. */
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
    if (state instanceof AwaitingRoom waiting) {
      shared.congestion().cancel(waiting.proceed());
      refuse(Problem.unavailable("This node has too many publishes waiting. Nothing was stored."));
    } else {
      close();
    }
  }

  void releaseBody() {
    shared.bodies().caughtUp(evict);
    shared.bodies().giveBack(bodyBytesHeld);
    bodyBytesHeld = 0;
  }

  private void write(HttpObject message) {
    channel.writeAndFlush(message);
  }

  private void close() {
    channel.close();
  }
}
