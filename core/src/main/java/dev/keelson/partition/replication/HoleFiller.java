package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;
import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates a partition in which a log has a <i>hole</i>: it starts later than any committed entry
 * says. At feature level 1 each replica expired its own segments. So one that missed a change of
 * settings lacks messages that the stream keeps, and one that was away has some that have expired.
 *
 * <p>A message has expired unless most replicas have kept it. The partition starts after those, and
 * a replica that starts later still copies the difference from the fullest. One that starts earlier
 * sets the difference aside, and only then does the leader commit the start. So a wrong guess loses
 * nothing. Every step can be repeated, and only the logs say how far it has got.
 */
public final class HoleFiller {
  private static final Logger LOG = LoggerFactory.getLogger(HoleFiller.class);
  private static final long PAUSE_NANOS = Nanos.seconds(1);
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(10);
  private static final long FAR_BEHIND_NANOS = Nanos.seconds(10);
  private static final long WEIGH_GAP_NANOS = Nanos.seconds(10);
  private static final long LEAST_WEIGHED_BYTES = 1 << 20;

  /** Asks for a {@link Range}, once any messages below the offset have been set aside. */
  private record Question(long partitionId, long setAsideBelow) {
    ByteBuffer encode() {
      var out = ByteBuffer.allocate(2 * Long.BYTES).putLong(partitionId);
      return (setAsideBelow > 0 ? out.putLong(setAsideBelow) : out).flip();
    }

    static Question decode(ByteBuffer in) {
      return new Question(in.getLong(), in.hasRemaining() ? in.getLong() : 0);
    }
  }

  /**
   * Where a node's log starts, and where its partition starts and ends as far as it knows. Only a
   * spare is told the log's size.
   */
  private record Range(
      int node, long logStartOffset, long startOffset, long endOffset, long sizeBytes) {}

  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final RetainedDataCopier copier;
  private final Set<Replica> underWay = new HashSet<>();
  private final Set<Replica> latelyWeighed = new HashSet<>();

  /** The leaders that are about to look for voters which are far behind. */
  private final Set<Replica> watched = new HashSet<>();

  /** The leaders whose hole is to become the start of their partition. */
  private final Set<Replica> settled = new HashSet<>();

  HoleFiller(
      Loop loop,
      LoopLinks links,
      Directory directory,
      LongFunction<@Nullable Replica> replicas,
      RetainedDataCopier copier) {
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.copier = copier;
    links
        .rpc()
        .respond(
            Service.LOG_RANGE,
            Question::decode,
            (from, question, reply) ->
                answer(from, replicas.apply(question.partitionId), question, reply));
  }

  public static boolean hasHole(Replica replica) {
    return replica.log().startOffset() > replica.state().unarchivedOffset()
        && isComparable(replica);
  }

  private static boolean isComparable(Replica replica) {
    return !replica.log().lacksRetainedData()
        && !replica.lacksHistory()
        && !replica.isDeleted()
        && !replica.isFenced();
  }

  /** A snapshot would pass the leader's hole on, and destroy what the follower has of it. */
  boolean maySendSnapshot(Replica leader) {
    return !hasHole(leader) || settled.contains(leader) || !directory.isComparingLogs();
  }

  /**
   * A snapshot takes a voter's log until it has copied the compacted data. Beside a spare, that
   * would leave the history on the leader alone. So this tells the spare to copy it first. Even if
   * nothing can commit meanwhile, only a spare that is gone for good is not waited for.
   */
  boolean mustFillASpareFirst(Replica leader, Progress voter) {
    Progress spare = voterWithoutHistory(leader);
    if (spare == null || spare.member() == voter.member()) {
      return false;
    }
    int node = nodeOf(spare.member());
    if (links.isUp(node) && underWay.add(leader)) {
      ask(node, new Question(leader.partitionId(), 0), _ -> endLater(leader));
    }
    return !leader.hasLostItsDisk(spare.member()) && !directory.isDead(node);
  }

  /** Compaction waits minutes for a voter that is behind. By then the spare may be down. */
  private void fillASpareEarly(Replica leader) {
    Assignment assignment = leader.assignment();
    long commitIndex = leader.log().commitIndex();
    if (assignment != null
        && assignment.policy().compacts()
        && voterWithoutHistory(leader) != null
        && watched.add(leader)) {
      loop.schedule(
          FAR_BEHIND_NANOS,
          () -> {
            watched.remove(leader);
            leader.raft().followers().stream()
                .filter(each -> each.isVoter() && each.durableIndex() < commitIndex)
                .forEach(each -> mustFillASpareFirst(leader, each));
          });
    }
  }

