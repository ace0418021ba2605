package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.CleanupPolicy;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.archive.TieredLog;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import dev.keelson.store.CleanupOffsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in deciding what retention and compaction may delete. The leader proposes that
 * in the log, and a replica deletes only what has been committed.
 *
 * <ul>
 *   <li>The leader first finds what is due, then has the controller confirm that its settings are
 *       current, and only then proposes. So nothing goes by settings that had been replaced before
 *       it fell due.
 *   <li>The controller records that as a grant. A change of settings is answered as done only once
 *       each partition has no grant, or its leader has {@linkplain #settle settled}.
 *   <li>A message expires once it is too old on any replica, since time in which a replica was down
 *       does not count there.
 *   <li>While the bucket keeps up, a message is uploaded before it expires. So a retention that was
 *       cut by mistake can be undone.
 *   <li>A tombstone goes once every replica has been without the values before it for {@code
 *       delete.retention.ms}, since a consumer may have read such a value from any of them.
 * </ul>
 */
public final class Cleanup {
  /** The shard's parts that every replica's cleanup uses. */
  public record Shared(Loop loop, LoopLinks links, Directory directory) {}

  /**
   * A follower reports only what was due this long ago, and so is silent if its leader keeps up.
   */
  private static final long REPORT_AFTER_NANOS = Nanos.seconds(1);

  private static final long REPEAT_AFTER_NANOS = Nanos.seconds(5);

  private final Shared node;
  private final Replica replica;

  /** The Raft term that {@link #reports} and {@link #proposedIndex} belong to. */
  private long term;

  private final Map<Integer, CleanupReport> reports = new HashMap<>();
  private long proposedIndex;

  /** Whether {@link #proposedIndex} deletes nothing, and only shows that commits go on. */
  private boolean hasAwaitedACommit;

  private boolean awaitsController;
  private boolean isDecisionVoid;

  private CleanupOffsets earlierDue = CleanupOffsets.NONE;
  private long reportAtNanos;
  private @Nullable CleanupReport lastReport;
  private long repeatAtNanos;

  public Cleanup(Shared node, Replica replica) {
    this.node = node;
    this.replica = replica;
  }

  /** Called a few times a second, even while the replica sleeps. */
  public void review() {
    noteTerm();
    int leader = replica.leaderNode();
    if (replica.isDeleted() || replica.assignment() == null || leader < 0) {
      return;
    }
    replica.reviewShedding();
    if (replica.raft().isLeader()) {
      if (replica.log().commitIndex() >= proposedIndex) {
        decideOnceCommitsFlow(withReports(due()));
      }
    } else if (node.links.isUp(leader) && !replica.lacksHistory()) {
      report(leader);
    }
  }

  private void noteTerm() {
    if (term != replica.raft().term()) {
      term = replica.raft().term();
      reports.clear();
      proposedIndex = 0;
      hasAwaitedACommit = false;
    }
  }

  private CleanupPolicy policy() {
    Assignment assignment = replica.assignment();
    return assignment == null ? CleanupPolicy.KEEP_ALL : assignment.policy();
  }

  /** A tombstone stays while this replica may serve the values before it from the bucket. */
  private CleanupOffsets due() {
    CleanupOffsets due = replica.log().due();
    TieredLog tiered = replica.tiered();
    return new CleanupOffsets(
        Math.max(
            due.startOffset(),
            tiered.expiredOffset(policy().retentionMillis(), policy().retentionBytes())),
        Math.min(due.compactBelow(), replica.state().stableOffset()),
        tiered.isOnlyArchived(replica.state().startOffset()) ? 0 : due.purgeBelow());
  }

  private CleanupOffsets withReports(CleanupOffsets own) {
    long startOffset = own.startOffset();
    long purgeBelow = own.purgeBelow();
    for (Progress follower : replica.raft().followers()) {
      CleanupReport report = reports.get(nodeOf(follower.member()));
      if (report != null && report.goesBy(policy())) {
        startOffset = Math.max(startOffset, report.startOffset());
        purgeBelow = Math.min(purgeBelow, report.purgeBelow());
      } else {
        purgeBelow = 0;
      }
    }
    return new CleanupOffsets(
        Math.min(startOffset, replica.tiered().awaitedFrom()),
        mustCompactionWait() ? 0 : own.compactBelow(),
        purgeBelow);
  }

  /**
   * A voter that compaction has passed needs a snapshot, which must wait for a spare to copy its
   * history. If the spare failed first, nothing could commit. So it is compaction that waits.
   */
  private boolean mustCompactionWait() {
    Progress spare = replica.voterWithoutHistory();
    return spare != null
        && replica.raft().followers().stream()
            .anyMatch(
                each -> each.isVoter() && each.member() != spare.member() && !each.isCaughtUp());
  }

  /**
   * A proposal cannot be taken back, however long it waits for a majority of the disks, and the
   * settings may change meanwhile. So messages are expired only just after a commit.
   */
  private void decideOnceCommitsFlow(CleanupOffsets due) {
    long startOffset = replica.log().allowed().startOffset();
    if (due.startOffset() <= startOffset || hasAwaitedACommit) {
      hasAwaitedACommit = false;
      decide(due);
    } else if (!awaitsController && replica.raft().isAccepting()) {
      hasAwaitedACommit = true;
      if (replica.log().commitIndex() == replica.log().lastIndex()) {
        replica.raft().propose(Entry.Kind.COMMAND, 0, 0, new CleanupCommand.Trim(0).encode());
      }
      proposedIndex = replica.log().lastIndex();
    }
  }

  /**
   * Whether this replica leads, and has no deletion that awaits the controller or a commit. An
   * entry of an earlier term might be one.
   *
   * @param interrupts whether to forget a decision that awaits the controller
   */
  public boolean settle(boolean interrupts) {
    isDecisionVoid |= interrupts;
    noteTerm();
    return replica.raft().isEstablished()
        && (!awaitsController || isDecisionVoid)
        && (hasAwaitedACommit || replica.log().commitIndex() >= proposedIndex);
  }

  /** The wait has no limit: a full disk only refuses publishes, and a deletion cannot be undone. */
  private void decide(CleanupOffsets due) {
    if (awaitsController || !due.exceeds(replica.log().allowed())) {
      return;
    }
    if (due.compactBelow() > replica.log().allowed().compactBelow()) {
      replica.onCompactionDecided();
    }
    awaitsController = true;
    isDecisionVoid = false;
    CleanupPolicy decidedBy = policy();
    long decidedInTerm = term;
    long decidedAs = replica.member(); // After a recovery, the same term may have another log.
    Runnable confirmed =
        () -> {
          awaitsController = false;
          if (!isDecisionVoid
              && policy().equals(decidedBy)
              && replica.raft().term() == decidedInTerm
              && replica.member() == decidedAs) {
            carryOut(due);
          }
        };
    node.directory.whenCleanupIsGranted(replica.partitionId(), confirmed);
  }

  /**
   * The entries go straight to Raft, so a full disk, which refuses publishes, does not stop them.
   */
  private void carryOut(CleanupOffsets due) {
    CleanupOffsets committed = replica.state().cleanup();
    if (!replica.isDeleted() && replica.raft().isAccepting()) {
      if (due.startOffset() > committed.startOffset()) {
        propose(new CleanupCommand.Trim(due.startOffset()));
      }
      if (due.compactBelow() > committed.compactBelow()) {
        propose(new CleanupCommand.Compact(due.compactBelow()));
      }
      if (due.purgeBelow() > committed.purgeBelow()) {
        propose(new CleanupCommand.Purge(due.purgeBelow()));
      }
    }
  }

  private void propose(PartitionCommand command) {
    proposedIndex = replica.raft().propose(Entry.Kind.COMMAND, 0, 0, command.encode());
  }

  /** Allows more than this replica's own log says, as far as that log has committed. */
  private void allow(long startOffset, long compactBelow) {
    long endOffset = replica.state().endOffset();
    var more =
        new CleanupOffsets(Math.min(startOffset, endOffset), Math.min(compactBelow, endOffset), 0);
    replica.log().allow(replica.log().allowed().max(more));
  }

  private void report(int leader) {
    long nowNanos = node.loop.nanos();
    if (nowNanos < reportAtNanos) {
      return;
    }
    reportAtNanos = nowNanos + REPORT_AFTER_NANOS;
    boolean isOverdue = earlierDue.exceeds(replica.log().allowed());
    CleanupOffsets due = due();
    earlierDue = new CleanupOffsets(due.startOffset(), 0, due.purgeBelow());
    if (isOverdue
        || (isDiskFull(node.links.self())
            && replica.log().startOffset() < replica.log().endOffset())) {
      // This copy's size counts for nothing: it may not have been compacted as far as the leader's.
      long expiredOffset =
          Math.max(
              replica.log().expiredOffset(),
              replica.tiered().expiredOffset(policy().retentionMillis(), -1));
      CleanupReport report = reportOf(expiredOffset, due.purgeBelow(), 0);
      if (!report.equals(lastReport) || nowNanos >= repeatAtNanos) {
        lastReport = report;
        repeatAtNanos = nowNanos + REPEAT_AFTER_NANOS;
        send(leader, report);
      }
    }
  }

  private boolean isDiskFull(int nodeId) {
    DiskReport disk = node.links.diskOf(nodeId);
    return disk != null && disk.fitness() == DiskReport.Fitness.FULL;
  }

  /**
   * The leader's answer lets a follower whose disk is too full to take entries free some of it. The
   * entry that allows this is committed, but lies beyond those that the follower has no room for.
   */
  public void receive(int from, CleanupReport report) {
    noteTerm();
    if (replica.isDeleted() || report.term() != term) {
      return;
    }
    if (replica.raft().isLeader()) {
      reports.put(from, report);
      CleanupOffsets committed = replica.state().cleanup();
      long compactBelow = isDiskFull(from) ? committed.compactBelow() : 0;
      send(from, reportOf(committed.startOffset(), committed.purgeBelow(), compactBelow));
    } else if (from == replica.leaderNode()) {
      allow(report.startOffset(), report.compactBelow());
    }
  }

  private CleanupReport reportOf(long startOffset, long purgeBelow, long compactBelow) {
    return new CleanupReport(
        replica.partitionId(),
        term,
        policy().retentionMillis(),
        policy().deleteRetentionMillis(),
        startOffset,
        purgeBelow,
        compactBelow);
  }

  private void send(int to, CleanupReport report) {
    if (node.links.isUp(to)) {
      report.encode(node.links.rpc().compose(to, Service.CLEANUP, report.encodedBytes()));
    }
  }
}
