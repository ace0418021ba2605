package dev.keelson.store.wal;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.wal.WalFrame.Place;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log as the loop sees it: records go in, and are durable some time later. Shards
 * append side by side. The log's own lane starts the syncs, and tells the shards of their ends.
 */
public final class Wal {
  /** A log that has writes under way. */
  public interface Watcher {
    /** Learns the new durable position. Returns true if this log still has writes beyond it. */
    boolean advance(long durablePosition);

    /**
     * Tells the log's owner. It is called only once every log in the same list has been advanced.
     */
    void announce();
  }

  /**
   * A quick volume may allow only 3,000 operations a second, and count two for each sync. Without
   * this gap the log would spend them all, and then stand still until the volume allowed more.
   */
  private static final long MIN_GAP_NANOS = Nanos.millis(1);

  private static final long MAX_GAP_NANOS = Nanos.millis(2);

  private record Waiter(long position, Runnable task) {}

  /**
   * One write and sync that is queued or under way. Its result counts only once all earlier syncs
   * have succeeded too.
   */
  private static final class PendingSync {
    final long queuedAtNanos;
    WalWriter.@Nullable Synced synced;

    PendingSync(long queuedAtNanos) {
      this.queuedAtNanos = queuedAtNanos;
    }
  }

  private final Loop loop;
  private final List<DiskWorkers.Worker> workers;
  private final WalMemory memory;
  private final WalFiles files;
  private final WalWriter writer;
  private final long salt;

  private final Runnable publish = this::publish;
  private final Deque<PendingSync> pendingSyncs = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final List<LongConsumer> syncListeners = new ArrayList<>();

  private final Lane lane;
  private final Shard[] shards;

  private long publishedPosition;
  private int nextThread;
  private long nextSyncNanos;
  private long gapNanos;
  private boolean publishPostedBySerialCode;
  private volatile Place durable;

  /** When the oldest pending sync was queued, or -1. It is for other lanes to read. */
  private volatile long pendingSinceNanos = -1;

  /** The log goes on at {@code start}, and marks its frames with {@code salt}. */
  public Wal(
      Loop loop, Disk disk, StoreSettings settings, DiskWorkers workers, long salt, Place start) {
    this.loop = loop;
    lane = loop.lanes().forLog();
    shards = loop.lanes().shards().stream().map(Shard::new).toArray(Shard[]::new);
    this.workers = workers.wal;
    this.salt = salt;
    this.durable = start;
    this.publishedPosition = start.position();
    this.memory = new WalMemory(disk, settings, workers.memory, durable.position());
    this.files = new WalFiles(disk, settings, workers.maintenance, durable.file());
    this.writer = new WalWriter(disk, settings, memory, files, salt, durable);
  }

  public WalMemory memory() {
    return memory;
  }

  public WalFiles files() {
    return files;
  }

  public long salt() {
    return salt;
  }

  public long end() {
    return memory.end();
  }

  /** Where the first frame that is not yet known to be durable begins. */
  public Place durable() {
    return durable;
  }

  /** Returns the position of the entry's body. Lanes may append side by side. */
  public long append(long log, long commitIndex, Entry entry, long offset) {
    Shard shard = shardOf(log);
    shard.beginAppend();
    ByteBuffer header = shard.header.clear();
    int bodyBytes = EntryBody.length(entry);
    WalRecord.Append.putPrefix(header, log, commitIndex, bodyBytes);
    EntryBody.putHeader(header, entry, offset).flip();
    long position = memory.reserve(WalRecord.APPEND_PREFIX_BYTES + bodyBytes);
    memory.put(position, header);
    memory.put(position + header.limit(), entry.payload());
    shard.endAppend();
    return position + WalRecord.APPEND_PREFIX_BYTES;
  }

  public void write(WalRecord.Control record) {
    Lane.requireSerial();
    ByteBuffer bytes = WalRecord.encode(record);
    memory.put(memory.reserve(bytes.remaining()), bytes);
    publishFromSerialCode();
  }

  /**
   * Tells a log of each sync, in its partition's lane, for as long as it says that it has writes
   * under way.
   */
  public void track(long log, Watcher watcher) {
    shardOf(log).track(watcher);
  }

  private Shard shardOf(long log) {
    return shards[loop.lanes().of(log).index()];
  }

  /** Runs {@code task} once everything written so far is durable, and never within this call. */
  public void whenDurable(Runnable task) {
    Lane.requireSerial();
    if (durable.position() == end()) {
      loop.schedule(0, task);
    } else {
      waiters.add(new Waiter(end(), task));
    }
  }

  /** Listeners are serial code, and may hear of a sync as much as a tick later. */
  public void onSync(LongConsumer durationNanos) {
    syncListeners.add(durationNanos);
  }

  /**
   * The age of the oldest pending sync. A sync is queued by the first write that the previous sync
   * does not cover, so this is also the age of the oldest write that is not durable.
   */
  public long oldestPendingWriteNanos() {
    long sinceNanos = pendingSinceNanos;
    return sinceNanos < 0 || durable.position() == end() ? 0 : loop.nanos() - sinceNanos;
  }

