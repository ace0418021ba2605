package dev.keelson.bench.audit;

import dev.keelson.bench.result.Workload.Sizes;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Messages of log-normal sizes, filled with noise, so that no two compress or deduplicate. */
final class Noise extends Payloads {
  private static final int HEADER_BYTES = 16;
  private static final int MIN_BYTES = HEADER_BYTES + Long.BYTES;
  private static final int SAMPLED_SIZES = 1 << 14;

  private final int[] sizes = new int[SAMPLED_SIZES];
  private final ByteBuffer scratch;

  Noise(long seed, Sizes distribution) {
    super(seed, MIN_BYTES);
    int maxBytes = Math.max(MIN_BYTES, distribution.maxBytes());
    double sigma = distribution.sigma();
    double mu = Math.log(distribution.meanBytes()) - sigma * sigma / 2;
    var random = new SplittableRandom(seed);
    for (int i = 0; i < sizes.length; i++) {
      long size = Math.round(Math.exp(mu + sigma * random.nextGaussian()));
      sizes[i] = Math.clamp(size, MIN_BYTES, maxBytes);
    }
    scratch = ByteBuffer.allocate(maxBytes + Long.BYTES);
  }

  @Override
  public int maxBytes() {
    return scratch.capacity();
  }

  @Override
  ByteBuffer write(int stream, long name, long dueNanos) {
    int size = sizes[(int) (nextBits() & (SAMPLED_SIZES - 1))];
    scratch.clear().putLong(name).putLong(dueNanos);
    for (int at = HEADER_BYTES; at < size; at += Long.BYTES) {
      scratch.putLong(at, nextBits());
    }
    return scratch.limit(size).position(0);
  }

  @Override
  long name(ByteBuffer message) {
    return message.getLong(message.position());
  }

  @Override
  public long dueNanos(ByteBuffer message) {
    return message.getLong(message.position() + Long.BYTES);
  }
}
