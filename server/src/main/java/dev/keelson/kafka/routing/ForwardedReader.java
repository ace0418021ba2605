package dev.keelson.kafka.routing;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition that another node leads, for one client whose gateway this node is. Each call
 * goes to whichever node leads just then, so the client never hears of a change of leader.
 *
 * <p>Unlike other readers it belongs to one loop. It learns of growth only by {@link #awaitMore},
 * and never runs a watcher. It is over once it is unwatched, or this node leads.
 */
public final class ForwardedReader implements PartitionReader {
  private static final long LONG_POLL_NANOS = Nanos.seconds(10);
  private static final long BEFORE_RETRY_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final Partitions partitions;
  private final long partitionId;
  private long startOffset;
  private long stableOffset;
  private long endOffset;
  private long confirmedTicket = -1;
  private boolean isStableOffsetKnown;
  private boolean isOver;

  public ForwardedReader(Loop loop, Partitions partitions, long partitionId) {
    this.loop = loop;
    this.partitions = partitions;
    this.partitionId = partitionId;
  }

  @Override
  public long partitionId() {
    return partitionId;
  }

  /** These clients know no leader epochs. */
  @Override
  public int epoch() {
    return -1;
  }

  @Override
  public boolean isOver() {
    isOver = isOver || partitions.leadership(partitionId) != null;
    return isOver;
  }

  @Override
  public long startOffset() {
    return startOffset;
  }

  @Override
  public long endOffset() {
    return endOffset;
  }

  @Override
  public long stableOffset() {
    return stableOffset;
  }

  @Override
  public boolean isStableOffsetKnown() {
    return isStableOffsetKnown;
  }

  @Override
  public void read(long offset, int maxBytes, Isolation isolation, Consumer<ReadResult> done) {
    readOrWait(offset, maxBytes, 0, isolation, done);
  }

  /** Reads once there is something at {@code offset}. */
  public void awaitMore(long offset, int maxBytes, Isolation isolation, Consumer<ReadResult> done) {
    readOrWait(offset, maxBytes, LONG_POLL_NANOS, isolation, done);
  }

  /** A failure is answered after a pause, since the caller will try again. */
  private void readOrWait(
      long offset, int maxBytes, long waitNanos, Isolation isolation, Consumer<ReadResult> done) {
    partitions.read(
        partitionId,
        offset,
        maxBytes,
        waitNanos,
        isolation,
        result -> {
          switch (result) {
            case ReadResult.Batches read -> {
              // An offset beyond the stable one is still within the log.
              noteEnds(read.startOffset(), Math.max(offset, read.endOffset()));
              if (isolation != Isolation.STORED && !read.batches().isEmpty()) {
                noteStable(RecordBatches.offsetAfter(read.batches().getLast()));
              }
              done.accept(result);
            }
            case ReadResult.OutOfRange range -> {
              noteEnds(range.startOffset(), range.endOffset());
              done.accept(result);
            }
            case ReadResult.Unavailable _ ->
                loop.schedule(BEFORE_RETRY_NANOS, () -> done.accept(result));
          }
        });
  }

  /** Answers may overtake each other. */
  private void noteEnds(long start, long end) {
    startOffset = Math.max(startOffset, start);
    endOffset = Math.max(endOffset, end);
  }

  private void noteStable(long offset) {
    stableOffset = Math.max(stableOffset, offset);
    endOffset = Math.max(endOffset, offset);
  }

  /** Asks the leader once for the start and the end, and for the stable offset if it knows that. */
  void askForEnds(Consumer<Boolean> done) {
    partitions.findExtent(
        partitionId,
        extent -> {
          isStableOffsetKnown = extent != null && extent.stableOffset().isPresent();
          if (extent == null) {
            loop.schedule(BEFORE_RETRY_NANOS, () -> done.accept(false));
          } else {
            noteEnds(extent.startOffset(), extent.endOffset());
            extent.stableOffset().ifPresent(this::noteStable);
            done.accept(true);
          }
        });
  }

  @Override
  public boolean isConfirmedFor(long ticket) {
    return confirmedTicket >= ticket;
  }

  @Override
  public void confirm(long ticket, Consumer<Boolean> done) {
    askForEnds(
        isAnswered -> {
          if (isAnswered) {
            confirmedTicket = Math.max(confirmedTicket, ticket);
            done.accept(true);
          } else if (isOver()) {
            done.accept(false);
          } else {
            confirm(ticket, done);
          }
        });
  }

  @Override
  public long readRecent(long offset, int maxBytes, Isolation isolation, BatchSink sink) {
    return offset;
  }

  @Override
  public void findByTime(long timeMillis, Consumer<ReadResult> done) {
    partitions.findByTime(
        partitionId,
        timeMillis,
        found ->
            found.ifPresentOrElse(
                offset -> read(offset, 1, done), () -> done.accept(new ReadResult.Unavailable())));
  }

  @Override
  public void endOfEpoch(int epoch, Consumer<@Nullable EpochEnd> done) {
    done.accept(null);
  }

  @Override
  public void watch(Runnable watcher) {}

  @Override
  public void watchOnAnyLoop(Runnable watcher) {}

  @Override
  public void unwatch(Runnable watcher) {
    isOver = true;
  }
}
