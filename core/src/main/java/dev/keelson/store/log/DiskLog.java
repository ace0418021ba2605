package dev.keelson.store.log;

import dev.keelson.loop.OffHeap;
import dev.keelson.raft.Entry;
import dev.keelson.store.Ages;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.LocalRetention;
import dev.keelson.store.Rebuild;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Owner;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.wal.Wal;
import dev.keelson.store.wal.WalMemory;
import dev.keelson.store.wal.WalRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One log: each change is made to its {@link LogState} and written to the {@link Wal} at once. */
public final class DiskLog implements StoredLog, Wal.Watcher, LogChanges.Log<DiskLog> {
  private final Wal.Appender wal;
  private final StoreContents contents;
  private final LogReader reader;
  private final Scrubber scrubber;
  private final LogCutter cutter;
  private final CompactionTiming timing;
  private final LogChanges<DiskLog>.Watch watch;
  private LogState state;
  private CleanupOffsets allowed = CleanupOffsets.NONE;
  private @Nullable Owner owner;
  private Retention retention = Retention.KEEP_ALL;
  private @Nullable Compaction compaction;
  private @Nullable Shedding shedding;
  private long durableIndex;
  private long resetEndPosition;
  private long agesNotedAtIndex = -1;

  /**
   * The last entry, and where it was written. Most syncs cover all of a log's entries, and need
   * then not look at its tail. The position is {@link #NOTHING} if entries have gone since.
   */
  private long appendedIndex;

  private long appendedPosition = NOTHING;

  private boolean tracked;
  private boolean durableIndexRose;
  private boolean deleted;
  private boolean lacksRetainedData;

  /** For other loops to read. Each {@link LogState} has its own. */
  private AtomicLong sharedStartOffset;

  /** From {@link #setAsideAfter} until the log goes on under a new generation. */
  private boolean settingAside;

  /** All that {@code state} holds is durable. */
  public DiskLog(
      LogState state,
      Wal.Appender wal,
      StoreContents contents,
      LogReader reader,
      Scrubber scrubber,
      LogCutter cutter,
      CompactionTiming timing) {
    this.state = state;
    this.wal = wal;
    this.contents = contents;
    this.reader = reader;
    this.scrubber = scrubber;
    this.cutter = cutter;
    this.timing = timing;
    this.durableIndex = state.lastIndex();
    sharedStartOffset = new AtomicLong(state.startOffset());
    this.lacksRetainedData = state.retained().isMissing();
    watch = contents.changes().new Watch(this);
    state.setWatch(watch);
  }

  @Override
  public LogChanges<DiskLog>.Watch watch() {
    return watch;
  }

  @Override
  public LogState.Image image() {
    return state.image(wal.memory().view());
  }

  @Override
  public boolean isAtRest() {
    Tail tail = state.tail();
    boolean needsNoFlush =
        tail.firstIndex() > lastIndex()
            || (state.needsNoFile() && tail.position(lastIndex()) < wal.memory().start());
    return needsNoFlush
        && state.commitIndex() <= state.snapshot().index()
        && !state.hasFoundNewBase()
        && retention.droppable(state, Long.MAX_VALUE / 2) == 0;
  }

  /**
   * The present state. A reset or a deletion replaces this object, so background work compares it
   * with the state that it began on to learn that it is stale.
   */
  @Override
  public LogState state() {
    return state;
  }

  public Retention retention() {
    return retention;
  }

  /**
   * The last entry that may be flushed to a segment. Nothing is flushed until the log has an owner,
   * because the next checkpoint needs the owner's snapshot to cover the segments.
   */
  public long flushableIndex() {
    return owner == null || settingAside ? 0 : Math.min(state.commitIndex(), durableIndex);
  }

  /** Has the write-ahead log say that the entries in segments have committed. */
  public void recordCommit() {
    wal.write(new WalRecord.Commit(state.id(), state.flushedIndex()));
  }

  /** Takes a new snapshot if entries were committed since the last, and returns its size. */
  public int refreshSnapshot() {
    if (owner == null || state.commitIndex() <= state.snapshot().index()) {
      return 0;
    }
    state.setSnapshot(owner.snapshot());
    return state.snapshot().state().length;
  }

  public boolean hasSegmentsToDrop() {
    return state.hasFoundNewBase() || retention.droppable(state, contents.serviceMillis()) > 0;
  }

