package dev.keelson.partition.replica;

import dev.keelson.partition.state.LeaderEpochs.Epoch;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.store.StoredLog;
import org.jspecify.annotations.Nullable;

/**
 * By Raft's rules, a message that a leader lacks was never saved. But a machine that goes back
 * together with its memory breaks those rules, and no node can tell. So a replica keeps a copy of
 * whatever a leader makes it discard, and says so, unless it can show that the message was never
 * acknowledged, or that the leader has had it. See journal/discarded-messages.md.
 */
final class DiscardedMessages {
  /** The entries after {@code afterIndex}, of a log that has this end. */
  private record Copy(long afterIndex, LogReport.End end) {
    boolean covers(Copy other) {
      return afterIndex <= other.afterIndex && end.equals(other.end);
    }
  }

  private final StoredLog log;
  private final Runnable onDiscarded;
  private final Runnable retry;
  private long lastLedTerm = -1;
  private boolean isCopying;
  private @Nullable Copy kept;

  /** {@code retry} runs after each refusal to let messages go. */
  DiscardedMessages(StoredLog log, Runnable onDiscarded, Runnable retry) {
    this.log = log;
    this.onDiscarded = onDiscarded;
    this.retry = retry;
  }

  void onElected(long term) {
    lastLedTerm = term;
  }

  /**
   * An entry that this process wrote as leader, and never committed, was not saved with its help.
   * That spares a file for each partition of a leader that has been cut off.
   */
  boolean mayTruncateAfter(long index) {
    return index >= log.lastIndex()
        || (log.termAt(index + 1) == lastLedTerm && log.termAt(log.lastIndex()) == lastLedTerm)
        || areKeptAfter(index);
  }

  /** A snapshot has no terms from before its base, so its leader epochs must show what it had. */
  boolean mayInstall(PartitionState own, PartitionState leaders) {
    long savedOffset = Math.min(own.endOffset(), log.endOffset());
    if (savedOffset > log.startOffset()
        && !hasHad(leaders, own.epochs().at(savedOffset - 1), savedOffset)) {
      return areKeptAfter(log.baseIndex() - 1);
    }
    return hasHad(leaders, own.logEpoch(), log.endOffset())
        || mayTruncateAfter(Math.max(log.commitIndex(), own.appliedIndex()));
  }

  private static boolean hasHad(PartitionState leaders, @Nullable Epoch epoch, long endOffset) {
    return epoch != null
        && leaders.endOffset() >= endOffset
        && epoch.startOffset() < endOffset
        && epoch.equals(leaders.epochs().at(endOffset - 1));
  }

  /** If they are not, this begins to copy them. */
  private boolean areKeptAfter(long index) {
    var needed = new Copy(index, new LogReport.End(log.termAt(log.lastIndex()), log.lastIndex()));
    if (!isCopying && (kept == null || !kept.covers(needed))) {
      isCopying = log.keepCopyAfter(index, isKept -> onCopyEnded(needed, isKept));
    }
    return !isCopying;
  }

  private void onCopyEnded(Copy copy, boolean isKept) {
    isCopying = false;
    if (isKept) {
      kept = copy;
      onDiscarded.run();
    }
    retry.run();
  }
}
