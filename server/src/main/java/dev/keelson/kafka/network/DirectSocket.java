package dev.keelson.kafka.network;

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
  /** Has {@code onReadable} run, in place of Netty's read, whenever the socket has data. */
  public interface Diverter {
    Diverter NONE = (_, _) -> false;

    /** False if it cannot. */
    boolean divert(FileDescriptor socket, Runnable onReadable);
  }

  private final Socket socket;

  DirectSocket(Socket socket) {
    this.socket = socket;
  }

  /** Null if the channel must be used after all, as it must under TLS. */
  static @Nullable DirectSocket of(Channel channel, Diverter diverter, Runnable onReadable) {
    return channel instanceof UnixChannel unix
            && unix.fd() instanceof Socket socket
            && channel.pipeline().get(SslHandler.class) == null
            && diverter.divert(socket, onReadable)
        ? new DirectSocket(socket)
        : null;
  }

  /** Reads once. At the end of the stream it reads nothing, and Netty will report the hang-up. */
  void read(ByteBuf into, int maxBytes) throws IOException {
    if (socket.isOpen()) {
      int from = into.writerIndex();
      into.writerIndex(
          from + Math.max(0, socket.recvAddress(into.memoryAddress(), from, from + maxBytes)));
    }
  }

  /**
   * Tries one write, and moves each reader index past what the socket took, which may be nothing.
   */
  void write(List<ByteBuf> answers) {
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
