package dev.keelson.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/**
 * What a client could see of the gap between a shard's decision and the control loop's acting on
 * it.
 */
class ShardsIT {
  private static final short VERSION = 11;

  @Test
  void noAnswerFollowsARequestThatWasEndedWithNone() throws IOException {
    var refused = new FetchTopic().setTopic("x".repeat(300));
    refused.partitions().add(new FetchPartition());
    ByteBuffer packet = ByteBuffer.allocate(1_000);
    put(packet, 1, new FetchRequestData().setTopics(List.of(refused)));
    put(packet, 2, new FetchRequestData());

    try (var cluster = ManyThreads.nodes(1).start()) {
      LocalNode node = cluster.node(1);
      for (int i = 0; i < 200; i++) {
        try (var client = new Socket(node.kafka().host(), node.kafka().port())) {
          client.getOutputStream().write(packet.array(), 0, packet.position());

          assertThat(client.getInputStream().read()).as("the end of the stream").isNegative();
        }
      }
    }
  }

  private static void put(ByteBuffer packet, int correlationId, FetchRequestData request) {
    var header = new RequestHeader(ApiKeys.FETCH, VERSION, "test", correlationId);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, VERSION);
    packet.putInt(body.remaining()).put(body);
  }
}
