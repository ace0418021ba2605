package dev.keelson.cluster.returned;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class AppendFilterTest {
  @Test
  void messageThatAKafkaClientSentAgainInItsNextEpochIsLeftOut() {
    assertThat(
            appended(
                batch(7, 0, 40, 1_000, "acknowledged", "in flight"),
                batch(7, 1, 0, 1_000, "in flight")))
        .containsExactly("acknowledged");
  }

  @Test
  void oneRenumberedRetryStandsForOnlyOneOfSeveralEqualMessages() {
    assertThat(appended(batch(7, 0, 40, 1_000, "x", "x", "x"), batch(7, 1, 0, 1_000, "x")))
        .containsExactly("x", "x");
  }

  @Test
  void equalMessageOfAnotherProducerNumberOrTimeIsNoRetry() {
    assertThat(
            appended(
                batch(7, 0, 40, 1_000, "x"),
                batch(8, 0, 40, 1_000, "x"),
                batch(7, 0, 39, 1_000, "x"),
                batch(7, 1, 40, 1_001, "x")))
        .containsExactly("x");
  }

  @Test
  void messageWithNoProducerIsNeverTakenForARetry() {
    assertThat(appended(batch(-1, -1, -1, 1_000, "x"), batch(-1, -1, -1, 1_000, "x")))
        .containsExactly("x");
  }

  private static List<String> appended(ByteBuffer returned, ByteBuffer... inOrigin) {
    var filter =
        new AppendFilter(
            1,
            new LaterHomes(
                new Topic("scans", new UUID(0, 1), List.of(1L), TopicSettings.DEFAULT), 0));
    filter.expect(returned, true);
    Stream.of(inOrigin).forEach(batch -> filter.see(batch, Long.MAX_VALUE));
    return filter.whatIsLeftOf(returned).map(SimBatches::texts).orElse(List.of());
  }

  private static ByteBuffer batch(
      long producer, int epoch, int sequence, long timeMillis, String... texts) {
    SimpleRecord[] records =
        Stream.of(texts)
            .map(text -> new SimpleRecord(timeMillis, text.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withIdempotentRecords(
            Compression.gzip().build(), producer, (short) epoch, sequence, records)
        .buffer();
  }
}
