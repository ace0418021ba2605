package dev.keelson.raft;

/** What a replica is doing. Each role holds only its own data, which goes when the role does. */
sealed interface Role permits Follower, PreCandidate, Candidate, Leader {
  /** Takes a message whose term {@link Raft} has already dealt with. */
  void on(long from, Message message);

  void tick(long nowNanos);

  /** Whether ticks would do nothing, until a message, an entry or a change of link. */
  default boolean isQuiet() {
    return false;
  }

  /** The member known to lead, or {@link Raft#NOBODY}. */
  default long leader() {
    return Raft.NOBODY;
  }

  /** More of the local log is durable. */
  default void onDurable() {}

  /** The link to a member has come up or gone down, and messages may have been lost. */
  default void onLinkChanged(long member) {}
}
