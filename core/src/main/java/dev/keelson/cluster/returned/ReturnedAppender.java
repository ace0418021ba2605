package dev.keelson.cluster.returned;

import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.milestone.AppendMark;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to append a returned partition to its origin's, on that one's leader. It works in
 * <i>windows</i>, each as long as an {@link AppendFilter} can remember: it reads the window, then
 * reads the origin for what that has of it already, and then appends the rest.
 *
 * @param mayWait is asked again and again while an open transaction holds the attempt up
 */
record ReturnedAppender(
    Attempt attempt,
    Executor worker,
    LeaderHandle origin,
    long returnedPartitionId,
    Ledger ledger,
    BooleanSupplier mayWait,
    Runnable done) {

  private static final Logger LOG = LoggerFactory.getLogger(ReturnedAppender.class);

  /** An open transaction hides the retries behind it, so the origin is read again until it ends. */
  private static final long AWAIT_TRANSACTION_NANOS = Nanos.millis(100);

  private record Chunk(List<ByteBuffer> batches, long nextOffset) {
    List<Long> producerIds() {
      return batches.stream()
          .map(batch -> RecordBatches.view(batch).producerId())
          .filter(id -> id >= 0)
          .distinct()
          .toList();
    }
  }

  /**
   * The first revision fixes what is to be appended, and shuts out the returned stream's writer.
   */
  void begin() {
    if (ledger.appendedOffset == Ledger.NOT_APPENDING) {
      ledger.catchUp(attempt, () -> origin.appendMark(this::beginAfter));
    } else {
      attempt.flush(origin, this::beginWindow);
    }
  }

  /** A restore or a recovery may have lost the ledger of an append that the origin has kept. */
  private void beginAfter(AppendMark mark) {
    boolean hasBegun = mark.returnedPartitionId() == returnedPartitionId;
    record(hasBegun ? Math.min(mark.appendedOffset(), ledger.endOffset) : 0, this::beginWindow);
  }

  private void record(long appendedOffset, Runnable then) {
    ledger.appendedOffset = appendedOffset;
    ledger.originOffset = origin.endOffset();
    Runnable revise = () -> attempt.submit(ledger.nextRevision(), then);
    attempt.mark(origin, returnedPartitionId, appendedOffset, revise);
  }

  private void beginWindow() {
    Topic stream = attempt.cluster().metadata().topicOf(origin.partitionId());
    if (ledger.isAppended()) {
      done.run();
    } else if (stream == null) {
      attempt.fail("The stream has been deleted.");
    } else {
      var laterHomes = new LaterHomes(stream, stream.numberOf(origin.partitionId()));
      var filter = new AppendFilter(attempt.loop().random().nextLong(), laterHomes);
      readWindow(filter, ledger.appendedOffset);
    }
  }

  private void readWindow(AppendFilter filter, long offset) {
    if (offset >= ledger.endOffset || filter.isFull()) {
      Runnable append = () -> appendUpTo(filter, offset);
      readOthers(
          filter,
          filter.otherPartitionIds().iterator(),
          () ->
              findStart(
                  filter,
                  origin.partitionId(),
                  ledger.originOffset,
                  start -> readOrigin(filter, start, append)));
      return;
    }
    boolean isFirst = offset == ledger.appendedOffset;
    readChunk(
        offset,
        new ArrayList<>(),
        chunk ->
            origin.selfNamedAmong(
                chunk.producerIds(),
                devices ->
                    onWorker(
                        () -> {
                          filter.noteDevices(devices);
                          chunk.batches.forEach(batch -> filter.expect(batch, isFirst));
                        },
                        () -> readWindow(filter, chunk.nextOffset))));
  }

  private void readOthers(AppendFilter filter, Iterator<Long> partitionIds, Runnable then) {
    if (partitionIds.hasNext()) {
      long id = partitionIds.next();
      Runnable next = () -> readOthers(filter, partitionIds, then);
      findStart(
          filter, id, Long.MAX_VALUE, start -> readOther(filter, id, start, Long.MAX_VALUE, next));
    } else {
      then.run();
    }
  }

  /** Reads to where the first page says that the partition ends. Devices have no transactions. */
  private void readOther(AppendFilter filter, long id, long offset, long endOffset, Runnable then) {
    if (offset >= endOffset) {
      then.run();
      return;
    }
    attempt.read(
        id,
        offset,
        Isolation.STORED,
        page ->
            onWorker(
                () -> page.batches().forEach(filter::seeElsewhere),
                () ->
                    readOther(
                        filter,
                        id,
                        page.nextOffset(),
                        Math.min(endOffset, page.endOffset()),
                        then)));
  }

  /** A retry is no older than its message, unless clocks differ, and follows what was kept. */
  private void findStart(AppendFilter filter, long partitionId, long atMost, Consumer<Long> then) {
    Placement placement = attempt.cluster().metadata().placement(partitionId);
    if (placement == null || !filter.looksAtMessages()) {
      then.accept(atMost);
      return;
    }
    List<RecoveryPoint.Cut> cuts = placement.recovery().cuts();
    long latest = Math.min(atMost, cuts.isEmpty() ? Long.MAX_VALUE : cuts.getLast().savedOffset());
    attempt
        .partitions()
        .findByTime(
            partitionId,
            filter.oldestMillis(),
            found ->
                found.ifPresentOrElse(
                    offset -> then.accept(Math.min(offset, latest)),
                    () -> attempt.fail("A partition cannot be read.")));
  }

  private void readOrigin(AppendFilter filter, long start, Runnable then) {
    readOrigin(filter, start, origin.endOffset(), then);
  }

  private void readOrigin(AppendFilter filter, long offset, long endOffset, Runnable then) {
    if (offset >= endOffset) {
      then.run();
      return;
    } else if (origin.isOver()) {
      attempt.fail("The stream has another leader.");
      return;
    }
    long unrecordedOffset = ledger.originOffset;
    attempt.read(
        origin.partitionId(),
        offset,
        page ->
            onWorker(
                () -> page.batches().forEach(batch -> filter.see(batch, unrecordedOffset)),
                () -> {
                  Runnable readOn = () -> readOrigin(filter, page.nextOffset(), endOffset, then);
                  if (page.nextOffset() > offset) {
                    attempt.loop().schedule(0, readOn);
                  } else if (mayWait.getAsBoolean()) {
                    attempt.loop().schedule(AWAIT_TRANSACTION_NANOS, readOn);
                  } else {
                    attempt.fail("A transaction is open.");
                  }
                }));
  }

  private void appendUpTo(AppendFilter filter, long windowEndOffset) {
    if (ledger.appendedOffset >= windowEndOffset) {
      beginWindow();
      return;
    }
    var wanted = new ArrayList<ByteBuffer>();
    Runnable goOn = () -> appendUpTo(filter, windowEndOffset);
    readChunk(
        ledger.appendedOffset,
        new ArrayList<>(),
        chunk ->
            onWorker(
                () ->
                    chunk.batches.forEach(
                        batch -> filter.whatIsLeftOf(batch).ifPresent(wanted::add)),
                () -> append(wanted, () -> record(chunk.nextOffset, goOn))));
  }

  private void append(List<ByteBuffer> batches, Runnable then) {
    Topic stream = attempt.cluster().metadata().topicOf(origin.partitionId());
    if (stream != null && ReturnedStreams.takesAppends(stream)) {
      attempt.append(
          stream.partitions() == 1 ? origin::appendInTurn : origin::append, batches, then);
    } else {
      attempt.fail("The stream is now compacted.");
    }
  }

  /** A chunk depends only on where it begins, so an interrupted one is the next attempt's first. */
  private void readChunk(long offset, List<ByteBuffer> batches, Consumer<Chunk> then) {
    int count = Chunks.batchesToFill(batches);
    if (count > 0) {
      long nextOffset = RecordBatches.offsetAfter(batches.get(count - 1));
      then.accept(new Chunk(batches.subList(0, count), nextOffset));
    } else if (offset >= ledger.endOffset) {
      then.accept(new Chunk(batches, ledger.endOffset));
    } else {
      attempt.read(
          returnedPartitionId,
          offset,
          page -> {
            page.batches().stream()
                .filter(batch -> RecordBatches.offsetAfter(batch) <= ledger.endOffset)
                .forEach(batches::add);
            readChunk(page.isLast() ? ledger.endOffset : page.nextOffset(), batches, then);
          });
    }
  }

  private void onWorker(Runnable work, Runnable then) {
    worker.execute(
        () -> {
          try {
            work.run();
            attempt.loop().execute(then);
          } catch (RuntimeException e) {
            // Stored bytes must not stop this node, and then each node that leads after it.
            LOG.error("The append to partition {} has failed", origin.partitionId(), e);
            attempt.loop().execute(() -> attempt.fail(e.toString()));
          }
        });
  }
}
