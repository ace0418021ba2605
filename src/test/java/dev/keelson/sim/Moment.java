package dev.keelson.sim;

/** An instant on one node at which a fault is most likely to find a bug. */
public enum Moment {
  /** It has won, and written its first entry, which is not yet durable anywhere. */
  ELECTION,
  FIRST_COMMIT,
  COMMIT,
  /** It has dropped entries, and that is not yet durable. */
  TRUNCATION,
  /** It has replaced its log with the leader's state, and that is not yet durable. */
  INSTALL,
  /** It has written a higher term ceiling, which is not yet durable. */
  CEILING_RAISE,
  MEMBERSHIP_CHANGE,
  HAND_OFF,
  /** It has just recovered, perhaps from the page cache. */
  START;

  /** Is told inside the node's cycle, so it must act by scheduling. */
  public interface Listener {
    /** {@code partitionId} is -1 if the moment concerns the whole node. */
    void reached(Moment moment, SimNode node, long partitionId);
  }
}
