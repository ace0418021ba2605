package dev.keelson.bucket;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.bench.Testbed;
import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.network.Json;
import dev.keelson.local.LocalCluster;
import dev.keelson.status.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * The figures of docs/archive.md, on three local nodes and a MinIO. The arguments are a folder, and
 * then {@code none}, {@code working} or {@code stalled} with a number of seconds, or {@code
 * history} with a number of gigabytes. Each request takes 30 ms more, or as many as {@code -Ddelay}
 * says.
 */
public final class ArchiveBenchmark {
  private static final String URL = "s3://" + Minio.BUCKET + "/bench";

  /** Three nodes' share of 350,000 messages a second into 2,000 streams on 120 nodes. */
  private static final String LOAD = "bench --json --streams 50 --producers 750 --rate 8750";

  private static final int MESSAGE_BYTES = 50_000;

  private ArchiveBenchmark() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "keelson-archive");
    int amount = Integer.parseInt(args[2]);
    try (var minio = new Minio(folder)) {
      minio.proxy.delayMillis = Long.getLong("delay", 30);
      if (args[1].equals("history")) {
        replayAndRebuild(minio, folder, amount);
      } else {
        publish(minio, folder, args[1], amount);
      }
    } finally {
      Ran.program("", "rm", "-rf", folder.toString()).output();
    }
  }

  private static void publish(Minio minio, Path folder, String bucket, int seconds)
      throws IOException, InterruptedException {
    Process load =
        start(
            minio,
            "%s --local 3 --under %s --warmup 30 --seconds %d --topic-setting local.retention.ms=60000%s"
                .formatted(
                    LOAD, folder, seconds, bucket.equals("none") ? "" : " -- --archive " + URL));
    if (bucket.equals("stalled")) {
      Thread.sleep(Duration.ofSeconds(45));
      minio.proxy.isStalled = true;
    }
    System.out.printf("%s: %s, requests %s%n", bucket, figuresOf(load), minio.proxy.requests);
  }

  private static void replayAndRebuild(Minio minio, Path folder, int gigabytes)
      throws IOException, InterruptedException {
    try (LocalCluster cluster =
        minio.configure(Testbed.nodes(3, 2)).under(folder).flags("--archive", URL).start()) {
      String server = " -s " + cluster.node(1).http();
      var api = new ApiClient(cluster.node(1).httpUri("/"));
      String fill =
          "bench --json --create --prefix old --streams 1 --producers 20 --consumers 0 --rate 4000 --size %d --warmup 0 --seconds %d --topic-setting local.retention.ms=1000"
              .formatted(MESSAGE_BYTES, 5 * gigabytes);
      var _ = figuresOf(start(minio, fill + server));
      long filledNanos = System.nanoTime();
      while (api.get("/v1/streams/old-0").findPath("sizeBytes").asLong() > 0) {
        Thread.sleep(100);
      }
      System.out.printf(
          "the last copy was dropped %.1f s after the last publish%n", secondsSince(filledNanos));

      Process load = start(minio, LOAD + " --create --warmup 10 --seconds 15" + server);
      double rate = replayWhile(load, cluster);
      System.out.printf(
          "replay: %.0f MB/s, %s, requests %s%n", rate, figuresOf(load), minio.proxy.requests);

      load = start(minio, LOAD + " --warmup 0 --seconds 600" + server);
      try {
        cluster.node(3).kill();
        cluster.node(3).wipe();
        long startNanos = System.nanoTime();
        cluster.node(3).start();
        cluster.node(3).awaitReady();
        while (api.status().health() != ClusterStatus.Health.HEALTHY) {
          Thread.sleep(100);
        }
        System.out.printf("rebuild with %d GB: %.1f s%n", gigabytes, secondsSince(startNanos));
      } finally {
        load.destroy();
      }
    }
  }

  /** Reads the history again and again with a stock consumer, and returns MB a second. */
  private static double replayWhile(Process load, LocalCluster cluster) {
    var partition = new TopicPartition("old-0", 0);
    Map<String, Object> settings = Map.of("bootstrap.servers", cluster.bootstrapServers());
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
      consumer.assign(List.of(partition));
      long endOffset = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
      long startNanos = System.nanoTime();
      long bytes = 0;
      for (long next = endOffset; load.isAlive(); ) {
        if (next == endOffset) {
          next = 0;
          consumer.seek(partition, 0);
        }
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          assertThat(record.offset()).isEqualTo(next++);
          bytes += record.serializedValueSize();
        }
      }
      double rate = bytes / 1e6 / secondsSince(startNanos);
      consumer.metrics().values().forEach(ArchiveBenchmark::printIfOfFetches);
      return rate;
    }
  }

  private static void printIfOfFetches(Metric metric) {
    String name = metric.metricName().name();
    if (name.matches("fetch-(total|size-avg|latency-avg)")
        && !metric.metricName().tags().containsKey("topic")) {
      System.out.printf("%s %.1f%n", name, (Double) metric.metricValue());
    }
  }

  private static Process start(Minio minio, String words) throws IOException {
    var command = new ProcessBuilder((LocalCluster.launcher() + " " + words).split(" ", -1));
    command.environment().putAll(minio.variables());
    return command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private static String figuresOf(Process load) throws IOException, InterruptedException {
    JsonNode report = Json.MAPPER.readTree(load.getInputStream());
    assertThat(load.waitFor()).as("the benchmark's check of every message: %s", report).isZero();
    System.err.println(report);
    return Stream.of("p99_ms", "worst_second_p99_ms", "node_cpu_s", "peak_rss_mb")
        .map(name -> name + " " + report.findPath(name))
        .collect(Collectors.joining(", "));
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
