package dev.keelson.bench.load;

import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.KnownLeader;
import dev.keelson.bench.job.Target;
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
 * Looks up leaders for a loop's clients. However many ask, there is one metadata request at a time,
 * for just the streams asked about, and a pause after it.
 */
final class LeaderLookup implements OrderedConnection.Listener {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int TIMEOUT_MILLIS = 1000;

  private final ClientLoop loop;
  private final Map<Integer, Broker> brokers = new HashMap<>();
  private final Map<String, Map<Object, Consumer<KnownLeader>>> waiting = new HashMap<>();
  private @Nullable ClientConnection connection;
  private boolean busy;

  LeaderLookup(ClientLoop loop, List<Broker> known) {
    this.loop = loop;
    known.forEach(this::learn);
  }

  void learn(Broker broker) {
    brokers.put(broker.id(), broker);
  }

  /**
   * The leader that an error response names, or null unless its epoch is newer. Kafka's Java client
   * ignores other hints too.
   */
  @Nullable KnownLeader hinted(KnownLeader current, int leaderId, int epoch) {
    Broker broker = brokers.get(leaderId);
    return broker != null && epoch > current.epoch() ? new KnownLeader(broker, epoch) : null;
  }

  /** Calls back once some node names a leader. A client's new lookup replaces its earlier one. */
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
      Broker broker = candidates.get(loop.random().nextInt(candidates.size()));
      connection = new ClientConnection(loop, broker, TIMEOUT_MILLIS, this);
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
          var known = new KnownLeader(leader, partition.leaderEpoch());
          var clients = waiting.remove(topic.name());
          if (clients != null) {
            clients.values().forEach(client -> client.accept(known));
          }
        }
      }
    }
  }

  @Override
  public void lost(String cause) {
    loop.measurements().error("metadata", cause);
    pause();
  }

  private void pause() {
    if (connection != null) {
      connection.close();
    }
    loop.after(PAUSE_NANOS, this::ask);
  }
}
