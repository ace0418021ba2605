package dev.keelson.store.log;

import dev.keelson.raft.Entry;
import dev.keelson.store.Ages;
import dev.keelson.store.CleanerMarks;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.wal.WalMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one log holds: any {@link Retained} data, segments up to {@link #flushedIndex()}, then a
 * tail in memory, which may overlap them. Recovery and the running store make the same changes to
 * it. It does no I/O.
 */
public final class LogState {
  /** The state at one moment, as a checkpoint stores it. {@code tail} follows the segments. */
  public record Image(
      long id,
      long generation,
      Base base,
      long commitIndex,
      Snapshot snapshot,
      Terms terms,
      Retained retained,
      List<Segment> segments,
      Bodies tail,
      Ages learnedAges) {
    Image withoutTail() {
      return with(segments, Bodies.NONE);
    }

    /** The same log, once the first entries of the tail have gone to {@code segment}. */
    Image flushedTo(Segment segment) {
      long flushedIndex = segments.isEmpty() ? base.index() : segments.getLast().lastIndex();
      var grown = new ArrayList<>(segments);
      if (segment.firstIndex() <= flushedIndex) {
        grown.removeLast();
      }
      grown.add(segment);
      return with(grown, tail.skip((int) (segment.lastIndex() - flushedIndex)));
    }

    private Image with(List<Segment> segments, Bodies tail) {
      return new Image(
          id,
          generation,
          base,
          commitIndex,
          snapshot,
          terms,
          retained,
          segments,
          tail,
          learnedAges);
    }
  }

  /** With its places in its log's list and the scrubber's. */
  private static final int SEGMENT_HEAP_BYTES = 210;

  /** The entries of about six elections. */
  private static final int BYTES_WITHOUT_FILE = 400;

  private static final int FEW_SEGMENTS = 8;

  private final long id;

  private final List<Segment> segments;
  private final Terms terms;
  private long generation;
  private Tail tail;
  private Base base;

  /** That of {@link #base}, which each append and each sync would find cold. */
  private long baseIndex;

  private Snapshot snapshot;
  private @Nullable BaseSearch baseSearch;
  private long commitIndex;
  private int rewinds;
  private long endOffset;
  private long segmentBytes;
  private long segmentFileBytes;
  private long unflushedBytes;

  /** The entries that hold no message, in the segments and in the tail. */
  private long commandBytes;

  /** No entry after this one holds a message. */
  private long lastMessageIndex;

  /** What is known of the messages' ages beyond what the segments say. */
  private Ages learnedAges = Ages.UNKNOWN;

  private Retained retained = Retained.NONE;
  private long retainedBytes;
  private long retainedFileBytes;

  /**
   * The segments that a reset has taken out of the log. They may be the last copy of their messages
   * until the retained data has been copied from a peer, so their files stay until then, unless the
   * copy needs their room.
   */
  private List<Segment> superseded = List.of();

  private @Nullable Segment damagedRetained;
  private long cleaningToOffset;
  private long cleaningEndOffset;

  /** Counts each beginning and each end of a rebuild, so it is odd while one is under way. */
  private int rebuilds;

  private @Nullable Segment resumed;
  private boolean flushing;
  private boolean sealed;
  private @Nullable Runnable watch;

  /** An empty log. */
  public LogState(long id, long generation, Base base, Snapshot snapshot) {
    this(id, generation, base, snapshot, Terms.startingAt(base), List.of());
  }

  /** A log that ends with its segments. */
  public LogState(
      long id, long generation, Base base, Snapshot snapshot, Terms terms, List<Segment> segments) {
    this.id = id;
    this.generation = generation;
    this.base = base;
    this.baseIndex = base.index();
    this.snapshot = snapshot;
    this.terms = terms;
    this.segments = new ArrayList<>(segments);
    this.tail = new Tail(0);
    endAtSegments();
  }

  public static LogState created(long id, long generation) {
    return new LogState(id, generation, new Base(0, 0, 0), Snapshot.EMPTY);
  }

  /** What is left of a log after {@link dev.keelson.store.StoredLog#reset}. */
  public static LogState reset(LogState old, Base base, long startOffset, Snapshot snapshot) {
    var state = new LogState(old.id, old.generation, base, snapshot);
    state.learnedAges = old.learnedAges;
    if (startOffset < base.offset()) {
      state.setRetained(Retained.missingFrom(startOffset));
    }
    return state;
  }

  void setWatch(Runnable value) {
    watch = value;
  }

  /** Every method calls this before it changes anything that an {@link Image} holds. */
  private void beforeChange() {
    if (watch != null) {
      watch.run();
    }
  }

  public long id() {
    return id;
  }

  public long generation() {
    return generation;
  }

  /** In a new generation, other messages may take the offsets that this log does not have. */
  public void setGeneration(long value) {
    beforeChange();
    generation = value;
    learnedAges = learnedAges.between(0, endOffset);
  }

  public Ages learnedAges() {
    return learnedAges;
  }

  public void learn(Ages ages, long nowMillis) {
    beforeChange();
    learnedAges = learnedAges.with(ages, nowMillis).between(startOffset(), Long.MAX_VALUE);
  }

  /** The ages by the segments, together with those that were learned. */
  Ages ages(long nowMillis) {
    var own = new ArrayList<Ages.Span>();
    for (Segment segment : allSegments()) {
      own.add(
          new Ages.Span(segment.end().offset(), segment.createdMillis(), segment.writtenMillis()));
    }
    return new Ages(own).between(startOffset(), Long.MAX_VALUE).with(learnedAges, nowMillis);
  }

  /** The offset below which the messages in segments are known to be from before a time, or 0. */
  long learnedOffsetBefore(long millis) {
    return retained.isMissing() ? 0 : Math.min(learnedAges.offsetBefore(millis), flushedOffset());
  }

  /** When the segment would have been begun, had this replica been there from the start. */
  long begunMillis(Segment segment) {
    return Math.min(segment.createdMillis(), learnedAges.begunMillis(segment.firstOffset()));
  }

  public long committedOffset() {
    return commitIndex == lastIndex() ? endOffset : tail.offset(commitIndex + 1);
  }

  Base base() {
    return base;
  }

  long baseIndex() {
    return baseIndex;
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  public Tail tail() {
    return tail;
  }

  /** Oldest first. The caller does not change it. */
  public List<Segment> segments() {
    return segments;
  }

  public Retained retained() {
    return retained;
  }

  public void setRetained(Retained value) {
    beforeChange();
    retained = value;
    retainedBytes = value.segments().stream().mapToLong(Segment::bytes).sum();
    retainedFileBytes = fileBytesOf(value.segments());
  }

  private static long fileBytesOf(List<Segment> some) {
    return some.stream().mapToLong(Segment::fileBytes).sum();
  }

  /** The segments of the retained data, and then those of the Raft log. */
  public List<Segment> allSegments() {
    return retained.segments().isEmpty()
        ? segments
        : Stream.concat(retained.segments().stream(), segments.stream()).toList();
  }

  public void setSuperseded(List<Segment> value) {
    superseded = value;
  }

  /** Every segment whose file is kept for this log. */
  List<Segment> allAndSuperseded() {
    return Stream.concat(superseded.stream(), allSegments().stream()).toList();
  }

  /** Returns the superseded segments and forgets them, unless the retained data is missing. */
  public List<Segment> dropSuperseded() {
    if (retained.isMissing()) {
      return List.of();
    }
    List<Segment> dropped = superseded;
    superseded = List.of();
    return dropped;
  }

  /** Returns the oldest superseded segment, if there is one, and forgets it. */
  public List<Segment> dropOldestSuperseded() {
    int count = Math.min(1, superseded.size());
    List<Segment> dropped = List.copyOf(superseded.subList(0, count));
    superseded = List.copyOf(superseded.subList(count, superseded.size()));
    return dropped;
  }

  public long startOffset() {
    if (retained.isMissing()) {
      return retained.missingFromOffset();
    }
    return retained.exists() ? retained.segments().getFirst().firstOffset() : base.offset();
  }

  /** What retention has deleted counts as cleaned, since none of it is left. */
  public CleanerMarks marks() {
    CleanerMarks marks = retained.marks();
    return new CleanerMarks(Math.max(marks.cleanedOffset(), startOffset()), marks.purgedOffset());
  }

  /** The segment of retained data that covers an offset below the base, if one does. */
  @Nullable Segment retainedAt(long offset) {
    List<Segment> all = retained.segments();
    int found = BinarySearch.last(all.size(), i -> all.get(i).firstOffset() <= offset);
    return found < 0 ? null : all.get(found);
  }

  public boolean isRetained(Segment segment) {
    return segment.equals(retainedAt(segment.firstOffset()));
  }

  /** The segment of retained data that was last found damaged, if the log still has it. */
  public @Nullable Segment damagedRetained() {
    return damagedRetained != null && isRetained(damagedRetained) ? damagedRetained : null;
  }

  void setDamagedRetained(Segment segment) {
    damagedRetained = segment;
  }

  /**
   * The offset that compaction is to reach next. It stays until it has been reached, so that a
   * cleaner which must wait for the newest segment is not kept waiting by ever newer ones.
   */
  public long aimCleaningAt(long allowedOffset) {
    if (cleaningToOffset <= cleaningEndOffset() || cleaningToOffset > allowedOffset) {
      cleaningToOffset = allowedOffset;
    }
    return Math.max(cleaningToOffset, marks().cleanedOffset());
  }

  /** Where compaction got to. That is beyond the cleaned offset if it had to keep a batch whole. */
  long cleaningEndOffset() {
    return Math.max(cleaningEndOffset, marks().cleanedOffset());
  }

  public void noteCleaningEndedAt(long offset) {
    cleaningEndOffset = offset;
  }

  /** Whether the segment is the newest of the Raft log, which alone may still grow. */
  public boolean isLast(Segment segment) {
    return !segments.isEmpty() && segments.getLast().serial() == segment.serial();
  }

  public boolean isRebuilding() {
    return rebuilds % 2 == 1;
  }

  /** A number that changes whenever a rebuild begins or ends. */
  public int rebuilds() {
    return rebuilds;
  }

  public void setRebuilding(boolean value) {
    rebuilds += value == isRebuilding() ? 0 : 1;
  }

  /** Notes the last segment as the start found it, before that adds to it. */
  public void setResumed(Segment found) {
    resumed = found;
  }

  /** For the owner's replay, which mostly begins just there. */
  @Nullable Segment takeResumed() {
    Segment taken = resumed;
    resumed = null;
    return taken;
  }

  /** Says that entries are on their way to a segment, until {@link #flushed}. */
  public void beginFlush() {
    flushing = true;
  }

  /** Ends a flush that the last segment could not take. The next begins a new one. */
  public void giveUpFlush() {
    flushing = false;
    sealed = true;
  }

  /** Has later flushes begin a new segment. False while the last segment may still grow. */
  public boolean seal() {
    sealed = true;
    return !flushing;
  }

  /** Only for a start. Unlike {@link #seal}, it is saved, if the last segment is packed. */
  public void sealForGood() {
    beforeChange();
    Segment last = segments.removeLast();
    segments.add(last.cutAt(last.end()));
  }

  public boolean isSealed() {
    return sealed || (!segments.isEmpty() && segments.getLast().isCut());
  }

  /** Whether the log has these segments, in a row and unchanged. */
  public boolean holds(List<Segment> run) {
    return Collections.indexOfSubList(allSegments(), run) >= 0;
  }

  /**
   * Puts new retained data in the place of segments that it {@link #holds}. Those of the Raft log
   * among them must be its first, and the base moves past them.
   */
  void replace(List<Segment> old, Retained replacement) {
    beforeChange();
    var kept = new ArrayList<>(retained.segments());
    int retainedCount = (int) old.stream().filter(this::isRetained).count();
    int at = retainedCount == 0 ? kept.size() : kept.indexOf(old.getFirst());
    kept.subList(at, at + retainedCount).clear();
    kept.addAll(at, replacement.segments());
    dropFromRaftLog(old.size() - retainedCount);
    setRetained(replacement.with(kept));
  }

  public long commitIndex() {
    return commitIndex;
  }

  public long lastIndex() {
    return tail.lastIndex();
  }

  long endOffset() {
    return endOffset;
  }

  public long flushedIndex() {
    return segments.isEmpty() ? base.index() : segments.getLast().lastIndex();
  }

  private long flushedOffset() {
    return segments.isEmpty() ? base.offset() : segments.getLast().end().offset();
  }

  public long unflushedBytes() {
    return unflushedBytes;
  }

  /**
   * A log that has had a few elections and no message keeps them on the heap and in checkpoints.
   */
  public boolean needsNoFile() {
    return endOffset == 0 && segments.isEmpty() && unflushedBytes <= BYTES_WITHOUT_FILE;
  }

  /** About what a checkpoint takes to store the log whole. */
  long imageBytes() {
    return unflushedBytes
        + snapshot.state().length
        + 128
        + 80L * segmentCount()
        + 4L * terms.packedBytes();
  }

  long historyHeapBytes() {
    return (long) SEGMENT_HEAP_BYTES * segmentCount()
        + terms.packedBytes()
        + (needsNoFile() ? unflushedBytes : 0);
  }

  private int segmentCount() {
    return segments.size() + retained.segments().size();
  }

  long sizeBytes() {
    return retainedBytes + segmentBytes + unflushedBytes;
  }

  public long messageBytes() {
    return sizeBytes() - commandBytes;
  }

  long diskBytes() {
    return retainedFileBytes + segmentFileBytes + unflushedBytes;
  }

  /** See {@link StoredLog#messagesFit}. Entries that lie together count as equally long. */
  boolean messagesFit(long index, long bytes) {
    if (index > lastMessageIndex) {
      return true;
    }
    long left = bytes - shareFrom(index, flushedIndex() + 1, lastIndex(), unflushedBytes);
    for (int i = segments.size() - 1;
        left >= 0 && i >= 0 && segments.get(i).lastIndex() >= index;
        i--) {
      Segment segment = segments.get(i);
      left -= shareFrom(index, segment.firstIndex(), segment.lastIndex(), segment.bytes());
    }
    return left >= 0;
  }

  private static long shareFrom(long index, long first, long last, long bytes) {
    return index <= first ? bytes : Math.ceilDiv(bytes, last + 1 - first) * (last + 1 - index);
  }

  /** Whether the Raft log has more than a few segments beyond one for each {@code bytesEach}. */
  boolean hasManySegments(long bytesEach) {
    return segments.size() >= FEW_SEGMENTS + segmentBytes / Math.max(1, bytesEach);
  }

  long termAt(long index) {
    if (index < baseIndex || index > lastIndex()) {
      throw new IllegalArgumentException("no term at index " + index + " of " + this);
    }
    return terms.at(index);
  }

  /** The segment that holds {@code index}, if one does. */
  public @Nullable Segment segmentAt(long index) {
    int found = BinarySearch.last(segments.size(), i -> segments.get(i).firstIndex() <= index);
    return found < 0 || index > flushedIndex() ? null : segments.get(found);
  }

  /** An empty segment for the entries that are not in one yet. */
  public Segment nextSegment(long serial, long nowMillis, @Nullable Packing packing) {
    Point start = new Point(0, flushedIndex() + 1, flushedOffset(), Long.MIN_VALUE);
    return new Segment(id, serial, start, start, nowMillis, nowMillis, packing);
  }

  /** {@code segment} as it is now, which may be longer; null if it has been dropped. */
  @Nullable Segment latest(Segment segment) {
    Segment now = segmentAt(segment.firstIndex());
    if (now != null && now.serial() == segment.serial()) {
      return now;
    }
    return isRetained(segment) ? segment : null;
  }

  /** Adds an entry whose body is at {@code position} in memory, or else in {@code copy}. */
  void append(long term, int records, long position, int bodyBytes, @Nullable ByteBuffer copy) {
    beforeChange();
    tail.add(position, endOffset, bodyBytes, copy);
    terms.append(lastIndex(), term);
    endOffset += records;
    lastMessageIndex = records > 0 ? lastIndex() : lastMessageIndex;
    unflushedBytes += Segment.RECORD_HEADER_BYTES + bodyBytes;
    commandBytes += records > 0 ? 0 : Segment.RECORD_HEADER_BYTES + bodyBytes;
  }

  /**
   * Adds an entry that was read from a file, and keeps its buffer. False if it does not belong
   * here.
   */
  public boolean appendRecovered(ByteBuffer body) {
    if (!EntryBody.fits(body, lastIndex() + 1, endOffset)) {
      return false;
    }
    Entry entry = EntryBody.decode(body);
    append(entry.term(), entry.records(), -1, body.limit(), body);
    return true;
  }

  public void truncateAfter(long index) {
    beforeChange();
    if (index < lastIndex()) {
      for (long dropped = lastIndex(); dropped > index; dropped--) {
        int bytes = Segment.RECORD_HEADER_BYTES + tail.length(dropped);
        unflushedBytes -= bytes;
        commandBytes -= tail.offset(dropped) == endOffset ? bytes : 0;
        endOffset = tail.offset(dropped);
      }
      tail.dropAfter(index);
      terms.dropAfter(index);
      lastMessageIndex = Math.min(lastMessageIndex, index);
    }
  }

  public void commit(long index) {
    if (index > commitIndex) {
      beforeChange();
      commitIndex = index;
    }
  }

  void setSnapshot(Snapshot snapshot) {
    beforeChange();
    this.snapshot = snapshot;
  }

  /**
   * Records that more of the tail has been flushed to {@code segment}, which is either the last
   * segment, now longer, or a new one.
   */
  public void flushed(Segment segment) {
    beforeChange();
    long added = segment.bytes();
    if (isLast(segment)) {
      segmentFileBytes -= segments.getLast().fileBytes();
      added -= segments.removeLast().bytes();
    } else {
      sealed = false;
    }
    flushing = false;
    segments.add(segment);
    segmentBytes += added;
    segmentFileBytes += segment.fileBytes();
    unflushedBytes -= added;
  }

  /** Drops the oldest {@code count} of {@link #allSegments}, and returns them. */
  public List<Segment> dropOldest(int count) {
    if (count == 0) {
      return List.of();
    }
    List<Segment> dropped = List.copyOf(allSegments().subList(0, count));
    List<Segment> before = retained.segments();
    int retainedCount = Math.min(count, before.size());
    setRetained(retained.with(before.subList(retainedCount, before.size())));
    dropFromRaftLog(count - retainedCount);
    return dropped;
  }

  private void dropFromRaftLog(int count) {
    List<Segment> dropped = List.copyOf(segments.subList(0, count));
    if (count > 0) {
      moveBaseTo(dropped.getLast().end());
      segments.subList(0, count).clear();
      segmentBytes -= dropped.stream().mapToLong(Segment::bytes).sum();
      segmentFileBytes -= fileBytesOf(dropped);
      commandBytes -= dropped.stream().mapToLong(Segment::commandBytes).sum();
    }
  }

  /** See {@link StoredLog#startAt}. */
  long searchForBase(Base wanted, List<Entry> entries) {
    beforeChange();
    if (wanted.index() <= base.index() || segments.isEmpty()) {
      return 0;
    }
    if (baseSearch == null || !baseSearch.base.equals(wanted)) {
      baseSearch = new BaseSearch(wanted);
    }
    return baseSearch.measure(this, entries);
  }

  public boolean hasFoundNewBase() {
    return baseSearch != null && baseSearch.point() != null;
  }

  /**
   * Moves the base to the place that {@link #searchForBase} found, once a snapshot covers it.
   * Returns the segments that this drops.
   */
  public List<Segment> moveToNewBase() {
    Point point = baseSearch == null ? null : baseSearch.point();
    if (point == null || point.index() - 1 > snapshot.index()) {
      return List.of();
    }
    beforeChange();
    baseSearch = null;
    if (retained.exists()) {
      return List.of(); // Compaction has begun since. A rebuild will get past the damage.
    }
    List<Segment> dropped =
        dropOldest((int) segments.stream().filter(s -> s.lastIndex() < point.index()).count());
    if (point.index() - 1 > base.index()) {
      segments.set(0, segments.getFirst().startingAt(point));
      moveBaseTo(point);
    }
    return dropped;
  }

  private void moveBaseTo(Point point) {
    base = new Base(point.index() - 1, terms.at(point.index() - 1), point.offset());
    baseIndex = base.index();
    terms.dropBefore(base.index());
    tail.dropThrough(base.index());
  }

  /** Gives up everything after a point in a segment, committed or not. */
  public void cutAt(Segment segment, Point point) {
    beforeChange();
    segments.removeIf(other -> other.firstIndex() >= segment.firstIndex());
    if (point.index() > segment.firstIndex()) {
      segments.add(segment.cutAt(point));
    }
    endAtSegments();
  }

  /**
   * As {@link #cutAt}, but {@code segment} is null for a point in the tail. Returns the segments
   * that this drops.
   */
  List<Segment> rewind(@Nullable Segment segment, Point point) {
    beforeChange();
    List<Segment> dropped =
        segments.stream().filter(other -> other.firstIndex() >= point.index()).toList();
    baseSearch = null;
    rewinds++;
    if (segment == null) {
      truncateAfter(point.index() - 1);
      commitIndex = Math.min(commitIndex, lastIndex());
    } else {
      cutAt(segment, point);
    }
    return dropped;
  }

  /** While this stays the same, no committed index or offset is given to another entry. */
  int rewinds() {
    return rewinds;
  }

  private void endAtSegments() {
    resumed = null;
    commitIndex = flushedIndex();
    endOffset = flushedOffset();
    lastMessageIndex = commitIndex;
    tail = new Tail(commitIndex + 1);
    terms.dropAfter(commitIndex);
    segmentBytes = segments.stream().mapToLong(Segment::bytes).sum();
    segmentFileBytes = fileBytesOf(segments);
    commandBytes = segments.stream().mapToLong(Segment::commandBytes).sum();
    unflushedBytes = 0;
  }

  public Image image(WalMemory.@Nullable View view) {
    return new Image(
        id,
        generation,
        base,
        commitIndex,
        snapshot,
        terms.copy(),
        retained,
        List.copyOf(segments),
        tail.bodies(flushedIndex() + 1, lastIndex(), view),
        learnedAges);
  }

  @Override
  public String toString() {
    return "log %d (base %d, commit %d, last %d)"
        .formatted(id, base.index(), commitIndex, lastIndex());
  }
}
