package dev.keelson.bench.socket;

import dev.keelson.bench.job.Broker;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Frames on a Netty channel, which works on any system and with TLS. */
final class ChannelFrameSocket extends SimpleChannelInboundHandler<ByteBuf> implements FrameSocket {
  private final Listener listener;
  private final Channel channel;

  ChannelFrameSocket(
      Sockets sockets,
      EventLoop loop,
      Broker broker,
      Framing framing,
      @Nullable SslContext ownTls,
      Listener listener) {
    this.listener = listener;
    ChannelFuture connecting = sockets.connect(loop, broker, framing, ownTls, this);
    this.channel = connecting.channel();
    connecting.addListener(
        done ->
            loop.execute(
                done.isSuccess()
                    ? listener::connected
                    : () -> listener.failed(FrameSocket.causeOfFailedConnect(done.cause()))));
  }

  @Override
  public void send(ByteBuffer frame) {
    ByteBuf copy = channel.alloc().directBuffer(frame.remaining()).writeBytes(frame);
    channel.writeAndFlush(copy, channel.voidPromise());
  }

  @Override
  public void stopReading() {
    channel.config().setAutoRead(false);
  }

  @Override
  public void close() {
    if (channel.isRegistered()) {
      channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    listener.received(frame);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.failed(DISCONNECTED);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    listener.failed(
        cause instanceof IOException || !channel.isActive()
            ? DISCONNECTED
            : cause.getClass().getSimpleName());
  }
}
