package dev.keelson.store;

import dev.keelson.loop.OffHeap;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log. An entry is in memory at least until it is committed, durable and written to a
 * segment. An entry's records take the offsets that follow those of the entries before it.
 *
 * <p>The Raft log begins at the base. A log that is compacted also has <i>retained data</i> before
 * the base: the records that compaction has kept, which have offsets but no Raft index or term.
 *
 * <p>A log belongs to its partition's shard.
 */
public interface StoredLog extends Log {
  /** The state machine after the entries up to {@code index}, in the owner's encoding. */
  record Snapshot(long index, byte[] state) {
    public static final Snapshot EMPTY = new Snapshot(0, new byte[0]);
  }

  /** The point just before a log's first entry. */
  record Base(long index, long term, long offset) {}

  /**
   * How a log is compacted.
   *
   * @param replicatedIndex the last entry that no follower still needs from this log
   */
  record Compaction(
      CompactionPolicy policy, RecordFormat format, LongSupplier replicatedIndex, Settler settler) {
    /** For a log that has no transactions. */
    public Compaction(CompactionPolicy policy, RecordFormat format, LongSupplier replicatedIndex) {
      this(
          policy,
          format,
          replicatedIndex,
          (_, toOffset, done) -> done.accept(payload -> payload, toOffset));
    }
  }

  /**
   * Finds out for a compaction how transactions ended, since an aborted value must replace nothing.
   */
  interface Settler {
    /** {@code done} is also told up to which of these offsets that is known. */
    void settle(long fromOffset, long toOffset, ObjLongConsumer<Settled> done);
  }

  /** What a {@link Settler} has found. Disk threads call it. */
  interface Settled {
    /**
     * Null for an aborted payload. A committed one comes back as a copy that needs no marker, and
     * any other as it is.
     */
    @Nullable ByteBuffer apply(ByteBuffer payload) throws IOException;
  }

  /** The replica that the log belongs to. */
  interface Owner {
    /**
     * The state at the commit index or later: after a {@link #reset} it runs ahead of the log. It
     * is stored only once every write made before this call is durable.
     */
    Snapshot snapshot();

    /** The durable index has risen. */
    void onDurable();

    /**
     * Committed entries from {@code index} on fail their checksum, and need {@link #repair}. The
     * base's index stands for the retained data, which needs a {@link Store#rebuild}.
     */
    void onDamage(long index);
  }

  /**
   * How a log sheds commands.
   *
   * @param replicatedIndex as for a {@link Compaction}
   */
  record Shedding(RecordFormat format, LongSupplier replicatedIndex) {}

  /** The committed entries that are in memory, for any loop to read in place. */
  interface Recent {
    /** See {@link StoredLog#startOffset}. */
    long startOffset();

    /**
     * Visits the entries from the one that holds {@code offset} up to the committed {@code
     * lastIndex}, for as long as {@code visitor} returns true. It visits none if the first is not
     * in memory. The payloads are valid until the caller's task ends.
     */
    void visit(long offset, long lastIndex, Predicate<Entry> visitor);
  }

  /** A place where the log may be cut, because all that follows has been set aside. */
  interface Cut {
    /** The last entry that stays. It is lower than was asked for if damage hides that place. */
    long index();

    /** The offset after that entry. */
    long offset();

    /** Whether the log has changed since, so that it must be set aside again. */
    boolean isStale();

    /**
     * Drops the later entries, committed or not, and takes the owner's snapshot, which must not
     * reflect them any more. The write-ahead log does not record this, so the owner must not write
     * to the log before {@code whenDurable} runs. Until then a crash undoes the cut.
     */
    void apply(Runnable whenDurable);
  }

  /** The answer to a read from disk. */
  sealed interface Read {
    /** Consecutive entries, which the caller may keep. Empty if a search found nothing. */
    record Entries(long firstOffset, List<Entry> entries) implements Read {}

    /** Retention, a reset or a deletion has removed what was asked for. */
    record Gone() implements Read {}

    /** The first entry asked for is damaged. The owner has been told. */
    record Damaged() implements Read {}
  }

  /**
   * How soon a read is needed. Urgent reads have their own disk thread, and no read shares one with
   * the write-ahead log.
   */
  enum Priority {
    URGENT,

    /** For a follower that is behind. All shards together have few of these on the device. */
    CATCH_UP,
    BACKGROUND
  }

  long id();

  /** The number given at creation, or since by {@link #setGeneration}. */
  long generation();

  /** Keeps the entries under another number. Like any change it is durable later, and in order. */
  void setGeneration(long generation);

  void attach(Owner owner);

  /** The snapshot that recovery found. Only for start-up. */
  Snapshot recoveredSnapshot();

  /** Visits the entries that follow {@link #recoveredSnapshot()}. Only for start-up; may block. */
  void replay(Consumer<Entry> visitor);

  Base base();

  /** The first offset that the log covers: that of its retained data, or else of its base. */
  long startOffset();

  /**
   * Whether the retained data has yet to be copied from a peer and made durable. Until then the
   * durable index is 0, so that no commit and no change of membership counts on this replica.
   */
  boolean lacksRetainedData();

  /** The offset that the next record appended will get. */
  long endOffset();

  /** The bytes of this log's entries, in memory or on disk, however they are packed. */
  long sizeBytes();

  /** As {@link #sizeBytes}, but a segment counts for the length of its file. */
  long diskBytes();

  /** Whether the entries from {@code index} on hold no message, or take about so much at most. */
  boolean messagesFit(long index, long bytes);

  /** The entry, if it is in memory. Its payload is valid only until the caller returns. */
  default @Nullable Entry cached(long index) {
    return cached(index, null);
  }

