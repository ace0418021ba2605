package dev.keelson.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.kafka.network.ClientContext;
import dev.keelson.partition.Outcome;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;

class ProducerSessionTest {
  @Test
  void whatIsRememberedOfManyPartitionsIsCounted() {
    var nodeBytes = new LongAdder();
    var session = new ProducerSession(new ClientContext(new EmbeddedChannel()), nodeBytes);

    acknowledge(session, 1);
    assertThat(nodeBytes.sum()).isZero();
    acknowledge(session, 1_000);
    assertThat(nodeBytes.sum()).isBetween(4_000L, 8_192L);
  }

  private static void acknowledge(ProducerSession session, int partitions) {
    for (int id = 0; id < partitions; id++) {
      session.review(new Outcome.Saved(0, 0), id, RecordBatch.NO_PRODUCER_ID, 0, 1, 0);
    }
  }
}
