package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Loop;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Progress;
import dev.keelson.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Sends the entries of a set of partitions to their followers, with a {@link Replicator} for each
 * node.
 */
public final class Replication {
  /** One replica's followers, while it leads. */
  public final class Followers {
    private final Replica replica;
    private final List<Replicator.FollowerCursor> cursors = new ArrayList<>(0);

    private Followers(Replica replica) {
      this.replica = replica;
    }

    /** The log has grown by {@code entryBytes}, or the follower has begun to take entries. */
    public void onEntriesFor(Progress follower, int entryBytes) {
      replicatorOf(nodeOf(follower.member())).add(cursorOf(follower), entryBytes);
    }

    private Replicator.FollowerCursor cursorOf(Progress follower) {
      for (Replicator.FollowerCursor cursor : cursors) {
        if (cursor.follower() == follower) {
          return cursor;
        }
      }
      cursors.add(new Replicator.FollowerCursor(replica, follower));
      return cursors.getLast();
    }

    /** Forgets the followers that the replica no longer leads. */
    public void prune() {
      cursors.removeIf(cursor -> !replica.raft().followers().contains(cursor.follower()));
    }
  }

  private final Loop loop;
  private final Store store;
  private final Links links;
  private final CatchUpAcks acks;
  private final Consumer<NodeEvent> events;
  private final Int2ObjectHashMap<Replicator> byNode = new Int2ObjectHashMap<>();
  private final List<Replicator> replicators = new ArrayList<>();

  public Replication(
      Loop loop, Store store, Links links, CatchUpAcks acks, Consumer<NodeEvent> events) {
    this.loop = loop;
    this.store = store;
    this.links = links;
    this.acks = acks;
    this.events = events;
  }

  public Followers followersOf(Replica replica) {
    return new Followers(replica);
  }

  /** A frame has come from the node, and with it fresh credit. */
  public void onHeardFrom(int node) {
    Replicator replicator = byNode.get(node);
    if (replicator != null && replicator.hasBacklog()) {
      links.rpc().flushSoon();
    }
  }

  /** Puts all the entries that may go now into the frames that are about to be sent. */
  public void send() {
    for (int i = 0; i < replicators.size(); i++) {
      replicators.get(i).drain();
    }
  }

  public void tick() {
    replicators.forEach(Replicator::tick);
  }

  private Replicator replicatorOf(int node) {
    Replicator replicator = byNode.get(node);
    if (replicator == null) {
      replicator = new Replicator(loop, store, links, acks, events, node);
      byNode.put(node, replicator);
      replicators.add(replicator);
    }
    return replicator;
  }
}
