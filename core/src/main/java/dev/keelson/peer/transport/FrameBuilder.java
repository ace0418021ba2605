package dev.keelson.peer.transport;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * The messages for one node that will share a frame, whichever partitions they are about.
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
  private static final int RETAINED_CAPACITY = 1 << 20;
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Service> SERVICES = List.of(Service.values());

  /** The ordinal is sent. */
  enum Kind {
    MESSAGE,
    CALL,
    REPLY
  }

  /** Takes a frame apart. */
  interface Reader {
    void header(long durablePosition, long creditLimit);

    /** Returns whether to go on. */
    boolean message(Kind kind, Service service, int call, ByteBuffer bytes);
  }

  private ByteBuffer buffer = ByteBuffer.allocate(FIRST_CAPACITY).position(FRAME_HEADER_BYTES);

  /** Starts a message. The caller puts exactly {@code length} bytes into the buffer returned. */
  ByteBuffer add(Kind kind, Service service, int call, int length) {
    makeRoom(MESSAGE_HEADER_BYTES + length);
    return buffer
        .put((byte) kind.ordinal())
        .put((byte) service.ordinal())
        .putInt(call)
        .putInt(length);
  }

  int sizeBytes() {
    return buffer.position() - FRAME_HEADER_BYTES;
  }

  /** The finished frame, which is valid until {@link #clear()}. */
  ByteBuffer seal(long durablePosition, long creditLimit) {
    buffer.flip().putLong(4, durablePosition).putLong(12, creditLimit);
    return buffer.putInt(0, checksum(buffer.position(4))).position(0);
  }

  void clear() {
    buffer.clear().position(FRAME_HEADER_BYTES);
    shrinkTo(RETAINED_CAPACITY);
  }

  /** Gives up the buffer of an empty builder, if it has grown beyond this. */
  void shrinkTo(int bytes) {
    if (buffer.capacity() > bytes) {
      buffer = ByteBuffer.allocate(FIRST_CAPACITY).position(FRAME_HEADER_BYTES);
    }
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

  /** Hands out the parts of a frame that has passed {@link #check}. */
  static void read(ByteBuffer frame, Reader reader) {
    frame.position(frame.position() + Integer.BYTES);
    reader.header(frame.getLong(), frame.getLong());
    boolean more = true;
    while (more && frame.hasRemaining()) {
      Kind kind = KINDS.get(frame.get());
      Service service = SERVICES.get(frame.get());
      int call = frame.getInt();
      int length = frame.getInt();
      ByteBuffer bytes = frame.slice(frame.position(), length);
      frame.position(frame.position() + length);
      more = reader.message(kind, service, call, bytes);
    }
  }

  private static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** Moves all of another builder's messages to the end of this one. */
  void takeFrom(FrameBuilder other) {
    int bytes = other.sizeBytes();
    makeRoom(bytes);
    buffer
        .put(buffer.position(), other.buffer, FRAME_HEADER_BYTES, bytes)
        .position(buffer.position() + bytes);
    other.clear();
  }

  private void makeRoom(int bytes) {
    int needed = buffer.position() + bytes;
    if (needed > buffer.capacity()) {
      buffer = ByteBuffer.allocate(Math.max(needed, 2 * buffer.capacity())).put(buffer.flip());
    }
  }
}
