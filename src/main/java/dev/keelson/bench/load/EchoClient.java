package dev.keelson.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Times bare round trips to an {@link EchoServer}. What it cannot send counts as unanswered. */
final class EchoClient extends SimpleChannelInboundHandler<ByteBuf> implements Sender {
  private final ClientLoop lane;
  private final Target target;
  private @Nullable Channel channel;

  EchoClient(ClientLoop lane, Target target) {
    this.lane = lane;
    this.target = target;
  }

  @Override
  public void start(Runnable ready) {
    ChannelFuture connecting = lane.connect(target.route().broker(), this);
    channel = connecting.channel();
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            ready.run();
          } else {
            lane.tally().error("echo", "cannot connect");
          }
        });
  }

  @Override
  public void offer(long dueNanos) {
    lane.tally().offered(0, dueNanos);
    if (channel != null && channel.isWritable()) {
      ByteBuffer message = lane.payloads().message(target.index(), 0, 0, dueNanos);
      ByteBuf frame = channel.alloc().directBuffer(Integer.BYTES + message.remaining());
      frame.writeInt(message.remaining()).writeBytes(message);
      channel.writeAndFlush(frame, channel.voidPromise());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    lane.tally().acknowledged(0, Payloads.dueNanos(frame.nioBuffer()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    lane.tally().error("echo", "disconnected");
    stop();
  }

  @Override
  public void stop() {
    if (channel != null) {
      channel.close();
    }
  }
}
