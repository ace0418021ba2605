package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.TrafficCounters;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.replica.MarkerSearch;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.EndingsRoom;
import dev.keelson.partition.state.LeaderEpochs;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.RecentAborts;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a replica has committed: from the log's memory, or else from a {@link BatchSource}. It
 * does not know whether the replica leads. The methods of {@link PartitionReader} are for any loop,
 * and read only what is final or volatile here. The others are for the partition's shard.
 */
final class ReplicaReader implements PartitionReader {
  private static final int TRANSACTIONS_PER_SEARCH = 1_024;

  private final Loop loop;
  private final Replica replica;
  private final BatchSource older;
  private final EndingsRoom endings;
  private final Confirmer confirmer;
  private final LongSupplier tickets;
  private final TrafficCounters traffic;
  private final int epoch;
  private final LeaderEpochs epochs;
  private final List<RecoveryPoint.Cut> cuts;
  private final ReadHistory history;

  /** See {@link Replica#firstOffset}. A reader of an earlier stream with this name is led here. */
  private final long firstOffset;

  private final StoredLog.Recent recent;
  private final OpenLeases openLeases;
  private final Queue<Runnable> watchers = new ConcurrentLinkedQueue<>();
  private long watchedOffset;
  private volatile boolean over;
  private volatile long startOffset;
  private volatile long readableIndex;
  private volatile long commitIndex;
  private volatile long endOffset;
  private volatile long appendedOffset;
  private volatile long firstOpenOffset = Long.MAX_VALUE;
  private volatile RecentAborts aborts = RecentAborts.NONE;
  private volatile @Nullable MarkerSearch markers;
  private volatile long purgeBelow;
  private volatile long bucketOnlyBelow;
  private volatile long leaseEndNanos;

  ReplicaReader(
      Loop loop,
      Replica replica,
      ColdReadThrottle coldReads,
      EndingsRoom endings,
      Confirmer confirmer,
      LongSupplier tickets,
      TrafficCounters traffic) {
    this.loop = loop;
    this.replica = replica;
    this.older =
        new TieredSource(
            loop,
            replica,
            new SegmentSource(replica, new DiskReads(loop, coldReads)),
            () -> bucketOnlyBelow);
    this.endings = endings;
    this.confirmer = confirmer;
    this.tickets = tickets;
    this.traffic = traffic;
    this.recent = replica.log().recent();
    this.epochs = replica.state().epochs().copy();
    Assignment assignment = replica.assignment();
    this.cuts = assignment == null ? List.of() : assignment.recovery().knownCuts();
    this.firstOffset = replica.firstOffset();
    this.epoch = replica.state().logEpoch().number();
    this.openLeases = new OpenLeases(loop, confirmer);
    endOffset = replica.state().endOffset(); // What is open already may have been so for long.
    onCommit();
    this.history = epochs.history(replica.state().endOffset(), cuts);
    watchedOffset = endOffset;
    leaseEndNanos = loop.nanos();
  }

  void onCommit() {
    PartitionState state = replica.state();
    if (bucketOnlyBelow != state.bucketOnlyBelow()) {
      bucketOnlyBelow = state.bucketOnlyBelow();
    }
    long start = Math.max(state.startOffset(), firstOffset);
    if (startOffset != start) {
      startOffset = start;
    }
    if (purgeBelow != state.cleanup().purgeBelow()) {
      purgeBelow = state.cleanup().purgeBelow();
    }
    // In this order, so that the aborts cover any stable offset that was read before them.
    if (aborts.endOffset() != state.aborts().endOffset()
        || aborts.knownFrom() != state.aborts().knownFrom()) {
      aborts = state.aborts();
    }
    if (firstOpenOffset != state.firstOpenOffset()) {
      firstOpenOffset = state.firstOpenOffset();
    }
    openLeases.onCommit(firstOpenOffset, endOffset);
    readableIndex = replica.log().commitIndex(); // First, so that it covers any end that is read.
    endOffset = Math.max(state.endOffset(), firstOffset);
    commitIndex = readableIndex; // Last, so that any end that is read covers it.
  }

  @Override
  public boolean hasEveryKey() {
    return startOffset == firstOffset && purgeBelow == 0 && cuts.isEmpty();
  }

  /** Only for a follower. */
  void onAppend() {
    boolean expected = expectsMore();
    appendedOffset = replica.state().logEndOffset();
    if (!expected) {
      watchers.forEach(Runnable::run);
    }
  }

