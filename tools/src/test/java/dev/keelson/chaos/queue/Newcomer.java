package dev.keelson.chaos.queue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.HttpCaller;
import dev.keelson.chaos.queue.QueueRecord.Visit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes one group after another that begins at {@code latest}, so that openings meet the faults. It
 * accepts jobs for a few calls, notes how far the group has come, and deletes it.
 */
final class Newcomer extends ChaosClient {
  private static final int TAKES = 10;
  private static final String SETTINGS =
      """
      {"settings": {
        "share.auto.offset.reset": "latest",
        "share.record.lock.duration.ms": 1000,
        "share.delivery.count.limit": 25}}
      """;

  private final QueueRecord record;
  private final HttpCaller http;

  Newcomer(ChaosCluster cluster, ClientHistory history, QueueRecord record) {
    super("newcomer", cluster, history);
    this.record = record;
    http = new HttpCaller(cluster);
  }

  @Override
  protected void step() {
    String group = name + "-" + history.newMessage();
    long beganNanos = history.nanos();
    if (http.send("PATCH", "/v1/queues/" + group, SETTINGS).status() == 204) {
      visit(group, beganNanos);
      for (int attempt = 0; attempt < TAKES && !delete(group); attempt++) {
        rest(100);
      }
    }
    rest(200);
  }

  private void visit(String group, long beganNanos) {
    long openNanos = Long.MAX_VALUE;
    Set<String> given = new HashSet<>();
    String take =
        "/v1/streams/%s/take?wait=0&limit=100&group=%s".formatted(QueueWorkload.JOBS, group);
    for (int call = 0; call < TAKES; call++) {
      Reply reply = http.send("POST", take, "");
      openNanos = reply.status() == 200 ? Math.min(openNanos, history.nanos()) : openNanos;
      given.addAll(reply.body().findValuesAsText("value"));
      List<JsonNode> tokens = reply.body().findValues("token");
      if (!tokens.isEmpty()) {
        http.send("POST", "/v1/queues/" + group + "/accept", "{\"tokens\":" + tokens + "}");
      }
      rest(50);
    }
    Map<Integer, Long> finishedBelow = new HashMap<>();
    for (JsonNode one : http.send("GET", "/v1/queues/" + group, "").body().path("partitions")) {
      finishedBelow.put(one.path("partition").asInt(), one.path("startOffset").asLong(0));
    }
    record.visits.add(
        new Visit(group, given, finishedBelow, beganNanos, openNanos, history.nanos()));
  }

  private boolean delete(String group) {
    int status = cluster.call(cluster.anyMember(), "DELETE", "/v1/queues/" + group, "").status();
    return status == 204 || status == 404;
  }

  @Override
  protected void finish() {}
}
