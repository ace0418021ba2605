package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.socket.ClientProbe;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request comes out of a cut, and the end of its connection follows a round trip later. */
class LateBatchTest {
  private static final int ROUND_TRIP_MILLIS = 50;

  private final TestKafkaListener node = new TestKafkaListener();
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @BeforeEach
  void connectAndFallSilent() {
    node.lead("scans");
    channel.attr(ClientProbe.ROUND_TRIP_NANOS).set(Nanos.millis(ROUND_TRIP_MILLIS));
    node.listener.serve(channel);
    node.runMillis(30_000);
  }

  @Test
  void batchWithNoProducerIdIsDroppedIfItsClientHasGone() {
    send(batch("old"), -1);
    send(batch("older"), -1);
    node.runMillis(ROUND_TRIP_MILLIS);
    channel.close();
    node.runMillis(1_000);

    assertThat(node.memoryPartitions.publishes).isEmpty();
    assertThat(node.listener.stats().connections()).isZero();
  }

  @Test
  void batchesBehindItThatWantNoAnswerAreStored() {
    send(batch("unanswered"), 0);
    send(batch("old"), -1);
    send(batch("unanswered too"), 0);
    send(batch("older"), -1);
    node.runMillis(ROUND_TRIP_MILLIS);
    channel.close();
    node.runMillis(1_000);

    assertThat(node.memoryPartitions.publishes).hasSize(2);
    assertThat(node.listener.stats().connections()).isZero();
  }

  @Test
  void connectionsFirstBatchThatWantsNoAnswerIsStoredBehindALateBatch() {
    send(batch("old"), -1);
    send(batch("unanswered"), 0);
    node.runMillis(ROUND_TRIP_MILLIS);
    channel.close();
    node.runMillis(1_000);

    assertThat(node.memoryPartitions.publishes).as("batches that want no answer").hasSize(1);
    assertThat(node.listener.stats().connections()).isZero();
  }

  @Test
  void clientThatIsStillThereWaitsOnce() {
    send(batch("first"), -1);
    node.runMillis(3 * ROUND_TRIP_MILLIS);
    assertThat(node.memoryPartitions.publishes).hasSize(1);

    node.runMillis(500);
    send(batch("second"), -1);
    node.runMillis(1);
    assertThat(node.memoryPartitions.publishes).hasSize(2);
  }

  @Test
  void neitherANumberedBatchNorOneThatWantsNoAnswerWaits() {
    var record = new SimpleRecord(0, new byte[1]);
    send(
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, record).buffer(),
        -1);
    send(batch("unanswered"), 0);
    node.runMillis(1);

    assertThat(node.memoryPartitions.publishes).hasSize(2);
  }

  private void send(ByteBuffer batch, int acks) {
    byte[] frame = TestKafkaListener.frame(produce("scans", batch).setAcks((short) acks), 12, 1);
    node.loop.execute(() -> channel.writeInbound(Unpooled.wrappedBuffer(frame)));
  }
}
