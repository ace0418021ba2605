package dev.keelson.stream;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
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
final class Conflicts {
  private static final Logger LOG = LoggerFactory.getLogger(Conflicts.class);

  /** A deposed leader commits nothing, and so steps down within a few seconds. */
  private static final long PERSISTENT_NANOS = Nanos.seconds(30);

  /** A deposed leader that was paused, and speaks again, has not persisted meanwhile. */
  private static final long LONGEST_GAP_NANOS = Nanos.seconds(10);

  private static final long BETWEEN_LINES_NANOS = Nanos.seconds(10);

  private record Conflict(
      Replica replica, int leader, long index, long sinceNanos, long lastNanos, boolean diverged) {
    boolean isOver() {
      return replica.isDeleted()
          || replica.raft.sharesWithLeader(index)
          || replica.raft.isEstablished();
    }
  }

  private final Loop loop;
  private final Consumer<StreamEvent> events;
  private final Map<Long, Conflict> byStream = new TreeMap<>();
  private long nextWarningNanos;
  private long nextErrorNanos;

  Conflicts(Loop loop, Consumer<StreamEvent> events) {
    this.loop = loop;
    this.events = events;
  }

  /** The replica has ignored a message from the node {@code leader}. */
  void found(Replica replica, int leader, long index, boolean proven) {
    Conflict known = byStream.get(replica.stream);
    long sinceNanos =
        known == null || loop.nanos() - known.lastNanos > LONGEST_GAP_NANOS
            ? loop.nanos()
            : known.sinceNanos;
    boolean wasDiverged = known != null && known.diverged;
    boolean diverged = wasDiverged || proven || loop.nanos() - sinceNanos >= PERSISTENT_NANOS;
    var conflict = new Conflict(replica, leader, index, sinceNanos, loop.nanos(), diverged);
    byStream.put(replica.stream, conflict);
    log(conflict);
    if (known == null || known.leader != leader) {
      events.accept(new StreamEvent(StreamEvent.Kind.CONFLICT, replica.stream, leader));
    }
    if (diverged && !wasDiverged) {
      events.accept(new StreamEvent(StreamEvent.Kind.DIVERGED, replica.stream, leader));
    }
  }

  void tick() {
    if (!byStream.isEmpty()) {
      byStream.values().removeIf(Conflict::isOver);
    }
  }

  List<Hosting.Divergence> divergences() {
    return byStream.values().stream()
        .filter(Conflict::diverged)
        .map(conflict -> new Hosting.Divergence(conflict.replica.stream, conflict.leader))
        .toList();
  }

  private void log(Conflict conflict) {
    if (conflict.diverged && loop.nanos() >= nextErrorNanos) {
      nextErrorNanos = loop.nanos() + BETWEEN_LINES_NANOS;
      LOG.error(
          "the replicas of stream {} disagree: this node and its leader, node {}, differ on committed entry {}. This node keeps its copy, and follows no further. See 'Replicas that disagree' in docs/operations.md.",
          conflict.replica.stream,
          conflict.leader,
          conflict.index);
    } else if (!conflict.diverged && loop.nanos() >= nextWarningNanos) {
      nextWarningNanos = loop.nanos() + BETWEEN_LINES_NANOS;
      LOG.warn(
          "ignoring node {} as the leader of stream {}, because it differs on committed entry {}. After a restart, it may be a leader that was deposed and does not know yet.",
          conflict.leader,
          conflict.replica.stream,
          conflict.index);
    }
  }
}