  /** As {@link #cached(long)}. If the entry must be copied, {@code room} takes the copy. */
  @Nullable Entry cached(long index, @Nullable OffHeap room);

  /** Whether the entry is in memory. {@link #cached} has to copy a long one. */
  default boolean isCached(long index) {
    return cached(index) != null;
  }

  /**
   * After a {@link #reset} or a deletion, what was returned before has no entries, and keeps its
   * last start offset.
   */
  Recent recent();

  /** The index of the entry that holds {@code offset}, or -1 if that is not in memory. */
  long cachedIndexOf(long offset);

  /** Reads committed entries from {@code index} on: one at least, then up to {@code maxBytes}. */
  void readFromIndex(long index, int maxBytes, Priority priority, Consumer<Read> done);

  /**
   * As {@link #readFromIndex}, from the entry that holds a committed {@code offset}. If compaction
   * has removed that record, from the next entry that is left.
   */
  void readFromOffset(long offset, int maxBytes, Priority priority, Consumer<Read> done);

  /** Reads for a peer's {@link Rebuild}. */
  void readPiece(long offset, int maxBytes, Consumer<Rebuild.Piece> done);

  /**
   * Finds the first committed entry, on disk or in memory, that holds an offset from {@code
   * fromOffset} on and whose time is {@code timeMillis} or later.
   */
  void findByTime(long timeMillis, long fromOffset, Consumer<Read> done);

  /**
   * Drops everything and starts again at {@code base}, which becomes the commit index. The durable
   * index is 0 until this is durable. The snapshot may be ahead of the base.
   */
  default void reset(Base base, Snapshot snapshot) {
    reset(base, base.offset(), snapshot);
  }

  /**
   * As the other reset. The log then lacks the retained data from {@code startOffset} to the base.
   */
  void reset(Base base, long startOffset, Snapshot snapshot);

  /**
   * Sets the retention: whole segments are {@link #due} to go once they are older than {@code
   * ageMillis}, or beyond the newest {@code bytes} of messages. -1 means no limit.
   */
  void retain(long ageMillis, long bytes);

  /**
   * Lets old segments that are mostly commands become retained data, which has only their messages.
   * Null ends that.
   */
  void shedCommands(@Nullable Shedding shedding);

  /**
   * Lets the segments below an offset go, soon, as far as {@code local} does not keep them. A
   * committed entry must say that the bucket has their messages. A later call or a {@link #reset}
   * takes this back.
   */
  void release(long belowOffset, LocalRetention local);

  /** Has the log compacted from now on, or with null no longer. Until the first call it is not. */
  void compact(@Nullable Compaction compaction);

  /**
   * What could go, by this copy's settings, sizes and ages. Nothing goes until it is {@linkplain
   * #allow allowed}.
   */
  CleanupOffsets due();

  /** The store's {@link dev.keelson.loop.ServiceClock}, which carries on across restarts. */
  long serviceMillis();

  /** When the messages were first stored, on any replica, by {@link #serviceMillis}. */
  Ages ages();

  /** Has retention and compaction take the messages for at least this old, also after a restart. */
  void learn(Ages ages);

  /**
   * Has every tombstone begin to age anew, so long from now. The checkpoint that stores the owner's
   * present state stores this too.
   */
  void restartTombstoneClock(long delayMillis);

  /** The offset below which this copy's segments are older than the retention, or 0. */
  long expiredOffset();

  /**
   * Has the log delete and compact this far, soon, and no further. Deleting works on a full disk.
   */
  void allow(CleanupOffsets offsets);

  CleanupOffsets allowed();

  /**
   * Whether this copy may hold a value whose tombstone other replicas were allowed to drop. That
   * takes a crash or a restore which has undone a compaction, and ends with the next one.
   */
  boolean mayHoldDeletedValues();

  /**
   * Writes a peer's copies of consecutive committed entries over the damaged ones. {@code done} is
   * given false if the disk has no room for some of them. Those are not kept.
   */
  void repair(List<Entry> entries, Consumer<Boolean> done);

  /**
   * Gets past damage that no peer can repair, because retention has already removed those entries
   * from the peers. This log will soon begin at the peer's base too. To find that place in its own
   * segment it needs some of the peer's entries, in order from the base on. Returns the index of
   * the next entry that it needs, or 0 if it needs no more.
   */
  long startAt(Base peersBase, List<Entry> entries);

  /**
   * Durably puts the messages after {@code index} into files that only an operator deletes. An
   * index below the base stands for the whole log, with its retained data, and that cut must not be
   * applied. The owner must have stopped writing to the log, and hears nothing if it deletes the
   * log meanwhile.
   *
   * @param recoveryVersion goes into the names of the files
   * @param savedOffset the names also say how far the log was compacted, up to this offset. An
   *     earlier release cannot read such a name, and 0 keeps to those that it can.
   */
  void setAsideAfter(long index, long recoveryVersion, long savedOffset, Consumer<Cut> done);

  /**
   * Durably puts the segments that have messages between these offsets into files like those of
   * {@link #setAsideAfter}, whose recovery version is 0. The log stays as it is, and may go on.
   */
  void setAsideBetween(long fromOffset, long endOffset, Runnable done);

  /**
   * As {@link #setAsideBetween}, up to the end. If those messages are in memory they are copied, so
   * that the files keep no earlier ones on the disk.
   */
  void setAsideFrom(long offset, Runnable done);

  /**
   * Copies the messages after {@code index} into files for an operator, which expire, and returns
   * whether there are any. The index is the commit index or later, or is below the base and stands
   * for the whole log. If there are any, {@code done} later hears whether the copy is durable, or
   * there was no room for it.
   */
  boolean keepCopyAfter(long index, Consumer<Boolean> done);

  /** Removes the log and its files. The owner hears nothing more. */
  void delete();
}
