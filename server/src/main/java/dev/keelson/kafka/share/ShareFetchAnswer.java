package dev.keelson.kafka.share;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.queue.Taken;
import dev.keelson.queue.directory.QueueErrors;
import dev.keelson.record.Refusal;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData.AcquiredRecords;
import org.apache.kafka.common.message.ShareFetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ShareFetchResponseData.PartitionData;
import org.apache.kafka.common.message.ShareFetchResponseData.ShareFetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Gathers a ShareFetch's response. It names only the partitions of which it has news. */
final class ShareFetchAnswer {
  private final Routing routing;
  private final ShareFetchResponseData response = new ShareFetchResponseData();
  private final Map<SharePartition, PartitionData> partitions = new TreeMap<>();
  private int recordBytes;

  ShareFetchAnswer(Routing routing) {
    this.routing = routing;
  }

  private PartitionData of(SharePartition partition) {
    return partitions.computeIfAbsent(
        partition,
        _ -> {
          var data = new PartitionData().setPartitionIndex(partition.number());
          data.currentLeader().setLeaderId(-1).setLeaderEpoch(-1);
          return data.setRecords(MemoryRecords.EMPTY);
        });
  }

  void acknowledged(SharePartition partition, Refusal result) {
    of(partition)
        .setAcknowledgeErrorCode(result.code())
        .setAcknowledgeErrorMessage(result.message());
  }

  void refused(SharePartition partition, Errors error) {
    of(partition).setErrorCode(error.code());
  }

  /**
   * For a queue that could not be asked. Java's consumer fails on any error that it does not expect
   * here. It logs UNKNOWN_SERVER_ERROR and goes on.
   */
  void failed(SharePartition partition, Errors error) {
    String lasting = QueueErrors.explain(error);
    String why = lasting == null ? QueueErrors.explainPassing(error) : lasting;
    if (why != null) {
      of(partition).setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code()).setErrorMessage(why);
    } else if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
      refused(partition, error);
    }
  }

  void redirect(SharePartition partition, LeaderAndEpoch leader) {
    refused(partition, Errors.NOT_LEADER_OR_FOLLOWER);
    Node node = routing.node(leader.node());
    if (node != null) {
      of(partition).currentLeader().setLeaderId(leader.node()).setLeaderEpoch(leader.epoch());
      if (response.nodeEndpoints().find(node.id()) == null) {
        response
            .nodeEndpoints()
            .add(
                new NodeEndpoint()
                    .setNodeId(node.id())
                    .setHost(node.kafka().bareHost())
                    .setPort(node.kafka().port())
                    .setRack(Routing.rackOf(node)));
      }
    }
  }

  void add(SharePartition partition, Taken.Jobs jobs) {
    ByteBuffer batches = jobs.joinedBatches();
    recordBytes += batches.remaining();
    PartitionData data = of(partition).setRecords(MemoryRecords.readableRecords(batches));
    for (Taken.Locked range : jobs.locked()) {
      data.acquiredRecords()
          .add(
              new AcquiredRecords()
                  .setFirstOffset(range.firstOffset())
                  .setLastOffset(range.lastOffset())
                  .setDeliveryCount((short) range.delivery()));
    }
  }

  int recordBytes() {
    return recordBytes;
  }

  ShareFetchResponseData response(int lockMillis) {
    ShareFetchableTopicResponse topic = null;
    for (var partition : partitions.entrySet()) {
      if (topic == null || !topic.topicId().equals(partition.getKey().topicId())) {
        topic = new ShareFetchableTopicResponse().setTopicId(partition.getKey().topicId());
        response.responses().add(topic);
      }
      topic.partitions().add(partition.getValue());
    }
    return response.setAcquisitionLockTimeoutMs(lockMillis);
  }
}
