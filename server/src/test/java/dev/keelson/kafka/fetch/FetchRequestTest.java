package dev.keelson.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import dev.keelson.kafka.fetch.FetchRequest.PartitionList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the hand-written decoder equal to the one in kafka-clients. */
class FetchRequestTest {
  private final RandomGenerator random = new SplittableRandom(1);

  static IntStream versions() {
    return IntStream.rangeClosed(FetchVersions.OLDEST, FetchVersions.NEWEST);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void readsWhatKafkaReads(int version) {
    for (int round = 0; round < 100; round++) {
      ByteBuffer bytes = randomRequest(version);
      var kafkas = new FetchRequestData(new ByteBufferAccessor(bytes.duplicate()), (short) version);
      FetchRequest ours = FetchRequest.decode(new ByteBufferAccessor(bytes), (short) version);
      assertThat(fieldsOf(ours)).isEqualTo(fieldsOf(kafkas));
      assertThat(bytes.remaining()).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("versions")
  void refusesARequestThatIsCutShort(int version) {
    ByteBuffer bytes = randomRequest(version);
    for (int length = 0; length < bytes.remaining(); length++) {
      var in = new ByteBufferAccessor(bytes.slice(0, length));
      assertThatRuntimeException().isThrownBy(() -> FetchRequest.decode(in, (short) version));
    }
  }

  private ByteBuffer randomRequest(int version) {
    var request =
        new FetchRequestData()
            .setClusterId("cluster")
            .setMaxWaitMs(random.nextInt())
            .setMinBytes(random.nextInt())
            .setMaxBytes(random.nextInt())
            .setIsolationLevel((byte) 1)
            .setSessionId(version >= 7 ? random.nextInt() : 0)
            .setSessionEpoch(random.nextInt())
            .setRackId("rack");
    if (version >= 15) {
      request.replicaState().setReplicaId(7);
    }
    for (int topics = random.nextInt(5); topics > 0; topics--) {
      var topic = new FetchTopic().setTopic("tópic" + topics).setTopicId(randomId());
      for (int partitions = random.nextInt(8); partitions > 0; partitions--) {
        topic.partitions().add(randomPartition(version));
      }
      if (version >= 12 && random.nextBoolean()) {
        topic.unknownTaggedFields().add(new RawTaggedField(300, new byte[200]));
      }
      request.topics().add(topic);
    }
    for (int topics = version >= 7 ? random.nextInt(3) : 0; topics > 0; topics--) {
      List<Integer> partitions = random.ints(random.nextInt(4)).boxed().toList();
      var topic = new ForgottenTopic().setTopic("gone" + topics).setTopicId(randomId());
      request.forgottenTopicsData().add(topic.setPartitions(partitions));
    }
    return MessageUtil.toByteBufferAccessor(request, (short) version).buffer();
  }

  private FetchPartition randomPartition(int version) {
    return new FetchPartition()
        .setPartition(random.nextInt())
        .setCurrentLeaderEpoch(random.nextInt())
        .setFetchOffset(random.nextLong())
        .setLastFetchedEpoch(version >= 12 ? random.nextInt() : -1)
        .setLogStartOffset(random.nextLong())
        .setPartitionMaxBytes(random.nextInt())
        .setReplicaDirectoryId(random.nextBoolean() ? randomId() : Uuid.ZERO_UUID)
        .setHighWatermark(random.nextLong());
  }

  private Uuid randomId() {
    return new Uuid(random.nextLong(), random.nextLong());
  }

  private static List<Object> fieldsOf(FetchRequestData request) {
    var fields = new ArrayList<Object>();
    fields.add(List.of(request.maxWaitMs(), request.minBytes(), request.maxBytes()));
    fields.add(List.of(request.sessionId(), request.sessionEpoch()));
    for (FetchTopic topic : request.topics()) {
      for (FetchPartition asked : topic.partitions()) {
        fields.add(List.of(topic.topic(), topic.topicId(), asked.partition()));
        fields.add(
            List.of(asked.currentLeaderEpoch(), asked.fetchOffset(), asked.partitionMaxBytes()));
      }
    }
    for (ForgottenTopic topic : request.forgottenTopicsData()) {
      topic.partitions().forEach(i -> fields.add(List.of(topic.topic(), topic.topicId(), i)));
    }
    return fields;
  }

  private static List<Object> fieldsOf(FetchRequest request) {
    var fields = new ArrayList<Object>();
    fields.add(List.of(request.maxWaitMillis(), request.minBytes(), request.maxBytes()));
    fields.add(List.of(request.sessionId(), request.sessionEpoch()));
    PartitionList wanted = request.wanted();
    for (int i = 0; i < wanted.size(); i++) {
      fields.add(nameOf(wanted, i));
      fields.add(List.of(wanted.leaderEpoch(i), wanted.offset(i), wanted.maxBytes(i)));
    }
    for (int i = 0; i < request.forgotten().size(); i++) {
      fields.add(nameOf(request.forgotten(), i));
    }
    return fields;
  }

  private static List<Object> nameOf(PartitionList list, int i) {
    var id = new Uuid(list.topicIdHigh(i), list.topicIdLow(i));
    return List.of(list.topic(i), id, list.partition(i));
  }
}
