package dev.keelson.kafka.routing;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Chooses the gateway of a client that has {@link Quirk#NEEDS_ONE_LEADER}. This is rendezvous
 * hashing over the nodes that are well. So every node names the same gateway, clients are spread
 * evenly, and a node's failure moves only its own clients. Nodes that disagree cost the client a
 * move and nothing else, since any node serves as a gateway.
 */
record Gateways(Loop loop, Partitions partitions, Cluster cluster) {
  private static final long SILENCE_NANOS = Nanos.millis(500);

  /** Only for the control loop. */
  int choose(String client, List<Node> live) {
    return live.stream()
        .min(
            Comparator.comparingInt(this::unfitness)
                .thenComparingLong(node -> lot(client, node.id())))
        .map(Node::id)
        .orElse(cluster.self());
  }

  /** A slow or full disk does not count, since a gateway forwards from memory. */
  private int unfitness(Node node) {
    Fitness fitness = cluster.fitnessOf(node.id());
    if (fitness == Fitness.LEAVING
        || partitions.mayJustHaveFailed(node.id(), loop.nanos() - SILENCE_NANOS)) {
      return 3;
    } else if (node.id() == cluster.self() ? partitions.isSick() : fitness == Fitness.SICK) {
      return 2;
    }
    return node.state() != Node.State.ACTIVE || cluster.refusesClients(node.id()) ? 1 : 0;
  }

  private static long lot(String client, int node) {
    return new SplittableRandom(((long) client.hashCode() << Integer.SIZE) + node).nextLong();
  }
}
