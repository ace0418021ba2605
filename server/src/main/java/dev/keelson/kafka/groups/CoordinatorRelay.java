package dev.keelson.kafka.groups;

import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.state.Caller;
import dev.keelson.kafka.network.Call;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Passes a request to its group's coordinator, if the client may make it. */
record CoordinatorRelay(Groups groups) {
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
      var caller = new Caller(call.clientId(), "/" + call.client().host(), call.client().user());
      var rights =
          Stream.concat(
              Stream.of(new Call.Right(operation, ResourceType.GROUP, group)),
              topicsChangedBy(request)
                  .map(topic -> new Call.Right(AclOperation.READ, ResourceType.TOPIC, topic)));
      groups.call(group, caller, call.requester(rights.toList()), request, version, reply);
    } else {
      reply.refuse(Errors.GROUP_AUTHORIZATION_FAILED);
    }
  }

  private static Stream<String> topicsChangedBy(ApiMessage request) {
    return switch (request) {
      case OffsetCommitRequestData commit -> commit.topics().stream().map(topic -> topic.name());
      case OffsetDeleteRequestData delete -> delete.topics().stream().map(topic -> topic.name());
      default -> Stream.empty();
    };
  }
}
