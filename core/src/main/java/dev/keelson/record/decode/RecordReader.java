package dev.keelson.record.decode;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.schema.Digests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one batch in order, within {@link DecodeLimits}. After {@link #next}, a
 * caller may ask for the record's fields once. Whatever is wrong with the records is an {@code
 * IOException}, after which the reader can only be closed.
 */
public final class RecordReader implements AutoCloseable {
  /** Parsing a record or a header costs about as much as unpacking this many bytes. */
  private static final int WORK_PER_RECORD = 96;

  private static final int WORK_PER_HEADER = 32;

  private static final int MAX_VARINT_BYTES = 5;
  private static final int MAX_VARLONG_BYTES = 10;
  private static final int MAX_COPIED_BYTES = 16 << 10;

  /** A header can take two bytes stored, and a hundred as an object. */
  private static final int MAX_HEADERS_HELD = 10_000;

  /** Begins the names of the headers that a node adds, which are no part of a record's content. */
  public static final String STAMP_PREFIX = "keelson-";

  /** A stamp too, which a message has only while its MQTT client subscribes with No Local. */
  public static final String MQTT_SESSION_HEADER = "mqtt.session";

  /** Gives a record's sequence number, in decimal, where its batch's numbers have gaps. */
  public static final String SEQUENCE_HEADER = STAMP_PREFIX + "sequence";

  /** A record's fields, which stay valid for as long as the batch's bytes do. */
  public record Fields(
      @Nullable ByteBuffer key, @Nullable ByteBuffer value, List<Header> headers) {}

  public record Header(ByteBuffer name, @Nullable ByteBuffer value) {}

  /** Takes bytes a piece at a time. */
  public interface Sink {
    void accept(byte[] bytes, int from, int length) throws IOException;
  }

  private final DefaultRecordBatch batch;
  private final long baseTimeMillis;
  private final boolean hasAppendTime;
  private final int lastOffsetDelta;
  private final DecodeLimits limits;
  private final @Nullable Unpacker unpacker;

  /** The records if they are not compressed, and otherwise those that were last unpacked. */
  private ByteBuffer piece;

  /** The position of the piece's index 0 among all the records' bytes. */
  private long pieceStart;

  private int recordsLeft;
  private long recordEnd;
  private int recordBytes;
  private int offsetDelta = -1;
  private long timeMillis;
  private int keyBytes;
  private boolean areFieldsUnread;
  private int sequence;

  /** {@code batch} is a view of {@code bytes}. Neither is changed. */
  public RecordReader(ByteBuffer bytes, DefaultRecordBatch batch, DecodeLimits limits)
      throws IOException {
    this.batch = batch;
    this.limits = limits;
    baseTimeMillis = batch.baseTimestamp();
    hasAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    lastOffsetDelta = (int) (batch.lastOffset() - batch.baseOffset());
    recordsLeft = batch.countOrNull();
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    ByteBuffer body = bytes.slice(bytes.position() + headerBytes, bytes.remaining() - headerBytes);
    unpacker = Unpacker.of(batch.compressionType(), body, limits);
    piece = unpacker == null ? body : ByteBuffer.allocate(0);
  }

  /** A reader of one batch from a log. */
  public static RecordReader ofStored(ByteBuffer bytes) throws IOException {
    var batch = (DefaultRecordBatch) MemoryRecords.readableRecords(bytes).batchIterator().next();
    return new RecordReader(bytes, batch, DecodeLimits.forStored());
  }

  /**
   * Visits the values in a batch of one of the cluster's own logs. Only nodes write those, so a
   * batch that cannot be read is a bug.
   */
  public static void forEachValue(ByteBuffer batch, Consumer<ByteBuffer> visitor) {
    forEach(batch, fields -> visitor.accept(Objects.requireNonNull(fields.value())));
  }

