package dev.keelson.partition.replication;

import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.OffHeap;
import dev.keelson.loop.Stage;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.replica.QuorumHealth;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends entries to one other node, for all the partitions that one shard leads and that node
 * follows, as far as the link's credit allows. Followers that keep up go first. Those that have
 * fallen behind then take turns, limited by a {@link CatchUpFlow}, unless a commit is waiting.
 */
final class Replicator {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final int MAX_READS = 2;

  /** A volume counts operations, so a read is no smaller than this, however narrow the link. */
  private static final int LEAST_READ_BYTES = 192 << 10;

  /**
   * A follower that is behind keeps its turn for this much. A partition that has caught up is safe
   * again, and its new entries no longer have to be read from the disk, so few go at a time.
   */
  private static final int TURN_BYTES = 4 << 20;

  /**
   * A read that a commit waits for is sent even if the credit has run out meanwhile, up to this.
   */
  private static final long MAX_OVERDRAFT_BYTES = 4 << 20;

  /** Credit may come in another shard's frame, so a shard that waits for it must look. */
  private static final long LOOK_FOR_CREDIT_NANOS = Nanos.millis(1);

  private static final long LONGEST_HICCUP_NANOS = Nanos.millis(250);

  private static final long WAIT_FOR_REPAIR_NANOS = Nanos.millis(200);

  /** One follower of one partition, and where it stands in this replicator's queues. */
  final class FollowerCursor {
    private final Replica replica;
    private final Progress follower;
    private Queue queue = Queue.NONE;
    private boolean fromDisk;

    /** How much the log has grown since the last tick, while the follower was catching up. */
    private int grownBytes;

    private int lastEntryBytes;
    private long turnBytes;

    /** What has been read from the disk, and not yet sent. */
    private List<Entry> readAhead = List.of();

    /** Whether it has had to catch up since it last had nothing to be sent. */
    private boolean wasBehind;

    /** Set while a read is under way, and for a while after a read that found damage. */
    private long busyUntilNanos;

    private FollowerCursor(Replica replica, Progress follower) {
      this.replica = replica;
      this.follower = follower;
    }

    void onEntries(int bytes) {
      if (queue == Queue.NONE) {
        wasBehind = isBehind();
        queue = Queue.LIVE;
        live.addLast(this);
        drain.ask();
      } else if (queue == Queue.CATCH_UP) {
        grownBytes += bytes;
        lastEntryBytes = bytes;
      }
    }

    private List<Entry> cached(int maxBytes) {
      return replica.cached(follower.nextIndex(), replica.raft().sendableIndex(), maxBytes, copies);
    }

    private List<Entry> takeReadAhead(int maxBytes) {
      if (readAhead.isEmpty() || readAhead.getFirst().index() != follower.nextIndex()) {
        return List.of();
      }
      int count = 1;
      for (long bytes = readAhead.getFirst().payload().remaining();
          count < readAhead.size();
          count++) {
        bytes += readAhead.get(count).payload().remaining();
        if (bytes > maxBytes) {
          break;
        }
      }
      List<Entry> taken = readAhead.subList(0, count);
      readAhead =
          count == readAhead.size() ? List.of() : readAhead.subList(count, readAhead.size());
      return taken;
    }

    private void send(List<Entry> entries) {
      if (entries.isEmpty()) {
        throw new AssertionError("broken invariant: uncommitted entries are in memory");
      }
      replica.raft().send(follower, entries);
      copies.free();
    }

    /**
     * Under load the other follower is often a commit ahead, and pacing this one would only set it
     * further back. So it counts as keeping up while its disk is fit and its entries are in memory.
     */
    private boolean keepsUp() {
      return !isBehind()
          || (!wasBehind
              && follower.isStreaming()
              && !needsSnapshot()
              && peerFitness == Fitness.FIT
              && replica.log().isCached(follower.nextIndex()));
    }

    private boolean hasEntriesToSend() {
      return follower.awaitsSnapshot()
          || (follower.isStreaming() && follower.nextIndex() <= replica.raft().sendableIndex());
    }

    /** A full follower can learn in no other way that the bucket has what fills its disk. */
    private boolean needsSnapshot() {
      return follower.awaitsSnapshot()
          || follower.nextIndex() <= replica.log().baseIndex()
          || (fullDisk != null && follower.nextIndex() <= replica.skippableIndex());
    }

