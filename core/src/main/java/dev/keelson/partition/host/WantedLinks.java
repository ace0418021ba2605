package dev.keelson.partition.host;

import dev.keelson.loop.Loop;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.Service;
import java.util.TreeSet;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Keeps a link to each node with which this one shares a partition. It counts the replicas that
 * need each link, so a change to one replica does not take a walk over them all. It belongs to the
 * control loop.
 */
final class WantedLinks {
  private final Loop loop;
  private final Links links;
  private final Leaderships leaderships;
  private final Int2IntCounterMap usesByNode = new Int2IntCounterMap(0);
  private boolean updateDue;

  WantedLinks(Loop loop, Links links, Leaderships leaderships) {
    this.loop = loop;
    this.links = links;
    this.leaderships = leaderships;
  }

  /** A replica that needed the nodes {@code before} now needs those {@code after}. */
  void replace(int[] before, int[] after) {
    for (int node : after) {
      usesByNode.incrementAndGet(node);
    }
    for (int node : before) {
      usesByNode.decrementAndGet(node);
    }
    if (!updateDue) {
      updateDue = true;
      loop.atCycleEnd(this::update);
    }
  }

  private void update() {
    updateDue = false;
    var nodes = new TreeSet<Integer>();
    usesByNode.forEach((node, _) -> nodes.add(node));
    links.keep(Service.RAFT, nodes);
    links.setReplicas(leaderships.replicas());
  }
}
