package dev.keelson.record;

import static dev.keelson.partition.Partitions.MAX_UNPACKED_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * One pass over a batch's records, which keeps none of them, and stops at a limit of work. A unit
 * of work is one byte unpacked. Any thread may run it.
 */
public final class RecordScan extends InputStream {

  /** Parsing a byte of a record's framing costs about this many times as much as unpacking one. */
  private static final int WORK_PER_PARSED_BYTE = 16;

  private static final long XERIAL_MAGIC = 0x82534E4150505900L;
  private static final int XERIAL_HEADER_BYTES = 16;
  private static final int MAX_SNAPPY_RATIO = 32;

  /** A block is unpacked whole, on the heap. Some clients make each batch one block. */
  private static final int MAX_SNAPPY_BLOCK_BYTES = 8 << 20;

  /** The most that RFC 8878 asks a decoder to support, and what levels up to 19 use at most. */
  private static final int MAX_ZSTD_WINDOW_BYTES = 8 << 20;

  /** The first record, from {@code fromIndex} on, that is not before {@code timeMillis}. */
  public record Sought(long timeMillis, long fromIndex) {
    public static final Sought NOTHING = new Sought(0, Long.MAX_VALUE);
  }

  /** What a scan found. */
  public sealed interface Result {}

  /**
   * The records are well formed, and numbered in order. There are only as many gaps as the header
   * admits, which for a batch that is published is none.
   *
   * @param minTimeMillis leaves out records that have no timestamp
   * @param maxRecordBytes the length of the longest record, unpacked
   * @param foundIndex the offset delta of the record sought, or -1
   */
  public record Sound(
      long minTimeMillis,
      long maxTimeMillis,
      int maxRecordBytes,
      boolean allHaveKeys,
      int foundIndex,
      long foundTimeMillis)
      implements Result {}

  public record Unsound(Refusal refusal) implements Result {}

  private final ByteBuffer bytes;
  private final DefaultRecordBatch batch;
  private final boolean compressed;
  private final long maxWork;
  private InputStream records = InputStream.nullInputStream();
  private long maxUnpackedBytes = MAX_UNPACKED_BYTES;
  private long position;
  private long work;

  RecordScan(ByteBuffer bytes, DefaultRecordBatch batch, long maxWork) {
    this.bytes = bytes;
    this.batch = batch;
    this.compressed = batch.compressionType() != CompressionType.NONE;
    this.maxWork = maxWork;
  }

  /** Scans a whole batch on the calling thread, which must not be the loop. */
  public static Result of(ByteBuffer bytes) {
    return new RecordScan(bytes, RecordBatches.view(bytes), Long.MAX_VALUE)
        .run(Sought.NOTHING, BufferSupplier.NO_CACHING);
  }

  long work() {
    return work;
  }

  /** Whether the scan stopped at its limit of work, in which case its result means nothing. */
  boolean ranOutOfWork() {
    return work > maxWork;
  }

  Result run(Sought sought, BufferSupplier buffers) {
    try (InputStream opened = open(buffers)) {
      records = opened;
      return walk(sought);
    } catch (IOException | RuntimeException e) {
      return new Unsound(
          position > maxUnpackedBytes
              ? new Refusal(
                  Errors.MESSAGE_TOO_LARGE,
                  "A batch may unpack to 64 MiB at most, or to 8 MiB with a Zstandard level above 19.")
              : new Refusal(Errors.INVALID_RECORD, "The records are malformed: " + e.getMessage()));
    }
  }

