package dev.keelson.cluster.metadata;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One change to the metadata. The controller has already validated it, so every node applies it
 * unconditionally.
 */
public sealed interface Change {
  record NodePut(Node node) implements Change {}

  /** Creates or replaces a topic. Any new partitions must have been {@link Placed} first. */
  record TopicPut(Topic topic) implements Change {}

  record TopicDeleted(UUID id) implements Change {}

  record Placed(Placement placement) implements Change {}

  record ValuePut(String key, ByteBuffer value) implements Change {}

  record ValueDeleted(String key) implements Change {}

  /**
   * The groups of nodes on which partitions with this many replicas are put.
   *
   * @param fingerprint of the nodes and racks for which the sets were chosen
   */
  record Copysets(int replicas, long fingerprint, List<List<Integer>> sets) implements Change {}

  /**
   * The outcome of a request, kept so that a retry gets the same answer and is not applied twice.
   *
   * @param footprint null if it is not known, so that the request may have changed anything
   */
  record Receipt(long request, long version, List<Verdict> verdicts, @Nullable Footprint footprint)
      implements Change {}

  /**
   * What a command was aimed at, by which the controller knows the commands that it has overtaken.
   *
   * @param requester the id of its client, or 0
   * @param targets a hash for each stream, account, node or other thing
   */
  record Footprint(long requester, List<Integer> targets) {}

  /**
   * A deletion that some nodes may not have saved: see {@link PendingDeletions}. {@link
   * TopicDeleted} implies one for each partition.
   *
   * @param nameHash of the topic's name. Storing a long name for each partition would take more
   *     room than the deletion frees.
   * @param version at which the topic was deleted
   * @param nodes that have yet to report it
   * @param quorum it is pending while at least this many of those nodes are left
   */
  record PendingDeletion(long nameHash, long version, List<Integer> nodes, int quorum)
      implements Change {
    PendingDeletion without(int node) {
      return new PendingDeletion(
          nameHash, version, nodes.stream().filter(n -> n != node).toList(), quorum);
    }
  }

  /**
   * The cluster's feature level. While {@code target} is above {@code current}, the nodes are
   * marking their data folders for it.
   *
   * @param version of the metadata at which this was decided, which tells one raise from another
   */
  record FeatureLevel(int current, int target, long version) implements Change {
    public boolean isRising() {
      return target > current;
    }
  }

  /** The node's data folder is marked for the level that the cluster is rising to. */
  record Prepared(int node, int incarnation) implements Change {}

  /** The node has this version on its disk, so no replica that was deleted by then can return. */
  record Checkpointed(int node, long version) implements Change {}

  /**
   * A leader of each of these partitions may propose a deletion by its topic's settings, or may
   * have done so. It replaces the partitions' earlier grants.
   *
   * @param version of the metadata at which this was decided, which tells one grant from another
   */
  record CleanupGranted(long version, List<Long> partitionIds) implements Change {}

  /** Ends those of the partitions' grants that have this version: nothing is left of their use. */
  record CleanupEnded(long version, List<Long> partitionIds) implements Change {}
}
