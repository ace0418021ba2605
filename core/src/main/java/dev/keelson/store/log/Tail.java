package dev.keelson.store.log;

import dev.keelson.raft.Entry;
import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.wal.WalMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one log that are in memory. Most are positions in {@link WalMemory}, held in a
 * ring of primitives. An entry that has not been flushed when that memory is released, usually
 * because it still waits for a commit, is copied to the heap.
 *
 * <p>A consumer's lane may read committed entries while the partition's lane adds others, so those
 * three methods are synchronized. On a leader every other change is made by serial code.
 */
public final class Tail {
  /** Small, because most of the logs on a crowded node are idle. */
  private static final int MIN_CAPACITY = 2;

  // An entry's fields lie side by side, so that using one entry costs one cache miss.
  private static final int POSITION = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int FIELDS = 3;

  private long[] ring = new long[FIELDS * MIN_CAPACITY];
  private int capacity = MIN_CAPACITY;

  /** The bodies of the oldest entries, which are on the heap. Most tails have none. */
  private @Nullable List<byte[]> copies;

  private int head;
  private int count;
  private long firstIndex;

  Tail(long firstIndex) {
    this.firstIndex = firstIndex;
  }

  long firstIndex() {
    return firstIndex;
  }

  long lastIndex() {
    return firstIndex + count - 1;
  }

  /** Where the entry was written in the write-ahead log; -1 if that was before this start. */
  public long position(long index) {
    return ring[FIELDS * slot(index) + POSITION];
  }

  long offset(long index) {
    return ring[FIELDS * slot(index) + OFFSET];
  }

  public int length(long index) {
    return (int) ring[FIELDS * slot(index) + LENGTH];
  }

  /** The entry, whose payload is valid only until memory is next released. */
  synchronized Entry entry(long index, WalMemory.View view) {
    byte[] copy = onHeap(index);
    return copy != null
        ? EntryBody.decode(ByteBuffer.wrap(copy))
        : view.entry(position(index), length(index));
  }

  /** The entry, in bytes of its own. */
  Entry entryToKeep(long index, WalMemory.View view) {
    byte[] copy = onHeap(index);
    return EntryBody.decode(
        ByteBuffer.wrap(copy != null ? copy.clone() : view.bytes(position(index), length(index))));
  }

  /** The last entry whose records start at {@code offset} or before, or -1. */
  synchronized long indexOf(long offset) {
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
    long[] fields = unrolled(fromIndex, wanted, wanted);
    int skipped = (int) (fromIndex - firstIndex);
    List<byte[]> onHeap =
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
        return (int) fields[FIELDS * i + LENGTH];
      }

      @Override
      public void copy(int i, ByteBuffer into) {
        if (i < onHeap.size()) {
          into.put(onHeap.get(i));
        } else {
          Objects.requireNonNull(view).copy(fields[FIELDS * i + POSITION], length(i), into);
        }
      }
    };
  }

  /** Only recovery gives a {@code copy}, and it gives one for every entry. */
  synchronized void add(long position, long offset, int length, byte @Nullable [] copy) {
    if (count == capacity) {
      resize();
    }
    int at = FIELDS * slot(firstIndex + count++);
    ring[at + POSITION] = position;
    ring[at + OFFSET] = offset;
    ring[at + LENGTH] = length;
    if (copy != null) {
      putOnHeap(copy);
    }
  }

  void dropAfter(long index) {
    count = Math.clamp(index - firstIndex + 1, 0, count);
    if (copies != null && copies.size() > count) {
      copies.subList(count, copies.size()).clear();
    }
  }

  public void dropThrough(long index) {
    int dropped = Math.clamp(index - firstIndex + 1, 0, count);
    if (copies != null && copies.size() > dropped) {
      copies.subList(0, dropped).clear();
    } else {
      copies = null;
    }
    head = slot(firstIndex + dropped);
    firstIndex += dropped;
    count -= dropped;
    if (capacity > MIN_CAPACITY && 8L * count < capacity) {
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
      if (onHeap(index) == null) {
        putOnHeap(view.bytes(position(index), length(index)));
      }
      heapBytes += length(index);
    }
    return heapBytes;
  }

  private byte @Nullable [] onHeap(long index) {
    return copies != null && index - firstIndex < copies.size()
        ? copies.get((int) (index - firstIndex))
        : null;
  }

  /** Takes the body of the oldest entry that is not on the heap yet. */
  private void putOnHeap(byte[] body) {
    if (copies == null) {
      copies = new ArrayList<>();
    }
    copies.add(body);
  }

  private int slot(long index) {
    int slot = head + (int) (index - firstIndex);
    return slot < capacity ? slot : slot - capacity;
  }

  private void resize() {
    int slots = Math.max(MIN_CAPACITY, 2 * count);
    ring = unrolled(firstIndex, count, slots);
    capacity = slots;
    head = 0;
  }

  /** The fields of {@code wanted} entries, from the start of a ring with that many slots. */
  private long[] unrolled(long fromIndex, int wanted, int slots) {
    long[] fields = new long[FIELDS * slots];
    int from = slot(fromIndex);
    int first = Math.min(wanted, capacity - from);
    System.arraycopy(ring, FIELDS * from, fields, 0, FIELDS * first);
    System.arraycopy(ring, 0, fields, FIELDS * first, FIELDS * (wanted - first));
    return fields;
  }
}
