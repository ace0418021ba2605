package dev.keelson.partition.state;

import dev.keelson.partition.Partitions;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.record.decode.ZstdPacker;
import dev.keelson.schema.Digests;
import dev.keelson.store.RecordFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.BitSet;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.jspecify.annotations.Nullable;

/**
 * Takes records out of a {@link Payload}'s batch, as Kafka's cleaner does: the batch keeps its
 * first and last offsets, its producer, its epoch and if it can its codec, and each record that
 * stays keeps its bytes. Kafka's own {@code MemoryRecords.filterTo} holds all of a batch's records
 * as objects, which for one compressed batch can be a gigabyte. This holds none, and reads a batch
 * twice instead.
 */
public final class BatchFilter implements RecordFormat {
  public static final RecordFormat INSTANCE = new BatchFilter();

  /** A batch counts its offsets in an int. */
  private static final long MAX_GAP = 1 << 30;

  private static final int HEADER_BYTES = Payload.BATCH + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int LENGTH = Payload.BATCH + 8;
  private static final int CHECKSUM = Payload.BATCH + 17;
  private static final int CHECKED_FROM = Payload.BATCH + 21;
  private static final int ATTRIBUTES = Payload.BATCH + 21;
  private static final int CODEC_MASK = 0x07;
  private static final int MAX_TIMESTAMP = Payload.BATCH + 35;

  private interface Packer {
    OutputStream into(ByteBufferOutputStream sink) throws IOException;
  }

  private BatchFilter() {}

  @Override
  public @Nullable ByteBuffer filter(ByteBuffer payload, Filter filter) throws IOException {
    if (Payload.isMarker(payload)) {
      return filter.keepsMarker(Payload.baseOffset(payload)) ? payload : null;
    }
    var kept = new BitSet();
    long maxTimeMillis = RecordBatch.NO_TIMESTAMP;
    int count = 0;
    MessageDigest digest = Digests.sha256();
    try (var records = RecordReader.ofStored(Payload.batch(payload))) {
      for (; records.next(); count++) {
        filter.unpacked(records.recordBytes());
        if (!records.hasKey() || isKept(records, digest, filter)) {
          kept.set(count);
          maxTimeMillis = Math.max(maxTimeMillis, records.timeMillis());
        }
      }
    }
    if (kept.isEmpty()) {
      return null;
    }
    return kept.cardinality() == count ? payload : rewrite(payload, kept, maxTimeMillis);
  }

  private static boolean isKept(RecordReader record, MessageDigest digest, Filter filter)
      throws IOException {
    boolean hasValue = record.passKey(digest::update);
    var key = ByteBuffer.wrap(digest.digest());
    return filter.keeps(record.offset(), key.getLong(), key.getLong(), !hasValue);
  }

  /**
   * The producer may have compressed far harder than the codec does by default. A batch that a
   * compacted topic has accepted always fits uncompressed. The last resort is for one that was
   * stored before its topic was compacted.
   */
  private static ByteBuffer rewrite(ByteBuffer payload, BitSet kept, long maxTimeMillis)
      throws IOException {
    CompressionType codec =
        CompressionType.forId(payload.getShort(payload.position() + ATTRIBUTES) & CODEC_MASK);
    ByteBuffer result =
        pack(
            payload,
            kept,
            codec,
            sink -> Compression.of(codec).build().wrapForOutput(sink, RecordBatch.MAGIC_VALUE_V2));
    if (result == null) {
      result = pack(payload, kept, CompressionType.NONE, sink -> sink);
    }
    if (result == null) {
      result = pack(payload, kept, CompressionType.ZSTD, ZstdPacker::withLongestWindow);
    }
    if (result == null) {
      throw new IOException("a batch is too large once it has been compressed again");
    }
    result.putInt(LENGTH, result.limit() - LENGTH - Integer.BYTES);
    result.putInt(Payload.COUNT, kept.cardinality());
    result.putLong(MAX_TIMESTAMP, maxTimeMillis);
    long checksum = Crc32C.compute(result, CHECKED_FROM, result.limit() - CHECKED_FROM);
    return result.putInt(CHECKSUM, (int) checksum);
  }

  /** The payload with only the records that are kept, or null if that is too long to store. */
  private static @Nullable ByteBuffer pack(
      ByteBuffer payload, BitSet kept, CompressionType codec, Packer packer) throws IOException {
    var bytes = new ByteBufferOutputStream(payload.remaining());
    bytes.write(payload.slice(payload.position(), HEADER_BYTES));
    try (var records = RecordReader.ofStored(Payload.batch(payload));
        OutputStream out = packer.into(bytes)) {
      RecordReader.Sink whileItFits =
          (piece, from, length) -> out.write(piece, from, isStorable(bytes) ? length : 0);
      for (int i = 0; i < kept.length() && isStorable(bytes); i++) {
        boolean _ = kept.get(i) ? records.copyNext(whileItFits) : records.next();
      }
    }
    if (!isStorable(bytes)) {
      return null;
    }
    ByteBuffer result = bytes.buffer().flip();
    return result.putShort(
        ATTRIBUTES, (short) ((result.getShort(ATTRIBUTES) & ~CODEC_MASK) | codec.id));
  }

  private static boolean isStorable(ByteBufferOutputStream bytes) {
    return bytes.position() - Payload.BATCH <= Partitions.MAX_BATCH_BYTES;
  }

  @Override
  public long writer(ByteBuffer payload) {
    long key = Payload.producerKey(payload);
    return key == Partitions.NO_PRODUCER || Payload.isSuperseded(payload) ? NO_WRITER : key;
  }

  @Override
  public ByteBuffer supersede(ByteBuffer payload) {
    return Payload.superseded(payload);
  }

  @Override
  public ByteBuffer placeholder(long endOffset) {
    return gap(endOffset - 1, endOffset);
  }

  /**
   * The payload of a batch that has no records, and takes up as many of these offsets as it can.
   */
  public static ByteBuffer gap(long firstOffset, long endOffset) {
    var payload = ByteBuffer.allocate(HEADER_BYTES).putLong(Partitions.NO_PRODUCER);
    DefaultRecordBatch.writeEmptyHeader(
        payload,
        RecordBatch.MAGIC_VALUE_V2,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        firstOffset,
        Math.min(endOffset, firstOffset + MAX_GAP) - 1,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        TimestampType.CREATE_TIME,
        RecordBatch.NO_TIMESTAMP,
        /* isTransactional= */ false,
        /* isControlRecord= */ false);
    return payload.clear();
  }

  /** A recovery's jump is empty too, but a leader has appended it, and so a copy keeps it. */
  @Override
  public boolean isPlaceholder(ByteBuffer payload) {
    return Payload.messages(payload) == 0 && Payload.leaderEpochOfBatch(Payload.batch(payload)) < 0;
  }

  /** Whether the batch has a record at each of its offsets. */
  public static boolean isWhole(ByteBuffer payload) {
    return Payload.messages(payload) == Payload.records(payload);
  }

  @Override
  public long endOffset(ByteBuffer payload) {
    return Payload.baseOffset(payload) + Payload.records(payload);
  }

  @Override
  public long timeMillis(ByteBuffer payload) {
    return Payload.timeMillis(payload);
  }
}
