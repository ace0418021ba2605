package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.Routing;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.protocol.ApiKeys;

/** Lists the live nodes, as {@link MetadataApi} does. */
public final class DescribeClusterApi implements Api<DescribeClusterRequestData> {
  private final Cluster cluster;
  private final Routing routing;

  public DescribeClusterApi(Cluster cluster, Routing routing) {
    this.cluster = cluster;
    this.routing = routing;
  }

  @Override
  public Signature<DescribeClusterRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_CLUSTER, 0, 0, DescribeClusterRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeClusterRequestData request) {
    var response =
        new DescribeClusterResponseData()
            .setClusterId(routing.clusterId())
            .setControllerId(cluster.self());
    for (Node node : routing.liveNodes()) {
      response
          .brokers()
          .add(
              new DescribeClusterBroker()
                  .setBrokerId(node.id())
                  .setHost(node.kafka().host())
                  .setPort(node.kafka().port())
                  .setRack(Routing.rackOf(node)));
    }
    call.reply(response);
  }
}
