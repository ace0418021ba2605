package dev.keelson.store;

import dev.keelson.raft.Entry;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's disk as its loops see it. It holds a log for each replica, and <i>notes</i>: small
 * values under string keys that belong to the node as a whole.
 *
 * <p>Every change to a log or a note goes into one write-ahead log in the order of the calls, so a
 * power cut leaves a prefix of the changes. What a loop wrote in one cycle is handed to the disk at
 * the end of that cycle. No call blocks, and no callback runs inside the call that asked for it.
 *
 * <p>A log is made, rebuilt and used by its partition's shard. Any loop may ask for positions and
 * sizes. The rest is for the control loop.
 */
public interface Store {
  /** With the high-water mark, a memo fits in one page, and so is written whole or not at all. */
  int MAX_MEMO_BYTES = 3_200;

  /**
   * A random number that changes whenever the folder may have lost something that the node had
   * acknowledged. It is drawn for an empty folder, and drawn again, durably, when recovery finds
   * that the folder is damaged or is a copy.
   */
  int incarnation();

  /** Draws a new incarnation and keeps the data. It takes effect just before the callback. */
  void renewIncarnation(Runnable whenDurable);

  /** Whether this start drew the incarnation. */
  boolean hasNewIncarnation();

  /**
   * A random number that stays the same from one start to the next only if the later one is clean:
   * the machine's memory shows that the log has not gone back.
   */
  long continuity();

  /**
   * Leaves up to {@link #MAX_MEMO_BYTES} in the machine's memory, in place of the last memo. This
   * waits for no disk, so it serves for what must outlive a kill even while the disk is frozen.
   */
  void putMemo(byte[] memo, Runnable done);

  /** Makes the next start one that is not clean, so that a peer can hold the mark instead. */
  void giveUpMark(Runnable done);

  /** The last memo of the runs before this one. It is empty if this start was not clean. */
  byte[] memoAtStart();

  /** The logs that exist. Only for start-up, since they belong to the shards. */
  Collection<StoredLog> logs();

  /** Makes an empty log. The id may be that of one just deleted. */
  StoredLog create(long id, long generation);

  /**
   * Begins to copy retained data from peers: all of it if the log lacks it, and otherwise what is
   * needed to get past the damage that the log's owner was told of. Null if there is nothing to
   * copy, or it cannot be begun yet.
   */
  @Nullable Rebuild rebuild(long logId, long damagedIndex, RecordFormat format);

  /**
   * Begins to copy from peers what lies between {@code fromOffset} and the log's base, as retained
   * data. The log serves as before until that is done. Null if it cannot be begun yet, as when the
   * disk has no room for {@code expectedBytes}. It is given up before the disk is full.
   */
  @Nullable Rebuild refill(long logId, long fromOffset, long expectedBytes, RecordFormat format);

  /**
   * Reads consecutive entries from {@code index} on, out of what a recovery has set aside of a log.
   * There may be none. They may be of any history, so the caller must compare their terms.
   */
  void readSetAside(long logId, long index, int maxBytes, Consumer<List<Entry>> done);

  /** Entries of one file. None has a record that was replaced below {@code cleanedOffset}. */
  record SetAside(List<Entry> entries, long cleanedOffset) {}

  /** As {@link #readSetAside}, from the entry that holds {@code offset}, under one version. */
  void readSetAsideAt(
      long logId, long recoveryVersion, long offset, int maxBytes, Consumer<SetAside> done);

  SetAsideFiles setAsideFiles();

  /** The newest value put under {@code key}, durable or not. */
  byte @Nullable [] note(String key);

  /** Stores a note, replacing any with the same key. Most are tiny; a few megabytes are allowed. */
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

  /** Whether the disk has all that it can write soon, so that new messages should wait outside. */
  boolean isBacklogged();

  /** What has waited so long for a commit that it was moved to the heap. */
  long waitingBytes();

  /** How long the oldest write that is not yet durable has waited; 0 if there is none. */
  long oldestPendingWriteNanos();

  /** For how long one read has held up all others. The control loop must ask at each tick. */
  long stalledReadNanos();

  /** Reports how long each write and fsync of the write-ahead log took, up to a tick afterwards. */
  void onSync(LongConsumer durationNanos);

  /** Makes a tiny write, so that the speed of an idle disk can be learned. */
  void probe();

  /** Free space on the file system, as last seen by a disk thread. */
  long freeBytes();

  /**
   * How many more bytes of messages the disk can take, full or not, and still keep the room to
   * start, to delete and to let consumers read.
   */
  long bytesForMessages();

  /**
   * The same for the last messages that a partition took before it began to refuse them. No
   * deletion can commit until they have, so they need leave only the room to start.
   */
  long bytesForLastMessages();

  /** The same for MQTT's and transactions' state, which must leave the room to compact it. */
  long bytesForState();

  /** True while space is so short that no new messages should be stored. */
  boolean isFull();

  /** Whether it is full, or has only a few times its reserve left. */
  boolean isNearlyFull();
}
