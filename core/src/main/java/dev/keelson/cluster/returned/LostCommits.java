package dev.keelson.cluster.returned;

import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commit markers that one set-aside file has and its partition has lost. The partition may have
 * kept their batches, which the file need not have: a spare's log has no history. Such a
 * transaction commits if it is in doubt. If it has been aborted, its batches are read from the
 * partition and returned. If they may be in another node's files alone, the marker is written to
 * the partition again, where that node looks for it.
 */
final class LostCommits {
  /**
   * A producer has no more transactions that lack markers, so its later ones began after the
   * partition's log was cut.
   */
  private static final int MAX_PER_PRODUCER = 64;

  private final long partitionId;

  /** What the partition has kept through its recoveries lies below this. */
  private final long resumeOffset;

  /** Whether messages may lie between what the partition has kept and this node's files. */
  private final boolean followsAGap;

  private final Set<Long> returnedEndOffsets;
  private final Map<Long, NavigableSet<Transaction>> byProducer = new TreeMap<>();
  private long firstMarkerOffset = Long.MAX_VALUE;

  /** Those that may still be open in the partition, once that has been looked into. */
  private @Nullable Set<Transaction> suspects;

  /** The partition's files on this node share {@code returnedEndOffsets}. */
  LostCommits(
      long partitionId, long resumeOffset, boolean followsAGap, Set<Long> returnedEndOffsets) {
    this.followsAGap = followsAGap;
    this.returnedEndOffsets = returnedEndOffsets;
    this.partitionId = partitionId;
    this.resumeOffset = resumeOffset;
  }

  void add(Transaction transaction, long markerOffset) {
    firstMarkerOffset = Math.min(firstMarkerOffset, markerOffset);
    var ofProducer = byProducer.computeIfAbsent(transaction.producerId(), _ -> new TreeSet<>());
    ofProducer.add(transaction);
    if (ofProducer.size() > MAX_PER_PRODUCER) {
      ofProducer.removeLast();
    }
  }

  /**
   * A file has this batch, which the partition has kept and aborted, and returns it itself. The
   * ledger may not remember that, since other messages lie between a transaction's batches.
   */
  void noteReturned(Parcel.Item kept) {
    returnedEndOffsets.add(kept.span().endOffset());
  }

  /** Whether other nodes' files may have batches that only these markers commit. */
  boolean concernsOthers() {
    return followsAGap && !byProducer.isEmpty();
  }

  private Stream<Transaction> ofProducer(long producerId) {
    return Stream.ofNullable(byProducer.get(producerId)).flatMap(Set::stream);
  }

  /** Call this once all are added. It gives {@code sender} what is to be returned, in parts. */
  void settle(
      Attempt attempt,
      Coordinators coordinators,
      BiConsumer<List<Parcel.Item>, Runnable> sender,
      Runnable done) {
    if (byProducer.isEmpty() || resumeOffset == 0) {
      done.run();
      return;
    }
    attempt.findStableOffset(
        partitionId,
        stableOffset -> {
          if (stableOffset >= resumeOffset) {
            findMarkers(
                attempt,
                (committed, aborted) ->
                    returnKept(
                        attempt,
                        aborted,
                        sender,
                        () -> markAgain(attempt, toMarkAgain(committed), done)));
          } else {
            findSuspects(attempt, stableOffset, open -> awaitEnds(attempt, coordinators, open));
          }
        });
  }

  /** Even with none open, the readers' view of aborted batches ends at the stable offset. */
  private static void awaitEnds(Attempt attempt, Coordinators coordinators, Set<Transaction> open) {
    open.forEach(coordinators::commitIfInDoubt);
    attempt.fail(LostTransactions.UNDECIDED);
  }

  private void findSuspects(Attempt attempt, long stableOffset, Consumer<Set<Transaction>> done) {
    if (suspects != null) {
      done.accept(suspects);
      return;
    }
    var found = new TreeSet<Transaction>();
    attempt.scan(
        partitionId,
        stableOffset,
        resumeOffset,
        Isolation.STORED,
        (batches, next) -> {
          batches.stream()
              .map(RecordBatches::view)
              .filter(batch -> batch.isTransactional() && !batch.isControlBatch())
              .flatMap(
                  batch ->
                      ofProducer(batch.producerId())
                          .filter(each -> each.epoch() == batch.producerEpoch()))
              .forEach(found::add);
          next.run();
        },
        () -> {
          suspects = found;
          done.accept(found);
        });
  }

