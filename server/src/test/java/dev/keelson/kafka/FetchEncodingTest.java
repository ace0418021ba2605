package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.partition.PartitionReader.Isolation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the hand-written responses to Fetch equal, byte for byte, to those of kafka-clients. */
class FetchEncodingTest {
  /** Enough that the count of a topic's partitions takes two bytes. */
  private static final int PARTITIONS = 130;

  private final TestKafkaListener node = new TestKafkaListener();

  static IntStream versions() {
    return IntStream.rangeClosed(4, 18);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void responseWithEveryKindOfPartition(int version) {
    List<MemoryPartitions.Led> scans = node.lead("scans", PARTITIONS);
    MemoryPartitions.Led old = node.lead("old");
    var expected = new FetchResponseData();
    List<PartitionData> partitions = addTopic(expected, "scans");
    partitions.add(saved(0, scans.get(0), "a", "b".repeat(200)));
    partitions.add(saved(1, scans.get(1)).setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code()));
    partitions.add(moved(2, scans.get(2), expected, version));
    partitions.add(moved(3, scans.get(3), expected, version));
    IntStream.range(4, PARTITIONS).forEach(i -> partitions.add(saved(i, scans.get(i))));
    String large = "c".repeat(20_000);
    addTopic(expected, "old").add(saved(0, old, large, large, "d", large));
    old.onDisk = true;

    long[] offsets = new long[PARTITIONS];
    offsets[1] = 9;
    FetchRequestData request = fetch("scans", offsets);
    request.topics().addAll(fetch("old", 0).topics());
    request.topics().forEach(topic -> topic.setTopicId(idOf(topic.topic())));
    TestKafkaListener.Wire consumer = node.connect();
    // So that no version passes for kafkajs's, whose fetches are forwarded.
    consumer.send(0, new ApiVersionsRequestData());
    consumer.answerBytes();
    consumer.send(version, request);
    consumer.answerBytes(); // It does not wait for the disk.
    old.finishDiskReads();
    consumer.send(version, request);
    node.runMillis(2);

    var header = new ResponseHeaderData().setCorrelationId(3);
    short headerVersion = ApiKeys.FETCH.responseHeaderVersion((short) version);
    assertThat(consumer.answerBytes())
        .isEqualTo(RequestUtils.serialize(header, headerVersion, expected, (short) version));
    consumer.hangUp();
    assertThat(node.listener.stats().responseBytes()).isZero();
    assertThat(node.buffers.metric().usedDirectMemory()).isZero();
  }

  private Uuid idOf(String topic) {
    return Routing.idOf(Objects.requireNonNull(node.cluster.metadata().topic(topic)));
  }

  private List<PartitionData> addTopic(FetchResponseData response, String name) {
    var topic = new FetchableTopicResponse().setTopic(name).setTopicId(idOf(name));
    response.responses().add(topic);
    return topic.partitions();
  }

  private static PartitionData saved(int index, MemoryPartitions.Led partition, String... values) {
    var records = ByteBuffer.allocate(100_000);
    for (String value : values) {
      partition.save(batch(value));
    }
    partition.readRecent(
        0,
        records.capacity(),
        Isolation.STORED,
        (memory, at, length) -> records.put(memory.slice(at, length)));
    return new PartitionData()
        .setPartitionIndex(index)
        .setHighWatermark(values.length)
        .setLastStableOffset(values.length)
        .setLogStartOffset(0)
        .setRecords(MemoryRecords.readableRecords(records.flip()));
  }

  private PartitionData moved(
      int index, MemoryPartitions.Led partition, FetchResponseData response, int version) {
    partition.end();
    node.cluster.announce(partition.partitionId(), new LeaderAndEpoch(index, 5));
    var answer =
        new PartitionData()
            .setPartitionIndex(index)
            .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
            .setHighWatermark(-1)
            .setRecords(MemoryRecords.EMPTY);
    if (version >= 12) {
      answer.currentLeader().setLeaderId(index).setLeaderEpoch(5);
    }
    if (version >= 16) {
      Node leader = Objects.requireNonNull(node.cluster.metadata().node(index));
      var address = new NodeEndpoint().setNodeId(index).setRack(Routing.rackOf(leader));
      response
          .nodeEndpoints()
          .add(address.setHost(leader.kafka().host()).setPort(leader.kafka().port()));
    }
    return answer;
  }
}
