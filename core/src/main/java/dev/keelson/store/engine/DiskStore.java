package dev.keelson.store.engine;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.raft.Entry;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.store.Rebuild;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.Store;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.checkpoint.Checkpoint;
import dev.keelson.store.checkpoint.CheckpointFiles;
import dev.keelson.store.checkpoint.Checkpointer;
import dev.keelson.store.checkpoint.NodeRecords;
import dev.keelson.store.compaction.Cleaner;
import dev.keelson.store.compaction.CleanerThread;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskQueue;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.AgeNotes;
import dev.keelson.store.log.CompactionTiming;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogCutter;
import dev.keelson.store.log.LogReader;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Scrubber;
import dev.keelson.store.log.SetAsideFolder;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.wal.HighWaterMark;
import dev.keelson.store.wal.Wal;
import dev.keelson.store.wal.WalRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Store} on a {@link Disk}. It builds the store's parts, and passes each call to the
 * part that owns the answer.
 */
public final class DiskStore implements Store {
  /** The parts that one shard owns. */
  private record ShardStore(
      StoreContents contents,
      Wal.Appender wal,
      LogReader reader,
      Scrubber scrubber,
      LogCutter cutter,
      CompactionTiming timing,
      Cleaner cleaner) {
    DiskLog add(LogState state) {
      var log = new DiskLog(state, wal, contents, reader, scrubber, cutter, timing);
      contents.addLog(log);
      return log;
    }
  }

  private final Loop loop;
  private final StoreSettings settings;
  private final DiskWorkers workers;
  private final NodeRecords node;
  private final List<ShardStore> shards = new ArrayList<>();
  private final Wal wal;
  private final FreeSpace space;
  private final Checkpointer checkpointer;
  private final SegmentFlusher flusher;
  private final SetAsideFolder setAside;

  private final boolean hasNewIncarnation;
  private final HighWaterMark mark;
  private int incarnation;
  private long clockNotedAtPosition;

  private DiskStore(
      Loop loop, Disk disk, StoreSettings settings, DiskWorkers workers, StoreRecovery.Result start)
      throws IOException {
    this.loop = loop;
    this.settings = settings;
    this.workers = workers;
    Checkpoint checkpoint = start.checkpoint();
    this.node = new NodeRecords(loop, checkpoint);
    List<StoreContents> contents =
        loop.loops().shards().stream()
            .map(_ -> new StoreContents(node.clock(), node.nextSegmentSerial(), node::packing))
            .toList();
    this.incarnation = checkpoint.incarnation();
    this.hasNewIncarnation = start.hasNewIncarnation();
    this.mark = start.mark();
    this.wal =
        new Wal(loop, disk, settings, workers, checkpoint.salt(), checkpoint.replayFrom(), mark);
    this.space = new FreeSpace(loop, disk, settings, workers.flush.getFirst());
    var checkpointFiles = new CheckpointFiles(disk, settings, start.fingerprintNumber());
    this.checkpointer =
        new Checkpointer(
            loop, disk, settings, workers, wal, node, contents, space, checkpointFiles);
    this.flusher =
        new SegmentFlusher(loop, disk, settings, workers, wal, contents, space, checkpointer);
    this.setAside =
        new SetAsideFolder(loop, disk, workers.maintenance, node.clock()::millis, space::isFull);
    SegmentFiles files = new SegmentFiles(disk, settings);
    var cleanerThread = new CleanerThread(loop.loops(), disk, settings, workers);
    for (ShardLoop shard : loop.loops().shards()) {
      DiskWorkers own = workers.reportingTo(shard);
      StoreContents logs = contents.get(shard.index());
      Scrubber.Announcer announcer =
          (repair, done) -> {
            wal.appenderOf(shard).write(repair);
            loop.execute(() -> wal.whenDurable(() -> shard.execute(done)));
          };
      var scrubber =
          new Scrubber(
              shard, settings, own.maintenance, files, logs, space, wal.window(), announcer);
      var reader = new LogReader(shard, own, files, wal.memory(), scrubber);
      Consumer<Runnable> checkpointSoon =
          done -> loop.execute(() -> flusher.checkpointNow(() -> shard.execute(done)));
      var timing = new CompactionTiming(settings, logs);
      var cutter =
          new LogCutter(
              shard, disk, settings, own.maintenance, logs, space, setAside, checkpointSoon);
      var cleaner =
          new Cleaner(shard, settings, cleanerThread, logs, timing, space, checkpointSoon);
      shards.add(
          new ShardStore(logs, wal.appenderOf(shard), reader, scrubber, cutter, timing, cleaner));
    }
  }

