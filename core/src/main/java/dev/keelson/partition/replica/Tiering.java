package dev.keelson.partition.replica;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.CleanupPolicy;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.partition.archive.Reupload;
import dev.keelson.partition.state.ArchiveCommand;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Entry;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.LocalRetention;
import dev.keelson.store.StoredLog;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in moving history to the bucket. The leader uploads committed messages, has
 * the log name each object, and collects the objects that are no longer needed. Every replica drops
 * its own copy of what the log says is archived, by the local retention, but only while its own
 * node can use the bucket.
 */
public final class Tiering {
  /** Orphans are rare, so a partition's whole folder is listed once in so many periods of grace. */
  private static final int PERIODS_PER_WHOLE_SWEEP = 24;

  private static final long USUAL_COMMIT_NANOS = Nanos.millis(5);
  private static final long PATIENCE_WITH_FULL_DISK_NANOS = Nanos.seconds(10);
  private static final long NONE_WAITS = Long.MIN_VALUE;

  private final Loop loop;
  private final LoopLinks links;
  private final Archive archive;
  private final ArchiveSettings settings;
  private final Replica replica;
  private final StoredLog log;

  /** About when the oldest message was stored that the bucket lacks, in time in service. */
  private long waitingSinceMillis = NONE_WAITS;

  private long seenArchivedOffset;
  private long hadRoomAtNanos;

  // These two are null unless this replica leads.
  private @Nullable PointWriter points;
  private @Nullable Inheritance inheritance;

  /** Null unless the partition is archived, or has messages from when it was. */
  private @Nullable Reupload reupload;

  private long reuploadMember;

  // The last point that this replica has written: now, and as the last two periods of grace began.
  private PointWriter.@Nullable Written lastPoint;
  private PointWriter.@Nullable Written periodStartPoint;
  private PointWriter.@Nullable Written expiredPoint;

  /** Each point starts one period at most, so an idle partition makes no requests. */
  private PointWriter.@Nullable Written countedPoint;

  private boolean isSeeding;
  private boolean hasSoughtSeed;
  private boolean isUntrimming;

  private @Nullable Long reportedSeen;
  private boolean hasReportedBacklog;
  private boolean isUploading;
  private long retryAtNanos;
  private long proposedTerm;
  private long proposedIndex;

  // The partition's start at the beginning of the present period of grace, and of the one before.
  private long periodStartOffset;
  private long expiredOffset;
  private long periodEndMillis;
  private int periodsUntilWholeSweep;
  private boolean isSweepDue;
  private boolean isSweeping;

  /** Below this, this replica has begun to delete objects that nothing needs. */
  private long collectedOffset;

  /** The sum of the two offsets that the last sweep went by. */
  private long sweptOffsets;

  // The recovery, and the count of returned nodes, at the last whole sweep.
  private long sweptHistory;
  private long sweptReturns;

  public Tiering(Loop loop, LoopLinks links, Archive archive, Replica replica) {
    this.loop = loop;
    this.links = links;
    this.archive = archive;
    this.replica = replica;
    settings = archive.client().settings();
    log = replica.log();
    hadRoomAtNanos = loop.nanos();
  }

  /** A new leader knows nothing of what the bucket has. One that was elected says so at once. */
  public void onLeadership(boolean wasHandedOver) {
    noteEndOfTerm();
    if (replica.assignment() != null && !replica.isController()) {
      if (wasHandedOver) {
        beginPoints().relyOnLastLeader();
      }
      reportSeen(beginPoints().lossesToReport());
    }
  }

