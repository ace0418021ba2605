package dev.keelson.kafka.groups;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.directory.QueueErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Shows share groups' starts and lag, as their partitions' leaders have them. */
record DescribeShareGroupOffsetsApi(QueueDirectory directory, MetadataWaiters waiters)
    implements Api<DescribeShareGroupOffsetsRequestData> {
  private static final int WEIGHT_PER_PARTITION = 300;

  @Override
  public Signature<DescribeShareGroupOffsetsRequestData> signature() {
    return new Signature<>(
        ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS, 0, 1, DescribeShareGroupOffsetsRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeShareGroupOffsetsRequestData request) {
    var response = new DescribeShareGroupOffsetsResponseData();
    waiters.requireConfirmation(
        call,
        () ->
            Countdown.forEach(
                call,
                request.groups(),
                (asked, done) -> {
                  var result = new DescribeShareGroupOffsetsResponseGroup();
                  response.groups().add(result.setGroupId(asked.groupId()));
                  describe(call, asked, result, done);
                },
                () -> call.reply(response)));
  }

  private void describe(
      Call call,
      DescribeShareGroupOffsetsRequestGroup asked,
      DescribeShareGroupOffsetsResponseGroup result,
      Runnable next) {
    if (!call.may(AclOperation.DESCRIBE, ResourceType.GROUP, asked.groupId())) {
      refuse(result, Errors.GROUP_AUTHORIZATION_FAILED, next);
      return;
    }
    directory.streamsOf(
        new QueueDirectory.Ask(asked.groupId(), call.caller()),
        streams ->
            fill(
                call,
                asked.topics() == null ? all(call, streams) : asked.topics(),
                true,
                result,
                next),
        error -> {
          if (error == Errors.GROUP_ID_NOT_FOUND) {
            // As in Kafka, such a group has no starts.
            fill(call, asked.topics() == null ? List.of() : asked.topics(), false, result, next);
          } else {
            refuse(result, error, next);
          }
        });
  }

  private static void refuse(
      DescribeShareGroupOffsetsResponseGroup result, Errors error, Runnable next) {
    result.setErrorCode(error.code()).setErrorMessage(QueueErrors.explain(error)).topics().clear();
    next.run();
  }

  private static List<DescribeShareGroupOffsetsRequestTopic> all(Call call, List<Topic> streams) {
    return streams.stream()
        .filter(
            topic -> call.rights().allow(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name()))
        .map(
            topic ->
                new DescribeShareGroupOffsetsRequestTopic()
                    .setTopicName(topic.name())
                    .setPartitions(IntStream.range(0, topic.partitions()).boxed().toList()))
        .toList();
  }

  private void fill(
      Call call,
      List<DescribeShareGroupOffsetsRequestTopic> topics,
      boolean groupExists,
      DescribeShareGroupOffsetsResponseGroup result,
      Runnable next) {
    long weight =
        WEIGHT_PER_PARTITION * topics.stream().mapToLong(each -> each.partitions().size()).sum();
    call.chargeWork(weight);
    if (!call.reserve(weight)) {
      refuse(result, Errors.COORDINATOR_LOAD_IN_PROGRESS, next);
      return;
    }
    List<Long> ids = new ArrayList<>();
    List<DescribeShareGroupOffsetsResponsePartition> awaited = new ArrayList<>();
    for (var asked : topics) {
      var shown = new DescribeShareGroupOffsetsResponseTopic().setTopicName(asked.topicName());
      result.topics().add(shown);
      boolean may = call.may(AclOperation.DESCRIBE, ResourceType.TOPIC, asked.topicName());
      Topic topic = may ? directory.cluster().metadata().topic(asked.topicName()) : null;
      if (topic != null) {
        shown.setTopicId(Routing.idOf(topic));
      }
      for (int number : asked.partitions()) {
        var partition = new DescribeShareGroupOffsetsResponsePartition().setPartitionIndex(number);
        shown.partitions().add(partition.setStartOffset(-1));
        if (!may) {
          partition.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        } else if (groupExists && topic != null && topic.partitionId(number) >= 0) {
          ids.add(topic.partitionId(number));
          awaited.add(partition);
        }
      }
    }
    directory.count(
        result.groupId(),
        ids,
        found -> {
          for (int i = 0; i < found.size(); i++) {
            QueueCounts counts = found.get(i).counts();
            if (!found.get(i).isAnswered()) {
              // The admin client would pass over an error for one partition.
              refuse(result, Errors.COORDINATOR_LOAD_IN_PROGRESS, next);
              return;
            } else if (counts != null) {
              awaited
                  .get(i)
                  .setStartOffset(counts.startOffset())
                  .setLeaderEpoch(counts.leaderEpoch())
                  .setLag(counts.lag());
            }
          }
          next.run();
        });
  }
}
