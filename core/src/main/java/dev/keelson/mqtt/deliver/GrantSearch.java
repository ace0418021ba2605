package dev.keelson.mqtt.deliver;

import dev.keelson.mqtt.position.Denial;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds where a session begins in an old partition that it has not been reading: at what was stored
 * since it was last denied the partition, or found it absent. For a grant, that is the first batch
 * under newer rules. A leader may have heard of them late, so the batches just before count too, as
 * far back as they are dated since the denial.
 */
record GrantSearch(
    Sources sources, long partitionId, Denial denial, Consumer<Optional<Long>> answer) {
  private static final long AHEAD_MILLIS = 60_000;

  void start() {
    PartitionEnd.find(sources, partitionId, end -> end.ifPresentOrElse(this::onEnd, this::fail));
  }

  private void onEnd(PartitionEnd end) {
    long backAt = sources.settled().offsetOfReturn(partitionId, denial);
    long latest = backAt == Reading.UNKNOWN ? end.offset() : Math.min(backAt, end.offset());
    if (denial.untilMillis() == Long.MAX_VALUE) {
      finish(latest);
      return;
    }
    Milestones.NewRules rules = end.milestones().rulesAfter(denial.untilVersion());
    findByTime(
        denial.untilMillis(),
        since -> {
          if (rules == null) { // Below level 6, or if the leader knows of no newer rules.
            unlessDatedAhead(since, latest);
          } else if (rules.firstVersion() > denial.untilVersion()) {
            unlessDatedAhead(since, rules.offset());
          } else {
            // The denial falls among changes whose offsets are forgotten.
            Milestones.NewRules next = end.milestones().rulesAfter(rules.lastVersion());
            unlessDatedAhead(
                Math.max(since, rules.offset()), next == null ? end.offset() : next.offset());
          }
        });
  }

  /** A batch that is dated ahead answers every search by time. */
  private void unlessDatedAhead(long since, long end) {
    findByTime(
        sources.partitions().clock().latestMillis() + AHEAD_MILLIS,
        ahead -> {
          if (since < ahead) {
            finish(Math.min(since, end));
          } else {
            bisect(since, end, end - 1);
          }
        });
  }

  /** Unlike a search by time, this is not led astray by a few batches that are dated ahead. */
  private void bisect(long low, long high, long probe) {
    if (low >= high) {
      finish(high);
      return;
    }
    sources
        .partitions()
        .read(
            partitionId,
            probe,
            1,
            0,
            Isolation.STORED,
            result -> {
              if (!(result instanceof ReadResult.Batches read)) {
                fail();
              } else if (read.batches().isEmpty() || isSinceDenial(read.batches().getFirst())) {
                bisect(low, probe, (low + probe) / 2);
              } else {
                bisect(probe + 1, high, (probe + 1 + high) / 2);
              }
            });
  }

  private boolean isSinceDenial(ByteBuffer batch) {
    return RecordBatches.view(batch).maxTimestamp() >= denial.untilMillis();
  }

  private void findByTime(long millis, LongConsumer then) {
    sources
        .partitions()
        .findByTime(partitionId, millis, found -> found.ifPresentOrElse(then, this::fail));
  }

  private void finish(long offset) {
    answer.accept(Optional.of(offset));
  }

  private void fail() {
    answer.accept(Optional.empty());
  }
}