  /** Called a few times a second, even while the replica sleeps, and once when it is deleted. */
  public void review() {
    noteEndOfTerm();
    forgetSeedIfUnneeded();
    Assignment assignment = replica.assignment();
    if (assignment == null || replica.isDeleted() || replica.isFenced()) {
      keepReupload(false, false);
      replica.relyOnArchive(false, LocalRetention.ALL);
      reportBacklog(-1);
      reportSeen(null);
      archive.setSearching(replica.partitionId(), false);
      archive.setInheriting(replica.partitionId(), false);
      return;
    }
    CleanupPolicy policy = assignment.policy();
    LocalRetention local = localRetention(policy);
    boolean isTrusted = archive.client().isTrusted();
    keepReupload(
        local != null || hasArchivedMessages(), policy.compacts() || hasCompactedMessages());
    replica.setArchiveInDoubt(
        local != null && reupload != null && !(isTrusted && reupload.isWhole()));
    boolean relies = isTrusted && local != null && reupload != null && reupload.mayDropArchived();
    if (replica.lacksHistory() && relies && requireNonNull(reupload).isWhole()) {
      replica.leaveHistoryToArchive();
    }
    // A spare can send no snapshot, so it keeps the entries that another voter may need.
    replica.relyOnArchive(relies && !replica.lacksHistory(), toKeep(local));
    long waitedMillis = backlogAgeMillis(local != null);
    replica.tiered().noteStart();
    replica
        .tiered()
        .setAwaitsUploads(
            local != null
                && waitedMillis < 2 * Nanos.toMillis(settings.intervalNanos())
                && !links.health().report().isFull());
    long unsavedMillis = backUp(policy, local != null);
    if (reupload != null && reupload.isMending()) {
      long ageMillis = log.serviceMillis() - log.ages().storedMillis(log.startOffset() + 1);
      unsavedMillis = Math.max(ageMillis, settings.overdueMillis());
    }
    reportBacklog(replica.raft().isLeader() ? Math.max(waitedMillis, unsavedMillis) : -1);
    archive.setInheriting(replica.partitionId(), replica.awaitsSeed() || isInheriting());
    long history = assignment.recovery().version();
    archive.setSearching(
        replica.partitionId(), replica.raft().isLeader() && mayHaveGivenUpObjects(history));
    countGrace();
    if (isTrusted) {
      seedIfDue();
      checkObjects(history);
      replica.tiered().boundDroppedTimes();
    }
    if (mayPropose() && isTrusted) {
      if (local != null && (waitedMillis >= 0 || untrimAwaitsUpload())) {
        archiveIfDue(history, local, waitedMillis);
      }
      replica.tiered().searchForExpired(policy.retentionMillis(), policy.retentionBytes());
      if (local == null || !untrimAwaitsUpload()) {
        untrimIfOrdered();
      }
      copyInherited();
      sweepIfDue(history);
      if (points != null && expiredPoint != null && points.deleteBefore(expiredPoint)) {
        expiredPoint = null;
      }
    } else if (mayPropose() && archive.client().mayDelete()) {
      sweepIfDue(history);
    }
  }

  /**
   * Whether the leader may remove a voter that is being moved away, whose log may have the only
   * copy of what the bucket has lost. It may if the bucket is whole, or if the leader stays and has
   * it all.
   */
  public boolean canDoWithoutLeavingLogs() {
    Assignment assignment = requireNonNull(replica.assignment());
    if (reupload == null) {
      return !hasArchivedMessages();
    }
    return reupload.isCompacted()
        || reupload.isWholeFor(assignment.version())
        || (!assignment.isLeaving(links.self())
            && log.startOffset() <= replica.state().startOffset());
  }

  private boolean hasArchivedMessages() {
    return replica.state().archive().endOffset() > replica.state().startOffset();
  }

  private void noteEndOfTerm() {
    lastPoint = points == null ? lastPoint : points.written();
    if (points != null && points.isOver()) {
      archive.led().remove(replica.partitionId(), points);
      if (replica.assignment() != null && !replica.isDeleted()) {
        archive.onEndOfTerm(replica.partitionId(), points.seenAfterLosses());
      }
      points = null;
      inheritance = null;
      reportSeen(null);
    }
  }

  /** Returns {@link PointWriter#behindMillis}. The metadata has a backup of its own. */
  private long backUp(CleanupPolicy policy, boolean isTiered) {
    if (!replica.raft().isEstablished() || replica.isController()) {
      return -1;
    }
    PointWriter writer = beginPoints();
    writer.review(policy, isTiered);
    reportSeen(writer.lossesToReport());
    return writer.behindMillis();
  }

  private PointWriter beginPoints() {
    if (points == null) {
      points = new PointWriter(loop, archive, replica, this::review);
      archive.led().put(replica.partitionId(), points);
    }
    return points;
  }

  private void reportSeen(@Nullable Long losses) {
    if (!Objects.equals(losses, reportedSeen)) {
      reportedSeen = losses;
      archive.setSeenAfter(replica.partitionId(), losses);
    }
  }

