package dev.keelson.store;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ServiceClock;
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

  /** The number of the seal that this start made. */
  final long firstSeal;

  /**
   * Segments from before this start never grow. Their files may hold more than the checkpoint knew
   * of, and a power cut could bring those index slots back over new ones.
   */
  final long firstNewSegmentSerial;

  long nextSegmentSerial;

  /** Segments that no log has any more, but the last checkpoint may. */
  final List<Segment> discarded = new ArrayList<>();

  /** By which segments age. */
  final ServiceClock clock;

  Catalog(Loop loop, Recovery.Result start) {
    Checkpoint checkpoint = start.checkpoint();
    this.clock = new ServiceClock(loop, checkpoint.serviceMillis());
    this.notes = new TreeMap<>(checkpoint.notes());
    this.incarnation = checkpoint.incarnation();

    this.firstSeal = start.sealNumber();
    this.firstNewSegmentSerial = start.firstNewSegmentSerial();
    this.nextSegmentSerial = checkpoint.nextSegmentSerial();
  }
}
