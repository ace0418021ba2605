package dev.keelson.kafka.groups;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord.Item;
import dev.keelson.cluster.AuditRecord.Result;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Requester;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Passes a request to its group's coordinator, if the client may make it. */
record CoordinatorRelay(Groups groups, Cluster cluster) {
  private static final int GROUPS_PER_AUDIT_RECORD = 50;

  /** Holds a call for as long as its client is there. */
  private static final class Awaited<R extends ApiMessage> implements Consumer<R> {
    private @Nullable Call call;

    Awaited(Call call) {
      this.call = call;
      call.onInterrupt(() -> this.call = null);
    }

    @Override
    public void accept(R response) {
      if (call != null) {
        call.reply(response);
      }
    }
  }

  /**
   * Answers a call that may wait minutes for other members, and lets go of it if its client goes.
   */
  static <R extends ApiMessage> Consumer<R> replyIfAwaited(Call call) {
    return new Awaited<>(call);
  }

  /** Charges for one part of an answer, which is kept until the other parts have come. */
  static boolean mayKeep(Call call, ApiMessage part) {
    return mayKeep(call, part, call.version());
  }

  static boolean mayKeep(Call call, ApiMessage part, short version) {
    // Short names and numbers take a few times their encoded size on the heap.
    return call.reserve(3L * part.size(new ObjectSerializationCache(), version));
  }

  /** Turns "no such topic" into "ask again", unless the controller has confirmed the metadata. */
  static short ifConfirmed(Call call, short error) {
    boolean denies =
        error == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()
            || error == Errors.UNKNOWN_TOPIC_ID.code();
    return denies && !call.isMetadataConfirmed()
        ? Errors.COORDINATOR_LOAD_IN_PROGRESS.code()
        : error;
  }

  /**
   * Records the deletions that the client may make, since this node may not outlive them. {@code
   * then} hears which groups may be passed to {@link #send}. For the others the client is to ask
   * again.
   */
  void recordDeletions(
      Call call,
      ApiKeys api,
      Collection<String> named,
      String details,
      Consumer<Predicate<String>> then) {
    call.holdLaterRequests();
    Predicate<String> may = group -> call.may(AclOperation.DELETE, ResourceType.GROUP, group);
    Set<String> recorded = new HashSet<>();
    Actor actor = call.actorAt(cluster.self());
    var records =
        new Countdown(
            () ->
                call.attempt(
                    () -> then.accept(group -> recorded.contains(group) || !may.test(group))));
    for (List<String> some :
        named.stream()
            .filter(may)
            .gather(Gatherers.windowFixed(GROUPS_PER_AUDIT_RECORD))
            .toList()) {
      var items = some.stream().map(group -> new Item(group, details, Result.STARTED)).toList();
      records.begin();
      Consumer<Boolean> done =
          isRecorded -> {
            if (isRecorded) {
              recorded.addAll(some);
            }
            records.end();
          };
      cluster.audit().reportFirst(actor, api.name, items, done);
    }
    records.seal();
  }

  /**
   * Calls {@code done} once.
   *
   * @param failure makes the response that carries an error
   */
  <R extends ApiMessage> void send(
      Call call,
      AclOperation operation,
      String group,
      ApiMessage request,
      Function<Errors, R> failure,
      Consumer<R> done) {
    send(call, operation, group, request, call.version(), failure, done);
  }

  /** For a request that has been translated from the client's version into {@code version}. */
  <R extends ApiMessage> void send(
      Call call,
      AclOperation operation,
      String group,
      ApiMessage request,
      short version,
      Function<Errors, R> failure,
      Consumer<R> done) {
    GroupReply<R> reply = GroupReply.to(done, failure);
    if (call.may(operation, ResourceType.GROUP, group)) {
      var rights = new ArrayList<Call.Right>();
      rights.add(new Call.Right(operation, ResourceType.GROUP, group));
      topicsChangedBy(request)
          .forEach(
              topic -> rights.add(new Call.Right(AclOperation.READ, ResourceType.TOPIC, topic)));
      Requester requester = call.requester(rights);
      if (!wouldBeRetried(call, request)) {
        requester = requester.sentSince(requester.arrivedNanos());
      }
      groups.call(group, call.caller(), requester, request, version, reply);
    } else {
      reply.refuse(Errors.GROUP_AUTHORIZATION_FAILED);
    }
  }

  /**
   * Whether the client repeats a request that is in doubt. If not, the request is dated by its
   * arrival, or an idle admin client could not reset or delete a group that has just been used.
   */
  private static boolean wouldBeRetried(Call call, ApiMessage request) {
    return request instanceof OffsetCommitRequestData commit
        ? !commit.memberId().isEmpty() || !call.client().has(Quirk.RESETS_OFFSETS_ONCE)
        : call.client().has(Quirk.RETRIES_GROUP_DELETIONS);
  }

  private static Stream<String> topicsChangedBy(ApiMessage request) {
    return switch (request) {
      case OffsetCommitRequestData commit -> commit.topics().stream().map(topic -> topic.name());
      case OffsetDeleteRequestData delete -> delete.topics().stream().map(topic -> topic.name());
      default -> Stream.empty();
    };
  }
}
