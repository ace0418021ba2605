package dev.keelson.peer.transport;

import dev.keelson.loop.KeptBuffers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/**
 * One thread's messages for one node that will share a frame, whichever partitions they are about.
 *
 * <pre>
 * frame:   checksum(4) durablePosition(8) creditLimit(8) message...
 * message: kind(1) service(1) call(4) length(4) bytes
 * </pre>
 */
final class FrameBuilder {
  static final int FRAME_HEADER_BYTES = 20;

  static final int MESSAGE_HEADER_BYTES = 10;
  private static final int FIRST_CAPACITY = 256;

  /**
   * Only a frame with one message is longer. A socket takes this much with no buffer of its own,
   * and the collector needs no whole region for it.
   */
  private static final int FULL_BYTES = 400 << 10;

  private static final int ALWAYS_WORTH_KEEPING_BYTES = 16 << 10;
  private static final int MAX_KEPT_CAPACITY = 1 << 20;
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Service> SERVICES = List.of(Service.values());

  /** The ordinal is sent. */
  enum Kind {
    MESSAGE,
    CALL,
    REPLY
  }

  private ByteBuffer buffer = ByteBuffer.allocate(FIRST_CAPACITY).position(FRAME_HEADER_BYTES);

  private int recentBytes;
  private int keptBytes;
  private final IntFunction<ByteBuffer> allocator;

  FrameBuilder() {
    this(ByteBuffer::allocate);
  }

  /** No buffer of over a megabyte is used after {@link #clear}. */
  FrameBuilder(IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
  }

  /** Starts a message. The caller puts exactly {@code length} bytes into the buffer returned. */
  ByteBuffer add(Kind kind, Service service, int call, int length) {
    makeRoom(MESSAGE_HEADER_BYTES + length);
    return buffer
        .put((byte) kind.ordinal())
        .put((byte) service.ordinal())
        .putInt(call)
        .putInt(length);
  }

  boolean hasRoomFor(int length) {
    return sizeBytes() + length <= FULL_BYTES - FIRST_CAPACITY;
  }

  int sizeBytes() {
    return buffer.position() - FRAME_HEADER_BYTES;
  }

  /** The finished frame, which is valid until {@link #clear}. */
  ByteBuffer seal(long durablePosition, long creditLimit) {
    buffer.flip().putLong(4, durablePosition).putLong(12, creditLimit);
    return buffer.putInt(0, checksum(buffer.position(4))).position(0);
  }

  /** There is a builder for each thread and peer, so only a busy one keeps a large buffer. */
  void clear(KeptBuffers.Keeper keeper) {
    recentBytes = Math.max(buffer.limit(), recentBytes - recentBytes / 256);
    int capacity = buffer.capacity();
    if (capacity <= Math.clamp(8L * recentBytes, ALWAYS_WORTH_KEEPING_BYTES, MAX_KEPT_CAPACITY)
        && (capacity == FIRST_CAPACITY || keeper.tryReplace(keptBytes, capacity))) {
      keptBytes = capacity == FIRST_CAPACITY ? 0 : capacity;
    } else {
      keeper.tryReplace(keptBytes, 0);
      keptBytes = 0;
      buffer = ByteBuffer.allocate(FIRST_CAPACITY);
    }
    buffer.clear().position(FRAME_HEADER_BYTES);
  }

  /** Throws unless the frame has the right checksum and is made of whole messages. Returns it. */
  static ByteBuffer check(ByteBuffer frame) {
    int start = frame.position();
    if (frame.getInt() != checksum(frame)) {
      throw new IllegalArgumentException("a frame failed its checksum");
    }
    frame.position(start + FRAME_HEADER_BYTES);
    while (frame.hasRemaining()) {
      Objects.checkIndex(frame.get(), KINDS.size());
      Objects.checkIndex(frame.get(), SERVICES.size());
      int length = frame.position(frame.position() + Integer.BYTES).getInt();
      Objects.checkFromIndexSize(frame.position(), length, frame.limit());
      frame.position(frame.position() + length);
    }
    return frame.position(start);
  }

  // These read a frame that has passed check(). A message is named by its position in the buffer.

  static long durablePosition(ByteBuffer frame) {
    return frame.getLong(frame.position() + 4);
  }

  static long creditLimit(ByteBuffer frame) {
    return frame.getLong(frame.position() + 12);
  }

  static Kind kind(ByteBuffer frame, int message) {
    return KINDS.get(frame.get(message));
  }

  static Service service(ByteBuffer frame, int message) {
    return SERVICES.get(frame.get(message + 1));
  }

  static int call(ByteBuffer frame, int message) {
    return frame.getInt(message + 2);
  }

  static int length(ByteBuffer frame, int message) {
    return frame.getInt(message + 6);
  }

  static int next(ByteBuffer frame, int message) {
    return message + MESSAGE_HEADER_BYTES + length(frame, message);
  }

  private static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private void makeRoom(int bytes) {
    int needed = buffer.position() + bytes;
    if (needed > buffer.capacity()) {
      // A short last message must not double the buffer of a long one.
      int doubled = Math.min(FULL_BYTES, 2 * buffer.capacity());
      buffer = allocator.apply(Math.max(needed + FIRST_CAPACITY, doubled)).put(buffer.flip());
    }
  }
}
