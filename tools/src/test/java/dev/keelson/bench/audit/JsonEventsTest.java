package dev.keelson.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.keelson.bench.result.ResultJson;
import dev.keelson.bench.result.Workload.Sizes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class JsonEventsTest {
  private final Payloads payloads = Payloads.of(7, Sizes.JSON_EVENTS);

  @Test
  void eventIsJsonThatNamesItsProducerSequenceAndDueTime() throws IOException {
    for (int i = 0; i < 1000; i++) {
      long dueNanos = (i - 3) * 99_999_999_937L;
      byte[] event = event(i * 251, i * 31, i * 2_000_003, dueNanos);

      var message = ByteBuffer.wrap(event);
      assertThat(ResultJson.MAPPER.readTree(event).path("eventId").asText())
          .matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
      assertThat(payloads.producer(message)).isEqualTo(i * 31);
      assertThat(payloads.sequence(message)).isEqualTo(i * 2_000_003);
      assertThat(payloads.dueNanos(message)).isEqualTo(dueNanos);
      assertThat(payloads.isIntact(i * 251, message)).isTrue();
    }
  }

  @Test
  void anyChangedBitOrLostEndIsNoticed() {
    byte[] event = event(1, 2, 3, 4);
    for (int bit = 0; bit < 8 * event.length; bit++) {
      byte[] changed = event.clone();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(payloads.isIntact(1, ByteBuffer.wrap(changed))).isFalse();
      assertThat(payloads.isIntact(1, ByteBuffer.wrap(event, 0, bit / 8))).isFalse();
    }
    assertThat(payloads.isIntact(2, ByteBuffer.wrap(event))).isFalse();
  }

  @Test
  void eventsOfFifteenTrucksShrinkAboutFiveTimesInBlocks() {
    var block = new ByteArrayOutputStream();
    for (int i = 0; i < 64; i++) {
      block.writeBytes(event(0, (int) (Payloads.mix(i) >>> 33) % 15, i, i * 5_714_285L));
    }

    assertThat(block.size() / 64).isBetween(805, 815);
    assertThat((double) block.size() / Zstd.compress(block.toByteArray(), 1).length)
        .isBetween(5.0, 5.3);
  }

  private byte[] event(int stream, int producer, int sequence, long dueNanos) {
    ByteBuffer message = payloads.message(stream, producer, sequence, dueNanos);
    var bytes = new byte[message.remaining()];
    message.get(bytes);
    return bytes;
  }
}