  /** Only for serial code. */
  private void publishFromSerialCode() {
    if (!publishPostedBySerialCode) {
      publishPostedBySerialCode = true;
      lane.post(publish);
    }
  }

  /** The position before which no shard is still copying a record in. */
  private long filledPosition() {
    long position = memory.end();
    for (Shard shard : shards) {
      position = Math.min(position, shard.appendingFrom.get());
    }
    return position;
  }

  private void publish() {
    publishPostedBySerialCode = false;
    long position = filledPosition();
    if (position <= publishedPosition) {
      return;
    }
    publishedPosition = position;
    if (writer.publish(position)) {
      PendingSync sync = new PendingSync(loop.nanos());
      pendingSyncs.add(sync);
      pendingSinceNanos = pendingSyncs.getFirst().queuedAtNanos;
      if (loop.nanos() >= nextSyncNanos) {
        submit(sync);
      } else {
        lane.schedule(nextSyncNanos - loop.nanos(), () -> submit(sync));
      }
    }
  }

  /**
   * Gives a sync to the next thread, and sets the earliest time for the sync after it. Overlapping
   * syncs shorten the wait only if they are spread evenly, and without the gap they would start
   * together.
   */
  private void submit(PendingSync sync) {
    int thread = nextThread;
    nextThread = (thread + 1) % workers.size();
    nextSyncNanos = loop.nanos() + Math.max(MIN_GAP_NANOS, gapNanos);
    workers
        .get(thread)
        .time(
            () -> writer.writeAndSync(thread),
            (synced, tookNanos) -> {
              sync.synced = synced;
              if (synced.syncs() > 0) {
                long eachNanos = tookNanos / synced.syncs();
                Lane.atNextPause(
                    () -> syncListeners.forEach(listener -> listener.accept(eachNanos)));
              }
              gapNanos += (Math.min(MAX_GAP_NANOS, tookNanos / workers.size()) - gapNanos) / 8;
              acceptInOrder();
            });
  }

  private void acceptInOrder() {
    for (PendingSync first = pendingSyncs.peek();
        first != null && first.synced != null;
        first = pendingSyncs.peek()) {
      pendingSyncs.remove();
      pendingSinceNanos = pendingSyncs.isEmpty() ? -1 : pendingSyncs.getFirst().queuedAtNanos;
      onSynced(first.synced);
    }
  }

  private void onSynced(WalWriter.Synced synced) {
    long position = synced.next().position();
    if (position == durable.position()) {
      return;
    }
    durable = synced.next();
    writer.confirm(position);
    for (Shard shard : shards) {
      if (shard.hasWritesUnderWay) {
        shard.lane.post(shard.advance);
      }
    }
    Lane.atNextPause(() -> files.entered(synced.enteredFiles()));
    if (!waiters.isEmpty() && waiters.getFirst().position() <= position) {
      lane.afterPostedTasks(() -> Lane.serially(() -> runWaitersUpTo(position)));
    }
  }

  private void runWaitersUpTo(long position) {
    while (!waiters.isEmpty() && waiters.getFirst().position() <= position) {
      waiters.removeFirst().task().run();
    }
  }

  /** One shard's part in the log. Its last two fields are read by the log's lane. */
  private final class Shard {
    private final Lane lane;
    private final ByteBuffer header =
        ByteBuffer.allocate(WalRecord.APPEND_PREFIX_BYTES + EntryBody.HEADER_BYTES);
    private final List<Watcher> watchers = new ArrayList<>();
    private final Runnable advance = this::advance;
    private final Runnable endRound = this::endRound;
    private boolean appendedInThisRound;
    private long advancedTo;

    /** While a record is being copied in, the start of a record that is not after it. */
    private final AtomicLong appendingFrom = new AtomicLong(Long.MAX_VALUE);

    private volatile boolean hasWritesUnderWay;

    Shard(Lane lane) {
      this.lane = lane;
    }

    void beginAppend() {
      lane.requireOwner();
      // Not only in track(): another shard's sync could cover the record before that is called.
      if (!hasWritesUnderWay) {
        hasWritesUnderWay = true;
      }
      appendingFrom.setRelease(memory.end());
    }

    void endAppend() {
      appendingFrom.setRelease(Long.MAX_VALUE);
      if (Lane.current() == null) {
        publishFromSerialCode();
      } else if (!appendedInThisRound) {
        appendedInThisRound = true;
        lane.atRoundEnd(endRound);
      }
    }

    private void endRound() {
      appendedInThisRound = false;
      Wal.this.lane.post(publish);
    }

    void track(Watcher log) {
      watchers.add(log);
      if (!hasWritesUnderWay) {
        hasWritesUnderWay = true;
      }
    }

    private void advance() {
      long position = durable.position();
      if (position == advancedTo) {
        return;
      }
      advancedTo = position;
      Watcher[] advanced = watchers.toArray(new Watcher[0]);
      watchers.clear();
      for (Watcher log : advanced) {
        if (log.advance(position)) {
          watchers.add(log);
        }
      }
      hasWritesUnderWay = !watchers.isEmpty();
      for (Watcher log : advanced) {
        log.announce();
      }
    }
  }
}
