package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.health.Packets;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection to another node. Its reader is replaced as it goes from handshake to link. It
 * belongs to the control loop, but see {@link Network.Connection#moveTo}.
 */
final class FrameChannel implements Network.Handler {
  private final Loop control;
  private final MalformedWarnings warnings;
  private volatile Network.@Nullable Connection connection;
  private volatile Consumer<ByteBuffer> reader = _ -> {};
  private Runnable onClosed = () -> {};
  private volatile boolean malformed;

  private FrameChannel(MalformedWarnings warnings) {
    this.control = warnings.loop();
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
    Network.Connection open = connection;
    if (open != null) {
      open.send(frame);
    }
  }

  void trust() {
    if (connection != null) {
      connection.trust();
    }
  }

  void moveTo(ShardLoop shard) {
    if (connection != null) {
      connection.moveTo(shard);
    }
  }

  boolean isOpen() {
    return connection != null;
  }

  long queuedBytes() {
    Network.Connection open = connection;
    return open == null ? 0 : open.queuedBytes();
  }

  long arrivedBytes() {
    return connection == null ? 0 : connection.arrivedBytes();
  }

  boolean hasUnreadInput() {
    return connection != null && connection.hasUnreadInput();
  }

  Packets packets() {
    return connection == null ? Packets.NONE : connection.packets();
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
      if (isSound()) {
        reader.accept(frame);
      }
    } catch (MalformedException e) {
      closeFor(e);
    }
  }

  /** Any loop may call this. */
  void closeFor(MalformedException e) {
    malformed = true;
    control.execute(
        () -> {
          if (isOpen()) {
            warnings.onClosing(e);
            close();
            onClosed.run();
          }
        });
  }

  /** Whether what still comes may be acted on. Any loop may ask. */
  boolean isSound() {
    return !malformed && isOpen();
  }

  @Override
  public void closed() {
    connection = null;
    onClosed.run();
  }
}
