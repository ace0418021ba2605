package dev.keelson.cluster;

import static dev.keelson.cluster.metadata.ValueFamily.DEAD_NODES;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.schema.Feature;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster whose folders are below {@link Feature#BASE_LEVEL} gets there. It is a raise of the
 * feature level that the controller begins by itself, so all its state is in the metadata, and any
 * node may crash at any point.
 *
 * <ol>
 *   <li>The cluster <i>gathers</i> until every node is up on this release, or is declared dead. It
 *       takes no message and no change, so the nodes can still go back to a release from 0.4.0 on.
 *   <li>The controller sets the base level as the target. Each node marks its folder, serves again,
 *       and reports. {@linkplain #isFromBeforeGrants From below level 4} it first waits until none
 *       of its logs has a hole. No deletion is granted meanwhile.
 *   <li>When all have reported, the level rises.
 * </ol>
 */
public final class Migration {
  private static final int FIRST_LEVEL_WITH_GRANTS = 4;

  private Migration() {}

  /**
   * Whether the cluster is migrating from below level 4. Such a cluster has no grants to delete, no
   * claims to partition ids and no record of paused cleanup, and its logs may have holes.
   */
  public static boolean isFromBeforeGrants(Metadata metadata) {
    return metadata.isMigrating() && metadata.featureLevel().current() < FIRST_LEVEL_WITH_GRANTS;
  }

  /**
   * Whether messages must not be copied to the bucket or to a returned stream yet. The nodes may
   * still go back to their old release, or have yet to agree where each partition starts.
   */
  public static boolean holdsUpCopies(Metadata metadata) {
    return isGathering(metadata) || isFromBeforeGrants(metadata);
  }

  public static boolean isGathering(Metadata metadata) {
    return metadata.isMigrating() && metadata.featureLevel().target() < Feature.BASE_LEVEL;
  }

  /** The nodes that the gathering waits for. */
  public static List<Integer> absentNodes(Metadata metadata, IntPredicate isUp) {
    return metadata.nodes().stream()
        .filter(node -> !(isUp.test(node.id()) && node.release().migrates()))
        .map(Node::id)
        .filter(id -> !DEAD_NODES.has(metadata, id))
        .toList();
  }

  /** For the operator, as a clause. Null if the cluster is not migrating. */
  public static @Nullable String progress(Cluster cluster) {
    Metadata metadata = cluster.metadata();
    if (!metadata.isMigrating()) {
      return null;
    }
    String subject = "the migration from feature level " + metadata.featureLevel().current();
    if (!isGathering(metadata)) {
      String step =
          isFromBeforeGrants(metadata)
              ? "compare their logs with every other replica and copy what they lack"
              : "mark their data folders";
      return "%s waits for nodes %s to %s, and retention and compaction wait with it: keep every node running, with room on its disk"
          .formatted(subject, metadata.unpreparedNodes(), step);
    }
    // With no controller nobody can register, but a link shows just as well who has been upgraded.
    List<Integer> absent =
        absentNodes(metadata, cluster::isUp).stream()
            .filter(id -> id != cluster.self() && !cluster.neighbours().contains(id))
            .toList();
    return "%s waits for %s, and nothing is saved meanwhile: stop every node of an earlier release, and start it on this one. If a node is gone for good, give it up with 'keelson node dead', after 'keelson node vouch' for the nodes that wait for it, or 'keelson recover' if most of the controller's nodes are gone"
        .formatted(subject, absent.isEmpty() ? "the controller" : "nodes " + absent);
  }
}
