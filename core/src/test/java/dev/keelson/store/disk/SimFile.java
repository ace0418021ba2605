package dev.keelson.store.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The contents of a simulated file: what a read sees, and what the medium holds. */
public final class SimFile {
  /** Smaller than a real sector, so that small writes tear too. */
  public static final int SECTOR_BYTES = 128;

  public static final int PAGE_BYTES = 8 * SECTOR_BYTES;

  /** A write in the page cache. A failed sync leaves it readable, but no later sync takes it. */
  private static final class Write {
    final long atNanos;
    final int position;
    final byte[] bytes;
    long durableAtNanos = Long.MAX_VALUE;
    boolean dropped;

    /** It has no bytes, and ends the file at its position. */
    boolean truncates;

    Write(long atNanos, int position, byte[] bytes) {
      this.atNanos = atNanos;
      this.position = position;
      this.bytes = bytes;
    }
  }

  private static final class Bytes {
    byte[] array = new byte[0];
    int size;

    void put(int position, byte[] from, int offset, int length) {
      size = Math.max(size, position + length);
      if (size > array.length) {
        array = Arrays.copyOf(array, Math.max(size, array.length + array.length / 4));
      }
      System.arraycopy(from, offset, array, position, length);
    }

    void put(Write write) {
      if (!write.truncates) {
        put(write.position, write.bytes, 0, write.bytes.length);
      } else if (write.position < size) {
        Arrays.fill(array, write.position, size, (byte) 0);
        size = write.position;
      }
    }

    Bytes copy(int newSize) {
      Bytes copy = new Bytes();
      copy.size = Math.min(size, newSize);
      copy.array = Arrays.copyOf(array, copy.size);
      return copy;
    }
  }

  private final List<Write> cached = new ArrayList<>();
  private Bytes medium = new Bytes();

  /** The medium with the cached writes. It doubles the heap, so it is made only when needed. */
  private @Nullable Bytes overlaid;

  private int size;

  /** Where each page begins that has a bad sector. None of them is ever in the page cache. */
  final NavigableSet<Long> badPages = new TreeSet<>();

  /** The newest write that has been synced, other than one of zeros. */
  private @Nullable Write lastSynced;

  /** See {@link Disk#stamp}. */
  final long stamp;

  SimFile(long stamp) {
    this.stamp = stamp;
  }

  int size() {
    return size;
  }

  private Bytes visible() {
    if (overlaid == null && !cached.isEmpty()) {
      overlaid = medium.copy(medium.size);
      cached.forEach(overlaid::put);
    }
    return overlaid == null ? medium : overlaid;
  }

  private void cache(Write write) {
    cached.add(write);
    show(write);
  }

  private void show(Write write) {
    size =
        write.truncates
            ? Math.min(size, write.position)
            : Math.max(size, write.position + write.bytes.length);
    if (overlaid != null) {
      overlaid.put(write);
    }
  }

  /** The medium or the cache has changed in some other way than by a write. */
  private void showAnew() {
    overlaid = null;
    size = medium.size;
    cached.forEach(this::show);
  }

  void read(ByteBuffer into, long position) {
    if (position < size) {
      int length = (int) Math.min(into.remaining(), size - position);
      into.put(visible().array, (int) position, length);
    }
  }

  /** How much of a read comes before a bad page. */
  int readableBytes(long position, int bytes) {
    Long bad = badPages.ceiling(position - position % PAGE_BYTES);
    return bad == null || position >= size() ? bytes : Math.clamp(bad - position, 0, bytes);
  }

  /** How much of a write comes before a bad page that it covers only in part, and so must read. */
  int writableBytes(long position, int bytes) {
    long end = position + bytes;
    for (long bad : badPages.subSet(position - position % PAGE_BYTES, end)) {
      if (bad < position || bad + PAGE_BYTES > end) {
        return (int) Math.max(0, bad - position);
      }
    }
    return bytes;
  }

  void write(ByteBuffer from, long position, long atNanos) {
    badPages.subSet(position, position + from.remaining()).clear();
    Write write = new Write(atNanos, Math.toIntExact(position), new byte[from.remaining()]);
    from.get(write.bytes);
    cache(write);
  }

  void truncate(long newSize, long atNanos) {
    Write cut = new Write(atNanos, Math.toIntExact(newSize), new byte[0]);
    cut.truncates = true;
    badPages.tailSet(newSize).clear();
    cache(cut);
  }

  /** A write that needs no sync. Only a crash before {@code atNanos} undoes it. */
  void writeInMemory(ByteBuffer from, long position, long atNanos, long nowNanos) {
    write(from, position, atNanos);
    cached.getLast().durableAtNanos = atNanos;
    settle(nowNanos);
  }

