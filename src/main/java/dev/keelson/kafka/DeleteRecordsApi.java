package dev.keelson.kafka;

import dev.keelson.cluster.Topic;
import dev.keelson.stream.Outcome;
import dev.keelson.stream.Tenure;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.jspecify.annotations.Nullable;

/** Moves the start of streams forward. */
final class DeleteRecordsApi implements Api<DeleteRecordsRequestData> {
  private final Routing routing;

  DeleteRecordsApi(Routing routing) {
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
            tenure -> trim(routing.topic(topic.name()), tenure, partition.offset(), answer, parts),
            error -> end(answer, error, parts));
      }
    }
    parts.seal();
  }

  private static void trim(
      @Nullable Topic topic,
      Tenure tenure,
      long asked,
      DeleteRecordsPartitionResult answer,
      Countdown parts) {
    long offset = asked == DeleteRecordsRequest.HIGH_WATERMARK ? tenure.endOffset() : asked;
    if (topic != null && topic.settings().internal()) {
      end(answer, Verdicts.INTERNAL_TOPIC.error(), parts);
    } else if (offset < 0 || offset > tenure.endOffset()) {
      end(answer, Errors.OFFSET_OUT_OF_RANGE, parts);
    } else {
      tenure.trimBefore(
          offset,
          outcome -> {
            boolean saved = outcome instanceof Outcome.Saved;
            if (saved) {
              answer.setLowWatermark(Math.max(offset, tenure.startOffset()));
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
