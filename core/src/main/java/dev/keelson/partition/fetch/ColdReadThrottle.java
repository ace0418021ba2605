package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.StoredLog.Read;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Limits consumers' reads of messages that are no longer in memory. The disk is read on another
 * thread, but the loop must still copy and send the bytes. So while there are publishes to serve,
 * these reads are small and take turns, at a rate that stays several times that of the publishes.
 *
 * <p>A read brings back a whole batch, however little it asks for, and the disk can be far quicker
 * than the loop. So only {@link #MAX_READS} are on the disk or on their way back at a time.
 */
public final class ColdReadThrottle {
  /** Two, so that the disk has the next read while the loop takes the last. */
  static final int MAX_READS = 2;

  static final int MAX_WAITING = 10_000;

  /** Starts a read of a log, which must call {@code done} later. */
  interface Source {
    void read(int maxBytes, Consumer<Read> done);
  }

  private static final long BEFORE_REFUSAL_NANOS = Nanos.millis(100);
  private static final int CHUNK_BYTES = 128 << 10;
  private static final long BASE_BYTES_PER_MILLI = 48 << 10;
  private static final int TIMES_LIVE_RATE = 4;
  private static final long BURST_BYTES = 4L * CHUNK_BYTES;
  private static final long QUIET_AFTER_NANOS = Nanos.millis(200);

  private record QueuedRead(Source source, int maxBytes, Consumer<Read> done) {}

  private final Loop loop;
  private final ArrayDeque<QueuedRead> waiting = new ArrayDeque<>();
  private int reads;
  private long allowanceBytes = BURST_BYTES;
  private long refilledAtNanos;
  private long busyUntilNanos;
  private boolean retryScheduled;

  public ColdReadThrottle(Loop loop) {
    this.loop = loop;
  }

  public void published(int bytes) {
    allowanceBytes += (long) TIMES_LIVE_RATE * bytes;
    busyUntilNanos = loop.nanos() + QUIET_AFTER_NANOS;
  }

  void read(int maxBytes, Source source, Consumer<Read> done) {
    if (waiting.size() >= MAX_WAITING) {
      loop.schedule(BEFORE_REFUSAL_NANOS, () -> done.accept(new Read.Gone()));
      return;
    }
    waiting.addLast(new QueuedRead(source, maxBytes, done));
    start();
  }

  private void start() {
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
          read -> {
            reads--;
            queued.done.accept(read);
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
