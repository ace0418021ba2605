package dev.keelson.status;

/**
 * Whether a node can be stopped now: the body of {@code GET /v1/nodes/ID/check}. It is no lock, so
 * two nodes that are each safe to stop may not be safe to stop together.
 *
 * @param safe whether each of the node's partitions is known to have a sound majority without it
 * @param partitions those that the node holds, the controller's included; 0 if that is not known
 * @param atRisk those of them that stand in the way
 */
public record StopCheck(int node, boolean safe, String reason, int partitions, int atRisk) {
  public static StopCheck cannotTell(int node, String why) {
    return new StopCheck(node, false, why, 0, 0);
  }
}