  private void start(List<LogState> recovered) {
    recovered.forEach(state -> shardOf(state.id()).add(state));
    clockNotedAtPosition = wal.end();
    if (node.packing() != null) {
      wal.allowPacking();
    }
    flusher.setOffHeapBytes(recovered.stream().mapToLong(log -> log.tail().offHeapBytes()).sum());
    flusher.start(!recovered.isEmpty());
    shards.forEach(shard -> shard.scrubber.checkLengths());
    takeTurns(Scrubber.INTERVALS_BETWEEN_ROUNDS, (shard, done) -> shard.scrubber.scrub(done));
    takeTurns(1, (shard, done) -> shard.cleaner.cleanDueLogs(done));
    loop.every(settings.flushIntervalNanos(), this::noteClock);
  }

  /** Nothing is added to a log that is idle, or whose disk has stalled. */
  private void noteClock() {
    if (durablePosition() > clockNotedAtPosition) {
      clockNotedAtPosition = wal.appenderOf(loop).write(AgeNotes.ofClock(node.clock().millis()));
    }
  }

  /** Gives each shard its turn again and again, with a rest of some flush intervals in between. */
  private void takeTurns(int restIntervals, BiConsumer<ShardStore, Runnable> turn) {
    loop.schedule(
        restIntervals * settings.flushIntervalNanos(),
        () ->
            loop.loops()
                .inTurns(
                    (shard, done) -> turn.accept(shards.get(shard.index()), done),
                    () -> takeTurns(restIntervals, turn)));
  }

  private ShardStore shardOf(long logId) {
    ShardLoop owner = loop.loops().shardOf(logId);
    owner.requireCurrent();
    return shards.get(owner.index());
  }

  /** Opens a folder at any feature level that this build supports. */
  public static DiskStore open(
      Loop loop,
      Disk disk,
      DiskQueue.Factory queues,
      StoreSettings settings,
      Consumer<Throwable> onFatal)
      throws IOException {
    return open(loop, disk, queues, settings, Feature.LEVELS, onFatal);
  }

  /**
   * Recovers what the disk holds, and makes it durable. This blocks, so it is for start-up only.
   *
   * @param onFatal told once, on the loop, of a failed write or sync. Nothing becomes durable
   *     afterwards, and the node must leave service.
   * @throws UnusableFolderException if the folder is another node's, or at a feature level outside
   *     {@code featureLevels}. Nothing in it has then been changed.
   */
  public static DiskStore open(
      Loop loop,
      Disk disk,
      DiskQueue.Factory queues,
      StoreSettings settings,
      Range featureLevels,
      Consumer<Throwable> onFatal)
      throws IOException {
    StoreRecovery.Result start = new StoreRecovery(loop, disk, settings, featureLevels).run();
    DiskStore store =
        new DiskStore(loop, disk, settings, DiskWorkers.open(queues, loop, onFatal), start);
    store.start(start.logs());
    return store;
  }

  /**
   * Writes a last checkpoint, so that the next start has little to replay, and then stops. Its
   * threads and open files last until the process ends.
   */
  public void close(Runnable whenClosed) {
    checkpointer.makeNextWhole();
    flusher.checkpointNow(
        () -> {
          workers.stop();
          whenClosed.run();
        });
  }

  @Override
  public int incarnation() {
    return incarnation;
  }

  @Override
  public void renewIncarnation(Runnable whenDurable) {
    int drawn = loop.random().nextInt();
    node.setIncarnation(drawn);
    wal.appenderOf(loop).write(new WalRecord.Incarnation(drawn));
    wal.whenDurable(
        () -> {
          incarnation = drawn;
          whenDurable.run();
        });
  }

  @Override
  public boolean hasNewIncarnation() {
    return hasNewIncarnation;
  }

  @Override
  public long continuity() {
    return mark.continuity();
  }

  @Override
  public void putMemo(byte[] memo, Runnable done) {
    workers.memory.run(() -> mark.putMemo(memo), done);
  }

  @Override
  public void giveUpMark(Runnable done) {
    workers.memory.run(mark::giveUp, done);
  }

  @Override
  public byte[] memoAtStart() {
    return mark.memoAtStart();
  }

  @Override
  public Collection<StoredLog> logs() {
    loop.loops().shards().forEach(Loop::requireCurrent);
    return shards.stream()
        .<StoredLog>flatMap(shard -> shard.contents.logs().stream())
        .sorted(Comparator.comparingLong(StoredLog::id))
        .toList();
  }