  private static @Nullable Progress voterWithoutHistory(Replica leader) {
    for (Progress follower : leader.raft().followers()) {
      Membership.Spare spare = leader.raft().membership().spare(follower.member());
      if (spare != null
          && spare.offset() > leader.state().unarchivedOffset()
          && follower.isVoter()
          && !follower.hasAllUpTo(spare.index())) {
        return follower;
      }
    }
    return null;
  }

  void review(Replica replica) {
    if (replica.lacksHistory()) {
      if (isToStay(replica)) {
        copyHistory(replica);
      } else {
        copyHistoryIfSmaller(replica);
      }
    } else if (hasHole(replica)) {
      survey(replica);
    } else if (!settled.isEmpty()) {
      settled.remove(replica);
    }
    if (!replica.raft().membership().spares().isEmpty() && replica.raft().isAccepting()) {
      fillASpareEarly(replica);
    }
  }

  private boolean isToStay(Replica spare) {
    Assignment assignment = spare.assignment();
    Membership members = spare.raft().membership();
    return assignment != null
        && (assignment.slots().contains(new ReplicaSlot(links.self(), spare.log().generation()))
            || (members.contains(spare.member()) && !members.isSpare(spare.member())));
  }

  /**
   * A spare does not compact, so beside a disk that stays slow it could fill its node. Once it has
   * outgrown the leader's whole log, it costs less to copy the history and compact.
   */
  private void copyHistoryIfSmaller(Replica spare) {
    Assignment assignment = spare.assignment();
    if (assignment == null
        || !assignment.policy().compacts()
        || spare.log().sizeBytes() < LEAST_WEIGHED_BYTES
        || !links.isUp(spare.leaderNode())
        || !latelyWeighed.add(spare)) {
      return;
    }
    loop.schedule(WEIGH_GAP_NANOS, () -> latelyWeighed.remove(spare));
    ask(
        spare.leaderNode(),
        new Question(spare.partitionId(), 0),
        range -> {
          if (range != null && !spare.isDeleted() && range.sizeBytes < spare.log().sizeBytes()) {
            copyHistory(spare);
          }
        });
  }

  /** The spare goes on voting meanwhile. */
  private void copyHistory(Replica spare) {
    int leader = spare.leaderNode();
    if (!links.isUp(leader) || !underWay.add(spare)) {
      return;
    }
    ask(
        leader,
        new Question(spare.partitionId(), 0),
        range -> {
          if (range == null
              || spare.isDeleted()
              || spare.isFenced()
              || !spare.lacksHistory()
              || range.logStartOffset >= spare.log().startOffset()) {
            endLater(spare);
            return;
          }
          copier.refill(
              spare,
              leader,
              range.logStartOffset,
              source -> {
                if (source >= 0 && !spare.isDeleted()) {
                  spare.onHistoryCopied();
                }
                endLater(spare);
              });
        });
  }

  private void ask(int peer, Question question, Consumer<@Nullable Range> done) {
    links
        .rpc()
        .call(
            peer,
            Service.LOG_RANGE,
            question.encode(),
            REPLY_WITHIN_NANOS,
            in -> decodeRange(peer, in),
            reply -> done.accept(reply == null ? null : reply.orElse(null)));
  }

  private void endLater(Replica replica) {
    loop.schedule(PAUSE_NANOS, () -> underWay.remove(replica));
  }

  private void survey(Replica replica) {
    if (replica.assignment() != null && underWay.add(replica)) {
      new Survey(replica).begin();
    }
  }

  private void answer(
      int from, @Nullable Replica replica, Question question, Consumer<ByteBuffer> reply) {
    if (replica != null && replica.lacksHistory() && from == replica.leaderNode()) {
      copyHistory(replica); // See mustFillASpareFirst. No survey asks a spare.
    }
    if (replica == null || replica.assignment() == null || !isComparable(replica)) {
      reply.accept(ByteBuffer.allocate(0));
      return;
    }
    boolean isForSpare = replica.assignment().hasSpareOn(from);
    var range = ByteBuffer.allocate(4 * Long.BYTES).putLong(replica.log().startOffset());
    range.putLong(replica.state().unarchivedOffset()).putLong(replica.state().endOffset());
    (isForSpare ? range.putLong(replica.log().sizeBytes()) : range).flip();
    setAside(replica, question.setAsideBelow, () -> reply.accept(range));
    if (replica.raft().isLeader() && !isForSpare) {
      survey(replica); // The caller has a hole, though this log may have none.
    }
  }

