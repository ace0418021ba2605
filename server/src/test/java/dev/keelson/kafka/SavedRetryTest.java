package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.only;
import static dev.keelson.kafka.KafkaRequests.produce;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.state.Unstamped;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream's settings refuse only messages that are not saved. */
class SavedRetryTest {
  private static final String ONE = "POST /v1/streams/scans/messages";
  private static final String DEVICE = "Producer-Id: truck";
  private static final String LARGE = "x".repeat(2_000);

  private static final String SIZE = "{\"maxMessageBytes\":1000}";
  private static final String KEYS = "{\"settings\":{\"cleanup.policy\":\"compact\"}}";
  private static final String AGE = "{\"settings\":{\"message.timestamp.before.max.ms\":\"500\"}}";
  private static final String CONVERTED =
      "{\"maxMessageBytes\":70,\"settings\":{\"compression.type\":\"gzip\"}}";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode follower = cluster.followersOf("scans").getFirst();
  private final SimHttpClient device = http.connect(follower);
  private final long sentMillis = leader.loop().wallMillis();

  @ParameterizedTest
  @ValueSource(strings = {SIZE, KEYS, AGE, CONVERTED})
  void savedBatchIsADuplicate(String settings) {
    upload(device, 0, LARGE, "b");
    configure(settings);

    for (SimHttpClient via : List.of(device, http.connect(leader))) {
      assertThat(upload(via, 0, LARGE, "b").body())
          .isEqualTo("{\"offset\":0,\"duplicate\":true,\"stored\":0,\"duplicates\":2}");
      assertThat(upload(via, 2, LARGE).status()).isIn(400, 413);
    }
    assertThat(cluster.readAll("scans")).containsExactly(LARGE, "b");
  }

  @Test
  void savedMessageIsADuplicateAndARefusedOneLeavesItsNumberFree() {
    assertThat(device.call(ONE, LARGE, DEVICE, "Sequence: 0").status()).isEqualTo(200);
    configure(SIZE);

    assertThat(device.call(ONE, LARGE, DEVICE, "Sequence: 0").body())
        .isEqualTo("{\"offset\":0,\"duplicate\":true}");
    assertThat(device.call(ONE, LARGE, DEVICE, "Sequence: 1").status()).isEqualTo(413);
    assertThat(device.call(ONE, "b", DEVICE, "Sequence: 1").body())
        .isEqualTo("{\"offset\":1,\"duplicate\":false}");
  }

  @Test
  void restOfABatchIsJudgedWithoutWhatIsSaved() {
    upload(device, 0, LARGE);
    configure(SIZE);

    assertThat(upload(device, 0, LARGE, "b").body())
        .isEqualTo("{\"offset\":1,\"duplicate\":false,\"stored\":1,\"duplicates\":1}");
    ReceivedResponse partly = upload(device, 0, LARGE, "b", LARGE);

    assertThat(partly.status()).isEqualTo(409);
    assertThat(partly.text("/expected")).isEqualTo("2");
    assertThat(upload(device, 2, LARGE).status()).isEqualTo(413);
    assertThat(cluster.readAll("scans")).containsExactly(LARGE, "b");
  }

  @Test
  void nodeThatCannotAskMakesNoRefusalFinal() {
    upload(device, 0, LARGE);
    configure(SIZE);
    cluster.nodes().stream().filter(node -> !node.equals(follower)).forEach(SimNode::crash);
    cluster.runFor(seconds(10));

    assertThat(upload(device, 0, LARGE).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(strings = {SIZE, KEYS, AGE, CONVERTED})
  void savedBatchIsADuplicateOverKafka(String settings) {
    KafkaListener atLeader = SimKafka.listenerOn(leader);
    KafkaListener atFollower = SimKafka.listenerOn(follower);
    assertThat(errorOf(publish(leader, atLeader, 0))).isEqualTo(Errors.NONE);
    assertThat(errorOf(publish(leader, atLeader, 1))).isEqualTo(Errors.NONE);
    configure(settings);

    for (var retry : List.of(publish(leader, atLeader, 1), publish(follower, atFollower, 1))) {
      assertThat(errorOf(retry)).isEqualTo(Errors.NONE);
      assertThat(only(retry).baseOffset()).isOne();
    }
    for (int unsaved : new int[] {2, 3, 1 << 30, Integer.MAX_VALUE}) {
      assertThat(errorOf(publish(follower, atFollower, unsaved)))
          .isIn(Errors.MESSAGE_TOO_LARGE, Errors.INVALID_RECORD, Errors.INVALID_TIMESTAMP);
    }
    assertThat(cluster.readAll("scans")).containsExactly(LARGE, LARGE);
  }

  @Test
  void kafkaRefusalIsNotFinalWithoutTheLeadersWord() {
    var node = new TestKafkaListener();
    node.lead("scans");
    node.memoryPartitions.answerToQuestions = new Outcome.Unknown();
    var request = produce("scans", numbered(5, "x".repeat(2 << 20)));

    assertThat(errorOf(node.connect().ask(12, request, ProduceResponseData.class)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }

  /** The first attempt has overtaken its predecessor, and waits for it at the leader. */
  @Test
  void attemptThatIsStillOnItsWayIsNotStoredAfterARefusal() {
    assertThat(refuseWhileAnAttemptIsOnItsWay()).isEqualTo(413);

    assertThat(device.call(ONE, "c", DEVICE, "Sequence: 2").status()).isEqualTo(200);
    assertThat(cluster.readAll("scans")).containsExactly("a", "b", "c");
  }

  @Test
  void attemptAdmittedBeforeARefusalStaysOutThroughRestartsOfAllReplicas() {
    ByteBuffer attempt = numbered(0, LARGE);
    Unstamped.setJudgedAt(attempt, leader.metadata().version());
    configure(SIZE);
    assertThat(upload(device, 0, LARGE).status()).isEqualTo(413);
    cluster.runFor(seconds(120));
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));

    var outcomes = new ArrayList<Outcome>();
    long id = cluster.partitionOf("scans");
    follower
        .loop()
        .execute(
            () ->
                follower
                    .core()
                    .partitions()
                    .publish(id, 99, BatchSender.NOBODY, attempt, outcomes::add));
    cluster.runFor(seconds(1));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Outcome.Reason.OVERLOADED));
    assertThat(cluster.readAll("scans")).isEmpty();
  }

