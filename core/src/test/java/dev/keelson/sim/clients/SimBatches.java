package dev.keelson.sim.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.partition.ReadResult;
import dev.keelson.partition.state.Payload;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.checks.WrittenEntry;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Kafka record batches whose last eight bytes say which publish they are. A self-named producer's
 * retry must have the same content, so its batches say that in their base timestamp.
 */
public final class SimBatches {
  public static final long FIRST_ID = 0x51A7_0000_0000_0000L;

  private static final int EPOCH_AT = 12;

  /** A Kafka client's ID is never its key. */
  private static final long ISSUED_ID_SHIFT = 1L << 40;

  /** From here on, a batch is stored exactly as it was published. */
  private static final int UNSTAMPED_AT = 16;

  /** A text that begins so has a key: "key:a=1", or "key:a=" for a tombstone. */
  private static final byte[] KEYED = "key:".getBytes(UTF_8);

  /** What the checks remember of a record. */
  public record Message(@Nullable String key, boolean isTombstone, int valueChecksum) {}

  private SimBatches() {}

  /** The start of the text for a record with that key. With nothing after it, it is a tombstone. */
  public static String keyed(Object key) {
    return "key:" + key + "=";
  }

  /** A text of so many bytes that does not shrink, for tests that must fill a disk or a bucket. */
  public static String noise(int bytes) {
    var random = new SplittableRandom(bytes);
    var text = new StringBuilder();
    for (int left = bytes; left > 0; left--) {
      boolean takesTwo = left > 1 && random.nextInt(3) == 0;
      text.append((char) (takesTwo ? random.nextInt(0x80, 0x800) : random.nextInt(0x80)));
      left -= takesTwo ? 1 : 0;
    }
    return text.toString();
  }

  private static SimpleRecord record(long timeMillis, byte[] text, Header[] headers) {
    // Random bytes can begin like a key too, and then may have no equals sign.
    int equals = Arrays.mismatch(text, KEYED) == KEYED.length ? KEYED.length : text.length;
    while (equals < text.length && text[equals] != '=') {
      equals++;
    }
    if (equals == text.length) {
      return new SimpleRecord(timeMillis, null, text, headers);
    }
    byte[] key = Arrays.copyOfRange(text, KEYED.length, equals);
    return new SimpleRecord(timeMillis, key, equals == text.length - 1 ? null : text, headers);
  }

  /** By offset. */
  public static SortedMap<Long, Message> messages(ByteBuffer batch) {
    var messages = new TreeMap<Long, Message>();
    for (var record : MemoryRecords.readableRecords(batch.slice()).records()) {
      messages.put(
          record.offset(),
          new Message(
              record.hasKey() ? UTF_8.decode(record.key()).toString() : null,
              !record.hasValue(),
              record.hasValue() ? WrittenEntry.checksum(record.value()) : 0));
    }
    return messages;
  }

  static ByteBuffer build(
      long id, long timeMillis, Publish.@Nullable Sequence sequence, List<byte[]> values) {
    Header[] tag = {new RecordHeader("id", ByteBuffer.allocate(8).putLong(id).array())};
    var records = new SimpleRecord[values.size()];
    for (int i = 0; i < records.length; i++) {
      records[i] = record(timeMillis, values.get(i), tag);
    }
    return sequence == null
        ? MemoryRecords.withRecords(Compression.NONE, records).buffer()
        : MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                sequence.producer() + ISSUED_ID_SHIFT,
                (short) sequence.epoch(),
                sequence.first(),
                records)
            .buffer();
  }

  /** It names no publish, so only the checks of transactions know it. */
  public static ByteBuffer transactional(
      long producerId, short epoch, int sequence, long timeMillis, String text) {
    SimpleRecord only = record(timeMillis, text.getBytes(UTF_8), new Header[0]);
    return MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, epoch, sequence, only)
        .buffer();
  }

  /** A result that outlives its callback. */
  public static ReadResult copyOf(ReadResult result) {
    return result instanceof ReadResult.Batches read
        ? new ReadResult.Batches(
            read.batches().stream().map(RecordBatches::copy).toList(),
            read.startOffset(),
            read.endOffset())
        : result;
  }

  static ByteBuffer buildSelfNamed(
      long id, long timeMillis, Publish.Sequence sequence, List<byte[]> values) {
    var out = new ByteBufferOutputStream(256);
    out.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    for (int i = 0; i < values.size(); i++) {
      SimpleRecord one = record(timeMillis, values.get(i), new Header[0]);
      try {
        DefaultRecord.writeTo(
            new DataOutputStream(out), i, timeMillis - id, one.key(), one.value(), one.headers());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    ByteBuffer batch = out.buffer().flip();
    DefaultRecordBatch.writeHeader(
        batch,
        0,
        values.size() - 1,
        batch.remaining(),
        RecordBatch.MAGIC_VALUE_V2,
        CompressionType.NONE,
        TimestampType.CREATE_TIME,
        id,
        timeMillis,
        sequence.producer(),
        (short) 0,
        sequence.first(),
        false,
        false,
        false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        values.size());
    return batch.rewind();
  }

  public static long idOf(ByteBuffer payload) {
    if (!Payload.hasRecords(payload)) {
      return 0;
    }
    long timestamp = Payload.firstTimeMillis(payload);
    return timestamp >= FIRST_ID ? timestamp : payload.getLong(payload.limit() - Long.BYTES);
  }

  public static long offsetOf(ByteBuffer batch) {
    return batch.getLong(batch.position());
  }

  public static int epochOf(ByteBuffer batch) {
    return batch.getInt(batch.position() + EPOCH_AT);
  }

  public static int checksum(ByteBuffer batch) {
    return WrittenEntry.checksum(batch.duplicate().position(batch.position() + UNSTAMPED_AT));
  }

  static ByteBuffer firstValue(ByteBuffer batch) {
    return MemoryRecords.readableRecords(batch.slice()).records().iterator().next().value();
  }

  public static List<String> texts(ByteBuffer batch) {
    var texts = new ArrayList<String>();
    for (var message : MemoryRecords.readableRecords(batch.slice()).records()) {
      texts.add(
          message.hasValue()
              ? UTF_8.decode(message.value()).toString()
              : keyed(UTF_8.decode(message.key())));
    }
    return texts;
  }
}