  long commitIndex() {
    return commitIndex;
  }

  @Override
  public long partitionId() {
    return replica.partitionId();
  }

  @Override
  public int epoch() {
    return epoch;
  }

  @Override
  public boolean isOver() {
    return over;
  }

  @Override
  public long startOffset() {
    // The committed start: a hole in this log is unavailable for now, but not out of range.
    return startOffset;
  }

  @Override
  public long endOffset() {
    return endOffset;
  }

  @Override
  public long stableOffset() {
    long end = endOffset; // First, so that no transaction below it can be missed.
    return Math.min(end, Math.max(firstOpenOffset, startOffset));
  }

  @Override
  public boolean isStableOffsetKnown() {
    return openLeases.holds() || stableOffset() == endOffset; // A trim may have passed it.
  }

  @Override
  public void onUndecided(Transaction.Open open, long askedNanos) {
    loop.execute(() -> openLeases.renew(open.firstOffset(), askedNanos));
  }

  @Override
  public ReadHistory history() {
    return history;
  }

  @Override
  public void read(long offset, int maxBytes, Isolation isolation, Consumer<ReadResult> done) {
    loop.runOrFail(() -> readFrom(offset, maxBytes, isolation, done));
  }

  private void readFrom(long offset, int maxBytes, Isolation isolation, Consumer<ReadResult> done) {
    long start = startOffset();
    long end = endOffset(isolation);
    if (over) {
      done.accept(new ReadResult.Unavailable());
    } else if (offset < start) {
      done.accept(readBefore(start, offset, isolation));
    } else if (offset > endOffset()) {
      readIndex(confirmed -> readBeyondEnd(confirmed, offset, maxBytes, isolation, done));
    } else if (offset >= end) {
      done.accept(new ReadResult.Batches(List.of(), start, end, false, history));
    } else if (needsLease()) {
      long askedNanos = loop.nanos();
      readIndex(
          confirmed -> {
            if (confirmed) {
              leaseEndNanos = askedNanos + Replica.READ_LEASE_NANOS;
            }
            read(
                offset, maxBytes, isolation,
                done); // A ReadIndex fails only when the leadership is over.
          });
    } else {
      var payloads = new ArrayList<ByteBuffer>();
      BatchSink sink =
          (memory, position, length) ->
              payloads.add(memory.slice(position - Payload.BATCH, length + Payload.BATCH));
      if (visitRecent(offset, end, maxBytes, sink) == offset) {
        older.read(
            offset,
            maxBytes,
            found -> {
              if (isolation != Isolation.STORED
                  && found != null
                  && !found.isEmpty()
                  && Payload.baseOffset(found.getFirst()) >= end) {
                done.accept(readGap(offset, end, found.getFirst(), isolation));
              } else {
                onOlder(found, isolation, done);
              }
            });
      } else {
        show(payloads, false, isolation, done);
      }
    }
  }

  /** Compaction has left nothing up to the stable offset, and {@code next} may not be shown. */
  private ReadResult readGap(long offset, long stable, ByteBuffer next, Isolation isolation) {
    ByteBuffer gap = BatchFilter.gap(offset, stable);
    Payload.stamp(gap, offset, Payload.leaderEpochOfBatch(Payload.batch(next)));
    ByteBuffer shown =
        isolation == Isolation.MESSAGES
            ? gap
            : TransactionalBatches.asAbortMarker(gap, Transaction.firstOf(0, 0));
    return new ReadResult.Batches(
        List.of(Payload.batch(shown)), startOffset(), stable, true, history);
  }

  /**
   * Answers with as many of the payloads as have a known ending, and searches if the first has
   * none.
   */
  private void show(
      List<ByteBuffer> payloads, boolean mayKeep, Isolation isolation, Consumer<ReadResult> done) {
    ReadResult result = resultOf(payloads, mayKeep, isolation);
    if (result instanceof ReadResult.Batches) {
      done.accept(result);
      return;
    }
    List<ByteBuffer> kept =
        mayKeep
            ? payloads
            : payloads.stream()
                .map(each -> ByteBuffer.allocate(each.remaining()).put(each).flip())
                .toList();
    long fromOffset = Math.max(startOffset, Payload.baseOffset(kept.getFirst()));
    long toOffset = Math.max(fromOffset, BatchFilter.INSTANCE.endOffset(kept.getLast()));
    Consumer<ReadResult> reply = loop.loops().replyHere(done);
    loop.execute(
        () ->
            markers()
                .search(fromOffset, toOffset, _ -> reply.accept(resultOf(kept, true, isolation))));
  }

