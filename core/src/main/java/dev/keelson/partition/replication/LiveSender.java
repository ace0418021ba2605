package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Lane;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.Replicator.FollowerCursor;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the new entries of one lane's partitions to the followers that keep up, while credit is
 * ample. Any other follower is passed to the node's {@link Replicator} for its peer, which decides
 * whose turn it is and reads the disk.
 */
public final class LiveSender {
  /** One replica's followers, while it leads. */
  public final class Followers {
    private final Replica replica;
    private final List<FollowerCursor> cursors = new ArrayList<>(0);

    private Followers(Replica replica) {
      this.replica = replica;
    }

    /** The log has grown by {@code entryBytes}, or the follower has begun to take entries. */
    public void onEntriesFor(Progress follower, int entryBytes) {
      FollowerCursor cursor = cursorOf(follower);
      if (cursor.onEntries(entryBytes)) {
        if (due.isEmpty()) {
          lane.post(sendAll);
        }
        due.addLast(cursor);
      }
    }

    private FollowerCursor cursorOf(Progress follower) {
      for (int i = 0; i < cursors.size(); i++) {
        if (cursors.get(i).follower() == follower) {
          return cursors.get(i);
        }
      }
      cursors.add(new FollowerCursor(replica, follower));
      return cursors.getLast();
    }

    /** Forgets the followers that the replica no longer leads. */
    public void prune() {
      cursors.removeIf(cursor -> !replica.raft().followers().contains(cursor.follower()));
    }
  }

  private final Lane lane;
  private final Links links;
  private final Replication replication;
  private final ArrayDeque<FollowerCursor> due = new ArrayDeque<>();
  private final Runnable sendAll = this::sendAll;

  public LiveSender(Lane lane, Links links, Replication replication) {
    this.lane = lane;
    this.links = links;
    this.replication = replication;
  }

  public Followers followersOf(Replica replica) {
    return new Followers(replica);
  }

  private void sendAll() {
    while (!due.isEmpty()) {
      FollowerCursor cursor = due.removeFirst();
      int peer = nodeOf(cursor.follower().member());
      send(cursor, peer);
      if (!cursor.tryRest()) {
        lane.afterRound(() -> replication.replicatorOf(peer).add(cursor));
      }
    }
  }

  private void send(FollowerCursor cursor, int peer) {
    DiskReport disk = links.diskOf(peer);
    if (disk == null || disk.fitness() == DiskReport.Fitness.FULL) {
      return;
    }
    while (cursor.hasEntriesToSend() && !cursor.isBehind()) {
      List<Entry> entries = cursor.cached(Replicator.CHUNK_BYTES);
      if (RaftCodec.encodedBytes(entries) > links.rpc().creditBytes(peer)) {
        return;
      }
      cursor.send(entries);
    }
  }
}
