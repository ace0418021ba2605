package dev.keelson.cluster.metadata;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/** One step from a version of the metadata towards the next. Applying it takes no decision. */
public sealed interface Change {
  record NodePut(Node node) implements Change {}

  /** Follows the placements of any partitions that it adds. */
  record TopicPut(Topic topic) implements Change {}

  record TopicDeleted(UUID id) implements Change {}

  record Placed(Placement placement) implements Change {}

  record ValuePut(String key, ByteBuffer value) implements Change {}

  record ValueDeleted(String key) implements Change {}

  /**
   * The groups of nodes on which partitions with this many replicas are put.
   *
   * @param fingerprint of the nodes and racks for which they were drawn up
   */
  record Copysets(int replicas, long fingerprint, List<List<Integer>> sets) implements Change {}

  /** What was decided on a request, so that it gets the same answer if it is sent again. */
  record Receipt(long request, long version, List<Verdict> verdicts) implements Change {}

  /**
   * One of the {@link PendingDeletions}. Only snapshots name it: in a delta it follows from the
   * deletion.
   *
   * @param nameHash a long name in each would take more room than the deletion frees
   * @param version at which the topic was deleted
   * @param nodes that may still hold a replica
   * @param quorum how many of them could save a message
   */
  record PendingDeletion(long nameHash, long version, List<Integer> nodes, int quorum)
      implements Change {
    PendingDeletion without(int node) {
      return new PendingDeletion(
          nameHash, version, nodes.stream().filter(n -> n != node).toList(), quorum);
    }
  }

  /** The node has this version on its disk, so no replica that was deleted by then can return. */
  record Checkpointed(int node, long version) implements Change {}
}
