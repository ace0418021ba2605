package dev.keelson.status;

/**
 * Whether a node can be stopped now: the body of {@code /v1/nodes/ID/check}. A GET only looks. A
 * POST that says "safe" has also {@linkplain StopClaim claimed} the stop.
 *
 * @param safe whether each of the node's partitions is known to have a sound majority without it
 * @param partitions those that the node holds, the controller's included; 0 if that is not known
 * @param atRisk those of them that stand in the way
 */
public record StopCheck(int node, boolean safe, String reason, int partitions, int atRisk) {
  /** The time in which to begin a stop that was claimed. */
  public static final int CLAIM_SECONDS = 30;

  public static StopCheck cannotTell(int node, String why) {
    return new StopCheck(node, false, why, 0, 0);
  }
}
