package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.metadata;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.kafka.TestKafkaListener.Wire;
import java.util.Collections;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the listener does about a flood when no quota is set. */
class FairnessTest {
  private static final ApiMessage LARGE = produce("scans", batch("x".repeat(3_000_000)));

  private final TestKafkaListener node = new TestKafkaListener(32 << 20);
  private final Wire flooder = node.connect();
  private final Wire bystander = node.connect();

  @BeforeEach
  void leadAStream() {
    node.lead("scans");
  }

  @Test
  void largePublishesFollowEachOtherAtOnceWhileNobodyElsePublishes() {
    flooder.send(12, LARGE);
    flooder.answer(ProduceResponseData.class);
    publishOne(flooder);

    flooder.send(12, LARGE);

    assertThat(flooder.hasAnswer()).isTrue();
  }

  @Test
  void aLargePublishWaitsUnreadForItsTurnWhileSmallOnesPass() {
    publishOne(bystander);
    flooder.send(12, LARGE);
    flooder.answer(ProduceResponseData.class);

    flooder.send(12, LARGE);
    node.runMillis(20);
    publishOne(bystander);
    assertThat(flooder.hasAnswer()).isFalse();
    assertThat(flooder.channel.config().isAutoRead()).isFalse();

    node.runMillis(30);
    assertThat(flooder.hasAnswer()).isTrue();
  }

  @Test
  void longAnswersAreSpreadOverMoreCyclesWhileOthersPublish() {
    node.lead("wide", 400);
    int aloneCycles = cyclesForTwentyLongAnswers();

    publishOne(bystander);

    assertThat(cyclesForTwentyLongAnswers()).isGreaterThan(aloneCycles);
  }

  private int cyclesForTwentyLongAnswers() {
    node.loop.setCycleCost(() -> 1_000_000);
    flooder.send(12, Collections.nCopies(20, metadata("wide")).toArray(ApiMessage[]::new));
    int cycles = 1;
    for (; cycles < 100 && flooder.channel.outboundMessages().size() < 20; cycles++) {
      node.runMillis(1);
    }
    node.loop.setCycleCost(() -> 0);
    node.runMillis(1);
    for (int i = 0; i < 20; i++) {
      flooder.answer(MetadataResponseData.class);
    }
    return cycles;
  }

  private void publishOne(Wire wire) {
    wire.ask(12, produce("scans", batch("parcel 7")), ProduceResponseData.class);
  }
}
