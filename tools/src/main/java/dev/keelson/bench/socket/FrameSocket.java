package dev.keelson.bench.socket;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** A client's socket that carries frames. Only its own loop may touch it. */
public sealed interface FrameSocket permits ChannelFrameSocket, EpollFrameSocket {
  /** The cause of a failure when the other side has closed or reset the connection. */
  String DISCONNECTED = "disconnected";

  /** The cause of a failure to connect. A reset can come before the connection is seen to be up. */
  static String causeOfFailedConnect(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains("reset") ? DISCONNECTED : "cannot connect";
  }

  /** Told what happens on the socket, but nothing before the call that opens it has returned. */
  interface Listener {
    void connected();

    /** The frame comes without any length in front, and is valid only during the call. */
    void received(ByteBuf frame);

    /** May be called more than once. The listener is to close the socket. */
    void failed(String cause);
  }

  /** Sends a whole frame, from a direct buffer that the caller may reuse at once. */
  void send(ByteBuffer frame);

  void stopReading();

  void close();
}