  /** After a recovery the replica is another member, whose offsets may have other messages. */
  private void keepReupload(boolean isWanted, boolean isCompacted) {
    if (reupload != null
        && (!isWanted
            || reuploadMember != replica.member()
            || reupload.isCompacted() != isCompacted
            || (replica.lacksHistory() && !reupload.isOfASpare()))) {
      reupload.close();
      reupload = null;
    }
    if (reupload == null && isWanted) {
      reupload =
          new Reupload(loop, archive, log, replica::state, isCompacted, replica.lacksHistory());
      reuploadMember = replica.member();
    }
  }

  /** An object that has yet to be named may have been lost too. */
  private void checkObjects(long history) {
    if (reupload == null || awaitsCommit()) {
      return;
    }
    ArchiveIndex index = replica.state().archive();
    ArchivedObject offered = index.offered();
    if (points != null && offered != null && offered.name().history() == history) {
      index = index.confirm(offered.name().nonce());
    }
    // A replica with no leader may have missed a trim, and would upload deleted records.
    reupload.setLeaving(
        replica.leaderNode() >= 0 && requireNonNull(replica.assignment()).isLeaving(links.self()));
    reupload.review(points == null ? Reupload.FOLLOWING : replica.raft().term(), index);
  }

  /**
   * If the seed had gone, a leader has filled the replica, or a recovery or a move has ended it.
   */
  private void forgetSeedIfUnneeded() {
    if (hasSoughtSeed && !isSeeding && (replica.isDeleted() || !replica.awaitsSeed())) {
      hasSoughtSeed = false;
      RestorePoint.forgetDamageOfSeed(archive.client(), replica.partitionId());
    }
  }

  private void onSeedingEnded() {
    isSeeding = false;
    forgetSeedIfUnneeded();
  }

  private void seedIfDue() {
    if (!isSeeding && Seeding.isDue(replica)) {
      isSeeding = true;
      hasSoughtSeed = true;
      new Seeding(loop, archive, replica, this::onSeedingEnded).start();
    }
  }

  private boolean isInheriting() {
    return !replica.state().archive().inherited().isCopied();
  }

  private void copyInherited() {
    if (isInheriting() && !awaitsCommit()) {
      if (inheritance == null) {
        inheritance = new Inheritance(loop, archive, replica, this::review);
      }
      PartitionCommand progress = inheritance.review(lastPoint != null, collectedOffset);
      if (progress != null) {
        propose(progress);
      }
    }
  }

  /**
   * Null if the partition is not archived. Nor is one that still has compacted messages: their
   * tombstones may be gone, while the bucket has the values from before the compaction.
   */
  private @Nullable LocalRetention localRetention(CleanupPolicy policy) {
    return hasCompactedMessages() ? null : policy.local();
  }

  private boolean hasCompactedMessages() {
    CleanupOffsets cleanup = replica.state().cleanup();
    return cleanup.compactBelow() > cleanup.startOffset();
  }

  /**
   * A full disk would refuse publishes, so it gives up the older half of what is archived. Only
   * whole segments go, so if that has not helped, it gives up all. A hidden stream does so before
   * the disk is full.
   */
  private LocalRetention toKeep(@Nullable LocalRetention local) {
    if (local == null) {
      return LocalRetention.ALL;
    } else if (replica.isHidden() && archive.isDiskNearlyFull()) {
      return local.atMost(0);
    }
    if (!links.health().report().isFull()) {
      hadRoomAtNanos = loop.nanos();
      return local;
    }
    boolean staysFull = loop.nanos() - hadRoomAtNanos > PATIENCE_WITH_FULL_DISK_NANOS;
    return local.atMost(staysFull ? 0 : log.sizeBytes() / 2);
  }

  private boolean mayPropose() {
    return !replica.isDeleted()
        && replica.raft().isAccepting()
        && replica.raft().isEstablished()
        && !replica.awaitsRecovery();
  }

  private void reportBacklog(long ageMillis) {
    if (ageMillis >= 0 || hasReportedBacklog) {
      hasReportedBacklog = ageMillis >= 0;
      archive.setBacklogAge(replica.partitionId(), ageMillis);
    }
  }

