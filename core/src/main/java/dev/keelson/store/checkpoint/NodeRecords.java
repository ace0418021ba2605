package dev.keelson.store.checkpoint;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ServiceClock;
import dev.keelson.store.segment.Packing;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What a checkpoint records of the node as a whole. It belongs to the control loop, but the shards
 * share its clock and its numbering of segments.
 */
public final class NodeRecords {
  private final Map<String, byte[]> notes;
  private final ServiceClock clock;
  private final AtomicLong nextSegmentSerial;
  private final Map<String, byte[]> changedNotes = new TreeMap<>();
  private final Packing packing;
  private volatile boolean packs;
  private int incarnation;

  /** Starts with what recovery found. */
  public NodeRecords(Loop loop, Checkpoint recovered) {
    notes = new TreeMap<>(recovered.notes());
    clock = new ServiceClock(loop, recovered.serviceMillis());
    nextSegmentSerial = new AtomicLong(recovered.nextSegmentSerial());
    incarnation = recovered.incarnation();
    packing = Packing.empty(recovered.salt());
    packs = notes.containsKey(Packing.NOTE);
  }

  /** A live view, in order of key. */
  public Map<String, byte[]> notes() {
    return Collections.unmodifiableMap(notes);
  }

  public void putNote(String key, byte[] value) {
    notes.put(key, value);
    changedNotes.put(key, value);
    packs = notes.containsKey(Packing.NOTE);
  }

  /** For a new segment, or null if it must be plain. Any loop may ask. */
  public @Nullable Packing packing() {
    return packs ? packing : null;
  }

  /** All notes, or those that have been put since {@link #forgetChanges}. */
  Map<String, byte[]> copyOfNotes(boolean all) {
    return new TreeMap<>(all ? notes : changedNotes);
  }

  void forgetChanges() {
    changedNotes.clear();
  }

  /** The newest incarnation written, which may not be durable, and so in effect, yet. */
  int incarnation() {
    return incarnation;
  }

  public void setIncarnation(int value) {
    incarnation = value;
  }

  public ServiceClock clock() {
    return clock;
  }

  public AtomicLong nextSegmentSerial() {
    return nextSegmentSerial;
  }
}
