package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A session's partitions take heap even if they do not exist, and any user may name them. */
class FetchCrowdTest {
  private final TestKafkaListener node = new TestKafkaListener();

  @AfterEach
  void sendEveryoneHome() {
    node.listener.dismissClients();
  }

  @Test
  void theFullerANodeIsTheSmallerTheSessionsThatItTakes() {
    TestKafkaListener.Wire first = consume(25_000);
    for (int more = 0; more < 7; more++) {
      assertThat(consume(25_000).isOpen()).isTrue();
    }
    assertThat(consume(257).isOpen()).isFalse();

    for (int small = 0; small < 200; small++) {
      assertThat(consume(250).isOpen()).isTrue();
    }
    assertThat(consume(250).isOpen()).isFalse();
    assertThat(consume(4).isOpen()).isTrue();

    first.hangUp();
    assertThat(consume(250).isOpen()).isTrue();
  }

  private TestKafkaListener.Wire consume(int partitions) {
    TestKafkaListener.Wire consumer = node.connect();
    consumer.send(12, fetch("missing", new long[partitions]).setSessionEpoch(0).setMaxWaitMs(0));
    consumer.channel.releaseOutbound();
    return consumer;
  }
}
