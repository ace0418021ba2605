package dev.keelson.queue.host;

import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.jspecify.annotations.Nullable;

/** A record batch, and which of its offsets are jobs. */
final class JobBatch {
  private static final long[] NONE = {};
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int MIN_CUT_BYTES = 1 << 10;

  final ByteBuffer bytes;
  final long endOffset;
  private final long firstOffset;

  /** Null if every offset is one. A marker has none, and compaction leaves holes. */
  private final long @Nullable [] jobs;

  /** Where each record begins, and at last the batch's end. Null until a part has been cut out. */
  private int @Nullable [] positions;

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
   * A batch that has the jobs from one offset to below the other. If they are a small part of this
   * one, and it is not compressed, the others are left out, as compaction would leave them out.
   */
  ByteBuffer between(long from, long to) {
    boolean isSmallPart = jobs == null && 2 * (to - from) <= endOffset - firstOffset;
    if (!isSmallPart
        || bytes.remaining() < MIN_CUT_BYTES
        || RecordBatches.view(bytes).isCompressed()) {
      return bytes.duplicate();
    }
    int[] at = positions == null ? findPositions() : positions;
    positions = at;
    if (at.length == 0) {
      return bytes.duplicate();
    }
    int start = at[(int) (from - firstOffset)];
    int length = at[(int) (to - firstOffset)] - start;
    ByteBuffer part = ByteBuffer.allocate(HEADER_BYTES + length);
    part.put(0, bytes, bytes.position(), HEADER_BYTES);
    part.put(HEADER_BYTES, bytes, bytes.position() + start, length);
    part.putInt(Records.SIZE_OFFSET, part.limit() - Records.LOG_OVERHEAD);
    part.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, (int) (to - from));
    int checkedFrom = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    long checksum = Crc32C.compute(part, checkedFrom, part.limit() - checkedFrom);
    return part.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum);
  }

  /** Empty if the batch cannot be read. */
  private int[] findPositions() {
    int[] found = new int[(int) (endOffset - firstOffset) + 1];
    found[0] = HEADER_BYTES;
    try (RecordReader records = RecordReader.ofStored(bytes)) {
      for (int i = 1; records.next(); i++) {
        found[i] = found[i - 1] + records.recordBytes();
      }
      return found;
    } catch (IOException _) {
      return new int[0];
    }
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
