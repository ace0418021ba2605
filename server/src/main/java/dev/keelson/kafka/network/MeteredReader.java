package dev.keelson.kafka.network;

import java.nio.ByteBuffer;
import org.agrona.collections.IntHashSet;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one request while estimating the heap that it will take, which is its <i>weight</i>, and
 * refuses a request that is too costly to decode. There are two dangers. Two bytes on the wire can
 * become a whole object. And Kafka's messages keep many lists as hash tables, which take cubic time
 * to grow if their keys are equal.
 */
final class MeteredReader extends ByteBufferAccessor {
  /** Enough to fetch from 16,000 topics at once. */
  private static final int MAX_FIELDS = 200_000;

  private static final int MAX_PRODUCE_FIELDS = 20_000;

  /** Each group that a request names is a call to its coordinator, all made in one cycle. */
  private static final int MAX_GROUPS = 5_000;

  /** The first this many keys are not checked for repeats, and this many of the rest may repeat. */
  private static final int FREE_KEYS = 400;

  /**
   * The heap that a field takes: its part of the request, of the answer, and of the work between.
   */
  private static final int FIELD_BYTES = 96;

  /** A name is an object of its own, and is usually the key of a table and part of the answer. */
  private static final int ARRAY_BYTES = 128;

  /**
   * A publish of one batch weighs less than this. The budget for unanswered publishes already
   * covers that much, so it is not charged again.
   */
  private static final int PLAIN_PUBLISH_BYTES = 2 << 10;

  private final long maxWeightBytes;
  private final int coveredBytes;
  private final boolean namesAreKeys;
  private long weightBytes;
  private int fieldsLeft;
  private int keys;
  private int repeats;
  private @Nullable IntHashSet hashes;

  MeteredReader(ApiKeys api, ByteBuffer frame, long maxWeightBytes) {
    super(frame);
    this.maxWeightBytes = maxWeightBytes;
    coveredBytes = api == ApiKeys.PRODUCE ? PLAIN_PUBLISH_BYTES : 0;
    fieldsLeft =
        switch (api) {
          case PRODUCE -> MAX_PRODUCE_FIELDS;
          case DESCRIBE_GROUPS, DELETE_GROUPS -> MAX_GROUPS;
          default -> MAX_FIELDS;
        };
    namesAreKeys =
        switch (api) {
          case PRODUCE,
              OFFSET_FOR_LEADER_EPOCH,
              DELETE_RECORDS,
              CREATE_PARTITIONS,
              JOIN_GROUP,
              OFFSET_DELETE ->
              true;
          default -> false;
        };
  }

  /**
   * The heap that the request will take until it is answered. A publish's batches are counted
   * elsewhere.
   */
  long weightBytes() {
    return Math.max(0, weightBytes - coveredBytes);
  }

  private void weigh(long bytes) {
    weightBytes += bytes;
    if (weightBytes > maxWeightBytes) {
      throw new IllegalArgumentException("the request is too large; split it, or raise --memory");
    }
  }

  private void spend() {
    if (--fieldsLeft < 0) {
      throw new IllegalArgumentException("the request has too many fields; split it");
    }
    weigh(FIELD_BYTES);
  }

  private <K> K noted(K key) {
    if (namesAreKeys && ++keys > FREE_KEYS) {
      hashes = hashes == null ? new IntHashSet() : hashes;
      if (!hashes.add(key.hashCode()) && ++repeats > FREE_KEYS) {
        throw new IllegalArgumentException("the request keeps repeating names; give each once");
      }
    }
    return key;
  }

  /** Strings are read through this too. Each byte counts twice, as it is copied on its way. */
  @Override
  public byte[] readArray(int length) {
    weigh(ARRAY_BYTES + 2L * Math.max(0, length));
    return super.readArray(length);
  }

  @Override
  public String readString(int length) {
    return noted(super.readString(length));
  }

  @Override
  public Uuid readUuid() {
    return noted(super.readUuid());
  }

  @Override
  public byte readByte() {
    spend();
    return super.readByte();
  }

  @Override
  public short readShort() {
    spend();
    return super.readShort();
  }

  @Override
  public int readInt() {
    spend();
    return super.readInt();
  }

  @Override
  public long readLong() {
    spend();
    return super.readLong();
  }

  @Override
  public int readUnsignedVarint() {
    spend();
    return super.readUnsignedVarint();
  }
}
