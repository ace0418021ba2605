package dev.keelson.partition.state;

import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Partitions;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The payload of a data entry: the producer's key, then a Kafka record batch, which consumers get
 * as it is. Only fixed fields of the batch's header are used here, and the two that a leader always
 * stamps lie outside its checksum.
 */
public final class Payload {
  /** Where the batch begins. */
  public static final int BATCH = 8;

  private static final int BASE_OFFSET = BATCH;
  static final int LEADER_EPOCH = BATCH + 12;
  private static final int CHECKSUM = BATCH + 17;
  private static final int ATTRIBUTES = BATCH + 21;
  private static final int LAST_OFFSET_DELTA = BATCH + 23;
  private static final int FIRST_TIMESTAMP = BATCH + 27;
  private static final int MAX_TIMESTAMP = BATCH + 35;
  private static final int PRODUCER_ID = BATCH + 43;
  private static final int PRODUCER_EPOCH = BATCH + 51;
  private static final int BASE_SEQUENCE = BATCH + 53;
  static final int COUNT = BATCH + 57;
  private static final int HEADER_BYTES = BATCH + 61;

  private static final int CODEC = 0x07;
  private static final int APPEND_TIME_ATTRIBUTE = 0x08;
  private static final int TRANSACTIONAL_ATTRIBUTE = 0x10;
  private static final int MARKER_ATTRIBUTE = 0x20;

  /** The bit by which a superseded batch's key differs from its producer ID. */
  private static final long SUPERSEDED = 2;

  private Payload() {}

  public static ByteBuffer of(long producerKey, ByteBuffer batch) {
    return of(producerKey, BatchSender.NOBODY, batch);
  }

  /** See {@link Unstamped}. */
  public static ByteBuffer of(long producerKey, BatchSender sender, ByteBuffer batch) {
    return fill(ByteBuffer.allocate(BATCH + batch.remaining()), producerKey, sender, batch);
  }

  /** As {@link #of(long, BatchSender, ByteBuffer)}, in a buffer of the right length. */
  public static ByteBuffer fill(
      ByteBuffer payload, long producerKey, BatchSender sender, ByteBuffer batch) {
    int length = batch.remaining();
    payload.putLong(0, producerKey).put(BATCH, batch, batch.position(), length);
    requireValid(payload);
    return payload.putLong(BASE_OFFSET, Unstamped.baseOffsetOf(sender));
  }

  /**
   * Whether the producer chose its own ID, and so may use a number twice. Its batches have its key
   * for a producer ID. A Kafka client's cannot, since its key is a one-way hash of that ID.
   */
  public static boolean isSelfNamed(ByteBuffer payload) {
    return producerId(payload) == (producerKey(payload) & Long.MAX_VALUE);
  }

  /** As {@link #isSelfNamed(ByteBuffer)}, for a batch that has no producer's key in front. */
  public static boolean isSelfNamed(long producerKey, ByteBuffer batch) {
    return batch.getLong(batch.position() + PRODUCER_ID - BATCH) == (producerKey & Long.MAX_VALUE);
  }

  /** A copy of a batch's header, as a self-named producer's. Its checksum is no longer right. */
  static ByteBuffer selfNamed(long producerKey, short epoch, int sequence, ByteBuffer batch) {
    return ByteBuffer.allocate(HEADER_BYTES - BATCH)
        .put(0, batch, batch.position(), HEADER_BYTES - BATCH)
        .putLong(PRODUCER_ID - BATCH, producerKey & Long.MAX_VALUE)
        .putShort(PRODUCER_EPOCH - BATCH, epoch)
        .putInt(BASE_SEQUENCE - BATCH, sequence);
  }

