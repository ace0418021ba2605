package dev.keelson.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the hand-written responses to Produce equal, byte for byte, to those of kafka-clients. */
class ProduceResponseFramesTest {
  static IntStream versions() {
    return IntStream.rangeClosed(3, 13);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void responsesOnBothSidesOfEachLimit(int version) {
    for (int size : new int[] {0, 1, 2, 126, 127}) {
      assertEncodedAsKafkaDoes(saved(size, 1, 5), version);
      assertEncodedAsKafkaDoes(saved(1, size, 5), version);
      assertEncodedAsKafkaDoes(saved(1, 1, size), version);
    }
  }

  @ParameterizedTest
  @MethodSource("versions")
  void responseWithAnError(int version) {
    ProduceResponseData response = saved(1, 2, 5);
    PartitionProduceResponse last =
        response.responses().iterator().next().partitionResponses().getLast();
    last.setErrorCode(Errors.INVALID_RECORD.code()).setErrorMessage("The batch is empty.");
    assertEncodedAsKafkaDoes(response, version);
  }

  private static ProduceResponseData saved(int topics, int partitions, int nameLength) {
    var response = new ProduceResponseData().setThrottleTimeMs(70);
    for (int t = 0; t < topics; t++) {
      var topic =
          new TopicProduceResponse().setName("t".repeat(nameLength)).setTopicId(new Uuid(t, 9));
      for (int p = 0; p < partitions; p++) {
        topic
            .partitionResponses()
            .add(
                new PartitionProduceResponse()
                    .setIndex(p)
                    .setBaseOffset(1L << 40)
                    .setLogAppendTimeMs(t));
      }
      response.responses().add(topic);
    }
    return response;
  }

  private static void assertEncodedAsKafkaDoes(ProduceResponseData response, int version) {
    ByteBuffer expected =
        RequestUtils.serialize(
            new ResponseHeaderData().setCorrelationId(41),
            ApiKeys.PRODUCE.responseHeaderVersion((short) version),
            response,
            (short) version);

    ByteBuf frame =
        Frames.encode(bytes -> Unpooled.buffer(bytes, bytes), 41, response, (short) version);

    assertThat(frame.readInt()).isEqualTo(expected.remaining());
    assertThat(frame.nioBuffer()).isEqualTo(expected);
  }
}
