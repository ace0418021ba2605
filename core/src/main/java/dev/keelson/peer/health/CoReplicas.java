package dev.keelson.peer.health;

import dev.keelson.peer.health.DiskReport.Fitness;

/**
 * The state of the nodes that share partitions with this one, and so lead in its place. Other
 * peers, such as a node that has been drained, could take over nothing.
 */
public record CoReplicas(int fit, boolean isAnyLoaded, boolean isAnyStrained) {
  public static final CoReplicas NONE = new CoReplicas(0, false, false);

  public CoReplicas plus(DiskReport peer) {
    boolean isFit = peer.shownFitness() == Fitness.FIT && !peer.isStrained();
    return new CoReplicas(
        fit + (isFit ? 1 : 0), isAnyLoaded || peer.isLoaded(), isAnyStrained || peer.isStrained());
  }

  /**
   * Whether one peer would be left to lead everything without this node. It then stands back only
   * for a plain fault, and not for noise. See journal/needed-nodes.md.
   */
  boolean needThisNode() {
    return fit < 2;
  }
}
