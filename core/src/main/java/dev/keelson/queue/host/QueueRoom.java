package dev.keelson.queue.host;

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

  /** As if each were a run of its own, which workers can bring about. */
  private static final int JOB_BYTES = 512;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  QueueRoom(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  static long bytesFor(long unfinishedJobs) {
    return QUEUE_BYTES + Math.max(0, unfinishedJobs - SURE_JOBS) * JOB_BYTES;
  }

  void charge(long bytes) {
    if (bytes != 0) {
      usedBytes.addAndGet(bytes);
    }
  }

  long usedBytes() {
    return usedBytes.get();
  }

  boolean isFull() {
    return usedBytes.get() >= limitBytes;
  }

  double fullness() {
    return (double) usedBytes.get() / (double) limitBytes;
  }
}
