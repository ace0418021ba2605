package dev.keelson.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the running store holds, beside the write-ahead log: all that a checkpoint must record. */
final class Catalog {
  final NavigableMap<Long, DiskLog> logs = new TreeMap<>();
  final Map<String, byte[]> notes;

  /** The newest incarnation written, which may not be in effect yet. */
  int incarnation;

  long nextSegmentSerial;

  /** Segments that no log has any more, but the last checkpoint may. */
  final List<Segment> discarded = new ArrayList<>();

  Catalog(Recovery.Result start) {
    this.notes = new TreeMap<>(start.notes());
    this.incarnation = start.incarnation();
    this.nextSegmentSerial = start.nextSegmentSerial();
  }
}