  /** When the latest write takes effect, if it began at {@code position}; otherwise 0. */
  long lastWrittenNanos(long position) {
    return cached.isEmpty() || cached.getLast().position != position ? 0 : cached.getLast().atNanos;
  }

  void sync(long startNanos, long endNanos) {
    for (Write write : cached) {
      if (write.atNanos <= startNanos && !write.dropped) {
        write.durableAtNanos = Math.min(write.durableAtNanos, endNanos);
      }
    }
  }

  void failSync() {
    cached.forEach(write -> write.dropped |= write.durableAtNanos == Long.MAX_VALUE);
  }

  /** Moves the oldest writes to the medium, as far as their syncs have returned. */
  void settle(long nowNanos) {
    int settled = 0;
    while (settled < cached.size() && cached.get(settled).durableAtNanos <= nowNanos) {
      Write write = cached.get(settled++);
      medium.put(write);
      for (int i = 0; i < write.bytes.length && lastSynced != write; i++) {
        lastSynced = write.bytes[i] == 0 ? lastSynced : write;
      }
    }
    cached.subList(0, settled).clear();
    overlaid = cached.isEmpty() ? null : overlaid;
  }

  /** Undoes what the process had not yet done. The page cache stays. */
  void crash(long nowNanos) {
    settle(nowNanos);
    cached.removeIf(write -> write.atNanos > nowNanos);
    for (Write write : cached) {
      if (write.durableAtNanos > nowNanos) {
        write.durableAtNanos = Long.MAX_VALUE;
      }
    }
    showAnew();
  }

  /** After a {@link #crash}, makes it one that struck at any byte of the last unsynced write. */
  void cutLastWriteShort(RandomGenerator random) {
    if (!cached.isEmpty()
        && cached.getLast().durableAtNanos == Long.MAX_VALUE
        && !cached.getLast().truncates) {
      Write whole = cached.removeLast();
      byte[] prefix = Arrays.copyOf(whole.bytes, random.nextInt(whole.bytes.length + 1));
      cached.add(new Write(whole.atNanos, whole.position, prefix));
      showAnew();
    }
  }

  /** After a {@link #crash}, keeps each sector of each unsynced write with the given chance. */
  void loseCache(double keepChance, RandomGenerator random) {
    for (Write write : cached) {
      boolean synced = write.durableAtNanos != Long.MAX_VALUE;
      if (write.truncates && (synced || random.nextDouble() < keepChance)) {
        medium.put(write);
      }
      int offset = 0;
      while (offset < write.bytes.length) {
        int position = write.position + offset;
        int length = Math.min(write.bytes.length - offset, SECTOR_BYTES - position % SECTOR_BYTES);
        if (synced || random.nextDouble() < keepChance) {
          medium.put(position, write.bytes, offset, length);
        }
        offset += length;
      }
    }
    cached.clear();
    showAnew();
  }

  /** What a read sees now, all durable. */
  SimFile copy(long newStamp) {
    return new SimFile(newStamp).become(this, size());
  }

  SimFile syncedOnly(long nowNanos) {
    SimFile copy = new SimFile(stamp);
    copy.medium = medium.copy(medium.size);
    cached.stream().filter(write -> write.durableAtNanos <= nowNanos).forEach(copy.medium::put);
    copy.showAnew();
    return copy;
  }

  long lastSyncedNanos() {
    return lastSynced == null ? Long.MIN_VALUE : lastSynced.atNanos;
  }

  void flipBitOfLastSynced(RandomGenerator random) {
    if (lastSynced != null) {
      flip(lastSynced.position + random.nextInt(lastSynced.bytes.length), random.nextInt(8));
    }
  }

  void zeroSectorOfLastSynced(RandomGenerator random) {
    if (lastSynced != null) {
      int at = lastSynced.position + random.nextInt(lastSynced.bytes.length);
      at -= at % SECTOR_BYTES;
      visible().put(at, new byte[SECTOR_BYTES], 0, SECTOR_BYTES);
      medium.put(at, new byte[SECTOR_BYTES], 0, SECTOR_BYTES);
      size = visible().size;
    }
  }

  void flip(int position, int bit) {
    visible().array[position] ^= (byte) (1 << bit);
    if (overlaid != null && position < medium.size) {
      medium.array[position] ^= (byte) (1 << bit);
    }
    for (Write write : cached) {
      if (position >= write.position && position < write.position + write.bytes.length) {
        write.bytes[position - write.position] ^= (byte) (1 << bit);
      }
    }
  }

  /** Becomes the first {@code newSize} bytes that a read of {@code other} sees, all durable. */
  SimFile become(SimFile other, int newSize) {
    medium = other.visible().copy(newSize);
    cached.clear();
    showAnew();
    lastSynced = null;
    return this;
  }
}