  private MarkerSearch markers() {
    MarkerSearch search = markers;
    if (search == null) {
      search =
          new MarkerSearch(
              loop,
              replica.log(),
              replica.tiered(),
              () -> over ? null : replica.state(),
              TRANSACTIONS_PER_SEARCH,
              endings);
      markers = search;
    }
    return search;
  }

  private ReadResult resultOf(List<ByteBuffer> payloads, boolean mayKeep, Isolation isolation) {
    long end = endOffset(isolation);
    var batches = new ArrayList<ByteBuffer>(payloads.size());
    for (ByteBuffer stored : payloads) {
      ByteBuffer shown = isolation == Isolation.STORED ? stored : asShown(stored, end, isolation);
      if (shown == null) {
        break;
      }
      batches.add(Payload.batch(shown));
    }
    return batches.isEmpty() && !payloads.isEmpty()
        ? new ReadResult.Unavailable()
        : new ReadResult.Batches(batches, startOffset(), end, mayKeep, history);
  }

  /** Null if it may not be shown yet. */
  private @Nullable ByteBuffer asShown(ByteBuffer payload, long stableOffset, Isolation isolation) {
    // A trim may have moved the stable offset into a batch of an open transaction.
    if (Payload.baseOffset(payload) >= Math.min(stableOffset, firstOpenOffset)) {
      return null;
    }
    MarkerSearch search = markers;
    return switch (search == null
        ? MarkerSearch.recentEndingOf(payload, aborts)
        : search.endingOf(payload, aborts)) {
      case UNKNOWN -> null;
      case ABORTED ->
          isolation == Isolation.MESSAGES
              ? TransactionalBatches.emptied(payload)
              : TransactionalBatches.asAbortMarker(
                  payload, TransactionalBatches.transactionOf(payload));
      case COMMITTED ->
          isolation == Isolation.MESSAGES && Payload.isMarker(payload)
              ? TransactionalBatches.emptied(payload)
              : payload;
    };
  }

  /**
   * A reader that has only a recovery's jump between itself and the start has missed nothing, so it
   * gets an empty batch like those that were deleted.
   */
  private ReadResult readBefore(long start, long offset, Isolation isolation) {
    if (history.afterJumps(Math.max(offset, firstOffset)) < start || offset < 0) {
      return new ReadResult.OutOfRange(start, endOffset(), history);
    }
    ByteBuffer gap = Payload.batch(BatchFilter.gap(offset, start));
    return new ReadResult.Batches(List.of(gap), start, endOffset(isolation), false, history);
  }

  @Override
  public long readRecent(long offset, int maxBytes, Isolation isolation, BatchSink sink) {
    long end = endOffset(isolation);
    boolean isAsStored =
        isolation == Isolation.STORED
            || (isolation == Isolation.COMMITTED && offset >= aborts.endOffset());
    return isAsStored ? visitRecent(offset, end, maxBytes, sink) : offset;
  }

  private long visitRecent(long offset, long end, int maxBytes, BatchSink sink) {
    try {
      return over
              || offset < Math.max(startOffset(), purgeBelow)
              || offset < bucketOnlyBelow
              || needsLease()
          ? offset
          : visitCached(offset, end, maxBytes, sink);
    } catch (RuntimeException | Error failure) {
      loop.fail(failure); // As Loop.runOrFail does, without a lambda for each read.
      throw failure;
    }
  }

  /** A leader that was paused and replaced may hold values whose tombstones have gone since. */
  private boolean needsLease() {
    Assignment assignment = replica.assignment();
    return assignment != null
        && assignment.policy().compacts()
        && loop.nanos() - leaseEndNanos >= 0;
  }

  private long visitCached(long offset, long end, int maxBytes, BatchSink sink) {
    var visit = new Visit(offset, end, maxBytes, sink);
    if (offset < visit.endOffset) {
      recent.visit(offset, readableIndex, visit);
    }
    if (visit.bytes > 0) {
      traffic.fetched(visit.bytes);
    }
    return visit.nextOffset;
  }

  /** Gives a sink one batch at least, and then as many as fit. */
  private static final class Visit implements Predicate<Entry> {
    private final long endOffset;
    private final int maxBytes;
    private final BatchSink sink;
    private long nextOffset;
    private long bytes;

    Visit(long offset, long endOffset, int maxBytes, BatchSink sink) {
      this.nextOffset = offset;
      this.endOffset = endOffset;
      this.maxBytes = maxBytes;
      this.sink = sink;
    }

