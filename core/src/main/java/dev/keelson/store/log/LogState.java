package dev.keelson.store.log;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.wal.WalMemory;
import dev.keelson.store.wal.WalRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one log holds: segments up to {@link #flushedIndex()}, then a tail in memory, which may
 * overlap them. Recovery and the running store make the same changes to it. It does no I/O.
 */
public final class LogState {
  /** The state at one moment, as a checkpoint stores it. {@code tail} follows the segments. */
  public record Image(
      long id,
      long generation,
      Base base,
      long commitIndex,
      Snapshot snapshot,
      List<Terms.Run> terms,
      List<Segment> segments,
      Bodies tail) {}

  private final long id;

  private final List<Segment> segments;
  private final Terms terms;
  private long generation;
  private Tail tail;
  private Base base;
  private Snapshot snapshot;
  private @Nullable BaseSearch baseSearch;
  private long commitIndex;
  private long endOffset;
  private long segmentBytes;
  private long unflushedBytes;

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
    this.snapshot = snapshot;
    this.terms = terms;
    this.segments = new ArrayList<>(segments);
    this.tail = new Tail(0);
    endAtSegments();
  }

  public static LogState created(long id, long generation) {
    return new LogState(id, generation, new Base(0, 0, 0), Snapshot.EMPTY);
  }

  public long id() {
    return id;
  }

  public long generation() {
    return generation;
  }

  public void setGeneration(long value) {
    generation = value;
  }

  Base base() {
    return base;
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

  long sizeBytes() {
    return segmentBytes + unflushedBytes;
  }

  long termAt(long index) {
    if (index < base.index() || index > lastIndex()) {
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
  public Segment nextSegment(long serial, long nowMillis) {
    Point start = new Point(0, flushedIndex() + 1, flushedOffset(), Long.MIN_VALUE);
    return new Segment(id, serial, start, start, nowMillis, nowMillis);
  }

  /** {@code segment} as it is now, which may be longer; null if it has been dropped. */
  @Nullable Segment latest(Segment segment) {
    Segment now = segmentAt(segment.firstIndex());
    return now != null && now.serial() == segment.serial() ? now : null;
  }

  /** Adds an entry whose body is at {@code position} in memory, or else in {@code copy}. */
  void append(long term, int records, long position, int bodyBytes, byte @Nullable [] copy) {
    tail.add(position, endOffset, bodyBytes, copy);
    terms.append(lastIndex(), term);
    endOffset += records;
    unflushedBytes += Segment.RECORD_HEADER_BYTES + bodyBytes;
  }

  /** Adds an entry that was read from a file. False if it does not belong here. */
  public boolean appendRecovered(ByteBuffer body) {
    if (!EntryBody.fits(body, lastIndex() + 1, endOffset)) {
      return false;
    }
    Entry entry = EntryBody.decode(body);
    append(entry.term(), entry.records(), -1, body.limit(), WalRecord.copy(body));
    return true;
  }

  public void truncateAfter(long index) {
    if (index < lastIndex()) {
      endOffset = tail.offset(index + 1);
      for (long dropped = index + 1; dropped <= lastIndex(); dropped++) {
        unflushedBytes -= Segment.RECORD_HEADER_BYTES + tail.length(dropped);
      }
      tail.dropAfter(index);
      terms.dropAfter(index);
    }
  }

  public void commit(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  void setSnapshot(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /**
   * Records that more of the tail has been flushed to {@code segment}, which is either the last
   * segment, now longer, or a new one.
   */
  public void flushed(Segment segment) {
    long added = segment.bytes();
    if (!segments.isEmpty() && segments.getLast().serial() == segment.serial()) {
      added -= segments.removeLast().bytes();
    }
    segments.add(segment);
    segmentBytes += added;
    unflushedBytes -= added;
  }

  /** Drops the oldest {@code count} segments, and returns them. */
  public List<Segment> dropOldest(int count) {
    List<Segment> dropped = List.copyOf(segments.subList(0, count));
    if (count > 0) {
      moveBaseTo(dropped.getLast().end());
      segments.subList(0, count).clear();
      segmentBytes -= dropped.stream().mapToLong(Segment::bytes).sum();
    }
    return dropped;
  }

  /** See {@link StoredLog#startAt}. */
  long searchForBase(Base wanted, List<Entry> entries) {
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
    baseSearch = null;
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
    terms.dropBefore(base.index());
    tail.dropThrough(base.index());
  }

  /** Gives up everything after a point in a segment, committed or not. */
  public void cutAt(Segment segment, Point point) {
    segments.removeIf(other -> other.firstIndex() >= segment.firstIndex());
    if (point.index() > segment.firstIndex()) {
      segments.add(segment.endingAt(point, segment.writtenMillis()));
    }
    endAtSegments();
  }

  private void endAtSegments() {
    commitIndex = flushedIndex();
    endOffset = flushedOffset();
    tail = new Tail(commitIndex + 1);
    terms.dropAfter(commitIndex);
    segmentBytes = segments.stream().mapToLong(Segment::bytes).sum();
    unflushedBytes = 0;
  }

  public Image image(WalMemory.@Nullable View view) {
    return new Image(
        id,
        generation,
        base,
        commitIndex,
        snapshot,
        terms.runs(),
        List.copyOf(segments),
        tail.bodies(flushedIndex() + 1, lastIndex(), view));
  }

  @Override
  public String toString() {
    return "log %d (base %d, commit %d, last %d)"
        .formatted(id, base.index(), commitIndex, lastIndex());
  }
}
