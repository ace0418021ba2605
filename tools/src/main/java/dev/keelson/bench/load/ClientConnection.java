package dev.keelson.bench.load;

import dev.keelson.bench.audit.AckedOffsets;
import dev.keelson.bench.job.Broker;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.client.ScramClient;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** A connection that speaks the Kafka protocol: pipelined calls, answered in order or timed out. */
final class ClientConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /**
   * Told what becomes of a connection. It is never called from within its own call to the
   * connection.
   */
  interface Listener {
    void opened();

    /** The connection is gone, with every call on it. Not called after {@link #close}. */
    void lost(String cause);
  }

  private record Call(
      ApiKeys api, short version, int id, long sentNanoTime, Consumer<ApiMessage> then) {}

  private final ClientLoop loop;
  private final Broker broker;
  private final Listener listener;
  private final long timeoutNanos;
  private final Channel channel;
  private final ArrayDeque<Call> calls = new ArrayDeque<>(AckedOffsets.MAX_IN_FLIGHT);
  private final byte[] versions = new byte[ApiKeys.SASL_AUTHENTICATE.id + 1];
  private int nextId;
  private boolean open;
  private boolean closed;
  private boolean closedByCaller;
  private boolean timerSet;

  ClientConnection(ClientLoop loop, Broker broker, int timeoutMillis, Listener listener) {
    this.loop = loop;
    this.broker = broker;
    this.listener = listener;
    this.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    ChannelFuture connecting = loop.connect(broker, this);
    this.channel = connecting.channel();
    connecting.addListener(_ -> loop.after(0, () -> connected(connecting)));
  }

  Broker broker() {
    return broker;
  }

  boolean isOpen() {
    return open && !closed;
  }

  /** The newest version of a call that both sides know. */
  short version(ApiKeys api) {
    return versions[api.id];
  }

  /** Buffers in the answer are valid only while {@code then} runs. */
  void call(ApiMessage request, Consumer<ApiMessage> then) {
    ApiKeys api = ApiKeys.forId(request.apiKey());
    short version = version(api);
    short headerVersion = api.requestHeaderVersion(version);
    var header =
        new RequestHeaderData()
            .setRequestApiKey(api.id)
            .setRequestApiVersion(version)
            .setCorrelationId(nextId)
            .setClientId("bench");
    var sizes = new ObjectSerializationCache();
    int size = header.size(sizes, headerVersion) + request.size(sizes, version);
    ByteBuf frame = channel.alloc().directBuffer(Integer.BYTES + size).writeInt(size);
    var out = new ByteBufferAccessor(frame.internalNioBuffer(Integer.BYTES, size));
    header.write(out, sizes, headerVersion);
    request.write(out, sizes, version);
    calls.add(new Call(api, version, nextId++, System.nanoTime(), then));
    channel.writeAndFlush(frame.writerIndex(Integer.BYTES + size), channel.voidPromise());
    if (!timerSet) {
      checkTimeout();
    }
  }

  /** Leaves whatever the node sends in the socket, as a consumer that hangs would. */
  void stopReading() {
    channel.config().setAutoRead(false);
    calls.clear();
  }

  void close() {
    closedByCaller = true;
    hangUp();
  }

  private void hangUp() {
    closed = true;
    calls.clear();
    if (channel.isRegistered()) {
      channel.close();
    }
  }

  private void connected(ChannelFuture connecting) {
    if (!connecting.isSuccess()) {
      fail("cannot connect");
    } else if (!closed) {
      call(new ApiVersionsRequestData(), answer -> agree((ApiVersionsResponseData) answer));
    }
  }

  private void agree(ApiVersionsResponseData theirs) {
    agree(theirs, ApiKeys.PRODUCE, 12);
    agree(theirs, ApiKeys.FETCH, 16);
    agree(theirs, ApiKeys.METADATA, 12);
    agree(theirs, ApiKeys.INIT_PRODUCER_ID, 4);
    ScramClient scram = loop.sockets().scram();
    if (scram == null) {
      becomeOpen();
    } else {
      agree(theirs, ApiKeys.SASL_HANDSHAKE, 1);
      agree(theirs, ApiKeys.SASL_AUTHENTICATE, 2);
      call(new SaslHandshakeRequestData().setMechanism(ClientAccess.MECHANISM), _ -> signIn(scram));
    }
  }

  private void signIn(ScramClient scram) {
    byte[] first = scram.firstMessage();
    prove(first, challenge -> prove(scram.finalMessage(first, challenge), _ -> becomeOpen()));
  }

  private void prove(byte[] message, Consumer<byte[]> then) {
    call(
        new SaslAuthenticateRequestData().setAuthBytes(message),
        answer -> {
          if (answer instanceof SaslAuthenticateResponseData reply && reply.errorCode() == 0) {
            then.accept(reply.authBytes());
          } else {
            fail("sign-in refused");
          }
        });
  }

  private void becomeOpen() {
    open = true;
    listener.opened();
  }

  private void agree(ApiVersionsResponseData theirs, ApiKeys api, int ourNewest) {
    versions[api.id] = (byte) Math.min(ourNewest, theirs.apiKeys().find(api.id).maxVersion());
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
        fail("timeout");
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (closed) {
      return;
    }
    Call call = calls.poll();
    var in = new ByteBufferAccessor(frame.nioBuffer());
    if (call == null
        || new ResponseHeaderData(in, call.api().responseHeaderVersion(call.version()))
                .correlationId()
            != call.id()) {
      fail("answer out of turn");
      return;
    }
    ApiMessage answer = call.api().messageType.newResponse();
    answer.read(in, call.version());
    call.then().accept(answer);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("disconnected");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(
        cause instanceof IOException || !channel.isActive()
            ? "disconnected"
            : cause.getClass().getSimpleName());
  }

  private void fail(String cause) {
    if (!closed) {
      hangUp();
      loop.after(
          0,
          () -> {
            if (!closedByCaller) {
              listener.lost(cause);
            }
          });
    }
  }
}
