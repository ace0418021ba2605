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
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The write-ahead log as the loop sees it: records go in, and are durable some time later. */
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

  private static final long MAX_GAP_NANOS = Nanos.millis(2);

  private record Waiter(long position, Runnable task) {}

  /**
   * One write and sync that is queued or under way. Its result counts only once all earlier syncs
   * have succeeded too.
   */
  private static final class PendingSync {
    final long queuedAtNanos;
    WalWriter.@Nullable Synced synced;
    long tookNanos;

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

  /**
   * The logs that have writes under way, by the lane that appended to them. The last list is that
   * of serial code.
   */
  private final List<List<Watcher>> watchers = new ArrayList<>();

  private int nextThread;
  private long nextSyncNanos;
  private long gapNanos;
  private volatile boolean publishScheduled;
  private Place durable;

  /** The log goes on at {@code start}, and marks its frames with {@code salt}. */
  public Wal(
      Loop loop, Disk disk, StoreSettings settings, DiskWorkers workers, long salt, Place start) {
    this.loop = loop;
    loop.lanes().afterEachRound(publish);

    while (watchers.size() <= loop.lanes().count()) {
      watchers.add(new ArrayList<>());
    }
    this.workers = workers.wal;
    this.salt = salt;
    this.durable = start;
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
    ByteBuffer header = ByteBuffer.allocate(WalRecord.APPEND_PREFIX_BYTES + EntryBody.HEADER_BYTES);
    int bodyBytes = EntryBody.length(entry);
    WalRecord.Append.putPrefix(header, log, commitIndex, bodyBytes);
    long position = memory.reserve(WalRecord.APPEND_PREFIX_BYTES + bodyBytes);
    memory.put(position, EntryBody.putHeader(header, entry, offset).flip());
    memory.put(position + header.limit(), entry.payload());
    schedulePublish();
    return position + WalRecord.APPEND_PREFIX_BYTES;
  }

  public void write(WalRecord.Control record) {
    Lane.requireSerial();
    ByteBuffer bytes = WalRecord.encode(record);
    memory.put(memory.reserve(bytes.remaining()), bytes);
    schedulePublish();
  }

  /** Tells {@code log} of each sync, for as long as it says that it has writes under way. */
  public void track(Watcher log) {
    Lane lane = Lane.current();
    (lane == null ? watchers.getLast() : watchers.get(lane.index())).add(log);
  }

  /** Runs {@code task} once everything written so far is durable, and never within this call. */
  public void whenDurable(Runnable task) {
    if (durable.position() == end()) {
      loop.schedule(0, task);
    } else {
      waiters.add(new Waiter(end(), task));
    }
  }

  public void onSync(LongConsumer durationNanos) {
    syncListeners.add(durationNanos);
  }

  /**
   * The age of the oldest pending sync. A sync is queued by the first write that the previous sync
   * does not cover, so this is also the age of the oldest write that is not durable.
   */
  public long oldestPendingWriteNanos() {
    return pendingSyncs.isEmpty() || durable.position() == end()
        ? 0
        : loop.nanos() - pendingSyncs.getFirst().queuedAtNanos;
  }

  /** Two lanes may both find it unscheduled. The second run then has nothing to do. */
  private void schedulePublish() {
    if (!publishScheduled) {
      publishScheduled = true;
      loop.atCycleEnd(publish);
    }
  }

  private void publish() {
    if (!publishScheduled) {
      return;
    }
    publishScheduled = false;
    if (writer.publish(memory.end())) {
      PendingSync sync = new PendingSync(loop.nanos());
      pendingSyncs.add(sync);
      if (loop.nanos() >= nextSyncNanos) {
        submit(sync);
      } else {
        loop.schedule(nextSyncNanos - loop.nanos(), () -> submit(sync));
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
    nextSyncNanos = loop.nanos() + gapNanos;
    workers
        .get(thread)
        .time(
            () -> writer.writeAndSync(thread),
            (synced, tookNanos) -> {
              sync.synced = synced;
              sync.tookNanos = tookNanos / synced.syncs();
              gapNanos += (Math.min(MAX_GAP_NANOS, tookNanos / workers.size()) - gapNanos) / 8;
              acceptInOrder();
            });
  }

  private void acceptInOrder() {
    for (PendingSync first = pendingSyncs.peek();
        first != null && first.synced != null;
        first = pendingSyncs.peek()) {
      pendingSyncs.remove();
      onSynced(first.synced, first.tookNanos);
    }
  }

  private void onSynced(WalWriter.Synced synced, long tookNanos) {
    long position = synced.next().position();
    if (position == durable.position()) {
      return;
    }
    durable = synced.next();
    writer.confirm(position);
    files.entered(synced.enteredFiles());
    for (int i = 0; i < loop.lanes().count(); i++) {
      List<Watcher> logs = watchers.get(i);
      if (!logs.isEmpty()) {
        loop.lanes().get(i).postWalk(logs.size(), () -> advance(logs, position));
      }
    }
    advance(watchers.getLast(), position);
    loop.lanes().drain();
    while (!waiters.isEmpty() && waiters.getFirst().position() <= position) {
      waiters.removeFirst().task().run();
    }
    syncListeners.forEach(listener -> listener.accept(tookNanos));
  }

  private static void advance(List<Watcher> logs, long position) {
    Watcher[] advanced = logs.toArray(Watcher[]::new);
    logs.clear();
    for (Watcher log : advanced) {
      if (log.advance(position)) {
        logs.add(log);
      }
    }
    for (Watcher log : advanced) {
      log.announce();
    }
  }
}
