package dev.keelson.bench.load;

import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.KnownLeader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Long-polls one node for the streams that it leads, in an incremental fetch session. */
final class Fetcher implements OrderedConnection.Listener {
  private static final int MAX_WAIT_MILLIS = 500;
  private static final int MAX_STREAM_BYTES = 1 << 20;
  // Smaller than the Java client's, so that checking one answer does not make the loop late.
  private static final int MAX_BYTES = 1 << 20;
  private static final int STALLED_MAX_BYTES = 50 << 20;

  private final ClientLoop loop;
  private final LeaderLookup leaders;
  private final LoadConsumer consumer;
  private final ClientConnection connection;
  private final Map<String, ConsumerPosition> byName = new LinkedHashMap<>();
  private final Map<Uuid, ConsumerPosition> byId = new HashMap<>();
  private final Map<String, ConsumerPosition> unvalidated = new LinkedHashMap<>();
  private final List<ConsumerPosition> advanced = new ArrayList<>();
  private int sessionId;
  private int sessionEpoch;
  private boolean streamsChanged;
  private boolean fetching;
  private boolean validating;

  Fetcher(ClientLoop loop, LeaderLookup leaders, LoadConsumer consumer, Broker broker) {
    this.loop = loop;
    this.leaders = leaders;
    this.consumer = consumer;
    int timeoutMillis = loop.job().clients().requestTimeoutMillis() + MAX_WAIT_MILLIS;
    this.connection = new ClientConnection(loop, broker, timeoutMillis, this);
  }

  void add(ConsumerPosition position) {
    if (position.epochToValidate() < 0) {
      include(position);
    } else {
      unvalidated.put(position.target().topic(), position);
      loop.after(0, this::validate);
    }
  }

  /**
   * The Java client fetches from a new leader only after asking it where the last epoch read has
   * ended. That question waits on the same connection, behind any fetch.
   */
  private void validate() {
    if (validating || unvalidated.isEmpty() || !connection.isOpen()) {
      return;
    }
    var request = new OffsetForLeaderEpochRequestData().setReplicaId(-1);
    unvalidated.forEach(
        (topic, position) -> {
          var partition =
              new OffsetForLeaderPartition()
                  .setCurrentLeaderEpoch(position.leader().epoch())
                  .setLeaderEpoch(position.epochToValidate());
          request
              .topics()
              .add(new OffsetForLeaderTopic().setTopic(topic).setPartitions(List.of(partition)));
        });
    validating = true;
    connection.call(request, answer -> validated((OffsetForLeaderEpochResponseData) answer));
  }

  private void validated(OffsetForLeaderEpochResponseData answer) {
    validating = false;
    for (var topic : answer.topics()) {
      ConsumerPosition position = Objects.requireNonNull(unvalidated.remove(topic.topic()));
      var end = topic.partitions().getFirst();
      if (end.errorCode() == Errors.NONE.code()) {
        position.validated(position.leader().epoch(), end.endOffset());
        include(position);
      } else {
        loop.measurements().error("fetch", Errors.forCode(end.errorCode()).name());
        consumer.relocate(position);
      }
    }
    validate();
  }

  private void include(ConsumerPosition position) {
    byName.put(position.target().topic(), position);
    byId.put(position.topicId(), position);
    streamsChanged = true;
    loop.after(0, this::fetch);
  }

  @Override
  public void opened() {
    validate();
    fetch();
  }

  private void fetch() {
    if (fetching || byName.isEmpty() || !connection.isOpen()) {
      return;
    }
    boolean full = streamsChanged || sessionId == 0;
    boolean stalled = consumer.mode() == LoadConsumer.Mode.STALLED;
    sessionEpoch = full ? 0 : sessionEpoch + 1;
    var request =
        new FetchRequestData()
            .setMaxWaitMs(MAX_WAIT_MILLIS)
            .setMinBytes(1)
            .setMaxBytes(stalled ? STALLED_MAX_BYTES : MAX_BYTES)
            .setSessionId(sessionId)
            .setSessionEpoch(sessionEpoch)
            .setTopics(fetchTopics(full ? byName.values() : advanced));
    streamsChanged = false;
    fetching = true;
    advanced.clear();
    connection.call(request, answer -> answered((FetchResponseData) answer));
    if (stalled) {
      connection.stopReading();
    }
  }

