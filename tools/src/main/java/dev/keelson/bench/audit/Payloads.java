package dev.keelson.bench.audit;

import dev.keelson.bench.result.Workload.Sizes;
import java.nio.ByteBuffer;

/**
 * The bytes of messages. A message names its producer, sequence number and due time, and all its
 * other bytes follow from those. So it can be sent again, or checked to the last byte, without
 * having been kept.
 */
public abstract sealed class Payloads permits Noise, JsonEvents {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final long seed;
  private final int minBytes;
  private long state;

  Payloads(long seed, int minBytes) {
    this.seed = seed;
    this.minBytes = minBytes;
  }

  public static Payloads of(long seed, Sizes sizes) {
    return sizes.jsonEvents() ? new JsonEvents(seed) : new Noise(seed, sizes);
  }

  public abstract int maxBytes();

  /** The message, in a buffer that the next call reuses. */
  public final ByteBuffer message(int stream, int producer, int sequence, long dueNanos) {
    long name = ((long) producer << 32) + sequence;
    state = mix(mix(mix(seed + stream) + name) + dueNanos);
    return write(stream, name, dueNanos);
  }

  /**
   * @param name the producer in the high half, and the sequence number in the low half
   */
  abstract ByteBuffer write(int stream, long name, long dueNanos);

  abstract long name(ByteBuffer message);

  public abstract long dueNanos(ByteBuffer message);

  /** The next random bits of the message that is being written. */
  final long nextBits() {
    state += GOLDEN_RATIO;
    return mix(state);
  }

  final boolean isIntact(int stream, ByteBuffer message) {
    return message.remaining() >= minBytes
        && message.equals(message(stream, producer(message), sequence(message), dueNanos(message)));
  }

  final int producer(ByteBuffer message) {
    return (int) (name(message) >>> 32);
  }

  final int sequence(ByteBuffer message) {
    return (int) name(message);
  }

  /** The finalizer of SplitMix64: each bit of the input flips about half of the output. */
  public static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
