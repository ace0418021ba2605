package dev.keelson.partition.replica;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaManager.Directory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas on this node whose leader's log has differed from theirs on a committed entry. Every
 * such conflict is reported. It counts as divergence once Raft has proven that, or once it has gone
 * on for much longer than a deposed leader lasts. It ends when the replica agrees with a leader.
 *
 * <p>A stream's replica that has diverged may have the only copy of saved messages. It sets its
 * whole log aside, from where those are returned, and then makes way for a new replica.
 */
public final class CommitConflicts {
  private static final Logger LOG = LoggerFactory.getLogger(CommitConflicts.class);

  /** A deposed leader commits nothing, and so steps down within a few seconds. */
  private static final long PERSISTENT_NANOS = Nanos.seconds(30);

  /**
   * A deposed leader that was paused, and then resumes, must not be taken for a lasting conflict.
   * After a gap this long, the clock starts again.
   */
  private static final long LONGEST_GAP_NANOS = Nanos.seconds(10);

  private static final long BETWEEN_LINES_NANOS = Nanos.seconds(10);

  private record Conflict(
      Replica replica, int leader, long index, long sinceNanos, long lastNanos, boolean diverged) {
    boolean isOver() {
      return replica.isDeleted()
          || (replica.raft().sharesWithLeader(index) && !replica.differsFromLeader())
          || replica.raft().isEstablished();
    }
  }

  private final Loop loop;
  private final Directory directory;
  private final Consumer<NodeEvent> events;
  private final Map<Long, Conflict> byPartition = new TreeMap<>();
  private long nextWarningNanos;
  private long nextErrorNanos;

  public CommitConflicts(Loop loop, Directory directory, Consumer<NodeEvent> events) {
    this.loop = loop;
    this.directory = directory;
    this.events = events;
  }

  /** The replica has ignored a message from the node {@code leader}. */
  public void onConflict(Replica replica, int leader, long index, boolean proven) {
    Conflict known = byPartition.get(replica.partitionId());
    long sinceNanos =
        known == null || loop.nanos() - known.lastNanos > LONGEST_GAP_NANOS
            ? loop.nanos()
            : known.sinceNanos;
    boolean wasDiverged = known != null && known.diverged;
    boolean diverged = wasDiverged || proven || loop.nanos() - sinceNanos >= PERSISTENT_NANOS;
    var conflict = new Conflict(replica, leader, index, sinceNanos, loop.nanos(), diverged);
    byPartition.put(replica.partitionId(), conflict);
    log(conflict);
    if (known == null || known.leader != leader) {
      events.accept(new NodeEvent(NodeEvent.Kind.CONFLICT, replica.partitionId(), leader));
    }
    if (diverged && !wasDiverged) {
      events.accept(new NodeEvent(NodeEvent.Kind.DIVERGED, replica.partitionId(), leader));
    }
    if (diverged && !replica.isController() && !directory.isComparingLogs()) {
      loop.atCycleEnd(() -> giveWay(replica));
    }
  }

  private void giveWay(Replica replica) {
    if (!replica.isFenced() && !replica.isDeleted()) {
      replica.fence();
      setAside(replica, replica.log().generation());
    }
  }

  /** The logs may have parted long before the entry at which that was noticed. */
  private void setAside(Replica replica, long generation) {
    replica
        .log()
        .setAsideAfter(
            RecoveryPoint.NOTHING,
            0,
            0,
            cut -> {
              if (cut.isStale()) {
                setAside(replica, generation);
              } else {
                directory.renewSlot(replica.partitionId(), generation);
              }
            });
  }

  public void tick() {
    if (!byPartition.isEmpty()) {
      byPartition.values().removeIf(Conflict::isOver);
    }
  }

  public List<ReplicaManager.Divergence> divergences() {
    return byPartition.values().stream()
        .filter(Conflict::diverged)
        .map(
            conflict ->
                new ReplicaManager.Divergence(conflict.replica.partitionId(), conflict.leader))
        .toList();
  }

  private void log(Conflict conflict) {
    if (conflict.diverged && loop.nanos() >= nextErrorNanos) {
      nextErrorNanos = loop.nanos() + BETWEEN_LINES_NANOS;
      LOG.error(
          "the replicas of partition {} disagree: this node and its leader, node {}, differ on committed entry {}. See 'Replicas that disagree' in docs/recovery.md.",
          conflict.replica.partitionId(),
          conflict.leader,
          conflict.index);
    } else if (!conflict.diverged && loop.nanos() >= nextWarningNanos) {
      nextWarningNanos = loop.nanos() + BETWEEN_LINES_NANOS;
      LOG.warn(
          "ignoring node {} as the leader of partition {}, because it differs on committed entry {}. After a restart, it may be a leader that was deposed and does not know yet.",
          conflict.leader,
          conflict.replica.partitionId(),
          conflict.index);
    }
  }
}