  /** -1 if nothing waits. Followers count too, so that a change of leader puts off no upload. */
  private long backlogAgeMillis(boolean isArchived) {
    PartitionState state = replica.state();
    ArchiveIndex index = state.archive();
    long nowMillis = log.serviceMillis();
    if (!isArchived || state.unarchivedOffset() >= state.endOffset()) {
      waitingSinceMillis = NONE_WAITS;
      return -1;
    } else if (waitingSinceMillis == NONE_WAITS) {
      waitingSinceMillis =
          Math.min(nowMillis, log.ages().storedMillis(state.unarchivedOffset() + 1));
    } else if (seenArchivedOffset != index.endOffset()) {
      long lastAgeMillis = index.clockAt(nowMillis) - index.last().storedMillis();
      waitingSinceMillis = Math.max(waitingSinceMillis, nowMillis - lastAgeMillis);
    }
    seenArchivedOffset = index.endOffset();
    return Math.max(0, nowMillis - waitingSinceMillis);
  }

  private void archiveIfDue(long history, LocalRetention local, long waitedMillis) {
    if (isUploading || awaitsCommit()) {
      return;
    }
    ArchivedObject offered = replica.state().archive().offered();
    if (offered != null && offered.name().history() == history) {
      propose(
          new ArchiveCommand.Archived(
              offered.name().nonce(), replica.state().archive().displacedBy(offered)));
    } else if (loop.nanos() >= retryAtNanos && isUploadDue(local, waitedMillis)) {
      upload(history);
    }
  }

  private long awaitedOffset() {
    return points == null ? 0 : points.awaitedOffset();
  }

  /**
   * Restore points set the pace, unless the stream is busy or is to keep very little on its nodes.
   */
  private boolean isUploadDue(LocalRetention local, long waitedMillis) {
    boolean isOverdue =
        local.ageMillis() >= 0
            && waitedMillis >= Math.max(local.ageMillis(), Nanos.toMillis(settings.retryNanos()));
    long dueBytes = settings.objectBytes();
    if (local.bytes() >= 0) {
      dueBytes = Math.min(dueBytes, Math.max(local.bytes(), settings.rangeBytes()));
    }
    return isOverdue
        || awaitedOffset() > 0
        || untrimAwaitsUpload()
        || log.due().startOffset() > replica.state().unarchivedOffset()
        || !log.messagesFit(replica.state().archive().last().endIndex() + 1, dueBytes);
  }

  private void upload(long history) {
    isUploading = true;
    long member = replica.member(); // After a recovery, the same offsets may have other messages.
    BooleanSupplier leads = () -> mayPropose() && replica.member() == member;
    archive.upload(
        log,
        history,
        () -> leads.getAsBoolean() ? replica.state() : null,
        () -> awaitedOffset() > 0 ? awaitedOffset() : replica.state().endOffset(),
        object -> {
          isUploading = false;
          if (object != null && leads.getAsBoolean()) {

            long clockMillis = replica.state().archive().clockAt(log.serviceMillis());
            propose(new ArchiveCommand.Uploaded(object, clockMillis));
          } else {
            retryAtNanos = loop.nanos() + loop.random().nextLong(5 * settings.retryNanos());
          }
        });
  }

  /** As with {@link Cleanup}, a full disk does not stop these entries. */
  private void propose(PartitionCommand command) {
    proposedTerm = replica.raft().term();
    proposedIndex = replica.raft().propose(Entry.Kind.COMMAND, 0, 0, command.encode());
    reviewOnceCommitted(USUAL_COMMIT_NANOS);
  }

  /** A busy partition would fall behind if each step waited for the next regular review. */
  private void reviewOnceCommitted(long pauseNanos) {
    loop.schedule(
        pauseNanos,
        () -> {
          if (!awaitsCommit()) {
            review();
          } else if (pauseNanos < settings.retryNanos()) {
            reviewOnceCommitted(2 * pauseNanos);
          }
        });
  }

  private boolean awaitsCommit() {
    return proposedTerm == replica.raft().term() && log.commitIndex() < proposedIndex;
  }

  /** The start can go back only over objects, so the next one must reach it first. */
  private boolean untrimAwaitsUpload() {
    return archive.awaitsUntrim(replica.partitionId())
        && replica.state().archive().awaitsFillerUpTo(replica.state().startOffset());
  }

