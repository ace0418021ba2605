package dev.keelson.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordScanTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void smallBatchTakesLittleMemoryWhateverItsFrameDeclares() {
    var batches = new ArrayList<>(CraftedBatches.ofOtherClients());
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

  @Test
  void inputThatUnpacksToNothingCountsAsTheLoopsWork() {
    var validator = new BatchValidator(new SimLoop(new Scheduler(1)), Runnable::run, Runnable::run);
    ByteBuffer batch = CraftedBatches.withEmptyDeflateBlocks();

    assertThat(validator.scanNow(batch, RecordBatches.view(batch)))
        .isInstanceOf(RecordScan.Sound.class);
    assertThat(validator.scanNow(batch, RecordBatches.view(batch))).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void bodyThatIsCutShortAnywhereIsRefused(CompressionType codec) {
    byte[] body = CraftedBatches.packed(codec, CraftedBatches.records());

    for (int length = 0; length < body.length; length++) {
      assertThat(RecordScan.of(CraftedBatches.of(codec, Arrays.copyOf(body, length))))
          .isInstanceOf(RecordScan.Unsound.class);
    }
  }

  /** The bytes repeat at every distance, so that literals and matches have all kinds of length. */
  @ParameterizedTest
  @EnumSource
  void batchOfManyBlocksIsReadAsItWasWritten(CompressionType codec) {
    var random = new SplittableRandom(1);
    var values = new ArrayList<ByteBuffer>();
    for (int i = 0; i < 300; i++) {
      byte[] part = new byte[1 + random.nextInt(2 + 3 * i)];
      random.nextBytes(part);
      byte[] value = new byte[random.nextInt(5_000)];
      IntStream.range(0, value.length).forEach(at -> value[at] = part[at % part.length]);
      values.add(ByteBuffer.wrap(value));
    }
    var records = values.stream().map(SimpleRecord::new).toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.of(codec).build(), records).buffer();

    var read = new ArrayList<ByteBuffer>();
    RecordReader.forEachValue(batch, read::add);

    assertThat(RecordScan.of(batch)).isInstanceOf(RecordScan.Sound.class);
    assertThat(read).isEqualTo(values);
  }
}
