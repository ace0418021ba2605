package dev.keelson.store.wal;

import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.Stage;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.wal.WalFrame.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log: records go in, and are durable some time later. Each loop appends through
 * its own {@link Appender}, and asks for a sync as its turn ends. The disk thread that made the
 * sync tells the shards directly, and under load goes on with the next.
 *
 * <p>Any thread may ask for positions. The other methods are for the control loop.
 */
public final class Wal {
  /** A log that has writes under way. */
  public interface Watcher {
    long NOTHING = Long.MAX_VALUE;

    /**
     * Learns the new durable position. Returns the position that must be durable before there is
     * more to learn, or {@link #NOTHING}.
     */
    long advance(long durablePosition);

    /** Tells the log's owner. It is called only once every log of its shard has been advanced. */
    void announce();
  }

  /**
   * A quick volume may allow only 3,000 operations a second, and count two for each sync. Without
   * this gap the log would spend them all, and then stand still until the volume allowed more.
   */
  private static final long MIN_GAP_NANOS = Nanos.millis(1);

  /** Gaps may be this short, if each sync can then start just as an earlier one ends. */
  private static final long MIN_RELAY_GAP_NANOS = Nanos.micros(800);

  private static final long MAX_GAP_NANOS = Nanos.millis(2);

  /** On a disk that is slower than this, a third sync would only queue behind the other two. */
  private static final long QUICK_SYNC_NANOS = Nanos.millis(10);

  /** A disk that has stalled gets files for what the log grows by in this time. */
  private static final long FILES_AHEAD_NANOS = Nanos.seconds(8);

  /** One window is on its way to the device, and the rest keeps it full. */
  private static final int BACKLOG_WINDOWS = 3;

  /** The control loop is not woken for each sync of a busy log, unless it waits for that sync. */
  private static final long BETWEEN_REPORTS_NANOS = Nanos.millis(25);

  /** The records before this position were there by then, and found no place in the window. */
  private record LeftOver(long position, long sinceNanos) {}

  private record Waiter(long position, Runnable task) {}

  /**
   * One write and sync that is queued or under way. Its result counts only once all earlier syncs
   * have succeeded too.
   */
  private final class PendingSync
      implements DiskWorkers.Task<WalWriter.Synced>,
          DiskWorkers.TimedCallback<WalWriter.Synced>,
          LongSupplier {
    final int thread;
    final long queuedAtNanos;
    WalWriter.@Nullable Synced synced;
    long tookNanos;

    /** Earlier than {@link #queuedAtNanos} if it takes what an earlier sync had to leave. */
    volatile long awaitedSinceNanos;

    long sentBytes;
    boolean isProbe;

    PendingSync(int thread, long queuedAtNanos) {
      this.thread = thread;
      this.queuedAtNanos = queuedAtNanos;
      this.awaitedSinceNanos = queuedAtNanos;
    }

    /** The position up to which it writes. Called under the writer's lock. */
    @Override
    public long getAsLong() {
      long filled = takeFilled();
      long from = takenPosition;
      while (!leftOver.isEmpty() && leftOver.getFirst().position <= from) {
        leftOver.removeFirst();
      }
      if (!leftOver.isEmpty()) {
        awaitedSinceNanos = leftOver.getFirst().sinceNanos;
        window.onWaited(queuedAtNanos - awaitedSinceNanos, queuedAtNanos);
      }
      long end = filled <= from ? from : window.endOfSync(memory.view(), from, filled);
      if (end < filled) {
        leftOver.addLast(new LeftOver(filled, queuedAtNanos));
      }
      hasLeftOver = end < filled;
      takenPosition = end;
      sentBytes = end - durable.position();
      isProbe = window.isProbing();
      return end;
    }

    @Override
    public WalWriter.Synced run() throws IOException {
      return writer.writeAndSync(thread, this);
    }

    @Override
    public void accept(WalWriter.Synced result, long nanos) {
      onSynced(this, result, nanos);
    }
  }

  private final Loop control;
  private final List<DiskWorkers.Worker> workers;
  private final DiskWorkers.Worker filesWorker;
  private final WalMemory memory;
  private final WalFiles files;
  private final FramePacker packer;
  private final WalWriter writer;
  private final long salt;
  private final PerLoop<Appender> appenders;
  private final Queue<PendingSync> pendingSyncs = new ConcurrentLinkedQueue<>();
  private final WalWindow window = new WalWindow();
  private volatile Place durable;
  private volatile @Nullable Cut cut;

