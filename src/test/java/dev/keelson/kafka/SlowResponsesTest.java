package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;

class SlowResponsesTest {
  private final TestKafkaListener door = new TestKafkaListener();
  private final String[] names =
      IntStream.range(0, 2_000).mapToObj(n -> "s" + n).peek(door::lead).toArray(String[]::new);
  private final MetadataRequestData everything = new MetadataRequestData().setTopics(null);

  @Test
  void describingEveryStreamHoldsUpNobodyElse() {
    var lister = door.connect();
    var namer = door.connect();
    lister.send(12, everything, KafkaRequests.metadata("s7"));
    namer.send(12, KafkaRequests.metadata(names));

    var other = door.connect().ask(12, KafkaRequests.metadata("s7"), MetadataResponseData.class);
    assertThat(other.topics()).hasSize(1);
    assertThat(lister.hasAnswer()).isFalse();

    door.runBackground();
    assertThat(lister.answer(MetadataResponseData.class).topics()).hasSize(names.length);
    assertThat(lister.answer(MetadataResponseData.class).topics()).hasSize(1);
    assertThat(namer.answer(MetadataResponseData.class).topics()).hasSize(names.length);
  }

  @Test
  void clientsThatHangUpLeaveNoMemoryAndNoQueueBehind() {
    var impatient = IntStream.range(0, 3).mapToObj(_ -> door.connect()).toList();
    var patient = door.connect();
    impatient.forEach(wire -> wire.send(12, everything));
    patient.send(12, everything);
    door.runMillis(1);

    impatient.forEach(TestKafkaListener.Wire::hangUp);
    door.runBackground();

    assertThat(patient.answer(MetadataResponseData.class).topics()).hasSize(names.length);
    assertThat(door.buffers.metric().usedDirectMemory()).isZero();
  }
}
