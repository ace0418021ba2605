package dev.keelson.store.log;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ServiceClock;
import dev.keelson.store.checkpoint.Checkpoint;
import dev.keelson.store.engine.StoreRecovery;
import dev.keelson.store.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the running store holds, beside the write-ahead log: all that a checkpoint must record. */
public final class StoreContents {
  public final NavigableMap<Long, DiskLog> logs = new TreeMap<>();
  public final Map<String, byte[]> notes;

  /** The newest incarnation written, which may not be in effect yet. */
  public int incarnation;

  /** The number of the seal that this start made. */
  public final long firstFingerprint;

  /**
   * Segments from before this start never grow. Their files may hold more than the checkpoint knew
   * of, and a power cut could bring those index slots back over new ones.
   */
  public final long firstNewSegmentSerial;

  public long nextSegmentSerial;

  /** Segments that no log has any more, but the last checkpoint may. */
  public final List<Segment> discarded = new ArrayList<>();

  /** By which segments age. */
  public final ServiceClock clock;

  public StoreContents(Loop loop, StoreRecovery.Result start) {
    Checkpoint checkpoint = start.checkpoint();
    this.clock = new ServiceClock(loop, checkpoint.serviceMillis());
    this.notes = new TreeMap<>(checkpoint.notes());
    this.incarnation = checkpoint.incarnation();

    this.firstFingerprint = start.fingerprintNumber();
    this.firstNewSegmentSerial = start.firstNewSegmentSerial();
    this.nextSegmentSerial = checkpoint.nextSegmentSerial();
  }
}
