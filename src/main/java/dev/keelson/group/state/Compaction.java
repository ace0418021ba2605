package dev.keelson.group.state;

import dev.keelson.partition.LeaderHandle;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a ledger's partition short, by writing every live fact again and trimming what came before.
 *
 * <p>The copies go a piece at a time through the same queue as live changes, and each is the fact
 * as it stands at its place in that queue. So they change nothing, and a compaction can be
 * abandoned at any point. Once the last is saved, every fact has been written since the cut.
 */
public final class Compaction {
  /** Kept small, because commits wait while a new coordinator reads the partition. */
  private static final int SLACK_BYTES = 32 << 10;

  private final GroupStateLog state;
  private final LeaderHandle leadership;
  private long trimmedBytes;
  private boolean running;

  public Compaction(GroupStateLog state, LeaderHandle leadership) {
    this.state = state;
    this.leadership = leadership;
  }

  public void startIfDue() {
    // A fact weighs two or three times what it takes in the partition.
    long dueBytes = state.table().weightBytes() * 3 / 2 + SLACK_BYTES;
    if (!running && state.loggedBytes() - trimmedBytes > dueBytes) {
      running = true;
      trimmedBytes = state.loggedBytes();
      copyAfter(null, leadership.endOffset());
    }
  }

  private void copyAfter(@Nullable GroupRecordKey copied, long cutOffset) {
    GroupRecordKey last = copied;
    for (int bytes = 0; bytes < GroupStateLog.PIECE_BYTES; ) {
      var next = state.table().after(last);
      if (next == null) {
        state.whenSaved(() -> leadership.trimBefore(cutOffset, _ -> running = false));
        return;
      }
      last = next.getKey();
      bytes += next.getValue().weightBytes();
      state.put(last, next.getValue());
    }
    GroupRecordKey reached = last;
    state.whenSaved(() -> copyAfter(reached, cutOffset));
  }
}
