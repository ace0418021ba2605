package dev.keelson.node;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicInteger;

/** Stands on the core loop for a socket that a {@link SocketLoop} reads and writes. */
final class RelayedChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);
  private static final int MAX_RELAYED_BYTES = 256 << 10;

  private final Channel socket;
  private final SocketLoop home;
  private final AtomicInteger relayedBytes = new AtomicInteger();
  private final ChannelConfig config =
      new DefaultChannelConfig(this) {
        @Override
        protected void autoReadCleared() {
          setReading(false);
        }
      };
  private boolean open = true;
  private boolean reading;

  RelayedChannel(Channel socket, SocketLoop home) {
    super(null);
    this.socket = socket;
    this.home = home;
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    socket.config().setAutoRead(false);
    socket.pipeline().addLast(new Inbound());
    home.toSockets.post(() -> home.loop.adopt(socket));
  }

  private void setReading(boolean wanted) {
    if (reading != wanted) {
      reading = wanted;
      home.toSockets.post(() -> socket.config().setAutoRead(wanted));
    }
  }

  @Override
  protected void doBeginRead() {
    setReading(true);
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer queued) {
    while (relayedBytes.get() < MAX_RELAYED_BYTES && queued.current() instanceof ByteBuf bytes) {
      bytes.retain();
      queued.remove();
      int total = relayedBytes.addAndGet(bytes.readableBytes());
      boolean last = queued.current() == null || total >= MAX_RELAYED_BYTES;
      home.toSockets.post(() -> send(bytes, last));
    }
  }

  private void send(ByteBuf bytes, boolean flush) {
    int length = bytes.readableBytes();
    var written = flush ? socket.writeAndFlush(bytes) : socket.write(bytes);
    if (written.isDone()) {
      sent(length);
    } else {
      written.addListener(_ -> sent(length));
    }
  }

  private void sent(int length) {
    if (relayedBytes.getAndAdd(-length) >= MAX_RELAYED_BYTES) {
      home.toCore.post(this::flush);
    }
  }

  @Override
  protected void doClose() {
    open = false;
    home.toSockets.post(socket::close);
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new Relay();
  }

  @Override
  protected boolean isCompatible(io.netty.channel.EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return socket.localAddress();
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return socket.remoteAddress();
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isActive() {
    return open;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }

  private final class Relay extends AbstractUnsafe {
    @Override
    public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
      promise.setFailure(new UnsupportedOperationException());
    }
  }

  /** Runs on the socket's loop. */
  private final class Inbound extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      home.toCore.post(
          () -> {
            if (open) {
              pipeline().fireChannelRead(bytes);
            } else {
              ReferenceCountUtil.release(bytes);
            }
          });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      home.toCore.post(RelayedChannel.this::close);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