  /** Drops the segments that retention no longer keeps, as far as the snapshot covers them. */
  public void dropExpired() {
    contents.discard(state.dropSuperseded());
    contents.discard(state.moveToNewBase());
    List<Segment> segments = state.segments();
    long covered = state.snapshot().index();
    int inSnapshot =
        state.retained().segments().size()
            + BinarySearch.last(segments.size(), i -> segments.get(i).lastIndex() <= covered)
            + 1;
    int droppable = retention.droppable(state, contents.serviceMillis());
    contents.discard(state.dropOldest(Math.min(droppable, inSnapshot)));
    sharedStartOffset.set(state.startOffset());
  }

  public @Nullable Compaction compaction() {
    return compaction;
  }

  /**
   * Puts new retained data, which has been synced, in the place of some segments. The next
   * checkpoint makes that durable, and only then are the old files deleted. That checkpoint also
   * takes a snapshot from the owner, so nothing before the new base is ever replayed. False if the
   * log no longer has those segments.
   */
  public boolean replace(List<Segment> old, Retained replacement) {
    if (owner == null || !state.holds(old)) {
      return false;
    }

    contents.discard(old);
    state.replace(old, replacement);
    sharedStartOffset.set(state.startOffset());
    return true;
  }

  /** A checkpoint that has the retained data of {@code rebuilt} is durable. */
  public void onRetainedDurable(LogState rebuilt) {
    if (state == rebuilt && lacksRetainedData) {
      lacksRetainedData = false;
      durableIndexRose = true;
      announce();
    }
  }

  /** Takes a report from background work that has read the segment. */
  public void foundDamage(Segment segment, Segment.Point at) {
    if (state.latest(segment) != null) {
      scrubber.foundDamage(this, segment, at);
    }
  }

  void reportDamage(Segment segment, long indexInSegment) {
    long index = indexInSegment;
    if (state.isRetained(segment)) {
      state.setDamagedRetained(segment);
      index = baseIndex();
    } else if (state.isLast(segment)) {
      state.seal(); // Until it is repaired, the damage hides the entries that closely follow it.
    }
    if (owner != null) {
      owner.onDamage(index);
    }
  }

  /**
   * Goes by each entry's position in the write-ahead log. An entry that replaced a truncated one
   * has a later position, so the sync of the old entry cannot make it count as durable.
   */
  @Override
  public long advance(long durablePosition) {
    if (resetEndPosition > durablePosition) {
      return resetEndPosition - 1;
    } else if (appendedPosition < durablePosition) {
      durableIndexRose = appendedIndex > durableIndex;
      durableIndex = appendedIndex;
      tracked = false;
      return NOTHING;
    }
    Tail tail = state.tail();
    long index = Math.max(durableIndex, state.baseIndex());
    while (index < tail.lastIndex() && tail.position(index + 1) < durablePosition) {
      index++;
    }
    durableIndexRose = index > durableIndex;
    durableIndex = index;
    tracked = index < tail.lastIndex();
    return tracked ? tail.position(index + 1) : NOTHING;
  }

  @Override
  public void announce() {
    if (durableIndexRose && owner != null) {
      durableIndexRose = false;
      owner.onDurable();
    }
  }

  private void track(long position) {
    if (!tracked) {
      tracked = true;
      wal.track(this, position);
    }
  }

  @Override
  public long id() {
    return state.id();
  }

  @Override
  public long generation() {
    return state.generation();
  }

  @Override
  public void setGeneration(long generation) {
    requireLive();
    wal.write(new WalRecord.Generation(state.id(), generation));
    state.setGeneration(generation);
    settingAside = false;
  }

  @Override
  public void attach(Owner owner) {
    requireLive();
    this.owner = owner;
  }

  @Override
  public Snapshot recoveredSnapshot() {
    return state.snapshot();
  }

  @Override
  public void replay(Consumer<Entry> visitor) {
    reader.replay(state, visitor);
  }

  @Override
  public Base base() {
    return state.base();
  }

  @Override
  public long startOffset() {
    return state.startOffset();
  }

  @Override
  public boolean lacksRetainedData() {
    return lacksRetainedData;
  }

  @Override
  public long baseIndex() {
    return state.baseIndex();
  }

  @Override
  public long lastIndex() {
    return state.lastIndex();
  }

  @Override
  public long termAt(long index) {
    return state.termAt(index);
  }

  @Override
  public long durableIndex() {
    return lacksRetainedData ? 0 : durableIndex;
  }

  @Override
  public long commitIndex() {
    return state.commitIndex();
  }

  @Override
  public long endOffset() {
    return state.endOffset();
  }

