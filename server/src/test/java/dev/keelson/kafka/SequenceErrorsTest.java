package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.UNKNOWN_PRODUCER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.kafka.produce.RetryDetector;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.schema.Feature;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that is told of a gap raises its epoch, so it is told only of one that will stay. */
class SequenceErrorsTest {
  private static final Outcome GAP = new Outcome.OutOfSequence(3);
  private static final Outcome UNKNOWN = new Outcome.OutOfSequence(0);
  private static final Outcome FENCED = new Outcome.Refused(Outcome.Reason.FENCED);

  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire java = node.connect();
  private final TestKafkaListener.Wire other = node.connect();
  private final MemoryPartitions.Led leadership = node.lead("scans");
  private int leaderEpoch = 5;
  private long ageMillis;

  @BeforeEach
  void connect() {
    node.memoryPartitions.savesAtOnce = false;
    var hello = new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java");
    java.ask(3, hello, ApiVersionsResponseData.class);
    other.ask(
        3, hello.duplicate().setClientSoftwareName("librdkafka"), ApiVersionsResponseData.class);
    int level = Feature.SAFEGUARDS.level();
    node.cluster.apply(new Change.FeatureLevel(level, level, 0));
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
  void otherClientsTooMayHaveSentTheMissingBatchThroughAnotherNode() {
    assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(other, 0, 4, GAP))
        .as("batch 3 has gone to the other side of a split again")
        .isEqualTo(NOT_ENOUGH_REPLICAS);
  }

