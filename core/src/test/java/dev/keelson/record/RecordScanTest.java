package dev.keelson.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.Test;

class RecordScanTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void smallBatchTakesLittleMemoryWhateverItsFrameDeclares() {
    var batches = new ArrayList<ByteBuffer>();
    batches.add(CraftedBatches.withLargeLz4Blocks());
    for (CompressionType codec : CompressionType.values()) {
      batches.add(CraftedBatches.of(codec, CraftedBatches.packed(codec, CraftedBatches.records())));
    }

    for (ByteBuffer batch : batches) {
      assertThat(RecordScan.of(batch)).isInstanceOf(RecordScan.Sound.class);
      long beforeBytes = THREADS.getCurrentThreadAllocatedBytes();
      RecordScan.of(batch);
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(16 << 10);
    }
  }
}
