package dev.keelson.partition.state;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the endings that all of a shard's searches for markers keep. The one that has been idle
 * for longest forgets first.
 */
public final class EndingsRoom {
  /** About 4 MB of heap. */
  private static final int KEPT_BY_A_NODE = 32_768;

  private final int limit;
  private final SequencedSet<Share> idle = new LinkedHashSet<>();
  private int used;

  public EndingsRoom(int limit) {
    this.limit = limit;
  }

  public static EndingsRoom ofShardAmong(int shards) {
    return new EndingsRoom(KEPT_BY_A_NODE / shards);
  }

  /** What one partition's searches hold. */
  public final class Share {
    private final Runnable forget;
    private int held;

    public Share(Runnable forget) {
      this.forget = forget;
    }

    /** Nothing is forgotten from now until {@link #onIdle}. */
    public void onSearch() {
      idle.remove(this);
    }

    /** Counts one more ending, and returns whether there is room for yet another. */
    public boolean take() {
      hold(held + 1);
      while (used >= limit && !idle.isEmpty()) {
        Share oldest = idle.removeFirst();
        oldest.forget.run();
        oldest.hold(0);
      }
      return used < limit;
    }

    public void onIdle(int kept) {
      hold(kept);
      if (kept > 0) {
        idle.add(this);
      }
    }

    private void hold(int count) {
      used += count - held;
      held = count;
    }
  }
}
