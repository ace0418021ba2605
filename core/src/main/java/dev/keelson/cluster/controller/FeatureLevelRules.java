package dev.keelson.cluster.controller;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.schema.Feature;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The controller's rules for the feature level, applied to one delta.
 *
 * <p>A registration says what a node ran when it last started, and the node may have been
 * downgraded since. So a raise takes two steps. The controller first commits a target. Each node
 * then marks its data folder with that level, after which an earlier release refuses the folder,
 * and reports that it has. Only when every node has done so does the level rise. A node that
 * registers with an earlier release before then calls the raise off. So a downgrade either wins or
 * fails at its start, and no node that has started is locked out later.
 */
final class FeatureLevelRules {
  private final MetadataDelta delta;
  private final IntPredicate isUp;

  FeatureLevelRules(MetadataDelta delta, IntPredicate isUp) {
    this.delta = delta;
    this.isUp = isUp;
  }

  /**
   * Begins a {@link Migration} that has gathered, or ends a raise for which every node is prepared.
   * Call this while the delta is still empty.
   */
  void advance() {
    FeatureLevel level = delta.featureLevel();
    if (Migration.isGathering(delta.committed())) {
      if (!delta.nodes().isEmpty() && Migration.absentNodes(delta.committed(), isUp).isEmpty()) {
        delta.add(new FeatureLevel(level.current(), Feature.BASE_LEVEL, delta.version()));
        LastOpening.recordIn(delta);
        if (Migration.isFromBeforeGrants(delta.committed())) {
          PausedCleanup.record(delta);
        }
      }
    } else if (level.isRising() && delta.committed().unpreparedNodes().isEmpty()) {
      settleAt(level.target());
      if (delta.committed().isMigrating()) {
        // An earlier release may have set the target, and then made no opening.
        LastOpening.recordIn(delta);
      }
      if (Migration.isFromBeforeGrants(delta.committed())) {
        delta.add(delta.committed().cleanupGrantedToAll(delta.version()));
      }
    }
  }

  Verdict set(int wanted) {
    FeatureLevel level = delta.featureLevel();
    List<Node> nodes = delta.nodes();
    if (wanted < level.current()) {
      return Verdict.LEVEL_CANNOT_FALL;
    } else if (wanted == level.target()) {
      return Verdict.DONE;
    } else if (wanted == level.current()) {
      settleAt(wanted);
      return Verdict.DONE;
    } else if (!nodes.stream().allMatch(node -> supports(node, wanted))) {
      return Verdict.LEVEL_UNSUPPORTED;
    } else if (awaitsFounders() || !nodes.stream().allMatch(node -> isUp.test(node.id()))) {
      // Safety does not need this. It spares the operator a raise that waits, during which the
      // other nodes could not be downgraded.
      return Verdict.NODES_DOWN;
    }
    delta.add(new FeatureLevel(level.current(), wanted, delta.version()));
    return Verdict.DONE;
  }

  /** Whether the node may register. One that could not follow a raise under way calls it off. */
  boolean admit(Node node) {
    FeatureLevel level = delta.featureLevel();
    boolean isTooOld = delta.committed().isMigrating() && !node.release().migrates();
    if (isTooOld || !supports(node, level.current())) {
      return false;
    }
    if (!supports(node, level.target())) {
      settleAt(level.current());
    }
    return true;
  }

  void prepared(ControllerRequest.Prepared report) {
    FeatureLevel level = delta.featureLevel();
    Node node = delta.node(report.node());
    if (level.isRising()
        && level.version() == report.raiseVersion()
        && node != null
        && node.incarnation() == report.incarnation()
        && !delta.committed().isPrepared(node)) {
      delta.add(new Change.Prepared(report.node(), report.incarnation()));
    }
  }

  /** A founder holds a replica of the controller before it has registered. */
  private boolean awaitsFounders() {
    return requireNonNull(delta.placement(Cluster.CONTROLLER_PARTITION)).replicas().stream()
        .anyMatch(node -> delta.node(node) == null);
  }

  private void settleAt(int level) {
    delta.add(new FeatureLevel(level, level, delta.version()));
  }

  private static boolean supports(Node node, int level) {
    return node.release().featureLevels().contains(level);
  }
}
