package dev.keelson.bench.audit;

import dev.keelson.bench.result.Workload.Sizes;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * The bytes of messages. A message names its producer, sequence number and due time, and its length
 * and the noise that fills it follow from those. So it can be sent again, or checked to the last
 * byte, without having been kept, and no two messages compress or deduplicate.
 */
public final class Payloads {
  private static final int HEADER_BYTES = 16;
  private static final int MIN_BYTES = HEADER_BYTES + Long.BYTES;
  private static final int SAMPLED_SIZES = 1 << 14;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final long seed;
  private final int[] sizes = new int[SAMPLED_SIZES];
  private final ByteBuffer scratch;

  public Payloads(long seed, Sizes distribution) {
    this.seed = seed;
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

  public int maxBytes() {
    return scratch.capacity();
  }

  /** The message, in a buffer that the next call reuses. */
  public ByteBuffer message(int stream, int producer, int sequence, long dueNanos) {
    long state = mix(mix(mix(seed + stream) + ((long) producer << 32) + sequence) + dueNanos);
    int size = sizes[(int) (state & (SAMPLED_SIZES - 1))];
    scratch.clear().putInt(producer).putInt(sequence).putLong(dueNanos);
    for (int at = HEADER_BYTES; at < size; at += Long.BYTES) {
      state += GOLDEN_RATIO;
      scratch.putLong(at, mix(state));
    }
    return scratch.limit(size).position(0);
  }

  boolean isIntact(int stream, ByteBuffer message) {
    return message.remaining() >= MIN_BYTES
        && message.equals(message(stream, producer(message), sequence(message), dueNanos(message)));
  }

  static int producer(ByteBuffer message) {
    return message.getInt(message.position());
  }

  static int sequence(ByteBuffer message) {
    return message.getInt(message.position() + 4);
  }

  public static long dueNanos(ByteBuffer message) {
    return message.getLong(message.position() + 8);
  }

  /** The finalizer of SplitMix64: each bit of the input flips about half of the output. */
  public static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
