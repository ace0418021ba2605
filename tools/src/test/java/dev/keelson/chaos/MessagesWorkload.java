package dev.keelson.chaos;

import dev.keelson.chaos.OffsetMonitor.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;

/** Publishes, reads and a group's offsets, over Kafka's protocol and HTTP. */
final class MessagesWorkload implements Workload {
  static final String TOPIC = "scans";
  private static final int PARTITIONS = 10;

  private final ChaosCluster cluster;
  private final ClientHistory history;
  private final List<ChaosClient> clients = new ArrayList<>();
  private final StreamRecord stream = new StreamRecord(TOPIC, PARTITIONS, false);

  MessagesWorkload(ChaosCluster cluster, ClientHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void start() {
    cluster.createStream(TOPIC, "{\"partitions\":" + PARTITIONS + "}");
    cluster.createStream(
        BulkPublisher.TOPIC,
        "{\"partitions\":1,\"retentionBytes\":" + BulkPublisher.RETENTION_BYTES + "}");
    clients.addAll(
        List.of(
            KafkaPublisher.idempotent("idempotent", "none", cluster, history, stream),
            KafkaPublisher.idempotent("idempotent-lz4", "lz4", cluster, history, stream),
            KafkaPublisher.plain("plain", cluster, history, stream),
            AssignedConsumer.live("live-reader", cluster, history, stream),
            AssignedConsumer.wandering("wandering-reader", cluster, history, stream),
            new HttpReader("http-reader", cluster, history, stream),
            new BulkPublisher(cluster, history),
            new SettingsOperator(cluster, history),
            new GroupConsumer("member-1", cluster, history, stream),
            new GroupConsumer("member-2", cluster, history, stream),
            new OffsetMonitor("end-inspector-1", Question.END_OFFSET, cluster, history, stream),
            new OffsetMonitor("end-inspector-2", Question.END_OFFSET, cluster, history, stream),
            new OffsetMonitor(
                "commit-inspector", Question.COMMITTED_OFFSET, cluster, history, stream)));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      clients.add(new HttpPublisher(partition, cluster, history, stream));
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
    stream.logs.addAll(
        new LastReader(cluster, history, stream.partitions).read(IsolationLevel.READ_UNCOMMITTED));
  }

  @Override
  public Verdict check() {
    Verdict verdict = Checker.check(history, stream);
    stream.publishes.forEach(publish -> verdict.count("publishes " + publish.answer(), 1));
    verdict.count("reads", stream.reads.size());
    verdict.count("end offsets", stream.endOffsets.size());
    verdict.count("commits", stream.commits.size());
    verdict.count("committed offsets", stream.committedOffsets.size());
    return verdict;
  }

  @Override
  public Map<String, Supplier<Verdict>> plants() {
    return Workload.plants(MessageWrongs.ALL, stream::copy, copy -> Checker.check(history, copy));
  }
}
