package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static dev.keelson.kafka.KafkaRequests.metadata;
import static dev.keelson.kafka.KafkaRequests.only;
import static dev.keelson.kafka.KafkaRequests.produce;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.kafka.network.KafkaConnection;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class KafkaConnectionTest {
  private static final int LIMIT_BYTES = 4 << 20;

  private final TestKafkaListener node = new TestKafkaListener(LIMIT_BYTES);
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final TestKafkaListener.Wire client = node.connect();

  private static ApiMessage[] publishes(String topic, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> produce(topic, batch("m" + i)))
        .toArray(ApiMessage[]::new);
  }

  @AfterEach
  void nothingIsLeftOnceClientsHaveGone() {
    node.listener.dismissClients();
    node.runMillis(0);
    assertThat(node.listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
  }

  @Test
  void startsRequestsTogetherAndAnswersThemInOrderWithOneWrite() {
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, publishes("scans", 3));

    node.memoryPartitions.publishes.get(2).done().accept(new Outcome.Saved(2));
    node.memoryPartitions.publishes.get(1).done().accept(new Outcome.Saved(1));
    assertThat(client.hasAnswer()).isFalse();
    node.memoryPartitions.publishes.get(0).done().accept(new Outcome.Saved(0));

    for (int offset = 0; offset < 3; offset++) {
      assertThat(only(client.answer(ProduceResponseData.class)).baseOffset()).isEqualTo(offset);
    }
    assertThat(client.flushes).isEqualTo(1);
  }

  @Test
  void requestMayArriveAByteAtATime() {
    for (byte next : client.expect(produce("scans", batch("a")), 12)) {
      client.sendBytes(new byte[] {next});
    }

    assertThat(errorOf(client.answer(ProduceResponseData.class))).isEqualTo(Errors.NONE);
    assertThat(node.listener.stats().requestBytes()).isZero();
  }

  @Test
  void stopsReadingWhileTooManyRequestsAreUnanswered() {
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, publishes("scans", 300));
    assertThat(node.memoryPartitions.publishes).hasSize(KafkaConnection.MAX_CALLS);
    assertThat(client.channel.config().isAutoRead()).isFalse();

    List.copyOf(node.memoryPartitions.publishes)
        .forEach(p -> p.done().accept(new Outcome.Saved(0)));
    node.runMillis(0);

    assertThat(node.memoryPartitions.publishes).hasSize(300);
    assertThat(client.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void congestionHoldsOnlyPublishesAndLetsThemInByTurns() {
    MemoryPartitions.Led other = node.lead("other");
    node.memoryPartitions.congestedAt = 0;
    client.send(12, publishes("scans", 50));
    node.connect().send(12, publishes("other", 2));
    assertThat(node.connect().ask(12, metadata(), MetadataResponseData.class).brokers()).hasSize(3);

    for (int room = 1; room <= 4; room++) {
      node.memoryPartitions.congestedAt = room;
      node.runMillis(1);
    }

    assertThat(scans.endOffset()).isEqualTo(2);
    assertThat(other.endOffset()).isEqualTo(2);
  }

  @Test
  void manyLargeRequestsToACongestedNodeAllFinishInBoundedMemory() {
    int packetBytes = 64 << 10;
    List<TestKafkaListener.Wire> senders = Stream.generate(node::connect).limit(30).toList();
    byte[] frame = TestKafkaListener.frame(produce("scans", batch("x".repeat(1_000_000))), 12, 1);
    long peakBytes = 0;
    node.memoryPartitions.congestedAt = 0;

    for (int at = 0; at < frame.length; at += packetBytes) {
      byte[] packet = Arrays.copyOfRange(frame, at, Math.min(at + packetBytes, frame.length));
      senders.forEach(sender -> sender.sendBytes(packet));
      peakBytes = Math.max(peakBytes, node.listener.stats().requestBytes());
    }
    for (int millis = 0; millis < 400; millis++) {
      node.memoryPartitions.congestedAt = millis / 10;
      node.runMillis(1);
      senders.forEach(TestKafkaListener.Wire::pump);
      peakBytes = Math.max(peakBytes, node.listener.stats().requestBytes());
    }

    assertThat(scans.endOffset()).isEqualTo(30);
    assertThat(peakBytes).isLessThan(3 * LIMIT_BYTES);
  }

  @Test
  void clientsThatNeverFinishARequestAreDroppedAndHoldUpNoDevice() {
    byte[] unfinished = ByteBuffer.allocate(3 << 20).putInt(8 << 20).array();
    List<TestKafkaListener.Wire> idlers = Stream.generate(node::connect).limit(2).toList();
    idlers.forEach(idler -> idler.sendBytes(unfinished));

    byte[] small = client.expect(produce("scans", batch("a")), 12);
    client.sendBytes(Arrays.copyOf(small, 20));
    client.sendBytes(Arrays.copyOfRange(small, 20, small.length));
    assertThat(errorOf(client.answer(ProduceResponseData.class))).isEqualTo(Errors.NONE);

    node.runMillis(4_000);
    assertThat(idlers.getFirst().isOpen()).isFalse();
    assertThat(node.listener.stats().requestBytes()).isLessThan(LIMIT_BYTES);
  }

  @Test
  void consumersThatStopReadingCostBoundedMemoryAndOthersAreStillServed() {
    scans.save(batch("x".repeat(500_000)));
    for (int stalled = 0; stalled < 30; stalled++) {
      TestKafkaListener.Wire consumer = node.connect();
      consumer.stopReading();
      consumer.send(12, fetch("scans", 0), fetch("scans", 0), fetch("scans", 0));
      assertThat(node.listener.stats().responseBytes()).isLessThan(LIMIT_BYTES);
    }

    var fetched = client.ask(12, fetch("scans", 0), FetchResponseData.class);

    assertThat(fetched.responses().getFirst().partitions().getFirst().records().sizeInBytes())
        .isGreaterThan(500_000);
  }

  @Test
  void nodeThatStopsAnswersWhatIsPendingAndSendsClientsAway() {
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, produce("scans", batch("a")), fetch("scans", 0));

    node.listener.dismissClients();

    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.REQUEST_TIMED_OUT);
    client.answer(FetchResponseData.class);
    assertThat(client.isOpen()).isFalse();
  }

  /** The node hangs up at every tick, which must not pile up tasks for a shard that runs none. */
  @Test
  void connectionOnAStuckShardIsClosedAndThenLeftAlone() {
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, produce("scans", batch("a")));
    node.loop.loops().shards().forEach(shard -> node.loop.stall(shard, Nanos.seconds(1)));

    node.memoryPartitions.cutOff();
    node.runMillis(25);

    assertThat(client.isOpen()).isFalse();
    assertThat(node.listener.stats().connections()).isZero();
  }

  @Test
  void nodeThatIsCutOffHangsUpOnPublishersAtOnceAndOnOtherConnectionsAMomentLater() {
    var bootstrap = node.connect();
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, produce("scans", batch("a")));

    node.memoryPartitions.cutOff();

    assertThat(client.hasAnswer()).isFalse();
    assertThat(client.isOpen()).isFalse();
    assertThat(bootstrap.isOpen()).isTrue();
    node.runMillis(25);
    assertThat(bootstrap.isOpen()).isFalse();
    assertThat(node.connect().isOpen()).isFalse();
    node.memoryPartitions.cutOff = false;
    assertThat(node.connect().isOpen()).isTrue();
  }

  @Test
  void nodeThatIsCutOffForAMomentAnswersAChangeBeforeItHangsUp() {
    var admin = node.connect();
    node.cluster.verdictAfterNanos = Nanos.seconds(2);
    admin.send(7, creation("parcels"));

    node.memoryPartitions.cutOff();
    node.runMillis(2_100);

    assertThat(admin.hasAnswer()).isTrue();
    assertThat(admin.answer(CreateTopicsResponseData.class).topics().find("parcels").errorCode())
        .isZero();
    assertThat(admin.isOpen()).isFalse();
  }

  @Test
  void nodeThatStaysCutOffHangsUpOnAChangeInTheEnd() {
    var admin = node.connect();
    node.cluster.verdictAfterNanos = Nanos.seconds(25);
    admin.send(7, creation("parcels"));

    node.memoryPartitions.cutOff();
    node.runMillis(5_100);

    assertThat(admin.isOpen()).isFalse();
    node.runMillis(20_000);
  }

  /** A starved node loses its links again and again, and its changes are slow too. */
  @Test
  void nodeThatKeepsComingBackAnswersASlowChange() {
    var admin = node.connect();
    node.cluster.verdictAfterNanos = Nanos.seconds(20);
    admin.send(7, creation("parcels"));

    for (int time = 0; time < 6; time++) {
      node.memoryPartitions.cutOff();
      node.runMillis(3_000);
      node.memoryPartitions.cutOff = false;
      node.runMillis(500);
    }

    assertThat(admin.hasAnswer()).isTrue();
    assertThat(admin.answer(CreateTopicsResponseData.class).topics().find("parcels").errorCode())
        .isZero();
    assertThat(admin.isOpen()).isFalse();
  }

  @Test
  void nodeThatKeepsComingBackHangsUpOnAChangeThatTakesOverHalfAMinute() {
    var admin = node.connect();
    node.cluster.verdictAfterNanos = Nanos.seconds(40);
    admin.send(7, creation("parcels"));

    node.memoryPartitions.cutOff();
    node.runMillis(1_000);
    node.memoryPartitions.cutOff = false;
    node.runMillis(29_100);

    assertThat(admin.isOpen()).isFalse();
    node.runMillis(10_000);
  }

  private static CreateTopicsRequestData creation(String name) {
    var request = new CreateTopicsRequestData();
    var topic = new CreateTopicsRequestData.CreatableTopic().setName(name);
    request.topics().add(topic.setNumPartitions(1).setReplicationFactor((short) 1));
    return request;
  }

  @Test
  void nodeThatHasNotCaughtUpTakesNoClients() {
    var starting = new TestKafkaListener();
    starting.cluster.ready = false;

    assertThat(starting.connect().isOpen()).isFalse();
  }

  @Test
  void apiVersionsFromTheFutureIsAnsweredInVersionZero() {
    client.sendBytes(
        ByteBuffer.allocate(16)
            .putInt(12)
            .putShort((short) 18)
            .putShort((short) 99)
            .putInt(5)
            .array());

    ByteBuffer answer = client.answerBytes();
    assertThat(answer.getInt()).isEqualTo(5);
    var versions = new ApiVersionsResponseData(new ByteBufferAccessor(answer), (short) 0);
    assertThat(versions.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(versions.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion()).isEqualTo((short) 5);
    assertThat(client.isOpen()).isTrue();
  }

  @Test
  void nonsenseClosesTheConnection() {
    byte[] hugeCount = TestKafkaListener.frame(metadata(), 1, 1);
    ByteBuffer.wrap(hugeCount).putInt(hugeCount.length - 4, Integer.MAX_VALUE);
    String[] names = Stream.generate(() -> "").limit(300_000).toArray(String[]::new);

    for (byte[] nonsense :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII),
            ByteBuffer.allocate(8).putInt(-5).array(),
            ByteBuffer.allocate(12).putInt(8).putShort((short) 999).array(),
            ByteBuffer.allocate(12).putInt(8).putShort(ApiKeys.PRODUCE.id).array(),
            hugeCount,
            TestKafkaListener.frame(metadata(names), 1, 1))) {
      TestKafkaListener.Wire client = node.connect();
      client.sendBytes(nonsense);
      assertThat(client.isOpen()).isFalse();
    }
  }

  @Test
  void requestsBeforeAMalformedOneAreStillAnswered() {
    node.memoryPartitions.savesAtOnce = false;
    client.send(12, produce("scans", batch("a")));
    client.sendBytes(new byte[8]);

    node.memoryPartitions.publishes.getFirst().done().accept(new Outcome.Saved(0));

    assertThat(errorOf(client.answer(ProduceResponseData.class))).isEqualTo(Errors.NONE);
    assertThat(client.isOpen()).isFalse();
  }
}
