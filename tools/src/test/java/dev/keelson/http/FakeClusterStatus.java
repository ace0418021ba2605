package dev.keelson.http;

import dev.keelson.cluster.FeatureStatus;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.schema.Release;
import dev.keelson.status.ClusterStatus;
import dev.keelson.status.ClusterStatus.NodeView;
import dev.keelson.status.Event;
import dev.keelson.status.NodeStatus.Disk;
import dev.keelson.status.Traffic;
import dev.keelson.status.streams.ExposedStreams;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Made-up clusters too large to start, in which node 17 has a slow disk and node 101 is down. */
final class FakeClusterStatus {
  private FakeClusterStatus() {}

  static ClusterStatus of(int size, int racks) {
    var random = new Random(size);
    return new ClusterStatus(
        ClusterStatus.Health.DEGRADED,
        "node 101 is down; 32 partitions have too few replicas; node 17's disk is slow, 2.0 s a sync;"
            + " its 16 partitions moved 3 minutes ago",
        1,
        true,
        false,
        1,
        new FeatureStatus(2, 2, null, List.of(), List.of()),
        new ClusterStatus.PartitionCounts(16 * size, 0, 32, 0, 0, 0, 0, 0),
        new ExposedStreams(0, List.of()),
        new Room(1, 1),
        new Traffic(2_900L * size, 2_900_000L * size, 0, 3.1, 6.2),
        IntStream.rangeClosed(1, size).mapToObj(id -> node(id, racks, random)).toList(),
        List.of(
            new Event("elected", 44, -1, 9, 41_000, 0),
            new Event("elected", 78, -1, 7, 41_100, 0),
            new Event("handed_off", 17, -1, 16, 185_000, 200),
            new Event("disk_slow", 17, -1, 1, 185_100, 0)));
  }

  private static NodeView node(int id, int racks, Random random) {
    double latencyMillis = id == 17 ? 2_002 : id == 88 ? 38 : 2 + random.nextExponential();
    var disk =
        new Disk(id == 17 ? Fitness.SLOW : Fitness.FIT, latencyMillis, 0, 3_200_000_000_000L, 0, 0);
    boolean up = id != 101;
    return new NodeView(
        id,
        racks == 0 ? "" : "rack-" + (id % racks + 1),
        "n" + id + ":8080",
        Release.ofThisBuild("0.2.0"),
        Node.State.ACTIVE,
        up,
        48,
        id == 17 ? 0 : 16,
        id == 17 ? 48 : 32,
        id == 17 ? 1_618_750 : 0,
        id == 17 ? 48 : 0,
        0,
        0,
        false,
        up ? disk : null,
        up ? new Traffic(2_900, 2_900_000, 0, 3.1, 7.4) : null,
        null,
        null);
  }
}
