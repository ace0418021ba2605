package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.replica.CleanupReport;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replica.SnapshotGuard;
import dev.keelson.partition.replication.BatchCalls.Room;
import dev.keelson.partition.replication.DamageRepair.Compacted;
import dev.keelson.partition.replication.DamageRepair.PeerCopy;
import dev.keelson.partition.replication.DamageRepair.Reply;
import dev.keelson.partition.replication.RetainedDataCopier.Span;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import dev.keelson.schema.Feature;
import dev.keelson.store.Backfill;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a <i>hole</i>: a log that starts later than its partition does. Release 0.2.0 left it to
 * each replica to expire its own segments, so one may lack messages that the others keep.
 *
 * <p>A leader with a hole copies it from a follower, and a follower from its leader. What every
 * replica has said that it lacks is gone, and the leader then commits the new start. The copy is
 * made of Raft entries, which every release can give and read, unless one of the logs has been
 * compacted.
 *
 * <p>A follower may hold messages of the hole and yet end before the leader's log begins. A
 * snapshot would replace them, so it waits until the leader has copied them, as retained data with
 * gaps. Where they cannot go back into the stream, the follower only sets them aside.
 */
final class HoleRepair {
  private static final Logger LOG = LoggerFactory.getLogger(HoleRepair.class);
  private static final int WIRE_VERSION = 3;
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(1);
  private static final long PAUSE_NANOS = Nanos.seconds(1);
  private static final long WARN_EVERY_NANOS = Nanos.seconds(60);
  private static final int MAX_COPIES = 2;

  /** A copy that fails, as for want of room, is followed by a pause so many times as long. */
  private static final int PAUSE_AFTER_FAILURE = 10;

  /** A copy may have taken hours, so it outlasts a slow read or a restart of its source. */
  private static final int MAX_RETRIES = 20;

  /** No log has this entry, so a peer that is asked for it gives only its base. */
  private static final long BEYOND_ANY_LOG = Long.MAX_VALUE / 2;

  /** A leader adds its term and its log's base for a follower that needs a snapshot; else 0. */
  private record Question(long partitionId, long term, long baseIndex, long baseTerm) {
    static final int BASE_WIRE_VERSION = SnapshotGuard.WIRE_VERSION;

    ByteBuffer encode() {
      var out = ByteBuffer.allocate(4 * Long.BYTES).putLong(partitionId);
      return (baseIndex > 0 ? out.putLong(term).putLong(baseIndex).putLong(baseTerm) : out).flip();
    }

    static Question decode(ByteBuffer in) {
      long partitionId = in.getLong();
      return in.hasRemaining()
          ? new Question(partitionId, in.getLong(), RaftCodec.natural(in), in.getLong())
          : new Question(partitionId, 0, 0, 0);
    }
  }

  /** Where a peer's log starts, and where its partition starts and ends as far as it knows. */
  private record Range(long logStartOffset, long startOffset, long endOffset) {
    /** From a follower that cannot use the base yet, and so does not know where it ends. */
    static final Range UNKNOWN = new Range(-1, -1, -1);

    long firstOffset() {
      return Math.max(logStartOffset, startOffset);
    }

    ByteBuffer encode() {
      var out = ByteBuffer.allocate(3 * Long.BYTES).putLong(logStartOffset);
      return out.putLong(startOffset).putLong(endOffset).flip();
    }
  }

  private final Loop loop;
  private final LoopLinks links;
  private final BatchCalls calls;
  private final Store store;
  private final RetainedDataCopier copier;
  private final Set<Long> surveying = new HashSet<>();

  /** The partitions that have a copy under way, or pause after one. */
  private final Set<Long> copying = new HashSet<>();

  /** Those whose holes a peer was last found able to close. */
  private final Set<Replica> closable = new HashSet<>();

  /** The leaders that were last found unable to copy from a follower that they keep waiting. */
  private final Set<Replica> blocked = new HashSet<>();

