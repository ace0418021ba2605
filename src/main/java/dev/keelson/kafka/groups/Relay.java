package dev.keelson.kafka.groups;

import dev.keelson.group.Caller;
import dev.keelson.group.Groups;
import dev.keelson.group.Reply;
import dev.keelson.kafka.Call;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Passes a request to its group's coordinator, if the client may make it. */
record Relay(Groups groups) {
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
    Reply<R> reply = Reply.to(done, failure);
    if (call.may(operation, ResourceType.GROUP, group)) {
      var caller = new Caller(call.clientId(), "/" + call.client().host());
      groups.call(group, caller, request, call.version(), reply);
    } else {
      reply.refuse(Errors.GROUP_AUTHORIZATION_FAILED);
    }
  }
}
