package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.at;
import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.kafka.TestKafkaListener.Wire;
import dev.keelson.kafka.routing.Routing;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchApiTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final List<MemoryPartitions.Led> scans = node.lead("scans", 100);
  private final MemoryPartitions.Led first = scans.getFirst();
  private final TestKafkaListener.Wire consumer = node.connect();
  private int sessionId;
  private int sessionEpoch;

  private List<PartitionData> answer() {
    FetchResponseData response = consumer.answer(FetchResponseData.class);
    assertThat(response.errorCode()).isZero();
    sessionId = response.sessionId();
    return response.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  private List<String> answeredValues() {
    return answer().stream()
        .flatMap(partition -> KafkaRequests.values(partition.records()).stream())
        .toList();
  }

  private void openSession() {
    consumer.send(12, fetch("scans", new long[100]).setSessionEpoch(0).setMaxWaitMs(0));
    assertThat(answer()).hasSize(100);
    node.runMillis(10);
  }

  private FetchRequestData next(FetchPartition... moved) {
    FetchRequestData request =
        fetch("scans").setSessionId(sessionId).setSessionEpoch(++sessionEpoch);
    request.topics().getFirst().partitions().addAll(List.of(moved));
    return request;
  }

  private static FetchRequestData atEpoch(int epoch) {
    FetchRequestData request = fetch("scans", 0);
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(epoch);
    return request;
  }

  @AfterEach
  void nothingIsLeftOnceTheConsumerHasGone() {
    consumer.hangUp();
    assertThat(node.listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
    assertThat(scans).allMatch(leadership -> leadership.watchers.isEmpty());
  }

  @Test
  void longPollEndsAsSoonAsAMessageIsSaved() {
    consumer.send(11, fetch("scans", 0, 0));
    node.runMillis(1_000);
    assertThat(consumer.hasAnswer()).isFalse();

    scans.get(1).save(batch("a"));

    List<PartitionData> partitions = answer();
    assertThat(partitions).extracting(PartitionData::lastStableOffset).containsExactly(0L, 1L);
    assertThat(KafkaRequests.values(partitions.get(1).records())).containsExactly("a");
  }

  @Test
  void longPollEndsEmptyAtItsDeadline() {
    consumer.send(4, fetch("scans", 0));
    node.runMillis(4_999);
    assertThat(consumer.hasAnswer()).isFalse();

    node.runMillis(1);
    assertThat(answeredValues()).isEmpty();
  }

  @Test
  void gathersMinBytes() {
    consumer.send(12, fetch("scans", 0).setMinBytes(100));
    first.save(batch("a"));
    assertThat(consumer.hasAnswer()).isFalse();

    first.save(batch("b"));
    assertThat(answeredValues()).containsExactly("a", "b");
  }

  @Test
  void batchesThatWaitDoNotDependOnTheLogsMemory() {
    consumer.send(12, fetch("scans", 0).setMinBytes(100));
    first.save(batch("a"));
    assertThat(consumer.hasAnswer()).isFalse();
    first.reuseMemory();
    first.save(batch("b"));
    assertThat(consumer.hasAnswer()).isTrue();
    first.reuseMemory();
    assertThat(answeredValues()).containsExactly("a", "b");
  }

  @Test
  void replayIsReadAheadWhileTheConsumerWorks() {
    replayFirstOfThree();
    consumer.send(12, next(at(0, 1).setPartitionMaxBytes(1)));
    assertThat(answeredValues()).containsExactly("b");
  }

  @Test
  void everyAnswerToAReplayIsFull() {
    openSession();
    for (int i = 0; i < 100; i++) {
      first.save(batch("x".repeat(50_000)));
    }
    first.onDisk = true;

    for (int offset = 0; offset < 100; offset += 20) {
      consumer.send(12, next(at(0, offset).setPartitionMaxBytes(1 << 20)).setMaxBytes(50 << 20));
      first.finishDiskReads();
      assertThat(answeredValues().stream().map(String::length)).hasSize(20);
      first.finishDiskReads();
      node.runMillis(2);
    }
  }

  @Test
  void whatWasReadAheadIsNotSentToAConsumerThatStaysWhereItWas() {
    replayFirstOfThree();
    consumer.send(12, next());
    first.finishDiskReads();
    assertThat(answeredValues()).containsExactly("a");
  }

  @Test
  void whatWasReadAheadIsNotSentToAConsumerThatSeeks() {
    replayFirstOfThree();
    consumer.send(12, next(at(0, 2)));
    first.finishDiskReads();
    assertThat(answeredValues()).containsExactly("c");
  }

  @Test
  void whatWasReadAheadIsNotSentOnceTheRightIsRevoked() {
    fillTheReadAhead();
    node.allowOnly();
    assertThatNothingMoreIsSent(Errors.TOPIC_AUTHORIZATION_FAILED);
  }

  @Test
  void whatWasReadAheadIsNotSentOnceItIsDeleted() {
    fillTheReadAhead();
    first.trimBefore(4, _ -> {});
    assertThatNothingMoreIsSent(Errors.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void readerIsLedAcrossAJumpThatPrecedesTheStart() {
    List.of("a", "b").forEach(value -> first.save(batch(value)));
    first.trimBefore(1, _ -> {});
    first.startsAfterAJump = true;

    consumer.send(12, fetch("scans", 0).setMaxWaitMs(0));
    node.runMillis(10);

    assertThat(answer().getFirst().records().sizeInBytes()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"app-StateUpdater-1-restore-consumer", "app-global-consumer"})
  void streamsIsToldToRebuildATableFromBeforeTheStart(String clientId) {
    List.of("a", "b", "c").forEach(value -> first.save(batch(value)));
    first.trimBefore(2, _ -> {});
    first.startsAfterAJump = true;
    consumer.clientId = clientId;

    consumer.send(12, fetch("scans", 1).setMaxWaitMs(0));
    node.runMillis(10);
    assertThat(answer().getFirst().errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());

    consumer.send(12, fetch("scans", 2));
    assertThat(answeredValues()).containsExactly("c");
  }

  /** So much is staged that the next fetch visits no partition. */
  private void fillTheReadAhead() {
    openSession();
    List.of("a", "b", "c", "d").forEach(value -> first.save(batch(value)));
    first.onDisk = true;
    consumer.send(12, next(at(0, 0)).setMaxBytes(1));
    first.finishDiskReads();
    assertThat(answeredValues()).containsExactly("a");
    first.finishDiskReads();
    node.runMillis(2);
  }

  private void assertThatNothingMoreIsSent(Errors error) {
    consumer.send(12, next(at(0, 1)).setMaxBytes(1));
    node.runMillis(10);
    assertThat(answeredValues()).isEmpty();
    consumer.send(12, next());
    node.runMillis(10);
    assertThat(answer()).extracting(PartitionData::errorCode).contains(error.code());
  }

  @Test
  void consumerThatComesBackAfterItsReadAheadWasLetGoLosesNothing() {
    replayFirstOfThree();
    node.runMillis(3_000);
    assertThat(node.listener.stats().responseBytes()).isZero();
    consumer.send(12, next(at(0, 1)));
    first.finishDiskReads();
    assertThat(answeredValues()).containsExactly("b", "c");
  }

  private void replayFirstOfThree() {
    openSession();
    List.of("a", "b", "c").forEach(value -> first.save(batch(value)));
    first.onDisk = true;
    consumer.send(12, next(at(0, 0).setPartitionMaxBytes(1)));
    first.finishDiskReads();
    assertThat(answeredValues()).containsExactly("a");
    assertThat(first.diskReads).hasSize(1);
    first.finishDiskReads();
    node.runMillis(2);
  }

  @Test
  void returnsTheWholeBatchAroundAnOffsetHoweverSmallTheLimit() {
    first.save(batch("a", "b", "c"));
    first.save(batch("d"));

    consumer.send(12, fetch("scans", 1).setMaxBytes(1));

    assertThat(answeredValues()).containsExactly("a", "b", "c");
  }

  @Test
  void partitionsTakeTurnsWhenAnAnswerCannotHoldThemAll() {
    openSession();
    first.save(batch("a"));
    first.save(batch("b"));
    scans.get(1).save(batch("z"));

    consumer.send(12, next().setMaxBytes(1));
    assertThat(answeredValues()).containsExactly("a");
    node.runMillis(2);
    consumer.send(12, next(at(0, 1)).setMaxBytes(1));
    assertThat(answeredValues()).containsExactly("z");
  }

  @Test
  void sessionDoesNoWorkForIdlePartitions() {
    openSession();
    scans.forEach(leadership -> leadership.looks = 0);

    consumer.send(12, next());
    scans.get(7).save(batch("a"));

    assertThat(answer()).extracting(PartitionData::partitionIndex).containsExactly(7);
    assertThat(scans).filteredOn(leadership -> leadership.looks > 0).containsExactly(scans.get(7));
  }

  @Test
  void crowdThatOneMessageWakesIsAnsweredAFewAtATimeWithAllThatHasComeMeanwhile() {
    var crowd = Stream.generate(node::connect).limit(100).toList();
    crowd.forEach(reader -> reader.send(12, fetch("scans", 0)));

    first.save(batch("a"));
    assertThat(crowd).filteredOn(Wire::hasAnswer).hasSizeBetween(1, 20);
    first.save(batch("b"));
    node.runMillis(15);

    assertThat(crowd).allMatch(Wire::hasAnswer);
    var last = crowd.getLast().answer(FetchResponseData.class).responses().getFirst();
    assertThat(KafkaRequests.values(last.partitions().getFirst().records()))
        .containsExactly("a", "b");
    crowd.forEach(reader -> reader.channel.finishAndReleaseAll());
  }

  @Test
  void busySessionIsAnsweredOnceAnInterval() {
    openSession();
    consumer.send(12, next());
    first.save(batch("a"));
    assertThat(answeredValues()).containsExactly("a");

    consumer.send(12, next(at(0, 1)));
    first.save(batch("b"));
    node.runMillis(1);
    scans.get(1).save(batch("c"));
    assertThat(consumer.hasAnswer()).isFalse();

    node.runMillis(1);
    assertThat(answeredValues()).containsExactly("b", "c");
  }

  @Test
  void consumerThatDoesNotMoveGetsTheSameMessagesAgain() {
    openSession();
    first.save(batch("a"));
    for (int round = 0; round < 2; round++) {
      consumer.send(12, next());
      node.runMillis(2);
      assertThat(answeredValues()).containsExactly("a");
    }
  }

  @Test
  void forgottenPartitionIsNeitherWatchedNorAnswered() {
    openSession();
    first.save(batch("a"));
    var forgotten = new ForgottenTopic().setTopic("scans").setPartitions(List.of(0));

    consumer.send(12, next().setForgottenTopicsData(List.of(forgotten)).setMaxWaitMs(0));

    assertThat(answer()).isEmpty();
    assertThat(first.watchers).isEmpty();
  }

  @Test
  void refusesASessionThatItDoesNotKnowOrThatHasSkipped() {
    openSession();

    assertThat(consumer.ask(12, next().setSessionId(5), FetchResponseData.class).errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    assertThat(consumer.ask(12, next(), FetchResponseData.class).errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
  }

  /** The Java client does this when a leader hint makes it forget its topics' IDs. */
  @Test
  void sessionMayNotChangeBetweenTopicNamesAndIds() {
    openSession();
    FetchRequestData byId = next();
    byId.topics().clear();

    assertThat(consumer.ask(13, byId.setMaxWaitMs(0), FetchResponseData.class).errorCode())
        .isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
  }

  @Test
  void readThatWaitsForTheDiskHoldsUpNoOtherPartitionAndIsNotWasted() {
    openSession();
    first.save(batch("old"));
    first.onDisk = true;
    consumer.send(12, next());
    scans.get(1).save(batch("live"));
    assertThat(answeredValues()).containsExactly("live");

    first.finishDiskReads();
    node.runMillis(3);
    consumer.send(12, next(at(1, 1)));

    assertThat(answeredValues()).containsExactly("old");
  }

  @Test
  void readFromBeforeASeekIsThrownAway() {
    first.save(batch("a"));
    first.save(batch("b"));
    first.onDisk = true;
    consumer.send(12, fetch("scans", 0).setMaxWaitMs(0));
    node.runMillis(600);
    assertThat(answeredValues()).isEmpty();

    consumer.send(12, fetch("scans", 1));
    first.onDisk = false;
    first.finishDiskReads();

    assertThat(answeredValues()).containsExactly("b");
  }

  @Test
  void batchesThatNobodyComesBackForAreLetGo() {
    first.save(batch("a"));
    first.onDisk = true;
    consumer.send(12, fetch("scans", 0).setMaxWaitMs(0));
    node.runMillis(600);
    answer();
    first.finishDiskReads();

    node.runMillis(3_000);

    assertThat(node.listener.stats().responseBytes()).isZero();
  }

  /** Such a client's connection outlives it, for as long as it has requests to start. */
  @Test
  void fetchEndsWithAClientThatAlsoPublishedWithoutAcknowledgments() {
    consumer.send(
        12, KafkaRequests.produce("scans", batch("a")).setAcks((short) 0), fetch("scans", 1));

    consumer.hangUp();

    assertThat(node.listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
  }

  /**
   * A node goes on leading a deleted partition until it has saved the deletion, which a slow disk
   * delays.
   */
  @Test
  void sessionFollowsANameToItsNewTopicWhileTheDeletedOneIsStillLed() {
    openSession();
    first.save(batch("deleted"));
    node.cluster.deleteTopic("scans");
    node.lead("scans", 100).getFirst().save(batch("new"));

    consumer.send(12, next());

    assertThat(answeredValues()).containsExactly("new");
  }

  @Test
  void readOfADeletedTopicIsNotServedAsItsNamesakes() {
    first.save(batch("deleted"));
    first.onDisk = true;
    consumer.send(12, fetch("scans", 0).setMaxWaitMs(0));
    node.runMillis(600);
    answer();
    node.cluster.deleteTopic("scans");
    node.lead("scans").save(batch("new"));

    consumer.send(12, fetch("scans", 0));
    first.finishDiskReads();

    assertThat(answeredValues()).containsExactly("new");
  }

  @Test
  void whatAFetchHasGatheredOfADeletedTopicIsNotServedAsItsNamesakes() {
    first.save(batch("deleted"));
    consumer.send(12, fetch("scans", 0).setMinBytes(10_000).setMaxWaitMs(500));
    node.runMillis(10);

    node.cluster.deleteTopic("scans");
    MemoryPartitions.Led namesake = node.lead("scans");
    List.of("new", "newer").forEach(value -> namesake.save(batch(value)));
    first.end();
    node.runMillis(600);

    assertThat(answeredValues()).containsExactly("new", "newer");
  }

  @Test
  void offsetBeyondThePartitionIsOutOfRange() {
    consumer.send(12, fetch("scans", 9));

    assertThat(answer().getFirst().errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  @Test
  void handOffHoldsTheFetchUntilItCanNameTheNewLeader() {
    FetchRequestData request = atEpoch(1);
    var topic = Objects.requireNonNull(node.cluster.metadata().topic("scans"));
    request.topics().getFirst().setTopicId(Routing.idOf(topic));
    consumer.send(16, request);
    first.end();
    node.runMillis(5);
    assertThat(consumer.hasAnswer()).isFalse();

    node.cluster.announce(first.partitionId(), new LeaderAndEpoch(3, 2));
    node.runMillis(1);

    FetchResponseData response = consumer.answer(FetchResponseData.class);
    PartitionData partition = response.responses().getFirst().partitions().getFirst();
    assertThat(partition.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(partition.currentLeader().leaderEpoch()).isEqualTo(2);
    assertThat(response.nodeEndpoints().find(3).host()).isEqualTo("node3");
  }

  @Test
  void consumerThatHeardOfThisLeaderFirstWaitsForItsLeadership() {
    first.end();
    consumer.send(12, atEpoch(2));
    node.runMillis(5);

    node.memoryPartitions.lead(first.partitionId(), 2).save(batch("a"));
    node.runMillis(1);

    assertThat(answeredValues()).containsExactly("a");
  }

  @Test
  void staleLeaderDoesNotServeAConsumerThatKnowsBetter() {
    first.save(batch("a"));

    consumer.send(12, atEpoch(2));
    node.runMillis(600);

    assertThat(answer().getFirst().errorCode()).isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
  }
}
