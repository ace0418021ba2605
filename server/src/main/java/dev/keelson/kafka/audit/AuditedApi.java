package dev.keelson.kafka.audit;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord.Item;
import dev.keelson.cluster.AuditRecord.Result;
import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Dispatcher;
import java.security.Signature;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** An API that changes something, with its outcomes read from its responses. */
public record AuditedApi<R>(Api<R> api, Cluster cluster) implements Api<R> {
  /** Returns an API that changes nothing as it is. */
  public static <R> Api<R> of(Api<R> api, Cluster cluster) {
    boolean changes = Dispatcher.isAdministrative(api.signature().key());
    return changes ? new AuditedApi<>(api, cluster) : api;
  }

  @Override
  public Signature<R> signature() {
    return api.signature();
  }

  @Override
  public long extraWeightBytes(R request) {
    return api.extraWeightBytes(request);
  }

  @Override
  public void handle(Call call, R request) {
    Actor actor = call.actorAt(cluster.self());
    String named = MessageFields.namesIn(request);
    String subject = request instanceof OffsetDeleteRequestData delete ? delete.groupId() : "";
    boolean isTrial = MessageFields.isTrial(request);
    call.audit(
        actor,
        (response, isRecorded) -> report(actor, named, subject, response, isRecorded || isTrial));
    api.handle(call, request);
  }

  /** {@code subject} is what the whole request is about, if the response does not repeat it. */
  private void report(
      Actor actor, String named, String subject, ApiMessage response, boolean onlyFailures) {
    List<Item> items = new ArrayList<>();
    for (MessageFields.Failure failure : MessageFields.failuresIn(response)) {
      String target = failure.names().isEmpty() ? named : failure.names();
      items.add(new Item(target, failure.error().name(), resultOf(failure.error())));
    }
    // Without a command, the parts that succeeded have no other record.
    if (!onlyFailures) {
      // The lack of an error is no success: a part that asks for nothing is not even authorized.
      String succeeded = MessageFields.successesIn(response);
      if (!succeeded.isEmpty()) {
        items.add(new Item((subject + " " + succeeded).strip(), "", Result.DONE));
      } else if (items.isEmpty()) {
        items.add(new Item(named, "nothing was done", Result.REFUSED));
      }
    }
    if (!items.isEmpty()) {
      cluster.audit().report(actor, signature().key().name, items);
    }
  }

  /** Whether any API's response says that the client lacks a right. */
  public static boolean isDenial(ApiMessage response) {
    return MessageFields.hasError(response, error -> resultOf(error) == Result.DENIED);
  }

  private static Result resultOf(Errors error) {
    if (error.name().endsWith("_AUTHORIZATION_FAILED")) {
      return Result.DENIED;
    }
    // A leader that has lost its place may have deleted messages before it did.
    boolean isUnknown = error == Errors.REQUEST_TIMED_OUT || error == Errors.NOT_LEADER_OR_FOLLOWER;
    return isUnknown ? Result.UNKNOWN : Result.REFUSED;
  }
}
