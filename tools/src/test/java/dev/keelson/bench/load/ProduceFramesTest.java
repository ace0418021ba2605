package dev.keelson.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.job.ClientSettings;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** The frames that are made and read by hand agree with Kafka's message classes. */
class ProduceFramesTest {
  private static final String TOPIC = "scans";
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final long NOW = 1_800_000_000_000L;
  private static final long OFFSET = 5_000_000_000L;

  private final ProduceFrames frames = new ProduceFrames(70_000, TIMEOUT_MILLIS);

  @Test
  void requestsHaveTheSameBytesAtEveryVersionAndWidthOfLength() {
    for (short version = 3; version <= 12; version++) {
      for (String topic : List.of(TOPIC, "t".repeat(249))) {
        for (int size : new int[] {70_000, 24, 57, 58, 63, 64, 1024, 8185, 8191, 8192, 16_384}) {
          var message = new byte[size];
          new SplittableRandom(size).nextBytes(message);

          ByteBuffer frame =
              frames.request(
                  version, topic.getBytes(UTF_8), 77, (short) 3, 9, NOW, ByteBuffer.wrap(message));

          assertThat(frame.getInt()).isEqualTo(frame.remaining());
          assertThat(frame).isEqualTo(kafkasRequest(version, topic, message));
        }
      }
    }
  }

  @Test
  void usualAnswerGivesItsOffset() {
    for (short version = 9; version <= 12; version++) {
      assertThat(savedOffset(version, saved())).isEqualTo(OFFSET);
    }
  }

  @Test
  void anyOtherAnswerIsLeftToTheFullParser() {
    assertThat(savedOffset((short) 8, saved())).isEqualTo(ProduceFrames.UNUSUAL);
    assertThat(savedOffset((short) 12, saved().setErrorMessage("odd")))
        .isEqualTo(ProduceFrames.UNUSUAL);
    assertThat(savedOffset((short) 12, saved().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())))
        .isEqualTo(ProduceFrames.UNUSUAL);
  }

  private static PartitionProduceResponse saved() {
    return new PartitionProduceResponse().setBaseOffset(OFFSET);
  }

  private static long savedOffset(short version, PartitionProduceResponse partition) {
    var answer = new ProduceResponseData();
    answer
        .responses()
        .add(new TopicProduceResponse().setName(TOPIC).setPartitionResponses(List.of(partition)));
    ByteBuffer bytes =
        RequestUtils.serialize(
            new ResponseHeaderData(),
            ApiKeys.PRODUCE.responseHeaderVersion(version),
            answer,
            version);
    return ProduceFrames.savedOffset(
        version, TOPIC.length(), Unpooled.wrappedBuffer(bytes).skipBytes(Integer.BYTES));
  }

  private static ByteBuffer kafkasRequest(short version, String topic, byte[] message) {
    var batch =
        MemoryRecords.builder(
            ByteBuffer.allocate(message.length + 256),
            Compression.NONE,
            0,
            77,
            (short) 3,
            9,
            false);
    batch.append(NOW, null, message);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MILLIS);
    var partition = new PartitionProduceData().setRecords(batch.build());
    request
        .topicData()
        .add(new TopicProduceData().setName(topic).setPartitionData(List.of(partition)));
    var header = new RequestHeader(ApiKeys.PRODUCE, version, ClientSettings.CLIENT_ID, 0);
    return RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
  }
}
