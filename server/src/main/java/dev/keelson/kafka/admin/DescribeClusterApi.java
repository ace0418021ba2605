package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.Routing;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Lists the live nodes, as {@link MetadataApi} does. On request it lists the others too, as fenced.
 */
public final class DescribeClusterApi implements Api<DescribeClusterRequestData> {
  private final Cluster cluster;
  private final Routing routing;

  public DescribeClusterApi(Cluster cluster, Routing routing) {
    this.cluster = cluster;
    this.routing = routing;
  }

  @Override
  public Signature<DescribeClusterRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_CLUSTER, 0, 2, DescribeClusterRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeClusterRequestData request) {
    var response =
        new DescribeClusterResponseData()
            .setClusterId(routing.clusterId())
            .setControllerId(cluster.self());
    if (request.endpointType() != EndpointType.BROKER.id()) {
      call.reply(
          response
              .setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code())
              .setErrorMessage("Keelson has no separate controllers. Use --bootstrap-server."));
      return;
    }
    if (request.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(authorizedOperations(call));
    }
    for (Node node :
        request.includeFencedBrokers() ? cluster.metadata().nodes() : routing.liveNodes()) {
      response
          .brokers()
          .add(
              new DescribeClusterBroker()
                  .setBrokerId(node.id())
                  .setHost(node.kafka().bareHost())
                  .setPort(node.kafka().port())
                  .setRack(Routing.rackOf(node))
                  .setIsFenced(!routing.isUp(node.id())));
    }
    call.reply(response);
  }

  static int authorizedOperations(Call call) {
    return call.mayOnCluster(AclOperation.DESCRIBE)
        ? call.authorizedOperations(ResourceType.CLUSTER, Resource.CLUSTER_NAME)
        : 0;
  }
}
