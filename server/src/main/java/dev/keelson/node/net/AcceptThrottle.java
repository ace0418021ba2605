package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Has a TLS port take connections one at a time, and no faster than their handshakes get done. The
 * rest wait in the kernel, where they cost the loop nothing.
 */
final class AcceptThrottle extends ChannelInboundHandlerAdapter {
  /**
   * At this pace a new connection has at least two seconds to sign in, before newer ones push it
   * out of {@link UnauthenticatedConnections}.
   */
  private static final long INTERVAL_NANOS = Nanos.millis(1);

  private final Loop loop;
  private final Channel listener;
  private final ThreadPoolExecutor handshakes;

  private AcceptThrottle(Loop loop, Channel listener, ThreadPoolExecutor handshakes) {
    this.loop = loop;
    this.listener = listener;
    this.handshakes = handshakes;
  }

  static void impose(Loop loop, Channel listener, ThreadPoolExecutor handshakes) {
    listener.config().setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator());
    listener.pipeline().addFirst(new AcceptThrottle(loop, listener, handshakes));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    listener.config().setAutoRead(false);
    loop.schedule(INTERVAL_NANOS, this::resume);
    context.fireChannelRead(connection);
  }

  private void resume() {
    if (handshakes.getQueue().size() < handshakes.getCorePoolSize()) {
      listener.config().setAutoRead(true);
    } else {
      loop.schedule(INTERVAL_NANOS, this::resume);
    }
  }
}
