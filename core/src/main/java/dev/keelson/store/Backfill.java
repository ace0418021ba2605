package dev.keelson.store;

import dev.keelson.raft.Entry;
import java.util.List;
import java.util.function.Consumer;

/**
 * A copy of a peer's committed entries from before a log's base. Once it is whole, the log starts
 * with them. They are stored as any other entries are, so every release can read them.
 */
public interface Backfill {
  enum Step {
    WANTS_MORE,

    /** The copy is in use and durable. */
    DONE,

    /** The entries do not fit, the log has changed, or the disk has no room. */
    GIVEN_UP
  }

  long nextIndex();

  /**
   * Takes the entries from {@link #nextIndex} on, or gives up if there are none. One call at a
   * time.
   */
  void add(List<Entry> entries, Consumer<Step> done);
}