    @Override
    public boolean test(Entry entry) {
      if (entry.kind() == Entry.Kind.DATA) {
        ByteBuffer payload = entry.payload();
        int length = payload.remaining() - Payload.BATCH;
        if (bytes > 0 && bytes + length > maxBytes) {
          return false;
        }
        bytes += length;
        sink.add(payload, payload.position() + Payload.BATCH, length);
        nextOffset = Payload.baseOffset(payload) + entry.records();
      }
      return nextOffset < endOffset;
    }
  }

  /**
   * The consumer may have had the offset from a newer leader, so it is told that the offset is out
   * of range only after a ReadIndex has confirmed that this node still leads.
   */
  private void readBeyondEnd(
      boolean confirmed,
      long offset,
      int maxBytes,
      Isolation isolation,
      Consumer<ReadResult> done) {
    if (!confirmed) {
      done.accept(new ReadResult.Unavailable());
    } else if (offset > endOffset()) {
      done.accept(new ReadResult.OutOfRange(startOffset(), endOffset(), history));
    } else {
      read(offset, maxBytes, isolation, done);
    }
  }

  @Override
  public void findByTime(long timeMillis, Consumer<ReadResult> done) {
    if (over) {
      done.accept(new ReadResult.Unavailable());
    } else {
      loop.runOrFail(
          () -> older.findByTime(timeMillis, found -> onOlder(found, Isolation.STORED, done)));
    }
  }

  private void onOlder(
      @Nullable List<ByteBuffer> payloads, Isolation isolation, Consumer<ReadResult> done) {
    if (payloads == null) {
      done.accept(new ReadResult.Unavailable());
    } else {
      traffic.fetched(payloads.stream().mapToLong(each -> each.remaining() - Payload.BATCH).sum());
      show(payloads, true, isolation, done);
    }
  }

  @Override
  public void endOfEpoch(int asked, Consumer<@Nullable EpochEnd> done) {
    EpochEnd remembered = epochs.endForConsumer(asked, startOffset(), endOffset(), cuts);
    new EpochSearch(this, asked, epochs.uncertainFrom(asked), remembered, done).begin();
  }

  private void readIndex(Consumer<Boolean> done) {
    confirm(tickets.getAsLong(), done);
  }

  @Override
  public boolean isConfirmedFor(long ticket) {
    return confirmer.isConfirmedFor(ticket);
  }

  @Override
  public void confirm(long ticket, Consumer<Boolean> done) {
    confirmer.confirm(ticket, done);
  }

  @Override
  public boolean expectsMore() {
    return appendedOffset > endOffset;
  }

  @Override
  public void watch(Runnable watcher) {
    watchOnAnyLoop(new PostedWatcher(loop.loops().current(), watcher));
  }

  @Override
  public void unwatch(Runnable watcher) {
    watchers.removeIf(
        each ->
            each instanceof PostedWatcher posted
                ? posted.cancelIfFor(watcher)
                : each.equals(watcher));
  }

  @Override
  public void watchOnAnyLoop(Runnable watcher) {
    watchers.add(watcher);
    if (over && watchers.remove(watcher)) {
      watcher.run();
    }
  }

  /** Runs a watcher on its own loop, once for all the changes that come before it gets its turn. */
  private static final class PostedWatcher implements Runnable {
    private final Loop home;
    private final Runnable watcher;
    private final AtomicBoolean due = new AtomicBoolean();
    private boolean cancelled;

    PostedWatcher(Loop home, Runnable watcher) {
      this.home = home;
      this.watcher = watcher;
    }

    boolean cancelIfFor(Runnable other) {
      boolean matches = watcher.equals(other);
      if (matches) {
        cancelled = true;
      }
      return matches;
    }

    @Override
    public void run() {
      if (!due.getAndSet(true)) {
        home.execute(
            () -> {
              due.set(false);
              if (!cancelled) {
                watcher.run();
              }
            });
      }
    }
  }

  /** Runs the watchers if the end offset has grown, or for the last time if the reader is over. */
  void notifyWatchers() {
    if (over) {
      for (Runnable watcher; (watcher = watchers.poll()) != null; ) {
        watcher.run();
      }
    } else if (endOffset > watchedOffset) {
      watchedOffset = endOffset;
      watchers.forEach(Runnable::run);
    }
  }

  void close() {
    over = true;
    older.close();
  }
}
