package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.kafka.produce.RetryDetector;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that is told of a gap raises its epoch, so it is told only of one that will stay. */
class SequenceErrorsTest {
  private static final Outcome GAP = new Outcome.OutOfSequence(3);
  private static final Outcome FENCED = new Outcome.Refused(Outcome.Reason.FENCED);

  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire java = node.connect();
  private final TestKafkaListener.Wire other = node.connect();

  @BeforeEach
  void connect() {
    node.lead("scans");
    node.memoryPartitions.savesAtOnce = false;
    var hello = new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java");
    java.ask(3, hello, ApiVersionsResponseData.class);
  }

  @Test
  void javaClientIsToldOfAGapOnlyWhenItHasGoneBackToTheBatchBehindIt() {
    assertThat(answer(java, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(java, 0, 5, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);

    assertThat(answer(java, 0, 4, GAP)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void laterSequenceNumberOrEpochIsNoResend() {
    assertThat(answer(java, 0, Integer.MAX_VALUE, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(java, 0, 9, GAP)).as("it has wrapped").isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(java, 1, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
  }

  @Test
  void batchBehindOneThatMayYetBeSavedIsNeverToldOfAGap() {
    for (int round = 0; round < 3; round++) {
      answer(other, 0, 3, new Outcome.Unknown());
      assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  @Test
  void otherClientsAreToldAtOnceOfAGapThatNoFailureExplains() {
    assertThat(answer(other, 0, 4, GAP)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void onlyTheJavaClientIsAskedToRetryABatchOfAnOldEpoch() {
    assertThat(answer(java, 0, 4, FENCED)).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(other, 0, 4, FENCED)).isEqualTo(INVALID_PRODUCER_EPOCH);
  }

  @Test
  void moreGapsThanAreRememberedAreAllRecognizedInTheEnd() {
    var retries = new RetryDetector();
    List<Long> waiting = LongStream.range(0, 10 * RetryDetector.MAX_PARTITIONS).boxed().toList();

    for (int round = 0; round < 20; round++) {
      waiting =
          waiting.stream().filter(partitionId -> !isRecognized(retries, partitionId)).toList();
    }

    assertThat(waiting).isEmpty();
  }

  @Test
  void gapsWhoseBatchesNeverCameBackMakeRoom() {
    var retries = new RetryDetector();
    LongStream.rangeClosed(1, RetryDetector.MAX_PARTITIONS).forEach(s -> retries.foundGap(s, 4, 0));

    retries.foundGap(0, 4, Nanos.seconds(10));

    assertThat(retries.arrived(0, 4)).isTrue();
  }

  private static boolean isRecognized(RetryDetector retries, long partitionId) {
    boolean isResent = retries.arrived(partitionId, 4);
    if (isResent) {
      retries.saved(partitionId);
    } else {
      retries.foundGap(partitionId, 4, 0);
    }
    return isResent;
  }

  private Errors answer(TestKafkaListener.Wire client, int epoch, int sequence, Outcome outcome) {
    var records =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) epoch, sequence, new SimpleRecord(1_000, new byte[1]));
    client.send(12, produce("scans", records.buffer()));
    node.memoryPartitions.publishes.getLast().done().accept(outcome);
    return errorOf(client.answer(ProduceResponseData.class));
  }
}
