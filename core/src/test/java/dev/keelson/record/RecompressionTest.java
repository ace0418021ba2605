package dev.keelson.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Partitions;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecompressionTest {
  private static ByteBuffer batchOfZeros(int bytes) {
    var record = new SimpleRecord(1, "k".getBytes(UTF_8), new byte[bytes]);
    return MemoryRecords.withRecords(Compression.gzip().build(), record).buffer();
  }

  /** The window is the one size that a frame tells. The compressor's tables are set with it. */
  @Test
  void highestZstdLevelTakesNoLargerWindowThanTheUsualOne() {
    assertThat(windowLogAt(19)).isEqualTo(windowLogAt(3));
  }

  private static int windowLogAt(int level) {
    var converted =
        Recompression.of(
            batchOfZeros(1 << 20), new RecordRules.Codec(CompressionType.ZSTD, level), 1 << 20);
    assertThat(RecordScan.of(converted.batch())).isInstanceOf(RecordScan.Sound.class);
    return 10 + (converted.batch().get(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + 5) >> 3);
  }

  @Test
  void compactedTopicTakesOnlyWhatItCouldStoreUncompressed() {
    int overheadBytes =
        RecordBatches.build(new SimpleRecord(1, "k".getBytes(UTF_8), new byte[4 << 20])).remaining()
            - (4 << 20);
    int mostBytes = Partitions.MAX_BATCH_BYTES - overheadBytes;

    assertThat(refusalOf(mostBytes, true)).isNull();
    assertThat(refusalOf(mostBytes + 1, false)).isNull();
    assertThat(refusalOf(mostBytes + 1, true))
        .extracting(Refusal::error)
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  private static @Nullable Refusal refusalOf(int valueBytes, boolean compacts) {
    ByteBuffer batch = batchOfZeros(valueBytes);
    var rules =
        new RecordRules(compacts, false, Long.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE, null);
    return rules.admit(
        RecordBatches.view(batch), (RecordScan.Sound) RecordScan.of(batch), false, () -> 1);
  }
}
