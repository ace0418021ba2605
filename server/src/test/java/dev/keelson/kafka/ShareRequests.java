package dev.keelson.kafka;

import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestPartition;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;

/** Sound requests of a share consumer, for partition 0 unless they say otherwise. */
final class ShareRequests {
  static final String GROUP = "dispatch";
  static final byte ACCEPT = 1;
  static final byte RELEASE = 2;
  static final byte REJECT = 3;
  static final byte RENEW = 4;

  private ShareRequests() {}

  static ShareGroupHeartbeatRequestData join(String member, String... topics) {
    return beat(member, 0).setSubscribedTopicNames(List.of(topics));
  }

  static ShareGroupHeartbeatRequestData beat(String member, int epoch) {
    return new ShareGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(member)
        .setMemberEpoch(epoch);
  }

  static AlterShareGroupOffsetsRequestData reset(String stream, long offset) {
    var topic = new AlterShareGroupOffsetsRequestTopic().setTopicName(stream);
    topic.partitions().add(new AlterShareGroupOffsetsRequestPartition().setStartOffset(offset));
    var alter = new AlterShareGroupOffsetsRequestData().setGroupId(GROUP);
    alter.topics().add(topic);
    return alter;
  }

  /** Adds these partitions to the session. */
  static ShareFetchRequestData fetch(String member, int epoch, Uuid topicId, int... partitions) {
    var fetch = new ShareFetchRequestData().setGroupId(GROUP).setMemberId(member);
    var topic = new ShareFetchRequestData.FetchTopic().setTopicId(topicId);
    for (int partition : partitions) {
      topic
          .partitions()
          .add(new ShareFetchRequestData.FetchPartition().setPartitionIndex(partition));
    }
    fetch.topics().add(topic);
    return fetch.setShareSessionEpoch(epoch).setMaxWaitMs(300).setMaxRecords(10);
  }

  static ShareFetchRequestData fetchAndAcknowledge(
      String member, int epoch, Uuid topicId, long first, long last, Byte... types) {
    var fetch = fetch(member, epoch, topicId, 0);
    var batch =
        new ShareFetchRequestData.AcknowledgementBatch().setAcknowledgeTypes(List.of(types));
    fetch
        .topics()
        .iterator()
        .next()
        .partitions()
        .iterator()
        .next()
        .setAcknowledgementBatches(List.of(batch.setFirstOffset(first).setLastOffset(last)));
    return fetch;
  }

  static ShareAcknowledgeRequestData acknowledge(
      String member, int epoch, Uuid topicId, long first, long last, Byte... types) {
    var batch = new ShareAcknowledgeRequestData.AcknowledgementBatch();
    batch.setFirstOffset(first).setLastOffset(last).setAcknowledgeTypes(List.of(types));
    var topic = new ShareAcknowledgeRequestData.AcknowledgeTopic().setTopicId(topicId);
    topic
        .partitions()
        .add(
            new ShareAcknowledgeRequestData.AcknowledgePartition()
                .setAcknowledgementBatches(List.of(batch)));
    var request = new ShareAcknowledgeRequestData().setGroupId(GROUP).setMemberId(member);
    request.topics().add(topic);
    return request.setShareSessionEpoch(epoch).setIsRenewAck(List.of(types).contains(RENEW));
  }
}
