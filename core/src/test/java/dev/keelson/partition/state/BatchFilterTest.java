package dev.keelson.partition.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.keelson.record.CraftedBatches;
import dev.keelson.record.RecordBatches;
import dev.keelson.store.RecordFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchFilterTest {
  private static final RecordFormat FORMAT = BatchFilter.INSTANCE;

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void recordsThatStayAreUnchangedInABatchWithTheSameHeader(CompressionType codec)
      throws IOException {
    ByteBuffer payload = payload(codec);
    DefaultRecordBatch before = RecordBatches.view(Payload.batch(payload));

    ByteBuffer filtered = requireNonNull(FORMAT.filter(payload, (at, _, _, _) -> at % 3 == 0));

    DefaultRecordBatch after = RecordBatches.view(Payload.batch(filtered));
    after.ensureValid();
    assertThat(records(after))
        .isEqualTo(records(before).stream().filter(record -> record.offset() % 3 == 0).toList());
    assertThat(List.of(after.baseOffset(), after.lastOffset(), after.producerId()))
        .containsExactly(1_000L, 1_029L, 7L);
    assertThat(after.partitionLeaderEpoch()).isEqualTo(4);
    assertThat(after.compressionType()).isEqualTo(codec);
    assertThat(after.maxTimestamp()).as("that of offset 1002").isEqualTo(498);
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void equalKeysHaveEqualDigestsAndAWholeBatchIsNotCopied(CompressionType codec)
      throws IOException {
    ByteBuffer payload = payload(codec);
    var digests = new HashSet<List<Long>>();
    var tombstones = new ArrayList<Long>();

    ByteBuffer filtered =
        FORMAT.filter(
            payload,
            (offset, high, low, isTombstone) -> {
              digests.add(List.of(high, low));
              return !isTombstone || tombstones.add(offset);
            });

    assertThat(filtered).isSameAs(payload);
    assertThat(digests).hasSize(10);
    assertThat(tombstones).containsExactly(1_005L);
    assertThat(FORMAT.filter(payload, (_, _, _, _) -> false)).isNull();
  }

  @Test
  void batchThatIsCutShortIsAnErrorAndNotAnEmptyBatch() {
    ByteBuffer payload = payload(CompressionType.NONE);
    payload.putInt(Payload.BATCH + DefaultRecordBatch.RECORDS_COUNT_OFFSET, 31);

    assertThatIOException().isThrownBy(() -> FORMAT.filter(payload, (_, _, _, _) -> false));
  }

  @Test
  void storedBatchOfAnyNumberOfFramesIsCompacted() throws IOException {
    var batches = new ArrayList<>(CraftedBatches.withSeveralFrames());
    batches.add(CraftedBatches.afterEmptyGzipMembers(50_000));

    for (ByteBuffer batch : batches) {
      ByteBuffer filtered = FORMAT.filter(Payload.of(7, batch), (at, _, _, _) -> at == 1);

      assertThat(records(RecordBatches.view(Payload.batch(requireNonNull(filtered)))))
          .extracting(record -> UTF_8.decode(record.value()).toString())
          .containsExactly("b");
    }
  }

  @Test
  void placeholderIsAValidBatchWithNoRecords() {
    DefaultRecordBatch batch = RecordBatches.view(Payload.batch(FORMAT.placeholder(42)));

    batch.ensureValid();
    assertThat(batch.nextOffset()).isEqualTo(42);
    assertThat(records(batch)).isEmpty();
  }

  /** Ten keys, from empty to 27 KB, whose times fall. */
  private static ByteBuffer payload(CompressionType codec) {
    Header[] headers = {new RecordHeader("h", new byte[] {1})};
    SimpleRecord[] records =
        IntStream.range(0, 30)
            .mapToObj(
                i ->
                    new SimpleRecord(
                        500 - i,
                        "key".repeat(i % 10 * 1_000).getBytes(UTF_8),
                        i == 5 ? null : ("value " + i).repeat(i * 100).getBytes(UTF_8),
                        headers))
            .toArray(SimpleRecord[]::new);
    var batch =
        MemoryRecords.withIdempotentRecords(
            Compression.of(codec).build(), 7, (short) 0, 0, records);
    ByteBuffer payload = Payload.of(7, batch.buffer());
    Payload.stamp(payload, 1_000, 4);
    return payload;
  }

  private static List<Record> records(DefaultRecordBatch batch) {
    var records = new ArrayList<Record>();
    batch.forEach(records::add);
    return records;
  }

  /** The value repeats itself from further back than the codec looks when it packs it again. */
  @Test
  void batchThatItsCodecCannotPackAgainIsStoredInAnotherWay() throws IOException {
    byte[] period = new byte[60_000];
    new Random(1).nextBytes(period);
    var value = ByteBuffer.allocate(250 * period.length);
    IntStream.range(0, 250).forEach(_ -> value.put(period));
    var batch =
        MemoryRecords.withRecords(
            Compression.gzip().level(1).build(),
            new SimpleRecord(1, "k".getBytes(UTF_8), "old".getBytes(UTF_8)),
            new SimpleRecord(1, "big".getBytes(UTF_8), value.array()));

    ByteBuffer filtered = FORMAT.filter(Payload.of(7, batch.buffer()), (at, _, _, _) -> at == 1);

    DefaultRecordBatch after = RecordBatches.view(Payload.batch(requireNonNull(filtered)));
    after.ensureValid();
    assertThat(records(after)).hasSize(1);
    assertThat(records(after).getFirst().value().equals(value.flip())).isTrue();
  }

  /** Only a batch that was stored before its topic was compacted can unpack to this much. */
  @Test
  void batchThatNoCodecPacksAsWellAsItsProducerDidCannotBeFiltered() {
    ByteBuffer payload = Payload.of(7, CraftedBatches.ofShortestMatches());

    assertThatIOException()
        .isThrownBy(() -> FORMAT.filter(payload, (at, _, _, _) -> at == 1))
        .withMessageContaining("too large");
  }
}
