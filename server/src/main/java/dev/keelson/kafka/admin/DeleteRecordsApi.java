package dev.keelson.kafka.admin;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.network.Frames;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.jspecify.annotations.Nullable;

/** Moves the start of partitions forward. */
public final class DeleteRecordsApi implements Api<DeleteRecordsRequestData> {
  private final Routing routing;

  public DeleteRecordsApi(Routing routing) {
    this.routing = routing;
  }

  @Override
  public Signature<DeleteRecordsRequestData> signature() {
    return new Signature<>(ApiKeys.DELETE_RECORDS, 0, 2, DeleteRecordsRequestData::new);
  }

  @Override
  public void handle(Call call, DeleteRecordsRequestData request) {
    call.holdLaterRequests();
    var response = new DeleteRecordsResponseData();
    var parts = new Countdown(() -> call.reply(response));
    for (var topic : request.topics()) {
      var answers = new DeleteRecordsTopicResult().setName(topic.name());
      response.topics().add(answers);
      Frames.presize(answers.partitions(), topic.partitions().size());
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        var answer =
            new DeleteRecordsPartitionResult().setPartitionIndex(index).setLowWatermark(-1);
        answers.partitions().add(answer);
        parts.begin();
        routing.confirmLeader(
            call,
            new Routing.Question(AclOperation.DELETE, topic.name(), index, -1),
            leadership ->
                trim(routing.topic(topic.name()), leadership, partition.offset(), answer, parts),
            error -> end(answer, error, parts));
      }
    }
    parts.seal();
  }

  private static void trim(
      @Nullable Topic topic,
      LeaderHandle leadership,
      long asked,
      DeleteRecordsPartitionResult answer,
      Countdown parts) {
    long offset = asked == DeleteRecordsRequest.HIGH_WATERMARK ? leadership.endOffset() : asked;
    if (topic != null && topic.settings().internal()) {
      end(answer, TopicRefusals.INTERNAL_TOPIC.error(), parts);
    } else if (offset < 0 || offset > leadership.endOffset()) {
      end(answer, Errors.OFFSET_OUT_OF_RANGE, parts);
    } else {
      leadership.trimBefore(
          offset,
          outcome -> {
            boolean saved = outcome instanceof Outcome.Saved;
            if (saved) {
              answer.setLowWatermark(Math.max(offset, leadership.startOffset()));
            }
            end(answer, saved ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER, parts);
          });
    }
  }

  private static void end(DeleteRecordsPartitionResult answer, Errors error, Countdown parts) {
    answer.setErrorCode(error.code());
    parts.end();
  }
}
