package dev.keelson.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.keelson.stream.Streams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive messages from stored batches, each as one line of JSON. Batches may be compressed by
 * any ratio, so they are unpacked a message at a time, and only until the page is full.
 */
final class Page {
  /** The message that passes this is the last. */
  private static final int FULL_BYTES = 1 << 20;

  private static final int MAX_HEADERS = 10_000;

  private final long fromOffset;
  private final int limit;
  private final List<byte[]> messages = new ArrayList<>();
  private long bytes;
  private long unpackedBytes;

  private Page(long fromOffset, int limit) {
    this.fromOffset = fromOffset;
    this.limit = limit;
  }

  static Page of(ByteBuffer batches, long fromOffset, int limit) {
    var page = new Page(fromOffset, limit);
    for (RecordBatch batch : MemoryRecords.readableRecords(batches).batches()) {
      if (page.isFull() || !page.add((DefaultRecordBatch) batch)) {
        break;
      }
    }
    return page;
  }

  /** Offsets have no gaps. */
  long nextOffset() {
    return fromOffset + messages.size();
  }

  byte[] asJson(long startOffset, long endOffset) {
    var out = new ByteArrayOutputStream((int) bytes + messages.size() + 128);
    out.writeBytes("{\"messages\":[".getBytes(UTF_8));
    for (int i = 0; i < messages.size(); i++) {
      if (i > 0) {
        out.write(',');
      }
      out.writeBytes(messages.get(i));
    }
    String end = "],\"next\":" + nextOffset() + ",\"startOffset\":" + startOffset;
    out.writeBytes((end + ",\"endOffset\":" + endOffset + "}").getBytes(UTF_8));
    return out.toByteArray();
  }

  /** With no message it still names a position, for a client that reconnects to resume from. */
  byte[] asEvents() {
    if (messages.isEmpty()) {
      return ("id: " + (fromOffset - 1) + "\n\n").getBytes(UTF_8);
    }
    var out = new ByteArrayOutputStream((int) bytes + 32 * messages.size());
    for (int i = 0; i < messages.size(); i++) {
      out.writeBytes(("id: " + (fromOffset + i) + "\ndata: ").getBytes(UTF_8));
      out.writeBytes(messages.get(i));
      out.write('\n');
      out.write('\n');
    }
    return out.toByteArray();
  }

  private boolean isFull() {
    return messages.size() >= limit || bytes >= FULL_BYTES;
  }

  /** False if the batch cannot be read: the page ends there, and the next one reports it. */
  private boolean add(DefaultRecordBatch batch) {
    unpackedBytes = 0;
    try (InputStream in = batch.recordInputStream(BufferSupplier.NO_CACHING)) {
      for (long offset = batch.baseOffset(); offset < batch.nextOffset() && !isFull(); offset++) {
        ByteBuffer record = unpack(in);
        if (offset > nextOffset()) {
          throw new IllegalStateException("Offset " + offset + " came for " + nextOffset());
        }
        if (offset == nextOffset()) {
          byte[] json = render(offset, parse(record, batch));
          messages.add(json);
          bytes += json.length;
        }
      }
      return true;
    } catch (IOException | KafkaException e) {
      if (!messages.isEmpty()) {
        return false;
      }
      throw new Problem(
              Problem.Kind.UNREADABLE_BATCH,
              "The batch at offset %d unpacks to more than this door handles. Read it with a Kafka"
                      .formatted(batch.baseOffset())
                  + " client, or go on from the offset after it.")
          .with("next", batch.nextOffset());
    }
  }

  /** The next record, with the length in front of it. */
  private ByteBuffer unpack(InputStream in) throws IOException {
    int length = ByteUtils.readVarint(in);
    unpackedBytes += length;
    if (length < 0
        || length > Streams.MAX_BATCH_BYTES
        || unpackedBytes > Streams.MAX_UNPACKED_BYTES) {
      throw new IOException("too long");
    }
    var record = ByteBuffer.allocate(ByteUtils.sizeOfVarint(length) + length);
    ByteUtils.writeVarint(length, record);
    return record.put(in.readNBytes(length)).flip();
  }

  /** A header can be two bytes stored and hundreds parsed, so they are counted beforehand. */
  private static Record parse(ByteBuffer record, DefaultRecordBatch batch) throws IOException {
    ByteBuffer fields = record.duplicate();
    ByteUtils.readVarint(fields); // The length,
    fields.get(); // attributes,
    ByteUtils.readVarlong(fields); // time
    ByteUtils.readVarint(fields); // and offset.
    skipBytes(fields);
    skipBytes(fields);
    if (ByteUtils.readVarint(fields) > MAX_HEADERS) {
      throw new IOException("too many headers");
    }
    return DefaultRecord.readFrom(record, 0, batch.baseTimestamp(), 0, null);
  }

  private static void skipBytes(ByteBuffer fields) {
    int length = Math.max(0, ByteUtils.readVarint(fields));
    fields.position(fields.position() + length);
  }

  private static byte[] render(long offset, Record record) {
    var out = new ByteArrayOutputStream(record.sizeInBytes() + 64);
    try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
      json.writeStartObject();
      json.writeNumberField("offset", offset);
      json.writeNumberField("timestamp", record.timestamp());
      if (record.hasKey()) {
        writeBytes(json, "key", Utils.toArray(record.key()));
      }
      writeBytes(json, "value", Utils.toNullableArray(record.value()));
      if (record.headers().length > 0) {
        json.writeArrayFieldStart("headers");
        for (Header header : record.headers()) {
          json.writeStartObject();
          json.writeStringField("name", header.key());
          writeBytes(json, "value", header.value());
          json.writeEndObject();
        }
        json.writeEndArray();
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private static void writeBytes(JsonGenerator json, String field, byte @Nullable [] bytes)
      throws IOException {
    if (bytes == null) {
      json.writeNullField(field);
    } else if (isText(bytes)) {
      json.writeFieldName(field);
      json.writeUTF8String(bytes, 0, bytes.length);
    } else {
      json.writeBinaryField(field + "Base64", bytes);
    }
  }

  /** Control characters are valid UTF-8, but would each take six bytes to escape. */
  private static boolean isText(byte[] bytes) {
    for (byte b : bytes) {
      if (b >= 0 && b < ' ' && b != '\t' && b != '\n' && b != '\r') {
        return false;
      }
    }
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      return true;
    } catch (CharacterCodingException e) {
      return false;
    }
  }
}