  private int copies;
  private long warnAtNanos = Long.MIN_VALUE;

  HoleRepair(
      Loop loop,
      Store store,
      LoopLinks links,
      BatchCalls calls,
      LongFunction<@Nullable Replica> replicas,
      RetainedDataCopier copier) {
    this.loop = loop;
    this.links = links;
    this.calls = calls;
    this.store = store;
    this.copier = copier;
    links
        .rpc()
        .respond(
            Service.LOG_RANGE,
            Question::decode,
            (from, question, reply) ->
                reply.accept(answer(replicas.apply(question.partitionId), from, question)));
  }

  /** A follower that has crashed does not know that its last entries were committed. */
  private static ByteBuffer answer(@Nullable Replica replica, int from, Question question) {
    if (replica == null || replica.isFenced() || replica.log().lacksRetainedData()) {
      return ByteBuffer.allocate(0);
    }
    if (question.baseIndex > 0) {
      if (replica.leaderNode() == from && replica.raft().term() == question.term) {
        replica.raft().onCommittedAtLeader(question.baseIndex, question.baseTerm);
      } else if (replica.log().lastIndex() > replica.log().commitIndex()) {
        return ByteBuffer.allocate(1);
      }
    }
    return new Range(
            replica.log().startOffset(), replica.state().startOffset(), replica.state().endOffset())
        .encode();
  }

  /** How many replicas are copying a hole, or wait to. */
  int count() {
    return (int) closable.stream().filter(HoleRepair::hasHole).count();
  }

  /** How many leaders keep a follower waiting until an operator acts. */
  int stranded() {
    return (int) blocked.stream().filter(HoleRepair::keepsAFollowerWaiting).count();
  }

  void review(Replica replica) {
    if (hasHole(replica)
        && replica.leaderNode() >= 0
        && (!(replica.raft().isElecting() || copying.contains(replica.partitionId()))
            || keepsAFollowerWaiting(replica))
        && !expiresByItself(replica)
        && surveying.add(replica.partitionId())) {
      new Survey(replica).begin();
    }
  }

  private static boolean hasHole(Replica replica) {
    return replica.log().startOffset() > replica.state().startOffset()
        && !replica.log().lacksRetainedData()
        && !replica.isDeleted()
        && !replica.isFenced();
  }

  /** The follower of a leader on 0.2.0 would only expire again what it had copied. */
  private boolean expiresByItself(Replica replica) {
    return !replica.raft().isLeader()
        && links.wireVersionWith(replica.leaderNode()) < CleanupReport.WIRE_VERSION
        && !hasNoRetention(replica);
  }

  /**
   * Whether a snapshot might replace the last copy of messages that can go back into the stream.
   * Under a retention they cannot, since nothing tells whether they have rightly expired. Under
   * compaction, the tombstones of their values may have been in the gap.
   */
  static boolean withholdsSnapshot(Replica leader, Progress follower) {
    return needsSnapshot(leader, follower)
        && takesMessagesFromBeforeAGap(leader)
        && !leader.mayTakeSnapshot().contains(follower.member());
  }

  /** A new leader may need that very follower for its first commit. */
  private static boolean keepsAFollowerWaiting(Replica replica) {
    return replica.raft().followers().stream().anyMatch(each -> withholdsSnapshot(replica, each));
  }

  private static boolean needsSnapshot(Replica leader, Progress follower) {
    return follower.nextIndex() <= leader.log().baseIndex();
  }

  private static boolean takesMessagesFromBeforeAGap(Replica replica) {
    Assignment assignment = replica.assignment();
    return hasHole(replica)
        && replica.log().startOffset() == replica.log().base().offset()
        && (assignment == null || assignment.policy().keepsEverything());
  }

  /** Whether the retention by size would delete at once whatever was put before this log. */
  private static boolean isAtItsSizeLimit(Replica replica) {
    Assignment assignment = replica.assignment();
    long limitBytes = assignment == null ? -1 : assignment.policy().retentionBytes();
    return limitBytes >= 0 && replica.log().sizeBytes() >= limitBytes;
  }

