package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.security.SecureCluster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives a {@link FolderFixture} two queues with settings of their own. Each has a job that is done,
 * one that is dead, one that was released and one that was never taken. The queue of round 0 is
 * written before a checkpoint, and that of round 1 after it.
 */
final class QueueContents {
  private static final int ROUNDS = 2;
  private static final int JOBS = 4;
  private static final int LOCK_MILLIS = 600_000;

  private QueueContents() {}

  static boolean areAmong(List<String> facts) {
    return facts.stream().anyMatch(fact -> fact.startsWith("stream errands"));
  }

  static void prepare(SecureCluster cluster) throws Exception {
    cluster.keelson("stream create errands --partitions 1");
    cluster.keelson(
        "stream create dlq.errands --partitions 1 --set errors.deadletterqueue.group.enable=true");
    for (int n = 0; n < JOBS; n++) {
      post(cluster, "streams/errands/messages", "Producer-Id", "desk", "Sequence", "" + n);
    }
  }

  static void write(SecureCluster cluster, int round) throws Exception {
    String group = "couriers-" + round;
    cluster.keelson(
        "group set %s share.record.lock.duration.ms=%d errors.deadletterqueue.topic.name=dlq.errands"
            .formatted(group, LOCK_MILLIS));
    cluster.settle();
    for (String outcome : List.of("accept", "reject", "release")) {
      String token = take(cluster, group, "").required(0).required("token").asText();
      post(cluster, "queues/%s/%s?token=%s".formatted(group, outcome, token));
    }
    while (cluster.read("dlq.errands").size() <= round) {
      Thread.sleep(100);
    }
  }

  /** Takes the jobs that are left, so it is called once. The dead letters are facts. */
  static void checkOnce(SecureCluster cluster) throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      var deliveriesByOffset = new TreeMap<Integer, Integer>();
      while (!deliveriesByOffset.containsKey(JOBS - 1)) {
        for (JsonNode job : take(cluster, "couriers-" + round, "&limit=" + JOBS)) {
          deliveriesByOffset.put(job.required("offset").asInt(), job.required("delivery").asInt());
        }
      }
      assertThat(deliveriesByOffset).isEqualTo(Map.of(2, 2, 3, 1));
    }
  }

  private static JsonNode take(SecureCluster cluster, String group, String more) throws Exception {
    JsonNode answer = post(cluster, "streams/errands/take?group=" + group + more);
    assertThat(answer.required("lockMillis").asInt()).isEqualTo(LOCK_MILLIS);
    return answer.required("jobs");
  }

  private static JsonNode post(SecureCluster cluster, String path, String... headers)
      throws Exception {
    for (; ; Thread.sleep(100)) {
      var response = cluster.http(cluster.admin(), "POST /v1/" + path, headers);
      if (response.statusCode() != 503) {
        assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
        return new ObjectMapper().readTree(response.body());
      }
    }
  }
}