  /** Gives those that the partition has a commit marker for, and those that it has aborted. */
  private void findMarkers(Attempt attempt, BiConsumer<Set<Transaction>, Set<Transaction>> done) {
    var committed = new TreeSet<Transaction>();
    var aborted = new TreeSet<Transaction>();
    attempt.scan(
        partitionId,
        Math.min(firstMarkerOffset, resumeOffset),
        Long.MAX_VALUE,
        Isolation.STORED,
        (batches, next) -> {
          for (ByteBuffer batch : batches) {
            if (RecordBatches.view(batch).isControlBatch()) {
              ByteBuffer marker = TransactionalBatches.payloadOfMarker(batch);
              Transaction ended = TransactionalBatches.transactionOf(marker);
              if (ofProducer(ended.producerId()).anyMatch(ended::equals)) {
                (TransactionalBatches.commits(marker) ? committed : aborted).add(ended);
              }
            }
          }
          next.run();
        },
        () -> done.accept(committed, aborted));
  }

  private Iterator<Transaction> toMarkAgain(Set<Transaction> marked) {
    return byProducer.values().stream()
        .flatMap(Set::stream)
        .filter(each -> followsAGap && !marked.contains(each))
        .toList()
        .iterator();
  }

  /** None of them is open in the partition, so its readers get nothing new. */
  private void markAgain(Attempt attempt, Iterator<Transaction> left, Runnable done) {
    if (left.hasNext()) {
      attempt.markCommitted(partitionId, left.next(), () -> markAgain(attempt, left, done));
    } else {
      done.run();
    }
  }

  private static @Nullable Transaction abortedBy(ByteBuffer batch) {
    if (!RecordBatches.view(batch).isControlBatch()) {
      return null;
    }
    ByteBuffer marker = TransactionalBatches.payloadOfMarker(batch);
    return TransactionalBatches.commits(marker) ? null : TransactionalBatches.transactionOf(marker);
  }

  /** A reader of committed messages gets a marker in the place of each aborted batch. */
  private void returnKept(
      Attempt attempt,
      Set<Transaction> aborted,
      BiConsumer<List<Parcel.Item>, Runnable> sender,
      Runnable done) {
    attempt.scan(
        partitionId,
        0,
        aborted.isEmpty() ? 0 : resumeOffset,
        Isolation.COMMITTED,
        (batches, next) -> {
          var endOffsets = new TreeSet<Long>();
          for (ByteBuffer batch : batches) {
            Transaction transaction = abortedBy(batch);
            if (transaction != null && aborted.contains(transaction)) {
              endOffsets.add(RecordBatches.offsetAfter(batch));
            }
          }
          endOffsets.removeIf(returnedEndOffsets::contains);
          if (endOffsets.isEmpty()) {
            next.run();
          } else {
            returnBatches(attempt, endOffsets, sender, next);
          }
        },
        done);
  }

  private void returnBatches(
      Attempt attempt,
      NavigableSet<Long> endOffsets,
      BiConsumer<List<Parcel.Item>, Runnable> sender,
      Runnable done) {
    attempt.scan(
        partitionId,
        endOffsets.first() - 1,
        endOffsets.last(),
        Isolation.STORED,
        (batches, next) ->
            sender.accept(
                batches.stream()
                    .filter(batch -> endOffsets.contains(RecordBatches.offsetAfter(batch)))
                    .filter(batch -> !RecordBatches.view(batch).isControlBatch())
                    .map(this::committed)
                    .toList(),
                next),
        done);
  }

  private Parcel.Item committed(ByteBuffer batch) {
    return new Parcel.Item(
        new Ledger.Span(
            partitionId,
            Payload.leaderEpochOfBatch(batch),
            0,
            Payload.baseOffsetOfBatch(batch),
            RecordBatches.offsetAfter(batch)),
        Payload.batch(Payload.withoutTransaction(Payload.of(Partitions.NO_PRODUCER, batch))));
  }
}
