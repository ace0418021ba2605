package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.record.RecordBatches;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.junit.jupiter.api.Test;

class LateDeleteRecordsTest {
  @Test
  void requestToDeleteAllSparesWhatCameAfterItWasGivenUp() {
    var node = new TestKafkaListener();
    long partitionId = node.cluster.addTopic("scans", 1, TopicSettings.DEFAULT).partitionId(0);
    var all = List.of(new DeleteRecordsPartition().setOffset(DeleteRecordsRequest.HIGH_WATERMARK));
    var topic = new DeleteRecordsTopic().setName("scans").setPartitions(all);
    var client = node.connect();
    client.send(2, new DeleteRecordsRequestData().setTopics(List.of(topic)));
    node.runMillis(100);
    client.hangUp();

    var leadership = node.memoryPartitions.lead(partitionId, 1);
    leadership.append(RecordBatches.build(new SimpleRecord(0, new byte[1])), _ -> {});
    node.cluster.announce(partitionId, new LeaderAndEpoch(1, 1));
    node.runMillis(1_000);

    assertThat(leadership.endOffset()).isOne();
    assertThat(leadership.startOffset()).isZero();
  }

  @Test
  void javasRequestToDeleteAllMustBeRepeatedIfItMayHaveBeenSentLongAgo() {
    var node = new TestKafkaListener();
    var leadership = node.lead("scans");
    var all = List.of(new DeleteRecordsPartition().setOffset(DeleteRecordsRequest.HIGH_WATERMARK));
    var topic = new DeleteRecordsTopic().setName("scans").setPartitions(all);
    var request = new DeleteRecordsRequestData().setTopics(List.of(topic));
    var client = node.connect();
    client.send(
        3,
        new ApiVersionsRequestData()
            .setClientSoftwareName("apache-kafka-java")
            .setClientSoftwareVersion("4.4.0"));
    node.runMillis(5_000);
    leadership.append(RecordBatches.build(new SimpleRecord(0, new byte[1])), _ -> {});

    client.send(2, request);
    node.runMillis(100);
    assertThat(leadership.startOffset()).isZero();

    client.send(2, request);
    node.runMillis(100);
    assertThat(leadership.startOffset()).as("after a living client's retry").isOne();
  }

  @Test
  void deletionWhoseLeaderLosesItsPlaceIsAuditedAsUnknown() {
    var node = new TestKafkaListener();
    var leadership = node.lead("scans");
    leadership.append(RecordBatches.build(new SimpleRecord(0, new byte[1])), _ -> {});
    leadership.losesPlaceInTrim = true;
    var first = List.of(new DeleteRecordsPartition().setOffset(1));
    var topic = new DeleteRecordsTopic().setName("scans").setPartitions(first);

    node.connect().send(2, new DeleteRecordsRequestData().setTopics(List.of(topic)));
    node.runMillis(1_000);

    assertThat(leadership.startOffset()).isOne();
    assertThat(node.cluster.reported)
        .extracting(AuditRecord.Item::result)
        .containsExactly(AuditRecord.Result.UNKNOWN);
  }
}