  /** Set while a job is queued that has yet to start, and so will see all that is appended. */
  private final AtomicBoolean syncQueued = new AtomicBoolean();

  /** The end of what jobs have taken. */
  private volatile long takenPosition;

  private final Deque<LeftOver> leftOver = new ArrayDeque<>();
  private volatile boolean hasLeftOver;

  /** Where the latest entry lies that was committed far ahead of this disk. */
  private volatile long committedAheadPosition;

  // Only for the thread that has just set syncQueued.
  private volatile long nextSyncNanos;
  private volatile long lastQueuedAtNanos;

  // Written by the log's disk threads, under this object's lock.
  private long usualSyncNanos;
  private volatile long gapNanos = MIN_GAP_NANOS;
  private volatile int maxPendingSyncs = 2;
  private volatile long lastSyncedQueuedAtNanos;
  private final Queue<PendingSync> unreported = new ConcurrentLinkedQueue<>();

  // Written by the control loop.
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final List<LongConsumer> syncListeners = new ArrayList<>();

  /** Set while a timer will report, so that the disk threads need not ask for a report. */
  private volatile boolean reportDue;

  private volatile long firstAwaitedPosition = Long.MAX_VALUE;
  private volatile long reportAtPosition = Long.MAX_VALUE;

  /** The log goes on at {@code start}, and marks its frames with {@code salt}. */
  public Wal(
      Loop control,
      Disk disk,
      StoreSettings settings,
      DiskWorkers workers,
      long salt,
      Place start,
      HighWaterMark mark) {
    DiskWorkers onTheirOwn = workers.reportingTo(Runnable::run);
    this.control = control;
    this.workers = onTheirOwn.wal;
    this.filesWorker = onTheirOwn.walFiles;
    this.salt = salt;
    durable = start;
    takenPosition = start.position();
    memory = new WalMemory(disk, settings, onTheirOwn.memory, start.position());
    files =
        new WalFiles(
            control, disk, settings, workers.maintenance, filesWorker, window, start.file());
    packer = new FramePacker(settings.chunkBytes(), control::nanos);
    writer = new WalWriter(disk, settings, memory, files, packer, salt, start, mark);
    appenders = control.loops().each(Appender::new);
  }

  public Appender appenderOf(Loop loop) {
    return appenders.of(loop);
  }

  /** Only once the folder is durably at a feature level that has packed frames. */
  public void allowPacking() {
    packer.allow();
  }

  /** The direct memory that packing has taken. Any thread may ask. */
  public long packingBytes() {
    return packer.offHeapBytes();
  }

  public WalMemory memory() {
    return memory;
  }

  public WalFiles files() {
    return files;
  }

  public WalWindow window() {
    return window;
  }

