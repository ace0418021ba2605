package dev.keelson.kafka.produce;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Looks in the logs for the batches of one request whose producer is fenced. A client retries
 * unasked and reports only its last answer, so a refusal would hide that an earlier attempt was
 * stored. The partition cannot tell by the batch's number: it keeps those by transaction, and the
 * coordinator names none to a fenced producer. It belongs to the request's loop.
 */
final class FencedRetries {
  private static final int PAGE_BYTES = 256 << 10;

  /** What one request may have read. A batch that is not found within that counts as new. */
  private static final long MAX_READ_BYTES = 16 << 20;

  /** From here on, a batch has its producer, its numbers and its records, and no leader's stamp. */
  private static final int PRODUCER_ID_POSITION = 43;

  /** {@code onFound} gets a duplicate, or "unknown" if the log cannot be read, or is not called. */
  record Sought(long partitionId, ByteBuffer batch, Consumer<Outcome> onFound) {}

  private final Loop loop;
  private final Partitions partitions;
  private final Iterator<Sought> left;
  private final Consumer<Runnable> ifAwaited;
  private final Runnable done;
  private long readBytes;

  /** {@code ifAwaited} runs a step only while the request's bytes are valid. */
  FencedRetries(
      Loop loop,
      Partitions partitions,
      Iterator<Sought> sought,
      Consumer<Runnable> ifAwaited,
      Runnable done) {
    this.loop = loop;
    this.partitions = partitions;
    this.left = sought;
    this.ifAwaited = ifAwaited;
    this.done = done;
  }

  /** An original is in no batch before the first that is as late. */
  void searchNext() {
    if (!left.hasNext() || readBytes >= MAX_READ_BYTES) {
      done.run();
      return;
    }
    Sought sought = left.next();
    partitions.findByTime(
        sought.partitionId,
        RecordBatches.view(sought.batch).maxTimestamp(),
        floor ->
            later(
                () ->
                    floor.ifPresentOrElse(
                        offset -> read(sought, offset),
                        () -> conclude(sought, new Outcome.Unknown()))));
  }

  private void read(Sought sought, long offset) {
    partitions.read(
        sought.partitionId,
        offset,
        PAGE_BYTES,
        0,
        Isolation.STORED,
        result -> ifAwaited.accept(() -> compare(sought, result)));
  }

  private void compare(Sought sought, ReadResult result) {
    if (!(result instanceof ReadResult.Batches page)) {
      conclude(sought, new Outcome.Unknown());
      return;
    }
    for (ByteBuffer stored : page.batches()) {
      readBytes += stored.remaining();
      if (isSame(stored, sought.batch)) {
        conclude(sought, new Outcome.Duplicate(RecordBatches.view(stored).baseOffset()));
        return;
      }
    }
    long next =
        page.batches().isEmpty()
            ? page.endOffset()
            : RecordBatches.offsetAfter(page.batches().getLast());
    boolean goesOn = next < page.endOffset() && readBytes < MAX_READ_BYTES;
    later(goesOn ? () -> read(sought, next) : this::searchNext);
  }

  private static boolean isSame(ByteBuffer stored, ByteBuffer sent) {
    DefaultRecordBatch header = RecordBatches.view(stored);
    return fromProducerId(stored).equals(fromProducerId(sent))
        && header.baseTimestamp() == RecordBatches.view(sent).baseTimestamp();
  }

  private static ByteBuffer fromProducerId(ByteBuffer batch) {
    return batch.duplicate().position(batch.position() + PRODUCER_ID_POSITION);
  }

  private void conclude(Sought sought, Outcome outcome) {
    sought.onFound.accept(outcome);
    later(this::searchNext);
  }

  private void later(Runnable step) {
    loop.execute(() -> ifAwaited.accept(step));
  }
}
