package dev.keelson.group;

import dev.keelson.group.state.ConsumerState;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.loop.Nanos;
import java.util.Objects;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A member's durable {@link Membership}, with what only the present coordinator knows: when it last
 * heard from the member, and which of the member's requests it is holding.
 */
final class GroupMember {
  private Membership membership;
  private @Nullable GroupReply<? super JoinGroupResponseData> joining;
  private @Nullable GroupReply<? super SyncGroupResponseData> syncing;
  private long heardNanos;
  private boolean hasBeenHeard;

  /** The connection on which a member that this one has replaced was last told so, or -1. */
  private int predecessorsConnection = -1;

  /** Its last heartbeat since it joined, by a clock that goes on during a stall. */
  private @Nullable Long beatNanos;

  private @Nullable Long lateBeatNanos;

  GroupMember(Membership membership, long nowNanos) {
    this.membership = membership;
    this.heardNanos = nowNanos;
  }

  Membership membership() {
    return membership;
  }

  /** For a member of a consumer-protocol group. */
  ConsumerState consumer() {
    return Objects.requireNonNull(membership.consumer());
  }

  void update(Membership next) {
    membership = next;
  }

  /** Holds the member's JoinGroup request until {@link #answerJoin} or {@link #interrupt}. */
  void awaitJoin(GroupReply<? super JoinGroupResponseData> reply) {
    joining = reply;
  }

  /** Holds the member's SyncGroup request until {@link #answerSync} or {@link #interrupt}. */
  void awaitSync(GroupReply<? super SyncGroupResponseData> reply) {
    syncing = reply;
  }

  /** Starts the session timeout again. */
  void heard(long nowNanos) {
    heardNanos = nowNanos;
    // A classic member resends its old commits even after it has dropped its ID.
    hasBeenHeard |= !membership.isClassic();
  }

  void beat(long realNanos) {
    if (isSilent(realNanos)) {
      lateBeatNanos = realNanos;
    }
    beatNanos = realNanos;
    hasBeenHeard = true;
  }

  /** Whether its own count of the session may have run out. Held heartbeats arrive together. */
  boolean mayHaveGivenUp(long realNanos) {
    return !isWaiting()
        && (isSilent(realNanos)
            || (beatNanos != null
                && lateBeatNanos != null
                && beatNanos - lateBeatNanos < Nanos.seconds(1)));
  }

  /** The answer to its last heartbeat may have been held, so this is less than a session. */
  private boolean isSilent(long realNanos) {
    return beatNanos != null
        && realNanos - beatNanos > Nanos.millis(membership.sessionMillis()) * 3 / 5;
  }

  void notePredecessorOn(int connection) {
    predecessorsConnection = connection;
  }

  boolean hasPredecessorOn(int connection) {
    return predecessorsConnection == connection;
  }

  /** False for a member that this coordinator knows only from the log and from commits. */
  boolean hasBeenHeard() {
    return hasBeenHeard || isWaiting();
  }

  /**
   * Whether a request of this member is held. It sends no heartbeats meanwhile, so its session does
   * not expire.
   */
  boolean isWaiting() {
    return joining != null || syncing != null;
  }

  /** The soonest that its session can end. */
  long sessionEndNanos(long nowNanos) {
    return (isWaiting() ? nowNanos : heardNanos) + Nanos.millis(membership.sessionMillis());
  }

  void answerJoin(JoinGroupResponseData response, long nowNanos) {
    if (joining != null) {
      joining.answer(response);
      joining = null;
      beatNanos = null;
      lateBeatNanos = null;
      hasBeenHeard = true;
      heard(nowNanos);
    }
  }

  void answerSync(SyncGroupResponseData response, long nowNanos) {
    if (syncing != null) {
      syncing.answer(response);
      syncing = null;
      hasBeenHeard = true;
      heard(nowNanos);
    }
  }

  /** Answers any held request with {@code error}. */
  void interrupt(Errors error, long nowNanos) {
    answerJoin(new JoinGroupResponseData().setErrorCode(error.code()), nowNanos);
    answerSync(new SyncGroupResponseData().setErrorCode(error.code()), nowNanos);
  }
}
