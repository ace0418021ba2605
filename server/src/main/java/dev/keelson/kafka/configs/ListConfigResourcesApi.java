package dev.keelson.kafka.configs;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.SlowResponses;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Lists what has settings: the nodes, the topics, and the groups for which any are set. */
public record ListConfigResourcesApi(Cluster cluster, SlowResponses answers)
    implements Api<ListConfigResourcesRequestData> {
  @Override
  public Signature<ListConfigResourcesRequestData> signature() {
    return new Signature<>(
        ApiKeys.LIST_CONFIG_RESOURCES, 0, 1, ListConfigResourcesRequestData::new);
  }

  @Override
  public void handle(Call call, ListConfigResourcesRequestData request) {
    var response = new ListConfigResourcesResponseData();
    if (!call.mayOnCluster(AclOperation.DESCRIBE_CONFIGS)) {
      call.reply(response.setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code()));
    } else if (call.version() == 0) {
      call.reply(response); // This version asks only for subscriptions to clients' metrics.
    } else {
      answers.answer(call, cluster.metadata().topics().size(), () -> plan(request, response));
    }
  }

  private SlowResponses.Work plan(
      ListConfigResourcesRequestData request, ListConfigResourcesResponseData response) {
    Metadata metadata = cluster.metadata();
    if (wants(request, ConfigResource.Type.BROKER)) {
      metadata
          .nodes()
          .forEach(node -> add(response, ConfigResource.Type.BROKER, Integer.toString(node.id())));
    }
    if (wants(request, ConfigResource.Type.GROUP)) {
      QueueSettings.STORED
          .names(metadata)
          .forEach(group -> add(response, ConfigResource.Type.GROUP, group));
    }
    List<Topic> topics = wants(request, ConfigResource.Type.TOPIC) ? metadata.topics() : List.of();
    Function<Topic, IntSupplier> step =
        topic ->
            () -> {
              add(response, ConfigResource.Type.TOPIC, topic.name());
              return 1;
            };
    return new SlowResponses.Work(response, topics.stream().map(step).iterator());
  }

  private static boolean wants(ListConfigResourcesRequestData request, ConfigResource.Type type) {
    return request.resourceTypes().isEmpty() || request.resourceTypes().contains(type.id());
  }

  private static void add(
      ListConfigResourcesResponseData response, ConfigResource.Type type, String name) {
    response
        .configResources()
        .add(
            new ListConfigResourcesResponseData.ConfigResource()
                .setResourceType(type.id())
                .setResourceName(name));
  }
}
