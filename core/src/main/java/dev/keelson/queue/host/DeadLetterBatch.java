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
  private static final int LETTER_BYTES = 400;

  /** With its letter's headers, a longer job would fit in no batch. */
  private static final int MAX_JOB_BYTES = Partitions.MAX_BATCH_BYTES - (4 << 10);

  /** Why a letter lacks the copy of its job that it should have. */
  enum Omission {
    EXPIRED("Retention has deleted the job."),
    COMPACTED("Compaction has removed the job."),
    TOO_LONG("The job is too long for any letter."),
    UNREADABLE("The job cannot be unpacked.");

    private final String message;

    Omission(String message) {
      this.message = message;
    }
  }

  private final String group;
  private final String stream;
  private final int partition;
  private final TopicSettings target;
  private final long nowMillis;
  private final List<SimpleRecord> letters = new ArrayList<>();
  private final Map<Long, RecordReader.Fields> copies = new HashMap<>();
  private final Map<Long, Omission> omissions = new HashMap<>();

  /** The ends of the batches that could not be read to their end, by their first offsets. */
  private final TreeMap<Long, Long> broken = new TreeMap<>();

  private int withoutCopies;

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
   * Adds letters, and returns the offset after the last. It adds none only if the first job is
   * longer than the target takes at present.
   *
   * @param ifAbsent why a job is not in the batches, or null if letters are to have no copies
   */
  long fill(List<Run> runs, List<ByteBuffer> batches, @Nullable Omission ifAbsent) {
    long copiedBelow = copy(runs, batches);
    int maxBytes = Math.min(USUAL_BYTES, target.maxMessageBytes());
    long bytes = 0;
    for (Run run : runs) {
      for (long offset = run.first(); offset < run.end(); offset++) {
        RecordReader.Fields job = copies.get(offset);
        int jobBytes = job == null ? 0 : sizeOf(job.key()) + sizeOf(job.value());
        bytes += LETTER_BYTES + 3L * group.length() + stream.length() + jobBytes;
        if (jobBytes > target.maxMessageBytes()
            || (!letters.isEmpty() && (bytes > maxBytes || offset >= copiedBelow))) {
          return offset;
        }
        Omission omission = job == null ? omissionOf(offset, ifAbsent) : null;
        withoutCopies += omission == null ? 0 : 1;
        letters.add(
            new SimpleRecord(
                nowMillis,
                job == null ? null : job.key(),
                job == null ? null : job.value(),
                headersOf(run, offset, omission)));
      }
    }
    return runs.getLast().end();
  }

  private @Nullable Omission omissionOf(long offset, @Nullable Omission ifAbsent) {
    Map.Entry<Long, Long> batch = broken.floorEntry(offset);
    return omissions.getOrDefault(
        offset, batch != null && offset < batch.getValue() ? Omission.UNREADABLE : ifAbsent);
  }

  int count() {
    return letters.size();
  }

  /** How many of the letters have an {@link Omission}. */
  int withoutCopies() {
    return withoutCopies;
  }

  private static int sizeOf(@Nullable ByteBuffer field) {
    return field == null ? 0 : field.remaining();
  }

  /** Returns the offset at which it stopped, for having unpacked enough. */
  private long copy(List<Run> runs, List<ByteBuffer> batches) {
    var ends = new TreeMap<Long, Long>();
    runs.forEach(run -> ends.put(run.first(), run.end()));
    long bytes = 0;
    for (ByteBuffer batch : batches) {
      try (RecordReader records = RecordReader.ofStored(batch)) {
        while (records.next()) {
          long offset = records.offset();
          Map.Entry<Long, Long> run = ends.floorEntry(offset);
          if (bytes > USUAL_BYTES || offset >= runs.getLast().end()) {
            return offset;
          } else if (run == null || offset >= run.getValue()) {
            continue;
          }
          if (records.recordBytes() > MAX_JOB_BYTES) {
            omissions.put(offset, Omission.TOO_LONG);
            continue;
          }
          bytes += records.recordBytes();
          RecordReader.Fields fields = records.fieldsUnlessTooMany();
          if (fields == null) {
            omissions.put(offset, Omission.UNREADABLE);
          } else {
            copies.put(offset, fields);
          }
        }
      } catch (IOException _) {
        broken.put(RecordBatches.view(batch).baseOffset(), RecordBatches.offsetAfter(batch));
      }
    }
    return Long.MAX_VALUE;
  }

  private Header[] headersOf(Run run, long offset, @Nullable Omission omission) {
    var headers =
        new ArrayList<>(
            List.of(
                header("topic", stream),
                header("partition", partition),
                header("offset", offset),
                header("group", group),
                header("delivery.count", run.deliveries()),
                header(
                    "message",
                    run.state() == State.REJECTED
                        ? "Offset rejected by client."
                        : "Offset delivery count exceeded the threshold.")));
    if (omission != null) {
      headers.add(header("copy.omitted", omission.message));
    }
    return headers.toArray(Header[]::new);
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
