package dev.keelson.peer;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection whose reader changes as it goes from handshake to link. */
final class Channel implements Network.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Channel.class);

  private Network.@Nullable Connection connection;
  private Consumer<ByteBuffer> reader = _ -> {};
  private Runnable onClosed = () -> {};
  private boolean refused;

  static Channel accepted(Network.Connection connection) {
    var channel = new Channel();
    channel.connection = connection;
    return channel;
  }

  static Channel dial(Network network, Address address) {
    var channel = new Channel();
    channel.connection = network.dial(address, channel);
    return channel;
  }

  /** {@code whenClosed} hears of a close by the other end, and of a malformed frame. */
  void readWith(Consumer<ByteBuffer> frames, Runnable whenClosed) {
    reader = frames;
    onClosed = whenClosed;
  }

  void send(ByteBuffer frame) {
    if (connection != null) {
      connection.send(frame);
    }
  }

  boolean isOpen() {
    return connection != null;
  }

  boolean wasRefused() {
    return refused;
  }

  long queuedBytes() {
    return connection == null ? 0 : connection.queuedBytes();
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
      reader.accept(frame);
    } catch (RuntimeException e) {
      LOG.warn("closing a peer connection over a message that could not be handled", e);
      close();
      onClosed.run();
    }
  }

  @Override
  public void refused() {
    refused = true;
  }

  @Override
  public void closed() {
    connection = null;
    onClosed.run();
  }
}
