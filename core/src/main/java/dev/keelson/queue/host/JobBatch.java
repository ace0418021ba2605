package dev.keelson.queue.host;

import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/** A record batch, and which of its offsets are jobs. */
final class JobBatch {
  private static final long[] NONE = {};
  private static final int MIN_UNPACKED_BYTES = 4 << 10;
  private static final int MIN_CUT_BYTES = 1 << 10;

  final ByteBuffer bytes;
  final long endOffset;
  private final long firstOffset;

  /** Null if every offset is one. A marker has none, and compaction leaves holes. */
  private final long @Nullable [] jobs;

  private @Nullable BatchCutter cutter;

  /** The bytes must stay as they are. */
  JobBatch(ByteBuffer bytes) {
    this.bytes = bytes;
    DefaultRecordBatch batch = RecordBatches.view(bytes);
    firstOffset = batch.baseOffset();
    endOffset = batch.nextOffset();
    int count = batch.countOrNull();
    if (batch.isControlBatch() || count == 0) {
      jobs = NONE;
    } else {
      jobs = count == endOffset - firstOffset ? null : offsetsIn(bytes);
    }
  }

  /** A batch that cannot be read counts as whole. Its jobs then fail, and become dead letters. */
  private static long @Nullable [] offsetsIn(ByteBuffer bytes) {
    LongStream.Builder offsets = LongStream.builder();
    try (RecordReader records = RecordReader.ofStored(bytes)) {
      while (records.next()) {
        offsets.add(records.offset());
      }
      return offsets.build().toArray();
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * A batch that has the jobs from one offset to below the other. A small part of a large batch is
   * cut out, or else each worker would be sent all of it.
   */
  ByteBuffer between(long from, long to) {
    boolean isCompressed = RecordBatches.view(bytes).isCompressed();
    if (jobs != null
        || (isCompressed ? 8 : 2) * (to - from) > endOffset - firstOffset
        || bytes.remaining() < (isCompressed ? MIN_UNPACKED_BYTES : MIN_CUT_BYTES)) {
      return bytes.duplicate();
    }
    cutter = cutter == null ? BatchCutter.of(bytes) : cutter;
    return cutter.cut((int) (from - firstOffset), (int) (to - firstOffset));
  }

  /** The heap that it takes besides its bytes. */
  long extraBytes() {
    return cutter == null ? 0 : cutter.sizeBytes();
  }

  /** The first job at this offset or later, or else the batch's end. */
  long firstJobFrom(long offset) {
    if (jobs == null) {
      return Math.max(offset, firstOffset);
    }
    int found = Arrays.binarySearch(jobs, offset);
    int at = found < 0 ? -found - 1 : found;
    return at < jobs.length ? jobs[at] : endOffset;
  }

  /** Where the unbroken row of jobs that begins with this one ends, or {@code most} if sooner. */
  long endOfJobsFrom(long job, long most) {
    if (jobs == null) {
      return Math.min(endOffset, most);
    }
    long end = job;
    for (int at = Arrays.binarySearch(jobs, job);
        at < jobs.length && jobs[at] == end && end < most;
        at++) {
      end++;
    }
    return end;
  }
}
