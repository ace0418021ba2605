package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.group.SimGroups;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * A producer with a transactional ID, in a simulated node, whose calls a fuzzer orders and damages.
 * A request alone gets no further than the coordinator's check of its producer ID, which is random.
 */
final class FuzzedTransactor {
  /** A step, its version, and where, how many and with what its request's bytes are overwritten. */
  private static final int STEP_BYTES = 5;

  private static final int MAX_STEPS = 16;
  private static final String ID = "billing";
  private static final String TOPIC = "scans";
  private static final String GROUP = "dispatch";

  private enum Step {
    INIT(5),
    ADD_PARTITION(3),
    PRODUCE(12),
    ADD_OFFSETS(4),
    COMMIT_OFFSET(5),
    DESCRIBE(0),
    LIST(2),
    COMMIT(5),
    ABORT(5),
    ABORT_AS_OPERATOR(2);

    final int newestVersion;

    Step(int newestVersion) {
      this.newestVersion = newestVersion;
    }
  }

  private final Simulation cluster = Simulation.ofNodes(1).withStream(TOPIC, 1);
  private final SimNode node = cluster.node(1);
  private final KafkaListener listener = SimKafka.listenerOn(node);
  private EmbeddedChannel channel;
  private long producerId;
  private short epoch;
  private int sequence;

  FuzzedTransactor() {
    SimKafka.serveGroups(
        listener, node, node.loop(), SimGroups.on(node, MemoryAccount.unlimited()));
    channel = connect();
    // These create the topics that groups and transactions are kept in.
    for (byte type = 0; type < 2; type++) {
      ask(3, new FindCoordinatorRequestData().setKeyType(type).setKey(ID));
    }
  }

  /** A sound transaction for each way to end one, in Kafka's present protocol and its older one. */
  static List<byte[]> seeds() {
    var seeds = new ArrayList<byte[]>();
    for (Step end : List.of(Step.COMMIT, Step.ABORT, Step.ABORT_AS_OPERATOR)) {
      for (byte versionsBack = 0; versionsBack < 2; versionsBack++) {
        var input = ByteBuffer.allocate((Step.COMMIT.ordinal() + 1) * STEP_BYTES);
        for (byte step = 0; step < Step.COMMIT.ordinal(); step++) {
          input.put(new byte[] {step, versionsBack, 0, 0, 0});
        }
        seeds.add(input.put((byte) end.ordinal()).put(versionsBack).array());
      }
    }
    return seeds;
  }

