package dev.keelson.partition.fetch;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.LeaderHandle.EpochEnd;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.TrafficCounters;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.replica.Cleanup;
import dev.keelson.partition.replica.Replica;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * A replica's {@link LeaderHandle}: it serves reads, and appends that are valid only within this
 * leadership.
 */
public final class LocalLeader implements LeaderHandle {
  private record PendingReadIndex(long round, Consumer<Boolean> done) {}

  private final Loop loop;
  private final LeaderAppender appender;
  private final ProduceService produce;
  private final ColdReadThrottle coldReads;
  private final Replica replica;
  private final int epoch;
  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
  private final List<Runnable> laneWatchers = new CopyOnWriteArrayList<>();
  private final ArrayDeque<PendingReadIndex> pendingReadIndexes = new ArrayDeque<>(0);
  private final DiskReads diskReads;
  private long confirmedRound;
  private long watchedOffset;
  private boolean over;
  private boolean serialNoticeDue;

  /** Copies of the state's offsets, for consumers' lanes. */
  private volatile long startOffset;

  private volatile long endOffset;
  private volatile long purgeBelow;
  private volatile long leaseEndNanos;

  public LocalLeader(
      Loop loop,
      Replica replica,
      LeaderAppender appender,
      ProduceService produce,
      ColdReadThrottle coldReads) {
    this.loop = loop;
    this.replica = replica;
    this.appender = appender;
    this.produce = produce;
    this.coldReads = coldReads;
    this.diskReads = new DiskReads(loop);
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
    return Math.max(startOffset, replica.log().startOffset());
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
    if (over) {
      done.accept(new ReadResult.Unavailable());
    } else if (offset < startOffset()) {
      done.accept(new ReadResult.OutOfRange(startOffset(), endOffset()));
    } else if (offset > endOffset()) {
      readIndex(confirmed -> readBeyondEnd(confirmed, offset, maxBytes, done));
    } else if (offset == endOffset()) {
      done.accept(new ReadResult.Batches(List.of(), startOffset(), endOffset()));
    } else if (offset < purgeBelow && replica.log().mayHoldDeletedValues()) {
      done.accept(new ReadResult.Unavailable()); // The next leader may not have the tombstones.
    } else if (needsLease()) {
      long askedNanos = loop.nanos();
      readIndex(
          confirmed -> {
            if (confirmed) {
              leaseEndNanos = askedNanos + Cleanup.READ_LEASE_NANOS;
            }
            read(offset, maxBytes, done); // A ReadIndex fails only when the leadership is over.
          });
    } else {
      var recent = new ArrayList<ByteBuffer>();
      BatchSink sink = (memory, position, length) -> recent.add(memory.slice(position, length));
      if (readRecent(offset, maxBytes, sink) > offset) {
        done.accept(new ReadResult.Batches(recent, startOffset(), endOffset()));
      } else {
        fromDisk(
            maxBytes,
            (bytes, then) -> replica.log().readFromOffset(offset, bytes, Priority.BACKGROUND, then),
            done);
      }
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
    StoredLog log = replica.log();
    long end = endOffset;
    long index = offset < end ? log.cachedIndexOf(offset) : -1;
    long next = offset;
    long bytes = 0;
    for (Entry entry; index >= 0 && next < end && (entry = log.cached(index)) != null; index++) {
      if (entry.kind() == Entry.Kind.DATA) {
        ByteBuffer payload = entry.payload();
        int length = payload.remaining() - Payload.BATCH;
        bytes += length;
        if (bytes > maxBytes && next > offset) {
          break;
        }
        sink.add(payload, payload.position() + Payload.BATCH, length);
        next = Payload.baseOffset(payload) + entry.records();
      }
    }
    if (next > offset) {
      traffic().fetched(Math.min(bytes, maxBytes));
    }
    return next;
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

  private void fromDisk(int maxBytes, ColdReadThrottle.Source source, Consumer<ReadResult> done) {
    // By the time that the throttle starts the read, the leadership may be over and the log
    // deleted.
    ColdReadThrottle.Source whileLeading =
        (bytes, then) -> {
          if (over) {
            loop.schedule(0, () -> then.accept(new Read.Gone()));
          } else {
            source.read(bytes, then);
          }
        };
    diskReads.begin(
        then -> coldReads.read(maxBytes, whileLeading, then), read -> done.accept(resultOf(read)));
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
  public List<Long> lastOffsetsOfProducers(int most) {
    return replica.state().lastOffsetsOfProducers(most);
  }

  @Override
  public EpochEnd endOfEpoch(int asked) {
    return replica.state().epochs().endOf(asked, endOffset());
  }

  @Override
  public void readIndex(Consumer<Boolean> done) {
    if (over) {
      done.accept(false);
    } else {
      loop.runOrFail(
          () ->
              pendingReadIndexes.addLast(
                  new PendingReadIndex(replica.raft().requestReadIndex(), done)));
    }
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
  public void trimBefore(long offset, Consumer<Outcome> done) {
    loop.runOrFail(
        () -> write(Entry.Kind.COMMAND, new PartitionCommand.Trim(offset).encode(), done));
  }

  private void write(Entry.Kind kind, ByteBuffer payload, Consumer<Outcome> done) {
    if (over) {
      done.accept(new Outcome.Refused(Outcome.Reason.NO_LEADER));
      return;
    }
    produce.appendInEpoch(appender, epoch, kind, payload, done);
  }

  @Override
  public void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  @Override
  public void unwatch(Runnable watcher) {
    watchers.remove(watcher);
    laneWatchers.remove(watcher);
  }

  @Override
  public void watchFromLane(Runnable watcher) {
    laneWatchers.add(watcher);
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
      laneWatchers.forEach(Runnable::run);
    }
    if (grown && !watchers.isEmpty() && !serialNoticeDue) {
      serialNoticeDue = true;
      Lane.serially(
          () -> {
            serialNoticeDue = false;
            watchers.forEach(Runnable::run);
          });
    }
    if (isReadIndexConfirmed()) {
      Lane.serially(
          () -> {
            while (isReadIndexConfirmed()) {
              pendingReadIndexes.removeFirst().done.accept(true);
            }
          });
    }
  }

  private boolean isReadIndexConfirmed() {
    return !pendingReadIndexes.isEmpty() && pendingReadIndexes.getFirst().round <= confirmedRound;
  }

  public void end() {
    over = true;
    appender.refuseWithin(epoch);
    while (!pendingReadIndexes.isEmpty()) {
      pendingReadIndexes.removeFirst().done.accept(false);
    }
    diskReads.giveUpAll();
    watchers.forEach(Runnable::run);
    watchers.clear();
    laneWatchers.forEach(Runnable::run);
    laneWatchers.clear();
  }
}
