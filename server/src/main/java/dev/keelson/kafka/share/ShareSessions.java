package dev.keelson.kafka.share;

import dev.keelson.group.state.GroupLimits;
import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.Partitions;
import dev.keelson.queue.directory.QueueDirectory;
import io.netty.util.AttributeKey;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Finds a request's session. A connection has one at most, so the end of an old connection can
 * never end the session that its client has opened on a new one.
 *
 * @param room for all of the node's sessions
 */
public record ShareSessions(
    QueueDirectory directory,
    Partitions partitions,
    Routing routing,
    MetadataWaiters waiters,
    ResponseBudget responses,
    MemoryAccount.Share room) {
  private static final AttributeKey<Slot> SLOT = AttributeKey.valueOf("shareSession");

  /** What each of the two requests begins with. */
  record Head(@Nullable String group, @Nullable String member, int epoch) {
    boolean opens() {
      return epoch == ShareRequestMetadata.INITIAL_EPOCH;
    }

    boolean closes() {
      return epoch == ShareRequestMetadata.FINAL_EPOCH;
    }
  }

  /** Takes a refusal of the whole request. */
  interface Refuser {
    void refuse(Errors error, @Nullable String message);
  }

  private static final class Slot {
    @Nullable ShareSession session;

    void close() {
      if (session != null) {
        session.close(() -> {});
        session = null;
      }
    }
  }

  /** Passes on the session, having opened or advanced it. Later requests wait for this one. */
  void enter(Call call, Head head, Consumer<ShareSession> then, Refuser refuser) {
    call.holdLaterRequests();
    String group = head.group;
    String member = head.member;
    if (partitions.isCutOff()) {
      call.disconnect("this node is cut off");
    } else if (group == null || member == null || !isName(group) || !isName(member)) {
      refuser.refuse(
          Errors.INVALID_REQUEST, "A group's name and a member's ID have 1 to 255 characters.");
    } else if (!call.may(AclOperation.READ, ResourceType.GROUP, group)) {
      refuser.refuse(Errors.GROUP_AUTHORIZATION_FAILED, null);
    } else if (head.opens()) {
      open(call, group, member, then, refuser);
    } else {
      ShareSession session = slotOf(call).session;
      if (session == null || !session.isOf(group, member)) {
        refuser.refuse(Errors.SHARE_SESSION_NOT_FOUND, null);
      } else if (head.closes() || session.advance(head.epoch)) {
        then.accept(session);
      } else {
        refuser.refuse(Errors.INVALID_SHARE_SESSION_EPOCH, null);
      }
    }
  }

  private void open(
      Call call, String group, String member, Consumer<ShareSession> then, Refuser refuser) {
    if (call.isAbandoned()) {
      call.finishSilently(); // Nothing would ever close the session.
      return;
    }
    Slot slot = slotOf(call);
    slot.close();
    if (room.isFull()) {
      refuser.refuse(Errors.SHARE_SESSION_LIMIT_REACHED, "This node has too many share sessions.");
    } else {
      var session = new ShareSession(this, call.loop(), call.session().quota(), group, member);
      slot.session = session;
      then.accept(session);
    }
  }

  private static boolean isName(String text) {
    return !text.isEmpty() && text.length() <= GroupLimits.NAME_CHARS;
  }

  private static Slot slotOf(Call call) {
    return call.client()
        .state(
            SLOT,
            client -> {
              var slot = new Slot();
              client.onClose(slot::close);
              return slot;
            });
  }
}