  void play(byte[] input) {
    var in = ByteBuffer.wrap(input);
    for (int steps = 0; steps < MAX_STEPS && in.remaining() >= STEP_BYTES; steps++) {
      Step step = Step.values()[choose(in, Step.values().length)];
      ApiMessage request = requestFor(step);
      int version =
          step.newestVersion
              - choose(in, step.newestVersion - request.lowestSupportedVersion() + 1);
      byte[] frame = TestKafkaListener.frame(request, version, 1);
      var body = ByteBuffer.wrap(frame).position(Integer.BYTES);
      RequestHeader header = RequestHeader.parse(body);
      int from = body.position() + choose(in, body.remaining());
      Arrays.fill(frame, from, Math.min(frame.length, from + choose(in, Long.BYTES + 1)), in.get());
      send(header, frame);
    }
    hangUp();
    channel = connect();
    assertThatEveryTransactionCanBeEnded();
    hangUp();
    // A request is charged for until its work ends, even after its client has gone.
    cluster.await("every request to end", () -> listener.stats().decodedBytes() == 0);
    assertThat(listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
  }

  private static int choose(ByteBuffer in, int options) {
    return Byte.toUnsignedInt(in.get()) % options;
  }

  private ApiMessage requestFor(Step step) {
    return switch (step) {
      case INIT -> init(ID);
      case ADD_PARTITION -> {
        var add = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(ID);
        add.v3AndBelowTopics()
            .add(new AddPartitionsToTxnTopic().setName(TOPIC).setPartitions(List.of(0)));
        yield add.setV3AndBelowProducerId(producerId).setV3AndBelowProducerEpoch(epoch);
      }
      case PRODUCE ->
          KafkaRequests.produce(
                  TOPIC, SimBatches.transactional(producerId, epoch, sequence, 5, "a"))
              .setTransactionalId(ID);
      case ADD_OFFSETS ->
          new AddOffsetsToTxnRequestData()
              .setTransactionalId(ID)
              .setGroupId(GROUP)
              .setProducerId(producerId)
              .setProducerEpoch(epoch);
      case COMMIT_OFFSET -> {
        var topic = new TxnOffsetCommitRequestTopic().setName(TOPIC);
        topic.partitions().add(new TxnOffsetCommitRequestPartition());
        var commit = new TxnOffsetCommitRequestData().setTransactionalId(ID).setGroupId(GROUP);
        yield commit.setProducerId(producerId).setProducerEpoch(epoch).setTopics(List.of(topic));
      }
      case DESCRIBE -> new DescribeTransactionsRequestData().setTransactionalIds(List.of(ID));
      case LIST -> new ListTransactionsRequestData().setStateFilters(List.of("Ongoing"));
      case COMMIT, ABORT -> {
        var end = new EndTxnRequestData().setTransactionalId(ID).setCommitted(step == Step.COMMIT);
        yield end.setProducerId(producerId).setProducerEpoch(epoch);
      }
      case ABORT_AS_OPERATOR -> {
        var marker = new WritableTxnMarker().setProducerId(producerId).setProducerEpoch(epoch);
        yield new WriteTxnMarkersRequestData().setMarkers(List.of(marker));
      }
    };
  }

  /** A damaged request may close the connection, or ask for no answer. */
  private void send(RequestHeader header, byte[] frame) {
    EmbeddedChannel used = channel;
    node.loop().execute(() -> used.writeInbound(Unpooled.wrappedBuffer(frame)));
    long deadlineNanos = cluster.nanos() + millis(600);
    cluster.await(
        "an answer",
        () ->
            !used.isOpen()
                || !used.outboundMessages().isEmpty()
                || cluster.nanos() >= deadlineNanos);
    if (used.readOutbound() instanceof ByteBuf answer) {
      learnFrom(
          AbstractResponse.parseResponse(answer.skipBytes(Integer.BYTES).nioBuffer(), header));
      answer.release();
    } else {
      hangUp();
    }
    if (!used.isOpen()) {
      channel = connect();
    }
  }

  private void learnFrom(AbstractResponse response) {
    assertThat(response.errorCounts()).doesNotContainKey(Errors.UNKNOWN_SERVER_ERROR);
    if (!response.errorCounts().containsKey(Errors.NONE)) {
      return;
    }
    if (response.data() instanceof InitProducerIdResponseData given) {
      beginEpoch(given.producerId(), given.producerEpoch());
    } else if (response.data() instanceof EndTxnResponseData given && given.producerEpoch() >= 0) {
      beginEpoch(given.producerId(), given.producerEpoch());
    } else if (response.apiKey() == ApiKeys.PRODUCE) {
      sequence++;
    }
  }

  private void beginEpoch(long producerId, short epoch) {
    this.producerId = producerId;
    this.epoch = epoch;
    sequence = 0;
  }

  private void assertThatEveryTransactionCanBeEnded() {
    var listed = (ListTransactionsResponseData) ask(0, new ListTransactionsRequestData());
    listed.transactionStates().forEach(each -> ask(5, init(each.transactionalId())));
    cluster.await(
        "committed readers to reach the end",
        () -> endFor(IsolationLevel.READ_COMMITTED) == endFor(IsolationLevel.READ_UNCOMMITTED));
  }

  private long endFor(IsolationLevel level) {
    var ends =
        (ListOffsetsResponseData)
            ask(7, KafkaRequests.listOffsets(TOPIC, -1).setIsolationLevel(level.id()));
    long end = ends.topics().getFirst().partitions().getFirst().offset();
    assertThat(end).isNotNegative();
    return end;
  }

  private static ApiMessage init(String id) {
    return new InitProducerIdRequestData().setTransactionalId(id).setTransactionTimeoutMs(60_000);
  }

  private ApiMessage ask(int version, ApiMessage request) {
    return SimKafka.ask(node, channel, (short) version, request).data();
  }

  private EmbeddedChannel connect() {
    var opened = new EmbeddedChannel();
    listener.serve(opened);
    return opened;
  }

  private void hangUp() {
    node.loop().execute(channel::finishAndReleaseAll);
    cluster.await("the connection to close", () -> !channel.isOpen());
  }
}
