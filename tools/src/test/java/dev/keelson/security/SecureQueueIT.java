package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.security.client.ClientAccess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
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

  @Test
  void deadLettersLendNoRightsToWhoeverSetsThem(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 1)) {
      ClientAccess eve = cluster.addUser("eve", "--read dlq.eve --write dlq.eve");
      var rule =
          new AclBinding(
              new ResourcePattern(ResourceType.GROUP, "dispatch", PatternType.LITERAL),
              new AccessControlEntry(
                  "User:eve", "*", AclOperation.ALTER_CONFIGS, AclPermissionType.ALLOW));
      try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
        admin.createAcls(List.of(rule)).all().get();
      }
      cluster.keelson("stream create dlq.eve --set errors.deadletterqueue.group.enable=true");
      cluster.keelson("stream create jobs");
      cluster.keelson("publish jobs secret");
      set(cluster, eve, "copy.record.enable", "true");
      set(cluster, eve, "topic.name", "dlq.eve");

      cluster.keelson("group set dispatch share.delivery.count.limit=2");
      cluster.keelson("group set dispatch share.record.lock.duration.ms=1000");
      for (int delivery = 0; delivery < 2; delivery++) {
        assertThat(
                cluster.http(cluster.admin(), "POST /v1/streams/jobs/take?group=dispatch").body())
            .contains("secret");
      }
      String view = "";
      while (!view.contains("\"obstacle\":\"") && !view.contains("\"dead\":1")) {
        view = cluster.http(cluster.admin(), "GET /v1/queues/dispatch").body();
      }

      assertThat(cluster.http(eve, "GET /v1/streams/dlq.eve/messages?from=0&wait=0").body())
          .contains("\"messages\":[]");
      assertThat(view).contains("eve, who may not read jobs");
      assertThatThrownBy(() -> set(cluster, eve, "topic.name", "dlq.other"))
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      set(cluster, cluster.admin(), "topic.name", "dlq.eve");
      while (!view.contains("\"dead\":1")) {
        view = cluster.http(cluster.admin(), "GET /v1/queues/dispatch").body();
      }
      assertThat(cluster.read("dlq.eve")).containsExactly("secret");
    }
  }

  private static void set(SecureCluster cluster, ClientAccess user, String key, String value)
      throws Exception {
    var edit =
        new AlterConfigOp(
            new ConfigEntry("errors.deadletterqueue." + key, value), AlterConfigOp.OpType.SET);
    var group = new ConfigResource(ConfigResource.Type.GROUP, "dispatch");
    try (var admin = Admin.create(cluster.kafkaSettings(user))) {
      admin.incrementalAlterConfigs(Map.of(group, List.of(edit))).all().get();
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