  /** See {@link Archive#untrim}. The answer waits until nothing more can be brought back. */
  private void untrimIfOrdered() {
    if (isUntrimming
        || isSweeping
        || awaitsCommit()
        || !archive.awaitsUntrim(replica.partitionId())) {
      return;
    }
    isUntrimming = true;
    CleanupPolicy policy = requireNonNull(replica.assignment()).policy();
    long term = replica.raft().term();
    replica
        .tiered()
        .findRestorable(
            policy.retentionMillis(),
            policy.retentionBytes(),
            offset -> {
              isUntrimming = false;
              if (offset == null
                  || !mayPropose()
                  || term != replica.raft().term()
                  || !policy.equals(requireNonNull(replica.assignment()).policy())) {
                return;
              } else if (offset < replica.state().startOffset()) {
                propose(new CleanupCommand.Untrim(offset));
              } else {
                archive.onUntrimmed(replica.partitionId(), replica.state().startOffset());
              }
            });
  }

  private void countGrace() {
    periodStartOffset = Math.min(periodStartOffset, replica.state().startOffset());
    expiredOffset = Math.min(expiredOffset, periodStartOffset);
    collectedOffset = Math.min(collectedOffset, expiredOffset);
    long nowMillis = log.serviceMillis();
    if (nowMillis >= periodEndMillis) {
      isSweepDue = periodEndMillis > 0;
      periodsUntilWholeSweep--;
      periodEndMillis = nowMillis + Nanos.toMillis(settings.graceNanos());
      expiredOffset = periodStartOffset;
      periodStartOffset = replica.state().startOffset();
      expiredPoint = periodStartPoint == null ? expiredPoint : periodStartPoint;
      periodStartPoint = Objects.equals(lastPoint, countedPoint) ? null : lastPoint;
      countedPoint = lastPoint;
    }
  }

  /** A node that was given up may have gone on uploading for as long as it was away. */
  private boolean mayHaveGivenUpObjects(long history) {
    return history > 0 && (history != sweptHistory || archive.returnsOfNodes() != sweptReturns);
  }

  private void sweepIfDue(long history) {
    boolean isRecovered = mayHaveGivenUpObjects(history);

    if (!(isSweepDue || isRecovered)
        || isSweeping
        || isUntrimming
        || awaitsCommit()
        || (expiredOffset > 0 && points != null && points.written() == null)) {
      return;
    }
    isSweepDue = false;
    long offsets = expiredOffset + replica.state().archive().endOffset();
    boolean isWhole = isRecovered || periodsUntilWholeSweep <= 0;
    if ((offsets > 0 || history > 0) && (isWhole || offsets != sweptOffsets)) {
      isSweeping = true;
      if (points == null) {
        sweep(history, 0, isWhole, isRecovered); // The controller's log has no points.
      } else {
        points.findUnneededOffset(
            unneeded -> sweep(history, Math.min(expiredOffset, unneeded), isWhole, isRecovered));
      }
    }
  }

  private void sweep(long history, long belowOffset, boolean isWhole, boolean isRecovered) {
    if (!mayPropose() || requireNonNull(replica.assignment()).recovery().version() != history) {
      isSweeping = false;
      return;
    }
    ArchiveIndex index = replica.state().archive();
    if (Math.min(belowOffset, index.endOffset()) > index.unbrokenFrom()) {
      // A deletion may take effect at any later time, even under another leader.
      propose(new ArchiveCommand.Floor(belowOffset));
      isSweeping = false;
      isSweepDue = true;
      return;
    }
    long offsets = belowOffset + index.endOffset();
    long returns = archive.returnsOfNodes();
    collectedOffset = belowOffset;
    archive.collect(
        replica.partitionId(),
        replica.state(),
        history,
        belowOffset,
        isWhole,
        isDone -> {
          isSweeping = false;
          sweptOffsets = isDone ? offsets : 0;
          if (isDone && isWhole) {
            periodsUntilWholeSweep = isRecovered ? 1 : PERIODS_PER_WHOLE_SWEEP;
            sweptHistory = history;
            sweptReturns = returns;
          }
        });
  }
}