    /** Whether the partition has committed without this follower. */
    private boolean isBehind() {
      return follower.nextIndex() <= replica.log().commitIndex();
    }

    /** Whether a commit is waiting for this follower, or for the vote that it is to get. */
    private boolean isUrgent() {
      return replica.raft().isStalled()
          && (follower.isVoter() || replica.raft().membership().isSpare(follower.member()))
          && !isOutrunByOthers();
    }

    /**
     * A follower that is far behind cannot end a short stall, and a flood to it would hold up the
     * follower that can. That would be the next stall: see journal/capped-machines.md.
     */
    private boolean isOutrunByOthers() {
      return replica.raft().stalledNanos() < LONGEST_HICCUP_NANOS
          && isBehind()
          && (peerFitness == Fitness.SLOW || !replica.log().isCached(follower.nextIndex()))
          && quorum.mayCommitSoon(replica);
    }
  }

  private enum Queue {
    NONE,

    LIVE,
    CATCH_UP
  }

  private final Loop loop;
  private final LoopLinks links;
  private final BiPredicate<Replica, Progress> maySendSnapshot;

  private final Consumer<NodeEvent> events;
  private final int peer;
  private final QuorumHealth quorum;
  private final CoalescedTask drain;
  private final CoalescedTask lookForCredit;
  private final CatchUpFlow flow;
  private final int shards;
  private final ArrayDeque<FollowerCursor> live = new ArrayDeque<>();
  private final ArrayDeque<FollowerCursor> behind = new ArrayDeque<>();

  /** Those that were last read for. No others keep what was read ahead, which bounds its memory. */
  private final ArrayDeque<FollowerCursor> lastRead = new ArrayDeque<>();

  /** For the entries that are being sent. All shards may be sending a very long one at once. */
  private final OffHeap copies = OffHeap.forOneThread();

  private int reads;
  private @Nullable Fitness peerFitness;

  /** The peer's last report, if that says that its disk is full. */
  private @Nullable DiskReport fullDisk;

  /** The credit that this drain leaves to the other shards. */
  private long othersCreditBytes;

  /**
   * A partition becomes stalled only at a tick, so most cycles need not look at those that are
   * behind.
   */
  private boolean tickPassed;

  private boolean mayHaveUrgent;

  // One entry at a time is timed, and one for each tick at most.
  private @Nullable Progress timed;
  private long timedIndex;
  private long timedSinceNanos;
  private boolean mayTime;

  Replicator(
      Loop loop,
      LoopLinks links,
      BiPredicate<Replica, Progress> maySendSnapshot,
      Consumer<NodeEvent> events,
      int peer) {
    this.loop = loop;
    this.links = links;
    this.maySendSnapshot = maySendSnapshot;

    this.events = events;
    this.peer = peer;
    quorum = new QuorumHealth(links);
    shards = loop.loops().shards().size();
    drain = new CoalescedTask(loop, 0, this::drain);
    lookForCredit = new CoalescedTask(loop, LOOK_FOR_CREDIT_NANOS, drain::ask);
    flow = new CatchUpFlow(loop, links, peer, drain::ask);
  }

  FollowerCursor newCursor(Replica replica, Progress follower) {
    return new FollowerCursor(replica, follower);
  }

  void onHeardFrom() {
    if (timed != null && timed.durableIndex() >= timedIndex) {
      loop.waitedSince(timedSinceNanos, Stage.FOLLOWER);
      timed = null;
    }
    drainIfBacklogged();
  }

  private void startTiming(Progress follower) {
    mayTime = false;
    timed = follower;
    timedIndex = follower.nextIndex() - 1;
    timedSinceNanos = loop.nanos();
  }

  private void drainIfBacklogged() {
    if (!live.isEmpty() || !behind.isEmpty()) {
      drain.ask();
    }
  }

  void tick() {
    long grownBytes = 0;
    int largestEntryBytes = 0;
    for (FollowerCursor cursor : behind) {
      grownBytes += cursor.grownBytes;
      largestEntryBytes =
          Math.max(largestEntryBytes, cursor.grownBytes == 0 ? 0 : cursor.lastEntryBytes);
      cursor.grownBytes = 0;
    }
    flow.tick(grownBytes, largestEntryBytes);
    tickPassed = true;
    mayTime = timed == null || !timed.isStreaming();
    drainIfBacklogged();
  }