  /**
   * Whether so much waits to be written that more would only queue. What has been committed without
   * this disk does not count, since nobody waits for that.
   */
  public boolean isBacklogged() {
    return end() - Math.max(durable.position(), committedAheadPosition)
        > BACKLOG_WINDOWS * window.bytes();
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

  /** The age of the oldest sync that is queued or under way, unless all is durable. */
  public long oldestPendingWriteNanos() {
    PendingSync oldest = pendingSyncs.peek();
    return oldest == null || durable.position() == end()
        ? 0
        : Math.max(0, control.nanos() - oldest.awaitedSinceNanos);
  }

  /** Runs {@code task} once everything written so far is durable, and never within this call. */
  public void whenDurable(Runnable task) {
    control.requireCurrent();
    waiters.add(new Waiter(end(), task));
    awaitFirstWaiter();
  }

  private void awaitFirstWaiter() {
    firstAwaitedPosition = waiters.isEmpty() ? Long.MAX_VALUE : waiters.getFirst().position();
    if (firstAwaitedPosition <= durable.position()) {
      control.execute(this::report);
    }
  }

  /** Listeners hear of a busy log's syncs in batches, which are about a tick apart. */
  public void onSync(LongConsumer durationNanos) {
    syncListeners.add(durationNanos);
  }

  /** Has the listeners told without delay of the sync that reaches this position. */
  public void reportPromptlyAt(long position) {
    reportAtPosition = position;
  }

  /**
   * Picks a position for a checkpoint, and returns it. No shard stops for that. Instead each runs
   * {@code atCut} at a moment when its logs reflect all its records before the position and none
   * after: when it gets a message, or as it appends its first record beyond, whichever is first.
   */
  public long cut(Consumer<ShardLoop> atCut) {
    control.requireCurrent();
    var next = new Cut(atCut);
    cut = next;
    // Decided before a shard can pass the cut by message, or its next record could lie before it.
    long position = next.position();
    for (ShardLoop shard : control.loops().shards()) {
      shard.execute(() -> appenders.of(shard).pass(next));
    }
    return position;
  }

  private final class Cut {
    /**
     * For each shard, until it has passed. The cut itself is kept until the next, and the callback
     * holds a whole checkpoint, with a snapshot of every log.
     */
    private final Map<ShardLoop, Consumer<ShardLoop>> toCall = new ConcurrentHashMap<>();

    private final AtomicLong position = new AtomicLong(-1);

    Cut(Consumer<ShardLoop> atCut) {
      control.loops().shards().forEach(shard -> toCall.put(shard, atCut));
    }

    /**
     * Whoever asks first decides. That is after the cut was announced, so the position lies beyond
     * every record whose shard did not see the announcement.
     */
    long position() {
      position.compareAndSet(-1, end());
      return position.get();
    }
  }

  /** Only for the thread that has just set {@link #syncQueued}. */
  private void queueSync(int thread, long nowNanos) {
    boolean awaitsFiles =
        files.needsThoseBeingMade(end() - takenPosition - writer.bytesLeftInFile());
    var sync = new PendingSync(awaitsFiles ? workers.size() : thread, nowNanos);
    lastQueuedAtNanos = nowNanos;
    // A start that is a little late does not put off the next, or every gap would be too long.
    long gap = gapNanos;
    nextSyncNanos = gap + (nowNanos - nextSyncNanos < gap / 2 ? nextSyncNanos : nowNanos);
    pendingSyncs.add(sync);
    (awaitsFiles ? filesWorker : workers.get(thread)).time(sync, sync);
  }

  /**
   * When a disk stalls, its two syncs begin together, and would stay in step. A record would then
   * wait up to a whole sync for the next to begin, and not half of one.
   */
  private boolean wouldBunch(long nowNanos) {
    return nowNanos - lastQueuedAtNanos < window.stallNanos() / 2 && !pendingSyncs.isEmpty();
  }

  private void makeFilesIfStalled(long nowNanos) {
    PendingSync oldest = pendingSyncs.peek();
    long ageNanos = oldest == null ? 0 : nowNanos - oldest.queuedAtNanos;
    if (ageNanos > WalWindow.STALL_NANOS) {
      long times = Math.max(2, FILES_AHEAD_NANOS / ageNanos);
      files.makeAhead(times * (end() - durable.position()), nowNanos);
    }
  }

  private int freeThread() {
    int busy = 0;
    for (PendingSync sync : pendingSyncs) {
      busy |= 1 << sync.thread;
    }
    return Integer.numberOfTrailingZeros(~busy) % workers.size();
  }

  /** Divides a usual sync into equal gaps, with one sync under way for each. */
  private void paceAfter(long tookNanos) {
    usualSyncNanos += (Math.min(workers.size() * MAX_GAP_NANOS, tookNanos) - usualSyncNanos) / 8;
    int gaps = (int) Math.min(workers.size(), usualSyncNanos / MIN_RELAY_GAP_NANOS);
    gapNanos = gaps < 2 ? MIN_GAP_NANOS : usualSyncNanos / gaps;
    if (control.loops().headroom().isCatchingUp()) {
      gapNanos = MAX_GAP_NANOS; // This leaves a volume's operations to the reads and the segments.
    }
    maxPendingSyncs = tookNanos < QUICK_SYNC_NANOS ? Math.max(2, gaps) : 2;
  }

  /** To go on with the next sync spares this thread a sleep, and a loop a turn and a wake-up. */
  private void relay(int thread) {
    long nowNanos = control.nanos();
    if (memory.end() > takenPosition
        && (hasLeftOver || nextSyncNanos - nowNanos < gapNanos / 4)
        && pendingSyncs.size() < maxPendingSyncs
        && !wouldBunch(nowNanos)
        && !syncQueued.getAndSet(true)) {
      queueSync(thread < workers.size() ? thread : freeThread(), nowNanos);
    }
  }

  /**
   * The position before which no loop is still copying a record in. A loop that holds it back asks
   * for another sync as its turn ends.
   */
  private long takeFilled() {
    // In this order, a loop either finds the flag clear or has its records taken here.
    syncQueued.set(false);
    long position = memory.end();
    for (Appender appender : appenders.all()) {
      position = Math.min(position, appender.appendingFrom.get());
    }
    return position;
  }

  /** Only the log's disk threads call this, so no loop waits for the lock. */
  private synchronized void onSynced(PendingSync sync, WalWriter.Synced synced, long tookNanos) {
    sync.synced = synced;
    sync.tookNanos = tookNanos;
    paceAfter(tookNanos);
    if (synced.hasWritten()) {
      window.onSynced(sync.sentBytes, sync.isProbe, tookNanos, sync.queuedAtNanos + tookNanos);
    }
    Place reached = durable;
    boolean enteredFiles = false;
    for (PendingSync first; (first = pendingSyncs.peek()) != null && first.synced != null; ) {
      reached = first.synced.next();
      lastSyncedQueuedAtNanos = first.queuedAtNanos;
      enteredFiles |= !first.synced.enteredFiles().isEmpty();
      unreported.add(pendingSyncs.remove());
    }
    if (reached.position() > durable.position()) {
      durable = reached;
      writer.confirm(reached.position());
    }
    relay(sync.thread);
    appenders.all().forEach(Appender::tellOfSync);
    if (enteredFiles
        || reached.position() >= Math.min(firstAwaitedPosition, reportAtPosition)
        || !reportDue) {
      control.execute(this::report);
    }
  }

  private void report() {
    boolean hadNews = !unreported.isEmpty();
    for (PendingSync sync; (sync = unreported.poll()) != null; ) {
      WalWriter.Synced synced = Objects.requireNonNull(sync.synced);
      if (synced.hasWritten()) {
        files.entered(synced.enteredFiles());
        long tookNanos = sync.tookNanos;
        syncListeners.forEach(listener -> listener.accept(tookNanos));
      }
    }
    if (!reportDue && hadNews) {
      reportDue = true;
      control.schedule(
          BETWEEN_REPORTS_NANOS - control.nanos() % BETWEEN_REPORTS_NANOS,
          () -> {
            reportDue = false;
            report();
          });
    }
    long position = durable.position();
    for (int left = waiters.size(); left > 0 && waiters.getFirst().position() <= position; left--) {
      waiters.removeFirst().task().run();
    }
    awaitFirstWaiter();
  }

  /** One loop's way into the log. */
  public final class Appender {
    private final Loop loop;
    private final ByteBuffer header =
        ByteBuffer.allocate(WalRecord.APPEND_PREFIX_BYTES + EntryBody.HEADER_BYTES);
    private final Watchers watchers = new Watchers();
    private final Runnable advance = this::advance;
    private final Runnable startSync = this::startSync;
    private final Runnable startSyncAtTurnEnd;
    private final CoalescedTask lookAgain;
    private boolean syncDue;
    private long advancedTo;

    /** When the oldest write was made that no sync has been asked for; -1 if there is none. */
    private long uncoveredSinceNanos = -1;

    private @Nullable Cut passedCut;

    /** While a record is being copied in, the start of a record that is not after it. */
    private final AtomicLong appendingFrom = new AtomicLong(Long.MAX_VALUE);

    private volatile boolean hasWritesUnderWay;
    private volatile boolean awaitsFreeThread;

    private Appender(Loop loop) {
      this.loop = loop;
      startSyncAtTurnEnd = () -> loop.atTurnEnd(startSync);
      lookAgain = new CoalescedTask(loop, BETWEEN_REPORTS_NANOS, this::askForSync);
    }

    public WalMemory memory() {
      return memory;
    }

    /** Returns the position of the entry's body. */
    public long append(long log, long commitIndex, Entry entry, long offset) {
      int bodyBytes = EntryBody.length(entry);
      WalRecord.Append.putPrefix(header.clear(), log, commitIndex, bodyBytes);
      EntryBody.putHeader(header, entry, offset).flip();
      long position = begin(WalRecord.APPEND_PREFIX_BYTES + bodyBytes);
      memory.put(position, header);
      memory.put(position + header.limit(), entry.payload());
      end(position);
      return position + WalRecord.APPEND_PREFIX_BYTES;
    }

    /** Returns the position after the record. The caller changes its state afterwards. */
    public long write(WalRecord.Control record) {
      ByteBuffer bytes = WalRecord.encode(record);
      long position = begin(bytes.remaining());
      memory.put(position, bytes);
      end(position);
      return position + bytes.remaining();
    }

    /** Notes that the entry at this position has been committed. */
    public void committed(long position) {
      // Mostly this is false, and no cache line moves. A lost race only leaves an older position.
      if (position - Math.max(durable.position(), committedAheadPosition)
          > WalWindow.NARROWEST_BYTES) {
        committedAheadPosition = position;
      }
    }

    /** Tells a log when the byte at this position is durable, and again as often as it asks. */
    public void track(Watcher log, long position) {
      watchers.add(log, position);
    }

    private long begin(int length) {
      loop.requireCurrent();
      // Before the record exists, since another loop's sync could cover it at once.
      if (!hasWritesUnderWay && loop instanceof ShardLoop) {
        hasWritesUnderWay = true;
      }
      appendingFrom.setRelease(memory.end());
      return memory.reserve(length);
    }

    private void end(long position) {
      appendingFrom.setRelease(Long.MAX_VALUE);
      Cut latest = cut;
      if (latest != passedCut && latest != null && position >= latest.position()) {
        pass(latest);
      }
      if (uncoveredSinceNanos < 0) {
        uncoveredSinceNanos = loop.nanos();
      }
      askForSync();
    }

    private void pass(Cut reached) {
      if (reached != passedCut) {
        passedCut = reached;
        if (loop instanceof ShardLoop shard) {
          Objects.requireNonNull(reached.toCall.remove(shard)).accept(shard);
        }
      }
    }

    private void askForSync() {
      if (!syncDue) {
        syncDue = true;
        loop.atTurnEnd(startSync);
      }
    }

    /**
     * A loop starts a sync only as its turn ends, when it has read all that has come. Overlapping
     * syncs shorten the wait only if they are spread out, hence the gap.
     */
    private void startSync() {
      syncDue = false;
      // Set first, so that a thread that becomes free cannot miss it. The write also lets a job
      // that starts from now on see that this loop has done copying.
      awaitsFreeThread = true;
      boolean isCovered = syncQueued.get() || memory.end() <= takenPosition;
      if (!isCovered && pendingSyncs.size() >= maxPendingSyncs) {
        makeFilesIfStalled(loop.nanos());
        return;
      } else if (!isCovered && wouldBunch(loop.nanos())) {
        lookAgain.ask();
        return;
      }
      awaitsFreeThread = false;
      long waitNanos = nextSyncNanos - loop.nanos();
      if (!isCovered && waitNanos > 0) {
        syncDue = true;
        loop.schedule(waitNanos, startSyncAtTurnEnd);
        return;
      }
      if (!isCovered && !syncQueued.getAndSet(true)) {
        queueSync(freeThread(), loop.nanos());
      }
      if (uncoveredSinceNanos >= 0) {
        loop.waitedSince(uncoveredSinceNanos, Stage.SYNC_SLOT);
        uncoveredSinceNanos = -1;
      }
    }

    private void tellOfSync() {
      if (hasWritesUnderWay || awaitsFreeThread) {
        loop.execute(advance);
      }
    }

    private void advance() {
      if (awaitsFreeThread) {
        askForSync();
      }
      long position = durable.position();
      if (position == advancedTo) {
        return;
      }
      advancedTo = position;
      loop.waitedSince(lastSyncedQueuedAtNanos, Stage.SYNC);
      hasWritesUnderWay = watchers.advance(position);
      watchers.announce();
    }
  }
}
