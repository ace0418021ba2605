package dev.keelson.bench.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Long-polls one node for the streams that it leads, in an incremental fetch session. */
final class Fetcher implements ClientConnection.Owner {
  private static final int MAX_WAIT_MILLIS = 500;
  private static final int MAX_STREAM_BYTES = 1 << 20;
  // Smaller than a stock client's, so that checking one answer does not make the lane late.
  private static final int MAX_BYTES = 1 << 20;
  private static final int STALLED_MAX_BYTES = 50 << 20;

  private final ClientLoop lane;
  private final Reader reader;
  private final ClientConnection connection;
  private final Map<String, Cursor> byName = new LinkedHashMap<>();
  private final Map<Uuid, Cursor> byId = new HashMap<>();
  private final List<Cursor> advanced = new ArrayList<>();
  private int sessionId;
  private int sessionEpoch;
  private boolean streamsChanged;
  private boolean fetching;

  Fetcher(ClientLoop lane, Reader reader, Broker broker) {
    this.lane = lane;
    this.reader = reader;
    int timeoutMillis = lane.job().clients().requestTimeoutMillis() + MAX_WAIT_MILLIS;
    this.connection = new ClientConnection(lane, broker, timeoutMillis, this);
  }

  void add(Cursor cursor) {
    byName.put(cursor.target().topic(), cursor);
    byId.put(cursor.topicId(), cursor);
    streamsChanged = true;
    lane.after(0, this::fetch);
  }

  @Override
  public void opened() {
    fetch();
  }

  private void fetch() {
    if (fetching || byName.isEmpty() || !connection.isOpen()) {
      return;
    }
    boolean full = streamsChanged || sessionId == 0;
    boolean stalled = reader.habit() == Reader.Habit.STALLED;
    sessionEpoch = full ? 0 : sessionEpoch + 1;
    var request =
        new FetchRequestData()
            .setMaxWaitMs(MAX_WAIT_MILLIS)
            .setMinBytes(1)
            .setMaxBytes(stalled ? STALLED_MAX_BYTES : MAX_BYTES)
            .setSessionId(sessionId)
            .setSessionEpoch(sessionEpoch)
            .setTopics(positions(full ? byName.values() : advanced));
    streamsChanged = false;
    fetching = true;
    advanced.clear();
    connection.call(request, answer -> answered((FetchResponseData) answer));
    if (stalled) {
      connection.stopReading();
    }
  }

  private static List<FetchTopic> positions(Collection<Cursor> cursors) {
    var topics = new ArrayList<FetchTopic>(cursors.size());
    for (Cursor cursor : cursors) {
      var partition =
          new FetchPartition()
              .setCurrentLeaderEpoch(cursor.route().epoch())
              .setFetchOffset(cursor.offset())
              .setPartitionMaxBytes(MAX_STREAM_BYTES);
      topics.add(
          new FetchTopic()
              .setTopic(cursor.target().topic())
              .setTopicId(cursor.topicId())
              .setPartitions(List.of(partition)));
    }
    return topics;
  }

  private void answered(FetchResponseData answer) {
    fetching = false;
    sessionId = answer.sessionId();
    if (answer.errorCode() != Errors.NONE.code()) {
      lane.tally().error("fetch", Errors.forCode(answer.errorCode()).name());
      sessionId = 0;
      lane.after(lane.backOffNanos(0), this::fetch);
      return;
    }
    answer
        .nodeEndpoints()
        .forEach(n -> lane.directory().learn(new Broker(n.nodeId(), n.host(), n.port())));
    for (var topic : answer.responses()) {
      Cursor cursor =
          topic.topic().isEmpty() ? byId.get(topic.topicId()) : byName.get(topic.topic());
      if (cursor != null) {
        topic.partitions().forEach(partition -> take(cursor, partition));
      }
    }
    fetch();
  }

  private void take(Cursor cursor, PartitionData partition) {
    if (partition.errorCode() != Errors.NONE.code()) {
      refused(cursor, partition);
    } else if (partition.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
      cursor.read(records, partition.highWatermark());
      advanced.add(cursor);
      if (sessionId == 0) {
        // To the back of the queue, as a session would put it, so that it starves no other.
        byName.remove(cursor.target().topic());
        byName.put(cursor.target().topic(), cursor);
      }
    }
  }

  private void refused(Cursor cursor, PartitionData partition) {
    lane.tally().error("fetch", Errors.forCode(partition.errorCode()).name());
    byName.remove(cursor.target().topic());
    byId.remove(cursor.topicId());
    streamsChanged = true;
    var leader = partition.currentLeader();
    KnownLeader hint =
        lane.directory().hinted(cursor.route(), leader.leaderId(), leader.leaderEpoch());
    if (hint == null) {
      reader.relocate(cursor);
    } else {
      cursor.reroute(hint);
      reader.place(cursor);
    }
  }

  @Override
  public void lost(String cause) {
    if (!byName.isEmpty()) {
      lane.tally().error("fetch", cause);
    }
    reader.forget(connection.broker());
    byName.values().forEach(reader::relocate);
  }
}
