package dev.keelson.http.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.http.network.Problem;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.state.FirstPlace;
import dev.keelson.record.decode.RecordReader;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A page of consecutive messages from stored batches, rendered as JSON or as server-sent events.
 * Batches may be compressed by any ratio, so they are decompressed a message at a time, and only
 * until the page is full. A page allocates no more memory than it is given. If that is too little,
 * {@link #neededBytes} says how much to give a second attempt.
 */
public final class MessagePage {
  public static final int FULL_BYTES = 1 << 20;

  private static final int QUICK_BYTES = 16 << 10;

  /** More than the JSON around one message, or around a page's messages. */
  private static final int FRAMING_BYTES = 256;

  private static final byte[] ID = "id: ".getBytes(UTF_8);

  /**
   * What a reader is told ahead of its messages.
   *
   * @param mayBeOtherStream its bare offset may be from an earlier stream with this name
   */
  public record Notices(@Nullable RecoveryNotice recovered, boolean mayBeOtherStream) {}

  /**
   * A page begins with the first message from {@code from} on whose timestamp is {@code
   * notBeforeMillis} or later. The message that takes it past {@code fullBytes} is its last. {@code
   * events} asks for server-sent events.
   */
  public record Wanted(
      Position from,
      Notices notices,
      long notBeforeMillis,
      int limit,
      int fullBytes,
      boolean events) {}

  private final ReadHistory history;
  private final long endOffset;
  private final Position from;
  private final long notBeforeMillis;
  private final int limit;
  private final int fullBytes;
  private final boolean events;
  private final long roomBytes;
  private final PageBuffer out;
  private final byte[] restOfId;
  private long nextOffset;
  private int messages;
  private int longestUnpackedBytes;

  private MessagePage(ReadResult.Batches copy, Wanted wanted, long roomBytes) {
    this.history = copy.history();
    this.endOffset = copy.endOffset();
    this.from = wanted.from;
    this.nextOffset = from.offset();
    this.notBeforeMillis = wanted.notBeforeMillis;
    this.limit = wanted.limit;
    this.fullBytes = wanted.fullBytes;
    this.events = wanted.events;
    this.roomBytes = roomBytes;
    out = new PageBuffer(roomBytes);
    restOfId = (from.afterOffset() + "\ndata: ").getBytes(UTF_8);
  }

  /**
   * The memory to try first. It is enough unless the batches are compressed, or their messages are
   * tiny.
   */
  public static long usualRoomFor(int storedBytes) {
    return 2L * storedBytes + 2 * FRAMING_BYTES;
  }

  /** Whether a shard may render the batches itself: they are short, and none is compressed. */
  public static boolean isQuickToRender(ReadResult.Batches copy) {
    ByteBuffer batches = copy.batches().getFirst().slice();
    return batches.remaining() <= QUICK_BYTES
        && StreamSupport.stream(
                MemoryRecords.readableRecords(batches).batches().spliterator(), false)
            .noneMatch(RecordBatch::isCompressed);
  }

  /** {@code copy} has its batches in one heap buffer. */
  public static MessagePage of(ReadResult.Batches copy, Wanted wanted, long roomBytes) {
    var page = new MessagePage(copy, wanted, roomBytes);
    Position from = wanted.from;
    Notices notices = wanted.notices;
    boolean events = wanted.events;
    page.write(events ? "" : "{");
    if (notices.mayBeOtherStream) {
      page.tell("mayBeOtherStream", "true");
    }
    if (notices.recovered != null) {
      page.tell("recovered", notices.recovered.json());
    }
    page.write(events ? "" : "\"messages\":[");
    ByteBuffer batches = copy.batches().getFirst().slice();
    int at = 0;
    for (RecordBatch batch : MemoryRecords.readableRecords(batches).batches()) {
      ByteBuffer stored = batches.slice(at, batch.sizeInBytes());
      at += batch.sizeInBytes();
      if (page.isFull() || !page.add((DefaultRecordBatch) batch, stored)) {
        break;
      }
    }
    if (!events) {
      page.write("],\"position\":\"" + from.at(page.nextOffset()).text());
      page.write("\",\"next\":" + page.nextOffset() + ",\"startOffset\":" + copy.startOffset());
      page.write(",\"endOffset\":" + copy.endOffset() + "}");
    } else if (page.messages == 0) {
      // An empty page still sends an event id, from which a client that reconnects can resume.
      page.write("id: " + from.at(page.nextOffset()).eventId() + "\n\n");
    }
    return page;
  }

  /**
   * Where the next page begins. Compaction may have removed offsets before it, and after it. It is
   * beyond a recovery's jump, so that an offset within one is known to be from before.
   */
  public long nextOffset() {
    return afterJumps(nextOffset);
  }

  private long afterJumps(long offset) {
    return Math.max(offset, Math.min(history.afterJumps(offset), endOffset));
  }

  /** If this is more than the room that the page was given, the page has no text. */
  public long neededBytes() {
    return out.writtenBytes() + longestUnpackedBytes;
  }

  public long heldBytes() {
    return out.allocatedBytes();
  }

  public ByteBuf text() {
    return out.content();
  }

  public int messages() {
    return messages;
  }

  public boolean isEmpty() {
    return messages == 0;
  }

  private boolean isFull() {
    return messages >= limit || out.writtenBytes() >= fullBytes;
  }

  /**
   * Adds a batch's messages. Returns false if the batch cannot be read: the page then ends, and the
   * request for the next page gets the error.
   */
  private boolean add(DefaultRecordBatch batch, ByteBuffer stored) {
    if (isEmpty() && batch.maxTimestamp() < notBeforeMillis) {
      nextOffset = Math.max(nextOffset, batch.nextOffset());
      return true;
    }
    try (var records = RecordReader.ofStored(stored)) {
      while (records.next()) {
        if (isFull()) {
          return true;
        }
        if (records.offset() >= nextOffset) {
          if (!isEmpty() || records.timeMillis() >= notBeforeMillis) {
            add(records, batch);
          }
          nextOffset = records.offset() + 1;
        }
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
      return true;
    } catch (IOException e) {
      if (messages > 0) {
        return false;
      }
      throw new Problem(
              Problem.Kind.UNREADABLE_BATCH,
              "HTTP cannot serve the batch at offset %d: %s. Read it with a Kafka client, or go on"
                      .formatted(batch.baseOffset(), e.getMessage())
                  + " from the offset after it.")
          .with("next", afterJumps(batch.nextOffset()));
    }
  }

  private void add(RecordReader record, DefaultRecordBatch batch) throws IOException {
    boolean isCompressed = batch.isCompressed();
    int length = record.recordBytes();
    if (length > Partitions.MAX_BATCH_BYTES) {
      throw new IOException("a message unpacks to more than 8 MiB");
    }
    longestUnpackedBytes = Math.max(longestUnpackedBytes, isCompressed ? length : 0);
    if (isCompressed && neededBytes() > roomBytes) {
      out.skip(2L * length + FRAMING_BYTES);
    } else {
      render(batch, record.offset(), record.timeMillis(), record.fields());
    }
    messages++;
  }

  private void render(
      DefaultRecordBatch batch, long offset, long timeMillis, RecordReader.Fields fields) {
    if (events) {
      out.write(ID).writeNumber(offset).write(restOfId);
    } else if (messages > 0) {
      out.write(',');
    }
    out.write('{');
    FirstPlace first = FirstPlace.of(batch);
    if (first != null) {
      out.write("\"first\":{\"epoch\":").writeNumber(first.leaderEpoch()).write(",\"offset\":");
      out.writeNumber(first.offset() + offset - batch.baseOffset()).write("},");
    }
    MessageJson.write(out, offset, timeMillis, fields);
    if (events) {
      out.write('\n').write('\n');
    }
  }

  private void tell(String name, String json) {
    write(
        events
            ? "event: " + name + "\nid: " + from.eventId() + "\ndata: " + json + "\n\n"
            : "\"" + name + "\":" + json + ",");
  }

  private void write(String text) {
    out.write(text);
  }
}
