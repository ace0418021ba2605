package dev.keelson.partition.replica;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a snapshot from destroying messages that no committed entry has let go, and that the leader
 * may lack. Release 0.2.0 let each replica expire its own, so this log may be their last copy. They
 * are set aside first, whatever the leader's release and the stream's settings, and kept while the
 * disk has room.
 *
 * <p>A leader of this release copies such messages back into the stream, where that is safe, before
 * it sends a snapshot. An earlier one does not, so there its snapshot is refused.
 */
public final class SnapshotGuard {
  /** From this version on, a leader finds out all that a follower has. */
  public static final int WIRE_VERSION = 4;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotGuard.class);
  private static final long WARN_EVERY_NANOS = Nanos.seconds(60);

  /** The messages from an offset on, in a log that ends with this entry. */
  private record Messages(long fromOffset, long lastIndex, long lastTerm) {}

  private static final Messages NONE = new Messages(-1, 0, 0);

  private final Loop loop;
  private final StoredLog log;
  private Messages setAside = NONE;
  private boolean underWay;
  private long refusedAtIndex = -1;
  private long warnAtNanos = Long.MIN_VALUE;

  SnapshotGuard(Loop loop, StoredLog log) {
    this.loop = loop;
    this.log = log;
  }

  /** A snapshot that is not admitted counts as lost on the way, and the leader sends it again. */
  boolean admits(InstallSnapshot install, int leadersWireVersion, @Nullable Assignment assignment) {
    if (underWay) {
      return false;
    } else if (!replacesTheLog(install)) {
      return true;
    }
    ByteBuffer in = install.state().duplicate();
    long baseOffset = in.getLong();
    var leaders = PartitionState.decode(install.stateIndex(), in);
    CleanupOffsets cleanup = leaders.cleanup();
    boolean hasRetainedData = in.hasRemaining();
    // Retained data that no compaction has made was copied into a hole, and has a gap.
    long wholeFromOffset =
        hasRetainedData && cleanup.compactBelow() > 0 ? in.getLong() : baseOffset;
    long fromOffset = Math.max(log.startOffset(), cleanup.max(log.allowed()).startOffset());
    var inDoubt = new Messages(fromOffset, log.lastIndex(), log.termAt(log.lastIndex()));
    if (fromOffset >= Math.min(wholeFromOffset, log.endOffset()) || isSetAside(inDoubt)) {
      return true;
    }
    if (leadersWireVersion >= WIRE_VERSION
        || hasRetainedData
        || log.id() == ReplicaManager.CONTROLLER_PARTITION) {
      setAside(inDoubt);
    } else if (assignment != null) {
      if (assignment.policy().keepsEverything()) {
        refuse();
      } else {
        setAside(inDoubt);
      }
    }
    return false;
  }

  /** Whether it has refused a snapshot, and the log has not gone on since. */
  boolean keepsTheLogBehind() {
    return refusedAtIndex == log.lastIndex();
  }

  private void refuse() {
    refusedAtIndex = log.lastIndex();
    if (loop.nanos() >= warnAtNanos) {
      warnAtNanos = loop.nanos() + WARN_EVERY_NANOS;
      LOG.warn(
          "partition {} does not catch up here, since its leader lacks messages that this node has. Upgrade every node, and raise the feature level. Or set a retention to give those messages up.",
          log.id());
    }
  }

  private void setAside(Messages messages) {
    underWay = true;
    log.setAsideFrom(
        messages.fromOffset,
        () -> {
          underWay = false;
          setAside = messages;
        });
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
