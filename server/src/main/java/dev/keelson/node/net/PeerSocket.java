package dev.keelson.node.net;

import dev.keelson.peer.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection between nodes. A frame is a 32-bit length and that many bytes. */
final class PeerSocket extends ByteToMessageDecoder implements Network.Connection {
  /** The limit on a caller's frames, until the layer above has found that it is a node. */
  static final int MAX_HANDSHAKE_BYTES = 16 << 10;

  /**
   * The other end of an accepted connection, until it is trusted. {@code onHandshakeFrame} runs
   * after each of its frames.
   */
  record Caller(ConnectionBudget.Account account, LongConsumer meter, Runnable onHandshakeFrame) {
    Caller(ConnectionBudget.Account account, Runnable onHandshakeFrame) {
      this(account, account.newMeter(), onHandshakeFrame);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerSocket.class);

  private final EventLoop loop;
  private final Channel channel;
  private final RareWarning tlsWarning;
  private final ArrayDeque<ByteBuf> untilConnected = new ArrayDeque<>(2);
  private Network.@Nullable Handler handler;
  private @Nullable Caller untrusted;
  private boolean closed;
  private long arrivedBytes;

  /** {@code caller} is null for a connection that this node opened. */
  PeerSocket(EventLoop loop, Channel channel, RareWarning tlsWarning, @Nullable Caller caller) {
    this.tlsWarning = tlsWarning;
    this.loop = loop;
    this.channel = channel;
    this.untrusted = caller;
  }

  void attach(Network.Handler handler) {
    this.handler = handler;
    // This goes through the executor because a send can fail, and close the channel, at once.
    channel.closeFuture().addListener(_ -> loop.execute(this::lost));
    channel.pipeline().addLast(this);
  }

  @Override
  public void send(ByteBuffer frame) {
    if (closed) {
      return;
    }
    int length = frame.remaining();
    ByteBuf framed = channel.alloc().ioBuffer(Integer.BYTES + length).writeInt(length);
    framed.writeBytes(frame.duplicate());
    if (channel.isActive() && untilConnected.isEmpty()) {
      channel.writeAndFlush(framed, channel.voidPromise());
    } else {
      untilConnected.add(framed);
    }
  }

  @Override
  public long queuedBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    long bytes = unsent == null ? 0 : unsent.totalPendingWriteBytes();
    for (ByteBuf frame : untilConnected) {
      bytes += frame.readableBytes();
    }
    return bytes;
  }

  @Override
  public long arrivedBytes() {
    return arrivedBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    arrivedBytes += ((ByteBuf) bytes).readableBytes();
    super.channelRead(context, bytes);
    if (untrusted != null) {
      untrusted.meter().accept(internalBuffer().capacity());
    }
  }

  @Override
  public void close() {
    closed = true;
    untilConnected.forEach(ByteBuf::release);
    untilConnected.clear();
    Wire.abort(channel);
  }

  @Override
  public void trust() {
    if (untrusted != null) {
      untrusted.onHandshakeFrame().run();
      untrusted.account().moveTo(null);
      untrusted = null;
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    for (ByteBuf frame; (frame = untilConnected.poll()) != null; ) {
      channel.write(frame, channel.voidPromise());
    }
    channel.flush();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    while (!closed && in.readableBytes() >= Integer.BYTES) {
      int length = in.getInt(in.readerIndex());
      if (length < 0
          || length > (untrusted == null ? Network.MAX_FRAME_BYTES : MAX_HANDSHAKE_BYTES)) {
        in.skipBytes(in.readableBytes());
        Wire.abort(channel);
        return;
      }
      if (in.readableBytes() - Integer.BYTES < length) {
        return;
      }
      ByteBuffer frame = in.nioBuffer(in.readerIndex() + Integer.BYTES, length);
      in.skipBytes(Integer.BYTES + length);
      deliver(frame);
    }
    if (closed) {
      in.skipBytes(in.readableBytes());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      loop.fail(cause);
    } else if (cause.getCause() instanceof SSLException refusal) {
      tlsWarning.give(channel.remoteAddress(), String.valueOf(refusal.getMessage()));
    }
    LOG.debug("Lost the connection with {}: {}", channel.remoteAddress(), cause.toString());
    Wire.abort(channel);
  }

  private void deliver(ByteBuffer frame) {
    try {
      if (handler != null) {
        handler.received(frame);
      }
    } catch (Throwable failure) {
      loop.fail(failure);
    }
    if (untrusted != null) {
      untrusted.onHandshakeFrame().run();
    }
  }

  private void lost() {
    if (!closed && handler != null) {
      close();
      handler.closed();
    }
  }
}
