package dev.keelson.group;

import dev.keelson.stream.Tenure;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a ledger's stream short, by writing every live fact again and trimming what came before.
 *
 * <p>The copies go a piece at a time through the same queue as live changes, and each is the fact
 * as it stands at its place in that queue. So they change nothing, and a compaction can be
 * abandoned at any point. Once the last is saved, every fact has been written since the cut.
 */
final class Compaction {
  /** Kept small, because commits wait while a new coordinator reads the stream. */
  private static final int SLACK_BYTES = 32 << 10;

  private final Ledger ledger;
  private final Tenure tenure;
  private long trimmedBytes;
  private boolean running;

  Compaction(Ledger ledger, Tenure tenure) {
    this.ledger = ledger;
    this.tenure = tenure;
  }

  void startIfDue() {
    // A fact weighs two or three times what it takes in the stream.
    long dueBytes = ledger.table().weightBytes() * 3 / 2 + SLACK_BYTES;
    if (!running && ledger.loggedBytes() - trimmedBytes > dueBytes) {
      running = true;
      trimmedBytes = ledger.loggedBytes();
      copyAfter(null, tenure.endOffset());
    }
  }

  private void copyAfter(@Nullable Key copied, long cutOffset) {
    Key last = copied;
    for (int bytes = 0; bytes < Ledger.PIECE_BYTES; ) {
      var next = ledger.table().after(last);
      if (next == null) {
        ledger.whenSaved(() -> tenure.trimBefore(cutOffset, _ -> running = false));
        return;
      }
      last = next.getKey();
      bytes += next.getValue().weightBytes();
      ledger.put(last, next.getValue());
    }
    Key reached = last;
    ledger.whenSaved(() -> copyAfter(reached, cutOffset));
  }
}
