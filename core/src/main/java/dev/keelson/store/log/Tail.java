package dev.keelson.store.log;

import dev.keelson.loop.OffHeap;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.wal.WalMemory;
import dev.keelson.store.wal.WalRecord;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one log that are in memory. Most are positions in {@link WalMemory}, held in an
 * array of primitives. An entry that has not been flushed when that memory is released, usually
 * because it still waits for a commit, is copied to the heap.
 *
 * <p>It belongs to the log's shard, but any loop may {@link #visitCommitted}. That needs no lock,
 * because the array is a ring, in which a committed entry's slot is written again only after other
 * loops have been told that the entry has gone.
 */
public final class Tail {
  /** Small, because most of the logs on a crowded node are idle. */
  private static final int MIN_CAPACITY = 2;

  private static final int MIN_OFF_HEAP_BYTES = 2 << 10;

  // An entry's fields lie side by side, so that using one entry costs one cache miss.
  private static final int POSITION = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int FIELDS = 3;

  /** The ring, and the first entry that is in WalMemory. */
  private record Shared(long[] slots, int mask, long firstIndex) {
    long get(long index, int field) {
      return slots[at(index, mask) + field];
    }
  }

  private record StartsBy(Shared entries, long offset) implements IntPredicate {
    @Override
    public boolean test(int i) {
      return entries.get(entries.firstIndex + i, OFFSET) <= offset;
    }
  }

  private long[] slots = new long[FIELDS * MIN_CAPACITY];
  private volatile @Nullable Shared shared;

  /**
   * The bodies of the oldest entries, which are on the heap unless a start found them. Most tails
   * have none.
   */
  private @Nullable List<ByteBuffer> copies;

  private int mask = MIN_CAPACITY - 1;
  private int count;
  private long firstIndex;

  Tail(long firstIndex) {
    this.firstIndex = firstIndex;
    share();
  }

  long firstIndex() {
    return firstIndex;
  }

  long lastIndex() {
    return firstIndex + count - 1;
  }

  /** Where the entry was written in the write-ahead log; -1 if that was before this start. */
  public long position(long index) {
    return slots[at(index) + POSITION];
  }

  long offset(long index) {
    return slots[at(index) + OFFSET];
  }

  public int length(long index) {
    return (int) slots[at(index) + LENGTH];
  }

  /** The entry, whose payload is valid only until memory is next released, or the room freed. */
  Entry entry(long index, WalMemory.View view, @Nullable OffHeap room) {
    ByteBuffer copy = onHeap(index);
    return copy != null ? EntryBody.decode(copy) : view.entry(position(index), length(index), room);
  }

  /** The entry, in bytes of its own. */
  Entry entryToKeep(long index, WalMemory.View view) {
    ByteBuffer copy = onHeap(index);
    return EntryBody.decode(
        ByteBuffer.wrap(
            copy != null
                ? WalRecord.copy(copy.duplicate())
                : view.bytes(position(index), length(index))));
  }

  /** The last entry whose records start at {@code offset} or before, or -1. */
  long indexOf(long offset) {
    int found = BinarySearch.lastNearEnd(count, i -> offset(firstIndex + i) <= offset);
    return found < 0 ? -1 : firstIndex + found;
  }

  /**
   * The bodies of consecutive entries, which any thread may read until memory is next released.
   * {@code view} is null at start-up, when every entry is on the heap.
   */
  public Bodies bodies(long fromIndex, long toIndex, WalMemory.@Nullable View view) {
    if (toIndex < fromIndex) {
      return Bodies.NONE;
    }
    int wanted = (int) (toIndex - fromIndex + 1);
    long[] positions = new long[wanted];
    int[] lengths = new int[wanted];
    for (int i = 0; i < wanted; i++) {
      positions[i] = position(fromIndex + i);
      lengths[i] = length(fromIndex + i);
    }
    int skipped = (int) (fromIndex - firstIndex);
    List<ByteBuffer> onHeap =
        copies == null || copies.size() <= skipped
            ? List.of()
            : List.copyOf(copies.subList(skipped, Math.min(copies.size(), skipped + wanted)));
    return new Bodies() {
      @Override
      public int count() {
        return wanted;
      }

      @Override
      public int length(int i) {
        return lengths[i];
      }

      @Override
      public void copy(int i, int from, int bytes, ByteBuffer into) {
        if (i < onHeap.size()) {
          into.put(onHeap.get(i).slice(from, bytes));
        } else {
          Objects.requireNonNull(view).copy(positions[i] + from, bytes, into);
        }
      }
    };
  }

