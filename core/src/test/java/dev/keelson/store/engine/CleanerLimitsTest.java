package dev.keelson.store.engine;

import static dev.keelson.store.engine.KeyedLog.FOR_EVER;
import static dev.keelson.store.engine.KeyedLog.eager;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.StoredLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a partition holds can end its own cleaning, and nothing else. */
class CleanerLimitsTest {
  private final StoreRig rig = new StoreRig(1);
  private final KeyedLog odd = KeyedLog.create(rig, 1);

  @Test
  void errorInReadingOnePartitionLeavesTheOthersToBeCompacted() {
    KeyedLog other = KeyedLog.create(rig, 2);
    compactOddBy(
        _ -> {
          throw new StackOverflowError();
        });
    odd.save("a=1", "a=2");
    rig.runMillis(3_000);
    other.compact(eager(FOR_EVER));
    other.save("a=1", "a=2");
    rig.runMillis(3_000);

    assertThat(rig.failures).isEmpty();
    assertThat(odd.read()).hasSize(2);
    assertThat(other.read()).hasSize(1);
  }

  @Test
  void logThatCannotBeCompactedIsCountedUntilItsBatchHasBeenDeleted() {
    compactOddBy(
        payload -> {
          if (BatchFilter.INSTANCE.endOffset(payload) == 1) {
            throw new IllegalStateException("too large");
          }
          return payload;
        });
    odd.save("a=1");
    odd.save("a=2");
    rig.runMillis(3_000);
    assertThat(rig.store.uncompactableLogs()).isEqualTo(1);

    odd.log().allow(odd.log().allowed().max(new CleanupOffsets(1, 0, 0)));
    rig.runMillis(35_000);

    assertThat(rig.store.uncompactableLogs()).isZero();
  }

  @Test
  void batchThatCannotBeWrittenAgainKeepsOnlyItselfAndTombstonesUntilItsKeysAreReplaced() {
    rig.allowWhatIsDue(odd.log())
        .compact(new StoredLog.Compaction(eager(0), new Bulky(), () -> Long.MAX_VALUE));
    odd.save("a=1", "b=1");
    odd.save("a=", "c=1");
    rig.runMillis(3_000);
    odd.save("c=2");
    odd.save("c=3");
    rig.runMillis(60_000);

    assertThat(odd.read().values()).containsExactly("a=1", "b=1", "a=", "c=3");
    assertThat(rig.store.uncompactableLogs()).isEqualTo(1);

    odd.save("b=2");
    rig.runMillis(60_000);

    assertThat(odd.read().values()).containsExactly("c=3", "b=2");
    assertThat(rig.store.uncompactableLogs()).isZero();
  }

  @Test
  void batchThatCannotBeWrittenAgainLetsAnyNumberOfLaterKeysBeCompacted() {
    rig.allowWhatIsDue(odd.log())
        .compact(new StoredLog.Compaction(eager(0), new Bulky(), () -> Long.MAX_VALUE));
    odd.save("a=1", "b=1");
    odd.save("a=2");
    for (int key = 0; key < rig.settings.cleanerMapBytes() / 16; key += 2) {
      odd.save(key + "=1", (key + 1) + "=1");
    }
    odd.save("c=1");
    odd.save("c=2");
    rig.runMillis(120_000);

    assertThat(odd.read().values().stream().filter(record -> record.startsWith("c=")))
        .as("the values of c")
        .containsExactly("c=2");
  }

  @Test
  void batchThatCannotBeWrittenAgainGoesThoughItsKeysAreReplacedFarApart() {
    rig.allowWhatIsDue(odd.log())
        .compact(new StoredLog.Compaction(eager(0), new Bulky(), () -> Long.MAX_VALUE));
    odd.save("a=1", "b=1");
    odd.save("a=");
    for (int key = 0; key < rig.settings.cleanerMapBytes() / 16; key += 2) {
      odd.save(key + "=1", (key + 1) + "=1");
    }
    rig.runMillis(60_000);
    assertThat(odd.read().values()).startsWith("a=1", "b=1", "a=");

    odd.save("b=2");
    rig.runMillis(180_000);

    assertThat(odd.read().values()).doesNotContain("a=1", "b=1", "a=").endsWith("b=2");
    assertThat(rig.store.uncompactableLogs()).isZero();
  }

  @Test
  void logThatIsHeldBackGetsPastLaterBatchesThatUnpackToMuch() {
    odd.save("a=1", "b=1");
    odd.save("a=2");
    for (int key = 0; key < rig.settings.cleanerMapBytes() / 8; key += 2) {
      odd.save(key + "=1", (key + 1) + "=1");
    }
    var large = new SimpleRecord(0, new byte[1], new byte[4 << 20]);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.zstd().build(), large).buffer();
    IntStream.range(0, 15).forEach(_ -> odd.save(batch.duplicate()));
    odd.save("c=1");
    odd.save("c=2");
    rig.runMillis(3_000);
    rig.allowWhatIsDue(odd.log())
        .compact(new StoredLog.Compaction(eager(0), new Bulky(), () -> Long.MAX_VALUE));
    rig.runMillis(60_000);

