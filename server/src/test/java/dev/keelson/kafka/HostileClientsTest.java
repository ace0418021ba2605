package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static dev.keelson.kafka.KafkaRequests.listOffsets;
import static dev.keelson.kafka.KafkaRequests.metadata;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.kafka.network.KafkaConnection;
import dev.keelson.loop.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Crowds that try to make the listener hold more than its budgets, while others must be served. */
class HostileClientsTest {
  private static final int LIMIT_BYTES = 4 << 20;

  private final TestKafkaListener node = new TestKafkaListener(LIMIT_BYTES);
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final MemoryPartitions.Led films = node.lead("films");

  @AfterEach
  void nothingIsLeftOnceClientsHaveGone() {
    node.listener.dismissClients();
    films.finishDiskReads();
    node.runMillis(1_000);
    assertThat(node.listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
  }

  @Test
  void readersOfALargeBatchTakeTurnsAndAllGetIt() {
    films.save(batch("x".repeat(2_000_000)));
    films.onDisk = true;
    var readers = new ArrayList<>(crowd(20));
    readers.forEach(reader -> reader.send(12, fetch("films", 0)));
    long peakBytes = 0;

    for (int millis = 0; millis < 200; millis++) {
      films.finishDiskReads();
      peakBytes = Math.max(peakBytes, node.listener.stats().responseBytes());
      node.runMillis(1);
      readers.removeIf(reader -> reader.hasAnswer() && fetchedBytes(reader) > 2_000_000);
    }

    assertThat(peakBytes).isLessThan(LIMIT_BYTES);
    assertThat(readers).isEmpty();
  }

  @Test
  void floodOfPublishesThatAreRefusedTakesTurnsAndOthersDoNot() {
    scans.end();
    var flood = new ProduceRequestData[KafkaConnection.MAX_CALLS];
    Arrays.setAll(flood, _ -> KafkaRequests.produce("scans", batch("x")));
    List<TestKafkaListener.Wire> flooders = crowd(20);
    TestKafkaListener.Wire honest = node.connect();
    node.loop.setCycleCost(() -> 1_000_000);

    flooders.forEach(flooder -> flooder.send(12, flood));
    honest.send(
        12, KafkaRequests.produce("films", batch("a")), KafkaRequests.produce("films", batch("b")));
    node.runMillis(3);

    assertThat(node.memoryPartitions.publishes.stream().limit(5L * flood.length - 1))
        .filteredOn(publish -> publish.partitionId() == films.partitionId())
        .hasSize(2);
    node.runMillis(100);
    assertThat(node.memoryPartitions.publishes).hasSize(20 * flood.length + 2);
    node.loop.setCycleCost(() -> 0);
  }

  /** Netty reads all that a socket holds once its client has hung up, wanted or not. */
  @Test
  void crowdThatHangsUpWithFullSocketsStaysWithinTheCeiling() {
    node.memoryPartitions.congestedAt = 0;
    byte[] request =
        TestKafkaListener.frame(KafkaRequests.produce("scans", batch("x".repeat(60_000))), 12, 1);
    long peakBytes = 0;

    for (TestKafkaListener.Wire client : crowd(20)) {
      for (int i = 0; i < 20 && client.isOpen(); i++) {
        client.channel.writeInbound(Unpooled.wrappedBuffer(request));
        peakBytes = Math.max(peakBytes, node.listener.stats().requestBytes());
      }
    }

    assertThat(peakBytes).isLessThan(2 * LIMIT_BYTES);
  }

  @Test
  void heavyRequestWaitsWhileOtherBudgetsHoldTheHeapAndLightOnesDoNot() {
    MemoryAccount.Share other = node.heap.share(1L << 30);
    node.heap.setLendableBytes(LIMIT_BYTES);
    other.charge(other.limitBytes());
    TestKafkaListener.Wire heavy = node.connect();

    heavy.send(12, KafkaRequests.fetch("scans", new long[3_000]).setMaxWaitMs(0));
    node.runMillis(1_000);
    assertThat(heavy.hasAnswer()).isFalse();
    assertOthersAreServed();

    other.charge(-other.usedBytes());
    node.runMillis(1_000);
    assertThat(heavy.hasAnswer()).isTrue();
  }

  @Test
  void largeRequestsAndLargeAnswersShareTheDirectMemory() {
    node.direct.setLendableBytes(LIMIT_BYTES);
    films.save(batch("x".repeat(1_200_000)));
    scans.save(batch("parcel 7 left the depot"));
    byte[] unfinished = ByteBuffer.allocate(1_000_000).putInt(1_000_100).array();
    crowd(4).forEach(sender -> sender.sendBytes(unfinished));
    for (TestKafkaListener.Wire reader : crowd(20)) {
      reader.stopReading();
      reader.send(12, fetch("films", 0));
    }

    assertThat(node.listener.stats().responseBytes())
        .as("one batch")
        .isBetween(1_200_000L, 1_300_000L);
    assertOthersAreServed();
  }

  @Test
  void readersThatWaitForALargeBatchHoldUpNoLiveConsumer() {
    films.save(batch("x".repeat(2_000_000)));
    scans.save(batch("parcel 7 left the depot"));
    for (TestKafkaListener.Wire reader : crowd(20)) {
      reader.stopReading();
      reader.send(12, fetch("films", 0));
    }

    assertOthersAreServed();
    assertThat(node.listener.stats().responseBytes()).isLessThan(LIMIT_BYTES);
  }

  @Test
  void readsThatWaitForTheDiskHoldUpNoLiveConsumer() {
    films.save(batch("old"));
    films.onDisk = true;
    scans.save(batch("parcel 7 left the depot"));
    crowd(200).forEach(reader -> reader.send(12, fetch("films", 0)));

    assertOthersAreServed();
  }

  @Test
  void longPollsCannotSitOnWhatTheyHaveRead() {
    films.save(batch("x".repeat(30_000)));
    scans.save(batch("parcel 7 left the depot"));
    var greedy = fetch("films", 0).setMinBytes(1 << 20).setMaxWaitMs(30_000);
    crowd(300).forEach(reader -> reader.send(12, greedy));

    assertOthersAreServed();
  }

  @Test
  void answersCannotBeParkedBehindARequestThatWaits() {
    films.save(batch("x".repeat(900_000)));
    scans.save(batch("parcel 7 left the depot"));
    node.memoryPartitions.savesAtOnce = false;
    crowd(20).forEach(parker -> parker.send(12, produce("scans", batch("a")), fetch("films", 0)));
    node.memoryPartitions.savesAtOnce = true;

    node.runMillis(100);

    assertOthersAreServed();
  }

  @Test
  void requestsThatDecodeToManyObjectsTakeTurns() {
    scans.save(batch("parcel 7 left the depot"));
    ListOffsetsRequestData wide = listOffsets("missing", -1);
    wide.topics()
        .getFirst()
        .setPartitions(
            IntStream.range(0, 4_000)
                .mapToObj(index -> new ListOffsetsPartition().setPartitionIndex(index))
                .toList());
    List<TestKafkaListener.Wire> askers = crowd(20);

    askers.forEach(asker -> asker.send(1, wide));

    assertThat(node.listener.stats().decodedBytes()).isBetween(1L << 20, (long) LIMIT_BYTES);
    assertOthersAreServed();
    node.runMillis(5_000);
    assertThat(askers).allMatch(TestKafkaListener.Wire::hasAnswer);
  }

  @Test
  void denialsThatWaitForTheControllerDoNotPileUp() {
    node.allowOnly();
    node.cluster.reachesController = false;
    var denied = new ProduceRequestData[KafkaConnection.MAX_CALLS];
    Arrays.setAll(denied, _ -> produce("scans", batch("x")));
    int frameBytes = TestKafkaListener.frame(denied[0], 12, 1).length;
    List<TestKafkaListener.Wire> askers = crowd(300);

    askers.forEach(asker -> asker.send(1, listOffsets("scans", -1)));
    node.connect().send(12, denied);
    node.runMillis(1_000);

    assertThat(node.listener.stats().requestBytes())
        .as("publishes that have not started")
        .isGreaterThanOrEqualTo((denied.length - 1L) * frameBytes);
    assertThat(node.listener.stats().decodedBytes()).isBetween(1L, (long) LIMIT_BYTES);
    assertThat(node.listener.stats().responseBytes()).isBetween(1L, (long) LIMIT_BYTES);
    node.runMillis(30_000);
    assertThat(askers).noneMatch(asker -> asker.hasAnswer() || asker.isOpen());
  }

  @Test
  void floodOfRequestsThatAreAnsweredAtOnceIsSpreadOverCycles() {
    byte[] frame =
        TestKafkaListener.frame(
            metadata(Stream.generate(() -> "scans").limit(100).toArray(String[]::new)), 1, 1);
    List<TestKafkaListener.Wire> askers = crowd(100);
    node.loop.setCycleCost(() -> 1_000_000);

    node.loop.deliver(
        node.loop,
        () -> askers.forEach(asker -> asker.channel.writeInbound(Unpooled.copiedBuffer(frame))));
    long answeredInFirstCycle = askers.stream().filter(asker -> asker.flushes > 0).count();
    node.loop.setCycleCost(() -> 0);
    node.runMillis(1);

    assertThat(answeredInFirstCycle).isBetween(1L, 20L);
    assertThat(askers).allMatch(TestKafkaListener.Wire::hasAnswer);
  }

  @Test
  void requestThatWouldNotFitEvenAloneClosesItsConnection() {
    TestKafkaListener.Wire asker = node.connect();

    asker.send(
        1, metadata(IntStream.range(0, 90_000).mapToObj(n -> "t" + n).toArray(String[]::new)));

    assertThat(asker.isOpen()).isFalse();
  }

  @Test
  void widePublishesToAStalledPartitionGiveWayToOthers() {
    scans.save(batch("parcel 7 left the depot"));
    node.memoryPartitions.savesAtOnce = false;
    ProduceRequestData wide = produce("films", batch("a"));
    var topic = wide.topicData().iterator().next();
    topic.setPartitionData(new ArrayList<>(topic.partitionData()));
    IntStream.range(0, 1_000).forEach(_ -> topic.partitionData().add(new PartitionProduceData()));
    crowd(50).forEach(publisher -> publisher.send(12, wide, wide));
    node.memoryPartitions.savesAtOnce = true;

    assertThat(node.listener.stats().decodedBytes()).isBetween(1L << 20, (long) LIMIT_BYTES);
    assertOthersAreServed();

    TestKafkaListener.Wire honest = node.connect();
    honest.send(12, metadata(Stream.generate(() -> "scans").limit(1_200).toArray(String[]::new)));
    node.runMillis(4_000);
    assertThat(honest.answer(MetadataResponseData.class).topics()).hasSize(1);
  }

  @Test
  void thousandsOfUnfinishedSmallRequestsAreBounded() {
    scans.save(batch("parcel 7 left the depot"));
    byte[] unfinished = ByteBuffer.allocate(8_000).putInt(8_100).array();

    crowd(4_000).forEach(idler -> idler.sendBytes(unfinished));
    node.runMillis(50);

    assertThat(node.listener.stats().requestBytes()).isLessThan(2 * LIMIT_BYTES);
    assertOthersAreServed();
  }

  @Test
  void onlyOneHugeRequestIsReadBeyondTheLimit() {
    byte[] start = ByteBuffer.allocate(3 << 20).putInt(16 << 20).array();
    List<TestKafkaListener.Wire> senders = crowd(4);
    senders.forEach(sender -> sender.sendBytes(ByteBuffer.allocate(8).putInt(16 << 20).array()));
    node.connect().sendBytes(start);
    node.connect().sendBytes(start);
    senders.forEach(sender -> sender.sendBytes(new byte[8]));

    node.runMillis(10);

    assertThat(senders).filteredOn(sender -> sender.channel.config().isAutoRead()).hasSize(1);
  }

  @Test
  void producersBatchIsNotKeptWaitingByLargerRequestsThatStall() {
    byte[] start = ByteBuffer.allocate(200_000).putInt(1 << 20).array();
    crowd(25).forEach(idler -> idler.sendBytes(start));
    node.runMillis(10);
    TestKafkaListener.Wire producer = node.connect();
    byte[] frame = producer.expect(produce("scans", batch("x".repeat(16_000))), 12);

    producer.sendBytes(Arrays.copyOf(frame, 2_000));
    producer.sendBytes(Arrays.copyOfRange(frame, 2_000, frame.length));
    node.runMillis(5);
    producer.pump();

    assertThat(errorOf(producer.answer(ProduceResponseData.class))).isEqualTo(Errors.NONE);
  }

  @Test
  void whatAClientLeavesBehindIsNotCopiedAgainForEachRead() {
    node.connect().sendBytes(ByteBuffer.allocate(LIMIT_BYTES + 1).putInt(8 << 20).array());
    TestKafkaListener.Wire leaver = node.connect();
    leaver.sendBytes(ByteBuffer.allocate(10_000).putInt(8 << 20).array());
    var sizes = new HashSet<Long>();

    node.loop.deliver(
        node.loop,
        () -> {
          for (int read = 0; read < 200; read++) {
            leaver.channel.writeInbound(node.buffers.ioBuffer(2_000).writeZero(2_000));
            sizes.add(node.listener.stats().requestBytes());
          }
        });
    node.runMillis(0);

    assertThat(sizes).hasSizeBetween(1, 10);
  }

  @Test
  void sessionsAreChargedForTheMostPartitionsThatTheyEverHad() {
    List<TestKafkaListener.Wire> consumers = crowd(20);

    for (TestKafkaListener.Wire consumer : consumers) {
      consumer.send(12, fetch("missing", new long[4_000]).setMaxWaitMs(0));
      node.runMillis(10);
      consumer.send(12, fetch("missing", 0).setMaxWaitMs(0));
      node.runMillis(10);
    }

    assertThat(consumers).filteredOn(TestKafkaListener.Wire::isOpen).hasSize(4);
  }

  private List<TestKafkaListener.Wire> crowd(int connections) {
    return Stream.generate(node::connect).limit(connections).toList();
  }

  private void assertOthersAreServed() {
    TestKafkaListener.Wire client = node.connect();
    assertThat(client.ask(12, metadata("scans"), MetadataResponseData.class).topics()).hasSize(1);
    assertThat(errorOf(client.ask(12, produce("scans", batch("a")), ProduceResponseData.class)))
        .isEqualTo(Errors.NONE);
    client.send(12, fetch("scans", 0));
    assertThat(fetchedBytes(client)).isPositive();
  }

  private static int fetchedBytes(TestKafkaListener.Wire reader) {
    var topic = reader.answer(FetchResponseData.class).responses().getFirst();
    return topic.partitions().getFirst().records().sizeInBytes();
  }

  @Test
  void unfinishedRequestIsNotKeptInThePoolThatItWasReadInto() {
    var pool = new UnpooledByteBufAllocator(true, true);
    TestKafkaListener.Wire idler = node.connect();

    for (int read = 0; read < 3; read++) {
      ByteBuf bytes = pool.ioBuffer(10_000).writeInt(100_000).writeZero(9_996);
      node.loop.deliver(node.loop, () -> idler.channel.writeInbound(bytes));
      node.runMillis(0);
    }

    assertThat(node.listener.stats().requestBytes()).isGreaterThanOrEqualTo(30_000);
    assertThat(pool.metric().usedDirectMemory()).isZero();
  }
}
