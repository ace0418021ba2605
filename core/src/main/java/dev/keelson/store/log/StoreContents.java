package dev.keelson.store.log;

import dev.keelson.loop.ServiceClock;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One shard's part of the store: its logs, and the segments that they have discarded. */
public final class StoreContents {
  private final NavigableMap<Long, DiskLog> logs = new TreeMap<>();
  private final NavigableMap<Long, DiskLog> cleanedLogs = new TreeMap<>();

  private final List<Segment> discarded = new ArrayList<>();
  private final ServiceClock clock;
  private final AtomicLong nextSegmentSerial;
  private final Supplier<@Nullable Packing> packing;
  private final LogChanges<DiskLog> changes = new LogChanges<>();

  /** Starts with no logs. All shards share the clock and the numbering of segments. */
  public StoreContents(
      ServiceClock clock, AtomicLong nextSegmentSerial, Supplier<@Nullable Packing> packing) {
    this.packing = packing;
    this.clock = clock;
    this.nextSegmentSerial = nextSegmentSerial;
  }

  /** A live view, in order of ID. */
  public Collection<DiskLog> logs() {
    return Collections.unmodifiableCollection(logs.values());
  }

  /** A live view of those that are compacted or shed commands, in order of ID. */
  public Collection<DiskLog> cleanedLogs() {
    return Collections.unmodifiableCollection(cleanedLogs.values());
  }

  void setCleaned(DiskLog log, boolean isCleaned) {
    if (isCleaned) {
      cleanedLogs.put(log.id(), log);
    } else {
      cleanedLogs.remove(log.id(), log);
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
    log.watch().wake();
  }

  void removeLog(long id) {
    logs.remove(id);
  }

  /** How long this folder has been in service. Segments age by this clock, not the wall clock. */
  public long serviceMillis() {
    return clock.millis();
  }

  public long takeSegmentSerial() {
    return nextSegmentSerial.getAndIncrement();
  }

  /** For a new segment. It is null while the feature level allows only plain ones. */
  public @Nullable Packing packing() {
    return packing.get();
  }

  public LogChanges<DiskLog> changes() {
    return changes;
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
