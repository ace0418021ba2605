package dev.keelson.record;

import dev.keelson.record.decode.ZstdPacker;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.LongSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What a topic's settings ask of each batch that is published to it.
 *
 * @param requiresKeys whether each record must have a key, as in a compacted topic
 * @param usesAppendTime whether the leader's clock replaces the producer's timestamps
 * @param maxBeforeMillis how far a producer's timestamp may be behind this node's clock
 * @param maxAfterMillis how far it may be ahead
 * @param maxRecordBytes the longest record, once unpacked
 * @param codec how batches are stored, or null for as they come
 */
public record RecordRules(
    boolean requiresKeys,
    boolean usesAppendTime,
    long maxBeforeMillis,
    long maxAfterMillis,
    int maxRecordBytes,
    @Nullable Codec codec) {

  /**
   * The longest batch that can be stored. Compaction writes batches again, and may not compress as
   * well as their producer did. Within this limit it can always store one uncompressed.
   */
  private static final int MAX_COMPACTED_BATCH_BYTES = 8 << 20;

  /** {@code level} is ignored by a codec that has no levels. */
  public record Codec(CompressionType type, int level) {
    public static final Codec NONE = new Codec(CompressionType.NONE, 0);

    static Codec usual(CompressionType type) {
      boolean hasLevels = type != CompressionType.NONE && type != CompressionType.SNAPPY;
      return new Codec(type, hasLevels ? type.defaultLevel() : 0);
    }

    OutputStream compressInto(ByteBufferOutputStream sink) throws IOException {
      byte magic = RecordBatch.MAGIC_VALUE_V2;
      return switch (type) {
        case NONE, SNAPPY -> Compression.of(type).build().wrapForOutput(sink, magic);
        case GZIP -> Compression.gzip().level(level).build().wrapForOutput(sink, magic);
        case LZ4 -> Compression.lz4().level(level).build().wrapForOutput(sink, magic);
        case ZSTD -> ZstdPacker.atLevel(level, sink);
      };
    }
  }

  /** The codec into which the batch must be converted, or null if it is stored as it is. */
  public @Nullable Codec conversionOf(DefaultRecordBatch batch) {
    return codec == null || codec.type() == batch.compressionType() ? null : codec;
  }

  /**
   * Checks a batch's records, and if they may be stored, sets the time in its header.
   *
   * @param isMirrored the records may be from before their topic was compacted, and so lack keys
   */
  public @Nullable Refusal admit(
      DefaultRecordBatch batch,
      RecordScan.Sound records,
      boolean isMirrored,
      LongSupplier wallMillis) {
    if (requiresKeys && records.keylessIndex() >= 0 && !isMirrored) {
      return new Refusal(
          Errors.INVALID_RECORD,
          "A compacted topic cannot accept a message without a key.",
          records.keylessIndex());
    }
    if (requiresKeys && records.unpackedBytes() > MAX_COMPACTED_BATCH_BYTES) {
      return new Refusal(
          Errors.MESSAGE_TOO_LARGE, "In a compacted topic, a batch may unpack to 8 MiB at most.");
    }
    if (records.maxRecordBytes() > maxRecordBytes) {
      return new Refusal(
          Errors.INVALID_RECORD,
          "A record has %d bytes, and the topic's max.decompressed.message.bytes is %d."
              .formatted(records.maxRecordBytes(), maxRecordBytes),
          records.longestIndex());
    }
    if (usesAppendTime) {
      // This marks the batch for the leader, which puts in its own time as it appends.
      batch.setMaxTimestamp(TimestampType.LOG_APPEND_TIME, wallMillis.getAsLong());
      return null;
    }
    // The search by time trusts this field, and some clients leave it unset.
    batch.setMaxTimestamp(TimestampType.CREATE_TIME, records.maxTimeMillis());
    return maxBeforeMillis == Long.MAX_VALUE && maxAfterMillis == Long.MAX_VALUE
        ? null
        : checkTimes(records, wallMillis.getAsLong());
  }

  private @Nullable Refusal checkTimes(RecordScan.Sound records, long nowMillis) {
    if (records.minTimeMillis() < nowMillis - maxBeforeMillis) {
      return outOfRange(records.earliestIndex(), records.minTimeMillis(), "before", nowMillis);
    }
    return records.maxTimeMillis() > nowMillis
            && records.maxTimeMillis() - nowMillis > maxAfterMillis
        ? outOfRange(records.latestIndex(), records.maxTimeMillis(), "after", nowMillis)
        : null;
  }

  private static Refusal outOfRange(int recordIndex, long timeMillis, String side, long nowMillis) {
    return new Refusal(
        Errors.INVALID_TIMESTAMP,
        "The timestamp %d is further from the time now, %d, than the topic's message.timestamp.%s.max.ms allows."
            .formatted(timeMillis, nowMillis, side),
        recordIndex);
  }
}
