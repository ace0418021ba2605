package dev.keelson.partition.fetch;

import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.EpochEnd;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.state.Payload;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a leader epoch ended that may have been forgotten, by a binary search of the epochs
 * that the batches are stamped with. The end is the first batch of a later epoch that is still in
 * the log. A refusal would not do: a consumer would wait for ever, or go on from the log's end.
 */
final class EpochSearch {
  private final PartitionReader log;
  private final int asked;
  private final Consumer<@Nullable EpochEnd> done;

  /** The batches that are still to be looked at lie between these offsets. */
  private long lowOffset;

  private long highOffset;
  private EpochEnd best;

  /**
   * {@code remembered} is right unless there are batches of a later epoch from {@code fromOffset}
   * on.
   */
  EpochSearch(
      PartitionReader log,
      int asked,
      long fromOffset,
      EpochEnd remembered,
      Consumer<@Nullable EpochEnd> done) {
    this.log = log;
    this.asked = asked;
    this.done = done;
    lowOffset = Math.max(fromOffset, log.startOffset());
    highOffset = remembered.endOffset();
    best = remembered;
  }

  /** Usually nothing has been forgotten, and the last batch shows that. */
  void begin() {
    probe(highOffset - 1);
  }

  private void probe(long offset) {
    if (lowOffset >= highOffset) {
      done.accept(best);
    } else {
      read(offset, offset);
    }
  }

  /** There is no stamped batch from {@code probeOffset} up to {@code offset}. */
  private void read(long probeOffset, long offset) {
    log.read(
        offset,
        1,
        result -> {
          if (result instanceof ReadResult.Batches found && !found.batches().isEmpty()) {
            narrow(probeOffset, found.batches().getFirst());
          } else {
            done.accept(null);
          }
        });
  }

  private void narrow(long probeOffset, ByteBuffer batch) {
    int epoch = Payload.leaderEpochOfBatch(batch);
    long baseOffset = Payload.baseOffsetOfBatch(batch);
    long endOffset = Payload.endOffsetOfBatch(batch);
    if (epoch < 0 && endOffset < highOffset) {
      read(probeOffset, endOffset); // It only stands for what compaction has removed.
      return;
    }
    if (epoch < 0 || baseOffset >= highOffset) {
      highOffset = probeOffset;
    } else if (epoch > asked) {
      highOffset = Math.min(probeOffset, baseOffset);
      best = new EpochEnd(best.epoch(), baseOffset);
    } else {
      lowOffset = endOffset;
      best = new EpochEnd(epoch, best.endOffset());
    }
    probe(lowOffset + (highOffset - lowOffset) / 2);
  }
}
