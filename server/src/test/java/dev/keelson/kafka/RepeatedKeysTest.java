package dev.keelson.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.kafka.routing.Routing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests with thousands of equal keys are answered. {@link RequestCostTest} counts the work. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedKeysTest {
  private static final int TOPICS = 15_000;

  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire client = node.connect();

  @Test
  void manyTopicsAreDeletedById() {
    List<DeleteTopicState> topics =
        IntStream.range(0, TOPICS)
            .mapToObj(i -> node.cluster.addTopic("s" + i, 1, TopicSettings.DEFAULT))
            .map(topic -> new DeleteTopicState().setTopicId(Routing.idOf(topic)))
            .toList();

    client.send(6, new DeleteTopicsRequestData().setTopics(topics));

    assertThat(client.answerBytes().remaining()).isGreaterThan(16 * TOPICS);
  }

  @Test
  void manyUnknownIdsAreDescribed() {
    List<MetadataRequestTopic> topics =
        IntStream.range(0, TOPICS)
            .mapToObj(i -> new MetadataRequestTopic().setTopicId(new Uuid(9, i)))
            .toList();

    client.send(12, new MetadataRequestData().setTopics(topics));
    node.runMillis(300);
    node.runBackground();

    assertThat(client.answerBytes().remaining()).isGreaterThan(16 * TOPICS);
  }

  @Test
  void requestThatKeepsNamingOneTopicIsAnswered() {
    var request = ByteBuffer.allocate(18 + 11 * TOPICS);
    request.putInt(request.capacity() - 4).putShort(ApiKeys.OFFSET_FOR_LEADER_EPOCH.id);
    request.putShort((short) 2).putInt(1).putShort((short) 0).putInt(TOPICS);
    while (request.hasRemaining()) {
      request.putShort((short) 5).put("scans".getBytes(US_ASCII)).putInt(0);
    }

    client.sendBytes(request.array());

    assertThat(client.answerBytes().remaining()).isGreaterThan(11 * TOPICS);
  }

  @Test
  void onePublishMayStillNameThousandsOfTopics() {
    var request = KafkaRequests.produce("scans", KafkaRequests.batch("a"));
    node.lead("scans");
    for (int i = 0; i < 2_500; i++) {
      long partitionId = node.lead("s" + i).partitionId();
      var topic =
          KafkaRequests.produce("s" + i, KafkaRequests.batch("a")).topicData().iterator().next();
      request.topicData().add(topic.duplicate().setTopicId(new Uuid(7, partitionId)));
    }

    client.send(12, request);
    client.send(13, request);
    node.runMillis(300);

    assertThat(node.memoryPartitions.publishes).hasSize(2_501 + 2_500);
  }
}
