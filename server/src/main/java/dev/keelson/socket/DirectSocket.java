package dev.keelson.socket;

import dev.keelson.loop.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plain-text connection's socket, used without its Netty channel. A channel belongs to the loop's
 * thread, but any thread can make a system call. Only serial code closes a socket, so it cannot be
 * closed while a lane uses it.
 */
public final class DirectSocket {
  /** Watches sockets for something to read. */
  public interface Poller {
    Poller NONE = (_, _, _) -> null;

    /** Posts {@code onReadable} to the lane for as long as there is data. Null if it cannot. */
    @Nullable Watch watch(FileDescriptor socket, Lane lane, Runnable onReadable);
  }

  /** One socket's place in the poller. A task that was posted before a change may still run. */
  public interface Watch {
    void moveTo(Lane lane);

    void setReading(boolean reading);

    /** Only for serial code. */
    void cancel();
  }

  private final Socket socket;
  private final Watch watch;

  DirectSocket(Socket socket, Watch watch) {
    this.socket = socket;
    this.watch = watch;
  }

  /**
   * Takes over the reading from Netty, which from then on reads only what is left when the other
   * end hangs up. Null if the channel must be used after all, as it must under TLS.
   */
  public static @Nullable DirectSocket of(
      Channel channel, Poller poller, Lane lane, Runnable onReadable) {
    if (!(channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket)
        || channel.pipeline().get(SslHandler.class) != null) {
      return null;
    }
    Watch watch = poller.watch(socket, lane, onReadable);
    if (watch == null) {
      return null;
    }
    channel.config().setAutoRead(false);
    return new DirectSocket(socket, watch);
  }

  public Watch watch() {
    return watch;
  }

  /** Reads once. At the end of the stream it stops reading, and Netty will report the hang-up. */
  public void read(ByteBuf into, int maxBytes) throws IOException {
    int from = into.writerIndex();
    int bytes = -1;
    try {
      bytes =
          socket.isOpen() ? socket.recvAddress(into.memoryAddress(), from, from + maxBytes) : -1;
    } finally {
      if (bytes < 0) {
        watch.setReading(false);
      }
    }
    into.writerIndex(from + Math.max(0, bytes));
  }

  /**
   * Tries one write, and moves each reader index past what the socket took, which may be nothing.
   */
  public void write(List<ByteBuf> answers) {
    try {
      long sentBytes = socket.isOpen() ? send(answers) : 0;
      for (ByteBuf answer : answers) {
        int bytes = (int) Math.min(sentBytes, answer.readableBytes());
        answer.skipBytes(bytes);
        sentBytes -= bytes;
      }
    } catch (IOException _) {
      // The answers are still unsent, so they go to the channel, which meets the failure itself.
    }
  }

  private long send(List<ByteBuf> answers) throws IOException {
    for (ByteBuf answer : answers) {
      // A replay's parts are on the heap. Unless they are copied here, the loop's thread must do
      // it.
      if (answer instanceof CompositeByteBuf parts && !parts.isDirect()) {
        parts.consolidate();
      }
    }
    ByteBuf first = answers.getFirst();
    if (answers.size() == 1 && first.hasMemoryAddress()) {
      return socket.sendAddress(first.memoryAddress(), first.readerIndex(), first.writerIndex());
    }
    var pieces = new ArrayList<ByteBuffer>();
    for (ByteBuf answer : answers) {
      if (!answer.isDirect()) {
        break;
      }
      Collections.addAll(pieces, answer.nioBuffers());
    }
    int count = Math.min(pieces.size(), io.netty.channel.unix.Limits.IOV_MAX);
    return count == 0
        ? 0
        : socket.writev(pieces.toArray(ByteBuffer[]::new), 0, count, Integer.MAX_VALUE);
  }
}
