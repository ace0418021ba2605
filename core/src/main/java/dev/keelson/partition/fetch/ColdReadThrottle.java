package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Limits consumers' reads of messages that are no longer in memory. The disk is read on another
 * thread, but a shard must still copy and send the bytes. So while there are publishes to serve,
 * these reads are small and take turns, at a rate that stays several times that of the publishes.
 *
 * <p>A read brings back a whole batch, however little it asks for, and the disk can be far quicker
 * than a shard. So only {@link #MAX_READS} are on the disk or on their way back at a time. It
 * belongs to the control loop.
 */
public final class ColdReadThrottle {
  /** Two, so that the disk has the next read while a shard takes the last. */
  static final int MAX_READS = 2;

  static final int MAX_WAITING = 10_000;

  /** Starts a read of a log. {@code whenTaken} must run later, once its reader has the result. */
  interface Source {
    void read(int maxBytes, Runnable whenTaken);
  }

  private static final int CHUNK_BYTES = 128 << 10;
  private static final long BASE_BYTES_PER_MILLI = 48 << 10;
  private static final int TIMES_LIVE_RATE = 4;
  private static final long BURST_BYTES = 4L * CHUNK_BYTES;
  private static final long QUIET_AFTER_NANOS = Nanos.millis(200);

  private record QueuedRead(Source source, int maxBytes) {}

  private final Loop loop;
  private final ArrayDeque<QueuedRead> waiting = new ArrayDeque<>();
  private final LongSupplier publishedBytes;
  private long publishedBytesSeen;
  private int reads;
  private long allowanceBytes = BURST_BYTES;
  private long refilledAtNanos;
  private long busyUntilNanos;
  private boolean retryScheduled;

  /** {@code publishedBytes} is all that this node has appended as a leader. */
  public ColdReadThrottle(Loop loop, LongSupplier publishedBytes) {
    this.publishedBytes = publishedBytes;
    this.loop = loop;
  }

  /** Called each tick, too. */
  public void notePublishes() {
    long bytes = publishedBytes.getAsLong() - publishedBytesSeen;
    if (bytes > 0) {
      publishedBytesSeen += bytes;
      allowanceBytes += TIMES_LIVE_RATE * bytes;
      busyUntilNanos = loop.nanos() + QUIET_AFTER_NANOS;
    }
  }

  /** False if too many reads are waiting already. */
  boolean tryRead(int maxBytes, Source source) {
    loop.requireCurrent();
    boolean hasRoom = waiting.size() < MAX_WAITING;
    if (hasRoom) {
      waiting.addLast(new QueuedRead(source, maxBytes));
      start();
    }
    return hasRoom;
  }

  private void start() {
    notePublishes();
    long elapsedMillis = Nanos.toMillis(loop.nanos()) - Nanos.toMillis(refilledAtNanos);
    allowanceBytes = Math.min(allowanceBytes + elapsedMillis * BASE_BYTES_PER_MILLI, BURST_BYTES);
    refilledAtNanos = loop.nanos();
    boolean busy = loop.nanos() < busyUntilNanos;
    while (!waiting.isEmpty() && reads < MAX_READS && (allowanceBytes > 0 || !busy)) {
      QueuedRead queued = waiting.removeFirst();
      int bytes = busy ? Math.min(queued.maxBytes, CHUNK_BYTES) : queued.maxBytes;
      allowanceBytes -= busy ? bytes : 0;
      reads++;
      queued.source.read(
          bytes,
          () -> {
            reads--;
            start();
          });
    }
    if (!waiting.isEmpty() && reads < MAX_READS && !retryScheduled) {
      retryScheduled = true;
      loop.schedule(
          Nanos.millis(1),
          () -> {
            retryScheduled = false;
            start();
          });
    }
  }
}
