package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static dev.keelson.kafka.KafkaRequests.listOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a fetch makes of the batches with no records that compaction and recoveries leave. */
class EmptyBatchesTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final TestKafkaListener.Wire consumer = node.connect();

  @Test
  void consumerThatStaysBeforeALastEmptyBatchWaitsAndCostsOneDiskRead() {
    saveEmpty(5);
    scans.onDisk = true;

    for (int i = 0; i < 3; i++) {
      consumer.send(11, fetch("scans", 0).setMaxWaitMs(5_000));
      node.runMillis(20);
      assertThat(scans.diskReads).hasSize(i == 0 ? 1 : 0);
      scans.finishDiskReads();
      node.runMillis(4_979);
      assertThat(consumer.hasAnswer()).isFalse();
      node.runMillis(20);
      assertThat(batches()).containsExactly("0 records up to 5");
    }
  }

  @Test
  void messageEndsTheWaitOfAConsumerThatStaysBeforeAnEmptyBatch() {
    saveEmpty(5);
    consumer.send(11, fetch("scans", 0));
    node.runMillis(100);

    scans.save(batch("a"));

    assertThat(batches()).containsExactly("1 records up to 6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void messageBehindEmptyBatchesIsSentHoweverLittleTheFetchAsksOrWaitsFor(boolean onDisk) {
    List.of(1 << 30, 5, 5).forEach(this::saveEmpty);
    scans.save(batch("a"));
    scans.onDisk = onDisk;
    FetchRequestData request = fetch("scans", 0).setMaxWaitMs(0).setMinBytes(0);
    request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(1);

    consumer.send(11, request);
    for (int i = 0; i < 4; i++) {
      scans.finishDiskReads();
      node.runMillis(1);
    }

    assertThat(batches()).containsExactly("1 records up to " + scans.endOffset());
  }

  @Test
  void answerHasAnEmptyBatchOnlyAsItsLast() {
    for (String value : List.of("a", "b")) {
      scans.save(batch(value));
      List.of(5, 5).forEach(this::saveEmpty);
    }

    consumer.send(11, fetch("scans", 0));

    assertThat(batches())
        .containsExactly("1 records up to 1", "1 records up to 12", "0 records up to 22");
  }

  /** It takes an answer with bytes and no record for part of a message that is too large. */
  @Test
  void librdkafkaIsTakenToTheEndByAMarker() {
    saveEmpty(5);
    consumer.send(
        3,
        new ApiVersionsRequestData()
            .setClientSoftwareName("librdkafka")
            .setClientSoftwareVersion("2.0.2"));
    consumer.answer(ApiVersionsResponseData.class);

    consumer.send(11, fetch("scans", 0).setMaxWaitMs(0));
    node.runMillis(20);

    assertThat(batches()).containsExactly("a marker up to 5");
  }

  /** kafka-python 2.0 fails on an answer with no record, and shows a marker as a message. */
  @Test
  void oldestFetchWaitsBeforeEmptyBatchesUntilAMessageFollows() {
    saveEmpty(5);
    consumer.send(4, fetch("scans", 0).setMaxWaitMs(0));
    node.runMillis(20);
    assertThat(batches()).isEmpty();

    scans.save(batch("a"));
    consumer.send(4, fetch("scans", 0));
    assertThat(batches()).containsExactly("1 records up to 6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"app-StateUpdater-1-restore-consumer", "app-global-consumer"})
  void streamsIsToldToRebuildATableThatHasWhatARecoveryGaveUp(String clientId) {
    recoverAfterOneMessage();
    saveEmpty(99);
    scans.save(batch("b"));
    consumer.send(12, fetch("scans", 2));
    assertThat(batches()).as("another consumer's").containsExactly("1 records up to 101");

    consumer.clientId = clientId;
    consumer.send(12, fetch("scans", 2).setMaxWaitMs(0));
    node.runMillis(10);
    var answer = consumer.answer(FetchResponseData.class).responses().getFirst();
    assertThat(answer.partitions().getFirst().errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());

    for (int offset : List.of(1, 100)) {
      consumer.send(12, fetch("scans", offset));
      node.runMillis(10);
      assertThat(batches()).containsExactly("1 records up to 101");
    }
  }

  /** Streams would be out of range there, and so rebuild its table for ever. */
  @Test
  void consumerIsNotLedIntoAJump() {
    recoverAfterOneMessage();
    saveEmpty(50);
    consumer.send(12, fetch("scans", 1).setMaxWaitMs(0));
    node.runMillis(20);
    assertThat(batches()).isEmpty();

    saveEmpty(49);
    consumer.send(12, fetch("scans", 1).setMaxWaitMs(0));
    node.runMillis(20);
    assertThat(batches()).containsExactly("0 records up to 100");
  }

  @Test
  void streamsCanBeginAtTheEarliestOffsetThoughATrimHasEndedInAJump() {
    recoverAfterOneMessage();
    saveEmpty(99);
    scans.save(batch("b"));
    scans.trimBefore(9, _ -> {});
    consumer.clientId = "app-global-consumer";

    consumer.send(7, listOffsets("scans", ListOffsetsRequest.EARLIEST_TIMESTAMP));
    node.runMillis(10);
    var listed = consumer.answer(ListOffsetsResponseData.class).topics().getFirst();
    consumer.send(12, fetch("scans", listed.partitions().getFirst().offset()).setMaxWaitMs(0));
    node.runMillis(10);

    assertThat(batches()).containsExactly("1 records up to 101");
  }

  private void recoverAfterOneMessage() {
    scans.save(batch("a"));
    scans.history = new ReadHistory(1, List.of(new ReadHistory.Recovery(0, 1, 1, 100)));
  }

  private void saveEmpty(int offsets) {
    scans.save(Payload.batch(BatchFilter.gap(0, offsets)));
  }

  private List<String> batches() {
    var answer = consumer.answer(FetchResponseData.class);
    var batches = new ArrayList<String>();
    var records = (MemoryRecords) answer.responses().getFirst().partitions().getFirst().records();
    for (var batch : records.batches()) {
      batch.ensureValid();
      String what = batch.isControlBatch() ? "a marker" : batch.countOrNull() + " records";
      batches.add(what + " up to " + batch.nextOffset());
    }
    return batches;
  }
}
