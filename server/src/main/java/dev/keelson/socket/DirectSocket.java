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
 * A connection's socket, used without its Netty channel. A channel belongs to the loop's thread,
 * but any thread can make a system call. Only serial code closes a socket, so it cannot be closed
 * while a lane uses it.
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

  /** The least room that a buffer for {@link #read} must have. It is more than a TLS record. */
  public static final int MIN_BUFFER_BYTES = 32 << 10;

  private final Socket socket;
  private final Watch watch;
  private final @Nullable TlsRecords tls;

  DirectSocket(Socket socket, Watch watch, @Nullable TlsRecords tls) {
    this.tls = tls;
    this.socket = socket;
    this.watch = watch;
  }

  /**
   * Takes over the reading from Netty, which from then on reads only what is left when the other
   * end hangs up. It takes over TLS too, so it must not be called from within the channel's read.
   * Null if the channel must be used after all, as it must during a TLS handshake.
   */
  public static @Nullable DirectSocket of(
      Channel channel, Poller poller, Lane lane, Runnable onReadable) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (!(channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket)
        || !socket.isOpen()
        || (handler != null && !TlsRecords.canReplace(handler))) {
      return null;
    }
    Watch watch = poller.watch(socket, lane, onReadable);
    if (watch == null) {
      return null;
    }
    channel.config().setAutoRead(false);
    return new DirectSocket(
        socket, watch, handler == null ? null : TlsRecords.replace(channel, handler));
  }

  public Watch watch() {
    return watch;
  }

  /**
   * Reads once. At the end of the stream it stops reading, and Netty will report the hang-up. Under
   * TLS the result may be up to a record more than {@code maxBytes}, or less.
   */
  public void read(ByteBuf into, int maxBytes) throws IOException {
    boolean open = false;
    try {
      open = tls == null ? receive(into, maxBytes) : receive(tls, into, maxBytes);
    } finally {
      if (!open) {
        watch.setReading(false);
      }
    }
  }

  private boolean receive(TlsRecords tls, ByteBuf into, int maxBytes) throws IOException {
    int from = into.writerIndex();
    tls.putPartial(into);
    boolean open;
    try {
      open = receive(into, Math.min(maxBytes, into.writableBytes()));
    } finally {
      tls.decrypt(into, from);
    }
    if (tls.hasInputEnded()) {
      tls.closeSoon();
    }
    return open && !tls.hasInputEnded();
  }

  /** Returns whether more may come. */
  private boolean receive(ByteBuf into, int maxBytes) throws IOException {
    int from = into.writerIndex();
    int bytes =
        socket.isOpen() ? socket.recvAddress(into.memoryAddress(), from, from + maxBytes) : -1;
    into.writerIndex(from + Math.max(0, bytes));
    return bytes >= 0;
  }

  public boolean encrypts() {
    return tls != null;
  }

  /**
   * Takes a message, and returns the bytes to send for it, by {@link #write} or by the channel. All
   * messages must pass through here, in the order in which they are sent.
   */
  public ByteBuf encode(ByteBuf message) {
    return tls == null ? message : tls.encrypt(message);
  }

  /**
   * Tries one write, and moves each reader index past what the socket took, which may be nothing.
   */
  public void write(List<ByteBuf> answers) {
    try {
      long sentBytes = socket.isOpen() && (tls == null || !tls.isChannelBusy()) ? send(answers) : 0;
      if (tls != null) {
        tls.onSent(sentBytes);
      }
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