  private long creditBytes() {
    return links.rpc().creditBytes(peer) - othersCreditBytes;
  }

  private void drain() {
    DiskReport disk = links.diskOf(peer);
    peerFitness = disk == null ? null : disk.fitness();
    fullDisk = disk != null && disk.isFull() ? disk : null;
    long creditBytes = Math.max(0, links.rpc().creditBytes(peer));
    othersCreditBytes = creditBytes - Math.ceilDiv(creditBytes, shards);
    // Live entries could take all the credit for ever, so a waiting commit gets one turn first.
    int turns = tickPassed || (mayHaveUrgent && creditBytes() > 0) ? behind.size() : 0;
    mayHaveUrgent &= turns == 0;
    for (; turns > 0; turns--) {
      FollowerCursor cursor = behind.removeFirst();
      if (cursor.isUrgent() && cursor.hasEntriesToSend()) {
        catchUp(cursor);
      }
      requeue(cursor);
    }
    sendLive();
    tickPassed = false;
    for (int idle = 0;
        idle < behind.size() && creditBytes() > 0 && (mayHaveUrgent || isCatchUpAllowed()); ) {
      FollowerCursor cursor = behind.removeFirst();
      long turnBytes = cursor.turnBytes;
      idle = !cursor.hasEntriesToSend() || catchUp(cursor) ? 0 : idle + 1;
      requeue(cursor);
      if (cursor.turnBytes > turnBytes) {
        keepTurn(cursor);
      }
    }
    othersCreditBytes = 0;
    flow.askForAck();
    if (!live.isEmpty() || (mayHaveUrgent && !behind.isEmpty())) {
      lookForCredit.ask();
    }
  }

  private void keepTurn(FollowerCursor cursor) {
    if (cursor.turnBytes < TURN_BYTES && behind.removeLastOccurrence(cursor)) {
      behind.addFirst(cursor);
    } else {
      cursor.turnBytes = 0;
    }
  }

  private boolean isCatchUpAllowed() {
    return flow.admits(reads);
  }

  /**
   * The partition that uses up the credit goes to the back, or a busy one would always be first.
   */
  private void sendLive() {
    FollowerCursor cutShort = null;

    // With no credit nothing can be sent, and the tick is soon enough to see who has fallen behind.
    for (int turns = live.size(); turns > 0 && (tickPassed || creditBytes() > 0); turns--) {
      FollowerCursor cursor = live.removeFirst();
      boolean sent = false;
      while (cursor.hasEntriesToSend() && cursor.keepsUp() && mayBeSent(cursor)) {
        cursor.send(cursor.cached(chunkBytes()));
        sent = true;
      }
      if (sent && mayTime) {
        startTiming(cursor.follower);
      }
      if (sent && cursor.hasEntriesToSend() && cutShort == null) {
        cutShort = cursor;
      } else {
        requeue(cursor);
      }
    }
    if (cutShort != null) {
      requeue(cutShort);
    }
  }

  private void requeue(FollowerCursor cursor) {
    if (!cursor.hasEntriesToSend()) {
      cursor.queue = Queue.NONE;
      if (cursor.fromDisk) {
        cursor.fromDisk = false;
        cursor.readAhead = List.of();
        lastRead.remove(cursor);
        events.accept(
            new NodeEvent(NodeEvent.Kind.CATCH_UP_ENDED, cursor.replica.partitionId(), peer));
      }
    } else if (!cursor.keepsUp()) {
      cursor.wasBehind = true;
      cursor.queue = Queue.CATCH_UP;
      mayHaveUrgent |= cursor.isUrgent() && peerHasRoomFor(cursor);
      behind.addLast(cursor);
    } else {
      cursor.queue = Queue.LIVE;
      live.addLast(cursor);
    }
  }

  private boolean mayBeSent(FollowerCursor cursor) {
    return creditBytes() > 0 && peerHasRoomFor(cursor);
  }

