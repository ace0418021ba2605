package dev.keelson.store.disk;

import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A model of a network volume that serves only so many bytes and operations a second, first come
 * first served. Writes reach it in whole pages, when their file is synced. No read is cached, but
 * for those too small to be anything but an index's. Of each file, only the page that was last
 * written is: a write to part of any other page must read it first. Any thread may call.
 */
public final class VolumeCaps {

  /** A volume that has been idle may make up for this long. */
  private static final long BURST_NANOS = Nanos.millis(10);

  private static final class CachedFile {
    long unsyncedBytes;
    long lastPage = -1;
  }

  private final long bytesPerSecond;
  private final long operationsPerSecond;
  private final int pageBytes;
  private final LongSupplier clock;
  private final Map<String, CachedFile> files = new HashMap<>();
  private long bytesDoneAtNanos;
  private long operationsDoneAtNanos;
  private long pagesReadForWrites;

  public VolumeCaps(long bytesPerSecond, long operationsPerSecond) {
    this(bytesPerSecond, operationsPerSecond, 4 << 10, System::nanoTime);
  }

  VolumeCaps(long bytesPerSecond, long operationsPerSecond, int pageBytes, LongSupplier clock) {
    this.pageBytes = pageBytes;
    this.bytesPerSecond = bytesPerSecond;
    this.operationsPerSecond = operationsPerSecond;
    this.clock = clock;
    bytesDoneAtNanos = clock.getAsLong();
    operationsDoneAtNanos = bytesDoneAtNanos;
  }

  /** Takes a write to a file of that size, and returns how long it waits for reads. */
  synchronized long writeNanos(String name, long position, long bytes, long fileBytes) {
    CachedFile file = files.computeIfAbsent(name, _ -> new CachedFile());
    long end = position + bytes;
    long first = position / pageBytes;
    long last = (end - 1) / pageBytes;
    boolean keepsHead =
        position % pageBytes != 0 && first * pageBytes < fileBytes && first != file.lastPage;
    boolean keepsTail = end % pageBytes != 0 && end < fileBytes && last != file.lastPage;
    boolean isFirstDirty = first == file.lastPage && file.unsyncedBytes > 0;
    file.unsyncedBytes += (last - first + (isFirstDirty ? 0 : 1)) * pageBytes;
    file.lastPage = last;
    long waitNanos = 0;
    for (long reads = Math.min((keepsHead ? 1 : 0) + (keepsTail ? 1 : 0), last - first + 1);
        reads > 0;
        reads--) {
      pagesReadForWrites++;
      waitNanos = waitNanos(pageBytes, 0);
    }
    return waitNanos;
  }

  synchronized long pagesReadForWrites() {
    return pagesReadForWrites;
  }

  /** Takes up to so much of what the file's next sync would have to send. */
  private synchronized long takeUnsyncedBytes(String name, long mostBytes) {
    CachedFile file = files.get(name);
    if (file == null) {
      return 0;
    }
    long bytes = Math.min(mostBytes, file.unsyncedBytes);
    file.unsyncedBytes -= bytes;
    return bytes;
  }

  synchronized void deleted(String name) {
    files.remove(name);
  }

  long readNanos(long bytes) {
    return bytes < pageBytes ? 0 : waitNanos(bytes, 0);
  }

  /** Queues up to so much of what a file has waiting, and returns how long that takes. */
  long sendNanos(String name, long bytes) {
    return waitNanos(takeUnsyncedBytes(name, bytes), 0);
  }

  /** Queues what the files have waiting and their flushes, and returns how long that takes. */
  long syncNanos(List<String> names) {
    return waitNanos(
        names.stream().mapToLong(name -> takeUnsyncedBytes(name, Long.MAX_VALUE)).sum(),
        names.size());
  }

  /** Queues a transfer and some flushes, and returns how long it is until they are done. */
  private synchronized long waitNanos(long bytes, int flushes) {
    long nowNanos = clock.getAsLong();
    long operations = Math.ceilDiv(bytes, Disk.OPERATION_BYTES) + flushes;
    bytesDoneAtNanos =
        Math.max(bytesDoneAtNanos, nowNanos - BURST_NANOS) + Nanos.seconds(bytes) / bytesPerSecond;
    operationsDoneAtNanos =
        Math.max(operationsDoneAtNanos, nowNanos - BURST_NANOS)
            + Nanos.seconds(operations) / operationsPerSecond;
    return Math.max(0, Math.max(bytesDoneAtNanos, operationsDoneAtNanos) - nowNanos);
  }
}
