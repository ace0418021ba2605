package dev.keelson.bench.flood;

import dev.keelson.bench.result.Numbers;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.partition.Partitions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Floods the first node of a local cluster, which leads two streams that are the flooder's own. */
public final class Flooder {
  private static final String PUBLISHED_TOPIC = "flood";
  private static final String REPLAYED_TOPIC = "flood-replay";

  /** More than a node with the default settings keeps in memory. */
  private static final long REPLAYED_BYTES = 300_000_000;

  private static final Duration FILL_PATIENCE = Duration.ofMinutes(2);

  private final LocalNode node;
  private final List<Flood> floods;
  private final Map<Flood.Kind, byte[]> requests = new EnumMap<>(Flood.Kind.class);

  /** Creates the streams and builds the requests, so that none of that is measured. */
  public Flooder(LocalCluster cluster, List<Flood> floods)
      throws IOException, InterruptedException {
    this.node = cluster.node(1);
    this.floods = floods;
    for (Flood flood : floods) {
      requests.computeIfAbsent(
          flood.kind(),
          kind ->
              FloodRequests.of(kind, kind == Flood.Kind.REPLAY ? REPLAYED_TOPIC : PUBLISHED_TOPIC));
    }
    if (!floods.isEmpty()) {
      createStreams(cluster);
    }
    if (requests.containsKey(Flood.Kind.REPLAY)) {
      fillReplayedStream();
    }
  }

  private static void createStreams(LocalCluster cluster) throws IOException, InterruptedException {
    var replicas = Map.of(0, cluster.nodes().stream().limit(3).map(LocalNode::id).toList());
    var limits =
        Map.of(
            "max.message.bytes",
            String.valueOf(Partitions.MAX_BATCH_BYTES),
            "retention.bytes",
            String.valueOf(2 * REPLAYED_BYTES));
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()))) {
      for (String name : List.of(PUBLISHED_TOPIC, REPLAYED_TOPIC)) {
        admin.createTopics(List.of(new NewTopic(name, replicas).configs(limits))).all().get();
        // An offset comes only once there is a leader.
        admin.listOffsets(Map.of(new TopicPartition(name, 0), OffsetSpec.latest())).all().get();
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot create the flood's streams: " + e.getCause(), e);
    }
  }

  private void fillReplayedStream() throws IOException, InterruptedException {
    var counts = new FloodConnection.Counts();
    byte[] batch = FloodRequests.of(Flood.Kind.BATCHES, REPLAYED_TOPIC);
    Instant deadline = Instant.now().plus(FILL_PATIENCE);
    try (var _ = new FloodConnection(node.kafka(), Flood.Kind.BATCHES, batch, counts)) {
      while (counts.servedBytes().sum() < REPLAYED_BYTES) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException("cannot fill the stream " + REPLAYED_TOPIC);
        }
        Thread.sleep(10);
      }
    }
  }

  /** Runs each flood in its seconds, counted from {@code zero}, and says what each achieved. */
  public void run(Instant zero, Consumer<String> announce)
      throws IOException, InterruptedException {
    for (Flood flood : floods) {
      Thread.sleep(Duration.between(Instant.now(), zero.plusSeconds(flood.fromSecond())));
      var counts = new FloodConnection.Counts();
      runUntil(zero.plusSeconds(flood.toSecond()), flood, counts);
      long seconds = (long) flood.toSecond() - flood.fromSecond();
      announce.accept(
          "flood %s was served %s requests and %s MB a second; %d were refused, and %d connections closed"
              .formatted(
                  flood,
                  Numbers.count(counts.served().sum() / seconds),
                  Numbers.count(counts.servedBytes().sum() / seconds / 1_000_000),
                  counts.refused().sum(),
                  counts.dropped().sum()));
    }
  }

  private void runUntil(Instant end, Flood flood, FloodConnection.Counts counts)
      throws IOException, InterruptedException {
    Flood.Kind kind = flood.kind();
    byte[] request = Objects.requireNonNull(requests.get(kind));
    var connections = new ArrayList<FloodConnection>();
    try {
      while (connections.size() < flood.connections()) {
        connections.add(
            new FloodConnection(kind.isHttp() ? node.http() : node.kafka(), kind, request, counts));
      }
      Thread.sleep(Duration.between(Instant.now(), end));
    } finally {
      for (FloodConnection connection : connections) {
        connection.close();
      }
    }
  }
}