  private static void setAside(Replica replica, long belowOffset, Runnable done) {
    if (replica.startOffset() < belowOffset) {
      replica.log().setAsideBetween(replica.startOffset(), belowOffset, done);
    } else {
      done.run();
    }
  }

  /** One attempt. It ends if any replica fails to answer, and the next review begins another. */
  private final class Survey {
    private final Replica replica;
    private final long member;
    private final List<Integer> peers;
    private final List<Range> ranges = new ArrayList<>();

    Survey(Replica replica) {
      this.replica = replica;
      member = replica.member();
      peers =
          Arrays.stream(replica.nodes())
              .distinct()
              .filter(node -> node != links.self() && !directory.isDead(node))
              .filter(node -> !requireNonNull(replica.assignment()).hasSpareOn(node))
              .boxed()
              .toList();
    }

    void begin() {
      askInTurn(peers.iterator(), 0, this::compare);
    }

    private void askInTurn(Iterator<Integer> nodes, long setAsideBelow, Runnable then) {
      // After a recovery, which changes the member, the peers may have another history.
      if (!isComparable(replica) || replica.member() != member) {
        end();
      } else if (!nodes.hasNext()) {
        then.run();
      } else {
        int peer = nodes.next();
        if (!links.isUp(peer)) {
          end();
          return;
        }
        ask(
            peer,
            new Question(replica.partitionId(), setAsideBelow),
            range -> {
              if (range == null) {
                end();
              } else {
                ranges.add(range);
                askInTurn(nodes, setAsideBelow, then);
              }
            });
      }
    }

    private void compare() {
      long ownStart = replica.log().startOffset();
      ranges.add(
          new Range(
              links.self(),
              ownStart,
              replica.state().unarchivedOffset(),
              Long.MAX_VALUE,
              Long.MAX_VALUE));
      ranges.sort(Comparator.comparingLong(Range::logStartOffset));
      // Once the migration is over, the stream has kept the messages, and a tie cannot undo that.
      int middle = (ranges.size() - (directory.isComparingLogs() ? 0 : 1)) / 2;
      long expiredBelow = ranges.get(middle).logStartOffset;
      Range fullest =
          ranges.stream().filter(range -> range.endOffset >= ownStart).findFirst().orElseThrow();
      long start = Math.max(expiredBelow, fullest.logStartOffset);
      long committedStart = ranges.stream().mapToLong(Range::startOffset).max().orElseThrow();
      if (Math.max(start, committedStart) < ownStart) {
        LOG.info(
            "partition {} is copying older messages from node {}",
            replica.partitionId(),
            fullest.node);
        replica.log().allow(replica.state().cleanup());
        copier.refill(replica, fullest.node, start, _ -> end());
      } else if (mayDecide()
          && start > replica.state().startOffset()
          && replica.state().archive().endOffset() == 0
          && ranges.stream().noneMatch(this::mayYetReachThisLog)) {
        askInTurn(
            peers.iterator(), start, () -> setAside(replica, start, () -> commitStart(start)));
      } else {
        end();
      }
    }

    /** Outside a migration, a new leader's hole is only a trim that it has yet to apply. */
    private boolean mayDecide() {
      return directory.isComparingLogs()
          ? replica.raft().isLeader()
          : replica.raft().isEstablished();
    }

    /** Such a follower may turn out to be the fullest, once it knows what has been committed. */
    private boolean mayYetReachThisLog(Range range) {
      return range.endOffset < replica.log().startOffset()
          && replica.raft().followers().stream()
              .filter(each -> nodeOf(each.member()) == range.node)
              .filter(each -> !replica.hasLostItsDisk(each.member()))
              .anyMatch(each -> each.nextIndex() > replica.log().baseIndex());
    }

    /** The first commit of a term may have to wait for a follower that needs a snapshot. */
    private void commitStart(long offset) {
      settled.add(replica);
      if (replica.member() == member
          && replica.raft().isAccepting()
          && replica.raft().isEstablished()
          && !replica.raft().isStalled()) {
        var trim = new CleanupCommand.Trim(offset);
        replica.raft().propose(Entry.Kind.COMMAND, 0, 0, trim.encode());
      }
      end();
    }

    private void end() {
      endLater(replica);
    }
  }

  private static Optional<Range> decodeRange(int node, ByteBuffer in) {
    return in.hasRemaining()
        ? Optional.of(
            new Range(
                node,
                RaftCodec.natural(in),
                RaftCodec.natural(in),
                RaftCodec.natural(in),
                in.hasRemaining() ? RaftCodec.natural(in) : Long.MAX_VALUE))
        : Optional.empty();
  }
}
