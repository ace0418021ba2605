package dev.keelson.partition.replica;

import dev.keelson.partition.state.PartitionState;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;

/**
 * Keeps a snapshot from destroying messages that no committed entry has let go, and that the leader
 * may lack. Release 0.2.0 let each replica expire its own, so this log may be their last copy. They
 * are set aside first, whatever the leader's release and the stream's settings.
 */
final class SnapshotGuard {
  /** The messages from an offset on, in a log that ends with this entry. */
  private record Messages(long fromOffset, long lastIndex, long lastTerm) {}

  private final StoredLog log;
  private Messages setAside = new Messages(-1, 0, 0);
  private boolean underWay;

  SnapshotGuard(StoredLog log) {
    this.log = log;
  }

  /** A snapshot that is not admitted counts as lost on the way, and the leader sends it again. */
  boolean admits(InstallSnapshot install) {
    if (underWay) {
      return false;
    } else if (!replacesTheLog(install)) {
      return true;
    }
    ByteBuffer in = install.state().duplicate();
    long baseOffset = in.getLong();
    var cleanup = PartitionState.decode(install.stateIndex(), in).cleanup();
    // Retained data that no compaction has made was copied into a hole, and has a gap.
    long wholeFromOffset =
        in.hasRemaining() && cleanup.compactBelow() > 0 ? in.getLong() : baseOffset;
    long fromOffset = Math.max(log.startOffset(), cleanup.max(log.allowed()).startOffset());
    var inDoubt = new Messages(fromOffset, log.lastIndex(), log.termAt(log.lastIndex()));
    if (fromOffset >= Math.min(wholeFromOffset, log.endOffset()) || isSetAside(inDoubt)) {
      return true;
    }
    underWay = true;
    log.setAsideFrom(
        fromOffset,
        () -> {
          underWay = false;
          setAside = inDoubt;
        });
    return false;
  }

  private boolean isSetAside(Messages messages) {
    return setAside.fromOffset <= messages.fromOffset
        && setAside.lastIndex == messages.lastIndex
        && setAside.lastTerm == messages.lastTerm;
  }

  private boolean replacesTheLog(InstallSnapshot install) {
    long index = install.baseIndex();
    return index > log.commitIndex()
        && (index > log.lastIndex() || log.termAt(index) != install.baseTerm());
  }
}
