package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.door.FrontDoor;
import dev.keelson.door.GrowthCheck;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Adds partitions to topics. */
public final class CreatePartitionsApi implements Api<CreatePartitionsRequestData> {
  private final Cluster cluster;
  private final FrontDoor door;
  private final MetadataWaiters metadataWaiters;

  public CreatePartitionsApi(Cluster cluster, FrontDoor door, MetadataWaiters metadataWaiters) {
    this.door = door;
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
  }

  @Override
  public Signature<CreatePartitionsRequestData> signature() {
    return new Signature<>(ApiKeys.CREATE_PARTITIONS, 0, 3, CreatePartitionsRequestData::new);
  }

  @Override
  public void handle(Call call, CreatePartitionsRequestData request) {
    call.holdLaterRequests();
    metadataWaiters.awaitTopics(
        call,
        () -> request.topics().stream().allMatch(t -> cluster.metadata().topic(t.name()) != null),
        () -> grow(call, request));
  }

  private void grow(Call call, CreatePartitionsRequestData request) {
    var response = new CreatePartitionsResponseData();
    var commands = new Countdown(() -> call.reply(response));
    Set<String> seen = new HashSet<>();
    for (CreatePartitionsTopic asked : request.topics()) {
      var answer = new CreatePartitionsTopicResult().setName(asked.name());
      response.results().add(answer);
      Topic topic = cluster.metadata().topic(asked.name());
      Refusal refusal =
          seen.add(asked.name()) ? check(call, asked, topic) : TopicRefusals.NAMED_TWICE;
      fill(answer, refusal);
      if (refusal == null && topic != null) {
        commands.begin();
        add(
            call,
            topic,
            new Command.AddPartitions(
                topic.id(), asked.count(), placedOn(asked), request.validateOnly()),
            outcome -> {
              fill(answer, outcome);
              commands.end();
            });
      }
    }
    commands.seal();
  }

  private void add(
      Call call, Topic topic, Command.AddPartitions add, Consumer<@Nullable Refusal> done) {
    var requester = call.requester();
    GrowthCheck.run(
        door,
        topic,
        add.total(),
        refusal -> {
          if (refusal == null) {
            cluster.submit(
                call.actor(),
                requester,
                add,
                result -> done.accept(TopicRefusals.onItem(result, 0)));
          } else {
            done.accept(refusal);
          }
        });
  }

  private @Nullable Refusal check(Call call, CreatePartitionsTopic asked, @Nullable Topic topic) {
    Refusal refusal = TopicRefusals.onChanging(call, AclOperation.ALTER, asked.name(), topic);
    if (refusal != null || topic == null) {
      return refusal;
    }

    return asked.count() > topic.partitions() ? null : TopicRefusals.of(Verdict.INVALID_PARTITIONS);
  }

  private static List<List<Integer>> placedOn(CreatePartitionsTopic asked) {
    return asked.assignments() == null
        ? List.of()
        : asked.assignments().stream().map(partition -> partition.brokerIds()).toList();
  }

  private static void fill(CreatePartitionsTopicResult answer, @Nullable Refusal refusal) {
    if (refusal != null) {
      answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
    }
  }
}
