package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Creates topics, all of one request with one command to the controller. */
public final class CreateTopicsApi implements Api<CreateTopicsRequestData> {
  private final Cluster cluster;
  private final MetadataWaiters metadataWaiters;
  private final BrokerSettings settings;

  public CreateTopicsApi(
      Cluster cluster, MetadataWaiters metadataWaiters, BrokerSettings settings) {
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
    this.settings = settings;
  }

  @Override
  public Signature<CreateTopicsRequestData> signature() {
    return new Signature<>(ApiKeys.CREATE_TOPICS, 2, 7, CreateTopicsRequestData::new);
  }

  @Override
  public void handle(Call call, CreateTopicsRequestData request) {
    // Programs create their topics at every start, and carry on if told that they exist. So that
    // answer comes before any other, and is worth waiting for if this node's metadata is behind.
    List<String> refused =
        request.topics().stream()
            .filter(
                asked ->
                    TopicRefusals.mayCreate(call, asked.name())
                        && configsOf(asked).refusal() != null)
            .map(CreatableTopic::name)
            .toList();
    metadataWaiters.awaitTopics(
        call,
        () -> refused.stream().allMatch(name -> cluster.metadata().topic(name) != null),
        () -> create(call, request));
  }

  private static TopicConfigs configsOf(CreatableTopic asked) {
    var configs = new TopicConfigs();
    asked.configs().forEach(config -> configs.set(config.name(), config.value()));
    return configs;
  }

  private void create(Call call, CreateTopicsRequestData request) {
    var response = new CreateTopicsResponseData();
    Set<String> seen = new HashSet<>();
    List<NewTopic> topics = new ArrayList<>();
    List<CreatableTopicResult> answers = new ArrayList<>();
    for (CreatableTopic asked : request.topics()) {
      if (!seen.add(asked.name())) {
        continue;
      }
      var answer = new CreatableTopicResult().setName(asked.name()).setErrorMessage(null);
      response.topics().add(answer);
      TopicConfigs configs = configsOf(asked);
      Refusal refusal =
          request.topics().findAll(asked.name()).size() > 1
              ? TopicRefusals.NAMED_TWICE
              : check(call, asked, configs);
      if (refusal == null) {
        int partitions =
            asked.numPartitions() == -1 ? settings.defaultPartitions() : asked.numPartitions();
        topics.add(
            new NewTopic(
                asked.name(), partitions, asked.replicationFactor(), configs.overDefaults()));
        answers.add(answer);
      } else {
        answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
      }
    }
    if (topics.isEmpty()) {
      call.reply(response);
      return;
    }
    call.holdLaterRequests();
    cluster.submit(
        call.actor(),
        new Command.CreateTopics(topics, request.validateOnly()),
        result -> {
          for (int item = 0; item < answers.size(); item++) {
            fill(answers.get(item), topics.get(item), TopicRefusals.onItem(result, item));
          }
          call.reply(response);
        });
  }

  private @Nullable Refusal check(Call call, CreatableTopic asked, TopicConfigs configs) {
    if (!TopicRefusals.mayCreate(call, asked.name())) {
      return Refusal.of(Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    Refusal refusal = TopicRefusals.onName(asked.name());
    if (refusal == null) {
      refusal = asked.assignments().isEmpty() ? configs.refusal() : TopicRefusals.NO_ASSIGNMENTS;
    }
    return refusal != null && cluster.metadata().topic(asked.name()) != null
        ? TopicRefusals.of(Verdict.ALREADY_EXISTS)
        : refusal;
  }

  private void fill(CreatableTopicResult answer, NewTopic asked, @Nullable Refusal refusal) {
    if (refusal != null) {
      answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
      return;
    }
    Topic topic = cluster.metadata().topic(asked.name());
    Placement placement = topic == null ? null : cluster.metadata().placement(topic.partitionId(0));
    int replicas = placement == null ? asked.replicas() : placement.slots().size();
    answer.setNumPartitions(asked.partitions()).setReplicationFactor((short) replicas);
    if (topic != null) {
      answer.setTopicId(Routing.idOf(topic));
    }
    for (TopicConfigs.Config config : TopicConfigs.describe(asked.settings(), replicas)) {
      answer
          .configs()
          .add(
              new CreatableTopicConfigs()
                  .setName(config.name())
                  .setValue(config.value())
                  .setReadOnly(config.readOnly())
                  .setConfigSource(config.source()));
    }
  }
}
