package dev.keelson.partition.replica;

import dev.keelson.partition.state.PartitionState;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.store.StoredLog;

/**
 * Sets aside the messages that a snapshot would destroy, if the leader lacks them and no committed
 * entry has let them go. That happens only in folders from feature level 1, where each replica
 * expired its own segments. Nothing tells whether such messages had rightly expired, so they do not
 * go back into the stream.
 */
final class StrandedPrefix {
  /** The messages from an offset on, in a log that ends with this entry. */
  private record Messages(long fromOffset, long lastIndex, long lastTerm) {
    boolean include(Messages other) {
      return fromOffset <= other.fromOffset
          && lastIndex == other.lastIndex
          && lastTerm == other.lastTerm;
    }
  }

  private final StoredLog log;
  private Messages setAside = new Messages(-1, 0, 0);
  private boolean underWay;

  StrandedPrefix(StoredLog log) {
    this.log = log;
  }

  /** If not, the snapshot counts as lost on the way, and the leader sends it again. */
  boolean isSafeFrom(InstallSnapshot install) {
    if (underWay || !replacesTheLog(install)) {
      return !underWay;
    }
    var in = install.state().duplicate();
    long baseOffset = in.getLong();
    var cleanup = PartitionState.decode(install.stateIndex(), in).cleanup();
    long leadersFirstOffset = in.hasRemaining() ? in.getLong() : baseOffset;
    long fromOffset = Math.max(log.startOffset(), cleanup.max(log.allowed()).startOffset());
    var own = new Messages(fromOffset, log.lastIndex(), log.termAt(log.lastIndex()));
    if (fromOffset >= Math.min(leadersFirstOffset, log.endOffset()) || setAside.include(own)) {
      return true;
    }
    underWay = true;
    log.setAsideFrom(
        fromOffset,
        () -> {
          underWay = false;
          setAside = own;
        });
    return false;
  }

  private boolean replacesTheLog(InstallSnapshot install) {
    long index = install.baseIndex();
    return index > log.commitIndex()
        && (index > log.lastIndex() || log.termAt(index) != install.baseTerm());
  }
}
