package dev.keelson.quota;

import dev.keelson.loop.Nanos;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Spaces out a node's large publishes, as far as its other clients need that. A batch is one Raft
 * entry, which passes whole through a shard, the links and the write-ahead log, so other publishes
 * wait behind it at each. Those that meet one cannot be spared the wait, but they can be kept few.
 *
 * <p><i>Bystanders</i> are the connections that have sent no large publish, and the clients whose
 * small publishes other nodes forward here. While none is publishing, nothing is paced. Otherwise a
 * large publish is read only once the bystanders have had {@link #QUICK_PER_DELAYED} quick answers
 * for each that the last one delayed, within a slowest and a fastest rate. Any loop may use it.
 */
public final class LargePublishPacer {
  /** Twice what stock clients send at most, unless they are told otherwise. */
  public static final int LARGE_BYTES = 2 << 20;

  /** A publish that must wait asks again this often. */
  public static final long RECHECK_NANOS = Nanos.millis(10);

  /** Keeps the delayed publishes well below the hundredth that a 99th percentile leaves out. */
  static final int QUICK_PER_DELAYED = 200;

  /** A publish counts as delayed if it takes this much longer than is usual. */
  private static final long DELAY_NANOS = Nanos.millis(12);

  /** 80 MB/s, which leaves time to hear what one publish did before the next is let in. */
  private static final long FASTEST_NANOS_PER_BYTE = 12;

  /** 4 MB/s, so that delays with another cause cannot stop large publishes altogether. */
  private static final long SLOWEST_NANOS_PER_BYTE = 250;

  private static final long SAMPLE_GAP_NANOS = Nanos.millis(50);
  private static final long ALONE_AFTER_NANOS = Nanos.seconds(1);

  private final LongSupplier nanos;
  private final AtomicLong quickOwed = new AtomicLong();

  // Every publish reads these, and few write them, so the shards do not fight over a cache line.
  private volatile long sampledAtNanos = -ALONE_AFTER_NANOS;
  private volatile long usualNanos;
  private volatile long nextAtLatestNanos;

  private final AtomicLong nextAtEarliestNanos = new AtomicLong();

  LargePublishPacer(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** One connection's dealings with the pacer. It belongs to whoever may touch the connection. */
  public final class Client {
    private boolean isBystander = true;

    private Client() {}

    /** Whether a publish of this size may be read now. Once it may, do not ask again for it. */
    public boolean tryAdmit(long bytes) {
      if (bytes <= LARGE_BYTES) {
        return true;
      }
      isBystander = false;
      return tryAdmitLarge(bytes);
    }

    public void onAnswered(long tookNanos) {
      if (isBystander) {
        onBystanderAnswered(tookNanos);
      }
    }
  }

  public Client newClient() {
    return new Client();
  }

  /** The client is another node's, so only the size can show whether it is a bystander. */
  public void onForwardedSaved(int bytes, long tookNanos) {
    if (bytes <= LARGE_BYTES) {
      onBystanderAnswered(tookNanos);
    }
  }

  /** Whether a bystander has published in the last second. */
  public boolean hasBystanders() {
    return nanos.getAsLong() - sampledAtNanos < ALONE_AFTER_NANOS;
  }

  private boolean tryAdmitLarge(long bytes) {
    long nowNanos = nanos.getAsLong();
    long earliestNanos = nextAtEarliestNanos.get();
    long turnNanos = quickOwed.get() > 0 ? nextAtLatestNanos : earliestNanos;
    if ((nowNanos < turnNanos && hasBystanders())
        || !nextAtEarliestNanos.compareAndSet(
            earliestNanos, nowNanos + bytes * FASTEST_NANOS_PER_BYTE)) {
      return false;
    }
    quickOwed.set(0);

    nextAtLatestNanos = nowNanos + bytes * SLOWEST_NANOS_PER_BYTE;
    return true;
  }

  private void onBystanderAnswered(long tookNanos) {
    long nowNanos = nanos.getAsLong();
    if (nowNanos - sampledAtNanos >= SAMPLE_GAP_NANOS) {
      sample(nowNanos, tookNanos);
    }
    if (nowNanos < nextAtLatestNanos) {
      if (tookNanos > usualNanos + DELAY_NANOS) {
        quickOwed.addAndGet(QUICK_PER_DELAYED);
      } else if (quickOwed.get() > 0) {
        quickOwed.decrementAndGet();
      }
    }
  }

  /** A moving average, in which a delayed publish counts as barely delayed. */
  private void sample(long nowNanos, long tookNanos) {
    long before = usualNanos;
    sampledAtNanos = nowNanos;
    usualNanos = before + Math.min(tookNanos - before, DELAY_NANOS) / 8;
  }
}
