package dev.keelson.peer.transport;

import dev.keelson.loop.BufferPool;
import dev.keelson.loop.KeptBuffers;
import dev.keelson.loop.Scratch;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The memory in which one link's messages go to other threads. The shard that reads the link fills
 * one block after another, and a block comes back once all that is in it has been handled. Only a
 * few blocks are made, so a stuck loop cannot hold one for each short message. A message that finds
 * no place in them has a buffer to itself.
 */
final class Parcels {
  static final int BLOCK_BYTES = 64 << 10;
  static final int MAX_BLOCKS = 16;

  /** A link that brings only shorter runs of messages gets no block. */
  private static final int MIN_BYTES_FOR_BLOCK = 512;

  /** A buffer that other threads read, and whose position and limit therefore never change. */
  static final class Block {
    final ByteBuffer bytes;

    /** Its parcels, and the reader while it fills the block. */
    private final AtomicInteger users = new AtomicInteger();

    private final Consumer<Block> whenUnused;

    private Block(ByteBuffer bytes, Consumer<Block> whenUnused) {
      this.bytes = bytes;
      this.whenUnused = whenUnused;
    }

    private void release() {
      if (users.decrementAndGet() == 0) {
        whenUnused.accept(this);
      }
    }
  }

  /** Some messages, which lie between two places of a block. */
  record Parcel(Block block, int from, int to) {
    /** Any thread may call, once. */
    void release() {
      Scratch.spoil(block.bytes, from, to);
      block.release();
    }
  }

  private final Queue<Block> spare = new ManyToOneConcurrentArrayQueue<>(MAX_BLOCKS);
  private final KeptBuffers.Keeper keeper;
  private final BufferPool pool;
  private final Consumer<Block> backToPool;
  private int blocksMade;
  private @Nullable Block filling;
  private int filledBytes;

  Parcels(KeptBuffers.Keeper keeper, BufferPool pool) {
    this.keeper = keeper;
    this.pool = pool;
    backToPool = block -> pool.giveBack(block.bytes);
  }

  Parcel copy(ByteBuffer frame, int from, int to) {
    int length = to - from;
    Block block = blockWithRoomFor(length);
    int at = 0;
    if (block == null) {
      ByteBuffer pooled = pool.tryTake(length);
      block =
          pooled == null
              ? new Block(ByteBuffer.allocate(length), _ -> {})
              : new Block(pooled, backToPool);
    } else {
      at = filledBytes;
      filledBytes += length;
    }
    block.users.incrementAndGet();
    block.bytes.put(at, frame, from, length);
    return new Parcel(block, at, at + length);
  }

  private @Nullable Block blockWithRoomFor(int length) {
    if (length > BLOCK_BYTES) {
      return null;
    } else if (filling != null && length > BLOCK_BYTES - filledBytes) {
      filling.release();
      filling = null;
    }
    if (filling == null && length >= MIN_BYTES_FOR_BLOCK) {
      filling = spare.poll();
      if (filling == null && blocksMade < MAX_BLOCKS && keeper.tryReplace(0, BLOCK_BYTES)) {
        blocksMade++;
        filling = new Block(ByteBuffer.allocate(BLOCK_BYTES), spare::add);
      }
      if (filling != null) {
        filling.users.set(1);
        filledBytes = 0;
      }
    }
    return filling;
  }
}
