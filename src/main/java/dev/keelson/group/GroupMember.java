package dev.keelson.group;

import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.loop.Nanos;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A membership, with what only its present coordinator knows: its session and what it awaits. */
final class GroupMember {
  Membership membership;
  @Nullable GroupReply<? super JoinGroupResponseData> joining;
  @Nullable GroupReply<? super SyncGroupResponseData> syncing;
  private long heardNanos;

  GroupMember(Membership membership, long nowNanos) {
    this.membership = membership;
    this.heardNanos = nowNanos;
  }

  void heard(long nowNanos) {
    heardNanos = nowNanos;
  }

  /** A member that waits for an answer sends no heartbeats, and is excused. */
  boolean isWaiting() {
    return joining != null || syncing != null;
  }

  boolean isExpired(long nowNanos) {
    return !isWaiting() && nowNanos - heardNanos > Nanos.millis(membership.sessionMillis());
  }

  void answerJoin(JoinGroupResponseData response, long nowNanos) {
    if (joining != null) {
      joining.answer(response);
      joining = null;
      heard(nowNanos);
    }
  }

  void answerSync(SyncGroupResponseData response, long nowNanos) {
    if (syncing != null) {
      syncing.answer(response);
      syncing = null;
      heard(nowNanos);
    }
  }

  /** Fails whatever it is waiting for. */
  void interrupt(Errors error, long nowNanos) {
    answerJoin(new JoinGroupResponseData().setErrorCode(error.code()), nowNanos);
    answerSync(new SyncGroupResponseData().setErrorCode(error.code()), nowNanos);
  }
}
