package dev.keelson.cluster.returned;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The steps of one attempt at a copy. Each goes on by its callback, or else ends the attempt by
 * giving {@code failed} a sentence for the operator.
 */
record Attempt(Loop loop, Cluster cluster, Partitions partitions, Consumer<String> failed) {
  /** A leader rations what it sends to readers on other nodes. */
  private static final long READ_AGAIN_NANOS = Nanos.millis(20);

  private static final int READS = 5;

  /** Makes an attempt that fails in the given way. */
  interface Factory {
    Attempt begin(Consumer<String> failed);
  }

  /** {@code batches} are all that have messages, from the offset that was read to the next. */
  record Page(List<ByteBuffer> batches, long nextOffset, long endOffset) {
    boolean isLast() {
      return nextOffset >= endOffset;
    }
  }

  void fail(String why) {
    failed.accept(why);
  }

  void read(long partitionId, long offset, Consumer<Page> done) {
    read(partitionId, offset, Isolation.MESSAGES, done);
  }

  void read(long partitionId, long offset, Isolation isolation, Consumer<Page> done) {
    read(partitionId, offset, isolation, READS, page -> loop.execute(() -> done.accept(page)));
  }

  private void read(
      long partitionId, long offset, Isolation isolation, int readsLeft, Consumer<Page> done) {
    partitions.read(
        partitionId,
        offset,
        Chunks.MAX_BYTES,
        0,
        isolation,
        result -> {
          switch (result) {
            case ReadResult.Batches found -> done.accept(pageOf(found));
            case ReadResult.OutOfRange(long start, long end, _) ->
                done.accept(new Page(List.of(), offset < start ? start : end, end));
            case ReadResult.Unavailable _ when readsLeft > 1 ->
                loop.schedule(
                    READ_AGAIN_NANOS,
                    () -> read(partitionId, offset, isolation, readsLeft - 1, done));
            case ReadResult.Unavailable _ -> fail("A partition cannot be read.");
          }
        });
  }

  /** The attempt fails while the partition cannot tell. */
  void findStableOffset(long partitionId, LongConsumer done) {
    findStableOffset(partitionId, READS, done);
  }

  private void findStableOffset(long partitionId, int readsLeft, LongConsumer done) {
    partitions.findExtent(
        partitionId,
        extent -> {
          if (extent != null && extent.stableOffset().isPresent()) {
            loop.execute(() -> done.accept(extent.stableOffset().getAsLong()));
          } else if (readsLeft > 1) {
            loop.schedule(
                READ_AGAIN_NANOS, () -> findStableOffset(partitionId, readsLeft - 1, done));
          } else {
            fail("A partition cannot be read.");
          }
        });
  }

  /**
   * Gives {@code visitor} each page that begins between the offsets, with what goes on to the next.
   * What is published meanwhile is not waited for.
   */
  void scan(
      long partitionId,
      long fromOffset,
      long endOffset,
      Isolation isolation,
      BiConsumer<List<ByteBuffer>, Runnable> visitor,
      Runnable done) {
    if (fromOffset >= endOffset) {
      done.run();
      return;
    }
    read(
        partitionId,
        fromOffset,
        isolation,
        page -> {
          long end = Math.min(endOffset, page.endOffset());
          visitor.accept(
              page.batches(),
              () -> scan(partitionId, page.nextOffset(), end, isolation, visitor, done));
        });
  }

  private static Page pageOf(ReadResult.Batches found) {
    List<ByteBuffer> all = found.batches();
    return new Page(
        all.stream().filter(each -> Chunks.messagesIn(each) > 0).map(RecordBatches::copy).toList(),
        all.isEmpty() ? found.endOffset() : RecordBatches.offsetAfter(all.getLast()),
        found.endOffset());
  }

  /**
   * An attempt that has timed out may have left batches in the log. This waits for their commit.
   */
  void flush(LeaderHandle leader, Runnable done) {
    leader.trimBefore(0, outcome -> requireSaved(List.of(outcome), done));
  }

  /** If this fails, any of the batches may have been saved, but none in a later leadership. */
  void append(LeaderHandle leader, List<ByteBuffer> batches, Runnable done) {
    var outcomes = new ArrayList<Outcome>();
    for (ByteBuffer batch : batches) {
      leader.append(
          batch,
          outcome -> {
            outcomes.add(outcome);
            if (outcomes.size() == batches.size()) {
              requireSaved(outcomes, done);
            }
          });
    }
    if (batches.isEmpty()) {
      done.run();
    }
  }

  /** Has a partition's leader, wherever it is, write the marker of a transaction's commit. */
  void markCommitted(long partitionId, Transaction transaction, Runnable done) {
    partitions.publish(
        partitionId,
        transaction.serial(),
        TransactionalBatches.marker(transaction, true, loop.wallMillis()),
        outcome -> requireSaved(List.of(outcome), () -> loop.execute(done)));
  }

  private void requireSaved(List<Outcome> outcomes, Runnable done) {
    if (outcomes.stream().allMatch(Outcome.Saved.class::isInstance)) {
      done.run();
    } else {
      fail("A partition is saving nothing.");
    }
  }

  void submit(Command command, Runnable done) {
    cluster.submit(
        Actor.KEELSON,
        command,
        result -> {
          if (!(result instanceof CommandResult.Decided decided)) {
            fail("The controller does not answer.");
          } else if (decided.verdict() != Verdict.DONE) {
            fail(decided.verdict().explanation());
          } else {
            done.run();
          }
        });
  }
}