  private static List<FetchTopic> fetchTopics(Collection<ConsumerPosition> positions) {
    var topics = new ArrayList<FetchTopic>(positions.size());
    for (ConsumerPosition position : positions) {
      var partition =
          new FetchPartition()
              .setCurrentLeaderEpoch(position.leader().epoch())
              .setFetchOffset(position.offset())
              .setPartitionMaxBytes(MAX_STREAM_BYTES);
      topics.add(
          new FetchTopic()
              .setTopic(position.target().topic())
              .setTopicId(position.topicId())
              .setPartitions(List.of(partition)));
    }
    return topics;
  }

  private void answered(FetchResponseData answer) {
    fetching = false;
    sessionId = answer.sessionId();
    if (answer.errorCode() != Errors.NONE.code()) {
      loop.measurements().error("fetch", Errors.forCode(answer.errorCode()).name());
      sessionId = 0;
      loop.after(loop.backOffNanos(0), this::fetch);
      return;
    }
    answer.nodeEndpoints().forEach(n -> leaders.learn(new Broker(n.nodeId(), n.host(), n.port())));
    for (var topic : answer.responses()) {
      ConsumerPosition position =
          topic.topic().isEmpty() ? byId.get(topic.topicId()) : byName.get(topic.topic());
      if (position != null) {
        topic.partitions().forEach(partition -> take(position, partition));
      }
    }
    fetch();
  }

  private void take(ConsumerPosition position, PartitionData partition) {
    if (partition.errorCode() != Errors.NONE.code()) {
      refused(position, partition);
    } else if (partition.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
      position.read(records, partition.highWatermark());
      advanced.add(position);
      if (sessionId == 0) {
        // Moves the stream to the end of the next request, as a fetch session would, so that it
        // starves no other stream.
        byName.remove(position.target().topic());
        byName.put(position.target().topic(), position);
      }
    }
  }

  private void refused(ConsumerPosition position, PartitionData partition) {
    loop.measurements().error("fetch", Errors.forCode(partition.errorCode()).name());
    if (partition.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      listOffset(position, ListOffsetsRequest.EARLIEST_TIMESTAMP, position::startsAt);
    }
    byName.remove(position.target().topic());
    byId.remove(position.topicId());
    streamsChanged = true;
    var leader = partition.currentLeader();
    KnownLeader hint = leaders.hinted(position.leader(), leader.leaderId(), leader.leaderEpoch());
    if (hint == null) {
      consumer.relocate(position);
    } else {
      position.updateLeader(hint);
      consumer.place(position);
    }
  }

  /** Asks where the stream starts or ends. Calls back only if this node leads it and answers. */
  void listOffset(ConsumerPosition position, long timestamp, LongConsumer found) {
    if (!connection.isOpen()) {
      return;
    }
    var topic =
        new ListOffsetsTopic()
            .setName(position.target().topic())
            .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timestamp)));
    connection.call(
        new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic)),
        answer -> {
          var partition =
              ((ListOffsetsResponseData) answer).topics().getFirst().partitions().getFirst();
          if (partition.errorCode() == Errors.NONE.code()) {
            found.accept(partition.offset());
          }
        });
  }

  @Override
  public void lost(String cause) {
    if (!byName.isEmpty()) {
      loop.measurements().error("fetch", cause);
    }
    consumer.forget(connection.broker());
    byName.values().forEach(consumer::relocate);
    unvalidated.values().forEach(consumer::relocate);
  }
}
