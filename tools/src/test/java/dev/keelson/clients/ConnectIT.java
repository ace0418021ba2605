package dev.keelson.clients;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Distributed Kafka Connect, with no setting but those that it requires. */
class ConnectIT {
  private static final String WORKER = "org.apache.kafka.connect.cli.ConnectDistributed";

  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(3).start();
  @AutoClose private final TopicsOf topics = new TopicsOf(cluster.bootstrapServers());
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  /** Never started. It only holds free ports. */
  @AutoClose private final LocalCluster spare = LocalCluster.ofNodes(1).build();

  private final int restPort = spare.node(1).http().port();

  @Test
  void copiesAFileAndResumesAfterARestart(@TempDir Path folder) throws Exception {
    Path settings =
        Files.writeString(
            folder.resolve("worker.properties"),
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            group.id=connect
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            config.storage.topic=connect-configs
            offset.storage.topic=connect-offsets
            status.storage.topic=connect-status
            """
                .formatted(cluster.bootstrapServers(), restPort));
    Path source = folder.resolve("source.txt");
    Path sink = folder.resolve("sink.txt");

    Files.write(source, lines(0, 1_000), CREATE);
    try (Program worker = KafkaProcesses.start(WORKER, settings)) {
      addConnector(worker, "FileStreamSource", "topic", source);
      addConnector(worker, "FileStreamSink", "topics", sink);
      TopicsOf.await(() -> Files.readAllLines(sink).size() >= 1_000, worker::toString);
      // Not SIGTERM, on which Connect and its web server race to stop the latter, and may hang.
      stopAt(worker, "FileStreamSource", "\"position\":" + Files.size(source));
      stopAt(worker, "FileStreamSink", "\"kafka_offset\":1000");
    }
    assertThat(topics.setting("connect-offsets", "cleanup.policy")).isEqualTo("compact");

    // The connectors, and how far each has come, are now in Keelson alone.
    cluster.node(1).kill();
    Files.write(source, lines(1_000, 1_500), APPEND);
    try (Program worker = KafkaProcesses.start(WORKER, settings)) {
      put(worker, "FileStreamSource/resume", "");
      put(worker, "FileStreamSink/resume", "");
      TopicsOf.await(() -> Files.readAllLines(sink).contains("line 1499"), worker::toString);
    }
    assertThat(Files.readAllLines(sink)).isEqualTo(lines(0, 1_500));
  }

  private void addConnector(Program worker, String type, String topicSetting, Path file)
      throws InterruptedException {
    String config =
        """
        {"connector.class": "%s", "%s": "lines", "file": "%s"}
        """
            .formatted(type, topicSetting, file);
    put(worker, type + "/config", config);
  }

  private void stopAt(Program worker, String connector, String offset) throws InterruptedException {
    put(worker, connector + "/stop", "");
    var offsets = requestFor(connector + "/offsets").build();
    TopicsOf.await(
        () -> http.send(offsets, HttpResponse.BodyHandlers.ofString()).body().contains(offset),
        worker::toString);
  }

  private HttpRequest.Builder requestFor(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:%d/connectors/%s".formatted(restPort, path)));
  }

  private void put(Program worker, String path, String body) throws InterruptedException {
    var request =
        requestFor(path)
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString(body))
            .build();
    TopicsOf.await(
        () -> http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() / 100 == 2,
        worker::toString);
  }

  private static List<String> lines(int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> "line " + number).toList();
  }
}
