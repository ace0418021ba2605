package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Changes topics' settings. */
public final class IncrementalAlterConfigsApi implements Api<IncrementalAlterConfigsRequestData> {
  private static final Refusal ONLY_TOPICS =
      new Refusal(Errors.INVALID_REQUEST, "Only a topic's settings can be changed this way.");

  private final Cluster cluster;
  private final MetadataWaiters metadataWaiters;

  public IncrementalAlterConfigsApi(Cluster cluster, MetadataWaiters metadataWaiters) {
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
  }

  @Override
  public Signature<IncrementalAlterConfigsRequestData> signature() {
    return new Signature<>(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1, IncrementalAlterConfigsRequestData::new);
  }

  @Override
  public void handle(Call call, IncrementalAlterConfigsRequestData request) {
    call.holdLaterRequests();
    metadataWaiters.awaitTopics(
        call,
        () ->
            request.resources().stream()
                .filter(IncrementalAlterConfigsApi::isTopic)
                .allMatch(asked -> cluster.metadata().topic(asked.resourceName()) != null),
        () -> alter(call, request));
  }

  private static boolean isTopic(AlterConfigsResource asked) {
    return asked.resourceType() == ConfigResource.Type.TOPIC.id();
  }

  private void alter(Call call, IncrementalAlterConfigsRequestData request) {
    var response = new IncrementalAlterConfigsResponseData();
    var commands = new Countdown(() -> call.reply(response));
    Set<String> seen = new HashSet<>();
    for (AlterConfigsResource asked : request.resources()) {
      String name = asked.resourceName();
      var answer =
          new AlterConfigsResourceResponse()
              .setResourceType(asked.resourceType())
              .setResourceName(name)
              .setErrorMessage(null);
      response.responses().add(answer);
      Topic topic = cluster.metadata().topic(name);
      TopicConfigs changes = changesIn(asked);
      Refusal refusal =
          isTopic(asked)
              ? TopicRefusals.onChanging(cluster, call, AclOperation.ALTER_CONFIGS, name, topic)
              : ONLY_TOPICS;
      if (refusal == null) {
        refusal = seen.add(name) ? changes.refusal() : TopicRefusals.NAMED_TWICE;
      }
      fill(answer, refusal);
      if (refusal == null && topic != null && !request.validateOnly()) {
        commands.begin();
        cluster.submit(
            call.actor(),
            changes.applyTo(topic),
            result -> {
              fill(answer, TopicRefusals.onItem(result, 0));
              commands.end();
            });
      }
    }
    commands.seal();
  }

  private static TopicConfigs changesIn(AlterConfigsResource asked) {
    var changes = new TopicConfigs();
    for (var config : asked.configs()) {
      if (config.configOperation() == OpType.SET.id()) {
        changes.set(config.name(), config.value());
      } else if (config.configOperation() == OpType.DELETE.id()) {
        changes.set(config.name(), null);
      } else {
        changes.refuse("No setting is a list. Set or delete it instead.");
      }
    }
    return changes;
  }

  private static void fill(AlterConfigsResourceResponse answer, @Nullable Refusal refusal) {
    if (refusal != null) {
      answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
    }
  }
}
