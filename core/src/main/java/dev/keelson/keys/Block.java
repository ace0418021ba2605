package dev.keelson.keys;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.collections.Hashing;

/**
 * What a range of a partition's offsets held when it was read: a Bloom filter of its keys, and the
 * span of its timestamps. Committed messages can only go, so it stays true of every replica.
 */
final class Block {
  /** One block in 10,000 is then read in vain. Ten million keys fill about as many blocks. */
  private static final int BITS_PER_KEY = 20;

  private static final int PROBES = 12;

  /** This object, its array's header, and its entry in the index. */
  private static final int OBJECT_BYTES = 144;

  final long fromOffset;
  final long toOffset;
  final int storedBytes;
  private final long earliestMillis;
  private final long latestMillis;
  private final long[] bits;

  /** Collects a block's messages. */
  static final class Builder {
    private int[] hashes = new int[256];
    private int keys;
    private long earliestMillis = Long.MAX_VALUE;
    private long latestMillis = Long.MIN_VALUE;

    void add(int hash, long timeMillis) {
      if (keys == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * keys);
      }
      hashes[keys++] = hash;
      earliestMillis = Math.min(earliestMillis, timeMillis);
      latestMillis = Math.max(latestMillis, timeMillis);
    }

    int messages() {
      return keys;
    }

    Block build(long fromOffset, long toOffset, int storedBytes) {
      Arrays.sort(hashes, 0, keys);
      int distinct = 0;
      for (int i = 0; i < keys; i++) {
        if (distinct == 0 || hashes[i] != hashes[distinct - 1]) {
          hashes[distinct++] = hashes[i];
        }
      }
      var block = new Block(fromOffset, toOffset, storedBytes, this, distinct);
      for (int i = 0; i < distinct; i++) {
        for (int probe = 0; probe < PROBES; probe++) {
          int bit = block.bitOf(hashes[i], probe);
          block.bits[bit / Long.SIZE] |= 1L << bit;
        }
      }
      return block;
    }
  }

  private Block(long fromOffset, long toOffset, int storedBytes, Builder messages, int keys) {
    this.fromOffset = fromOffset;
    this.toOffset = toOffset;
    this.storedBytes = storedBytes;
    earliestMillis = messages.earliestMillis;
    latestMillis = messages.latestMillis;
    bits = new long[keys * BITS_PER_KEY / Long.SIZE + 1];
  }

  /** Keys that are chosen to collide cost their searches time, and change no answer. */
  static int hashOf(ByteBuffer key) {
    var hash = new CRC32C();
    hash.update(key.duplicate());
    return (int) hash.getValue();
  }

  boolean mayHave(KeyQuestion question, int hash) {
    if (!question.overlaps(earliestMillis, latestMillis)) {
      return false;
    }
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bitOf(hash, probe);
      if ((bits[bit / Long.SIZE] & (1L << bit)) == 0) {
        return false;
      }
    }
    return true;
  }

  private int bitOf(int hash, int probe) {
    long mixed = Integer.toUnsignedLong(Hashing.hash(((long) hash << Integer.SIZE) + probe + 1));
    return (int) ((mixed * bits.length * Long.SIZE) >>> Integer.SIZE);
  }

  long heapBytes() {
    return OBJECT_BYTES + (long) Long.BYTES * bits.length;
  }
}
