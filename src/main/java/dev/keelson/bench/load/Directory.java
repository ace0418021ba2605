package dev.keelson.bench.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.jspecify.annotations.Nullable;

/**
 * Looks up leaders for a lane's clients. However many ask, there is one metadata request at a time,
 * for just the streams asked about, and a pause after it.
 */
final class Directory implements ClientConnection.Owner {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int TIMEOUT_MILLIS = 1000;

  private final ClientLoop lane;
  private final Map<Integer, Broker> brokers = new HashMap<>();
  private final Map<String, Map<Object, Consumer<KnownLeader>>> waiting = new HashMap<>();
  private @Nullable ClientConnection connection;
  private boolean busy;

  Directory(ClientLoop lane, List<Broker> known) {
    this.lane = lane;
    known.forEach(this::learn);
  }

  void learn(Broker broker) {
    brokers.put(broker.id(), broker);
  }

  /** The route that a refusal points to, if it is news: a stock client follows no other hint. */
  @Nullable KnownLeader hinted(KnownLeader current, int leaderId, int epoch) {
    Broker broker = brokers.get(leaderId);
    return broker != null && epoch > current.epoch() ? new KnownLeader(broker, epoch) : null;
  }

  /** Calls back once some node names a leader. A client's new question replaces its last. */
  void lookUp(Target target, Object client, Consumer<KnownLeader> then) {
    waiting.computeIfAbsent(target.topic(), _ -> new HashMap<>()).put(client, then);
    if (!busy) {
      ask();
    }
  }

  private void ask() {
    busy = !waiting.isEmpty();
    if (busy) {
      // Another node each time, so that one that is cut off cannot keep giving a stale answer.
      var candidates = new ArrayList<>(brokers.values());
      Broker broker = candidates.get(lane.random().nextInt(candidates.size()));
      connection = new ClientConnection(lane, broker, TIMEOUT_MILLIS, this);
    }
  }

  @Override
  public void opened() {
    var request = new MetadataRequestData().setAllowAutoTopicCreation(false);
    waiting
        .keySet()
        .forEach(name -> request.topics().add(new MetadataRequestTopic().setName(name)));
    if (connection != null) {
      connection.call(request, answer -> answered((MetadataResponseData) answer));
    }
  }

  private void answered(MetadataResponseData answer) {
    pause();
    answer.brokers().forEach(b -> learn(new Broker(b.nodeId(), b.host(), b.port())));
    for (var topic : answer.topics()) {
      for (var partition : topic.partitions()) {
        Broker leader = brokers.get(partition.leaderId());
        if (leader != null && partition.partitionIndex() == 0) {
          var route = new KnownLeader(leader, partition.leaderEpoch());
          var clients = waiting.remove(topic.name());
          if (clients != null) {
            clients.values().forEach(client -> client.accept(route));
          }
        }
      }
    }
  }

  @Override
  public void lost(String cause) {
    lane.tally().error("metadata", cause);
    pause();
  }

  private void pause() {
    if (connection != null) {
      connection.close();
    }
    lane.after(PAUSE_NANOS, this::ask);
  }
}
