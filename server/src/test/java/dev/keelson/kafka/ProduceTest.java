package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.only;
import static dev.keelson.kafka.KafkaRequests.produce;
import static dev.keelson.record.CraftedBatches.resealed;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.produce.ProducerSession;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.record.CraftedBatches;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProduceTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final TestKafkaListener.Wire client = node.connect();

  private ProduceResponseData publish(ByteBuffer batch) {
    client.send(12, produce("scans", batch));
    node.runBackground();
    return client.answer(ProduceResponseData.class);
  }

  private Errors errorAfter(Outcome outcome) {
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, produce("scans", batch("a")));
    node.memoryPartitions.publishes.getLast().done().accept(outcome);
    return errorOf(client.answer(ProduceResponseData.class));
  }

  private List<Integer> publishedCounts() {
    return node.memoryPartitions.publishes.stream()
        .map(p -> RecordBatches.view(p.batch()).countOrNull())
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void savesBatchesInEveryCodec(CompressionType codec) {
    publish(batch(Compression.of(codec).build(), "a", "b"));

    var answer = only(publish(batch(Compression.of(codec).build(), "c".repeat(500_000))));

    assertThat(answer.errorCode()).isZero();
    assertThat(answer.baseOffset()).isEqualTo(2);
  }

  @Test
  void aNodeThatIsStoppingAnswersWhatItHasTakenAndTakesNoMore() {
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, produce("scans", batch("a")));

    node.listener.refusePublishes();
    client.send(12, produce("scans", batch("b")));
    node.memoryPartitions.publishes.getFirst().done().accept(new Outcome.Saved(0));

    assertThat(errorOf(client.answer(ProduceResponseData.class))).isEqualTo(Errors.NONE);
    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(node.memoryPartitions.publishes).hasSize(1);
  }

  @Test
  void aProducerIsSentToALeaderThatWasMovedForTrafficIfItWillFollowAHint() {
    long partitionId = scans.partitionId();
    ByteBuffer idempotent =
        resealed(batch("a").putLong(43, 7).putShort(51, (short) 0).putInt(53, 0));
    node.memoryPartitions.savesAtOnce = false;
    scans.end();
    node.cluster.announce(partitionId, new LeaderAndEpoch(2, 2));
    client.send(12, produce("scans", idempotent));
    assertThat(node.memoryPartitions.publishes).as("forwarded after a hand-off").hasSize(1);

    Placement before = requireNonNull(node.cluster.metadata().placement(partitionId));
    node.cluster.apply(
        new Change.Placed(before.movedTo(List.of(2, 1, 3), 9).withOrigin(before.replicas())));
    node.connect().send(9, produce("scans", idempotent));
    node.connect().send(12, produce("scans", batch("no producer id")));
    node.connect().send(12, produce("scans", idempotent)); // It may have been told of a gateway.
    var named = node.connect();
    named.ask(
        3,
        new ApiVersionsRequestData().setClientSoftwareName("librdkafka"),
        ApiVersionsResponseData.class);
    var answer = only(named.ask(12, produce("scans", idempotent), ProduceResponseData.class));

    assertThat(node.memoryPartitions.publishes).hasSize(4);
    assertThat(answer.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(answer.currentLeader().leaderId()).isEqualTo(2);
  }

  /** Other clients would divide it among the leaders. */
  @Test
  void aSendThroughAGatewayMayBeLargerThanOtherRequests() {
    List<MemoryPartitions.Led> wide = node.lead("wide", 20);
    var request = produce("wide", batch("x".repeat(1_000_000)));
    var topic = request.topicData().iterator().next();
    var first = topic.partitionData().getFirst();
    topic.setPartitionData(
        IntStream.range(0, 20).mapToObj(i -> first.duplicate().setIndex(i)).toList());
    var tooLarge = node.connect();

    client.send(7, request);
    node.runBackground();
    tooLarge.sendBytes(ByteBuffer.allocate(8).putInt(29 << 20).array());

    assertThat(wide).allMatch(partition -> partition.endOffset() == 1);
    assertThat(tooLarge.isOpen()).isFalse();
  }

  @Test
  @KnownBug(id = "KC4", failsWith = "the connection of a large send")
  void aSendThroughAGatewayMayBeAsLargeAsThreeLeadersWouldTake() {
    client.sendBytes(ByteBuffer.allocate(8).putInt(45 << 20).array());

    assertThat(client.isOpen()).as("the connection of a large send").isTrue();
  }

  @Test
  void refusesEachKindOfBadBatchAndStoresNone() {
    ByteBuffer twice = ByteBuffer.allocate(2 * batch("a").limit()).put(batch("a")).put(batch("b"));

    assertThat(errorOf(publish(batch("a").put(65, (byte) 9)))).isEqualTo(Errors.CORRUPT_MESSAGE);
    assertThat(errorOf(publish(batch("x".repeat(2 << 20))))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(errorOf(publish(resealed(batch("a").putShort(21, (short) 0x10)))))
        .as("transactional")
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    assertThat(errorOf(publish(resealed(batch("a").putShort(21, (short) 7)))))
        .isEqualTo(Errors.UNSUPPORTED_COMPRESSION_TYPE);
    for (ByteBuffer invalid :
        List.of(
            ByteBuffer.allocate(0),
            twice.flip(),
            batch("old magic").put(16, (byte) 1),
            resealed(batch("control").putShort(21, (short) 0x20)),
            resealed(batch("not gzip").putShort(21, (short) 1)),
            resealed(batch("last offset too high").putInt(23, 5)),
            resealed(batch("fewer records than it says").putInt(23, 1).putInt(57, 2)),
            resealed(batch("more records", "than it says").putInt(23, 0).putInt(57, 1)),
            resealed(batch("offset delta 1").put(64, (byte) 2)),
            resealed(batch("record too short").put(61, (byte) 4)),
            resealed(batch("a producer with no sequence").putLong(43, 7)))) {
      assertThat(errorOf(publish(invalid))).isEqualTo(Errors.INVALID_RECORD);
    }
    assertThat(node.memoryPartitions.publishes).isEmpty();
  }

  @Test
  void refusesBatchesThatUnpackWithoutEnd() {
    var mebibyte = new SimpleRecord(new byte[1 << 20]);
    var records = new SimpleRecord[70];
    Arrays.fill(records, mebibyte);
    ByteBuffer bomb = MemoryRecords.withRecords(Compression.zstd().build(), records).buffer();
    ByteBuffer claimsTwoGibibytes =
        resealed(batch("not snappy").putShort(21, (short) 2).putInt(61, -1).put(65, (byte) 7));

    assertThat(errorOf(publish(bomb))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(errorOf(publish(claimsTwoGibibytes))).isEqualTo(Errors.INVALID_RECORD);
  }

  @Test
  void zstandardMayFillNoWindowOverEightMebibytes() {
    String large = "x".repeat(9 << 20);

    assertThat(errorOf(publish(batch(Compression.zstd().build(), large)))).isEqualTo(Errors.NONE);
    assertThat(errorOf(publish(withHugeWindow("small")))).isEqualTo(Errors.NONE);
    assertThat(errorOf(publish(withHugeWindow(large)))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  /** The frame follows the batch's 61 bytes of header, and its sixth byte gives the window. */
  private static ByteBuffer withHugeWindow(String value) {
    return resealed(batch(Compression.zstd().build(), value).put(61 + 5, (byte) (17 << 3)));
  }

  @Test
  void refusesABatchOfMoreThanOneFrame() {
    assertThat(CraftedBatches.withSeveralFrames())
        .allSatisfy(batch -> assertThat(errorOf(publish(batch))).isEqualTo(Errors.INVALID_RECORD));
    assertThat(errorOf(publish(CraftedBatches.afterEmptyGzipMembers(50_000))))
        .isEqualTo(Errors.INVALID_RECORD);
  }

  @Test
  void refusesARecordWhoseWrongLengthIsPaddedToLookRight() {
    assertThat(errorOf(publish(CraftedBatches.withPaddedWrongLength())))
        .isEqualTo(Errors.INVALID_RECORD);
  }

  @Test
  void largeBatchIsUnpackedOffTheLoopAndIsNotOvertaken() {
    var large = produce("scans", batch(Compression.gzip().build(), "a".repeat(900_000), "b"));

    client.send(12, large, produce("scans", batch("c")));
    node.connect().send(12, produce("scans", batch("d", "e", "f")));
    assertThat(publishedCounts()).containsExactly(3);

    node.runBackground();
    assertThat(publishedCounts()).containsExactly(3, 2, 1);
  }

  @Test
  void batchIsNotStoredIfItsRightNarrowsToOtherKeysDuringItsScan() {
    var hasAllKeys = new AtomicBoolean(true);
    node.grant(
        new Rights() {
          @Override
          public boolean allow(AclOperation operation, ResourceType type, String name) {
            return hasAllKeys.get();
          }

          @Override
          public boolean allowSomeKey(AclOperation operation, String stream) {
            return true;
          }
        });
    client.send(12, produce("scans", batch(Compression.gzip().build(), "c".repeat(500_000))));
    hasAllKeys.set(false);
    node.runBackground();

    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(publishedCounts()).isEmpty();
  }

  @Test
  void batchIsAuthorizedAgainAfterItsScan() {
    node.allowOnly(AclOperation.WRITE);
    client.send(12, produce("scans", batch(Compression.gzip().build(), "c".repeat(500_000))));
    node.allowOnly(AclOperation.READ);
    node.runBackground();

    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(publishedCounts()).isEmpty();
  }

  @Test
  void correctsAnUnsetMaximumTimestamp() {
    publish(resealed(batch("a").putLong(35, -1)));

    var stored = RecordBatches.view(node.memoryPartitions.publishes.getFirst().batch());
    assertThat(stored.maxTimestamp()).isEqualTo(1_000);
    assertThat(stored.isValid()).isTrue();
  }

  @Test
  void unknownOutcomeIsNeverReportedAsCertain() {
    assertThat(errorAfter(new Outcome.Unknown())).isEqualTo(Errors.REQUEST_TIMED_OUT);

    var hello = new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java");
    client.ask(3, hello, ApiVersionsResponseData.class);
    assertThat(errorAfter(new Outcome.Unknown())).isEqualTo(Errors.NETWORK_EXCEPTION);
  }

  @Test
  void tellsTheProducerWhatBecameOfItsSequence() {
    assertThat(errorAfter(new Outcome.Duplicate(4))).isEqualTo(Errors.NONE);
    assertThat(errorAfter(new Outcome.OutOfSequence(0))).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
    assertThat(errorAfter(new Outcome.Duplicate(-1))).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(errorAfter(new Outcome.Refused(Outcome.Reason.OVERLOADED)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(errorAfter(new Outcome.OutOfSequence(0)))
        .as("behind a refused batch")
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(errorAfter(new Outcome.OutOfSequence(0)))
        .as("sent again, with nothing before it")
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** librdkafka counts up from the base offset, whatever it is. Java's client looks for -1. */
  @Test
  void duplicateWhoseOffsetIsForgottenIsNotGivenTheOffsetsOfOthers() {
    assertThat(offsetOfDuplicate("librdkafka", -1) + Partitions.MAX_BATCH_BYTES).isNegative();
    assertThat(offsetOfDuplicate("librdkafka", 0)).isZero();
    assertThat(offsetOfDuplicate("apache-kafka-java", -1)).isEqualTo(-1);
  }

  @Test
  void duplicateThatTheSettingsNoLongerAdmitIsNotGivenTheOffsetsOfOthers() {
    var producer = node.connect();
    var hello = new ApiVersionsRequestData().setClientSoftwareName("librdkafka");
    producer.ask(3, hello, ApiVersionsResponseData.class);
    node.memoryPartitions.answerToQuestions = new Outcome.Duplicate(-1);
    var large = RecordBatches.buildIdempotent(7, 0, new SimpleRecord(new byte[2 << 20]));

    producer.send(12, produce("scans", large));
    node.runBackground();

    assertThat(only(producer.answer(ProduceResponseData.class)).baseOffset()).isLessThan(-1);
  }

  private long offsetOfDuplicate(String software, long known) {
    var producer = node.connect();
    var hello = new ApiVersionsRequestData().setClientSoftwareName(software);
    producer.ask(3, hello, ApiVersionsResponseData.class);
    node.memoryPartitions.savesAtOnce = false;
    producer.send(12, produce("scans", batch("a")));
    node.memoryPartitions.publishes.getLast().done().accept(new Outcome.Duplicate(known));
    return only(producer.answer(ProduceResponseData.class)).baseOffset();
  }

  @Test
  void refusalNamesTheLeaderAndItsAddress() {
    scans.end();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(2, 5));

    ProduceResponseData response = publish(batch("a"));

    assertThat(errorOf(response)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(only(response).currentLeader().leaderEpoch()).isEqualTo(5);
    assertThat(response.nodeEndpoints().find(2).host()).isEqualTo("node2");
  }

  @Test
  void waitsForATopicThatThisNodeHasYetToHearOf() {
    node.cluster.reachesController = false; // Its word would bring the topic with it.
    client.send(12, produce("new", batch("a")));
    node.runMillis(20);
    node.lead("new");
    node.runMillis(1);

    assertThat(errorOf(client.answer(ProduceResponseData.class))).isEqualTo(Errors.NONE);
  }

  @Test
  void topicThatNeverComesHoldsUpAConnectionOnlyOnce() {
    client.send(12, produce("nowhere", batch("a")));
    node.runMillis(300);
    client.answer(ProduceResponseData.class);

    var again = client.ask(12, produce("nowhere", batch("a")), ProduceResponseData.class);

    assertThat(errorOf(again)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void acksZeroGetsNoAnswerAndIsPublishedEvenAfterAHangUp() {
    node.memoryPartitions.congestedAt = 1;
    client.send(
        12,
        produce("scans", batch("a")).setAcks((short) 0),
        produce("scans", batch("b", "c")).setAcks((short) 0));
    assertThat(client.hasAnswer()).isFalse();

    client.hangUp();
    node.memoryPartitions.congestedAt = Integer.MAX_VALUE;
    node.runMillis(2);

    assertThat(scans.endOffset()).isEqualTo(3);
    assertThat(node.listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
  }

  @Test
  void acksZeroLearnsOfAnErrorByLosingTheConnection() {
    client.send(12, produce("scans", batch("a").put(65, (byte) 9)).setAcks((short) 0));

    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void usersWithOneProducerIdHaveDifferentSequences() throws Exception {
    var sha256 = MessageDigest.getInstance("SHA-256");
    var user = new ClientContext(client.channel);
    var producer = new ProducerSession(user, new LongAdder());
    user.signIn("scanner");
    long scanners = producer.keyOf(7, () -> sha256);

    user.signIn("intruder");
    assertThat(producer.keyOf(7, () -> sha256)).isNotEqualTo(scanners);
    user.signIn("scanner");
    assertThat(new ProducerSession(user, new LongAdder()).keyOf(7, () -> sha256))
        .isEqualTo(scanners);
  }

  @Test
  void givesProducerIdsButNoTransactions() {
    var plain = new InitProducerIdRequestData().setTransactionalId(null);
    var transactional = new InitProducerIdRequestData().setTransactionalId("orders");

    assertThat(client.ask(4, plain, InitProducerIdResponseData.class).producerId()).isPositive();
    assertThat(client.ask(4, transactional, InitProducerIdResponseData.class).errorCode())
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
  }
}
