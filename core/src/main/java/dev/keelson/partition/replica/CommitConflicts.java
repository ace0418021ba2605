package dev.keelson.partition.replica;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.ReplicaManager;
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
          || replica.raft().sharesWithLeader(index)
          || replica.raft().isEstablished();
    }
  }

  private final Loop loop;
  private final Consumer<NodeEvent> events;
  private final Map<Long, Conflict> byPartition = new TreeMap<>();
  private long nextWarningNanos;
  private long nextErrorNanos;

  public CommitConflicts(Loop loop, Consumer<NodeEvent> events) {
    this.loop = loop;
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
          "the replicas of partition {} disagree: this node and its leader, node {}, differ on committed entry {}. This node keeps its copy, and follows no further. See 'Replicas that disagree' in docs/operations.md.",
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
