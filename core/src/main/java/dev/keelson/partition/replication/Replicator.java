package dev.keelson.partition.replication;

import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends entries to one other node, for all the partitions that this node leads and the other
 * follows, as far as the link's credit allows. Entries that have yet to commit go first. Partitions
 * that have committed without the follower then take turns, limited by a {@link CatchUpThrottle}
 * and a {@link CatchUpWindow}, unless a commit is waiting.
 */
final class Replicator {
  static final int CHUNK_BYTES = 128 << 10;
  private static final int MAX_READS = 2;
  private static final long WAIT_FOR_REPAIR_NANOS = Nanos.millis(200);

  /** One follower of one partition, and where it stands in this replicator's queues. */
  static final class FollowerCursor {
    private final Replica replica;
    private final Progress follower;
    private Queue queue = Queue.NONE;
    private boolean fromDisk;

    /** How much the log has grown since the last tick, while the follower was catching up. */
    private int grownBytes;

    private int lastEntryBytes;
    private boolean cameBehind;

    /** Set while a read is under way, and for a while after a read that found damage. */
    private long busyUntilNanos;

    FollowerCursor(Replica replica, Progress follower) {
      this.replica = replica;
      this.follower = follower;
    }

    /**
     * Returns true if the cursor was in no queue, and must now be given to its {@link LiveSender}.
     */
    boolean onEntries(int bytes) {
      boolean wasResting = queue == Queue.NONE;
      if (wasResting) {
        queue = Queue.IN_LANE;
        cameBehind = isBehind();
      } else if (queue == Queue.CATCH_UP) {
        grownBytes += bytes;
        lastEntryBytes = bytes;
      }
      return wasResting;
    }

    /** Leaves the {@link LiveSender}, unless there is more to send. */
    boolean tryRest() {
      boolean rests = !hasEntriesToSend();
      if (rests) {
        queue = Queue.NONE;
      }
      return rests;
    }

    List<Entry> cached(int maxBytes) {
      return replica.cached(follower.nextIndex(), replica.log().lastIndex(), maxBytes);
    }

    void send(List<Entry> entries) {
      if (entries.isEmpty()) {
        throw new AssertionError("broken invariant: uncommitted entries are in memory");
      }
      replica.raft().send(follower, entries);
    }

    /** Whether it was behind when it joined its lane's queue, as it is after a restart or a cut. */
    boolean cameBehind() {
      return cameBehind;
    }

    boolean isNextInMemory() {
      return replica.log().cached(follower.nextIndex()) != null;
    }

    Progress follower() {
      return follower;
    }

    boolean hasEntriesToSend() {
      return follower.isStreaming() && follower.nextIndex() <= replica.log().lastIndex();
    }

    /** Whether the partition has committed without this follower. */
    boolean isBehind() {
      return follower.nextIndex() <= replica.log().commitIndex();
    }

    /** Whether a commit is waiting for this follower. */
    private boolean isUrgent() {
      return follower.isVoter() && replica.raft().isStalled();
    }
  }

  private enum Queue {
    NONE,
    IN_LANE,
    LIVE,
    CATCH_UP
  }

  private final Loop loop;
  private final Store store;
  private final Links links;
  private final CatchUpAcks acks;
  private final Consumer<NodeEvent> events;
  private final int peer;
  private final CatchUpThrottle throttle;
  private final CoalescedTask drain;
  private boolean heardFrom;
  private final CatchUpWindow window = new CatchUpWindow();
  private final ArrayDeque<FollowerCursor> live = new ArrayDeque<>();
  private final ArrayDeque<FollowerCursor> behind = new ArrayDeque<>();
  private long bytesSinceAckAsked;
  private int reads;
  private boolean peerIsFull;

  /**
   * A partition becomes stalled only at a tick, so most cycles need not look at those that are
   * behind.
   */
  private boolean tickPassed;

  private boolean mayHaveUrgent;

  Replicator(
      Loop loop, Store store, Links links, CatchUpAcks acks, Consumer<NodeEvent> events, int peer) {
    this.loop = loop;
    this.store = store;
    this.links = links;
    this.acks = acks;
    this.events = events;
    this.peer = peer;
    throttle = new CatchUpThrottle(loop);
    drain = new CoalescedTask(loop, 0, this::drain);
  }

  /** Takes over a follower that its {@link LiveSender} could not send everything. */
  void add(FollowerCursor cursor) {
    cursor.queue = Queue.LIVE;
    live.addLast(cursor);
    drain.ask();
  }

  /** A message has come from the peer, and with it fresh credit. Called in the link's lane. */
  void onHeardFrom() {
    if (hasBacklog() && !heardFrom) {
      heardFrom = true;
      drainSerially();
    }
  }

  private void drainSerially() {
    Lane.serially(
        () -> {
          heardFrom = false;
          drain.ask();
        });
  }

  boolean hasUrgentCatchUp() {
    return mayHaveUrgent && !behind.isEmpty();
  }

