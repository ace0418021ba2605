package dev.keelson.node;

import dev.keelson.peer.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection between nodes. A frame is a 32-bit length and that many bytes. */
final class PeerSocket extends ByteToMessageDecoder implements Network.Connection {
  /** The limit on a caller's first frame, by which the layer above judges whether it is a node. */
  static final int MAX_GREETING_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(PeerSocket.class);

  private final EventLoop loop;
  private final Channel channel;
  private final RareWarning mistrust;
  private final ArrayDeque<ByteBuf> untilConnected = new ArrayDeque<>(2);
  private Network.@Nullable Handler handler;
  private @Nullable Runnable onGreeted;
  private boolean closed;
  private long arrivedBytes;

  /** {@code onGreeted} is null for a connection that this node opened. */
  PeerSocket(EventLoop loop, Channel channel, RareWarning mistrust, @Nullable Runnable onGreeted) {
    this.mistrust = mistrust;
    this.loop = loop;
    this.channel = channel;
    this.onGreeted = onGreeted;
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
  }

  @Override
  public void close() {
    closed = true;
    untilConnected.forEach(ByteBuf::release);
    untilConnected.clear();
    abort();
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
          || length > (onGreeted == null ? Network.MAX_FRAME_BYTES : MAX_GREETING_BYTES)) {
        in.skipBytes(in.readableBytes());
        abort();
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
      mistrust.give(channel.remoteAddress(), String.valueOf(refusal.getMessage()));
    }
    LOG.debug("Lost the connection with {}: {}", channel.remoteAddress(), cause.toString());
    abort();
  }

  private void deliver(ByteBuffer frame) {
    try {
      if (handler != null) {
        handler.received(frame);
      }
    } catch (Throwable failure) {
      loop.fail(failure);
    }
    if (onGreeted != null && !closed) {
      onGreeted.run();
      onGreeted = null;
    }
  }

  private void lost() {
    if (!closed && handler != null) {
      close();
      handler.closed();
    }
  }

  /** Starts below any TLS handler, which would first try to say goodbye. */
  private void abort() {
    ChannelHandlerContext lowest = channel.pipeline().firstContext();
    (lowest == null ? channel : lowest).close();
  }
}