  /** Only recovery gives a {@code copy}, and it gives one for every entry. */
  void add(long position, long offset, int length, @Nullable ByteBuffer copy) {
    if (count > mask) {
      resize();
    }
    int at = at(firstIndex + count++);
    slots[at + POSITION] = position;
    slots[at + OFFSET] = offset;
    slots[at + LENGTH] = length;
    if (copy != null) {
      putOnHeap(copy);
    }
  }

  /**
   * A start cannot refuse what it finds, and a folder may have more entries that await a commit
   * than the heap can hold. So it keeps them in direct memory, which is idle until they have gone.
   */
  public static ByteBuffer offHeap(ByteBuffer body) {
    return body.isDirect() || body.limit() < MIN_OFF_HEAP_BYTES
        ? body
        : ByteBuffer.allocateDirect(body.limit()).put(body.duplicate()).flip();
  }

  /** Only for a start: see {@link #offHeap}. */
  public void moveOffHeap() {
    if (copies != null) {
      copies.replaceAll(Tail::offHeap);
    }
  }

  public long offHeapBytes() {
    return copies == null
        ? 0
        : copies.stream().filter(ByteBuffer::isDirect).mapToLong(ByteBuffer::limit).sum();
  }

  void dropAfter(long index) {
    count = Math.clamp(index - firstIndex + 1, 0, count);
    if (copies != null && copies.size() > count) {
      copies.subList(count, copies.size()).clear();
      share();
    }
  }

  public void dropThrough(long index) {
    int dropped = Math.clamp(index - firstIndex + 1, 0, count);
    if (copies != null && copies.size() > dropped) {
      copies.subList(0, dropped).clear();
    } else {
      copies = null;
    }

    firstIndex += dropped;
    count -= dropped;
    if (mask >= Math.max(MIN_CAPACITY, 8L * count)) {
      resize();
    } else if (dropped > 0) {
      share();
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
      if (onHeap(index) == null) {
        putOnHeap(ByteBuffer.wrap(view.bytes(position(index), length(index))));
      }
      heapBytes += length(index);
    }
    return heapBytes;
  }

  private @Nullable ByteBuffer onHeap(long index) {
    return copies != null && index - firstIndex < copies.size()
        ? copies.get((int) (index - firstIndex))
        : null;
  }

  /** Takes the body of the oldest entry that is not on the heap yet. */
  private void putOnHeap(ByteBuffer body) {
    if (copies == null) {
      copies = new ArrayList<>();
    }
    copies.add(body);
    share();
  }

  private int at(long index) {
    return at(index, mask);
  }

  private static int at(long index, int mask) {
    return FIELDS * ((int) index & mask);
  }

  private void resize() {
    int capacity = BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_CAPACITY, 2 * count));
    long[] resized = new long[FIELDS * capacity];
    for (long index = firstIndex; index <= lastIndex(); index++) {
      System.arraycopy(slots, at(index), resized, at(index, capacity - 1), FIELDS);
    }
    slots = resized;
    mask = capacity - 1;
    share();
  }

  private void share() {
    shared = new Shared(slots, mask, firstIndex + (copies == null ? 0 : copies.size()));
    VarHandle.storeStoreFence();
  }

  /** See {@link StoredLog.Recent#visit}. */
  void visitCommitted(long offset, long lastIndex, WalMemory memory, Predicate<Entry> visitor) {
    Shared now = Objects.requireNonNull(shared);

    int committed = (int) Math.max(0, lastIndex - now.firstIndex + 1);
    int found = BinarySearch.lastNearEnd(committed, new StartsBy(now, offset));
    WalMemory.View view = memory.view();
    for (int i = found; i >= 0 && i < committed; i++) {
      long index = now.firstIndex + i;
      long position = now.get(index, POSITION);
      int length = (int) now.get(index, LENGTH);
      // If the entry is still there, so were all the later ones that the search has gone by.
      VarHandle.loadLoadFence();
      if (index < Objects.requireNonNull(shared).firstIndex
          || !visitor.test(view.entry(position, length, null))) {
        return;
      }
    }
  }
}
