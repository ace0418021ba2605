package dev.keelson.queue.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.window.WindowEdit.Run;
import dev.keelson.partition.window.WindowEdit.State;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** One batch of dead letters, as Kafka 4.4 writes them. */
final class DeadLetterBatch {
  static final int USUAL_BYTES = 256 << 10;

  /** More than a letter's framing and its headers' names and numbers take. */
  private static final int LETTER_BYTES = 320;

  private final String group;
  private final String stream;
  private final int partition;
  private final TopicSettings target;
  private final long nowMillis;
  private final List<SimpleRecord> letters = new ArrayList<>();

  DeadLetterBatch(
      String group, String stream, int partition, TopicSettings target, long nowMillis) {
    this.group = group;
    this.stream = stream;
    this.partition = partition;
    this.target = target;
    this.nowMillis = nowMillis;
  }

  static long endOf(List<ByteBuffer> batches) {
    return RecordBatches.offsetAfter(batches.getLast());
  }

  /**
   * Adds letters for one job at least, and returns the offset after the last. A letter has its
   * job's key and value if these batches have the job, and the target would take a message so long.
   */
  long fill(List<Run> runs, List<ByteBuffer> batches) {
    var copies = new HashMap<Long, RecordReader.Fields>();
    long copiedBelow = copy(runs, batches, copies);
    int maxBytes = Math.min(USUAL_BYTES, target.maxMessageBytes());
    long bytes = 0;
    for (Run run : runs) {
      for (long offset = run.first(); offset < run.end(); offset++) {
        RecordReader.Fields job = copies.get(offset);
        bytes += LETTER_BYTES + 3L * group.length() + stream.length();
        bytes += job == null ? 0 : sizeOf(job.key()) + sizeOf(job.value());
        if (!letters.isEmpty() && (bytes > maxBytes || offset >= copiedBelow)) {
          return offset;
        }
        letters.add(
            new SimpleRecord(
                nowMillis,
                job == null ? null : job.key(),
                job == null ? null : job.value(),
                headersOf(run, offset)));
      }
    }
    return runs.getLast().end();
  }

  private static int sizeOf(@Nullable ByteBuffer field) {
    return field == null ? 0 : field.remaining();
  }

  /** Returns the offset at which it stopped, for having unpacked enough. */
  private long copy(List<Run> runs, List<ByteBuffer> batches, Map<Long, RecordReader.Fields> into) {
    var ends = new TreeMap<Long, Long>();
    runs.forEach(run -> ends.put(run.first(), run.end()));
    int maxRecordBytes = Math.min(target.maxMessageBytes(), Partitions.MAX_BATCH_BYTES - (4 << 10));
    long bytes = 0;
    for (ByteBuffer batch : batches) {
      try (RecordReader records = RecordReader.ofStored(batch)) {
        while (records.next()) {
          long offset = records.offset();
          Map.Entry<Long, Long> run = ends.floorEntry(offset);
          if (bytes > USUAL_BYTES || offset >= runs.getLast().end()) {
            return offset;
          } else if (run != null
              && offset < run.getValue()
              && records.recordBytes() <= maxRecordBytes) {
            bytes += records.recordBytes();
            RecordReader.Fields fields = records.fieldsUnlessTooMany();
            if (fields != null) {
              into.put(offset, fields);
            }
          }
        }
      } catch (IOException _) {
        // The rest of this batch can never be read, so its letters have only their headers.
      }
    }
    return Long.MAX_VALUE;
  }

  private Header[] headersOf(Run run, long offset) {
    return new Header[] {
      header("topic", stream),
      header("partition", partition),
      header("offset", offset),
      header("group", group),
      header("delivery.count", run.deliveries()),
      header(
          "message",
          run.state() == State.REJECTED
              ? "Offset rejected by client."
              : "Offset delivery count exceeded the threshold.")
    };
  }

  private static Header header(String name, Object value) {
    return new RecordHeader("__dlq.errors." + name, value.toString().getBytes(UTF_8));
  }

  ByteBuffer build() {
    ByteBuffer batch = RecordBatches.build(letters.toArray(SimpleRecord[]::new));
    if (target.recordRules().usesAppendTime()) {
      RecordBatches.view(batch).setMaxTimestamp(TimestampType.LOG_APPEND_TIME, nowMillis);
    }
    return batch;
  }
}
