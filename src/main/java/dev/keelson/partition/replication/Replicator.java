package dev.keelson.partition.replication;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.PartitionEvent;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.FollowerCursor.Lane;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Sends entries to one other node, for all the partitions that this one leads and that one follows,
 * as far as its credit allows. Entries that have yet to commit go first. Partitions that have gone
 * on without the follower then take turns, at a {@link CatchUpThrottle} and within a {@link
 * CatchUpWindow}, unless a commit is waiting.
 */
public final class Replicator {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final int MAX_READS = 2;
  private static final long WAIT_FOR_REPAIR_NANOS = Nanos.millis(200);

  private final ReplicaHost node;
  private final int peer;
  private final CatchUpThrottle pace;
  private final CatchUpWindow window = new CatchUpWindow();
  private final ArrayDeque<FollowerCursor> live = new ArrayDeque<>();
  private final ArrayDeque<FollowerCursor> behind = new ArrayDeque<>();
  private long bytesSinceReceiptAsked;
  private int reads;
  private boolean peerIsFull;

  public Replicator(ReplicaHost node, int peer) {
    this.node = node;
    this.peer = peer;
    pace = new CatchUpThrottle(node.loop);
  }

  /** The partition's log has grown by {@code bytes}, or the follower has begun to partition. */
  public void add(FollowerCursor feed, int bytes) {
    switch (feed.lane) {
      case NONE -> {
        feed.lane = Lane.LIVE;
        live.addLast(feed);
        node.links.rpc().flushSoon();
      }
      case LIVE -> {}
      case CATCH_UP -> {
        pace.fellBehindBy(bytes);
        window.fellBehindBy(bytes);
      }
    }
  }

  public boolean hasBacklog() {
    return !live.isEmpty() || !behind.isEmpty();
  }

  public void tick() {
    DiskReport disk = node.links.diskOf(peer);
    peerIsFull = disk != null && disk.fitness() == DiskReport.Fitness.FULL;
    if (disk != null && !behind.isEmpty()) {
      long pendingNanos = Math.max(disk.pendingNanos(), node.store.oldestPendingWriteNanos());
      pace.adjust(pendingNanos, node.links.health().peersNanos());
    }
    window.tick(!behind.isEmpty());
    if (hasBacklog()) {
      node.links.rpc().flushSoon();
    }
  }

  public void drain() {
    // Live entries could take all the credit for ever, so a waiting commit gets one turn first.
    for (int turns = behind.size(); turns > 0; turns--) {
      FollowerCursor feed = behind.removeFirst();
      if (feed.isUrgent() && feed.hasEntriesToSend()) {
        catchUp(feed);
      }
      requeue(feed);
    }
    sendLive();
    for (int idle = 0; idle < behind.size() && node.links.rpc().creditBytes(peer) > 0; ) {
      FollowerCursor feed = behind.removeFirst();
      idle = !feed.hasEntriesToSend() || catchUp(feed) ? 0 : idle + 1;
      requeue(feed);
    }
    if (bytesSinceReceiptAsked > 0) {
      askForReceipt();
    }
  }

  private void askForReceipt() {
    long bytes = bytesSinceReceiptAsked;
    bytesSinceReceiptAsked = 0;
    node.receipts.ask(
        peer,
        leaders -> {
          window.arrived(bytes);
          pace.shareAmong(leaders);
          node.links.rpc().flushSoon();
        });
  }

  /**
   * The partition that uses up the credit goes to the back, or a busy one would always be first.
   */
  private void sendLive() {
    FollowerCursor cutShort = null;
    for (int turns = live.size(); turns > 0; turns--) {
      FollowerCursor feed = live.removeFirst();
      boolean sent = false;
      while (feed.hasEntriesToSend() && !feed.isBehind() && mayBeSent(feed)) {
        send(feed, cached(feed, chunkBytes()));
        sent = true;
      }
      if (sent && feed.hasEntriesToSend() && cutShort == null) {
        cutShort = feed;
      } else {
        requeue(feed);
      }
    }
    if (cutShort != null) {
      requeue(cutShort);
    }
  }