  /** To a node this is the same as the next test's deliberate resend. */
  @Test
  @KnownBug(id = "J18", failsWith = "the refused message")
  void attemptThatIsDelayedUntilTheLimitIsRaisedStaysOutAfterARefusal() {
    String attempt = SimHttpClient.request(ONE, LARGE, DEVICE, "Sequence: 0");
    SimHttpClient delayed = http.connect(leader);
    configure(SIZE);
    assertThat(device.send(attempt).answer().status()).isEqualTo(413);
    configure("{\"maxMessageBytes\":5000}");

    delayed.send(attempt);
    cluster.runFor(seconds(1));

    assertThat(cluster.readAll("scans")).as("the refused message").isEmpty();
  }

  @Test
  void refusedMessageIsSavedOnceTheLimitHasBeenRaisedForIt() {
    configure(SIZE);
    assertThat(upload(device, 0, LARGE).status()).isEqualTo(413);
    configure("{\"maxMessageBytes\":5000}");

    assertThat(upload(device, 0, LARGE).status()).isEqualTo(200);
  }

  private int refuseWhileAnAttemptIsOnItsWay() {
    SimHttpClient operator = http.connect(leader);
    upload(operator, 0, "a");
    http.connect(leader).send(SimHttpClient.request(ONE, LARGE, DEVICE, "Sequence: 2"));
    cluster.runFor(millis(10));
    operator.call("PATCH /v1/streams/scans", SIZE);
    int status = operator.call(ONE, LARGE, DEVICE, "Sequence: 2").status();
    upload(operator, 1, "b");
    cluster.runFor(seconds(1));
    return status;
  }

  private void configure(String settings) {
    assertThat(device.call("PATCH /v1/streams/scans", settings).status()).isLessThan(300);
    cluster.runFor(seconds(1));
  }

  private ReceivedResponse upload(SimHttpClient via, int sequence, String... texts) {
    String body =
        Arrays.stream(texts)
            .map(text -> "{\"value\":\"%s\",\"timestamp\":%d}".formatted(text, sentMillis))
            .collect(joining(",", "{\"messages\":[", "]}"));
    return via.call("POST /v1/streams/scans/batches", body, DEVICE, "Sequence: " + sequence);
  }

  private ByteBuffer numbered(int sequence, String value) {
    return RecordBatches.buildIdempotent(
        7, sequence, new SimpleRecord(sentMillis, value.getBytes(UTF_8)));
  }

  /** The answer must come sooner than a leader gives up waiting for a missing batch. */
  private ProduceResponseData publish(SimNode node, KafkaListener listener, int sequence) {
    var channel = new EmbeddedChannel();
    byte[] frame = TestKafkaListener.frame(produce("scans", numbered(sequence, LARGE)), 9, 1);
    node.loop().execute(() -> listener.serve(channel));
    node.loop().execute(() -> channel.writeInbound(Unpooled.wrappedBuffer(frame)));
    cluster.runFor(millis(150));
    ByteBuf answer = channel.readOutbound();
    var in = new ByteBufferAccessor(ByteBuffer.wrap(ByteBufUtil.getBytes(answer.skipBytes(4))));
    answer.release();
    assertThat(new ResponseHeaderData(in, (short) 1).correlationId()).isOne();
    return new ProduceResponseData(in, (short) 9);
  }
}
