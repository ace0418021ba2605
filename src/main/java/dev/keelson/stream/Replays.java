package dev.keelson.stream;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Consumers' reads of what has left memory. The disk is read on another thread, but the loop must
 * still copy and send the bytes. So while there are publishes to serve, these reads are small and
 * take turns, at a rate that stays several times that of the publishes.
 */
final class Replays {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final long BASE_BYTES_PER_MILLI = 48 << 10;
  private static final int TIMES_LIVE_RATE = 4;
  private static final long BURST_BYTES = 4L * CHUNK_BYTES;
  private static final long QUIET_AFTER_NANOS = Nanos.millis(200);

  private record Replay(StoredLog log, long offset, int maxBytes, Consumer<Read> done) {}

  private final Loop loop;
  private final ArrayDeque<Replay> waiting = new ArrayDeque<>();
  private long allowanceBytes = BURST_BYTES;
  private long refilledAtNanos;
  private long busyUntilNanos;
  private boolean retryScheduled;

  Replays(Loop loop) {
    this.loop = loop;
  }

  void published(int bytes) {
    allowanceBytes += (long) TIMES_LIVE_RATE * bytes;
    busyUntilNanos = loop.nanos() + QUIET_AFTER_NANOS;
  }

  void read(StoredLog log, long offset, int maxBytes, Consumer<Read> done) {
    waiting.addLast(new Replay(log, offset, maxBytes, done));
    start();
  }

  private void start() {
    long elapsedMillis = Nanos.toMillis(loop.nanos()) - Nanos.toMillis(refilledAtNanos);
    allowanceBytes = Math.min(allowanceBytes + elapsedMillis * BASE_BYTES_PER_MILLI, BURST_BYTES);
    refilledAtNanos = loop.nanos();
    boolean busy = loop.nanos() < busyUntilNanos;
    while (!waiting.isEmpty() && (allowanceBytes > 0 || !busy)) {
      Replay replay = waiting.removeFirst();
      int bytes = busy ? Math.min(replay.maxBytes, CHUNK_BYTES) : replay.maxBytes;
      allowanceBytes -= busy ? bytes : 0;
      replay.log.readFromOffset(replay.offset, bytes, Priority.BACKGROUND, replay.done);
    }
    if (!waiting.isEmpty() && !retryScheduled) {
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
