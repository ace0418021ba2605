package dev.keelson.cluster.gossip;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Node;
import java.util.Collection;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The few links that keep the gossip graph in one piece, whatever the placement. Nodes are hashed
 * onto two rings, and each links to its neighbours on both. That is a random graph of degree four:
 * its diameter is logarithmic, and a node that joins disturbs only its own neighbours.
 */
public final class Rings {
  private static final int RINGS = 2;

  /** How far to look in each direction for a node that is up. */
  private static final int REACH = 3;

  private Rings() {}

  public static Set<Integer> neighbours(int self, Collection<Node> nodes, IntPredicate isUp) {
    var neighbours = new TreeSet<Integer>();
    for (int ring = 0; ring < RINGS; ring++) {
      for (int direction = -1; direction <= 1; direction += 2) {
        for (int node : nearest(self, nodes, ring, direction)) {
          neighbours.add(node);
          if (isUp.test(node)) {
            break;
          }
        }
      }
    }
    return neighbours;
  }

  private static Collection<Integer> nearest(
      int self, Collection<Node> nodes, int ring, int direction) {
    var nearest = new TreeMap<Long, Integer>();
    long origin = position(self, ring);
    for (Node node : nodes) {
      long distance = (direction * (position(node.id(), ring) - origin)) >>> 1;
      boolean nearer = nearest.size() < REACH || distance < nearest.lastKey();
      if (nearer && node.id() != self && node.state() != Node.State.AWAY) {
        nearest.put(distance, node.id());
        if (nearest.size() > REACH) {
          nearest.pollLastEntry();
        }
      }
    }
    return nearest.values();
  }

  private static long position(int node, int ring) {
    return Hash.of(ring, node);
  }
}
