package dev.keelson.queue.host;

import dev.keelson.coordinator.RoomPart;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.partition.window.QueueWindow;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap for the queues that a node leads. A node follows about twice as many as it leads, so
 * each charge covers the followers' copies too. Any loop may call.
 *
 * <p>A full room refuses new queues. Those that exist go on with fewer jobs out at a time. Takes
 * have a room of their own, see {@link JobLanes}.
 */
final class QueueRoom {
  /** Every queue may have this many unfinished jobs, since {@link #QUEUE_BYTES} pays for them. */
  static final int SURE_JOBS = 32;

  /** This bounds a partition's snapshot. */
  static final int MAX_QUEUES_OF_PARTITION = 100;

  private static final int QUEUE_BYTES = 20 << 10;
  private static final int IDLE_QUEUE_BYTES = 2 << 10;

  /** As if each were a run of its own, which workers can bring about. */
  private static final int JOB_BYTES = 512;

  /** {@link #QUEUE_BYTES} pays for so many receipts for dead letters too. */
  private static final int SURE_RECEIPTS = 16;

  private static final int SPARE_DYING_JOBS = 10_000;
  private static final int MAX_RECEIPTS = 4_000;
  private static final int RECEIPT_BYTES = 256;
  private static final int EXPIRED_RUN_BYTES = 256;

  private final long fullBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /**
   * Jobs that are read ahead are only a cache, so they have half as much on top, and refuse
   * nothing.
   */
  private final AtomicLong readAheadBytes = new AtomicLong();

  /** Receipts give way to everything else, so they do not make the room count as fuller. */
  private final AtomicLong receiptBytes = new AtomicLong();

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
        + Math.max(0, window.unfinished() - SURE_JOBS) * JOB_BYTES
        + (long) window.expiredJobs().runCount() * EXPIRED_RUN_BYTES;
  }

  static long bytesForSpareReceipts(QueueWindow window) {
    return (long) Math.max(0, window.receipts().size() - SURE_RECEIPTS) * RECEIPT_BYTES;
  }

  /** A deleted stream's queue gets no more jobs, so it needs only what it has. */
  static long bytesForHidden(QueueWindow window) {
    return IDLE_QUEUE_BYTES
        + window.unfinished() * JOB_BYTES
        + (long) window.expiredJobs().runCount() * EXPIRED_RUN_BYTES
        + (long) Math.min(window.receipts().size(), SURE_RECEIPTS) * RECEIPT_BYTES;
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
    return readAheadBytes.get() < limitBytes() / 2;
  }

  /** So many of a queue's jobs may wait for their letters and use up none of its locks. */
  int spareDyingJobs() {
    return fullness() < 0.5 ? SPARE_DYING_JOBS : 0;
  }

  boolean isFull() {
    return usedBytes.get() >= limitBytes();
  }

  double fullness() {
    return (double) usedBytes.get() / (double) limitBytes();
  }
}
