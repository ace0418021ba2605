package dev.keelson.chaos.queue;

import static java.util.stream.Collectors.joining;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.HttpCaller;
import dev.keelson.chaos.queue.QueueRecord.Saved;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Publishes batches of jobs over HTTP, each once. A key chooses the partition. */
final class JobPublisher extends ChaosClient {
  private final QueueRecord record;
  private final HttpCaller http;

  JobPublisher(ChaosCluster cluster, ClientHistory history, QueueRecord record) {
    super("job-publisher", cluster, history);
    this.record = record;
    http = new HttpCaller(cluster);
    history.progressed(name, 0);
  }

  @Override
  protected void step() {
    var random = ThreadLocalRandom.current();
    List<String> jobs =
        Stream.generate(() -> Plan.newJob(history.newMessage()))
            .limit(Plan.oneIn(20) ? 40 : random.nextInt(1, 6))
            .toList();
    int key = random.nextInt();
    // A job's own time may be long before it is published.
    long timestamp = System.currentTimeMillis() - (Plan.oneIn(2) ? 3_600_000 : 0);
    String body =
        jobs.stream()
            .map(
                job ->
                    "{\"key\":\"%d\",\"timestamp\":%d,\"value\":\"%s\"}"
                        .formatted(key, timestamp, job))
            .collect(joining(",", "{\"messages\":[", "]}"));
    long sentNanos = history.nanos();
    if (http.send("POST", "/v1/streams/" + QueueWorkload.JOBS + "/batches", body).status() == 200) {
      jobs.forEach(job -> record.saved.add(new Saved(job, sentNanos, history.nanos())));
      history.progressed(name, sentNanos);
    }
    rest(25);
  }

  @Override
  protected void finish() {}
}
