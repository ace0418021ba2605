package dev.keelson.keys;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * What a range of a partition's offsets held when it was read: the span of its timestamps, and a
 * Bloom filter of its keys. Committed messages can only go, so it stays true of every replica.
 *
 * <p>Reads are paced by their bytes, so the filter also tells, less surely, in which of the block's
 * <i>parts</i> a key is.
 */
final class KeyBlock {
  /** One block in 5,000 is then read in vain, and one part in 20 of a block that has the key. */
  private static final int BITS_PER_KEY = 24;

  private static final int BLOCK_PROBES = 12;
  private static final int PART_PROBES = 4;

  /** A part ends with the batch that takes it to this size. */
  private static final int PART_BYTES = 12 << 10;

  /** This object, its arrays' headers, and its entry in the index. */
  private static final int OBJECT_BYTES = 176;

  /** Offsets that all lack a key, or that may have it and take so many bytes to read. */
  record Span(long fromOffset, long toOffset, int storedBytes, boolean mayHaveKey) {}

  final long fromOffset;
  private final long[] partEnds;
  private final int[] partBytes;
  private final long earliestMillis;
  private final long latestMillis;
  private final long[] bits;

  /** Collects a block's messages, a batch after another. */
  static final class Builder {
    private final LongArrayList partEnds = new LongArrayList();
    private final IntArrayList partBytes = new IntArrayList();

    /** For each message, its key's hash above the number of its part. */
    private long[] entries = new long[256];

    private int messages;
    private int part;
    private long earliestMillis = Long.MAX_VALUE;
    private long latestMillis = Long.MIN_VALUE;

    void add(int hash, long timeMillis) {
      if (messages == entries.length) {
        entries = Arrays.copyOf(entries, 2 * messages);
      }
      entries[messages++] = ((long) hash << Integer.SIZE) + part;
      earliestMillis = Math.min(earliestMillis, timeMillis);
      latestMillis = Math.max(latestMillis, timeMillis);
    }

    void endBatch(long nextOffset, int storedBytes) {
      if (part == partEnds.size()) {
        partEnds.addLong(nextOffset);
        partBytes.addInt(0);
      }
      partEnds.setLong(part, nextOffset);
      partBytes.setInt(part, partBytes.getInt(part) + storedBytes);
      part += partBytes.getInt(part) >= PART_BYTES ? 1 : 0;
    }

    int messages() {
      return messages;
    }

    /** A batch must have ended. */
    KeyBlock build(long fromOffset) {
      Arrays.sort(entries, 0, messages);
      int distinct = 0;
      for (int i = 0; i < messages; i++) {
        if (distinct == 0 || entries[i] != entries[distinct - 1]) {
          entries[distinct++] = entries[i];
        }
      }
      var block = new KeyBlock(fromOffset, this, distinct);
      for (int i = 0; i < distinct; i++) {
        int hash = (int) (entries[i] >> Integer.SIZE);
        block.set(hash, 0, BLOCK_PROBES);
        block.set(hash, firstProbeOf((int) entries[i]), PART_PROBES);
      }
      return block;
    }
  }

  private KeyBlock(long fromOffset, Builder built, int entries) {
    this.fromOffset = fromOffset;
    partEnds = built.partEnds.toLongArray();
    partBytes = built.partBytes.toIntArray();
    earliestMillis = built.earliestMillis;
    latestMillis = built.latestMillis;
    bits = new long[entries * BITS_PER_KEY / Long.SIZE + 1];
  }

  /** Keys that are chosen to collide cost their searches time, and change no answer. */
  static int hashOf(ByteBuffer key) {
    var hash = new CRC32C();
    hash.update(key.duplicate());
    return (int) hash.getValue();
  }

  long toOffset() {
    return partEnds[partEnds.length - 1];
  }

  int storedBytes() {
    return Arrays.stream(partBytes).sum();
  }

  /** The span that begins with the offset's part. That must be in this block. */
  Span spanAt(long offset, KeyQuestion question, int hash) {
    if (!question.overlaps(earliestMillis, latestMillis) || !has(hash, 0, BLOCK_PROBES)) {
      return new Span(fromOffset, toOffset(), 0, false);
    }
    int first = 0;
    while (partEnds[first] <= offset) {
      first++;
    }
    boolean mayHaveKey = has(hash, firstProbeOf(first), PART_PROBES);
    int bytes = partBytes[first];
    int last = first;
    while (last + 1 < partEnds.length
        && has(hash, firstProbeOf(last + 1), PART_PROBES) == mayHaveKey) {
      bytes += partBytes[++last];
    }
    return new Span(
        first == 0 ? fromOffset : partEnds[first - 1], partEnds[last], bytes, mayHaveKey);
  }

  private static int firstProbeOf(int part) {
    return BLOCK_PROBES + part * PART_PROBES;
  }

  private void set(int hash, int firstProbe, int probes) {
    for (int probe = firstProbe; probe < firstProbe + probes; probe++) {
      int bit = bitOf(hash, probe);
      bits[bit / Long.SIZE] |= 1L << bit;
    }
  }

  private boolean has(int hash, int firstProbe, int probes) {
    for (int probe = firstProbe; probe < firstProbe + probes; probe++) {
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
    return OBJECT_BYTES + (long) Long.BYTES * bits.length + 12L * partEnds.length;
  }
}
