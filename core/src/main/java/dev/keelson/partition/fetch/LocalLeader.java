package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.LeaderHandle.EpochEnd;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.TrafficCounters;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.replica.Cleanup;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.LeaderEpochs;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica's {@link LeaderHandle}: it serves reads, and appends that are valid only within this
 * leadership. The methods of that interface are for any loop. They read only what is final or
 * volatile here, and pass all else to the partition's shard.
 */
public final class LocalLeader implements LeaderHandle {
  private record PendingReadIndex(long round, Consumer<Boolean> done) {}

  private final Loop loop;
  private final LeaderAppender appender;
  private final ProduceService produce;

  private final Replica replica;
  private final Cleanup cleanup;
  private final int epoch;
  private final LeaderEpochs epochs;
  private final List<RecoveryPoint.Cut> cuts;
  private final StoredLog.Recent recent;
  private final Queue<Runnable> watchers = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<PendingReadIndex> pendingReadIndexes = new ArrayDeque<>(0);
  private final DiskReads diskReads;
  private long confirmedRound;
  private long watchedOffset;
  private volatile boolean over;
  private volatile long startOffset;
  private volatile long commitIndex;
  private volatile long endOffset;
  private volatile long purgeBelow;
  private volatile long leaseEndNanos;

  public LocalLeader(
      Loop loop,
      Replica replica,
      Cleanup cleanup,
      LeaderAppender appender,
      ProduceService produce,
      ColdReadThrottle coldReads) {
    this.loop = loop;
    this.replica = replica;
    this.cleanup = cleanup;
    this.appender = appender;
    this.produce = produce;

    this.diskReads = new DiskReads(loop, coldReads);
    this.recent = replica.log().recent();
    this.epochs = replica.state().epochs().copy();
    Assignment assignment = replica.assignment();
    this.cuts = assignment == null ? List.of() : assignment.recovery().knownCuts();
    this.epoch = replica.state().logEpoch().number();
    onCommit();
    watchedOffset = endOffset;
    leaseEndNanos = loop.nanos();
  }

  public void onCommit() {
    PartitionState state = replica.state();
    if (startOffset != state.startOffset()) {
      startOffset = state.startOffset();
    }
    if (purgeBelow != state.cleanup().purgeBelow()) {
      purgeBelow = state.cleanup().purgeBelow();
    }
    commitIndex = replica.log().commitIndex(); // First, so that it covers any end that is read.
    endOffset = state.endOffset();
  }

