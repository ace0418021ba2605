package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.loop.Loop;
import dev.keelson.partition.archive.Archive;
import java.util.List;

/** Tells the archive when a node that was down is up again. */
public final class ReturningNodes {
  private List<Integer> down = List.of();

  public ReturningNodes(Loop loop, Cluster cluster, Archive archive) {
    loop.every(
        archive.client().settings().retryNanos(),
        () -> {
          if (down.stream().anyMatch(cluster::isUp)) {
            archive.onNodeReturned();
          }
          down =
              cluster.metadata().nodes().stream()
                  .map(Node::id)
                  .filter(node -> !cluster.isUp(node))
                  .toList();
        });
  }
}