  /**
   * A full disk takes what may free space: entries with no messages, and a snapshot. It takes
   * messages only if a commit waits for them, and only if all that it lacks will fit. There is more
   * room for the last messages that a partition took before it began to refuse them, since not even
   * a deletion can be committed before they are.
   */
  private boolean peerHasRoomFor(FollowerCursor cursor) {
    Replica replica = cursor.replica;
    if (fullDisk == null) {
      return true;
    } else if (QuorumHealth.usesReserve(replica)) {
      return cursor.isUrgent();
    }
    long next = cursor.follower.nextIndex();
    long roomBytes = 0;
    if (cursor.isUrgent()) {
      boolean areLast = !cursor.isBehind() && quorum.isOutOfSpace(replica, 0);
      roomBytes = areLast ? fullDisk.bytesForLastMessages() : fullDisk.bytesForMessages();
    }
    return cursor.needsSnapshot() || replica.log().messagesFit(next, roomBytes);
  }

  /** Returns whether anything was done. */
  private boolean catchUp(FollowerCursor cursor) {
    Replica replica = cursor.replica;
    if (!mayBeSent(cursor)
        || loop.nanos() < cursor.busyUntilNanos
        || !(cursor.isUrgent() || isCatchUpAllowed())) {
      return false;
    }
    if (cursor.needsSnapshot()) {
      if (!maySendSnapshot.test(replica, cursor.follower)) {
        return false;
      }
      flow.sent(replica.raft().sendSnapshot(cursor.follower));
      return true;
    }
    List<Entry> entries = cursor.takeReadAhead(pacedChunkBytes(cursor));
    if (entries.isEmpty()) {
      entries = cursor.cached(pacedChunkBytes(cursor));
    }
    if (!entries.isEmpty()) {
      sendPaced(cursor, entries);
      return true;
    }
    return reads < (cursor.isUrgent() ? 2 * MAX_READS : MAX_READS) && read(cursor);
  }

  private boolean read(FollowerCursor cursor) {
    if (!cursor.fromDisk) {
      cursor.fromDisk = true;
      events.accept(
          new NodeEvent(NodeEvent.Kind.CATCH_UP_BEGAN, cursor.replica.partitionId(), peer));
    }
    long index = cursor.follower.nextIndex();
    long beganNanos = loop.nanos();
    int sendBytes = pacedChunkBytes(cursor);
    reads++;
    cursor.busyUntilNanos = Long.MAX_VALUE;
    cursor
        .replica
        .log()
        .readFromIndex(
            index,
            cursor.isUrgent() ? sendBytes : Math.max(LEAST_READ_BYTES, sendBytes),
            cursor.isUrgent() ? Priority.URGENT : Priority.CATCH_UP,
            read -> onRead(cursor, index, sendBytes, beganNanos, read));
    return true;
  }

  private void onRead(
      FollowerCursor cursor, long index, int sendBytes, long beganNanos, Read read) {
    reads--;
    cursor.busyUntilNanos = 0;
    if (!(read instanceof Read.Entries found)) {
      cursor.busyUntilNanos = loop.nanos() + WAIT_FOR_REPAIR_NANOS;
    } else if (cursor.hasEntriesToSend()
        && cursor.follower.nextIndex() == index
        && !cursor.needsSnapshot()
        && (mayBeSent(cursor) || (cursor.isUrgent() && creditBytes() > -MAX_OVERDRAFT_BYTES))) {
      keepReadAhead(cursor, found.entries());
      List<Entry> entries = cursor.takeReadAhead(sendBytes);
      flow.wasRead(RaftCodec.encodedBytes(entries), loop.nanos() - beganNanos);
      sendPaced(cursor, entries);
      keepTurn(cursor);
    }
    drain.ask();
  }

  private void keepReadAhead(FollowerCursor cursor, List<Entry> entries) {
    cursor.readAhead = entries;
    lastRead.remove(cursor);
    lastRead.addLast(cursor);
    if (lastRead.size() > MAX_READS + 1) {
      lastRead.removeFirst().readAhead = List.of();
    }
  }

  private int chunkBytes() {
    return Math.clamp(creditBytes(), 1, CHUNK_BYTES);
  }

  private int pacedChunkBytes(FollowerCursor cursor) {
    return cursor.isUrgent() ? chunkBytes() : Math.clamp(creditBytes(), 1, flow.chunkBytes());
  }

  private void sendPaced(FollowerCursor cursor, List<Entry> entries) {
    int bytes = RaftCodec.encodedBytes(entries);
    flow.sent(bytes);
    cursor.turnBytes += bytes;
    cursor.send(entries);
  }
}
