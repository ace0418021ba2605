package dev.keelson.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader's disk turns slow while the other nodes have no room for another client. */
@Timeout(300)
class FullSuccessorIT {
  private static final int FEW_FILES = 480;
  private static final int ROUNDS = 8;
  private static final byte[] API_VERSIONS_REQUEST = {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0};

  private final LocalCluster cluster = LocalCluster.ofNodes(3).flags("--faults").build();
  private final List<Socket> others = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService asker = Executors.newSingleThreadScheduledExecutor();
  private ApiClient first;
  private int partition;

  @AfterEach
  void stop() throws IOException {
    asker.shutdownNow();
    closeOthers();
    cluster.close();
  }

  private void closeOthers() throws IOException {
    for (Socket socket : others) {
      socket.close();
    }
    others.clear();
  }

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    Path launcher = folder.resolve("keelson");
    Files.writeString(
        launcher,
        "#!/bin/sh\nulimit -n %d && exec '%s' \"$@\"\n"
            .formatted(FEW_FILES, LocalCluster.launcher()));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    cluster.nodes().forEach(node -> node.install(launcher));
    cluster.startAll();
    first = new ApiClient(cluster.node(1).httpUri("/"));
    Ran.keelson("stream", "create", "scans", "--partitions=3", "--server=" + cluster.node(1).http())
        .output();
    partition = partitionLedByFirst(first);
  }

  @Test
  void idleConnectionsMakeRoomForAProducerThatFollowsItsLeader() throws Exception {
    fill(cluster.node(2));
    fill(cluster.node(3));
    Thread.sleep(Duration.ofSeconds(7));

    first.slowDisk(1, Duration.ofSeconds(2), 100);

    publishForAWhile();
  }

  @Test
  void slowDiskDoesNotSendAProducerToANodeThatIsFullOfBusyClients() throws Exception {
    var _ = asker.scheduleWithFixedDelay(this::askOnEach, 0, 1, TimeUnit.SECONDS);
    first.slowDisk(1, Duration.ofSeconds(2), 100);

    // On a busy machine the hand-off can be late, and a node that stalls sends its clients away.
    for (int round = 0; round < ROUNDS; round++) {
      closeOthers();
      fill(cluster.node(2));
      fill(cluster.node(3));
      publishForAWhile();
    }
  }

  private void askOnEach() {
    for (Socket socket : others) {
      try {
        socket.getOutputStream().write(API_VERSIONS_REQUEST);
      } catch (IOException _) {
        // The node had no room for this one.
      }
    }
  }

  private void publishForAWhile() {
    Map<String, Object> settings = Map.of("bootstrap.servers", cluster.node(1).kafka().toString());
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    try {
      for (long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(20); System.nanoTime() < end; ) {
        assertThat(producer.send(new ProducerRecord<>("scans", partition, null, "scan")))
            .as("acknowledged while the disk is slow")
            .succeedsWithin(Duration.ofSeconds(10));
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private static int partitionLedByFirst(ApiClient first) throws IOException {
    while (true) {
      for (var partition : first.get(ApiClient.streamPath("scans")).path("partitions")) {
        if (partition.path("log").path("leader").asInt() == 1) {
          return partition.path("partition").asInt();
        }
      }
    }
  }

  private void fill(LocalNode node) throws IOException {
    for (int i = 0; i < FEW_FILES; i++) {
      others.add(new Socket(node.kafka().host(), node.kafka().port()));
    }
  }
}
