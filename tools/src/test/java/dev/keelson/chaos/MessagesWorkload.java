package dev.keelson.chaos;

import dev.keelson.chaos.OffsetMonitor.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Publishes, reads and a group's offsets, over Kafka's protocol and HTTP. */
final class MessagesWorkload implements Workload {
  private final ChaosCluster cluster;
  private final ClientHistory history;
  private final List<ChaosClient> clients = new ArrayList<>();
  private List<List<Long>> logs = List.of();

  MessagesWorkload(ChaosCluster cluster, ClientHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void start() {
    cluster.createStream(ChaosCluster.TOPIC, "{\"partitions\":" + ChaosCluster.STREAMS + "}");
    cluster.createStream(
        BulkPublisher.TOPIC,
        "{\"partitions\":1,\"retentionBytes\":" + BulkPublisher.RETENTION_BYTES + "}");
    clients.addAll(
        List.of(
            KafkaPublisher.idempotent("idempotent", "none", cluster, history),
            KafkaPublisher.idempotent("idempotent-lz4", "lz4", cluster, history),
            KafkaPublisher.plain("plain", cluster, history),
            AssignedConsumer.live("live-reader", cluster, history),
            AssignedConsumer.wandering("wandering-reader", cluster, history),
            new HttpReader("http-reader", cluster, history),
            new BulkPublisher(cluster, history),
            new SettingsOperator(cluster, history),
            new GroupConsumer("member-1", cluster, history),
            new GroupConsumer("member-2", cluster, history),
            new OffsetMonitor("end-inspector-1", Question.END_OFFSET, cluster, history),
            new OffsetMonitor("end-inspector-2", Question.END_OFFSET, cluster, history),
            new OffsetMonitor("commit-inspector", Question.COMMITTED_OFFSET, cluster, history)));
    for (int stream = 0; stream < ChaosCluster.STREAMS; stream++) {
      clients.add(new HttpPublisher(stream, cluster, history));
    }
    clients.forEach(ChaosClient::start);
  }

  @Override
  public void stop() {
    clients.forEach(ChaosClient::stop);
  }

  @Override
  public void drain() throws InterruptedException {
    for (ChaosClient client : clients) {
      client.join();
    }
    var lastReader = new OffsetMonitor("last-reader", Question.END_OFFSET, cluster, history);
    try {
      logs = lastReader.readEverything();
    } finally {
      lastReader.finish();
    }
  }

  @Override
  public Verdict check() {
    var verdict = new Verdict();
    Checker.check(history, logs).forEach(one -> verdict.breach(one.promise(), one.evidence()));
    history.publishes.forEach(publish -> verdict.count("publishes " + publish.answer(), 1));
    verdict.count("reads", history.reads.size());
    verdict.count("end offsets", history.endOffsets.size());
    verdict.count("commits", history.commits.size());
    verdict.count("committed offsets", history.committedOffsets.size());
    return verdict;
  }

  @Override
  public Map<String, Supplier<Verdict>> plants() {
    return Map.of();
  }
}