  private static boolean hasNoRetention(Replica replica) {
    Assignment assignment = replica.assignment();
    return assignment != null
        && assignment.policy().retentionMillis() < 0
        && assignment.policy().retentionBytes() < 0;
  }

  /** One question to each peer that might close the hole. */
  private final class Survey {
    private final Replica replica;
    private final long term;
    private final long member;
    private final long holeEndOffset;

    /** Beside a copy, a survey only finds out who may take a snapshot. */
    private final boolean isBesideACopy;

    /** Only these are asked in such a way that their answers tell all that they have. */
    private final List<Progress> neededSnapshots;

    private long lowestOffset;
    private long copyFromOffset;
    private int source = -1;
    private int unfinished = 1;
    private boolean allHaveAnswered = true;

    /** An earlier release does not say how far its log reaches. */
    private boolean allAreUpgraded = true;

    /** The followers that hold nothing of the hole. */
    private final List<Long> mayTakeSnapshot = new ArrayList<>();

    /** What the followers have whose logs end in the hole. */
    private final List<Span> stranded = new ArrayList<>();

    private long lowestStrandedOffset = Long.MAX_VALUE;

    /** Whether the copy is from those followers. */
    private boolean leavesGaps;

    private long copyBeganNanos;

    Survey(Replica replica) {
      this.replica = replica;
      term = replica.raft().term();
      member = replica.member();
      holeEndOffset = replica.log().startOffset();
      lowestOffset = holeEndOffset;
      isBesideACopy = copying.contains(replica.partitionId());
      neededSnapshots =
          replica.raft().followers().stream()
              .filter(each -> HoleRepair.needsSnapshot(replica, each))
              .toList();
    }

    void begin() {
      List<Integer> peers =
          replica.raft().isLeader()
              ? Arrays.stream(replica.nodes())
                  .distinct()
                  .filter(n -> n != links.self())
                  .boxed()
                  .toList()
              : List.of(replica.leaderNode());
      peers.forEach(this::ask);
      onFinished();
    }

    private void ask(int peer) {
      if (!links.isUp(peer)) {
        allHaveAnswered = false;
        return;
      }
      unfinished++;
      boolean needsSnapshot = followersOn(peer).anyMatch(this::needsSnapshot);
      if (links.wireVersionWith(peer) < WIRE_VERSION) {
        allAreUpgraded = false;
        DamageRepair.call(
            calls,
            peer,
            replica,
            needsSnapshot ? 0 : BEYOND_ANY_LOG,
            (reply, room) -> {
              room.release();
              if (reply instanceof PeerCopy copy) {
                long startOffset = copy.base().offset();
                boolean isEmpty = needsSnapshot && copy.entries().isEmpty();
                heard(peer, new Range(startOffset, 0, isEmpty ? startOffset : holeEndOffset));
              } else {
                // One that has just started says for a while that it has no replica.
                heardNothing(peer, reply instanceof Compacted);
              }
            });
        return;
      }
      StoredLog.Base base = replica.log().base();
      boolean tellsBase =
          needsSnapshot
              && takesMessagesFromBeforeAGap(replica)
              && links.wireVersionWith(peer) >= Question.BASE_WIRE_VERSION;
      links
          .rpc()
          .call(
              peer,
              Service.LOG_RANGE,
              new Question(replica.partitionId(), term, tellsBase ? base.index() : 0, base.term())
                  .encode(),
              REPLY_WITHIN_NANOS,
              HoleRepair::decode,
              reply -> {
                if (reply != null && reply.isPresent() && !reply.get().equals(Range.UNKNOWN)) {
                  heard(peer, reply.get());
                } else {
                  heardNothing(peer, reply != null && reply.isEmpty());
                }
              });
    }

