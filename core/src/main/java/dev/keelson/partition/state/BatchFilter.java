package dev.keelson.partition.state;

import dev.keelson.partition.Partitions;
import dev.keelson.store.RecordFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.BitSet;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.jspecify.annotations.Nullable;

/**
 * Takes records out of a {@link Payload}'s batch, as Kafka's cleaner does: the batch keeps its
 * first and last offsets, its producer, its epoch and its codec, and each record that stays keeps
 * its bytes. Kafka's own {@code MemoryRecords.filterTo} holds all of a batch's records as objects,
 * which for one compressed batch can be a gigabyte. This holds none, and reads a batch twice
 * instead.
 */
public final class BatchFilter implements RecordFormat {
  public static final RecordFormat INSTANCE = new BatchFilter();

  private static final int HEADER_BYTES = Payload.BATCH + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int LENGTH = Payload.BATCH + 8;
  private static final int CHECKSUM = Payload.BATCH + 17;
  private static final int CHECKED_FROM = Payload.BATCH + 21;
  private static final int MAX_TIMESTAMP = Payload.BATCH + 35;
  private static final int COUNT = Payload.BATCH + 57;

  private BatchFilter() {}

  @Override
  public @Nullable ByteBuffer filter(ByteBuffer payload, Filter filter) throws IOException {
    try {
      var batch =
          (DefaultRecordBatch)
              MemoryRecords.readableRecords(Payload.batch(payload)).batchIterator().next();
      int count = batch.countOrNull();
      var kept = new BitSet();
      long maxTimeMillis = RecordBatch.NO_TIMESTAMP;
      try (var in = new RecordInput(batch, payload)) {
        for (int i = 0; i < count; i++) {
          if (in.nextIsKept(filter)) {
            kept.set(i);
            maxTimeMillis = Math.max(maxTimeMillis, in.timeMillis);
          }
        }
      }
      if (kept.isEmpty()) {
        return null;
      }
      return kept.cardinality() == count ? payload : rewrite(batch, payload, kept, maxTimeMillis);
    } catch (RuntimeException | GeneralSecurityException malformed) {
      throw new IOException("a batch cannot be read", malformed);
    }
  }

