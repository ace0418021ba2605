package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.Replicator.FollowerCursor;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Sends the new entries of one lane's partitions to the followers that keep up. A follower that is
 * out of credit waits here while its disk is healthy and its entries are in memory, so that an
 * overloaded node does not fall back on serial code. Any other is passed to the node's {@link
 * Replicator} for its peer, which paces its catch-up.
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
        queueOf(nodeOf(follower.member())).add(cursor);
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

  private static final long RETRY_NANOS = Nanos.millis(1);

  private static final long REVIEW_NANOS = Nanos.millis(50);

  /** The credit that is left to a catch-up for which a commit waits. */
  private static final long RESERVE_BYTES = 4L * Replicator.CHUNK_BYTES;

  private final Lane lane;
  private final Links links;
  private final Replication replication;
  private final Loop loop;
  private final Int2ObjectHashMap<PeerQueue> queues = new Int2ObjectHashMap<>();

  public LiveSender(Loop loop, Lane lane, Links links, Replication replication) {
    this.loop = loop;
    this.lane = lane;
    this.links = links;
    this.replication = replication;
  }

  public Followers followersOf(Replica replica) {
    return new Followers(replica);
  }

  private PeerQueue queueOf(int peer) {
    PeerQueue queue = queues.get(peer);
    if (queue == null) {
      queue = new PeerQueue(peer);
      queues.put(peer, queue);
    }
    return queue;
  }

  /** The followers on one peer that have entries to be sent. They take turns. */
  private final class PeerQueue {
    private final int peer;
    private final ArrayDeque<FollowerCursor> due = new ArrayDeque<>();
    private final Runnable sendAll = this::sendAll;
    private long reviewedAtNanos;
    private long largestCreditBytes;

    PeerQueue(int peer) {
      this.peer = peer;
    }

    void add(FollowerCursor cursor) {
      if (due.isEmpty()) {
        lane.post(sendAll);
      }
      due.addLast(cursor);
    }

    private void sendAll() {
      DiskReport disk = links.diskOf(peer);
      if (disk == null || disk.fitness() == DiskReport.Fitness.FULL) {
        while (!due.isEmpty()) {
          restOrPassOn(due.removeFirst());
        }
        return;
      }
      boolean isFit = disk.fitness() == DiskReport.Fitness.FIT;
      for (long credit; !due.isEmpty() && (credit = creditBytes()) > 0; ) {
        FollowerCursor cursor = due.removeFirst();
        List<Entry> entries =
            mayStay(cursor, isFit)
                ? cursor.cached((int) Math.min(credit, Replicator.CHUNK_BYTES))
                : List.of();
        // Fetching a large entry takes time, in which other lanes may have used up the credit.
        if (!entries.isEmpty() && (entries.size() > 1 || creditBytes() > 0)) {
          cursor.send(entries);
        }
        if (!entries.isEmpty() && cursor.hasEntriesToSend()) {
          due.addLast(cursor);
        } else {
          restOrPassOn(cursor);
        }
      }
      if (!due.isEmpty()) {
        waitForCredit(isFit);
      }
    }

    private long creditBytes() {
      long bytes = links.rpc().creditBytes(peer);
      largestCreditBytes = Math.max(largestCreditBytes, bytes);
      return replication.hasUrgentCatchUp(peer)
          ? bytes - Math.min(RESERVE_BYTES, largestCreditBytes / 2)
          : bytes;
    }

    private void waitForCredit(boolean isFit) {
      if (loop.nanos() - reviewedAtNanos > REVIEW_NANOS) {
        reviewedAtNanos = loop.nanos();
        for (int left = due.size(); left > 0; left--) {
          FollowerCursor cursor = due.removeFirst();
          if (mayStay(cursor, isFit) && cursor.isNextInMemory()) {
            due.addLast(cursor);
          } else {
            restOrPassOn(cursor);
          }
        }
      }
      if (!due.isEmpty()) {
        lane.schedule(RETRY_NANOS, sendAll);
      }
    }

    private boolean mayStay(FollowerCursor cursor, boolean isFit) {
      return cursor.hasEntriesToSend() && (!cursor.isBehind() || (isFit && !cursor.cameBehind()));
    }

    private void restOrPassOn(FollowerCursor cursor) {
      if (!cursor.tryRest()) {
        passOn(cursor);
      }
    }

    private void passOn(FollowerCursor cursor) {
      Lane.serially(() -> replication.replicatorOf(peer).add(cursor));
    }
  }
}
