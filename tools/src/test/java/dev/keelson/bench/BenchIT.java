package dev.keelson.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.job.ClientSettings;
import dev.keelson.bench.job.ClientSettings.Consumers;
import dev.keelson.bench.job.Job;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Findings.Violation;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.ResultReport;
import dev.keelson.bench.result.Workload;
import dev.keelson.bench.result.Workload.Bursts;
import dev.keelson.bench.result.Workload.Sizes;
import dev.keelson.bench.socket.EchoServer;
import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class BenchIT {
  private static final Workload SMALL =
      new Workload(6, 12, 200, 0.6, 0, 2, Sizes.USUAL, Bursts.NONE);

  @ParameterizedTest
  @ValueSource(strings = {"--http=false", "--http", "--mqtt"})
  void clientsRideOutAKilledNodeAndEveryAnswerChecks(String protocol) throws Exception {
    String output =
        bench(
            "--local=3",
            "--streams=9",
            "--producers=30",
            "--rate=300",
            "--warmup=1",
            "--seconds=5",
            "--faults=1 kill 2; 3 start 2",
            protocol,
            "--replay-at=2",
            "--stall-at=2",
            "--reread");

    assertThat(output.lines().toList().getLast())
        .contains("check=PASS", "affected_p99_ms=", "unanswered=0", "acked_per_cpu_s=")
        .doesNotContain(" leader_changes=0", "verified_reads=0");
  }

  @Test
  void starvedNodesLoseTimeAndASlowDiskIsComparedWithTheWindowBefore() throws Exception {
    String output =
        bench("starved", "--nodes=4", "--rounds=1", "--window=3", "--rate=300", "--seed=1");

    assertThat(output).contains("check=PASS", "> slow ", "> heal ", "lateness_p99_ms=");
    assertThat(output.lines().toList().getLast())
        .containsPattern("^median_ratio=[0-9.]+ ")
        .containsPattern(" stopped_percent=[1-9][0-9]");
  }

  @Test
  void mqttDevicesWithCertificatesRideOutAPauseAndACutAndEveryAnswerChecks() throws Exception {
    String output =
        bench(
            "--local=3",
            "--mqtt",
            "--identities=certificate",
            "--streams=9",
            "--producers=30",
            "--rate=300",
            "--warmup=1",
            "--seconds=8",
            "--faults=1 pause 2; 3 resume 2; 4 cut 3; 7 join 3",
            "--reread");

    assertThat(output.lines().toList().getLast())
        .contains("check=PASS", "unanswered=0")
        .doesNotContain(" leader_changes=0", "verified_reads=0");
  }

  @Test
  void eachFaultOfASickMachineIsReportedApartAndEveryAnswerChecks() throws Exception {
    String output =
        bench(
            "--local=3",
            "--racks=3",
            "--streams=9",
            "--producers=30",
            "--rate=300",
            "--warmup=1",
            "--seconds=7",
            "--faults=0 distant 1-3 15; 1 join 1-3; 1 lossy 1 5; 2 join 1; 2 stutter 2 80;"
                + " 3 starve 2 4; 4 resume 2; 4 cut 3; 6 join 3");

    assertThat(output)
        .contains(
            "distant 15 on nodes 1-3", "lossy 5 on node 1", "starve 4 on node 2", "check=PASS")
        .contains("fault5_delivery_max_ms=");
    assertThat(output)
        .as("the delay is added four times")
        .containsPattern("fault1_p99_ms=([6-9]\\d|\\d{3})");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void securedNodesLoseNothingWhenADiskFreezesAndANodeIsKilled(boolean http, @TempDir Path secrets)
      throws Exception {
    Ran.keelson("secure", "--out", secrets.toString(), "127.0.0.1").output();

    String output =
        bench(
            "--local=3",
            "--streams=9",
            "--producers=30",
            "--rate=300",
            "--warmup=1",
            "--seconds=4",
            "--faults=0 freeze 1; 1 heal 1; 2 kill 2",
            "--http=" + http,
            "--config=" + secrets.resolve("admin.conf"),
            "--",
            "--security=" + secrets.resolve("nodes/127.0.0.1"));

    assertThat(output).contains("check=PASS");
  }

  @ParameterizedTest
  @CsvSource({"certificate, 0", "token, 5"})
  void devicesWithIdentitiesOfTheirOwnRideOutAKilledNode(String proof, int batch) throws Exception {
    String output =
        bench(
            "--local=3",
            "--streams=9",
            "--producers=30",
            "--rate=300",
            "--warmup=1",
            "--seconds=3",
            "--faults=1 kill 2",
            "--http",
            "--identities=" + proof,
            "--batch=" + batch);

    assertThat(output).contains("check=PASS", "unanswered=0").doesNotContain("verified_reads=0");
  }

  @Test
  void shardsAddUpAndTheOneWithAStrangersMessageFails(@TempDir Path folder) throws Exception {
    try (var cluster = LocalCluster.ofNodes(1).start();
        var topics = new Topics(cluster.bootstrapServers(), null, "bench", SMALL.streams())) {
      topics.create(1, Map.of());
      try (var first = new Generator(shard(topics, 0));
          var second = new Generator(shard(topics, 1))) {
        publishAsAStranger(cluster, "bench-0");

        Instant start = Instant.now();
        Result tampered = first.run(start, _ -> {});
        Result honest = second.run(start, _ -> {});

        assertThat(tampered.findings().violations()).isEqualTo(Map.of(Violation.CORRUPT, 1L));
        assertThat(new ResultReport(honest).passed()).isTrue();
        assertThat(honest.plus(tampered).streams()).hasSize(SMALL.streams());
        honest.write(folder.resolve("honest"));
      }
    }
    bench("plot", "--by-rate", "Keelson=" + folder.resolve("honest"), "--out=" + folder + "/svg");
    assertThat(folder.resolve("svg")).content().contains("Keelson");
  }

  /**
   * The same deletion is retention's right on a stream that need keep nothing, and a loss on one
   * that is far below its limit in bytes or has none.
   */
  @Test
  void consumerSkipsWhatIsGoneAndCallsItLostOnlyIfItMayNotExpire() throws Exception {
    var workload = new Workload(3, 3, 200, 0, 0, 1, Sizes.USUAL, Bursts.NONE);
    try (var cluster = LocalCluster.ofNodes(1).start();
        var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()));
        var first = new Topics(cluster.bootstrapServers(), null, "bench", 2);
        var topics = new Topics(cluster.bootstrapServers(), null, "bench", 3)) {
      first.create(1, Map.of("retention.bytes", "1000000000"));
      topics.create(1, Map.of());
      // Only the check is told of the limit of 0, or retention would race with the consumer.
      var targets =
          topics.targets(workload, 0, 1).stream()
              .map(t -> t.index() == 0 ? t.withLog(t.startOffset(), t.keptMillis(), 0) : t)
              .toList();
      for (Target target : targets) {
        publishAsAStranger(cluster, target.topic());
        admin
            .deleteRecords(
                Map.of(new TopicPartition(target.topic(), 0), RecordsToDelete.beforeOffset(1)))
            .all()
            .get();
      }

      Result result = run(job(topics, workload, targets));

      assertThat(result.findings().expiredUnread()).isEqualTo(1);
      assertThat(result.findings().examples())
          .satisfiesExactlyInAnyOrder(
              example -> assertThat(example).startsWith("LOST: bench-1"),
              example -> assertThat(example).startsWith("LOST: bench-2"));
      assertThat(result.findings().verifiedReads())
          .isEqualTo(new ResultReport(result).all().offered());
    }
  }

  /** A consumer that starts beyond the end sees what it would if the stream had lost its tail. */
  @Test
  void streamThatEndsBeforeTheConsumersPositionHasLostMessages() throws Exception {
    var workload = new Workload(1, 1, 100, 0, 0, 1, Sizes.USUAL, Bursts.NONE);
    try (var cluster = LocalCluster.ofNodes(1).start();
        var topics = new Topics(cluster.bootstrapServers(), null, "bench", 1)) {
      topics.create(1, Map.of());
      Target beyondTheEnd = topics.targets(workload, 0, 1).getFirst().withLog(1000, 0, -1);

      Result result = run(job(topics, workload, List.of(beyondTheEnd)));

      assertThat(result.findings().violations()).containsOnlyKeys(Violation.LOST);
    }
  }

  @Test
  void echoTimesBareRoundTrips() throws Exception {
    try (var server =
        new EchoServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1)) {
      String to = "--to=127.0.0.1:" + server.port();

      String output =
          bench("echo", to, "--connections=10", "--rate=200", "--warmup=0", "--seconds=1");

      assertThat(output).contains("check=PASS").doesNotContain("acked_per_s=0");
    }
  }

  private static Job shard(Topics topics, int index) throws IOException, InterruptedException {
    return job(topics, SMALL, topics.targets(SMALL, index, 2));
  }

  private static Result run(Job job) throws IOException {
    try (var generator = new Generator(job)) {
      return generator.run(Instant.now(), _ -> {});
    }
  }

  private static Job job(Topics topics, Workload workload, List<Target> targets)
      throws IOException, InterruptedException {
    var clients =
        new ClientSettings(
            30_000, 10_000, 60, List.of(), null, new Consumers(1, null, null, false));
    return new Job(
        Job.Protocol.KAFKA,
        workload,
        clients,
        List.of(),
        topics.brokers(),
        List.of(),
        targets,
        1,
        1);
  }

  private static void publishAsAStranger(LocalCluster cluster, String topic) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", cluster.bootstrapServers());
    var strings = new StringSerializer();
    try (var producer = new KafkaProducer<>(settings, strings, strings)) {
      producer.send(new ProducerRecord<>(topic, "not one of the benchmark's messages")).get();
    }
  }

  private static String bench(String... arguments) throws IOException, InterruptedException {
    var words = new ArrayList<>(List.of(LocalCluster.launcher().toString(), "bench"));
    words.addAll(List.of(arguments));
    Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