  private static ByteBuffer rewrite(
      DefaultRecordBatch batch, ByteBuffer payload, BitSet kept, long maxTimeMillis)
      throws IOException, GeneralSecurityException {
    var bytes = new ByteBufferOutputStream(payload.remaining());
    bytes.write(payload.slice(payload.position(), HEADER_BYTES));
    Compression codec = Compression.of(batch.compressionType()).build();
    try (var in = new RecordInput(batch, payload);
        OutputStream out = codec.wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2)) {
      for (int i = 0; i < kept.length(); i++) {
        int length = in.nextLength();
        if (kept.get(i)) {
          var prefix = ByteBuffer.allocate(ByteUtils.sizeOfVarint(length));
          ByteUtils.writeVarint(length, prefix);
          out.write(prefix.array());
          in.pass(
              length,
              (piece, from, count) -> {
                out.write(piece, from, count);
                requireStorable(bytes);
              });
        } else {
          in.skip(length);
        }
      }
    }
    requireStorable(bytes);
    ByteBuffer result = bytes.buffer().flip();
    result.putInt(LENGTH, result.limit() - LENGTH - Integer.BYTES);
    result.putInt(COUNT, kept.cardinality());
    if (batch.timestampType() == TimestampType.CREATE_TIME) {
      result.putLong(MAX_TIMESTAMP, maxTimeMillis);
    }
    long checksum = Crc32C.compute(result, CHECKED_FROM, result.limit() - CHECKED_FROM);
    return result.putInt(CHECKSUM, (int) checksum);
  }

  /** The producer may have compressed far harder than the codec does by default. */
  private static void requireStorable(ByteBufferOutputStream bytes) throws IOException {
    if (bytes.position() - Payload.BATCH > Partitions.MAX_BATCH_BYTES) {
      throw new IOException("a batch is too large once it has been compressed again");
    }
  }

  @Override
  public ByteBuffer placeholder(long endOffset) {
    var payload = ByteBuffer.allocate(HEADER_BYTES).putLong(Partitions.NO_PRODUCER);
    DefaultRecordBatch.writeEmptyHeader(
        payload,
        RecordBatch.MAGIC_VALUE_V2,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        endOffset - 1,
        endOffset - 1,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        TimestampType.CREATE_TIME,
        RecordBatch.NO_TIMESTAMP,
        /* isTransactional= */ false,
        /* isControlRecord= */ false);
    return payload.clear();
  }

  @Override
  public boolean isPlaceholder(ByteBuffer payload) {
    return payload.getInt(payload.position() + COUNT) == 0;
  }

  @Override
  public long endOffset(ByteBuffer payload) {
    return Payload.baseOffset(payload) + Payload.records(payload);
  }

  @Override
  public long timeMillis(ByteBuffer payload) {
    return Payload.timeMillis(payload);
  }

  private interface PieceSink {
    void accept(byte[] bytes, int from, int length) throws IOException;
  }

  /**
   * A batch's records. They are parsed in a window, which is the batch itself unless that is
   * compressed, and then moves along as the batch is unpacked.
   */
  private static final class RecordInput implements Closeable {
    private static final int WINDOW_BYTES = 8 << 10;

    /** The most that the numbers in front of a record's key take. */
    private static final int HEAD_BYTES = 26;

    /** That of the last record that was decided on. */
    long timeMillis;

    private final long baseOffset;
    private final long baseTimeMillis;
    private final @Nullable InputStream unpacked;
    private final ByteBuffer window;
    private final MessageDigest digest;
    private final PieceSink toDigest;
    private final ByteBuffer key;
    private long windowPosition;

    /** The payload is on the heap. */
    RecordInput(DefaultRecordBatch batch, ByteBuffer payload) throws GeneralSecurityException {
      baseOffset = batch.baseOffset();
      baseTimeMillis = batch.baseTimestamp();
      digest = MessageDigest.getInstance("SHA-256");
      toDigest = digest::update;
      key = ByteBuffer.allocate(digest.getDigestLength());
      unpacked = batch.isCompressed() ? batch.recordInputStream(BufferSupplier.NO_CACHING) : null;
      window =
          unpacked == null
              ? payload.duplicate().position(payload.position() + HEADER_BYTES)
              : ByteBuffer.allocate(WINDOW_BYTES).limit(0);
    }

    int nextLength() throws IOException {
      return ByteUtils.readVarint(filled(HEAD_BYTES));
    }

    boolean nextIsKept(Filter filter) throws IOException, GeneralSecurityException {
      long end = nextLength() + position();
      window.get(); // The attributes.
      timeMillis = baseTimeMillis + ByteUtils.readVarlong(window);
      long offset = baseOffset + ByteUtils.readVarint(window);
      int keyLength = ByteUtils.readVarint(window);
      boolean isKept = true;
      if (keyLength >= 0) {
        pass(keyLength, toDigest);
        digest.digest(key.array(), 0, key.capacity());
        boolean isTombstone = nextLength() < 0;
        isKept = filter.keeps(offset, key.getLong(0), key.getLong(Long.BYTES), isTombstone);
      }
      skip(end - position());
      return isKept;
    }

    void skip(long length) throws IOException {
      pass(length, (_, _, _) -> {});
    }

    void pass(long length, PieceSink sink) throws IOException {
      for (long left = length; left != 0; ) {
        int count = (int) Math.min(left, filled(1).remaining());
        if (count <= 0) {
          throw new IOException("a record has a wrong length");
        }
        sink.accept(window.array(), window.arrayOffset() + window.position(), count);
        window.position(window.position() + count);
        left -= count;
      }
    }

    private long position() {
      return windowPosition + window.position();
    }

    /** The window, with that many bytes in it unless the batch ends sooner. */
    private ByteBuffer filled(int bytes) throws IOException {
      if (unpacked != null && window.remaining() < bytes) {
        windowPosition = position();
        int left = window.compact().position();
        int count =
            unpacked.readNBytes(window.array(), window.arrayOffset() + left, WINDOW_BYTES - left);
        window.position(0).limit(left + count);
      }
      return window;
    }

    @Override
    public void close() throws IOException {
      if (unpacked != null) {
        unpacked.close();
      }
    }
  }
}
