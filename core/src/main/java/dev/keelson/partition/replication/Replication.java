package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.partition.NodeEvent;
import dev.keelson.peer.node.Links;
import dev.keelson.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The node's {@link Replicator}s, one for each peer. They serve the followers that a {@link
 * LiveSender} cannot.
 */
public final class Replication {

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

  /** A frame has come from the node, and with it fresh credit. */
  public void onHeardFrom(int node) {
    Replicator replicator = byNode.get(node);
    if (replicator != null) {
      replicator.onHeardFrom();
    }
  }

  /** Whether a commit may be waiting for the peer to catch up, which must then come first. */
  boolean hasUrgentCatchUp(int node) {
    Replicator replicator = byNode.get(node);
    return replicator != null && replicator.hasUrgentCatchUp();
  }

  public void tick() {
    replicators.forEach(Replicator::tick);
  }

  Replicator replicatorOf(int node) {
    Replicator replicator = byNode.get(node);
    if (replicator == null) {
      replicator = new Replicator(loop, store, links, acks, events, node);
      byNode.put(node, replicator);
      replicators.add(replicator);
    }
    return replicator;
  }
}
