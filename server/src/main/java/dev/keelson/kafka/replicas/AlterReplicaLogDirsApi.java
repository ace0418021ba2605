package dev.keelson.kafka.replicas;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirPartitionResult;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Confirms that a replica is in this node's one log directory. The plans that {@code
 * kafka-reassign-partitions} prints name each replica's directory, and executing one asks for that.
 */
public record AlterReplicaLogDirsApi(Cluster cluster, DataFolder folder)
    implements Api<AlterReplicaLogDirsRequestData> {
  @Override
  public Signature<AlterReplicaLogDirsRequestData> signature() {
    return new Signature<>(
        ApiKeys.ALTER_REPLICA_LOG_DIRS, 1, 2, AlterReplicaLogDirsRequestData::new);
  }

  @Override
  public void handle(Call call, AlterReplicaLogDirsRequestData request) {
    var response = new AlterReplicaLogDirsResponseData();
    boolean isAllowed = call.mayOnCluster(AclOperation.ALTER);
    for (var directory : request.dirs()) {
      for (var topic : directory.topics()) {
        var answers = new AlterReplicaLogDirTopicResult().setTopicName(topic.name());
        response.results().add(answers);
        for (int index : topic.partitions()) {
          Errors error =
              isAllowed
                  ? check(directory.path(), topic.name(), index)
                  : Errors.CLUSTER_AUTHORIZATION_FAILED;
          answers
              .partitions()
              .add(
                  new AlterReplicaLogDirPartitionResult()
                      .setPartitionIndex(index)
                      .setErrorCode(error.code()));
        }
      }
    }
    call.reply(response);
  }

  private Errors check(String path, String name, int index) {
    if (!path.equals(folder.path())) {
      return Errors.LOG_DIR_NOT_FOUND;
    }
    Topic topic = cluster.metadata().topic(name);
    Placement placement =
        topic == null ? null : cluster.metadata().placement(topic.partitionId(index));
    // The tool asks again after this error, until the node has heard of the move.
    return placement == null || placement.slotOf(cluster.self()) == null
        ? Errors.REPLICA_NOT_AVAILABLE
        : Errors.NONE;
  }
}
