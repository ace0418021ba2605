package dev.keelson.http.page;

import dev.keelson.partition.Partitions;
import dev.keelson.queue.Taken;
import dev.keelson.record.decode.RecordReader;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that a worker has taken, as JSON. As with a {@link MessagePage}, compressed jobs may
 * fill it early, and it allocates no more memory than it is given.
 */
public final class JobPage {
  private static final int QUICK_BYTES = 64 << 10;

  /** More than the JSON around one job. */
  private static final int FRAMING_BYTES = 256;

  /** One partition's jobs. {@code tokens} gives a job's token from its offset. */
  public record Part(int partition, Taken.Jobs jobs, LongFunction<String> tokens) {}

  /** A job that cannot be rendered. */
  public record Unreadable(Part part, long offset, String why) {}

  private final long roomBytes;
  private final PageBuffer out;
  private final long[] firstLeftOut;
  private @Nullable Unreadable unreadable;
  private int jobs;
  private int longestUnpackedBytes;

  /** Renders the jobs. */
  public JobPage(List<Part> parts, int lockMillis, long roomBytes) {
    this.roomBytes = roomBytes;
    out = new PageBuffer(roomBytes);
    firstLeftOut = new long[parts.size()];
    out.write("{\"jobs\":[");
    Arrays.setAll(firstLeftOut, i -> add(parts.get(i)));
    out.write("],\"lockMillis\":").writeNumber(lockMillis).write('}');
  }

  /** The memory to try first, for the page alone. */
  public static long usualRoomFor(List<Part> parts) {
    long count = parts.stream().mapToLong(part -> part.jobs.count()).sum();
    return 2 * storedBytes(parts) + (count + 1) * FRAMING_BYTES;
  }

  public static long storedBytes(List<Part> parts) {
    return parts.stream()
        .flatMap(part -> part.jobs.batches().stream())
        .mapToLong(ByteBuffer::remaining)
        .sum();
  }

  /** Whether a shard may render the jobs itself: their batches are short, and not compressed. */
  public static boolean isQuickToRender(List<Part> parts) {
    return storedBytes(parts) <= QUICK_BYTES
        && parts.stream()
            .flatMap(part -> part.jobs.batches().stream())
            .noneMatch(batch -> headOf(batch).isCompressed());
  }

  private static RecordBatch headOf(ByteBuffer batch) {
    return MemoryRecords.readableRecords(batch.slice()).firstBatch();
  }

  /** Returns the offset from which on the part's jobs are not in the page. */
  private long add(Part part) {
    List<Taken.Locked> locked = part.jobs.locked();
    int range = 0;
    long wanted = locked.getFirst().firstOffset();
    for (ByteBuffer batch : part.jobs.batches()) {
      if (isFull()) {
        return wanted;
      }
      boolean isCompressed = headOf(batch).isCompressed();
      try (var records = RecordReader.ofStored(onHeap(batch))) {
        while (!isFull() && records.next()) {
          if (records.offset() == wanted) {
            add(part, records, isCompressed, locked.get(range).delivery());
            if (wanted < locked.get(range).lastOffset()) {
              wanted++;
            } else if (++range < locked.size()) {
              wanted = locked.get(range).firstOffset();
            } else {
              return Long.MAX_VALUE;
            }
          }
        }
      } catch (IOException e) {
        unreadable = new Unreadable(part, wanted, String.valueOf(e.getMessage()));
      }
    }
    return wanted;
  }

  private static ByteBuffer onHeap(ByteBuffer batch) {
    return batch.hasArray()
        ? batch.slice()
        : ByteBuffer.allocate(batch.remaining()).put(batch.duplicate()).flip();
  }

  private boolean isFull() {
    return unreadable != null || out.writtenBytes() >= MessagePage.FULL_BYTES;
  }

  private void add(Part part, RecordReader record, boolean isCompressed, int delivery)
      throws IOException {
    int length = record.recordBytes();
    if (length > Partitions.MAX_BATCH_BYTES) {
      throw new IOException("it unpacks to more than 8 MiB");
    }
    longestUnpackedBytes = Math.max(longestUnpackedBytes, isCompressed ? length : 0);
    if (isCompressed && neededBytes() > roomBytes) {
      out.skip(2L * length + FRAMING_BYTES);
    } else {
      RecordReader.Fields fields = record.fields();
      out.write(jobs > 0 ? ",{\"token\":\"" : "{\"token\":\"");
      out.write(part.tokens.apply(record.offset())).write("\",\"delivery\":").writeNumber(delivery);
      out.write(",\"partition\":").writeNumber(part.partition).write(',');
      MessageJson.write(out, record.offset(), record.timeMillis(), fields);
    }
    jobs++;
  }

  /** If this is more than the room that the page was given, the page has no text. */
  public long neededBytes() {
    return out.writtenBytes() + longestUnpackedBytes;
  }

  public int jobs() {
    return jobs;
  }

  public long heldBytes() {
    return out.allocatedBytes();
  }

  public ByteBuf text() {
    return out.content();
  }

  /** The offset from which on the jobs of the part with this index are not in the page. */
  public long firstLeftOut(int part) {
    return firstLeftOut[part];
  }

  /** The job that has kept the page empty, if there is one. */
  public @Nullable Unreadable obstacle() {
    return jobs == 0 ? unreadable : null;
  }
}
