package dev.keelson.cluster;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/** One step from a version of the metadata towards the next. Applying it takes no decision. */
sealed interface Change {
  record NodePut(Node node) implements Change {}

  /** Follows the placements of any streams that it adds. */
  record TopicPut(Topic topic) implements Change {}

  record TopicDeleted(UUID id) implements Change {}

  record Placed(Placement placement) implements Change {}

  record ValuePut(String key, ByteBuffer value) implements Change {}

  record ValueDeleted(String key) implements Change {}

  /**
   * The groups of nodes on which streams with this many replicas are put.
   *
   * @param fingerprint of the nodes and racks for which they were drawn up
   */
  record Copysets(int replicas, long fingerprint, List<List<Integer>> sets) implements Change {}

  /** What was decided on a request, so that it gets the same answer if it is sent again. */
  record Receipt(long request, long version, List<Verdict> verdicts) implements Change {}
}
