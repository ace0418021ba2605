package dev.keelson.peer;

/** Takes what the node at the other end of one link reports of itself. */
public interface PeerProgress {
  /** Called for each heartbeat, at each tick, and as the link closes. */
  void onDurablePosition(long position);

  /** Called for each heartbeat. */
  void onHighestTerm(long term);

  /**
   * Called for each heartbeat.
   *
   * @param isInformed false if the node may itself have missed a recovery
   * @param sentAfterNanos by this node's clock, a time before which the heartbeat was not sent
   */
  void onRecoveryVersion(long version, boolean isInformed, long sentAfterNanos);
}