  /** As {@link #forEachValue}, for records that have keys and may be tombstones. */
  public static void forEach(ByteBuffer batch, Consumer<Fields> visitor) {
    try (RecordReader records = ofStored(batch)) {
      while (records.next()) {
        visitor.accept(records.fields());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Checks what is left of this record, and moves to the next. False at the batch's end. */
  public boolean next() throws IOException {
    if (!beginRecord()) {
      return false;
    }
    readByte(); // The attributes, of which none is defined.
    timeMillis = baseTimeMillis + readNumber(MAX_VARLONG_BYTES);
    int delta = (int) readNumber(MAX_VARINT_BYTES);
    // Offsets rise, with only as many gaps as the header admits. A publish has none.
    if (delta <= offsetDelta || delta > (long) lastOffsetDelta - recordsLeft) {
      throw new IOException("the offset delta " + delta + " follows " + offsetDelta);
    }
    offsetDelta = delta;
    keyBytes = readLength();
    areFieldsUnread = true;
    return true;
  }

  /** In place of {@link #next}, copies a record that has been checked. False at the batch's end. */
  public boolean copyNext(Sink sink) throws IOException {
    if (!beginRecord()) {
      return false;
    }
    int bodyBytes = (int) (recordEnd - position());
    var length = ByteBuffer.allocate(MAX_VARINT_BYTES);
    ByteUtils.writeVarint(bodyBytes, length);
    sink.accept(length.array(), 0, length.position());
    pass(bodyBytes, sink);
    return true;
  }

  public int offsetDelta() {
    return offsetDelta;
  }

  public long offset() {
    return batch.baseOffset() + offsetDelta;
  }

  /** The record's own timestamp, or the one that the leader gave its batch. */
  public long timeMillis() {
    return hasAppendTime ? batch.maxTimestamp() : timeMillis;
  }

  /** The timestamp that the record's producer gave it, even if the leader gave another. */
  public long ownTimeMillis() {
    return timeMillis;
  }

  /** The record's length, unpacked. */
  public int recordBytes() {
    return recordBytes;
  }

  public boolean hasKey() {
    return keyBytes >= 0;
  }

  /** Gives the key to {@code sink}, skips the rest, and returns whether there is a value. */
  public boolean passKey(@Nullable Sink sink) throws IOException {
    pass(keyBytes, sink);
    int valueBytes = readLength();
    pass(valueBytes, null);
    passHeaders(readCount());
    return valueBytes >= 0;
  }

  private void passHeaders(int count) throws IOException {
    for (int left = count; left > 0; left--) {
      limits.charge(WORK_PER_HEADER);
      pass(readCount(), null);
      pass(readLength(), null);
    }
    endRecord();
  }

  /** If the batch is compressed, this allocates {@link #recordBytes}, so look at that first. */
  public Fields fields() throws IOException {
    Fields fields = fieldsUnlessTooMany();
    if (fields == null) {
      throw new IOException("a record has more than " + MAX_HEADERS_HELD + " headers");
    }
    return fields;
  }

  /** As {@link #fields}, but passes over a record that has too many headers to hold. */
  public @Nullable Fields fieldsUnlessTooMany() throws IOException {
    ByteBuffer key = keyBytes < 0 ? null : take(keyBytes);
    ByteBuffer value = takeValue();
    int count = readCount();
    if (count > MAX_HEADERS_HELD) {
      passHeaders(count);
      return null;
    }
    var headers = new ArrayList<Header>();
    while (headers.size() < count) {
      headers.add(new Header(take(readCount()), takeValue()));
    }
    endRecord();
    return new Fields(key, value, headers);
  }

  /**
   * Eight bytes of a SHA-256 of the record's key, value and headers. It is the same whatever the
   * record's batch, codec, offset, timestamp or stamps.
   */
  public long contentDigest() throws IOException {
    MessageDigest digest = Digests.sha256();
    digestField(keyBytes, digest);
    digestField(readLength(), digest);
    sequence = batch.baseSequence() + offsetDelta;
    for (int left = readCount(); left > 0; left--) {
      limits.charge(WORK_PER_HEADER);
      ByteBuffer name = take(readCount());
      String text = ISO_8859_1.decode(name.slice(0, Math.min(name.remaining(), 32))).toString();
      if (text.equals(SEQUENCE_HEADER)) {
        sequence = 0;
        for (int digits = readCount(); digits > 0; digits--) {
          sequence = 10 * sequence + readByte() - '0';
        }
      } else if (text.startsWith(STAMP_PREFIX) || text.equals(MQTT_SESSION_HEADER)) {
        pass(readLength(), null);
      } else {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, name.remaining()));
        digest.update(name);
        digestField(readLength(), digest);
      }
    }
    endRecord();
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** The record's sequence number. Only after {@link #contentDigest}. */
  public int sequence() {
    return sequence;
  }

  private void digestField(int length, MessageDigest digest) throws IOException {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, length));
    pass(length, digest::update);
  }

