package dev.keelson.bench.load;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * One device: an idempotent producer that sends one message a request to one stream.
 *
 * <p>It meets trouble as the Java client does. It learns of a new leader only by its own errors or
 * a rare refresh, follows a hint at once, and otherwise backs off; then it repeats what is
 * unanswered, one at a time and under the same sequence numbers. Unlike that client it never
 * batches a backlog, and never gives a message up.
 */
final class LoadProducer implements Sender, ClientConnection.Owner {
  static final int MAX_IN_FLIGHT = 5;
  static final long OFFSET_UNKNOWN = Long.MIN_VALUE;

  private static final long UNANSWERED = Long.MIN_VALUE + 1;
  private static final int MAX_BACKLOG = 1 << 16;
  private static final long METADATA_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final ClientLoop lane;
  private final Target target;
  private final int number;
  private final int exposure;
  private final LongArrayQueue backlog = new LongArrayQueue(Long.MIN_VALUE);
  private final long[] dueNanos = new long[MAX_IN_FLIGHT];
  private final long[] offsets = new long[MAX_IN_FLIGHT];

  private KnownLeader route;
  private @Nullable ClientConnection connection;
  private @Nullable Runnable ready;
  private long producerId = -1;
  private short producerEpoch;
  private AckedOffsets receipts = AckedOffsets.NONE;
  private int nextSequence;
  private int inFlight;
  private int failures;
  private boolean repeating;
  private boolean backingOff;
  private boolean stopped;

  /**
   * @param number which of the stream's producers this is
   */
  LoadProducer(ClientLoop lane, Target target, int number) {
    this.lane = lane;
    this.target = target;
    this.number = number;
    this.exposure = lane.job().exposure(target);
    this.route = target.route();
  }

  AckedOffsets receipts() {
    return receipts;
  }

  @Override
  public void start(Runnable ready) {
    this.ready = ready;
    lane.after(METADATA_AGE_NANOS + lane.random().nextLong(METADATA_AGE_NANOS), this::refresh);
    advance();
  }

  /** A message that finds the backlog full is never sent, and so counts as unanswered. */
  @Override
  public void offer(long due) {
    lane.tally().offered(exposure, due);
    if (backlog.size() < MAX_BACKLOG) {
      backlog.addLong(due);
    }
    advance();
  }

  @Override
  public void stop() {
    stopped = true;
    if (connection != null) {
      connection.close();
    }
  }

  private void advance() {
    if (stopped || backingOff) {
      return;
    }
    if (connection == null || !connection.broker().equals(route.broker())) {
      if (inFlight == 0) {
        reconnect();
      }
    } else if (connection.isOpen()) {
      if (producerId < 0) {
        identify(connection);
      } else {
        sendWhatFits(connection);
      }
    }
  }

  private void reconnect() {
    if (connection != null) {
      connection.close();
    }
    connection = new ClientConnection(lane, route.broker(), timeoutMillis(), this);
  }

  private void identify(ClientConnection via) {
    if (inFlight == 0) {
      inFlight++;
      via.call(
          new InitProducerIdRequestData().setTransactionalId(null),
          answer -> identified((InitProducerIdResponseData) answer));
    }
  }

  private void identified(InitProducerIdResponseData answer) {
    inFlight--;
    if (answer.errorCode() != Errors.NONE.code()) {
      lane.tally().error("init", Errors.forCode(answer.errorCode()).name());
      backOff();
      return;
    }
    producerId = answer.producerId();
    producerEpoch = answer.producerEpoch();
    failures = 0;
    if (ready != null) {
      ready.run();
    }
  }

  private void sendWhatFits(ClientConnection via) {
    if (repeating && inFlight > 0) {
      return;
    }
    if (repeating && receipts.count() < nextSequence) {
      lane.tally().retry();
      send(via, receipts.count());
      return;
    }
    repeating = false;
    // A broker may take any sequence number from a stranger, so the first message goes alone.
    int window = receipts.count() == 0 ? 1 : MAX_IN_FLIGHT;
    while (nextSequence - receipts.count() < window && !backlog.isEmpty()) {
      dueNanos[nextSequence % MAX_IN_FLIGHT] = backlog.pollLong();
      offsets[nextSequence % MAX_IN_FLIGHT] = UNANSWERED;
      send(via, nextSequence++);
    }
  }

  private void send(ClientConnection via, int sequence) {
    long due = dueNanos[sequence % MAX_IN_FLIGHT];
    var batch =
        MemoryRecords.builder(
            lane.scratch(), Compression.NONE, 0, producerId, producerEpoch, sequence, false);
    batch.append(
        System.currentTimeMillis(),
        null,
        lane.payloads().message(target.index(), number, sequence, due));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(timeoutMillis());
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(target.topic())
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch.build()))));
    inFlight++;
    via.call(request, answer -> answered(sequence, (ProduceResponseData) answer));
  }

  private void answered(int sequence, ProduceResponseData answer) {
    var partition = answer.responses().iterator().next().partitionResponses().getFirst();
    inFlight--;
    Errors error = Errors.forCode(partition.errorCode());
    if (error == Errors.NONE) {
      saved(sequence, partition.baseOffset());
    } else if (error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
      lane.tally().error("produce", error.name());
      saved(sequence, OFFSET_UNKNOWN);
    } else {
      answer
          .nodeEndpoints()
          .forEach(n -> lane.directory().learn(new Broker(n.nodeId(), n.host(), n.port())));
      var hint = partition.currentLeader();
      refused(error, lane.directory().hinted(route, hint.leaderId(), hint.leaderEpoch()));
    }
    advance();
  }

  private void saved(int sequence, long offset) {
    lane.tally().acknowledged(exposure, dueNanos[sequence % MAX_IN_FLIGHT]);
    offsets[sequence % MAX_IN_FLIGHT] = offset;
    while (receipts.count() < nextSequence
        && offsets[receipts.count() % MAX_IN_FLIGHT] != UNANSWERED) {
      receipts = receipts.and(offsets[receipts.count() % MAX_IN_FLIGHT]);
    }
    failures = 0;
  }

  private void refused(Errors error, @Nullable KnownLeader hint) {
    lane.tally().error("produce", error.name());
    repeating = true;
    if (hint != null) {
      route = hint;
    } else if (connection != null && connection.broker().equals(route.broker())) {
      backOff();
    }
  }

  @Override
  public void opened() {
    advance();
  }

  @Override
  public void lost(String cause) {
    // The device notices nothing of a connection that closes between two of its messages.
    boolean noticed = inFlight > 0 || !backlog.isEmpty() || repeating || producerId < 0;
    lane.tally().error(noticed ? "produce" : "idle", cause);
    connection = null;
    inFlight = 0;
    repeating = receipts.count() < nextSequence;
    backOff();
  }

  private void backOff() {
    if (!backingOff) {
      backingOff = true;
      lane.directory().lookUp(target, this, this::reroute);
      lane.after(
          lane.backOffNanos(failures++),
          () -> {
            backingOff = false;
            advance();
          });
    }
  }

  private void refresh() {
    lane.directory().lookUp(target, this, this::reroute);
    lane.after(METADATA_AGE_NANOS, this::refresh);
  }

  private void reroute(KnownLeader found) {
    if (found.epoch() >= route.epoch()) {
      route = found;
      advance();
    }
  }

  private int timeoutMillis() {
    return lane.job().clients().requestTimeoutMillis();
  }
}
