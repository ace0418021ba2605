package dev.keelson.http.groups;

import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.BatchValidator;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.RecordScan;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Asks a partition's leader, wherever it is, for the offset that a reset names. */
record OffsetFinder(Partitions partitions, BatchValidator scanner) {
  /** The answer is empty if the leader cannot give it now. */
  void find(long partitionId, ResetRequest request, Consumer<OptionalLong> done) {
    Long timeMillis = request.timeMillis();
    if (timeMillis != null) {
      partitions.findByTime(
          partitionId,
          timeMillis,
          batchOffset ->
              batchOffset.ifPresentOrElse(
                  offset -> findInBatch(partitionId, offset, timeMillis, done),
                  () -> done.accept(batchOffset)));
      return;
    }
    // A group may be beyond an open transaction, so the stable offset is no bound.
    partitions.findExtent(
        partitionId,
        extent ->
            done.accept(
                extent == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(
                        request.offsetWithin(extent.startOffset(), extent.endOffset()))));
  }

  private void findInBatch(
      long partitionId, long offset, long timeMillis, Consumer<OptionalLong> done) {
    partitions.read(
        partitionId,
        offset,
        1,
        0,
        result -> {
          if (!(result instanceof ReadResult.Batches read)) {
            done.accept(OptionalLong.empty());
          } else if (read.batches().isEmpty()) {
            done.accept(OptionalLong.of(offset));
          } else {
            scan(RecordBatches.copy(read.batches().getFirst()), offset, timeMillis, done);
          }
        });
  }

  /** If no record matches, the answer is {@code offset}, so that no message is skipped. */
  private void scan(ByteBuffer batch, long offset, long timeMillis, Consumer<OptionalLong> done) {
    long baseOffset = RecordBatches.view(batch).baseOffset();
    scanner.searchLater(
        batch,
        new RecordScan.Sought(timeMillis, offset - baseOffset),
        result ->
            done.accept(
                OptionalLong.of(
                    result instanceof RecordScan.Sound sound && sound.foundIndex() >= 0
                        ? baseOffset + sound.foundIndex()
                        : offset)));
  }
}
