package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;
import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.LogRange.Question;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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

  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final RetainedDataCopier copier;
  private final Set<Replica> underWay = new HashSet<>();

  /** The leaders whose hole is to become the start of their partition. */
  private final Set<Replica> settled = new HashSet<>();

  HoleFiller(Loop loop, LoopLinks links, Directory directory, RetainedDataCopier copier) {
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.copier = copier;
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

  void review(Replica replica) {
    if (hasHole(replica)) {
      survey(replica);
    } else if (!settled.isEmpty()) {
      settled.remove(replica);
    }
  }

  private void endLater(Replica replica) {
    loop.schedule(PAUSE_NANOS, () -> underWay.remove(replica));
  }

  private void survey(Replica replica) {
    if (replica.assignment() != null && underWay.add(replica)) {
      new Survey(replica).begin();
    }
  }

  void answer(int from, @Nullable Replica replica, Question question, Consumer<ByteBuffer> reply) {
    if (replica == null || replica.assignment() == null || !isComparable(replica)) {
      reply.accept(ByteBuffer.allocate(0));
      return;
    }
    boolean isForSpare = replica.assignment().hasSpareOn(from);
    ByteBuffer range = LogRange.encode(replica, isForSpare);
    setAside(replica, question.setAsideBelow(), () -> reply.accept(range));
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
    private final List<LogRange> ranges = new ArrayList<>();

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
        LogRange.ask(
            links,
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
          new LogRange(
              links.self(),
              ownStart,
              replica.state().unarchivedOffset(),
              Long.MAX_VALUE,
              Long.MAX_VALUE));
      ranges.sort(Comparator.comparingLong(LogRange::logStartOffset));
      // Once the migration is over, the stream has kept the messages, and a tie cannot undo that.
      int middle = (ranges.size() - (directory.isComparingLogs() ? 0 : 1)) / 2;
      long expiredBelow = ranges.get(middle).logStartOffset();
      LogRange fullest =
          ranges.stream().filter(range -> range.endOffset() >= ownStart).findFirst().orElseThrow();
      long start = Math.max(expiredBelow, fullest.logStartOffset());
      long committedStart = ranges.stream().mapToLong(LogRange::startOffset).max().orElseThrow();
      if (Math.max(start, committedStart) < ownStart) {
        LOG.info(
            "partition {} is copying older messages from node {}",
            replica.partitionId(),
            fullest.node());
        replica.log().allow(replica.state().cleanup());
        copier.refill(replica, fullest.node(), start, fullest.diskBytes(), _ -> end());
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
    private boolean mayYetReachThisLog(LogRange range) {
      return range.endOffset() < replica.log().startOffset()
          && replica.raft().followers().stream()
              .filter(each -> nodeOf(each.member()) == range.node())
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
}
