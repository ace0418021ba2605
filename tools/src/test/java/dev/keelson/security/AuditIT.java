package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cluster.AuditLog;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator finds in the audit log of three secured nodes. */
@Timeout(180)
class AuditIT {
  private static final String SECRET = "hunter2-hunter2";

  @Test
  void changesAndRefusalsAreInTheLogAndOutliveTheirNode(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 3)) {
      var bob = cluster.addUser("bob", "--manage own-* --read * --monitor");
      cluster.keelson("stream create payroll");
      cluster.attempt("stream create payroll");
      cluster.keelson("stream set payroll --retention 1h --yes");
      cluster.keelson("publish payroll salaries");
      assertThat(cluster.attempt("node drain 3").exitCode()).isNotZero();
      assertThat(cluster.refusalOf(bob, "DELETE /v1/streams/payroll")).isEqualTo(403);
      try (var asBob = Admin.create(cluster.kafkaSettings(bob));
          var asAdmin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
        assertFails(asBob.createTopics(List.of(topic("own-1"), topic("theirs"))).all());
        var mechanism = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4_096);
        var takeOver = new UserScramCredentialUpsertion("admin", mechanism, SECRET);
        assertFails(asBob.alterUserScramCredentials(List.of(takeOver)).all());
        Collection<AlterConfigOp> setSecret =
            List.of(
                new AlterConfigOp(new ConfigEntry("password", SECRET), AlterConfigOp.OpType.SET));
        var payroll = new ConfigResource(ConfigResource.Type.TOPIC, "payroll");
        assertFails(asAdmin.incrementalAlterConfigs(Map.of(payroll, setSecret)).all());
        var trial = new CreatePartitionsOptions().validateOnly(true);
        asAdmin.createPartitions(Map.of("payroll", NewPartitions.increaseTo(2)), trial).all().get();
        var first = Map.of(new TopicPartition("payroll", 0), RecordsToDelete.beforeOffset(1));
        asAdmin.deleteRecords(first).all().get();
        // Enough to move the records above out of the metadata.
        var many = IntStream.range(0, 600).mapToObj(i -> topic(i + "x".repeat(240))).toList();
        asAdmin.createTopics(many).all().get();
      }
      while (cluster.attempt("stream describe " + AuditLog.TOPIC).exitCode() != 0) {}
      cluster.keelson("user revoke bob --monitor");
      assertThat(cluster.refusalOf(bob, "GET /v1/audit")).isEqualTo(403);
      assertThat(cluster.refusalOf(bob, "GET /v1/streams/" + AuditLog.TOPIC + "/messages"))
          .isEqualTo(403);
      while (!cluster.keelson("audit --from start").matches("(?s)(.*denied){3}.*")) {}

      cluster.nodes().node(2).kill();
      String log = cluster.attempt("audit --from start").output().replaceAll(" +", " ");

      assertThat(log)
          .contains(
              "admin 127.0.0.1 (kafka) done SetPassword bob SCRAM-SHA-256",
              "admin 127.0.0.1 (kafka) done AddRule bob ALLOW ALL on TOPIC own-*",
              "admin 127.0.0.1 (http) done CreateTopics payroll partitions=1",
              "admin 127.0.0.1 (http) done AlterSettings payroll edits=[SET retention.ms 3600000]",
              "admin 127.0.0.1 (http) refused PUT /v1/nodes/*/drain 3 Too few nodes",
              "bob 127.0.0.1 (http) denied DELETE /v1/streams/* payroll",
              "bob 127.0.0.1 (kafka) done CreateTopics own-1",
              "bob 127.0.0.1 (kafka) denied CreateTopics theirs",
              "bob 127.0.0.1 (kafka) denied AlterUserScramCredentials admin",
              "admin 127.0.0.1 (kafka) refused IncrementalAlterConfigs payroll INVALID_CONFIG",
              "admin 127.0.0.1 (kafka) started DeleteRecords payroll before=[0:1]",
              "admin 127.0.0.1 (kafka) done DeleteRule bob ALLOW DESCRIBE on CLUSTER")
          .doesNotContain(
              SECRET, bob.password(), "salaries", "Partitions ", "done PUT /v1/streams");
      assertThat(log.lines().filter(line -> line.contains("xxxx")))
          .allMatch(line -> line.contains(" done CreateTopics "))
          .map(line -> line.split(" ", -1)[6])
          .hasSize(600)
          .doesNotHaveDuplicates();
      assertThat(cluster.attempt("audit -n 1 --json").output()).hasLineCount(1).startsWith("{");
    }
  }

  @Test
  void wrongPasswordsAreInTheLogThoughTheirNodeIsStoppedAtOnce(@TempDir Path secrets)
      throws Exception {
    try (var cluster = new SecureCluster(secrets, 1)) {
      assertThat(cluster.refusalOf(cluster.access("admin", SECRET), "GET /v1/streams"))
          .isEqualTo(401);

      cluster.nodes().node(1).stop();
      cluster.nodes().node(1).start();
      cluster.nodes().node(1).awaitReady();
      cluster.settle();

      assertThat(cluster.keelson("audit"))
          .containsSubsequence("SignIn", "admin", "wrong passwords");
    }
  }

  private static NewTopic topic(String name) {
    return new NewTopic(name, 1, (short) 3);
  }

  private static void assertFails(KafkaFuture<Void> request) {
    assertThatThrownBy(request::get).isInstanceOf(ExecutionException.class);
  }
}
