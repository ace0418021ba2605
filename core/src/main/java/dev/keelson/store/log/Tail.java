package dev.keelson.store.log;

import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.wal.WalMemory;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one log that are in memory. Most are positions in {@link WalMemory}, held in a
 * ring of primitives. An entry that has not been flushed when that memory is released, usually
 * because it still waits for a commit, is copied to the heap.
 */
public final class Tail {
  /** Small, because most of the logs on a crowded node are idle. */
  private static final int MIN_CAPACITY = 2;

  private long[] positions;
  private long[] offsets;
  private int[] lengths;
  private byte[] @Nullable [] copies;
  private int head;
  private int count;
  private long firstIndex;

  Tail(long firstIndex) {
    this(firstIndex, MIN_CAPACITY);
  }

  private Tail(long firstIndex, int capacity) {
    this.firstIndex = firstIndex;
    this.positions = new long[capacity];
    this.offsets = new long[capacity];
    this.lengths = new int[capacity];
    this.copies = new byte[capacity][];
  }

  long firstIndex() {
    return firstIndex;
  }

  long lastIndex() {
    return firstIndex + count - 1;
  }

  /** Where the entry was written in the write-ahead log; -1 if that was before this start. */
  public long position(long index) {
    return positions[slot(index)];
  }

  long offset(long index) {
    return offsets[slot(index)];
  }

  public int length(long index) {
    return lengths[slot(index)];
  }

  /** {@code view} is null at start-up, when every entry is on the heap. */
  ByteBuffer body(long index, WalMemory.@Nullable View view) {
    int slot = slot(index);
    byte[] copy = copies[slot];
    return copy != null
        ? ByteBuffer.wrap(copy)
        : Objects.requireNonNull(view).slice(positions[slot], lengths[slot]);
  }

  /** The last entry whose records start at {@code offset} or before, or -1. */
  long indexOf(long offset) {
    int found = BinarySearch.lastNearEnd(count, i -> offset(firstIndex + i) <= offset);
    return found < 0 ? -1 : firstIndex + found;
  }

  /** The bodies of consecutive entries, which any thread may read until memory is next released. */
  public List<ByteBuffer> bodies(long fromIndex, long toIndex, WalMemory.@Nullable View view) {
    if (toIndex < fromIndex) {
      return List.of();
    }
    Tail entries = copy(fromIndex, (int) (toIndex - fromIndex + 1));
    return new AbstractList<>() {
      @Override
      public int size() {
        return entries.count;
      }

      @Override
      public ByteBuffer get(int i) {
        return entries.body(fromIndex + Objects.checkIndex(i, size()), view);
      }
    };
  }

  void add(long position, long offset, int length, byte @Nullable [] copy) {
    if (count == positions.length) {
      resize();
    }
    int slot = slot(firstIndex + count++);
    positions[slot] = position;
    offsets[slot] = offset;
    lengths[slot] = length;
    copies[slot] = copy;
  }

  void dropAfter(long index) {
    while (lastIndex() > index) {
      copies[slot(lastIndex())] = null;
      count--;
    }
  }

  public void dropThrough(long index) {
    int dropped = Math.clamp(index - firstIndex + 1, 0, count);
    // Those on the heap are the oldest, so the usual cost does not depend on how many are dropped.
    for (int i = 0; i < dropped && copies[slot(firstIndex + i)] != null; i++) {
      copies[slot(firstIndex + i)] = null;
    }
    head = slot(firstIndex + dropped);
    firstIndex += dropped;
    count -= dropped;
    if (positions.length > MIN_CAPACITY && 8L * count < positions.length) {
      resize();
    }
  }

  /**
   * Stops using the write-ahead log's memory before {@code position}. Entries there up to {@code
   * flushedIndex} are dropped, and the others are copied to the heap. Returns the bytes that this
   * tail now holds on the heap.
   */
  public long evictBefore(long position, long flushedIndex, WalMemory.View view) {
    long lastAffected =
        firstIndex + BinarySearch.last(count, i -> position(firstIndex + i) < position);
    dropThrough(Math.min(lastAffected, flushedIndex));
    long heapBytes = 0;
    for (long index = firstIndex; index <= lastAffected; index++) {
      int slot = slot(index);
      if (copies[slot] == null) {
        copies[slot] = view.bytes(positions[slot], lengths[slot]);
      }
      heapBytes += lengths[slot];
    }
    return heapBytes;
  }

  private int slot(long index) {
    return (head + (int) (index - firstIndex)) & (positions.length - 1);
  }

  private void resize() {
    Tail resized = copy(firstIndex, count);
    positions = resized.positions;
    offsets = resized.offsets;
    lengths = resized.lengths;
    copies = resized.copies;
    head = 0;
  }

  /** A tail of {@code wanted} entries, with room for one more at least. */
  private Tail copy(long fromIndex, int wanted) {
    Tail copy = new Tail(fromIndex, Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(wanted)));
    while (copy.count < wanted) {
      int from = slot(fromIndex + copy.count);
      int piece = Math.min(wanted - copy.count, positions.length - from);
      System.arraycopy(positions, from, copy.positions, copy.count, piece);
      System.arraycopy(offsets, from, copy.offsets, copy.count, piece);
      System.arraycopy(lengths, from, copy.lengths, copy.count, piece);
      System.arraycopy(copies, from, copy.copies, copy.count, piece);
      copy.count += piece;
    }
    return copy;
  }
}