  private Sound walk(Sought sought) throws IOException {
    Long appendMillis = RecordBatches.appendMillis(batch);
    long minTimeMillis = Long.MAX_VALUE;
    long maxTimeMillis = Long.MIN_VALUE;
    int maxRecordBytes = 0;
    boolean allHaveKeys = true;
    int foundIndex = -1;
    long foundTimeMillis = -1;
    int count = batch.countOrNull();
    long removed = batch.lastOffset() - batch.baseOffset() + 1 - count;
    long index = -1;
    for (int read = 0; read < count; read++) {
      long start = position;
      Record record =
          DefaultRecord.readPartiallyFrom(
              this, 0, batch.baseTimestamp(), -1, appendMillis, Integer.MAX_VALUE);
      if (record.offset() <= index || record.offset() > read + removed) {
        throw new IOException("record " + read + " has the offset delta " + record.offset());
      }
      index = record.offset();
      allHaveKeys &= record.hasKey();
      if (record.sizeInBytes() != position - start
          || record.keySize() < -1
          || record.valueSize() < -1) {
        throw new IOException("record " + index + " has a wrong length");
      }
      if (record.timestamp() != RecordBatch.NO_TIMESTAMP) {
        minTimeMillis = Math.min(minTimeMillis, record.timestamp());
      }
      maxTimeMillis = Math.max(maxTimeMillis, record.timestamp());
      maxRecordBytes = Math.max(maxRecordBytes, record.sizeInBytes());
      if (foundIndex < 0
          && index >= sought.fromIndex()
          && record.timestamp() >= sought.timeMillis()) {
        foundIndex = (int) index;
        foundTimeMillis = record.timestamp();
      }
    }
    if (records.read() >= 0) {
      throw new IOException("there is more after the last record");
    }
    return new Sound(
        minTimeMillis, maxTimeMillis, maxRecordBytes, allHaveKeys, foundIndex, foundTimeMillis);
  }

  private InputStream open(BufferSupplier buffers) throws IOException {
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    ByteBuffer body = bytes.slice(bytes.position() + headerBytes, bytes.remaining() - headerBytes);
    if (batch.compressionType() == CompressionType.SNAPPY) {
      checkSnappyBlocks(body);
    } else if (batch.compressionType() == CompressionType.ZSTD
        && ZstdFrames.largestWindowBytes(body) > MAX_ZSTD_WINDOW_BYTES) {
      // Only the part of a window that has been written to takes memory.
      maxUnpackedBytes = MAX_ZSTD_WINDOW_BYTES;
    }
    return compressed ? batch.recordInputStream(buffers) : new Plain(body);
  }

  /** Snappy allocates whatever length a block claims, before it reads the block. */
  private static void checkSnappyBlocks(ByteBuffer body) throws IOException {
    if (body.remaining() < XERIAL_HEADER_BYTES || body.getLong(0) != XERIAL_MAGIC) {
      checkSnappyBlock(body);
      return;
    }
    for (int at = XERIAL_HEADER_BYTES; at < body.limit(); at += Integer.BYTES + body.getInt(at)) {
      checkSnappyBlock(body.slice(at + Integer.BYTES, body.getInt(at)));
    }
  }

  private static void checkSnappyBlock(ByteBuffer block) throws IOException {
    long mostBytes = Math.min(MAX_SNAPPY_BLOCK_BYTES, (long) block.remaining() * MAX_SNAPPY_RATIO);
    int claimedBytes = ByteUtils.readUnsignedVarint(block);
    if (claimedBytes <= 0 || claimedBytes > mostBytes) {
      throw new IOException(
          "a snappy block claims to unpack to "
              + claimedBytes
              + " bytes, and "
              + mostBytes
              + " is the most");
    }
  }

  @Override
  public int read() throws IOException {
    advance(1, WORK_PER_PARSED_BYTE);
    int next = records.read();
    if (next < 0) {
      throw new EOFException("the last record is cut short");
    }
    return next;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    advance(length, length);
    return records.readNBytes(into, offset, length);
  }

  @Override
  public long skip(long length) throws IOException {
    advance(length, compressed ? length : 0);
    records.skipNBytes(length);
    return length;
  }

  private void advance(long length, long cost) throws IOException {
    position += length;
    work += cost;
    if (position > maxUnpackedBytes || ranOutOfWork()) {
      throw new IOException("the batch is too long");
    }
  }

  /** Skips without copying. */
  private static final class Plain extends InputStream {
    private final ByteBuffer body;

    Plain(ByteBuffer body) {
      this.body = body;
    }

    @Override
    public int read() {
      return body.hasRemaining() ? Byte.toUnsignedInt(body.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      return new ByteBufferInputStream(body).read(into, offset, length);
    }

    @Override
    public long skip(long length) {
      int skipped = (int) Math.min(length, body.remaining());
      body.position(body.position() + skipped);
      return skipped;
    }
  }
}
