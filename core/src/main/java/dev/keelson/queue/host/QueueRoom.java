package dev.keelson.queue.host;

import dev.keelson.coordinator.RoomPart;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.partition.window.QueueWindow;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap for the queues that a node leads. A node follows about twice as many as it leads, so
 * each charge covers the followers' copies too. Any loop may call.
 *
 * <p>A full room refuses new queues, but for a reserve that goes to users who have few. Those that
 * exist go on with fewer jobs out at a time. Takes have a room of their own, see {@link JobLanes}.
 */
final class QueueRoom {
  /** Every queue may have this many unfinished jobs, since {@link #QUEUE_BYTES} pays for them. */
  static final int SURE_JOBS = 32;

  /** With its reserve, this bounds a partition's snapshot. */
  private static final int MAX_QUEUES_OF_PARTITION = 100;

  /** A room is this many times its reserve. */
  private static final int FULL_PER_RESERVE = 4;

  /** And this many times the queues that a user may have, and still use that reserve. */
  private static final int FULL_PER_FEW = 16;

  private static final int QUEUE_BYTES = 20 << 10;

  /** So much of a deleted stream's windows counts as a part of their replica. */
  private static final int HIDDEN_BYTES_OF_REPLICA = 2 << 10;

  /** What a window is charged, for each byte that one replica has. */
  private static final int COPIES = 4;

  /** As if each were a run of its own, which workers can bring about. */
  private static final int JOB_BYTES = 512;

  /** {@link #QUEUE_BYTES} pays for so many receipts for dead letters too. */
  private static final int SURE_RECEIPTS = 16;

  private static final int SPARE_DYING_RUNS = 10_000;
  private static final int MAX_RECEIPTS = 4_000;
  private static final int RECEIPT_BYTES = 256;
  private static final int EXPIRED_RUN_BYTES = 256;

  private final long fullBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /**
   * Jobs that are read ahead are only a cache, so they have half as much on top, and refuse
   * nothing. The reserve comes out of that half.
   */
  private final AtomicLong readAheadBytes = new AtomicLong();

  /** Receipts give way to everything else, so they do not make the room count as fuller. */
  private final AtomicLong receiptBytes = new AtomicLong();

  private final Map<String, Integer> queuesByOwner = new ConcurrentHashMap<>();
  private final RoomPart part = new RoomPart(() -> usedBytes.get() + receiptBytes.get());

  QueueRoom(long fullBytes) {
    this.fullBytes = fullBytes;
  }

  /** {@code peak} is more than 1 if jobs are read ahead. */
  SharedRoom shared(double peak) {
    return SharedRoom.ofNode(fullBytes, peak, part);
  }

  private long limitBytes() {
    return part.limitBytes(fullBytes);
  }

  static long bytesFor(QueueWindow window) {
    return QUEUE_BYTES
        + Math.max(0, window.available() + window.held() + window.dyingRuns() - SURE_JOBS)
            * JOB_BYTES
        + (long) window.expiredJobs().runCount() * EXPIRED_RUN_BYTES;
  }

  static long bytesForSpareReceipts(QueueWindow window) {
    return (long) Math.max(0, window.receipts().size() - SURE_RECEIPTS) * RECEIPT_BYTES;
  }

  /** A deleted stream's queues do nothing, so only their windows are kept. */
  static long bytesForHidden(Collection<QueueWindow> windows) {
    long bytes = windows.stream().mapToLong(QueueWindow::heapBytes).sum();
    return COPIES * Math.max(0, bytes - HIDDEN_BYTES_OF_REPLICA);
  }

  /** How many receipts a queue may keep. They give way before a new queue would be refused. */
  int maxReceipts() {
    return usedBytes.get() + receiptBytes.get() < limitBytes() / 4 * 3
        ? MAX_RECEIPTS
        : SURE_RECEIPTS;
  }

  void chargeReceipts(long bytes) {
    if (bytes != 0) {
      receiptBytes.addAndGet(bytes);
    }
  }

  void charge(long bytes) {
    if (bytes != 0) {
      usedBytes.addAndGet(bytes);
    }
  }

  long usedBytes() {
    return usedBytes.get() + readAheadBytes.get() + receiptBytes.get();
  }

  void chargeReadAhead(long bytes) {
    if (bytes != 0) {
      readAheadBytes.addAndGet(bytes);
    }
  }

  boolean mayReadAhead() {
    return readAheadBytes.get() + Math.max(0, usedBytes.get() - limitBytes()) < limitBytes() / 2;
  }

  /** So many runs of a queue's jobs may wait for their letters and use up none of its locks. */
  int spareDyingRuns() {
    return fullness() < 0.5 ? SPARE_DYING_RUNS : 0;
  }

  /** Whether the user may open a queue in a partition whose queues have these owners. */
  boolean admits(String user, List<String> owners) {
    long ownBytes = (long) queuesByOwner.getOrDefault(user, 0) * QUEUE_BYTES;
    return admits(user, owners.size(), Collections.frequency(owners, user), MAX_QUEUES_OF_PARTITION)
        && admits(user, usedBytes.get(), ownBytes, limitBytes());
  }

  private static boolean admits(String user, long used, long own, long limit) {
    return used < limit
        || (!user.isEmpty()
            && own < limit / FULL_PER_FEW
            && used < limit + limit / FULL_PER_RESERVE);
  }

  void countQueues(String owner, int more) {
    if (!owner.isEmpty()) {
      queuesByOwner.merge(owner, more, (old, _) -> old + more == 0 ? null : old + more);
    }
  }

  boolean isFull() {
    return usedBytes.get() >= limitBytes();
  }

  double fullness() {
    return (double) usedBytes.get() / (double) limitBytes();
  }
}
