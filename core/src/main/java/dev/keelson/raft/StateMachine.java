package dev.keelson.raft;

import java.nio.ByteBuffer;

/**
 * What a replicated log is applied to. Raft reads the payloads of membership entries only; all
 * others mean whatever the state machine makes of them.
 *
 * <p>Unlike the state machine of the Raft paper, this one sees each entry when it is appended, and
 * is later told only the index that has committed. It keeps what it needs of each entry meanwhile,
 * so that applying an entry never reads the log. No method calls back into the replica to change
 * it.
 */
public interface StateMachine {
  /** The payload of the entry with which this replica begins a term as leader. */
  ByteBuffer leaderEntryPayload();

  /** The entry is now the last in the log. It has not committed. */
  void appended(Entry entry);

  /**
   * Whether the entries after {@code index} may leave the log now. If not, {@link
   * Raft#onReadyToCut} follows.
   */
  default boolean mayTruncateAfter(long index) {
    return true;
  }

  /** As {@link #mayTruncateAfter}, for a snapshot that would replace the whole log. */
  default boolean mayInstall(Message.InstallSnapshot install) {
    return true;
  }

  /** The entries after {@code index} have left the log without committing. */
  void truncatedAfter(long index);

  /** Applies the entries up to {@code index}, which have committed. */
  void committed(long index);

  /** The index that {@link #encodeState} covers. It is never below the commit index. */
  long stateIndex();

  /** A follower that starts from a snapshot needs no entry up to this committed index. */
  default long skippableIndex() {
    return 0;
  }

  /** A snapshot, for a follower whose log is to start after the base or the skippable index. */
  ByteBuffer encodeState(long baseIndex);

  /** A snapshot for a spare, whose log is to start where the membership says. */
  default ByteBuffer encodeStateFor(Membership.Spare spare) {
    return encodeState(spare.index());
  }

  /**
   * Whether this replica began as a spare, and still lacks entries that the group must keep. It
   * votes and can be elected, but then takes no proposal, and only hands over.
   */
  default boolean lacksHistory() {
    return false;
  }

  /** Replaces the log and the state with the leader's snapshot. */
  void install(Message.InstallSnapshot install);

  /** Whether the snapshot shows that its leader lacks something that has committed here. */
  default boolean isContradictedBy(Message.InstallSnapshot install) {
    return false;
  }
}
