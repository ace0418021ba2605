package dev.keelson.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.FeatureStatus;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.placement.Racks;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.schema.Release;
import dev.keelson.status.streams.ExposedStreams;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateStatusTest {
  @ParameterizedTest
  @CsvSource({
    "31, false, HEALTHY, all is well",
    "30, false, HEALTHY, node 1 has a certificate that expires within 30 days",
    "7, false, DEGRADED, node 1 has a certificate that expires within a week",
    "-1, false, DEGRADED, node 1 has an expired certificate",
    "400, true, HEALTHY, node 1 has refused new certificates"
  })
  void theStatusSaysWhatToExpect(
      int daysLeft, boolean refused, ClusterStatus.Health health, String reason) {
    var certificate = new NodeStatus.Certificate(1, Duration.ofDays(daysLeft).toMillis(), refused);
    var latencies = new DurationHistogram();
    var node =
        new NodeStatus(
            1,
            new NodeStatus.Disk(Fitness.FIT, 2, 0, 1L << 40, 0, 0),
            0,
            0,
            0,
            0,
            WaitingPartitions.NONE,
            true,
            new TreeMap<>(),
            0,
            new TreeMap<>(),
            Traffic.of(0, 0, 0, latencies),
            List.of(),
            certificate,
            null);

    ClusterStatus status =
        ClusterStatus.of(
            new ClusterStatus.AskedNode(1, null, false, false),
            new FeatureStatus(1, 1, null, List.of(), List.of()),
            List.of(
                new NodeSummary(
                    1, "", Node.State.ACTIVE, true, 1, "", "", Release.ofThisBuild("test"))),
            List.of(),
            RackAudit.of(new Racks(List.of()), Map.of()),
            new ExposedStreams(0, List.of()),
            new Room(0, 0),
            false,
            List.of(NodeReport.decode(new NodeReport(node, latencies, "").encode())));

    assertThat(status.health()).isEqualTo(health);
    assertThat(status.reason()).contains(reason);
    assertThat(status.nodes().getFirst().certificate()).isEqualTo(certificate);
  }
}