  private boolean hasBacklog() {
    return !live.isEmpty() || !behind.isEmpty();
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
    throttle.fellBehindBy(grownBytes, largestEntryBytes);
    window.fellBehindBy(grownBytes);
    tickPassed = true;
    DiskReport disk = links.diskOf(peer);
    peerIsFull = disk != null && disk.fitness() == DiskReport.Fitness.FULL;
    if (disk != null && !behind.isEmpty()) {
      long pendingNanos = Math.max(disk.pendingNanos(), store.oldestPendingWriteNanos());
      throttle.adjust(pendingNanos, links.health().peersNanos());
    }
    window.tick(!behind.isEmpty());
    if (hasBacklog()) {
      drain.ask();
    }
  }

  private void drain() {
    // Live entries could take all the credit for ever, so a waiting commit gets one turn first.
    int turns =
        tickPassed || (mayHaveUrgent && links.rpc().creditBytes(peer) > 0) ? behind.size() : 0;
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
        idle < behind.size()
            && links.rpc().creditBytes(peer) > 0
            && (mayHaveUrgent || isCatchUpAllowed()); ) {
      FollowerCursor cursor = behind.removeFirst();
      idle = !cursor.hasEntriesToSend() || catchUp(cursor) ? 0 : idle + 1;
      requeue(cursor);
    }
    if (bytesSinceAckAsked > 0) {
      askForAck();
    }
  }

  private boolean isCatchUpAllowed() {
    return throttle.allows() && window.admits(reads);
  }

  private void askForAck() {
    long bytes = bytesSinceAckAsked;
    bytesSinceAckAsked = 0;
    acks.ask(
        peer,
        leaders -> {
          window.arrived(bytes);
          throttle.shareAmong(leaders);
          drain.ask();
        });
  }

  /**
   * The partition that uses up the credit goes to the back, or a busy one would always be first.
   */
  private void sendLive() {
    FollowerCursor cutShort = null;

    // With no credit nothing can be sent, and the tick is soon enough to see who has fallen behind.
    for (int turns = live.size();
        turns > 0 && (tickPassed || links.rpc().creditBytes(peer) > 0);
        turns--) {
      FollowerCursor cursor = live.removeFirst();
      boolean sent = false;
      while (cursor.hasEntriesToSend() && !cursor.isBehind() && mayBeSent(cursor)) {
        cursor.send(cursor.cached(chunkBytes()));
        sent = true;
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
        events.accept(
            new NodeEvent(NodeEvent.Kind.CATCH_UP_ENDED, cursor.replica.partitionId(), peer));
      }
    } else if (cursor.isBehind()) {
      cursor.queue = Queue.CATCH_UP;
      mayHaveUrgent |= cursor.isUrgent();
      behind.addLast(cursor);
    } else {
      cursor.queue = Queue.LIVE;
      live.addLast(cursor);
    }
  }

  /** A full disk keeps some space in reserve, for what cannot commit without it. */
  private boolean mayBeSent(FollowerCursor cursor) {
    return links.rpc().creditBytes(peer) > 0 && (!peerIsFull || cursor.isUrgent());
  }

  /** Returns whether anything was done. */
  private boolean catchUp(FollowerCursor cursor) {
    Replica replica = cursor.replica;
    if (!mayBeSent(cursor)
        || loop.nanos() < cursor.busyUntilNanos
        || !(cursor.isUrgent() || isCatchUpAllowed())) {
      return false;
    }
    if (cursor.follower.nextIndex() <= replica.log().baseIndex()) {
      replica.raft().resynchronize(cursor.follower);
      return true;
    }
    List<Entry> entries = cursor.cached(pacedChunkBytes(cursor));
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
    reads++;
    cursor.busyUntilNanos = Long.MAX_VALUE;
    cursor
        .replica
        .log()
        .readFromIndex(
            index,
            pacedChunkBytes(cursor),
            cursor.isUrgent() ? Priority.URGENT : Priority.BACKGROUND,
            read -> onRead(cursor, index, read));
    return true;
  }

  private void onRead(FollowerCursor cursor, long index, Read read) {
    reads--;
    cursor.busyUntilNanos = 0;
    if (!(read instanceof Read.Entries found)) {
      cursor.busyUntilNanos = loop.nanos() + WAIT_FOR_REPAIR_NANOS;
    } else if (cursor.hasEntriesToSend()
        && cursor.follower.nextIndex() == index
        && index > cursor.replica.log().baseIndex()
        && (mayBeSent(cursor) || cursor.isUrgent())) {
      sendPaced(cursor, found.entries());
    }
    drain.ask();
  }

  private int chunkBytes() {
    return Math.clamp(links.rpc().creditBytes(peer), 1, CHUNK_BYTES);
  }

  private int pacedChunkBytes(FollowerCursor cursor) {
    return cursor.isUrgent() ? chunkBytes() : Math.min(chunkBytes(), window.chunkBytes());
  }

  private void sendPaced(FollowerCursor cursor, List<Entry> entries) {
    int bytes = RaftCodec.encodedBytes(entries);
    throttle.spend(bytes);
    window.sent(bytes);
    bytesSinceAckAsked += bytes;
    cursor.send(entries);
  }
}
