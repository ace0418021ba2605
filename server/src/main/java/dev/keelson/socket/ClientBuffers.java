package dev.keelson.socket;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;

/**
 * Allocates the buffers whose lifetime a client decides: unfinished requests, parts of TLS records,
 * and answers that have not been read. Budgets count buffers, so a buffer must hold no more memory
 * than its own. In Netty's pool a few kilobytes keep a chunk of 4 MB from being freed or used for
 * anything large, and a client can arrange that for every chunk.
 *
 * <p>So each buffer is allocated by itself. Only short ones, such as the answers to publishes, come
 * from a pool, which is theirs alone. All of those take a slot of the same size, so any free slot
 * serves, and the pool is never larger than what was once in use.
 */
public final class ClientBuffers extends AbstractByteBufAllocator {
  public static final ByteBufAllocator INSTANCE = new ClientBuffers();

  private static final int SLOT_BYTES = 256;
  private static final int PAGE_BYTES = 8 << 10;

  /** A chunk is two to the power of this many pages. */
  private static final int CHUNK_ORDER = 3;

  private static final int ARENAS = 8;
  private static final int CACHED_SLOTS_PER_THREAD = 256;

  private final ByteBufAllocator separate = new UnpooledByteBufAllocator(true);
  private final ByteBufAllocator slots =
      new PooledByteBufAllocator(
          true, 0, ARENAS, PAGE_BYTES, CHUNK_ORDER, CACHED_SLOTS_PER_THREAD, 0, false);

  private ClientBuffers() {
    super(true);
  }

  @Override
  protected ByteBuf newHeapBuffer(int bytes, int maxBytes) {
    return separate.heapBuffer(bytes, maxBytes);
  }

  @Override
  protected ByteBuf newDirectBuffer(int bytes, int maxBytes) {
    return bytes <= SLOT_BYTES && maxBytes >= SLOT_BYTES
        ? slots.directBuffer(SLOT_BYTES, maxBytes)
        : separate.directBuffer(bytes, maxBytes);
  }

  /** Otherwise Netty would copy each write into a buffer that it keeps for the thread. */
  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
