package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A consumer pauses between fetches. Its first partition is live, and the others are on disk. */
class SlowConsumerTest {
  private static final int MESSAGE_BYTES = 50_000;
  private static final int BACKLOG = 200;

  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire consumer = node.connect();
  private List<MemoryPartitions.Led> scans = List.of();
  private long[] offsets = {};
  private long readMillis = 2;
  private long readingMillis;
  private int sessionId;
  private int sessionEpoch = -1;

  @ParameterizedTest
  @CsvSource({"100, -1", "300, 0", "700, -1", "1500, -1", "1500, 0", "60000, 0"})
  void everyAnswerHasAllThatWasAskedOfTheBacklog(long pauseMillis, int firstSessionEpoch) {
    leadBacklogs(1);
    sessionEpoch = firstSessionEpoch;

    for (int fetches = 0; fetches < 5; fetches++) {
      long before = offsets[1];
      assertThat(fetchAndPause(pauseMillis)).as("the wait").isLessThan(30);
      assertThat(offsets[1] - before).as("messages of the backlog").isBetween(18L, 21L);
    }
    assertThat(offsets[0]).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"1500, 700", "5000, 700", "5000, 3000", "1500, 4000"})
  void backlogArrivesThoughEachReadTakesLongerThanAFetchWaits(long pauseMillis, long eachRead) {
    leadBacklogs(1);
    readMillis = eachRead;

    for (int fetches = 0; fetches < 12; fetches++) {
      assertThat(fetchAndPause(pauseMillis)).as("the wait").isLessThanOrEqualTo(500);
    }

    assertThat(offsets[0]).isEqualTo(12);
    assertThat(offsets[1]).as("messages of the backlog").isGreaterThanOrEqualTo(9);
  }

  @Test
  void eachOfManyBacklogsGetsItsTurn() {
    leadBacklogs(12);

    for (int fetches = 0; fetches < 10; fetches++) {
      fetchAndPause(1_500);
    }

    assertThat(Arrays.stream(offsets).boxed()).allMatch(offset -> offset >= 9);
  }

  @Test
  void frozenDiskDelaysOneAnswer() {
    leadBacklogs(1);
    readMillis = Long.MAX_VALUE;
    fetchAndPause(1_500);

    for (int fetches = 0; fetches < 5; fetches++) {
      assertThat(fetchAndPause(1_500)).as("the wait").isZero();
    }
    assertThat(offsets[0]).isEqualTo(6);
  }

  @Test
  void promptConsumerDoesNotWaitForTheDisk() {
    leadBacklogs(1);
    readMillis = 20;
    fetchAndPause(10);

    for (int fetches = 0; fetches < 20; fetches++) {
      assertThat(fetchAndPause(10)).as("the wait").isZero();
    }
    assertThat(offsets[1]).isPositive();
  }

  @Test
  void whenMemoryIsShortNothingIsKeptAndAFetchWaitsForTheDiskInstead() {
    leadBacklogs(1);
    readMillis = 1_500;
    makeMemoryShort();
    long crowdBytes = node.listener.stats().responseBytes();

    for (int fetches = 0; fetches < 6; fetches++) {
      assertThat(fetchAndPause(5_000)).as("the wait").isLessThanOrEqualTo(2_000);
      assertThat(node.listener.stats().responseBytes()).isEqualTo(crowdBytes);
    }

    assertThat(offsets[1]).as("messages of the backlog").isPositive();
  }

  @Test
  void backlogArrivesThoughMemoryIsShortAndEachReadTakesLongerThanAnyFetchWaits() {
    leadBacklogs(1);
    readMillis = 10_000;
    makeMemoryShort();

    for (int fetches = 0; fetches < 8; fetches++) {
      fetchAndPause(15_000);
    }

    assertThat(offsets[1]).as("messages of the backlog").isPositive();
  }

  private void makeMemoryShort() {
    var crowd = new TestKafkaListener.Wire[14];
    MemoryPartitions.Led other = node.lead("other");
    other.save(batch("x".repeat(1_000_000)));
    for (int i = 0; i < crowd.length; i++) {
      crowd[i] = node.connect();
      crowd[i].stopReading();
      crowd[i].send(12, fetch("other", 0));
    }
    node.runMillis(10);
  }

  private void leadBacklogs(int count) {
    scans = node.lead("scans", 1 + count);
    offsets = new long[scans.size()];
    for (MemoryPartitions.Led backlog : scans.subList(1, scans.size())) {
      for (int i = 0; i < BACKLOG; i++) {
        backlog.save(batch("x".repeat(MESSAGE_BYTES)));
      }
      backlog.onDisk = true;
      backlog.chunkBytes = 190 << 10;
    }
  }

  /** Returns how many milliseconds the answer took. */
  private long fetchAndPause(long pauseMillis) {
    scans.getFirst().save(batch("live"));
    var request = fetch("scans", offsets).setSessionId(sessionId).setSessionEpoch(sessionEpoch);
    consumer.send(12, request.setMaxBytes(50 << 20));
    long waitedMillis = 0;
    for (; !consumer.hasAnswer(); waitedMillis++) {
      runDisk(1);
    }
    FetchResponseData response = consumer.answer(FetchResponseData.class);
    sessionId = response.sessionId();
    sessionEpoch += sessionEpoch < 0 ? 0 : 1;
    for (var topic : response.responses()) {
      for (var part : topic.partitions()) {
        offsets[part.partitionIndex()] += KafkaRequests.values(part.records()).size();
      }
    }
    runDisk(pauseMillis);
    return waitedMillis;
  }

  private void runDisk(long millis) {
    for (long passed = 0; passed < millis; passed++) {
      node.runMillis(1);
      if (scans.stream().anyMatch(each -> !each.diskReads.isEmpty())
          && ++readingMillis >= readMillis) {
        readingMillis = 0;
        scans.forEach(MemoryPartitions.Led::finishDiskReads);
      }
    }
  }
}