  /**
   * A checksum of the keys, values and headers of a batch's records, which a retry has unchanged.
   * It is 0 if they are compressed, which would be too much work for every replica. Snapshots have
   * it, so it must never change.
   */
  public static int checksumOfContent(ByteBuffer payload) {
    if ((payload.getShort(payload.position() + ATTRIBUTES) & CODEC) != 0) {
      return 0;
    }
    var checksum = new CRC32C();
    ByteBuffer cursor = payload.duplicate();
    for (int at = payload.position() + HEADER_BYTES; at < payload.limit(); ) {
      int body = afterVarints(1, payload, at);
      long zigzag = 0;
      for (int i = body - 1; i >= at; i--) {
        zigzag = zigzag << 7 | (payload.get(i) & 0x7f);
      }
      int content = afterVarints(3, payload, body); // The attributes, and two deltas.
      at = Math.clamp(body + (zigzag >>> 1), content, payload.limit());
      checksum.update(cursor.limit(at).position(content));
    }
    return (int) checksum.getValue();
  }

  private static int afterVarints(int count, ByteBuffer payload, int from) {
    int at = from;
    for (int passed = 0; passed < count && at < payload.limit(); at++) {
      passed += payload.get(at) >= 0 ? 1 : 0;
    }
    return at;
  }

  /** A copy of the payload without its records. */
  public static ByteBuffer headerOf(ByteBuffer payload) {
    return ByteBuffer.allocate(HEADER_BYTES).put(0, payload, payload.position(), HEADER_BYTES);
  }

  public static boolean hasRecords(ByteBuffer payload) {
    return payload.remaining() > HEADER_BYTES;
  }

  public static void requireValid(ByteBuffer payload) {
    if (payload.remaining() < HEADER_BYTES || records(payload) <= 0) {
      throw new IllegalArgumentException("not a record batch");
    }
  }

  /** As {@link #requireValid}, for a batch that has no producer's key in front. */
  public static void requireValidBatch(ByteBuffer batch) {
    if (batch.remaining() < HEADER_BYTES - BATCH) {
      throw new IllegalArgumentException("not a record batch");
    }
  }

  public static void stamp(ByteBuffer payload, long offset, int leaderEpoch) {
    payload.putLong(payload.position() + BASE_OFFSET, offset);
    payload.putInt(payload.position() + LEADER_EPOCH, leaderEpoch);
  }

  /** Whether the batch is for a topic whose timestamps are Kafka's LogAppendTime. */
  public static boolean wantsAppendTime(ByteBuffer payload) {
    return (payload.getShort(payload.position() + ATTRIBUTES) & APPEND_TIME_ATTRIBUTE) != 0;
  }

  /** Gives all the batch's records this time, and returns it. The checksum covers the time. */
  public static long stampTime(ByteBuffer payload, long timeMillis) {
    if (timeMillis(payload) != timeMillis) {
      payload.putLong(payload.position() + MAX_TIMESTAMP, timeMillis);
      updateChecksum(payload);
    }
    return timeMillis;
  }

  public static ByteBuffer batch(ByteBuffer payload) {
    return payload.slice(payload.position() + BATCH, payload.remaining() - BATCH);
  }

  /**
   * A coordinator has checked whose a transactional batch's producer ID is, so its key needs no
   * hash.
   */
  public static long producerKey(ByteBuffer payload) {
    if (isTransactional(payload)) {
      return isMarker(payload) ? Partitions.NO_PRODUCER : producerId(payload) ^ 1;
    }
    return payload.getLong(payload.position());
  }

  /**
   * A copy that no search for its producer's last batch finds. A self-named producer's batch still
   * says whose it is, since a retry is compared with it.
   */
  static ByteBuffer superseded(ByteBuffer payload) {
    long mark = isSelfNamed(payload) ? producerId(payload) ^ SUPERSEDED : Partitions.NO_PRODUCER;
    return copyOf(payload).putLong(0, mark);
  }

  /** Whether this is a self-named producer's batch, and {@link #superseded}. */
  public static boolean isSuperseded(ByteBuffer payload) {
    return producerKey(payload) == (producerId(payload) ^ SUPERSEDED);
  }

  /** Whether a stored batch is one with which this producer's retries are compared. */
  public static boolean isOf(long key, ByteBuffer stored) {
    return isSuperseded(stored)
        ? producerId(stored) == (key & Long.MAX_VALUE)
        : producerKey(stored) == key;
  }

