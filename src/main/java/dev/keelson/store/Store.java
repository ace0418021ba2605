package dev.keelson.store;

import java.util.Collection;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's disk as the loop sees it. Every change to every log, and every note, goes into one
 * write-ahead log in the order of the calls, so a power cut leaves a prefix of them. What a cycle
 * wrote is handed to the disk at its end. No call blocks, and no callback runs inside the call that
 * asked for it.
 */
public interface Store {
  /**
   * Names this disk's memory. It is drawn at random for an empty folder, and drawn again, durably,
   * when recovery finds that something once durable may be gone.
   */
  int incarnation();

  /** Draws a new incarnation and keeps the data. It takes effect just before the callback. */
  void renewIncarnation(Runnable whenDurable);

  /**
   * True if the folder's files are not the very ones that this node wrote, but copies, which may be
   * older than what it acknowledged. It stays true, over restarts too, until {@link #vouchedFor}.
   */
  boolean mayBeACopy();

  /**
   * Accepts the folder as this node's own. {@link #mayBeACopy} turns false once that is durable.
   * Calling it again, or for a folder that is not in doubt, does nothing.
   */
  void vouchedFor();

  /** The logs that exist, including those found by recovery. */
  Collection<StoredLog> logs();

  /** Makes an empty log. The id may be that of one just deleted. */
  StoredLog create(long id, long generation);

  /** The newest value put under {@code key}, durable or not. */
  byte @Nullable [] note(String key);

  /** Keeps a value for the node as a whole. Most are tiny; a few megabytes are allowed. */
  void putNote(String key, byte[] value, Runnable whenDurable);

  /** The end of everything written so far, in bytes since the folder was new. */
  long appendedPosition();

  /** The end of what is fsynced. Recovery never comes back below it, unless the disk lost data. */
  long durablePosition();

  /** The memory that holds the newest entries of all logs. */
  long capacityBytes();

  /**
   * How much more can be appended before the disk must catch up. Callers stay within it; small
   * overshoots, for elections and notes, are absorbed and never block or fail.
   */
  long roomBytes();

  /** How long the oldest write that is not yet durable has waited; 0 if there is none. */
  long oldestPendingWriteNanos();

  /** Reports how long each write-and-fsync of the log took, after its logs have been told. */
  void onSync(LongConsumer durationNanos);

  /** Makes a tiny write, so that the speed of an idle disk can be learned. */
  void probe();

  /** Free space on the file system, as last seen by a disk thread. */
  long freeBytes();

  /** True while space is so short that no new messages should be stored. */
  boolean isFull();
}
