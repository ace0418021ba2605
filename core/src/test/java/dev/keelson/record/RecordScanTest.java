package dev.keelson.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import com.sun.management.ThreadMXBean;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.Snappy;

class RecordScanTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void smallBatchTakesLittleMemoryWhateverItsFrameDeclares() {
    var batches = new ArrayList<>(CraftedBatches.ofOtherClients());
    for (CompressionType codec : CompressionType.values()) {
      batches.add(CraftedBatches.of(codec, CraftedBatches.packed(codec, CraftedBatches.records())));
    }

    assertThat(batches)
        .allSatisfy(batch -> assertThat(heapBytesToScan(batch)).isLessThan(16 << 10));
  }

  /** Seven threads decode, and no budget of the heap has room for a block on each. */
  @Test
  void blockOfMegabytesIsNotUnpackedOnTheHeap() throws IOException {
    var value = ByteBuffer.wrap("left the depot ".repeat(250_000).getBytes(UTF_8));
    ByteBuffer plain = RecordBatches.build(new SimpleRecord(value), new SimpleRecord(new byte[1]));
    byte[] records = Utils.toArray(plain.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD));
    var lz4 = new ByteArrayOutputStream();
    try (var out = new LZ4FrameOutputStream(lz4, LZ4FrameOutputStream.BLOCKSIZE.SIZE_4MB)) {
      out.write(records);
    }

    for (ByteBuffer batch :
        List.of(
            CraftedBatches.of(CompressionType.SNAPPY, Snappy.compress(records)),
            CraftedBatches.of(CompressionType.LZ4, lz4.toByteArray()))) {
      assertThat(heapBytesToScan(batch)).isLessThan(16 << 10);
      assertThat(values(batch)).containsExactly(value, ByteBuffer.allocate(1));
    }
  }

  /** The format forbids a match in a block's last 12 bytes, but Kafka's reader allows it. */
  @Test
  void lz4BlockWhoseLastMatchIsLateIsAccepted() {
    String block = "f002" + "10000000026b026100" + "20000202026b1261" + "0100" + "506161616100";
    byte[] frame = CraftedBatches.hex("04224d18607073" + "1b000000" + block + "00000000");
    ByteBuffer batch = CraftedBatches.of(CompressionType.LZ4, frame);

    assertThat(RecordBatches.view(batch)).hasSize(2);
    assertThat(RecordScan.of(batch)).isInstanceOf(RecordScan.Sound.class);
  }

  /** The frame asks for a window of 256 MiB, and begins with 150 KB of empty blocks. */
  @Test
  void paddedZstandardFrameThatJavasConsumerCannotReadIsRefused() {
    byte[] records = CraftedBatches.records();
    ByteBuffer batch =
        CraftedBatches.of(
            CompressionType.ZSTD,
            CraftedBatches.hex("28b52ffd8090%02x000000".formatted(records.length)),
            new byte[150_000],
            CraftedBatches.hex("%02x0000".formatted(records.length << 3 | 1)),
            records);

    assertThatException().isThrownBy(() -> RecordBatches.view(batch).iterator());
    assertThat(RecordScan.of(batch)).isInstanceOf(RecordScan.Unsound.class);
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

    assertThat(RecordScan.of(batch)).isInstanceOf(RecordScan.Sound.class);
    assertThat(values(batch)).isEqualTo(values);
  }

  /** The first scan may load classes. */
  private static long heapBytesToScan(ByteBuffer batch) {
    assertThat(RecordScan.of(batch)).isInstanceOf(RecordScan.Sound.class);
    long beforeBytes = THREADS.getCurrentThreadAllocatedBytes();
    RecordScan.of(batch);
    return THREADS.getCurrentThreadAllocatedBytes() - beforeBytes;
  }

  private static List<ByteBuffer> values(ByteBuffer batch) {
    var values = new ArrayList<ByteBuffer>();
    RecordReader.forEachValue(batch, values::add);
    return values;
  }
}