    private Stream<Progress> followersOn(int peer) {
      return replica.raft().followers().stream().filter(each -> nodeOf(each.member()) == peer);
    }

    private boolean needsSnapshot(Progress follower) {
      return neededSnapshots.contains(follower) && HoleRepair.needsSnapshot(replica, follower);
    }

    private boolean mayCatchUpByEntries(Progress follower) {
      return !needsSnapshot(follower) && !replica.hasLostItsDisk(follower.member());
    }

    private void allowSnapshot(int peer) {
      followersOn(peer)
          .filter(this::needsSnapshot)
          .forEach(each -> mayTakeSnapshot.add(each.member()));
    }

    private void heardNothing(int peer, boolean hasNothingToGive) {
      allHaveAnswered = false;
      if (hasNothingToGive) {
        allowSnapshot(peer);
      }
      onFinished();
    }

    private void heard(int peer, Range range) {
      long wantedFromOffset = Math.max(range.firstOffset(), replica.state().startOffset());
      boolean holdsSome = wantedFromOffset < Math.min(range.endOffset, holeEndOffset);
      if (!holdsSome) {
        allowSnapshot(peer);
      }
      if (range.endOffset < holeEndOffset) {
        if (!takesMessagesFromBeforeAGap(replica)
            || followersOn(peer).anyMatch(this::mayCatchUpByEntries)) {
          allHaveAnswered = false; // It may have more than it knows to be committed.
        } else if (holdsSome) {
          stranded.add(new Span(peer, range.logStartOffset, range.endOffset));
          lowestStrandedOffset = Math.min(lowestStrandedOffset, range.firstOffset());
        }
      } else if (range.firstOffset() < lowestOffset) {
        lowestOffset = range.firstOffset();
        copyFromOffset = range.logStartOffset; // A copy begins with a whole batch.
        source = peer;
      }
      onFinished();
    }

    private void onFinished() {
      if (--unfinished > 0) {
        return;
      }
      if (!isWanted() || replica.raft().term() != term) {
        end(surveying, PAUSE_NANOS);
        return;
      }
      replica.setMayTakeSnapshot(mayTakeSnapshot);
      if (isBesideACopy) {
        end(surveying, PAUSE_NANOS);
        return;
      }
      lowestOffset = Math.min(lowestOffset, lowestStrandedOffset);
      if (!stranded.isEmpty() && source < 0) {
        chooseStrandedFollowers();
      }
      if (replica.raft().isAccepting()) {
        if (allHaveAnswered || isAtItsSizeLimit(replica)) {
          replica.setLowestHeldOffset(lowestOffset);
        }
        // A follower sets nothing aside that lies before the start in its snapshot.
        if (allHaveAnswered
            && allAreUpgraded
            && neededSnapshots.isEmpty()
            && lowestOffset > replica.state().startOffset()
            && replica.raft().isEstablished()
            && !replica.raft().isStalled()) {
          var trim = new PartitionCommand.Trim(lowestOffset);
          replica.raft().propose(Entry.Kind.COMMAND, 0, 0, trim.encode());
        }
      }
      if (source >= 0) {
        closable.add(replica);
      } else {
        closable.remove(replica);
      }
      if (!stranded.isEmpty() && source < 0) {
        blocked.add(replica);
      } else {
        blocked.remove(replica);
      }
      if (source >= 0 && copies < MAX_COPIES) {
        LOG.info(
            "partition {} is copying older messages from node {}", replica.partitionId(), source);
        copies++;
        copying.add(replica.partitionId());
        copyBeganNanos = loop.nanos();
        DamageRepair.call(calls, source, replica, 0, this::onFirstReply);
      }
      end(surveying, PAUSE_NANOS);
    }

