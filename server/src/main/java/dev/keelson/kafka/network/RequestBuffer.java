package dev.keelson.kafka.network;

import dev.keelson.kafka.budget.RequestBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one connection has read and not yet started. Whole requests are used in the buffer
 * that they arrived in, so an idle connection holds nothing.
 */
final class RequestBuffer {
  private final RequestBudget requestBudget;
  private final ByteBufAllocator allocator;
  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;

  /** Whether {@link #bytes} is the socket's read buffer, which is too large to keep. */
  private boolean borrowed;

  /** What follows a request that was put together. It stays in the read buffer if it can. */
  private @Nullable ByteBuf behind;

  /**
   * An empty buffer in which a large request was put together, for the next. A new one would be
   * cleared, and copied each time that it doubled.
   */
  private ByteBuf emptied = Unpooled.EMPTY_BUFFER;

  private boolean mayGrow;
  private volatile int chargedBytes;

  /** {@code allocator} is the connection's. The read buffer may be of a pool that peers use. */
  RequestBuffer(RequestBudget requestBudget, ByteBufAllocator allocator) {
    this.allocator = allocator;
    this.requestBudget = requestBudget;
  }

  /**
   * Takes ownership of {@code arrived}. Only if {@code mayGrow} does it allocate room for more of
   * the request than has come so far.
   */
  void add(ByteBuf arrived, boolean mayGrow) {
    this.mayGrow = mayGrow;
    if (!bytes.isReadable()) {
      borrow(arrived);
      return;
    }
    long missing = hasPrefix() ? (long) Frames.LENGTH_BYTES + length() - bytes.readableBytes() : 0;
    if (missing > 0 && missing < arrived.readableBytes()) {
      append(arrived, (int) missing);
      behind = arrived;
    } else {
      append(arrived, arrived.readableBytes());
      arrived.release();
    }
  }

  private void borrow(ByteBuf arrived) {
    replace(arrived);
    borrowed = true;
  }

  private void replace(ByteBuf next) {
    // The control loop may still be reading a request that it was lent.
    if (!borrowed
        && bytes.capacity() > Math.max(RequestBudget.SMALL_REQUEST_BYTES, emptied.capacity())
        && bytes.refCnt() == 1) {
      emptied.release();
      emptied = bytes.clear();
    } else {
      bytes.release();
    }
    bytes = next;
  }

  private void append(ByteBuf arrived, int count) {
    if (count > bytes.writableBytes()) {
      int needed = bytes.readableBytes() + count;
      // Behind a whole request comes only what a client that has hung up left in its socket.
      moveTo(hasWholeRequest() && behind == null ? 2 * needed : roomFor(needed));
    }
    bytes.writeBytes(arrived, count);
  }

  /** Room follows the bytes that have really come, never the length that the client claims. */
  private int roomFor(int needed) {
    int claimed = mayGrow && hasPrefix() ? Frames.LENGTH_BYTES + length() : needed;
    return Math.max(needed, Math.min(claimed, 2 * needed));
  }

  boolean hasPrefix() {
    return bytes.readableBytes() >= Frames.PREFIX_BYTES;
  }

  /** Whether another request has begun behind the next, which is whole. */
  boolean hasSecondPrefix() {
    return bytes.readableBytes() - Frames.LENGTH_BYTES - length() >= Frames.PREFIX_BYTES;
  }

  /** The next request's length, not counting the length itself. */
  int length() {
    return bytes.getInt(bytes.readerIndex());
  }

  /** A client that stalls in such a request is dropped when its memory is wanted. */
  private boolean isLarge() {
    return hasPrefix() && length() > RequestBudget.SMALL_REQUEST_BYTES;
  }

  short apiKey() {
    return bytes.getShort(bytes.readerIndex() + Frames.LENGTH_BYTES);
  }

  boolean hasWholeRequest() {
    return hasPrefix() && bytes.readableBytes() - Frames.LENGTH_BYTES >= length();
  }

  /** The next request, valid until {@link #skip} or {@link #settle}. */
  ByteBuffer peek() {
    return bytes.nioBuffer(bytes.readerIndex() + Frames.LENGTH_BYTES, length());
  }

  /** The next request, for another loop to read and release. It stays here until it is skipped. */
  ByteBuf lend() {
    settle(false);
    return bytes.retainedSlice(bytes.readerIndex() + Frames.LENGTH_BYTES, length());
  }

  /** Moves on from a request of this length, which has started. */
  void skip(int length) {
    bytes.skipBytes(Frames.LENGTH_BYTES + length);
    if (behind != null) {
      borrow(behind);
      behind = null;
    }
  }

  /** Any loop may ask. */
  int heldBytes() {
    return chargedBytes;
  }

  /**
   * Lets go of the requests that have started, and accounts for the rest.
   *
   * @param expectsMore whether to keep a large buffer, if memory is plentiful
   */
  void settle(boolean expectsMore) {
    if (behind != null) {
      append(behind, behind.readableBytes());
      behind.release();
      behind = null;
    }
    if (!bytes.isReadable()) {
      replace(Unpooled.EMPTY_BUFFER);
    } else if (borrowed || isMostlyUnused()) {
      moveTo(bytes.readableBytes());
    }
    if (emptied.capacity() > 0
        && !(expectsMore && !bytes.isReadable() && requestBudget.hasRoomToSpare())) {
      emptied.release();
      emptied = Unpooled.EMPTY_BUFFER;
    }
    int heldBytes = bytes.capacity() + emptied.capacity();
    if (heldBytes != chargedBytes) {
      requestBudget.chargeBuffered(heldBytes - chargedBytes);
      chargedBytes = heldBytes;
    }
  }

  private boolean isMostlyUnused() {
    int usedBytes = Math.max(bytes.readableBytes(), RequestBudget.SMALL_REQUEST_BYTES);
    return bytes.readerIndex() > bytes.capacity() / 2
        || (bytes.capacity() > 2L * usedBytes && !isLarge());
  }

  void discard() {
    ReferenceCountUtil.release(behind);
    behind = null;
    bytes.skipBytes(bytes.readableBytes());
    settle(false);
  }

  private void moveTo(int leastBytes) {
    ByteBuf fresh;
    if (emptied.capacity() >= leastBytes && isLarge() && requestBudget.hasRoomToSpare()) {
      fresh = emptied;
      emptied = Unpooled.EMPTY_BUFFER;
    } else {
      fresh = allocator.ioBuffer(leastBytes);
    }
    replace(fresh.writeBytes(bytes));
    borrowed = false;
  }
}
