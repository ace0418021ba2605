package dev.keelson.partition.state;

import dev.keelson.partition.ProducerIds;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;

/**
 * What a partition's state needs of its newest batches, until they have committed and their
 * producers have been recorded. Batches are numbered as they are added. Each is one row of a ring,
 * so it makes no object.
 */
final class RecentBatches {
  private static final int INDEX = 0;
  private static final int OFFSET = 1;
  private static final int KEY = 2;
  private static final int RECORDS_AND_BYTES = 3;
  private static final int CHECKSUMS = 4;
  private static final int NUMBERING = 5;
  private static final int COLUMNS = 6;

  private static final long SELF_NAMED = 1 << 16;
  private static final int PERIOD_SHIFT = 17;
  private static final long[] NONE = {};

  private long[] rows = NONE;
  private int capacity;
  private long first;
  private long firstUncommitted;
  private long end;
  private long committedAtMillis;

  long first() {
    return first;
  }

  long firstUncommitted() {
    return firstUncommitted;
  }

  /** When the last committed batch did so, by the store's clock. */
  long committedAtMillis() {
    return committedAtMillis;
  }

  /** Counts the first uncommitted batch as committed, and returns its number. */
  long commitNext(long serviceMillis) {
    committedAtMillis = serviceMillis;
    return firstUncommitted++;
  }

  /** The number after the last batch. */
  long end() {
    return end;
  }

  void add(Entry entry, long offset) {
    if (end - first == capacity) {
      grow();
    }
    ByteBuffer payload = entry.payload();
    boolean isSelfNamed = Payload.isSelfNamed(payload);
    int at = at(end++);
    rows[at + INDEX] = entry.index();
    rows[at + OFFSET] = offset;
    rows[at + KEY] = Payload.producerKey(payload);
    rows[at + RECORDS_AND_BYTES] = pair(entry.records(), payload.remaining());
    rows[at + CHECKSUMS] = pair(Payload.batchChecksum(payload), ProducerStates.checksumOf(payload));
    rows[at + NUMBERING] =
        pair(
                Payload.sequence(payload) & ProducerStates.SEQUENCE_MASK,
                Short.toUnsignedInt(Payload.producerEpoch(payload)))
            | (isSelfNamed
                ? SELF_NAMED
                : (long) ProducerIds.periodOf(Payload.producerId(payload)) << PERIOD_SHIFT);
  }

  private void grow() {
    int larger = Math.max(1, 2 * capacity);
    long[] grown = new long[COLUMNS * larger];
    for (long batch = first; batch < end; batch++) {
      System.arraycopy(rows, at(batch), grown, COLUMNS * ((int) batch & (larger - 1)), COLUMNS);
    }
    rows = grown;
    capacity = larger;
  }

  void dropCommitted() {
    first = firstUncommitted;
  }

  void dropFrom(long batch) {
    end = batch;
  }

  /** Gives the ring's memory back, if it is empty. */
  void shrink() {
    if (first == end) {
      rows = NONE;
      capacity = 0;
    }
  }

  long index(long batch) {
    return rows[at(batch) + INDEX];
  }

  long offset(long batch) {
    return rows[at(batch) + OFFSET];
  }

  long key(long batch) {
    return rows[at(batch) + KEY];
  }

  int records(long batch) {
    return (int) (rows[at(batch) + RECORDS_AND_BYTES] >> 32);
  }

  int bytes(long batch) {
    return (int) rows[at(batch) + RECORDS_AND_BYTES];
  }

  /** What the batch adds to the {@link LogDigest}. */
  long digest(long batch) {
    return LogDigest.of(index(batch), (int) (rows[at(batch) + CHECKSUMS] >> 32));
  }

  /** See {@link ProducerStates#checksumOf}. */
  int checksumOfContent(long batch) {
    return (int) rows[at(batch) + CHECKSUMS];
  }

  int sequence(long batch) {
    return (int) (rows[at(batch) + NUMBERING] >> 32);
  }

  short epoch(long batch) {
    return (short) rows[at(batch) + NUMBERING];
  }

  /** See {@link ProducerIds#periodOf}. */
  int period(long batch) {
    return (int) rows[at(batch) + NUMBERING] >>> PERIOD_SHIFT;
  }

  boolean isSelfNamed(long batch) {
    return (rows[at(batch) + NUMBERING] & SELF_NAMED) != 0;
  }

  private int at(long batch) {
    return COLUMNS * ((int) batch & (capacity - 1));
  }

  private static long pair(int high, int low) {
    return (long) high << 32 | Integer.toUnsignedLong(low);
  }
}
