package dev.keelson.cluster.returned;

import dev.keelson.cluster.returned.Coordinators.Commit;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Mends one partition's part of commits whose decisions a recovery gave up. What the partition has
 * aborted of them is returned. What it has lost is in set-aside files, perhaps on another node, so
 * the partition gets the markers that {@link LostTransactions} looks for. Each step may be
 * repeated.
 */
final class TornCommits {
  /** A transaction lasts an hour at most. The rest allows for coordinators' clocks. */
  private static final long SEARCHED_MILLIS = Duration.ofDays(1).toMillis();

  private static final long FIRST_STEP_BACK = 1_024;

  private final long partitionId;
  private final SetAsideSender sender;

  /** Those whose first marker is still ahead. A batch behind that was never part of the commit. */
  private final Set<Transaction> sought = new HashSet<>();

  private final Queue<Commit> unmarked = new ArrayDeque<>();
  private boolean mustCompareFiles;
  private long firstDecidedMillis = Long.MAX_VALUE;

  // What is left to search, once the end is known.
  private long offset;
  private long endOffset = -1;

  TornCommits(long partitionId, SetAsideSender sender) {
    this.partitionId = partitionId;
    this.sender = sender;
  }

  long partitionId() {
    return partitionId;
  }

  /** Returns whether the commit is new. */
  boolean seek(Commit commit) {
    firstDecidedMillis = Math.min(firstDecidedMillis, commit.wallMillis());
    return sought.add(commit.transaction());
  }

  /** The commit's coordinator had not seen all its markers saved. */
  void oweMarker(Commit commit) {
    unmarked.add(commit);
    mustCompareFiles = true;
  }

  /** Goes on from where the last attempt failed. */
  void mend(Attempt attempt, Runnable done) {
    Runnable next = () -> attempt.loop().schedule(Chunks.REST_NANOS, () -> mend(attempt, done));
    if (sender.originOf(partitionId) == null) {
      if (attempt.cluster().metadata().isGone(partitionId)
          || attempt.cluster().metadata().topicOf(partitionId) != null) {
        done.run();
      } else {
        attempt.fail("A stream may yet return.");
      }
    } else if (endOffset < 0) {
      attempt.read(
          partitionId,
          Long.MAX_VALUE,
          Isolation.STORED,
          page -> findStart(attempt, page.endOffset(), FIRST_STEP_BACK, next));
    } else if (offset < endOffset && !sought.isEmpty()) {
      attempt.read(partitionId, offset, Isolation.COMMITTED, page -> search(attempt, page, next));
    } else if (!mustCompareFiles || sender.recoveryOf(partitionId).version() == 0) {
      done.run();
    } else if (unmarked.isEmpty()) {
      sender.compareAgain(attempt, partitionId, done);
    } else {
      writeMarker(attempt, next);
    }
  }

  /** Only a commit marker is sure to have a node's time. */
  private void findStart(Attempt attempt, long end, long stepBack, Runnable done) {
    long start = Math.max(0, end - stepBack);
    attempt.read(
        partitionId,
        start,
        Isolation.STORED,
        page -> {
          if (start > 0 && markersOf(page).noneMatch(this::isLongBefore)) {
            findStart(attempt, end, 2 * stepBack, done);
          } else {
            offset = start;
            endOffset = end;
            done.run();
          }
        });
  }

  private boolean isLongBefore(ByteBuffer marker) {
    return TransactionalBatches.commits(marker)
        && Payload.timeMillis(marker) < firstDecidedMillis - SEARCHED_MILLIS;
  }

  private static Stream<ByteBuffer> markersOf(Attempt.Page page) {
    return page.batches().stream()
        .filter(batch -> RecordBatches.view(batch).isControlBatch())
        .map(TransactionalBatches::payloadOfMarker);
  }

  /** A stored batch does not name its transaction, but the marker that readers get for it does. */
  private void search(Attempt attempt, Attempt.Page shown, Runnable done) {
    var owners = new HashMap<Long, Transaction>();
    for (ByteBuffer batch : shown.batches()) {
      var header = RecordBatches.view(batch);
      if (header.isControlBatch()) {
        owners.put(
            header.baseOffset(),
            TransactionalBatches.transactionOf(TransactionalBatches.payloadOfMarker(batch)));
      }
    }
    owners.values().retainAll(sought);
    if (shown.nextOffset() <= offset) {
      attempt.fail("A transaction has yet to end.");
    } else if (owners.isEmpty()) {
      offset = shown.nextOffset();
      done.run();
    } else {
      attempt.read(
          partitionId,
          offset,
          Isolation.STORED,
          stored ->
              returnAborted(
                  attempt,
                  stored,
                  owners,
                  () -> {
                    offset = Math.min(shown.nextOffset(), stored.nextOffset());
                    done.run();
                  }));
    }
  }

  private void returnAborted(
      Attempt attempt, Attempt.Page stored, Map<Long, Transaction> owners, Runnable done) {
    var ended = new HashSet<Transaction>();
    var aborted = new ArrayList<Parcel.Item>();
    for (ByteBuffer batch : stored.batches()) {
      var header = RecordBatches.view(batch);
      Transaction owner = owners.get(header.lastOffset());
      if (owner != null && header.isControlBatch()) {
        ended.add(owner);
      } else if (owner != null && !ended.contains(owner)) {
        int epoch = header.partitionLeaderEpoch();
        aborted.add(
            new Parcel.Item(
                new Ledger.Span(partitionId, epoch, 0, header.baseOffset(), header.nextOffset()),
                Payload.batch(
                    Payload.withoutTransaction(Payload.of(Partitions.NO_PRODUCER, batch)))));
      }
    }
    sender.send(
        attempt,
        partitionId,
        aborted,
        () -> {
          sought.removeAll(ended);
          done.run();
        });
  }

  /** The search has shown that the transaction is not open here, so no reader sees a change. */
  private void writeMarker(Attempt attempt, Runnable done) {
    Commit commit = unmarked.element();
    attempt
        .partitions()
        .publish(
            partitionId,
            commit.transaction().serial(),
            TransactionalBatches.marker(commit.transaction(), true, commit.wallMillis()),
            outcome ->
                attempt.requireSaved(
                    List.of(outcome),
                    () -> {
                      unmarked.remove();
                      done.run();
                    }));
  }
}
