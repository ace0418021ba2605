package dev.keelson.store.wal;

import dev.keelson.loop.OffHeap;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.EntryBody;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The newest stretch of the write-ahead log, addressed by position. It is at once the log's write
 * buffer and the cache of every partition's tail. All loops append to it side by side, with no
 * lock. The control loop releases it.
 */
public final class WalMemory {
  /** The chunks held at some moment. Any thread may read the bytes that are not yet released. */
  public static final class View {
    private final int shift;
    private final long firstChunk;
    private final ByteBuffer[] chunks;

    private View(int shift, long firstChunk, ByteBuffer[] chunks) {
      this.shift = shift;
      this.firstChunk = firstChunk;
      this.chunks = chunks;
    }

    /** The entry whose body is at {@code position}: in place, or a copy if it spans chunks. */
    public Entry entry(long position, int length, @Nullable OffHeap room) {
      if (length <= leftInChunk(position)) {
        return EntryBody.decode(chunk(position), offset(position), length);
      }
      ByteBuffer copy = room == null ? ByteBuffer.allocate(length) : room.allocate(length);
      copy(position, length, copy);
      return EntryBody.decode(copy.flip());
    }

    public byte[] bytes(long position, int length) {
      byte[] bytes = new byte[length];
      copy(position, length, ByteBuffer.wrap(bytes));
      return bytes;
    }

    public void copy(long position, int length, ByteBuffer into) {
      for (long at = position, end = position + length; at < end; ) {
        int piece = (int) Math.min(end - at, leftInChunk(at));
        into.put(into.position(), chunk(at), offset(at), piece).position(into.position() + piece);
        at += piece;
      }
    }

    /** Where as many whole records end as fit in {@code mostBytes}, and one at least. */
    long endOfRecords(long start, long end, long mostBytes) {
      if (end - start <= mostBytes) {
        return end;
      }
      long at = start + getInt(start);
      while (at < end && at + getInt(at) - start <= mostBytes) {
        at += getInt(at);
      }
      return at;
    }

    /**
     * As {@link #endOfRecords}, but with the record that crosses the limit. A limit that follows
     * what was taken could otherwise never grow by a large record.
     */
    long endOfRecordAt(long start, long end, long bytes) {
      long at = endOfRecords(start, end, bytes);
      return at < end && at - start < bytes ? at + getInt(at) : at;
    }

    private int getInt(long position) {
      return Integer.BYTES <= leftInChunk(position)
          ? chunk(position).getInt(offset(position))
          : ByteBuffer.wrap(bytes(position, Integer.BYTES)).getInt();
    }

    private int chunksBefore(long position) {
      return (int) ((position >> shift) - firstChunk);
    }

    private View from(long position) {
      return new View(
          shift,
          position >> shift,
          Arrays.copyOfRange(chunks, chunksBefore(position), chunks.length));
    }

    private long endPosition() {
      return (firstChunk + chunks.length) << shift;
    }

    private ByteBuffer chunk(long position) {
      return chunks[chunksBefore(position)];
    }

    private int offset(long position) {
      return (int) position & ((1 << shift) - 1);
    }

    private int leftInChunk(long position) {
      return (1 << shift) - offset(position);
    }
  }

  private static final int READY_CHUNKS = 3;

  private final Disk disk;
  private final DiskWorkers.Worker worker;
  private final int chunkBytes;
  private final long maxChunks;
  private final Deque<ByteBuffer> free = new ConcurrentLinkedDeque<>();

  /** The chunks that are free, or are being made. */
  private final AtomicInteger spareChunks = new AtomicInteger();

  private final AtomicReference<View> view;
  private volatile long start;
  private final AtomicLong end;

  WalMemory(Disk disk, StoreSettings settings, DiskWorkers.Worker worker, long position) {
    this.disk = disk;
    this.worker = worker;
    this.chunkBytes = settings.memoryChunkBytes();
    this.maxChunks = settings.memoryBytes() / chunkBytes + 1;
    int shift = Integer.numberOfTrailingZeros(chunkBytes);
    this.view = new AtomicReference<>(new View(shift, position >> shift, new ByteBuffer[0]));
    this.start = position;
    addSpare(disk.allocate(chunkBytes));
    this.end = new AtomicLong(position);
  }

  public long start() {
    return start;
  }

  long end() {
    return end.get();
  }

  public View view() {
    return view.get();
  }

  /**
   * Takes the next {@code length} bytes, which the caller must fill before its task ends. Returns
   * their position.
   */
  long reserve(int length) {
    long position = end.getAndAdd(length);
    for (View now = view(); position + length > now.endPosition(); now = view()) {
      grow(now);
    }
    return position;
  }

  /** Copies in the bytes from position to limit, leaving {@code bytes} as it is. */
  void put(long position, ByteBuffer bytes) {
    View now = view();
    long at = position;
    for (int from = bytes.position(); from < bytes.limit(); ) {
      int piece = Math.min(bytes.limit() - from, now.leftInChunk(at));
      now.chunk(at).put(now.offset(at), bytes, from, piece);
      from += piece;
      at += piece;
    }
  }

  /**
   * Chunks are made only just ahead of need, so a light load never touches the whole budget. Their
   * page faults can take milliseconds, so a loop makes one itself only if none is ready.
   */
  private void grow(View old) {
    ByteBuffer chunk = free.poll();
    if (chunk == null) {
      chunk = disk.allocate(chunkBytes);
    } else {
      spareChunks.decrementAndGet();
    }
    ByteBuffer[] chunks = Arrays.copyOf(old.chunks, old.chunks.length + 1);
    chunks[old.chunks.length] = chunk;
    if (!view.compareAndSet(old, new View(old.shift, old.firstChunk, chunks))) {
      addSpare(chunk);
    }
    while (spareChunks.get() < Math.min(READY_CHUNKS, maxChunks - chunks.length)) {
      spareChunks.incrementAndGet();
      worker.call(() -> disk.allocate(chunkBytes), free::push);
    }
  }

  private void addSpare(ByteBuffer chunk) {
    spareChunks.incrementAndGet();
    free.push(chunk);
  }

  /** Gives up the bytes before {@code position}. No thread may be reading them. */
  public void release(long position) {
    start = position;
    View old = view.getAndUpdate(now -> now.from(position));
    int count = old.chunksBefore(position);
    for (int i = 0; i < count && spareChunks.get() + old.chunks.length - count < maxChunks; i++) {
      addSpare(old.chunks[i]);
    }
  }
}
