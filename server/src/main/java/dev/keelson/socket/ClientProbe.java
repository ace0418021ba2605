package dev.keelson.socket;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.AttributeKey;

/**
 * Lets the end of a connection catch up with a request. A client that sends into a broken network
 * gives up and closes, but its operating system goes on sending the request. It sends the end of
 * the connection only once the request has been acknowledged, so until then the client seems to be
 * waiting. It belongs to the control loop.
 */
public final class ClientProbe {
  /** For a channel that is not a socket. Without it, such a channel is never waited for. */
  public static final AttributeKey<Long> ROUND_TRIP_NANOS =
      AttributeKey.valueOf(ClientProbe.class, "roundTripNanos");

  /**
   * TCP sends nothing again sooner, so a request within this time of a probe is not that old. It
   * counts from the probe's end, or the requests of a distant client would each wait in turn.
   */
  private static final long RETRANSMISSION_NANOS = Nanos.millis(200);

  /** Without the native transport, the wait must outlast a delayed acknowledgment, of 40 ms. */
  private static final long ASSUMED_ROUND_TRIP_NANOS = Nanos.millis(30);

  private static final long SLACK_NANOS = Nanos.millis(1);
  private static final long MAX_WAIT_NANOS = Nanos.millis(500);

  private final Channel channel;
  private final long waitNanos;
  private long currentUntilNanos = Long.MIN_VALUE;

  /** For a new connection: later, the round trip includes the client's delayed acknowledgments. */
  public ClientProbe(Channel channel) {
    this.channel = channel;
    long roundTripNanos = roundTripNanos(channel);
    waitNanos = roundTripNanos < 0 ? 0 : Math.min(2 * roundTripNanos + SLACK_NANOS, MAX_WAIT_NANOS);
  }

  private static long roundTripNanos(Channel channel) {
    try {
      if (channel instanceof EpollSocketChannel socket) {
        return Nanos.micros(socket.tcpInfo().rtt());
      }
    } catch (ChannelException _) {
      return -1; // It has closed.
    }
    if (channel instanceof SocketChannel) {
      return ASSUMED_ROUND_TRIP_NANOS;
    }
    return channel.hasAttr(ROUND_TRIP_NANOS) ? channel.attr(ROUND_TRIP_NANOS).get() : -1;
  }

  /** Runs {@code then} once {@link TcpState} can tell whether what has been read was given up. */
  public void await(Loop control, Runnable then) {
    if (waitNanos == 0 || control.nanos() < currentUntilNanos || !acknowledge()) {
      then.run();
      return;
    }
    currentUntilNanos = control.nanos() + waitNanos + RETRANSMISSION_NANOS;
    // The loop's time is that of this cycle's start, and the wait must count from now.
    control.schedule(0, () -> control.schedule(waitNanos, then));
  }

  /** False if the connection has closed. */
  private boolean acknowledge() {
    try {
      if (channel.isOpen() && channel instanceof EpollSocketChannel socket) {
        socket.config().setTcpQuickAck(true);
      }
      return channel.isOpen();
    } catch (ChannelException _) {
      return false;
    }
  }
}