  private static ByteBuffer copyOf(ByteBuffer payload) {
    return ByteBuffer.allocate(payload.remaining())
        .put(0, payload, payload.position(), payload.remaining());
  }

  /** See {@link TransactionalBatches}. A marker is transactional too. */
  public static boolean isTransactional(ByteBuffer payload) {
    return (payload.getShort(payload.position() + ATTRIBUTES) & TRANSACTIONAL_ATTRIBUTE) != 0;
  }

  public static boolean isMarker(ByteBuffer payload) {
    return (payload.getShort(payload.position() + ATTRIBUTES) & MARKER_ATTRIBUTE) != 0;
  }

  /** A copy of a committed transaction's payload that no longer depends on a marker. */
  public static ByteBuffer withoutTransaction(ByteBuffer payload) {
    ByteBuffer copy = copyOf(payload);
    copy.putLong(0, producerKey(payload));
    copy.putShort(ATTRIBUTES, (short) (copy.getShort(ATTRIBUTES) & ~TRANSACTIONAL_ATTRIBUTE));
    updateChecksum(copy);
    return copy;
  }

  static void replaceProducer(ByteBuffer payload, long producerId, short epoch, int sequence) {
    int start = payload.position();
    payload.putLong(start + PRODUCER_ID, producerId).putShort(start + PRODUCER_EPOCH, epoch);
    updateChecksum(payload.putInt(start + BASE_SEQUENCE, sequence));
  }

  private static void updateChecksum(ByteBuffer payload) {
    var sum = new CRC32C();
    sum.update(payload.slice(payload.position() + ATTRIBUTES, payload.remaining() - ATTRIBUTES));
    payload.putInt(payload.position() + CHECKSUM, (int) sum.getValue());
  }

  public static long baseOffset(ByteBuffer payload) {
    return payload.getLong(payload.position() + BASE_OFFSET);
  }

  /** Of a batch that has no producer's key in front. -1 if no leader has stamped it. */
  public static int leaderEpochOfBatch(ByteBuffer batch) {
    return batch.getInt(batch.position() + LEADER_EPOCH - BATCH);
  }

  public static long baseOffsetOfBatch(ByteBuffer batch) {
    return batch.getLong(batch.position() + BASE_OFFSET - BATCH);
  }

  public static long endOffsetOfBatch(ByteBuffer batch) {
    return baseOffsetOfBatch(batch)
        + batch.getInt(batch.position() + LAST_OFFSET_DELTA - BATCH)
        + 1;
  }

  static int batchChecksum(ByteBuffer payload) {
    return payload.getInt(payload.position() + CHECKSUM);
  }

  public static long producerId(ByteBuffer payload) {
    return payload.getLong(payload.position() + PRODUCER_ID);
  }

  /** The timestamp that the producer gave the first record, which no node changes. */
  public static long firstTimeMillis(ByteBuffer payload) {
    return payload.getLong(payload.position() + FIRST_TIMESTAMP);
  }

  public static long maxTimeMillis(ByteBuffer payload) {
    return payload.getLong(payload.position() + MAX_TIMESTAMP);
  }

  public static short producerEpoch(ByteBuffer payload) {
    return payload.getShort(payload.position() + PRODUCER_EPOCH);
  }

  public static int sequence(ByteBuffer payload) {
    return payload.getInt(payload.position() + BASE_SEQUENCE);
  }

  public static int records(ByteBuffer payload) {
    return payload.getInt(payload.position() + LAST_OFFSET_DELTA) + 1;
  }

  /** Unlike {@link #records}, this leaves out the offsets of a jump, and what was compacted. */
  public static int messages(ByteBuffer payload) {
    return payload.getInt(payload.position() + COUNT);
  }

  public static long timeMillis(ByteBuffer payload) {
    return payload.getLong(payload.position() + MAX_TIMESTAMP);
  }
}
