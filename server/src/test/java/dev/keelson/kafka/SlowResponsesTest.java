package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;

class SlowResponsesTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final String[] names =
      IntStream.range(0, 2_000).mapToObj(n -> "s" + n).peek(node::lead).toArray(String[]::new);
  private final MetadataRequestData everything = new MetadataRequestData().setTopics(null);

  @Test
  void describingEveryTopicHoldsUpNobodyElse() {
    var lister = node.connect();
    var namer = node.connect();
    lister.send(12, everything, KafkaRequests.metadata("s7"));
    namer.send(12, KafkaRequests.metadata(names));

    var other = node.connect().ask(12, KafkaRequests.metadata("s7"), MetadataResponseData.class);
    assertThat(other.topics()).hasSize(1);
    assertThat(lister.hasAnswer()).isFalse();

    node.runBackground();
    assertThat(lister.answer(MetadataResponseData.class).topics()).hasSize(names.length);
    assertThat(lister.answer(MetadataResponseData.class).topics()).hasSize(1);
    assertThat(namer.answer(MetadataResponseData.class).topics()).hasSize(names.length);
  }

  @Test
  void clientsThatHangUpLeaveNoMemoryAndNoQueueBehind() {
    var impatient = IntStream.range(0, 3).mapToObj(_ -> node.connect()).toList();
    var patient = node.connect();
    impatient.forEach(wire -> wire.send(12, everything));
    patient.send(12, everything);
    node.runMillis(1);

    impatient.forEach(TestKafkaListener.Wire::hangUp);
    node.runBackground();

    assertThat(patient.answer(MetadataResponseData.class).topics()).hasSize(names.length);
    assertThat(node.buffers.metric().usedDirectMemory()).isZero();
  }
}
