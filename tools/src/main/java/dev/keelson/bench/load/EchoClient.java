package dev.keelson.bench.load;

import dev.keelson.bench.job.Target;
import dev.keelson.bench.socket.EchoServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Times bare round trips to an {@link EchoServer}. What it cannot send counts as unanswered. */
final class EchoClient extends SimpleChannelInboundHandler<ByteBuf> implements Sender {
  private final ClientLoop loop;
  private final Target target;
  private @Nullable Channel channel;

  EchoClient(ClientLoop loop, Target target) {
    this.loop = loop;
    this.target = target;
  }

  @Override
  public void start(Runnable ready) {
    ChannelFuture connecting = loop.connect(target.leader().broker(), this);
    channel = connecting.channel();
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            ready.run();
          } else {
            loop.measurements().error("echo", "cannot connect");
          }
        });
  }

  @Override
  public void offer(long dueNanos) {
    loop.measurements().offered(0, dueNanos);
    if (channel != null && channel.isWritable()) {
      ByteBuffer message = loop.payloads().message(target.index(), 0, 0, dueNanos);
      ByteBuf frame = channel.alloc().directBuffer(Integer.BYTES + message.remaining());
      frame.writeInt(message.remaining()).writeBytes(message);
      channel.writeAndFlush(frame, channel.voidPromise());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    loop.measurements().acknowledged(0, loop.payloads().dueNanos(frame.nioBuffer()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    loop.measurements().error("echo", "disconnected");
    stop();
  }

  @Override
  public void stop() {
    if (channel != null) {
      channel.close();
    }
  }
}
