package dev.keelson.partition.window;

import java.util.Map;
import java.util.function.Consumer;

/** A partition's log, as the leader's queues use it. Only the partition's shard may call. */
public interface QueueLog {
  /** Whether a change can be appended at this instant. */
  enum Readiness {
    READY,
    /** As during a hand-off, or while nothing commits. */
    BUSY,
    DISK_FULL
  }

  Readiness readiness();

  boolean hasHadQueues();

  /** The clock of locks. It does not run while the node is paused. */
  long nowMillis();

  /** Copies of the windows by group, as the whole log has them, committed or not. */
  Map<String, QueueWindow> copyWindows();

  /**
   * Whether the log, committed or not, has a change that names this request. Only the last few
   * thousand of the last 15 seconds are sure to be remembered, and none from before a snapshot.
   */
  boolean hasCarriedOut(long request);

  /** The most messages that there can be from one offset to below the other. */
  long messagesBetween(long fromOffset, long toOffset);

  /**
   * A timestamp that the message at this offset does not exceed, if only the bucket has the
   * message, and otherwise -1. It takes no read.
   */
  long latestMillisIfArchived(long offset);

  /** The lowest offset to which an undone retention could take the partition's start back. */
  long lowestStartOffset();

  /**
   * Appends at once, which needs {@link Readiness#READY}. The answer is true once the change has
   * committed, even under the next leader. After false it may still commit.
   */
  void append(WindowChange change, Consumer<Boolean> done);
}
