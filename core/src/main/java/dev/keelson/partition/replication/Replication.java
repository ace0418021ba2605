package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/** One shard's {@link Replicator}s, one for each peer. */
public final class Replication {
  private final Loop loop;
  private final LoopLinks links;
  private final BiPredicate<Replica, Progress> maySendSnapshot;
  private final Consumer<NodeEvent> events;
  private final Int2ObjectHashMap<Replicator> byNode = new Int2ObjectHashMap<>();
  private final List<Replicator> replicators = new ArrayList<>();

  public Replication(
      Loop loop,
      LoopLinks links,
      BiPredicate<Replica, Progress> maySendSnapshot,
      Consumer<NodeEvent> events) {
    this.loop = loop;
    this.links = links;
    this.maySendSnapshot = maySendSnapshot;
    this.events = events;
  }

  /** The log has grown by {@code entryBytes}, or the follower has begun to take entries. */
  public void onEntriesFor(Replica leader, Progress follower, int entryBytes) {
    if (follower.attachment == null) {
      follower.attachment =
          replicatorOf(ReplicaSlot.nodeOf(follower.member())).newCursor(leader, follower);
    }
    ((Replicator.FollowerCursor) follower.attachment).onEntries(entryBytes);
  }

  /** A message has come from the node, and with it fresh credit. */
  public void onHeardFrom(int node) {
    Replicator replicator = byNode.get(node);
    if (replicator != null) {
      replicator.onHeardFrom();
    }
  }

  public void tick() {
    replicators.forEach(Replicator::tick);
  }

  private Replicator replicatorOf(int node) {
    Replicator replicator = byNode.get(node);
    if (replicator == null) {
      replicator = new Replicator(loop, links, maySendSnapshot, events, node);
      byNode.put(node, replicator);
      replicators.add(replicator);
    }
    return replicator;
  }
}
