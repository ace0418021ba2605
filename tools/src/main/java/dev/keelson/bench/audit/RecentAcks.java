package dev.keelson.bench.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.keelson.bench.job.Target;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A sample of one stream's latest acknowledgments, which tells its consumers what retention may not
 * have taken yet. Any thread may call it.
 */
public final class RecentAcks {
  /** So many samples span the retention. A loss within one step of expiry goes unnoticed. */
  private static final int SAMPLES = 32;

  private record Sample(long offset, long dueNanos) {}

  private final long keptNanos;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private volatile long nextSampleNanos;

  /** Null if the stream has no limit in bytes. */
  private final @Nullable NewestBytes newestBytes;

  public RecentAcks(Target target, int maxMessageBytes) {
    keptNanos = MILLISECONDS.toNanos(target.keptMillis());
    newestBytes = target.keptBytes() < 0 ? null : new NewestBytes(target, maxMessageBytes);
  }

  /** A message is about to be sent, or sent again. */
  public void sent(int messageBytes) {
    if (newestBytes != null) {
      newestBytes.sent(messageBytes);
    }
  }

  /** The lowest offset that the limit in bytes cannot have taken, or {@code Long.MAX_VALUE}. */
  long firstOffsetWithinSize() {
    return newestBytes == null ? 0 : newestBytes.firstKeptOffset();
  }

  public void add(long offset, long dueNanos) {
    if (newestBytes != null) {
      newestBytes.acknowledged(offset);
    }
    if (keptNanos > 0 && dueNanos >= nextSampleNanos && offset != AckedOffsets.OFFSET_UNKNOWN) {
      synchronized (this) {
        nextSampleNanos = dueNanos + keptNanos / SAMPLES;
        samples.add(new Sample(offset, dueNanos));
        if (samples.size() > SAMPLES) {
          samples.removeFirst();
        }
      }
    }
  }

  /** The lowest offset that is known to be too young to expire, or else {@code Long.MAX_VALUE}. */
  synchronized long firstYoungOffset(long nowNanos) {
    return samples.stream()
        .filter(sample -> isYoung(sample.dueNanos, nowNanos))
        .mapToLong(Sample::offset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A message is saved after it is due, so it is no older than this takes it to be. */
  boolean isYoung(long dueNanos, long nowNanos) {
    return Math.max(0, nowNanos - dueNanos) < keptNanos;
  }
}
