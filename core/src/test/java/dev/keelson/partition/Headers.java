package dev.keelson.partition;

import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A Kafka client's batches that claim any number of records. A partition reads only the header. */
public final class Headers {
  private static final int LAST_OFFSET_DELTA_AT = 23;

  private Headers() {}

  public static ByteBuffer batch(long producer, int epoch, int sequence, int records) {
    var record = new SimpleRecord(1, new byte[4]);
    return MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            producer < 0 ? producer : producer + 1,
            (short) epoch,
            sequence,
            record)
        .buffer()
        .putInt(LAST_OFFSET_DELTA_AT, records - 1);
  }
}