  @Override
  public void close() {
    if (unpacker != null) {
      unpacker.close();
    }
  }

  private boolean beginRecord() throws IOException {
    if (areFieldsUnread) {
      passKey(null);
    }
    if (recordsLeft <= 0) {
      if (piece.hasRemaining() || unpackMore()) {
        throw new IOException("there is more after the last record");
      }
      return false;
    }
    recordsLeft--;
    limits.charge(WORK_PER_RECORD);
    long start = position();
    long bodyBytes = readNumber(MAX_VARINT_BYTES);
    recordEnd = position() + bodyBytes;
    if (bodyBytes < 0 || recordEnd > Integer.MAX_VALUE) {
      throw wrongLength();
    }
    recordBytes = (int) (recordEnd - start);
    return true;
  }

  private void endRecord() throws IOException {
    areFieldsUnread = false;
    if (position() != recordEnd) {
      throw wrongLength();
    }
  }

  private @Nullable ByteBuffer takeValue() throws IOException {
    int length = readLength();
    return length < 0 ? null : take(length);
  }

  private ByteBuffer take(int length) throws IOException {
    if (unpacker != null) {
      var copy = ByteBuffer.allocate(length);
      pass(length, copy::put);
      return copy.flip();
    }
    pass(length, null);
    return piece.slice(piece.position() - length, length);
  }

  /** A length that fits in the record, or -1 for null. */
  private int readLength() throws IOException {
    long length = readNumber(MAX_VARINT_BYTES);
    if (length > recordEnd - position()) {
      throw wrongLength();
    } else if (length < -1) {
      limits.refuseInPublish("a field has a negative length");
    }
    return (int) Math.max(-1, length);
  }

  private int readCount() throws IOException {
    int count = readLength();
    if (count < 0) {
      throw wrongLength();
    }
    return count;
  }

  /** A zigzag varint, as in Protocol Buffers. */
  private long readNumber(int maxBytes) throws IOException {
    byte first = readByte();
    long bits = first >= 0 ? first : readLongerNumber(first, maxBytes);
    return (bits >>> 1) ^ -(bits & 1);
  }

  private long readLongerNumber(byte first, int maxBytes) throws IOException {
    long bits = first & 0x7f;
    for (int i = 1; i < maxBytes; i++) {
      byte next = readByte();
      bits |= (next & 0x7fL) << (7 * i);
      if (next >= 0) {
        // Kafka's reader drops the bits that an int has no room for.
        return maxBytes == MAX_VARINT_BYTES ? bits & 0xffffffffL : bits;
      }
    }
    throw new IOException("a number has too many bytes");
  }

  private byte readByte() throws IOException {
    return filledPiece().get();
  }

  private void pass(int length, @Nullable Sink sink) throws IOException {
    if (sink != null || length > piece.remaining()) {
      passInPieces(length, sink);
    } else if (length > 0) {
      piece.position(piece.position() + length);
    }
  }

  private void passInPieces(int length, @Nullable Sink sink) throws IOException {
    for (int left = length; left > 0; ) {
      int count = Math.min(left, filledPiece().remaining());
      if (sink != null && piece.hasArray()) {
        sink.accept(piece.array(), piece.arrayOffset() + piece.position(), count);
      } else if (sink != null) {
        count = Math.min(count, MAX_COPIED_BYTES);
        byte[] copy = new byte[count];
        piece.get(piece.position(), copy);
        sink.accept(copy, 0, count);
      }
      piece.position(piece.position() + count);
      left -= count;
    }
  }

  private long position() {
    return pieceStart + piece.position();
  }

  private ByteBuffer filledPiece() throws IOException {
    if (!piece.hasRemaining() && !unpackMore()) {
      throw new IOException("the last record is cut short");
    }
    return piece;
  }

  private boolean unpackMore() throws IOException {
    ByteBuffer next;
    try {
      do {
        next = unpacker == null ? null : unpacker.next();
      } while (next != null && !next.hasRemaining());
    } catch (RuntimeException e) {
      throw new IOException("the compressed records are damaged", e);
    }
    if (next == null) {
      return false;
    }
    limits.countUnpacked(next.remaining());
    pieceStart = position() - next.position();
    piece = next;
    return true;
  }

  private IOException wrongLength() {
    return new IOException("a record has a wrong length");
  }
}