  private void requeue(FollowerCursor feed) {
    if (!feed.hasEntriesToSend()) {
      feed.lane = Lane.NONE;
      if (feed.fromDisk) {
        feed.fromDisk = false;
        node.emit(PartitionEvent.Kind.CATCH_UP_ENDED, feed.replica.partitionId, peer);
      }
    } else if (feed.isBehind()) {
      feed.lane = Lane.CATCH_UP;
      behind.addLast(feed);
    } else {
      feed.lane = Lane.LIVE;
      live.addLast(feed);
    }
  }

  /** A full disk keeps some space in reserve, for what cannot commit without it. */
  private boolean mayBeSent(FollowerCursor feed) {
    return node.links.rpc().creditBytes(peer) > 0 && (!peerIsFull || feed.isUrgent());
  }

  /** Returns whether anything was done. */
  private boolean catchUp(FollowerCursor feed) {
    Replica replica = feed.replica;
    if (!mayBeSent(feed)
        || node.loop.nanos() < feed.busyUntilNanos
        || !(feed.isUrgent() || (pace.allows() && window.admits(reads)))) {
      return false;
    }
    if (feed.follower.nextIndex() <= replica.log.baseIndex()) {
      replica.raft.resynchronize(feed.follower);
      return true;
    }
    List<Entry> entries = cached(feed, pacedChunkBytes(feed));
    if (!entries.isEmpty()) {
      sendPaced(feed, entries);
      return true;
    }
    return reads < (feed.isUrgent() ? 2 * MAX_READS : MAX_READS) && read(feed);
  }

  private boolean read(FollowerCursor feed) {
    if (!feed.fromDisk) {
      feed.fromDisk = true;
      node.emit(PartitionEvent.Kind.CATCH_UP_BEGAN, feed.replica.partitionId, peer);
    }
    long index = feed.follower.nextIndex();
    reads++;
    feed.busyUntilNanos = Long.MAX_VALUE;
    feed.replica.log.readFromIndex(
        index,
        pacedChunkBytes(feed),
        feed.isUrgent() ? Priority.URGENT : Priority.BACKGROUND,
        read -> onRead(feed, index, read));
    return true;
  }

  private void onRead(FollowerCursor feed, long index, Read read) {
    reads--;
    feed.busyUntilNanos = 0;
    if (!(read instanceof Read.Entries found)) {
      feed.busyUntilNanos = node.loop.nanos() + WAIT_FOR_REPAIR_NANOS;
    } else if (feed.hasEntriesToSend()
        && feed.follower.nextIndex() == index
        && index > feed.replica.log.baseIndex()
        && (mayBeSent(feed) || feed.isUrgent())) {
      sendPaced(feed, found.entries());
    }
    node.links.rpc().flushSoon();
  }

  private List<Entry> cached(FollowerCursor feed, int maxBytes) {
    return feed.replica.cached(feed.follower.nextIndex(), feed.replica.log.lastIndex(), maxBytes);
  }

  private int chunkBytes() {
    return Math.clamp(node.links.rpc().creditBytes(peer), 1, CHUNK_BYTES);
  }

  private int pacedChunkBytes(FollowerCursor feed) {
    return feed.isUrgent() ? chunkBytes() : Math.min(chunkBytes(), window.chunkBytes());
  }

  private void sendPaced(FollowerCursor feed, List<Entry> entries) {
    int bytes = RaftCodec.encodedBytes(entries);
    pace.spend(bytes);
    window.sent(bytes);
    bytesSinceReceiptAsked += bytes;
    send(feed, entries);
  }

  private static void send(FollowerCursor feed, List<Entry> entries) {
    if (entries.isEmpty()) {
      throw new AssertionError("broken invariant: uncommitted entries are in memory");
    }
    feed.replica.raft.send(feed.follower, entries);
  }
}
