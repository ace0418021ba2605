package dev.keelson.raft;

/** A replica's log. No call waits for a disk: writes take effect at once, and are durable later. */
public interface Log {
  /** The index just before the first entry still kept; 0 for a log that has dropped nothing. */
  long baseIndex();

  long lastIndex();

  /** The term at any index from {@link #baseIndex()} to {@link #lastIndex()}; 0 at index 0. */
  long termAt(long index);

  /** A power cut now would leave exactly the present entries up to this index (and maybe more). */
  long durableIndex();

  /** Copies in the entry that follows {@link #lastIndex()}. */
  void append(Entry entry);

  /**
   * Drops the entries after {@code index}, none of which is committed. The durable index falls to
   * {@code index} at most, and no write that is already under way can raise it past that.
   */
  void truncateAfter(long index);

  /** Says that entries up to {@code index} are committed, whether or not they are durable here. */
  void commit(long index);

  /** The highest index given to {@link #commit}. After a restart it may be lower, never wrong. */
  long commitIndex();
}
