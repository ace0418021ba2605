package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.security.client.ClientAccess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Workers that sign in over TLS, on nodes whose shards move among threads. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecureQueueIT {
  @Test
  void aConsumersRightsAreEnoughForBothKindsOfWorker(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 3)) {
      ClientAccess worker = cluster.addUser("worker", "--read jobs --group dispatch");
      ClientAccess stranger = cluster.addUser("stranger", "--read other --group dispatch");
      cluster.keelson("stream create jobs");
      cluster.keelson("publish jobs first");
      cluster.keelson("publish jobs second");

      String take = "POST /v1/streams/jobs/take?group=";
      assertThat(cluster.http(worker, take + "other").statusCode()).isEqualTo(403);
      assertThat(cluster.http(worker, take + "dispatch").body()).contains("\"value\":\"first\"");
      assertThat(takeWithJava(cluster, worker)).containsExactly("second");
      assertThatThrownBy(() -> takeWithJava(cluster, stranger))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  private static List<String> takeWithJava(SecureCluster cluster, ClientAccess user) {
    var settings = cluster.kafkaSettings(user);
    settings.put("group.id", "dispatch");
    try (var consumer =
        new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("jobs"));
      List<String> jobs = new ArrayList<>();
      while (jobs.isEmpty()) {
        consumer.poll(Duration.ofMillis(200)).forEach(job -> jobs.add(job.value()));
      }
      assertThat(consumer.commitSync().values()).containsOnly(Optional.empty());
      return jobs;
    }
  }
}
