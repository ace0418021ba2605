package dev.keelson.store.wal;

import dev.keelson.loop.Nanos;

/**
 * How much of the write-ahead log may be on its way to the device. On a volume that has reached its
 * cap on bytes, more would only queue there, and be acknowledged in lumps that are seconds apart.
 * So the window is what the disk takes in a short time. A disk that is slow even for a small write
 * gets a longer time, since its throughput does grow with the window.
 *
 * <p>The log's threads update it under the {@link Wal}'s lock, and any thread may read it.
 */
public final class WalWindow {
  static final long NARROWEST_BYTES = 256 << 10;
  private static final long WIDEST_BYTES = 1L << 40;
  private static final long QUEUE_NANOS = Nanos.millis(50);
  private static final int QUEUE_PER_LATENCY = 2;

  /**
   * A disk that takes this long for a small write gets the widest window, and not by slow steps.
   */
  static final long STALL_NANOS = Nanos.millis(200);

  /** On a volume at its cap, a write that is twice as large, or behind a piece, takes less. */
  private static final int STALL_FACTOR = 4;

  /** A write to such a disk may take three syncs, if it makes a file. */
  private static final int STALLED_QUEUES = 2;

  private static final long SATURATED_FOR_NANOS = Nanos.millis(500);

  /** A full window hides the disk's own latency, so a probe narrows it now and then. */
  private static final int QUEUES_BETWEEN_PROBES = 40;

  private static final long PROBE_BYTES = 64 << 10;

  /** The first ones still queue behind what was sent before the probe. */
  private static final int SYNCS_PER_PROBE = 3;

  private long latencyNanos;
  private boolean isStalling;
  private long probeDueNanos;
  private long quickestProbeNanos;
  private int probesLeft;
  private volatile boolean isProbing;
  private volatile boolean isSlow;
  private volatile long bytes = WIDEST_BYTES;
  private volatile long stallNanos;
  private volatile long sentBytes;
  private volatile long lastTookNanos;
  private volatile long saturatedUntilNanos;

  WalWindow() {}

  long bytes() {
    return bytes;
  }

  /** How long a small write takes, if the disk has stalled even for that. Otherwise 0. */
  long stallNanos() {
    return stallNanos;
  }

  boolean isProbing() {
    return isProbing;
  }

  /**
   * Where a sync of the records between these positions ends. Two syncs share the window, so that
   * the device has work while one of them is answered.
   */
  long endOfSync(WalMemory.View records, long from, long filled) {
    long share = (isProbing() ? PROBE_BYTES : bytes) / 2;
    return isSlow
        ? records.endOfRecordAt(from, filled, share)
        : records.endOfRecords(from, filled, share);
  }

  /**
   * How much was on its way to the device as the latest finished sync began. A probe counts as
   * small even if its records are large, so that no large piece of the segments is timed with it.
   */
  public long sentBytes() {
    return isProbing() ? Math.min(PROBE_BYTES, sentBytes) : sentBytes;
  }

  /** Whether the log has lately had more to write than the disk would take. */
  public boolean isSaturated(long nowNanos) {
    return nowNanos < saturatedUntilNanos;
  }

  /** Records have waited this long for a place in the window. */
  void onWaited(long waitedNanos, long nowNanos) {
    if (waitedNanos >= QUEUE_NANOS) {
      saturatedUntilNanos = nowNanos + Math.max(SATURATED_FOR_NANOS, 2 * lastTookNanos);
    }
  }

  /** {@code sent} includes what earlier syncs had yet to finish as this one began. */
  void onSynced(long sent, boolean wasProbe, long tookNanos, long nowNanos) {
    long sentBefore = sentBytes;
    long tookBeforeNanos = lastTookNanos;
    sentBytes = sent;
    lastTookNanos = tookNanos;
    if (isProbing()) {
      if (wasProbe) {
        quickestProbeNanos = Math.min(quickestProbeNanos, tookNanos);
        latencyNanos = quickestProbeNanos;
        isSlow = latencyNanos > QUEUE_NANOS;
        isStalling = latencyNanos > STALL_NANOS && sent <= NARROWEST_BYTES;
        stallNanos = 0;
        probeDueNanos = nowNanos + QUEUES_BETWEEN_PROBES * queueNanos();
        isProbing = --probesLeft > 0;
      }
      return;
    }
    // Either the write is small, or it is hardly larger than one that was far quicker.
    boolean isStall =
        tookNanos > Math.max(STALL_NANOS, STALL_FACTOR * tookBeforeNanos)
            && latencyNanos < STALL_NANOS
            && sent <= 2 * sentBefore;
    if (!isSaturated(nowNanos) && (sent <= NARROWEST_BYTES || isStall)) {
      latencyNanos = tookNanos;
      isStalling = true;
      probeDueNanos =
          tookNanos > STALL_NANOS
              ? nowNanos + QUEUES_BETWEEN_PROBES / 2 * tookNanos
              : probeDueNanos;
    }
    latencyNanos = Math.min(latencyNanos, tookNanos);
    isSlow = latencyNanos > QUEUE_NANOS;
    double queues = (double) Math.max(1, tookNanos) / (double) queueNanos();
    // A large write that takes far longer still shows that it is the bytes which take the time.
    isStalling &=
        latencyNanos > STALL_NANOS && (queues < STALLED_QUEUES || sent <= NARROWEST_BYTES);
    // On a slow disk a window takes long to grow back, so only a queue narrows it.
    long leastBytes = isSlow && queues < 1 ? bytes : NARROWEST_BYTES;
    bytes =
        isStalling && queues < STALLED_QUEUES
            ? WIDEST_BYTES
            : Math.max(leastBytes, (long) ((double) sent / queues));
    stallNanos = isStalling ? latencyNanos : 0;
    boolean mayHaveSlowed = tookNanos > STALL_NANOS && queues > STALLED_QUEUES;
    if (isSaturated(nowNanos)
        && (nowNanos >= probeDueNanos || mayHaveSlowed)
        && bytes < WIDEST_BYTES) {
      quickestProbeNanos = Long.MAX_VALUE;
      probesLeft = SYNCS_PER_PROBE;
      isProbing = true;
    }
  }

  private long queueNanos() {
    return Math.max(QUEUE_NANOS, QUEUE_PER_LATENCY * latencyNanos);
  }
}
