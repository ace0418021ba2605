package dev.keelson.chaos.queue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.PartitionAdder;
import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.Workload;
import dev.keelson.chaos.queue.QueueRecord.Counts;
import dev.keelson.chaos.queue.QueueRecord.Letter;
import dev.keelson.chaos.queue.QueueRecord.Place;
import dev.keelson.chaos.queue.QueueRecord.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Two share groups on one stream of jobs. One has workers of both kinds, and one only HTTP's. */
public final class QueueWorkload implements Workload {
  static final String JOBS = "jobs";
  static final String DEAD_LETTERS = "dlq.jobs";
  static final Duration LOCK = Duration.ofSeconds(3);
  static final int DELIVERY_LIMIT = 4;

  private static final String MIXED = "couriers";
  static final String ONLY_HTTP = "billing";
  private static final List<String> GROUPS = List.of(MIXED, ONLY_HTTP);

  private final ChaosCluster cluster;
  private final ClientHistory history;
  private final QueueRecord record;
  private final List<ChaosClient> publishers = new ArrayList<>();
  private final List<ChaosClient> workers = new ArrayList<>();

  public QueueWorkload(ChaosCluster cluster, ClientHistory history) {
    this.cluster = cluster;
    this.history = history;
    record = new QueueRecord(history.losses, history.slowDisks);
  }

  static String otherThan(String group) {
    return group.equals(MIXED) ? ONLY_HTTP : MIXED;
  }

  @Override
  public void start() {
    cluster.createStream(JOBS, "{\"partitions\":3}");
    cluster.createStream(
        DEAD_LETTERS,
        "{\"partitions\":2,\"settings\":{\"errors.deadletterqueue.group.enable\":\"true\"}}");
    for (String group : GROUPS) {
      cluster.order(
          "PATCH",
          "/v1/queues/" + group,
          """
          {"settings": {
            "share.auto.offset.reset": "earliest",
            "share.record.lock.duration.ms": %d,
            "share.delivery.count.limit": %d,
            "share.session.timeout.ms": 6000,
            "share.heartbeat.interval.ms": 1000,
            "errors.deadletterqueue.topic.name": "%s",
            "errors.deadletterqueue.copy.record.enable": true}}
          """
              .formatted(LOCK.toMillis(), DELIVERY_LIMIT, DEAD_LETTERS));
      for (int n = 1; n <= (group.equals(MIXED) ? 2 : 3); n++) {
        workers.add(new HttpWorker(group + "-http-" + n, group, cluster, history, record));
      }
    }
    for (int n = 1; n <= 3; n++) {
      workers.add(new JavaWorker(MIXED + "-java-" + n, MIXED, n > 1, cluster, history, record));
    }
    publishers.add(new JobPublisher(cluster, history, record));
    publishers.add(new TransactionalPublisher(cluster, history, record));
    publishers.add(new Newcomer(cluster, history, record));
    publishers.add(new PartitionAdder(JOBS, 3, cluster, history));
    publishers.forEach(ChaosClient::start);
    workers.forEach(ChaosClient::start);
  }

  /** The workers go on until the queues are empty. */
  @Override
  public void stop() {
    publishers.forEach(ChaosClient::stop);
  }

  @Override
  public void drain() throws InterruptedException {
    try {
      for (ChaosClient publisher : publishers) {
        publisher.join();
      }
      for (String group : GROUPS) {
        cluster.await(
            () -> {
              Counts counts = countsOf(group);
              return counts.unfinished() == 0 ? null : "a queue does not empty: " + counts;
            });
      }
    } finally {
      workers.forEach(ChaosClient::stop);
      for (ChaosClient worker : workers) {
        worker.join();
      }
    }
    read(
        JOBS,
        (partition, job) ->
            record.stored.add(
                new Stored(
                    job.path("value").asText(),
                    new Place(partition, job.path("offset").asLong()))));
    read(DEAD_LETTERS, (_, letter) -> record.letters.add(letterOf(letter)));
    record.counts.addAll(GROUPS.stream().map(this::countsOf).toList());
  }

  private Counts countsOf(String group) {
    JsonNode jobs = get("/v1/queues/" + group, "jobs").path("jobs");
    return new Counts(
        group,
        jobs.path("waiting").asLong() + jobs.path("held").asLong() + jobs.path("dying").asLong(),
        jobs.path("dead").asLong(),
        jobs.path("expired").asLong());
  }

  private static Letter letterOf(JsonNode letter) {
    var headers = new HashMap<String, String>();
    for (JsonNode header : letter.path("headers")) {
      headers.put(
          header.path("name").asText().replace("__dlq.errors.", ""), header.path("value").asText());
    }
    return new Letter(
        headers.getOrDefault("group", ""),
        letter.path("value").asText(),
        new Place(
            Integer.parseInt(headers.getOrDefault("partition", "-1")),
            Long.parseLong(headers.getOrDefault("offset", "-1"))),
        Integer.parseInt(headers.getOrDefault("delivery.count", "-1")),
        headers.getOrDefault("message", "").contains("rejected"));
  }

  /** Gives each message of a stream, with its partition. */
  private void read(String stream, BiConsumer<Integer, JsonNode> reader) {
    int partitions = get("/v1/streams/" + stream, "partitions").path("partitions").size();
    for (int partition = 0; partition < partitions; partition++) {
      String from = "start";
      JsonNode page;
      do {
        page =
            get(
                "/v1/streams/%s/messages?wait=0&partition=%d&from=%s"
                    .formatted(stream, partition, from),
                "position");
        for (JsonNode message : page.path("messages")) {
          reader.accept(partition, message);
        }
        from = page.path("position").asText();
      } while (page.path("next").asLong() < page.path("endOffset").asLong());
    }
  }

  /** Asks until an answer has that field. */
  private JsonNode get(String path, String field) {
    var last = new AtomicReference<Reply>();
    cluster.await(
        () -> {
          Reply reply = cluster.call(cluster.anyMember(), "GET", path, "");
          last.set(reply);
          boolean isGood = reply.status() == 200 && reply.body().hasNonNull(field);
          return isGood ? null : path + " gives " + reply;
        });
    return Objects.requireNonNull(last.get()).body();
  }

  @Override
  public Verdict check() {
    return QueueCheck.of(record);
  }

  @Override
  public Map<String, Supplier<Verdict>> plants() {
    var checks = new TreeMap<String, Supplier<Verdict>>();
    for (QueueWrong wrong : QueueWrong.values()) {
      checks.put(wrong.name(), () -> QueueCheck.of(wrong.plantedIn(record)));
    }
    return checks;
  }
}
