package dev.keelson.partition.state;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A Bloom filter of the self-named producers that a partition has dropped from memory. It is in the
 * partition's snapshots, so a leader need not read the log to see that a device is new.
 *
 * <p>Its size follows the number of producers in memory. A filter that is too full only causes
 * needless searches.
 */
final class DroppedDevices {
  private static final int BITS_PER_PRODUCER = 32;
  private static final int MIN_WORDS = 8;
  private static final int MAX_WORDS = (256 << 10) / Long.BYTES;
  private static final int HASHES = 4;

  private long fromOffset;
  private long endOffset;
  private long[] words = new long[MIN_WORDS];

  /** It may lack the devices that have no message from {@code fromOffset} on. */
  DroppedDevices(long fromOffset) {
    this.fromOffset = fromOffset;
  }

  long endOffset() {
    return endOffset;
  }

  /** Adds a device whose messages end at the offset. */
  void add(long key, long offset) {
    endOffset = Math.max(endOffset, offset);
    bitsOf(key).forEach(bit -> words[bit / Long.SIZE] |= 1L << bit);
  }

  /** Says that a device was left out, whose messages end at this offset. */
  void leaveOutBelow(long offset) {
    fromOffset = Math.max(fromOffset, offset);
  }

  /** Whether the device may have been dropped with a message from {@code startOffset} on. */
  boolean mayHave(long key, long startOffset) {
    return startOffset < fromOffset
        || bitsOf(key).allMatch(bit -> (words[bit / Long.SIZE] & (1L << bit)) != 0);
  }

  /** The sizes are powers of two, so to fold the bits, or to repeat them, keeps every key. */
  void sizeFor(int producers) {
    int size =
        Math.clamp(
            Integer.highestOneBit(producers * BITS_PER_PRODUCER / Long.SIZE), MIN_WORDS, MAX_WORDS);
    if (size != words.length) {
      long[] resized = new long[size];
      for (int i = 0; i < Math.max(size, words.length); i++) {
        resized[i % size] |= words[i % words.length];
      }
      words = resized;
    }
  }

  private IntStream bitsOf(long key) {
    int mask = words.length * Long.SIZE - 1;
    return LongStream.iterate(key, bits -> (bits ^ (bits >>> 32)) * 0x9e3779b97f4a7c15L + 1)
        .skip(2)
        .limit(HASHES)
        .mapToInt(bits -> (int) (bits >>> 32) & mask);
  }

  void write(Encoder out) {
    var bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.asLongBuffer().put(words);
    out.number(fromOffset).number(endOffset).bytes(bytes).end();
  }

  static DroppedDevices read(Decoder in) {
    var filter = new DroppedDevices(in.number());
    filter.endOffset = in.number();
    ByteBuffer bytes = in.bytes();
    filter.words = new long[bytes.remaining() / Long.BYTES];
    Decoder.require(
        Integer.bitCount(filter.words.length) == 1, "a filter's size is no power of two");
    bytes.asLongBuffer().get(filter.words);
    return in.end(filter);
  }
}