  @Test
  void otherClientsAreToldOfAGapThatTheyKeepComingBackTo() {
    for (int round = 0; round < 8; round++) {
      assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
      assertThat(answer(other, 0, 5, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }

    assertThat(answer(other, 0, 4, GAP)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void clientThatGivesNoNameIsToldOfAGapAfterOneResend() {
    TestKafkaListener.Wire nameless = node.connect();

    assertThat(answer(nameless, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(nameless, 0, 4, GAP)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** Each connection is judged alone, so a second one stands for the other node. */
  @Test
  @KnownBug(id = "W9", failsWith = "resend 8, .*but was: OUT_OF_ORDER_SEQUENCE_NUMBER")
  void batchBehindOneThatKeepsGoingToAnotherNodeIsNeverToldOfAGap() {
    TestKafkaListener.Wire elsewhere = node.connect();
    for (int resend = 0; resend < 20; resend++) {
      answer(elsewhere, 0, 3, new Outcome.Unknown());

      assertThat(answer(other, 0, 4, GAP))
          .as("resend %d, while batch 3 may yet be saved", resend)
          .isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  /** The partition would save the second, and then refuse the first as out of sequence. */
  @Test
  @KnownBug(id = "W9", failsWith = "the second batch may begin the producer")
  void newProducerWhoseFirstBatchWentToAnotherNodeDoesNotStartAtItsSecond() {
    TestKafkaListener.Wire elsewhere = node.connect();
    answer(elsewhere, 0, 0, new Outcome.Unknown());
    answer(other, 0, 1, UNKNOWN);
    answer(elsewhere, 0, 0, new Outcome.Unknown());

    send(other, 0, 1);

    assertThat(node.memoryPartitions.publishes.getLast().sender().startsAnywhere())
        .as("the second batch may begin the producer")
        .isFalse();
  }

  @Test
  void missingBatchThatShowsItselfStartsTheCountAgain() {
    for (int round = 0; round < 20; round++) {
      assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
      assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
      turnAway(3);
    }
  }

  @Test
  void batchBehindOneThatASickNodeTurnedAwayIsNeverToldOfAGap() {
    for (int round = 0; round < 3; round++) {
      turnAway(3);
      assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  @Test
  void unknownProducerThatHasGoneBackToItsBatchMayStartThere() {
    for (TestKafkaListener.Wire client : List.of(other, java)) {
      assertThat(answer(client, 0, 4, UNKNOWN)).isEqualTo(NOT_ENOUGH_REPLICAS);
      assertThat(answer(client, 0, 5, UNKNOWN)).isEqualTo(NOT_ENOUGH_REPLICAS);
      answer(client, 0, 4, new Outcome.Saved(0));
    }

    assertThat(node.memoryPartitions.publishes)
        .map(publish -> publish.sender().startsAnywhere())
        .containsExactly(false, false, true, false, false, false);
  }

  /** Only the leader knows whether the partition has forgotten anybody. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldBatchMayStartItsProducerInAPartitionThatHasForgottenNobody(boolean isForwarded) {
    ageMillis = ProducerLimits.KEPT_MILLIS;
    if (isForwarded) {
      leadership.end();
    }
    assertThat(answer(other, 0, 4, UNKNOWN)).isEqualTo(NOT_ENOUGH_REPLICAS);
    answer(other, 0, 4, new Outcome.Saved(0));

    assertThat(node.memoryPartitions.publishes)
        .map(MemoryPartitions.Publish::sender)
        .containsExactly(new BatchSender(0, false, true), new BatchSender(0, true, true));
  }

  @Test
  void batchThatIsOldEnoughToHaveBeenForgottenIsLeftToTheClientEachTime() {
    ageMillis = ProducerLimits.KEPT_MILLIS;
    var forgotten = new Outcome.Refused(Outcome.Reason.PERHAPS_FORGOTTEN);
    for (int epoch = 0; epoch < 3; epoch++) {
      assertThat(answer(other, epoch, 1, forgotten)).isEqualTo(UNKNOWN_PRODUCER_ID);
      answer(other, epoch + 1, 0, new Outcome.Saved(0));
    }
    answer(other, 3, 1, new Outcome.Unknown());
    for (int round = 0; round < 8; round++) {
      assertThat(answer(other, 3, 1, forgotten)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }

    assertThat(answer(other, 3, 1, forgotten)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(node.memoryPartitions.publishes).allMatch(one -> one.sender().isOld());
  }

  @Test
  void belowLevel3AnUnknownProducerIsToldSoEachTime() {
    node.cluster.apply(new Change.FeatureLevel(2, 2, 0));
    for (int epoch = 0; epoch < 3; epoch++) {
      assertThat(answer(other, epoch, 1, UNKNOWN)).isEqualTo(UNKNOWN_PRODUCER_ID);
      answer(other, epoch + 1, 0, new Outcome.Saved(0));
    }

    assertThat(node.memoryPartitions.publishes).noneMatch(one -> one.sender().startsAnywhere());
  }

  @Test
  void producerThatThereIsNoRoomForIsAskedToRetry() {
    var refused = new Outcome.Refused(Outcome.Reason.TOO_MANY_PRODUCERS);

    assertThat(answer(other, 0, 0, refused)).isEqualTo(NOT_ENOUGH_REPLICAS);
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

    assertThat(retries.arrived(0, 4)).isOne();
  }

  @Test
  void fullTableKeepsCountingForAClientThatRetriesSlowly() {
    var retries = new RetryDetector();
    for (int round = 0; round < 9; round++) {
      assertThat(retries.arrived(0, 4)).isEqualTo(round);
      for (long partitionId = 0; partitionId <= RetryDetector.MAX_PARTITIONS; partitionId++) {
        retries.foundGap(partitionId, 4, Nanos.seconds(3L * round));
      }
    }
  }

  @Test
  @KnownBug(id = "W9", failsWith = "the resends that were counted")
  void fullTableKeepsCountingForAClientThatWaitsOverTenSeconds() {
    var retries = new RetryDetector();
    int most = 0;
    for (int round = 0; round < 20; round++) {
      for (long partitionId = 0; partitionId < RetryDetector.MAX_PARTITIONS; partitionId++) {
        most = Math.max(most, retries.arrived(partitionId, 4));
        retries.foundGap(partitionId, 4, Nanos.seconds(11L * round));
      }
    }

    assertThat(most).as("the resends that were counted").isGreaterThanOrEqualTo(8);
  }

  private static boolean isRecognized(RetryDetector retries, long partitionId) {
    boolean isResent = retries.arrived(partitionId, 4) > 0;
    if (isResent) {
      retries.saved(partitionId);
    } else {
      retries.foundGap(partitionId, 4, 0);
    }
    return isResent;
  }

  private void turnAway(int sequence) {
    node.memoryPartitions.sick = true;
    leadership.end();
    node.cluster.announce(leadership.partitionId(), new LeaderAndEpoch(2, ++leaderEpoch));
    send(other, 0, sequence);
    assertThat(errorOf(other.answer(ProduceResponseData.class))).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    node.memoryPartitions.sick = false;
  }

  private void send(TestKafkaListener.Wire client, int epoch, int sequence) {
    var record = new SimpleRecord(node.loop.wallMillis() - ageMillis, new byte[1]);
    var records =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) epoch, sequence, record);
    client.send(12, produce("scans", records.buffer()));
  }

  private Errors answer(TestKafkaListener.Wire client, int epoch, int sequence, Outcome outcome) {
    send(client, epoch, sequence);
    node.memoryPartitions.publishes.getLast().done().accept(outcome);
    return errorOf(client.answer(ProduceResponseData.class));
  }
}