    assertThat(odd.read().values().stream().filter(record -> record.startsWith("c=")))
        .as("the values of c")
        .containsExactly("c=2");
  }

  @Test
  void batchesThatUnpackToMuchDoNotKeepAnotherLogWaiting() {
    KeyedLog other = KeyedLog.create(rig, 2);
    var large = new SimpleRecord(0, new byte[1], new byte[4 << 20]);
    var turns = new ArrayList<KeyedLog>();
    for (KeyedLog log : List.of(odd, other)) {
      for (int i = 0; i < 20; i++) {
        log.save(MemoryRecords.withRecords(Compression.zstd().build(), large).buffer());
      }
    }
    for (KeyedLog log : List.of(odd, other)) {
      var format = new Watched(() -> turns.add(log));
      rig.allowWhatIsDue(log.log())
          .compact(new StoredLog.Compaction(eager(FOR_EVER), format, () -> Long.MAX_VALUE));
    }

    rig.runUntil(() -> turns.containsAll(List.of(odd, other)));

    assertThat(4 * Math.max(turns.indexOf(odd), turns.indexOf(other)))
        .as("MiB unpacked before the other log's turn")
        .isLessThanOrEqualTo(64);
  }

  /** There are more such logs than side lanes. */
  @Test
  void logsThatUnpackToMuchAreCompactedWhileTheOthersGoOn() {
    var large = new SimpleRecord(0, new byte[1], new byte[4 << 20]);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.zstd().build(), large).buffer();
    var heavy = LongStream.range(2, 7).mapToObj(id -> KeyedLog.create(rig, id)).toList();
    for (KeyedLog log : heavy) {
      IntStream.range(0, 30).forEach(_ -> log.save(batch.duplicate()));
    }
    for (KeyedLog log : heavy) {
      var slow = new Watched(() -> rig.disk.spendInTask(Nanos.millis(100)));
      rig.allowWhatIsDue(log.log())
          .compact(new StoredLog.Compaction(eager(FOR_EVER), slow, () -> Long.MAX_VALUE));
    }
    rig.runMillis(2_000);
    odd.compact(eager(FOR_EVER));
    odd.save("a=1", "a=2");

    rig.runUntil(() -> odd.log().baseIndex() > 0);
    assertThat(heavy).as("the heavy logs").allMatch(log -> log.log().baseIndex() == 0);

    rig.runMillis(120_000);
    assertThat(heavy).allMatch(log -> log.read().size() == 1);
  }

  /** A producer may have compressed a batch fifty times as well as the cleaner does. */
  @Test
  void batchesThatGrowAreNotAllHeldAtOnce() {
    int chunkBytes = rig.settings.chunkBytes();
    var heldBytesByStep = new HashMap<Long, Integer>();
    compactOddBy(
        payload -> {
          heldBytesByStep.merge(rig.loop.nanos(), chunkBytes / 2, Integer::sum);
          return ByteBuffer.allocate(chunkBytes / 2).put(payload.duplicate()).clear();
        });
    for (int i = 0; i < 20; i++) {
      odd.save("a=" + i);
    }
    rig.runMillis(3_000);

    assertThat(odd.log().baseIndex()).isEqualTo(20);
    assertThat(heldBytesByStep.values()).allMatch(bytes -> bytes <= chunkBytes);
  }

  private void compactOddBy(UnaryOperator<ByteBuffer> rewrite) {
    rig.allowWhatIsDue(odd.log())
        .compact(
            new StoredLog.Compaction(
                eager(FOR_EVER), new Rewriting(rewrite), () -> Long.MAX_VALUE));
  }

  private record Rewriting(UnaryOperator<ByteBuffer> rewrite) implements Batches {
    @Override
    public ByteBuffer filter(ByteBuffer payload, Filter filter) {
      return rewrite.apply(payload);
    }
  }

  private record Watched(Runnable onFilter) implements Batches {
    @Override
    public @Nullable ByteBuffer filter(ByteBuffer payload, Filter filter) throws IOException {
      onFilter.run();
      return BatchFilter.INSTANCE.filter(payload, filter);
    }
  }

  /** The log's first batch can be kept or dropped, but no part of it fits in a batch. */
  record Bulky() implements Batches {
    @Override
    public @Nullable ByteBuffer filter(ByteBuffer payload, Filter filter) throws IOException {
      ByteBuffer kept = BatchFilter.INSTANCE.filter(payload, filter);
      if (Payload.baseOffset(payload) == 0 && kept != null && !kept.equals(payload)) {
        throw new IOException("too large");
      }
      return kept;
    }
  }

  interface Batches extends RecordFormat {
    @Override
    default long writer(ByteBuffer payload) {
      return BatchFilter.INSTANCE.writer(payload);
    }

    @Override
    default ByteBuffer supersede(ByteBuffer payload) {
      return BatchFilter.INSTANCE.supersede(payload);
    }

    @Override
    default ByteBuffer placeholder(long endOffset) {
      return BatchFilter.INSTANCE.placeholder(endOffset);
    }

    @Override
    default boolean isPlaceholder(ByteBuffer payload) {
      return BatchFilter.INSTANCE.isPlaceholder(payload);
    }

    @Override
    default long endOffset(ByteBuffer payload) {
      return BatchFilter.INSTANCE.endOffset(payload);
    }

    @Override
    default long timeMillis(ByteBuffer payload) {
      return BatchFilter.INSTANCE.timeMillis(payload);
    }
  }
}
