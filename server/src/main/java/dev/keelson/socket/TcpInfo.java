package dev.keelson.socket;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.keelson.os.Libc;
import dev.keelson.peer.health.Packets;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Function;

/** What Linux knows of a connection: see tcp(7). Netty reads only the older fields. */
public final class TcpInfo {
  private static final Libc GETSOCKOPT =
      new Libc("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final Libc POLL = new Libc("poll", ADDRESS, JAVA_LONG, JAVA_INT);
  private static final short POLLIN = 1;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // Offsets in struct tcp_info.
  private static final int TOTAL_RETRANS = 100;
  private static final int BYTES_ACKED = 120;
  private static final int DATA_SEGS_OUT = 156;
  private static final int DSACK_DUPS = 216;
  private static final int BYTES = DSACK_DUPS + Integer.BYTES;

  private TcpInfo() {}

  /** A packet that was only late is sent again too, but the receiver then reports a duplicate. */
  public static Packets packetsOf(Channel channel) {
    return read(
        channel,
        info ->
            new Packets(
                count(info, DATA_SEGS_OUT), count(info, TOTAL_RETRANS) - count(info, DSACK_DUPS)),
        Packets.NONE);
  }

  /** How much the other end has acknowledged, or 0 if that is not known. */
  static long acknowledgedBytes(Channel channel) {
    return read(channel, info -> info.get(JAVA_LONG, BYTES_ACKED), 0L);
  }

  private static <T> T read(Channel channel, Function<MemorySegment, T> fields, T unknown) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return unknown;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(BYTES, Long.BYTES);
      GETSOCKOPT.call(
          socket.fd().intValue(), IPPROTO_TCP, TCP_INFO, info, arena.allocateFrom(JAVA_INT, BYTES));
      return fields.apply(info);
    }
  }

  public static boolean isReadable(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pollfd = arena.allocateFrom(JAVA_INT, socket.fd().intValue(), 0);
      pollfd.set(JAVA_SHORT, Integer.BYTES, POLLIN);
      return POLL.call(pollfd, 1L, 0) > 0;
    }
  }

  private static long count(MemorySegment info, int offset) {
    return Integer.toUnsignedLong(info.get(JAVA_INT, offset));
  }
}
