package dev.keelson.kafka.groups;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.directory.QueueErrors;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData.DeleteShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Deletes the queues in some streams, of a share group that has no workers. */
record DeleteShareGroupOffsetsApi(
    CoordinatorRelay relay, QueueDirectory directory, MetadataWaiters waiters)
    implements Api<DeleteShareGroupOffsetsRequestData> {
  @Override
  public Signature<DeleteShareGroupOffsetsRequestData> signature() {
    return new Signature<>(
        ApiKeys.DELETE_SHARE_GROUP_OFFSETS, 0, 0, DeleteShareGroupOffsetsRequestData::new);
  }

  @Override
  public void handle(Call call, DeleteShareGroupOffsetsRequestData request) {
    String group = request.groupId();
    if (!call.may(AclOperation.DELETE, ResourceType.GROUP, group)) {
      call.reply(failed(Errors.GROUP_AUTHORIZATION_FAILED));
      return;
    }
    relay.recordDeletions(
        call,
        signature().key(),
        List.of(group),
        "",
        mayBeSent -> {
          if (mayBeSent.test(group)) {
            waiters.requireConfirmation(call, () -> delete(call, request));
          } else {
            call.reply(failed(Errors.COORDINATOR_LOAD_IN_PROGRESS));
          }
        });
  }

  private void delete(Call call, DeleteShareGroupOffsetsRequestData request) {
    var response = new DeleteShareGroupOffsetsResponseData();
    List<Topic> streams = new ArrayList<>();
    for (String name :
        request.topics().stream().map(each -> each.topicName()).distinct().toList()) {
      Topic topic = directory.cluster().metadata().topic(name);
      Refusal refusal = TopicRefusals.onChanging(call, AclOperation.READ, name, topic);
      var shown = new DeleteShareGroupOffsetsResponseTopic().setTopicName(name);
      response.responses().add(shown);
      if (refusal != null) {
        shown.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
      } else if (topic != null) {
        streams.add(topic);
        shown.setTopicId(Routing.idOf(topic));
      }
    }
    directory.delete(
        new QueueDirectory.Ask(request.groupId(), call.caller(), call.requester()),
        streams,
        error -> call.reply(error == Errors.NONE ? response : failed(error)));
  }

  private static DeleteShareGroupOffsetsResponseData failed(Errors error) {
    return new DeleteShareGroupOffsetsResponseData()
        .setErrorCode(error.code())
        .setErrorMessage(QueueErrors.explain(error));
  }
}
