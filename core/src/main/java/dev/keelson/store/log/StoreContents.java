package dev.keelson.store.log;

import dev.keelson.loop.Lane;
import dev.keelson.loop.ServiceClock;
import dev.keelson.store.segment.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the running store holds apart from the write-ahead log, which is all that a checkpoint must
 * record: the logs, the notes, the incarnation, and the numbering of segments.
 */
public final class StoreContents {
  private final NavigableMap<Long, DiskLog> logs = new TreeMap<>();
  private final NavigableMap<Long, DiskLog> compactedLogs = new TreeMap<>();
  private final Map<String, byte[]> notes;
  private final List<Segment> discarded = new ArrayList<>();
  private final ServiceClock clock;
  private final long firstNewSegmentSerial;
  private long nextSegmentSerial;
  private int incarnation;

  /** Starts with what recovery found, and no logs. */
  public StoreContents(
      ServiceClock clock,
      Map<String, byte[]> notes,
      int incarnation,
      long firstNewSegmentSerial,
      long nextSegmentSerial) {
    this.clock = clock;
    this.notes = new TreeMap<>(notes);
    this.incarnation = incarnation;
    this.firstNewSegmentSerial = firstNewSegmentSerial;
    this.nextSegmentSerial = nextSegmentSerial;
  }

  /** A live view, in order of ID. */
  public Collection<DiskLog> logs() {
    return Collections.unmodifiableCollection(logs.values());
  }

  /** A live view of those that have a compaction policy, in order of ID. */
  public Collection<DiskLog> compactedLogs() {
    return Collections.unmodifiableCollection(compactedLogs.values());
  }

  void setCompacted(DiskLog log, boolean isCompacted) {
    Lane.requireSerial();
    if (isCompacted) {
      compactedLogs.put(log.id(), log);
    } else {
      compactedLogs.remove(log.id(), log);
    }
  }

  public @Nullable DiskLog log(long id) {
    return logs.get(id);
  }

  public boolean hasLog(long id) {
    return logs.containsKey(id);
  }

  public void addLog(DiskLog log) {
    logs.put(log.id(), log);
  }

  void removeLog(long id) {
    logs.remove(id);
  }

  /** A live view, in order of key. */
  public Map<String, byte[]> notes() {
    return Collections.unmodifiableMap(notes);
  }

  public void putNote(String key, byte[] value) {
    notes.put(key, value);
  }

  /** The newest incarnation written, which may not be durable, and so in effect, yet. */
  public int incarnation() {
    return incarnation;
  }

  public void setIncarnation(int value) {
    incarnation = value;
  }

  /** How long this folder has been in service. Segments age by this clock, not the wall clock. */
  public long serviceMillis() {
    return clock.millis();
  }

  /** The serial that the next new segment will get. */
  public long nextSegmentSerial() {
    return nextSegmentSerial;
  }

  public long takeSegmentSerial() {
    return nextSegmentSerial++;
  }

  /**
   * Segments from before this start are never appended to. Their files may hold more than the
   * checkpoint knew of, and a power cut could bring those old index slots back over new ones.
   */
  public boolean isAppendable(Segment segment) {
    return segment.serial() >= firstNewSegmentSerial;
  }

  /**
   * Takes segments that no log holds any more. The last checkpoint may still refer to them, so
   * their files stay until the next checkpoint is durable.
   */
  public void discard(List<Segment> segments) {
    discarded.addAll(segments);
  }

  public boolean hasDiscarded() {
    return !discarded.isEmpty();
  }

  /** Hands the discarded segments to a checkpoint, which deletes their files once it is durable. */
  public List<Segment> takeDiscarded() {
    List<Segment> taken = List.copyOf(discarded);
    discarded.clear();
    return taken;
  }
}
