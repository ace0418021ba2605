package dev.keelson.sim;

/** An instant on one node at which a fault is most likely to find a bug. */
public enum Moment {
  /**
   * The node has won an election and written its first entry, which is not yet durable anywhere.
   */
  ELECTION,
  FIRST_COMMIT,
  COMMIT,
  /** The node has truncated a log, and the truncation is not yet durable. */
  TRUNCATION,
  /** The node has replaced a log with the leader's snapshot, which is not yet durable. */
  INSTALL,
  /** The node has written a higher term ceiling, which is not yet durable. */
  CEILING_RAISE,
  MEMBERSHIP_CHANGE,
  HAND_OFF,
  /** The node has just recovered its store, perhaps from bytes that are only in the page cache. */
  START;

  /** Called inside the node's cycle, so a listener must schedule any action rather than take it. */
  public interface Listener {
    /** {@code partitionId} is -1 if the moment concerns the whole node. */
    void reached(Moment moment, SimNode node, long partitionId);
  }
}
