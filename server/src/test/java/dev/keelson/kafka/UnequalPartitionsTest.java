package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each partition of a fetch has its own delay for rounds, and for reads from the disk or the
 * bucket. None may be starved by a quicker one.
 */
class UnequalPartitionsTest {
  private static final int MEMORY = 0;
  private static final int DISK = 3;
  private static final int BUCKET = 150;
  private static final int BACKLOG = 100;
  private static final String LARGE = "x".repeat(30_000);

  /** A live partition gets a message every 10 ms. Any other has a backlog. */
  private record Lane(int roundMillis, int readMillis, boolean isLive) {}

  private static final Lane QUICK = new Lane(0, MEMORY, true);

  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire consumer = node.connect();
  private final Map<Long, List<Runnable>> due = new HashMap<>();
  private List<Lane> lanes = List.of();
  private List<MemoryPartitions.Led> scans = List.of();
  private long[] offsets = {};
  private long[] endsAtFetch = {};
  private boolean hasSession = true;
  private int sessionId;
  private int fetches;
  private long nowMillis;
  private long longestWaitMillis;

  @ParameterizedTest
  @CsvSource({"30, 3, true", "30, 3, false", "80, 150, true", "400, 3, true", "30, 700, false"})
  void farBacklogArrivesBesideABusyPartition(int roundMillis, int readMillis, boolean inSession) {
    hasSession = inSession;
    lead(List.of(QUICK, new Lane(roundMillis, readMillis, false)));

    consume(20_000, 0);

    assertThat(offsets[1]).isEqualTo(BACKLOG);
  }

  @Test
  void backlogArrivesThoughEachOfItsRoundsTakesOverASecond() {
    lead(List.of(QUICK, new Lane(30, DISK, false)));
    consume(1, 0);
    lanes = List.of(QUICK, new Lane(1_500, DISK, false));
    long before = offsets[1];

    consume(40_000, 0);

    assertThat(offsets[1]).isGreaterThan(before + 30);
  }

  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPartitionGetsItsShare(int seed) {
    var random = new SplittableRandom(seed);
    var drawn = new ArrayList<>(List.of(QUICK));
    for (int i = 0; i < 6; i++) {
      int round = List.of(0, 2, 19, 21, 40, 120).get(random.nextInt(6));
      int read = List.of(MEMORY, DISK, BUCKET).get(random.nextInt(3));
      drawn.add(new Lane(round, read, read == MEMORY && random.nextBoolean()));
    }
    hasSession = seed % 2 == 0;
    lead(drawn);

    consume(25_000, List.of(0, 0, 100).get(seed % 3));

    for (int i = 0; i < lanes.size(); i++) {
      assertThat(scans.get(i).endOffset() - offsets[i])
          .as("unread in partition %d of %s", i, lanes)
          .isLessThanOrEqualTo(lanes.get(i).isLive() ? 300 : 0);
    }
  }

  @Test
  void eachOfManyFarBacklogsGetsItsTurn() {
    var many = new ArrayList<>(Collections.nCopies(12, new Lane(30, DISK, false)));
    many.addFirst(QUICK);
    lead(many);

    consume(6_000, 0);

    assertThat(IntStream.rangeClosed(1, 12).mapToObj(i -> offsets[i])).allMatch(read -> read >= 6);
  }

  @Test
  void partitionThatIsConfirmedNoMoreHoldsNoMemoryAndDelaysNoOther() {
    lead(List.of(QUICK, new Lane(30, DISK, false)));
    consume(200, 0);
    lanes = List.of(QUICK, new Lane(1_000_000, DISK, false));
    consume(3_000, 0);
    longestWaitMillis = 0;

    consume(1_000, 0);

    assertThat(offsets[1]).isLessThan(BACKLOG);
    assertThat(longestWaitMillis).isLessThanOrEqualTo(12);
    assertThat(node.listener.stats().responseBytes()).isLessThan(1_000);
  }

  private void lead(List<Lane> given) {
    lanes = given;
    scans = node.lead("scans", lanes.size());
    offsets = new long[lanes.size()];
    for (int i = 0; i < lanes.size(); i++) {
      MemoryPartitions.Led led = scans.get(i);
      for (int saved = 0; saved < BACKLOG && !lanes.get(i).isLive(); saved++) {
        led.save(batch(LARGE));
      }
      led.onDisk = lanes.get(i).readMillis() != MEMORY;
      led.chunkBytes = 190 << 10;
      led.rounds = lanes.get(i).roundMillis() == 0 ? null : new ArrayList<>();
    }
  }

  private void consume(long forMillis, long pauseMillis) {
    for (long endMillis = nowMillis + forMillis; nowMillis < endMillis; ) {
      endsAtFetch = scans.stream().mapToLong(MemoryPartitions.Led::endOffset).toArray();
      var request = fetch("scans", offsets).setMaxBytes(50 << 20).setSessionId(sessionId);
      consumer.send(hasSession ? 12 : 11, request.setSessionEpoch(hasSession ? fetches++ : -1));
      long sentMillis = nowMillis;
      while (!consumer.hasAnswer()) {
        runOneMilli();
      }
      longestWaitMillis = Math.max(longestWaitMillis, nowMillis - sentMillis);
      FetchResponseData response = consumer.answer(FetchResponseData.class);
      sessionId = response.sessionId();
      response.responses().forEach(topic -> topic.partitions().forEach(this::take));
      for (long paused = 0; paused < pauseMillis; paused++) {
        runOneMilli();
      }
    }
  }

  private void take(PartitionData part) {
    int index = part.partitionIndex();
    offsets[index] += KafkaRequests.values(part.records()).size();
    assertThat(part.errorCode()).isZero();
    assertThat(part.highWatermark())
        .isGreaterThanOrEqualTo(Math.max(endsAtFetch[index], offsets[index]));
  }

  private void runOneMilli() {
    nowMillis++;
    for (int i = 0; i < lanes.size(); i++) {
      Lane lane = lanes.get(i);
      MemoryPartitions.Led led = scans.get(i);
      if (lane.isLive() && nowMillis % 10 == 0) {
        led.save(batch("live"));
      }
      List<Consumer<Boolean>> rounds = led.rounds == null ? new ArrayList<>() : led.rounds;
      rounds.forEach(done -> after(lane.roundMillis(), () -> done.accept(true)));
      rounds.clear();
      led.diskReads.forEach(read -> after(lane.readMillis(), read));
      led.diskReads.clear();
    }
    due.getOrDefault(nowMillis, List.of()).forEach(Runnable::run);
    node.runMillis(1);
  }

  private void after(int delayMillis, Runnable task) {
    due.computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>()).add(task);
  }
}