    /** An absent peer may have what would be left out, and 0.2.0 cannot read retained data. */
    private void chooseStrandedFollowers() {
      if (allHaveAnswered && allAreUpgraded && replica.isOn(Feature.COMPACTION)) {
        stranded.sort(Comparator.comparingLong(Span::fromOffset));
        source = stranded.getFirst().source();
        leavesGaps = true;
      } else if (loop.nanos() >= warnAtNanos) {
        warnAtNanos = loop.nanos() + WARN_EVERY_NANOS;
        LOG.warn(
            "partition {} keeps node {} from catching up, since only that node has some of its oldest messages. Start and upgrade every node, and raise the feature level. Or set a retention to give those messages up.",
            replica.partitionId(),
            stranded.getFirst().source());
      }
    }

    /** After a recovery the peers may have another history. */
    private boolean isWanted() {
      return hasHole(replica) && replica.member() == member;
    }

    private void onFirstReply(@Nullable Reply reply, Room room) {
      Backfill backfill = beginCopy(reply);
      if (backfill == null) {
        room.release();
      } else {
        add(backfill, reply, room);
      }
    }

    /** Returns null unless the copy is to be made of entries. */
    private @Nullable Backfill beginCopy(@Nullable Reply reply) {
      if (!isWanted()) {
        endCopy(false);
        return null;
      }
      StoredLog log = replica.log();
      log.allow(replica.state().cleanup());
      if (leavesGaps && log.base().offset() != holeEndOffset) {
        endCopy(false);
        return null;
      }
      if (reply instanceof Compacted || log.startOffset() < log.base().offset() || leavesGaps) {
        var whole = new Span(source, copyFromOffset, Long.MAX_VALUE);
        copier.refill(replica, leavesGaps ? stranded : List.of(whole), from -> endCopy(from >= 0));
        return null;
      }
      Backfill backfill =
          reply instanceof PeerCopy copy ? store.backfill(log.id(), copy.base()) : null;
      if (backfill == null) {
        endCopy(false);
      }
      return backfill;
    }

    private void add(Backfill backfill, @Nullable Reply reply, Room room) {
      backfill.add(
          isWanted() && reply instanceof PeerCopy copy ? copy.entries() : List.of(),
          step -> {
            room.release();
            if (step == Backfill.Step.WANTS_MORE) {
              fetch(backfill, MAX_RETRIES);
            } else {
              if (!(reply instanceof PeerCopy)) {
                copyBeganNanos = loop.nanos(); // Another source need not wait for this one's fault.
              }
              endCopy(step == Backfill.Step.DONE);
            }
          });
    }

    private void fetch(Backfill backfill, int retries) {
      DamageRepair.call(
          calls,
          source,
          replica,
          backfill.nextIndex(),
          (reply, room) -> {
            boolean isFinal = reply instanceof PeerCopy || reply instanceof Compacted;
            if (isFinal || retries == 0 || !isWanted()) {
              add(backfill, reply, room);
            } else {
              room.release();
              loop.schedule(PAUSE_NANOS, () -> fetch(backfill, retries - 1));
            }
          });
    }

    private void endCopy(boolean succeeded) {
      copies--;
      if (succeeded) {
        LOG.info("partition {} has copied the older messages", replica.partitionId());
      }
      end(
          copying,
          PAUSE_NANOS + (succeeded ? 0 : PAUSE_AFTER_FAILURE * (loop.nanos() - copyBeganNanos)));
    }

    private void end(Set<Long> underWay, long pauseNanos) {
      loop.schedule(
          pauseNanos,
          () -> {
            underWay.remove(replica.partitionId());
            review(replica);
            if (!surveying.contains(replica.partitionId())
                && !copying.contains(replica.partitionId())) {
              closable.remove(replica);
              blocked.remove(replica);
            }
          });
    }
  }

  private static Optional<Range> decode(ByteBuffer in) {
    if (in.remaining() == 1) {
      in.get();
      return Optional.of(Range.UNKNOWN);
    }
    return in.hasRemaining()
        ? Optional.of(
            new Range(RaftCodec.natural(in), RaftCodec.natural(in), RaftCodec.natural(in)))
        : Optional.empty();
  }
}
