package dev.keelson.queue.host;

import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads a little ahead of a queue, so that many small takes share one read. */
final class JobSource {
  private static final int READ_BYTES = 256 << 10;

  private final PartitionReader reader;
  private final QueueRoom room;
  private final Runnable onRead;
  private final ArrayDeque<JobBatch> batches = new ArrayDeque<>(0);

  /** The batches are all that the partition has from this offset to the last one's end. */
  private long fromOffset;

  private Isolation isolation = Isolation.STORED;
  private long sizeBytes;
  private boolean isReading;
  private boolean isInsideCall;
  private boolean hasFailed;
  private long failedOffset = -1;

  /** {@code onRead} runs when a read has ended that {@link #batchFrom} did not wait for. */
  JobSource(PartitionReader reader, QueueRoom room, Runnable onRead) {
    this.reader = reader;
    this.room = room;
    this.onRead = onRead;
  }

  /** The first batch that ends after the offset. Null while it is read, or if it cannot be. */
  @Nullable JobBatch batchFrom(long offset, Isolation wanted) {
    if (offset < fromOffset || wanted != isolation) {
      clear();
    }
    dropBelow(offset);
    if (batches.isEmpty() && !isReading && !hasFailed) {
      isReading = true;
      isInsideCall = true;
      reader.read(
          offset,
          room.mayReadAhead() ? READ_BYTES : 0,
          wanted,
          result -> take(offset, wanted, result));
      isInsideCall = false;
    }
    return batches.peekFirst();
  }

  private void take(long offset, Isolation read, ReadResult result) {
    isReading = false;
    fromOffset = offset;
    isolation = read;
    if (result instanceof ReadResult.Batches found) {
      for (ByteBuffer batch : found.batches()) {
        batches.addLast(new JobBatch(found.mayKeep() ? batch : RecordBatches.copy(batch)));
        sizeBytes += batch.remaining();
      }
    }
    dropBelow(offset);
    hasFailed = batches.isEmpty();
    failedOffset = hasFailed ? offset : failedOffset;
    if (!isInsideCall) {
      onRead.run();
    }
  }

  void dropBelow(long offset) {
    while (!batches.isEmpty() && batches.getFirst().endOffset <= offset) {
      JobBatch passed = batches.removeFirst();
      fromOffset = passed.endOffset;
      sizeBytes -= passed.bytes.remaining();
    }
  }

  void clear() {
    batches.clear();
    sizeBytes = 0;
  }

  /** After a read has failed, no other begins until this call. */
  void forgetFailure() {
    hasFailed = false;
  }

  /** Where a read has last failed, or -1. It is told only once. */
  long takeFailedOffset() {
    long offset = failedOffset;
    failedOffset = -1;
    return offset;
  }

  boolean isReading() {
    return isReading;
  }

  /** Only the first batch is being cut. */
  long sizeBytes() {
    return sizeBytes + (batches.isEmpty() ? 0 : batches.getFirst().extraBytes());
  }
}
