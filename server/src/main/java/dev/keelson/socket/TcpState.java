package dev.keelson.socket;

import dev.keelson.loop.Nanos;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * What the operating system knows of a connection, ahead of what has been read from it. A node that
 * wakes from a pause reads a request before the end of the connection behind it. Without Netty's
 * native transport, only what has been read is known.
 *
 * @param isOpen whether neither end has begun to close it
 * @param silentNanos for how long nothing has arrived, at least
 */
public record TcpState(boolean isOpen, long silentNanos) {
  private static final int TCP_ESTABLISHED = 1;
  private static final TcpState CLOSED = new TcpState(false, 0);

  /** The kernel counts in ticks, of up to 10 ms. */
  private static final long ERROR_MILLIS = 20;

  /** Only for the control loop, which is the one that closes sockets. */
  public static TcpState of(Channel channel) {
    if (!channel.isOpen()) {
      return CLOSED;
    }
    if (!(channel instanceof EpollSocketChannel socket)) {
      return new TcpState(true, 0);
    }
    try {
      var info = socket.tcpInfo();
      long silentMillis = Math.max(0, info.lastDataRecv() - ERROR_MILLIS);
      return new TcpState(info.state() == TCP_ESTABLISHED, Nanos.millis(silentMillis));
    } catch (ChannelException _) {
      return CLOSED;
    }
  }
}
