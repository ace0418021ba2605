package dev.keelson.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Short ways to write the usual requests, and to read their answers. */
final class KafkaRequests {
  private KafkaRequests() {}

  static ByteBuffer batch(String... values) {
    return batch(Compression.NONE, values);
  }

  static ByteBuffer batch(Compression compression, String... values) {
    SimpleRecord[] records =
        Arrays.stream(values)
            .map(value -> new SimpleRecord(1_000, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return RecordBatches.copy(MemoryRecords.withRecords(compression, records).buffer());
  }

  static List<String> values(BaseRecords records) {
    var values = new ArrayList<String>();
    ((MemoryRecords) records)
        .records()
        .forEach(r -> values.add(UTF_8.decode(r.value()).toString()));
    return values;
  }

  static ProduceRequestData produce(String topic, ByteBuffer batch) {
    var partition = new PartitionProduceData().setRecords(MemoryRecords.readableRecords(batch));
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(new TopicProduceData().setName(topic).setPartitionData(List.of(partition)));
    return request;
  }

  static PartitionProduceResponse only(ProduceResponseData response) {
    return response.responses().iterator().next().partitionResponses().getFirst();
  }

  static Errors errorOf(ProduceResponseData response) {
    return Errors.forCode(only(response).errorCode());
  }

  /** A long poll of partitions 0, 1 and so on, at these offsets. */
  static FetchRequestData fetch(String topic, long... offsets) {
    var asked = new FetchTopic().setTopic(topic);
    for (int partition = 0; partition < offsets.length; partition++) {
      asked.partitions().add(at(partition, offsets[partition]));
    }
    var request = new FetchRequestData().setMinBytes(1).setMaxWaitMs(5_000);
    request.topics().add(asked);
    return request;
  }

  static FetchPartition at(int partition, long offset) {
    return new FetchPartition()
        .setPartition(partition)
        .setFetchOffset(offset)
        .setPartitionMaxBytes(1 << 20);
  }

  static ListOffsetsRequestData listOffsets(String topic, long timestamp) {
    var partition = new ListOffsetsPartition().setTimestamp(timestamp);
    return new ListOffsetsRequestData()
        .setTopics(
            List.of(new ListOffsetsTopic().setName(topic).setPartitions(List.of(partition))));
  }

  static MetadataRequestData metadata(String... topics) {
    return new MetadataRequestData()
        .setTopics(
            Arrays.stream(topics).map(name -> new MetadataRequestTopic().setName(name)).toList());
  }

  static DescribeProducersRequestData describeProducers(String topic) {
    var request = new DescribeProducersRequestData();
    request
        .topics()
        .add(
            new DescribeProducersRequestData.TopicRequest()
                .setName(topic)
                .setPartitionIndexes(List.of(0)));
    return request;
  }

  static ElectLeadersRequestData electLeader(String topic) {
    var request = new ElectLeadersRequestData();
    request
        .topicPartitions()
        .add(
            new ElectLeadersRequestData.TopicPartitions()
                .setTopic(topic)
                .setPartitions(List.of(0)));
    return request;
  }

  static AlterPartitionReassignmentsRequestData reassign(String topic, List<Integer> nodes) {
    var partitions = List.of(new ReassignablePartition().setReplicas(nodes));
    return new AlterPartitionReassignmentsRequestData()
        .setTopics(List.of(new ReassignableTopic().setName(topic).setPartitions(partitions)));
  }
}