  @Override
  public StoredLog create(long id, long generation) {
    ShardStore shard = shardOf(id);
    if (shard.contents.hasLog(id)) {
      throw new IllegalStateException("log " + id + " exists already");
    }
    shard.wal.write(new WalRecord.Create(id, generation));
    return shard.add(LogState.created(id, generation));
  }

  @Override
  public void readSetAside(long logId, long index, int maxBytes, Consumer<List<Entry>> done) {
    shardOf(logId).cutter.readSetAside(logId, index, maxBytes, done);
  }

  @Override
  public SetAsideFiles setAsideFiles() {
    return setAside;
  }

  @Override
  public void readSetAsideAt(
      long logId, long recoveryVersion, long offset, int maxBytes, Consumer<SetAside> done) {
    shardOf(logId).cutter.readSetAsideAt(logId, recoveryVersion, offset, maxBytes, done);
  }

  @Override
  public @Nullable Rebuild rebuild(long logId, long damagedIndex, RecordFormat format) {
    ShardStore shard = shardOf(logId);
    DiskLog log = shard.contents.log(logId);
    return log == null ? null : shard.cleaner.rebuild(log, damagedIndex, format);
  }

  @Override
  public @Nullable Rebuild refill(
      long logId, long fromOffset, long expectedBytes, RecordFormat format) {
    ShardStore shard = shardOf(logId);
    DiskLog log = shard.contents.log(logId);
    return log == null ? null : shard.cleaner.refill(log, fromOffset, expectedBytes, format);
  }

  @Override
  public byte @Nullable [] note(String key) {
    return node.notes().get(key);
  }

  @Override
  public void putNote(String key, byte[] value, Runnable whenDurable) {
    wal.appenderOf(loop).write(new WalRecord.Note(key, ByteBuffer.wrap(value)));
    node.putNote(key, value.clone());
    if (key.equals(Packing.NOTE)) {
      // The folder's level is in an earlier note, which an earlier release must be able to read.
      wal.whenDurable(wal::allowPacking);
    }
    wal.whenDurable(whenDurable);
  }

  @Override
  public long appendedPosition() {
    return wal.end();
  }

  @Override
  public long durablePosition() {
    return wal.durable().position();
  }

  @Override
  public long capacityBytes() {
    return settings.memoryBytes();
  }

  @Override
  public boolean isBacklogged() {
    return wal.isBacklogged();
  }

  @Override
  public long roomBytes() {
    return flusher.roomBytes();
  }

  /**
   * The heap that the logs take as they grow: their lists of segments and terms, and the entries
   * that were moved there because they have waited long for a commit.
   */
  public long heapBytes() {
    return flusher.heapBytes()
        + shards.stream().mapToLong(shard -> shard.contents.changes().historyHeapBytes()).sum();
  }

  /**
   * The direct memory for packing the log, and for the uncommitted entries that the start found.
   */
  public long offHeapBytes() {
    return flusher.offHeapBytes() + wal.packingBytes();
  }

  /** How many logs have a batch that keeps them from being compacted. */
  public int uncompactableLogs() {
    return shards.stream().mapToInt(shard -> shard.cleaner.stuckLogs()).sum();
  }

  @Override
  public long oldestPendingWriteNanos() {
    return wal.oldestPendingWriteNanos();
  }

  @Override
  public long stalledReadNanos() {
    return workers.stalledReadNanos(loop.nanos());
  }

  @Override
  public void onSync(LongConsumer durationNanos) {
    wal.onSync(durationNanos);
  }

  /**
   * Does nothing while a write is pending, since that write measures the disk just as well. So
   * probes do not pile up on a stalled disk.
   */
  @Override
  public void probe() {
    if (durablePosition() == appendedPosition()) {
      wal.appenderOf(loop).write(new WalRecord.Probe());
    }
  }

  @Override
  public long freeBytes() {
    return space.freeBytes();
  }

  @Override
  public long bytesForMessages() {
    return flusher.bytesForMessages();
  }

  @Override
  public long waitingBytes() {
    return flusher.heapBytes();
  }

  @Override
  public long bytesForState() {
    return flusher.bytesForState();
  }

  @Override
  public long bytesForLastMessages() {
    return flusher.bytesForLastMessages();
  }

  @Override
  public boolean isNearlyFull() {
    return space.isNearlyFull();
  }

  @Override
  public boolean isFull() {
    return space.isFull();
  }
}