  /** A leader that re-elects itself, with no other in between, has had one unbroken leadership. */
  public boolean continues() {
    return (replica.raft().isLeader() || replica.raft().isCandidate())
        && replica.state().logEpoch().number() == epoch;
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
  public void read(long offset, int maxBytes, Consumer<ReadResult> done) {
    loop.runOrFail(() -> readFrom(offset, maxBytes, done));
  }

  private void readFrom(long offset, int maxBytes, Consumer<ReadResult> done) {
    long start = startOffset();
    if (over) {
      done.accept(new ReadResult.Unavailable());
    } else if (offset < start) {
      done.accept(readBefore(start, offset));
    } else if (offset > endOffset()) {
      readIndex(confirmed -> readBeyondEnd(confirmed, offset, maxBytes, done));
    } else if (offset == endOffset()) {
      done.accept(new ReadResult.Batches(List.of(), startOffset(), endOffset()));
    } else if (needsLease()) {
      long askedNanos = loop.nanos();
      readIndex(
          confirmed -> {
            if (confirmed) {
              leaseEndNanos = askedNanos + Replica.READ_LEASE_NANOS;
            }
            read(offset, maxBytes, done); // A ReadIndex fails only when the leadership is over.
          });
    } else {
      var batches = new ArrayList<ByteBuffer>();
      BatchSink sink = (memory, position, length) -> batches.add(memory.slice(position, length));
      if (readRecent(offset, maxBytes, sink) > offset) {
        done.accept(new ReadResult.Batches(batches, startOffset(), endOffset()));
      } else {
        fromDisk(maxBytes, (bytes, then) -> readLog(offset, bytes, then), done);
      }
    }
  }

  /**
   * A reader that has only a recovery's jump between itself and the start has missed nothing, so it
   * gets an empty batch like those that were deleted.
   */
  private ReadResult readBefore(long start, long offset) {
    if (epochs.afterJumps(offset, endOffset(), cuts) < start) {
      return new ReadResult.OutOfRange(start, endOffset());
    }
    ByteBuffer gap = Payload.batch(BatchFilter.gap(offset, start));
    return new ReadResult.Batches(List.of(gap), start, endOffset());
  }

  /** Runs on the partition's shard. */
  private void readLog(long offset, int maxBytes, Consumer<Read> done) {
    if (offset < purgeBelow && replica.log().mayHoldDeletedValues()) {
      done.accept(new Read.Gone()); // The next leader may not have the tombstones.
    } else {
      replica.log().readFromOffset(offset, maxBytes, Priority.BACKGROUND, done);
    }
  }

  @Override
  public long readRecent(long offset, int maxBytes, BatchSink sink) {
    try {
      return over || offset < Math.max(startOffset(), purgeBelow) || needsLease()
          ? offset
          : visitCached(offset, maxBytes, sink);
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

  private long visitCached(long offset, int maxBytes, BatchSink sink) {
    var visit = new Visit(offset, endOffset, maxBytes, sink);
    if (offset < visit.endOffset) {
      recent.visit(offset, commitIndex, visit);
    }
    if (visit.bytes > 0) {
      traffic().fetched(visit.bytes);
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
      boolean confirmed, long offset, int maxBytes, Consumer<ReadResult> done) {
    if (!confirmed) {
      done.accept(new ReadResult.Unavailable());
    } else if (offset > endOffset()) {
      done.accept(new ReadResult.OutOfRange(startOffset(), endOffset()));
    } else {
      read(offset, maxBytes, done);
    }
  }

  @Override
  public void findByTime(long timeMillis, Consumer<ReadResult> done) {
    if (over) {
      done.accept(new ReadResult.Unavailable());
    } else {
      loop.runOrFail(
          () ->
              fromDisk(
                  0, (_, then) -> replica.log().findByTime(timeMillis, startOffset(), then), done));
    }
  }

  private void fromDisk(int maxBytes, DiskReads.Source source, Consumer<ReadResult> done) {
    diskReads.begin(maxBytes, source, read -> done.accept(resultOf(read)));
  }

  private ReadResult resultOf(Read read) {
    return switch (read) {
      case Read.Entries found -> batches(found.entries());
      case Read.Gone _, Read.Damaged _ -> new ReadResult.Unavailable();
    };
  }

  private ReadResult batches(List<Entry> entries) {
    var batches = new ArrayList<ByteBuffer>(entries.size());
    for (Entry entry : entries) {
      if (entry.kind() == Entry.Kind.DATA) {
        batches.add(Payload.batch(entry.payload()));
      }
    }
    traffic().fetched(batches.stream().mapToLong(ByteBuffer::remaining).sum());
    return new ReadResult.Batches(batches, startOffset(), endOffset(), true);
  }

  @Override
  public void lastOffsetsOfProducers(int most, Consumer<List<Long>> done) {
    onShard(reply -> reply.accept(replica.state().lastOffsetsOfProducers(most)), done);
  }

  private <T> void onShard(Consumer<Consumer<T>> work, Consumer<T> done) {
    Consumer<T> reply = loop.loops().replyHere(done);
    loop.execute(() -> work.accept(reply));
  }

  @Override
  public void endOfEpoch(int asked, Consumer<@Nullable EpochEnd> done) {
    EpochEnd remembered = epochs.endForConsumer(asked, startOffset(), endOffset(), cuts);
    new EpochSearch(this, asked, epochs.uncertainFrom(asked), remembered, done).begin();
  }

  @Override
  public void readIndex(Consumer<Boolean> done) {
    onShard(
        reply -> {
          if (over) {
            reply.accept(false);
          } else {
            pendingReadIndexes.addLast(
                new PendingReadIndex(replica.raft().requestReadIndex(), reply));
          }
        },
        done);
  }

  /** A majority has answered this ReadIndex round. Returns whether no earlier call had said so. */
  public boolean onReadIndexConfirmed(long round) {
    boolean advanced = round > confirmedRound && continues();
    if (advanced) {
      confirmedRound = round;
    }
    return advanced;
  }

  @Override
  public void append(ByteBuffer batch, Consumer<Outcome> done) {
    write(Entry.Kind.DATA, Payload.of(Partitions.NO_PRODUCER, batch), done);
  }

  @Override
  public void settleCleanup(boolean interrupts, Consumer<Boolean> done) {
    onShard(
        reply -> {
          if (!over && cleanup.settle(interrupts)) {
            readIndex(reply); // A successor would have a log of its own.
          } else {
            reply.accept(false);
          }
        },
        done);
  }

  @Override
  public void trimBefore(long offset, Consumer<Outcome> done) {
    write(Entry.Kind.COMMAND, new PartitionCommand.Trim(offset).encode(), done);
  }

  private void write(Entry.Kind kind, ByteBuffer payload, Consumer<Outcome> done) {
    onShard(
        reply -> {
          if (over) {
            reply.accept(new Outcome.Refused(Outcome.Reason.NO_LEADER));
          } else {
            produce.appendInEpoch(appender, epoch, kind, payload, reply);
          }
        },
        done);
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

  @Override
  public TrafficCounters traffic() {
    return appender.traffic();
  }

  /**
   * Completes the confirmed ReadIndex requests, and runs the watchers if the end offset has grown.
   */
  public void notifyWaiting() {
    boolean grown = endOffset > watchedOffset;
    watchedOffset = endOffset;
    if (grown) {
      watchers.forEach(Runnable::run);
    }
    while (!pendingReadIndexes.isEmpty() && pendingReadIndexes.getFirst().round <= confirmedRound) {
      pendingReadIndexes.removeFirst().done.accept(true);
    }
  }

  public void end() {
    over = true;
    appender.refuseWithin(epoch);
    while (!pendingReadIndexes.isEmpty()) {
      pendingReadIndexes.removeFirst().done.accept(false);
    }
    diskReads.giveUpAll();
    for (Runnable watcher; (watcher = watchers.poll()) != null; ) {
      watcher.run();
    }
  }
}
