package dev.keelson.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** kafkajs runs its partitioner again for each attempt. */
class RepartitionedRetryTest {
  private final Simulation cluster =
      Simulation.ofNodes(1)
          .withTopics(List.of(new Command.NewTopic("scans", 2, 1, TopicSettings.DEFAULT)));
  private final SimNode node = cluster.node(1);
  private final KafkaListener listener = SimKafka.listenerOn(node);

  @Test
  @KnownBug(id = "VK3", failsWith = "the partition of the retry")
  void retryOfKafkajsIsNotStoredAgainInAnotherPartition() {
    assertThat(sendOnANewConnection(0)).isEqualTo(Errors.NONE);

    sendOnANewConnection(1);

    long second = requireNonNull(cluster.metadata().topic("scans")).partitionId(1);
    assertThat(requireNonNull(node.leadership(second)).endOffset())
        .as("the partition of the retry")
        .isZero();
  }

  private Errors sendOnANewConnection(int partition) {
    var message = new SimpleRecord(5, "parcel".getBytes(UTF_8));
    var batch = MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, message);
    var request = KafkaRequests.produce("scans", batch.buffer());
    request.topicData().forEach(topic -> topic.partitionData().getFirst().setIndex(partition));
    var channel = new EmbeddedChannel();
    listener.serve(channel);
    var answer = SimKafka.ask(node, channel, (short) 7, "kafkajs", request);
    return KafkaRequests.errorOf((ProduceResponseData) answer.data());
  }
}
