package dev.keelson.peer.transport;

import dev.keelson.loop.Lane;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One connection to another node. Its reader is replaced as it goes from handshake to link. */
final class FrameChannel implements Network.Handler {
  private final MalformedWarnings warnings;
  private Network.@Nullable Connection connection;
  private Consumer<ByteBuffer> reader = _ -> {};
  private Runnable onClosed = () -> {};
  private volatile boolean malformed;

  private FrameChannel(MalformedWarnings warnings) {
    this.warnings = warnings;
  }

  static FrameChannel accepted(Network.Connection connection, MalformedWarnings warnings) {
    var channel = new FrameChannel(warnings);
    channel.connection = connection;
    return channel;
  }

  static FrameChannel dial(Network network, Address address, MalformedWarnings warnings) {
    var channel = new FrameChannel(warnings);
    channel.connection = network.dial(address, channel);
    return channel;
  }

  /**
   * {@code decoder} must change no state. If it throws, the connection is closed; if {@code
   * handler} throws, the node stops. {@code whenClosed} hears of a close by the other end, and of a
   * malformed frame.
   */
  <T> void readWith(Function<ByteBuffer, T> decoder, Consumer<T> handler, Runnable whenClosed) {
    reader = frame -> handler.accept(MalformedException.decode(decoder, frame));
    onClosed = whenClosed;
  }

  /** For a connection on which no frame is expected, so that none is decoded. */
  void readNothing(Runnable onFrame, Runnable whenClosed) {
    reader = _ -> onFrame.run();
    onClosed = whenClosed;
  }

  void send(ByteBuffer frame) {
    if (connection != null) {
      connection.send(frame);
    }
  }

  void trust() {
    if (connection != null) {
      connection.trust();
    }
  }

  void moveTo(Lane lane) {
    if (connection != null) {
      connection.moveTo(lane);
    }
  }

  long lentBytes() {
    return connection == null ? 0 : connection.lentBytes();
  }

  boolean isOpen() {
    return connection != null;
  }

  long queuedBytes() {
    return connection == null ? 0 : connection.queuedBytes();
  }

  long arrivedBytes() {
    return connection == null ? 0 : connection.arrivedBytes();
  }

  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void received(ByteBuffer frame) {
    try {
      if (!malformed) {
        reader.accept(frame);
      }
    } catch (MalformedException e) {
      closeFor(e);
    }
  }

  /** Any lane may call this. */
  void closeFor(MalformedException e) {
    malformed = true;
    Lane.serially(
        () -> {
          if (isOpen()) {
            warnings.onClosing(e);
            close();
            onClosed.run();
          }
        });
  }

  @Override
  public void closed() {
    connection = null;
    onClosed.run();
  }
}
