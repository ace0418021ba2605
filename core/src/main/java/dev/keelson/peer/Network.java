package dev.keelson.peer;

import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.health.Packets;
import java.nio.ByteBuffer;
import java.util.function.Function;

/**
 * Connections between nodes, which carry frames in order, as TCP does. It belongs to the control
 * loop. Handlers are never called from inside a call to the network.
 */
public interface Network {
  /** A longer frame closes the connection. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** A frame of this size fills a packet, even a jumbo one. */
  int LARGE_FRAME_BYTES = 9_000;

  /** A link is closed when more than this waits for its socket. */
  long MAX_QUEUED_BYTES = 64 << 20;

  /** Gives each connection that another node opens to a new handler. */
  void listen(Function<Connection, Handler> acceptor);

  /** Starts to connect. Frames sent meanwhile wait; a failure is reported as a close. */
  Connection dial(Address address, Handler handler);

  /** The wrong node has answered a dial. If the name has other IP addresses, the next is used. */
  default void passOver(Address address) {}

  /** One end of a connection. */
  interface Connection {
    /**
     * Copies the bytes from position to limit, and sends them as one frame. Once the connection has
     * moved, any loop may call, and each loop's frames keep their order.
     */
    void send(ByteBuffer frame);

    /** Bytes that the operating system has not yet taken. Any loop may ask. */
    long queuedBytes();

    /** Bytes that have been read in all, including those of a frame that is not yet whole. */
    long arrivedBytes();

    /** Whether the operating system holds input that has yet to be read. Any loop may ask. */
    default boolean hasUnreadInput() {
      return false;
    }

    /** What this end has sent in all. It is none where the operating system does not say. */
    default Packets packets() {
      return Packets.NONE;
    }

    /**
     * Says that the other end is a node of this cluster. Until then, a connection that was accepted
     * may carry only short frames, and may be closed when memory for such connections is short.
     */
    default void trust() {}

    /**
     * From now on frames are received on this shard, or on any other that looks for them first: in
     * order, and on one at a time. The handler still hears of a close on the control loop, and
     * after a call to {@link #close} a few more frames may reach it.
     */
    void moveTo(ShardLoop shard);

    /** Aborts the connection. Its handler hears nothing more. */
    void close();
  }

  /** What happens to a connection. */
  interface Handler {
    /** The buffer is valid until this returns. */
    void received(ByteBuffer frame);

    void closed();
  }
}
