package dev.keelson.peer.transport;

/** Takes what the node at the other end of one link reports of itself. */
public interface PeerProgress {
  /** Called before any serial code can learn of the heartbeat or the frame that gave it. */
  void onDurablePosition(long position);

  /** Called for each heartbeat. */
  void onHighestTerm(long term);

  /**
   * Called for each heartbeat.
   *
   * @param sentAfterNanos by this node's clock, a time before which the heartbeat was not sent
   */
  void onRecoveryVersion(long version, long sentAfterNanos);
}