  @Override
  public long sizeBytes() {
    return state.sizeBytes();
  }

  @Override
  public long diskBytes() {
    return state.diskBytes();
  }

  @Override
  public boolean messagesFit(long index, long bytes) {
    return state.messagesFit(index, bytes);
  }

  @Override
  public void append(Entry entry) {
    requireLive();
    if (entry.index() != state.lastIndex() + 1 || entry.records() < 0) {
      throw new IllegalArgumentException("cannot append " + entry + " to " + state);
    }
    long position = wal.append(state.id(), state.commitIndex(), entry, state.endOffset());
    state.append(entry.term(), entry.records(), position, EntryBody.length(entry), null);
    appendedIndex = entry.index();
    appendedPosition = position;
    track(position);
  }

  @Override
  public void truncateAfter(long index) {
    requireLive();
    if (index < state.commitIndex()) {
      throw new IllegalArgumentException("cannot truncate after " + index + " in " + state);
    }
    if (index < state.lastIndex()) {
      wal.write(new WalRecord.Truncate(state.id(), index));
      state.truncateAfter(index);
      appendedPosition = NOTHING;
      durableIndex = Math.min(durableIndex, index);
    }
  }

  @Override
  public void commit(long index) {
    if (index > state.lastIndex()) {
      throw new IllegalArgumentException("cannot commit " + index + " in " + state);
    }
    state.commit(index);
    if (index > durableIndex() && index >= state.tail().firstIndex()) {
      wal.committed(state.tail().position(index));
    }
  }

  @Override
  public @Nullable Entry cached(long index, @Nullable OffHeap room) {
    return isCached(index) ? state.tail().entry(index, wal.memory().view(), room) : null;
  }

  @Override
  public boolean isCached(long index) {
    return index >= state.tail().firstIndex() && index <= state.tail().lastIndex();
  }

  @Override
  public long cachedIndexOf(long offset) {
    return offset < state.endOffset() ? state.tail().indexOf(offset) : -1;
  }

  @Override
  public Recent recent() {
    return new SharedTail(state.tail(), wal.memory(), sharedStartOffset);
  }

  private record SharedTail(Tail tail, WalMemory memory, AtomicLong start) implements Recent {
    @Override
    public long startOffset() {
      return start.get();
    }

    @Override
    public void visit(long offset, long lastIndex, Predicate<Entry> visitor) {
      tail.visitCommitted(offset, lastIndex, memory, visitor);
    }
  }

  @Override
  public void readFromIndex(long index, int maxBytes, Priority priority, Consumer<Read> done) {
    reader.fromIndex(this, index, maxBytes, priority, done);
  }

  @Override
  public void readFromOffset(long offset, int maxBytes, Priority priority, Consumer<Read> done) {
    reader.fromOffset(this, offset, maxBytes, priority, done);
  }

  @Override
  public void readPiece(long offset, int maxBytes, Consumer<Rebuild.Piece> done) {
    reader.piece(this, offset, maxBytes, done);
  }

  @Override
  public void findByTime(long timeMillis, long fromOffset, Consumer<Read> done) {
    reader.byTime(this, timeMillis, fromOffset, done);
  }

  @Override
  public void reset(Base base, long startOffset, Snapshot snapshot) {
    requireLive();
    resetEndPosition = wal.write(new WalRecord.Reset(state.id(), base, startOffset, snapshot));
    replaceState(base, startOffset, snapshot);

    track(resetEndPosition - 1);
  }

  @Override
  public void retain(long ageMillis, long bytes) {
    setRetention(retention.withLimits(ageMillis, bytes, allowed.startOffset()));
  }

  private void setRetention(Retention value) {
    if (!value.equals(retention)) {
      retention = value;
      watch.wake();
    }
  }

  @Override
  public void release(long belowOffset, LocalRetention local) {
    setRetention(retention.releasing(belowOffset, local));
  }

  @Override
  public long serviceMillis() {
    return contents.serviceMillis();
  }

  @Override
  public Ages ages() {
    return state.ages(serviceMillis());
  }

  @Override
  public void learn(Ages ages) {
    requireLive();
    if (ages.between(startOffset(), Long.MAX_VALUE).addsTo(ages(), serviceMillis())) {
      state.learn(ages, serviceMillis());
      noteAges();
    }
  }

