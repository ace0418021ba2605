package dev.keelson.queue.host;

import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.Crc32C;

/**
 * Makes batches that have only some of a batch's records, as compaction would leave them, and no
 * compression. The batch is read once, however many parts are cut from it.
 */
final class BatchCutter {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /** The attributes follow the checksum, which covers all from them on. */
  private static final int ATTRIBUTES = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;

  private static final int CODEC_MASK = 0x07;

  /**
   * This is done on the partition's shard. A batch that is longer, unpacked, is handed out whole.
   */
  private static final int MAX_BYTES = 2 << 20;

  private final ByteBuffer batch;
  private final ByteBuffer records;

  /** Where each record begins, and at last the end. Empty if the batch cannot be cut. */
  private final int[] positions;

  private BatchCutter(ByteBuffer batch, ByteBuffer records, int[] positions) {
    this.batch = batch;
    this.records = records;
    this.positions = positions;
  }

  static BatchCutter of(ByteBuffer batch) {
    int count = RecordBatches.view(batch).countOrNull();
    var out = new ByteBufferOutputStream(Math.min(batch.remaining(), MAX_BYTES));
    RecordReader.Sink whileItFits =
        (piece, from, length) -> {
          if (out.position() + length > MAX_BYTES) {
            throw new IOException("too long to cut");
          }
          out.write(piece, from, length);
        };
    int[] positions = new int[Math.min(count, MAX_BYTES / Integer.BYTES) + 1];
    try (RecordReader reader = RecordReader.ofStored(batch)) {
      // A record has seven bytes at least, so the bytes run out before the positions do.
      for (int i = 1; reader.copyNext(whileItFits); i++) {
        positions[i] = out.position();
      }
      return new BatchCutter(batch, out.buffer(), positions);
    } catch (IOException _) {
      return new BatchCutter(batch, ByteBuffer.allocate(0), new int[0]);
    }
  }

  /** The records are counted from 0. The whole batch is the answer if a part is no shorter. */
  ByteBuffer cut(int from, int to) {
    int length = positions.length == 0 ? batch.remaining() : positions[to] - positions[from];
    if (HEADER_BYTES + length >= batch.remaining()) {
      return batch.duplicate();
    }
    ByteBuffer part = ByteBuffer.allocate(HEADER_BYTES + length);
    part.put(0, batch, batch.position(), HEADER_BYTES);
    part.put(HEADER_BYTES, records, positions[from], length);
    part.putInt(Records.SIZE_OFFSET, part.limit() - Records.LOG_OVERHEAD);
    part.putShort(ATTRIBUTES, (short) (part.getShort(ATTRIBUTES) & ~CODEC_MASK));
    part.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, to - from);
    long checksum = Crc32C.compute(part, ATTRIBUTES, part.limit() - ATTRIBUTES);
    return part.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum);
  }

  long sizeBytes() {
    return records.capacity() + (long) Integer.BYTES * positions.length;
  }
}
