package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.TopicRefusals;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Shows topics' settings. Brokers and other resources have none that Kafka's tools know, so they
 * get an empty list.
 */
public final class DescribeConfigsApi implements Api<DescribeConfigsRequestData> {
  private final Cluster cluster;
  private final MetadataWaiters metadataWaiters;

  public DescribeConfigsApi(Cluster cluster, MetadataWaiters metadataWaiters) {
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
  }

  @Override
  public Signature<DescribeConfigsRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_CONFIGS, 1, 4, DescribeConfigsRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeConfigsRequestData request) {
    metadataWaiters.awaitTopics(
        call,
        () ->
            request.resources().stream()
                .filter(DescribeConfigsApi::isTopic)
                .allMatch(asked -> cluster.metadata().topic(asked.resourceName()) != null),
        () -> call.reply(describe(call, request)));
  }

  private static boolean isTopic(DescribeConfigsResource asked) {
    return asked.resourceType() == ConfigResource.Type.TOPIC.id();
  }

  private DescribeConfigsResponseData describe(Call call, DescribeConfigsRequestData request) {
    var response = new DescribeConfigsResponseData();
    Set<String> seen = new HashSet<>();
    for (DescribeConfigsResource asked : request.resources()) {
      var answer =
          new DescribeConfigsResult()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName())
              .setErrorMessage(null);
      response.results().add(answer);
      if (!isTopic(asked)) {
        continue;
      }
      Topic topic = cluster.metadata().topic(asked.resourceName());
      if (!call.may(AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, asked.resourceName())) {
        answer.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      } else if (topic == null) {
        answer.setErrorCode(
            TopicRefusals.onMissing(cluster, Errors.UNKNOWN_TOPIC_OR_PARTITION).code());
      } else if (!seen.add(topic.name())) {
        answer.setErrorCode(TopicRefusals.NAMED_TWICE.code());
      } else {
        List<String> keys = Objects.requireNonNullElse(asked.configurationKeys(), List.of());
        configsOf(topic).stream()
            .filter(config -> keys.isEmpty() || keys.contains(config.name()))
            .forEach(config -> answer.configs().add(show(config, request.includeSynonyms())));
      }
    }
    return response;
  }

  private List<TopicConfigs.Config> configsOf(Topic topic) {
    var placement = Objects.requireNonNull(cluster.metadata().placement(topic.partitionId(0)));
    return TopicConfigs.describe(topic.settings(), placement.slots().size());
  }

  private static DescribeConfigsResourceResult show(TopicConfigs.Config config, boolean synonyms) {
    var shown =
        new DescribeConfigsResourceResult()
            .setName(config.name())
            .setValue(config.value())
            .setReadOnly(config.readOnly())
            .setConfigSource(config.source())
            .setConfigType(config.type().id())
            .setDocumentation(null);
    if (synonyms) {
      shown
          .synonyms()
          .add(
              new DescribeConfigsSynonym()
                  .setName(config.name())
                  .setValue(config.value())
                  .setSource(config.source()));
    }
    return shown;
  }
}