  /**
   * A note takes no credit, so there is one at most for each entry. A checkpoint saves the rest.
   */
  private void noteAges() {
    if (agesNotedAtIndex != lastIndex()) {
      agesNotedAtIndex = lastIndex();
      byte[] note = AgeNotes.encode(generation(), state.learnedAges());
      wal.write(new WalRecord.Note(AgeNotes.keyOf(id()), ByteBuffer.wrap(note)));
    }
  }

  @Override
  public CleanupOffsets due() {
    long startOffset = retention.dueOffset(state, contents.serviceMillis());
    return compaction == null || lacksRetainedData || state.isRebuilding()
        ? new CleanupOffsets(startOffset, 0, 0)
        : new CleanupOffsets(
            startOffset,
            timing.dueOffset(this, compaction),
            timing.purgeableOffset(state.retained(), compaction.policy()));
  }

  @Override
  public void restartTombstoneClock(long delayMillis) {
    state.setRetained(state.retained().agingSince(contents.serviceMillis() + delayMillis));
  }

  @Override
  public long expiredOffset() {
    return retention.byAgeAlone().dueOffset(state, contents.serviceMillis());
  }

  @Override
  public void allow(CleanupOffsets offsets) {
    allowed = offsets;
    retain(retention.ageMillis(), retention.bytes());
  }

  @Override
  public CleanupOffsets allowed() {
    return allowed;
  }

  @Override
  public boolean mayHoldDeletedValues() {
    return compaction != null && state.marks().cleanedOffset() < allowed.purgeBelow();
  }

  @Override
  public void compact(@Nullable Compaction value) {
    compaction = deleted ? null : value;
    setRetention(retention.with(value == null ? null : value.policy()));
    shedCommands(shedding);
  }

  public @Nullable Shedding shedding() {
    return shedding;
  }

  @Override
  public void shedCommands(@Nullable Shedding value) {
    shedding = deleted || settingAside ? null : value;
    contents.setCleaned(this, compaction != null || shedding != null);
  }

  @Override
  public void repair(List<Entry> entries, Consumer<Boolean> done) {
    scrubber.repair(this, entries, done);
  }

  @Override
  public long startAt(Base peersBase, List<Entry> entries) {
    return state.searchForBase(peersBase, entries);
  }

  @Override
  public void setAsideAfter(
      long index, long recoveryVersion, long savedOffset, Consumer<Cut> done) {
    settingAside = true;
    compact(null);
    cutter.setAsideAfter(this, index, recoveryVersion, savedOffset, done);
  }

  @Override
  public void setAsideBetween(long fromOffset, long endOffset, Runnable done) {
    cutter.setAsideBetween(this, fromOffset, endOffset, done);
  }

  @Override
  public void setAsideFrom(long offset, Runnable done) {
    cutter.setAsideFrom(this, offset, done);
  }

  @Override
  public boolean keepCopyAfter(long index, Consumer<Boolean> done) {
    return cutter.keepCopyAfter(this, index, done);
  }

  /** See {@link Cut#apply}. {@code segment} is null if the point is beyond all segments. */
  void cutAt(@Nullable Segment segment, Segment.Point point) {
    contents.discard(state.rewind(segment, point));
    state.setSnapshot(Objects.requireNonNull(owner).snapshot());
    appendedPosition = NOTHING;
    durableIndex = Math.min(durableIndex, state.lastIndex());
  }

  @Override
  public void delete() {
    if (!deleted) {
      wal.write(new WalRecord.Delete(state.id()));
      watch.beforeDeletion();
      deleted = true;
      owner = null;
      compact(null);
      contents.removeLog(state.id());
      Base end = new Base(lastIndex(), termAt(lastIndex()), endOffset());
      replaceState(end, end.offset(), Snapshot.EMPTY);
    }
  }

  @Override
  public boolean isDeleted() {
    return deleted;
  }

  private void replaceState(Base base, long startOffset, Snapshot snapshot) {
    watch.beforeChange();
    List<Segment> old = state.allAndSuperseded();
    state.tail().dropThrough(Long.MAX_VALUE / 2); // Its memory will be released without asking.
    state = LogState.reset(state, base, startOffset, snapshot);
    sharedStartOffset = new AtomicLong(state.startOffset());
    state.setWatch(watch);
    state.setSuperseded(old);
    contents.discard(state.dropSuperseded());
    allow(CleanupOffsets.NONE);
    release(0, retention.local());
    lacksRetainedData = state.retained().isMissing();
    appendedPosition = NOTHING;
    durableIndex = 0;
    durableIndexRose = false;
  }

  private void requireLive() {
    if (deleted) {
      throw new IllegalStateException(state + " has been deleted");
    }
  }
}
