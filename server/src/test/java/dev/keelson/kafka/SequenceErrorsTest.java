package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.produce;
import static dev.keelson.partition.ReplicaManager.CONTROLLER_PARTITION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.INVALID_RECORD;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.produce.RetryDetector;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.ResourceType;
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
  private boolean lacksGrant;

  @BeforeEach
  void connect() {
    node.memoryPartitions.savesAtOnce = false;
    node.listener.authorizeWith(new Grants());
    var hello = new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java");
    java.ask(3, hello, ApiVersionsResponseData.class);
    other.ask(
        3, hello.duplicate().setClientSoftwareName("librdkafka"), ApiVersionsResponseData.class);
    // Without the controller's partition, its id would count as that of a deleted stream.
    var controller = new Placement(CONTROLLER_PARTITION, 0, List.of(), List.of(), List.of());
    node.cluster.apply(new Change.Placed(controller));
  }

  @Test
  void javaClientIsToldOfAGapOnlyWhenItHasGoneBackToTheBatchBehindIt() {
    assertThat(answer(java, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(java, 0, 5, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);

    assertThat(answer(java, 0, 4, GAP)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void connectionThatHasAcknowledgedAWholeEpochLetsAnEqualMessageBeSentAgain() {
    answer(java, 0, 0, new Outcome.Saved(0));
    answer(java, 0, 1, new Outcome.Saved(1));

    assertThat(answer(java, 1, 0, new Outcome.Used(2))).isEqualTo(NOT_ENOUGH_REPLICAS);
  }

  /** Java goes on with a new leader while the old one has yet to answer. */
  @Test
  void connectionDoesNotVouchForABatchThatWentThroughAnother() {
    answer(java, 0, 0, new Outcome.Saved(0));
    answer(java, 0, 2, new Outcome.Saved(2));

    assertThat(answer(java, 1, 0, new Outcome.Used(3))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void connectionDoesNotVouchForABatchWhoseOutcomeItDidNotKnow() {
    answer(java, 0, 0, new Outcome.Unknown());
    answer(java, 0, 1, new Outcome.Saved(1));

    assertThat(answer(java, 1, 0, new Outcome.Used(2))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void batchThatItsProgramSendsAgainAfterItHasFailedIsStored() {
    assertThat(isTakenAsNew(1, 1_000, "parcel")).as("the client's retry").isFalse();
    assertThat(isTakenAsNew(2, 1_000, "letter")).as("its next batch").isFalse();
    assertThat(isTakenAsNew(3, 1_001, "letter")).as("one of another time").isFalse();

    assertThat(isTakenAsNew(4, 1_001, "letter")).as("the program's retry").isTrue();
  }

  /** The leader finds each batch in the log, unless it is told not to look. */
  private boolean isTakenAsNew(int epoch, long timeMillis, String text) {
    var record = new SimpleRecord(timeMillis, text.getBytes(UTF_8));
    var records =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) epoch, 0, record);
    java.send(12, produce("scans", records.buffer()));
    var publish = node.memoryPartitions.publishes.getLast();
    boolean isNew = publish.sender().hadAllAnswers();
    publish.done().accept(isNew ? new Outcome.Saved(2) : new Outcome.Used(2));
    return errorOf(java.answer(ProduceResponseData.class)) == Errors.NONE;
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

  /** librdkafka keeps its epoch when a batch runs out of retries. */
  @Test
  void clientThatKeepsGivingUpItsBatchesIsToldOfTheGap() {
    var errors = new ArrayList<Errors>();
    for (int sequence = 4; sequence < 20; sequence++) {
      for (int attempt = 0; attempt < 3; attempt++) {
        errors.add(answer(other, 0, sequence, GAP));
      }
    }

    assertThat(errors.removeLast()).isEqualTo(INVALID_RECORD);
    assertThat(errors).containsOnly(NOT_ENOUGH_REPLICAS);
  }

  @Test
  void batchesBehindDifferentGapsDoNotAddUp() {
    for (int sequence = 4; sequence < 40; sequence++) {
      assertThat(answer(other, 0, sequence, new Outcome.OutOfSequence(sequence - 1)))
          .isEqualTo(NOT_ENOUGH_REPLICAS);
    }
    for (int epoch = 1; epoch < 40; epoch++) {
      assertThat(answer(other, epoch, epoch, UNKNOWN)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  @Test
  void clientThatGivesNoNameIsToldOfAGapAfterOneResend() {
    TestKafkaListener.Wire nameless = node.connect();

    assertThat(answer(nameless, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(answer(nameless, 0, 4, GAP)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** Each connection is judged alone, so a second one stands for the other node. */
  @Test
  void batchBehindOneThatKeepsGoingToAnotherNodeIsNotToldOfAGap() {
    TestKafkaListener.Wire elsewhere = node.connect();
    for (int resend = 0; resend < 20; resend++) {
      answer(elsewhere, 0, 3, new Outcome.Unknown());

      assertThat(answer(other, 0, 4, GAP))
          .as("resend %d, while batch 3 may yet be saved", resend)
          .isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  /** As after librdkafka's purge, which leaves a gap and does not raise the epoch. */
  @Test
  void batchBehindOneThatWasWithdrawnIsToldOfTheGapInTheEnd() {
    for (int resend = 0; resend < 32; resend++) {
      assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }

    assertThat(answer(other, 0, 4, GAP)).as("librdkafka survives this").isEqualTo(INVALID_RECORD);
    assertThat(answer(other, 0, 4, GAP))
        .as("for a client that did not raise its epoch")
        .isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** This node sees just what it sees in the test above. */
  @Test
  @KnownBug(id = "W9", failsWith = "while batch 3 may yet be saved")
  void raceThatNeverEndsIsNotTakenForAWithdrawal() {
    TestKafkaListener.Wire elsewhere = node.connect();
    for (int resend = 0; resend < 40; resend++) {
      answer(elsewhere, 0, 3, new Outcome.Unknown());

      assertThat(answer(other, 0, 4, GAP))
          .as("resend %d, while batch 3 may yet be saved", resend)
          .isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  /** librdkafka survives no other answer to a batch that it has retried. */
  @Test
  void secondBatchOfANewProducerIsRetriedWhileItsFirstGoesToAnotherNode() {
    TestKafkaListener.Wire elsewhere = node.connect();
    for (int resend = 0; resend < 20; resend++) {
      answer(elsewhere, 0, 0, new Outcome.Unknown());
      assertThat(answer(other, 0, 1, UNKNOWN)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  @Test
  void missingBatchThatShowsItselfStartsTheCountAgain() {
    for (int round = 0; round < 40; round++) {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchBehindOneWhoseRefusalWasInDoubtIsNeverToldOfAGap(boolean isDenied) {
    for (int round = 0; round < 40; round++) {
      refuseInDoubt(3, isDenied);
      assertThat(answer(other, 0, 4, GAP)).isEqualTo(NOT_ENOUGH_REPLICAS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producerWhoseRefusalWasInDoubtIsNotCalledUnknownAtAnEarlierFeatureLevel(boolean isDenied) {
    node.cluster.apply(new Change.FeatureLevel(1, 1, 0));
    refuseInDoubt(0, isDenied);

    assertThat(answer(other, 0, 1, UNKNOWN)).isEqualTo(NOT_ENOUGH_REPLICAS);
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
    LongStream.rangeClosed(1, RetryDetector.MAX_PARTITIONS)
        .forEach(s -> retries.foundGap(s, 3, 4, 0));

    retries.foundGap(0, 3, 4, Nanos.seconds(10));

    assertThat(retries.arrived(0, 4)).isOne();
  }

  @Test
  void fullTableKeepsCountingForAClientThatRetriesSlowly() {
    var retries = new RetryDetector();
    for (int round = 0; round < 9; round++) {
      assertThat(retries.arrived(0, 4)).isEqualTo(round);
      for (long partitionId = 0; partitionId <= RetryDetector.MAX_PARTITIONS; partitionId++) {
        retries.foundGap(partitionId, 3, 4, Nanos.seconds(3L * round));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {RetryDetector.MAX_PARTITIONS, 2 * RetryDetector.MAX_PARTITIONS})
  void fullTableKeepsCountingForAClientThatWaitsOverTenSeconds(int partitions) {
    var retries = new RetryDetector();
    int most = 0;
    for (int round = 0; round < 20; round++) {
      for (long partitionId = 0; partitionId < partitions; partitionId++) {
        most = Math.max(most, retries.arrived(partitionId, 4));
        retries.foundGap(partitionId, 3, 4, Nanos.seconds(11L * round));
      }
    }

    assertThat(most).as("the resends that were counted").isGreaterThanOrEqualTo(8);
  }

  private static boolean isRecognized(RetryDetector retries, long partitionId) {
    boolean isResent = retries.arrived(partitionId, 4) > 0;
    if (isResent) {
      retries.saved(partitionId);
    } else {
      retries.foundGap(partitionId, 3, 4, 0);
    }
    return isResent;
  }

  private void refuseInDoubt(int sequence, boolean isDenied) {
    node.cluster.reachesController = false;
    lacksGrant = isDenied;
    var record = new SimpleRecord(node.loop.wallMillis(), new byte[isDenied ? 1 : 2 << 20]);
    var records =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, sequence, record);
    other.send(12, produce("scans", records.buffer()));
    node.runMillis(3_000);
    assertThat(errorOf(other.answer(ProduceResponseData.class))).isEqualTo(NOT_ENOUGH_REPLICAS);
    lacksGrant = false;
  }

  private final class Grants implements KafkaAuthorizer {
    @Override
    public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
      return true;
    }

    @Override
    public boolean allows(
        ClientContext client, AclOperation operation, ResourceType type, String name) {
      return !lacksGrant;
    }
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
    var record = new SimpleRecord(node.loop.wallMillis(), new byte[1]);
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
