package dev.keelson.partition.produce;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the self-named producers that a shard has found in its partitions' logs. It
 * takes 1 MB once it is used, and with 800,000 keys errs for one key in a hundred.
 */
final class KeyFilter {
  private static final int BITS = 8 << 20;
  private static final int HASHES = 5;

  private final BitSet bits = new BitSet(0);

  void add(long partitionId, long key) {
    bitsOf(partitionId, key).forEach(bits::set);
  }

  boolean mayHave(long partitionId, long key) {
    return bitsOf(partitionId, key).allMatch(bits::get);
  }

  private static IntStream bitsOf(long partitionId, long key) {
    return new SplittableRandom(key ^ Long.reverse(partitionId)).ints(HASHES, 0, BITS);
  }
}
