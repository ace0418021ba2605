package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cluster.Cover;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.StoredLog;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A spare that votes counts as a voter, and the operator is told of it. */
class SpareStatusTest {
  private final Simulation cluster = Simulation.ofNodes(6).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode bad = cluster.followersOf("scans").getFirst();

  @Test
  void aSlowDiskThatASpareReplacesLeavesTheClusterHealthy() {
    cluster.producer("scans").sendSteadily(50, 100);
    cluster.runFor(seconds(16));

    bad.disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(15));

    ReceivedResponse status = get("/v1/status");
    assertThat(status.text("/health")).isEqualTo("healthy");
    assertThat(status.text("/reason"))
        .contains(
            "node %d's disk is slow".formatted(bad.id()),
            "a spare votes in 1 partition in place of node %d, so older messages there have one copy fewer"
                .formatted(bad.id()));
    assertThat(status.text("/nodes/" + (bad.id() - 1) + "/replaced")).isEqualTo("1");
    assertThat(http.metric(leader, "partitions_with_spare")).isOne();
    assertThat(http.metric(leader, "partitions_under_replicated")).isZero();

    List<JsonNode> replicas =
        get("/v1/streams/scans").json().at("/partitions/0/replicas").valueStream().toList();
    assertThat(replicas)
        .map(each -> each.path("role").asText() + (each.path("spare").asBoolean() ? " spare" : ""))
        .containsExactlyInAnyOrder("leader", "follower", "follower spare", "replaced");
    int holder =
        replicas.stream()
            .filter(each -> each.path("spare").asBoolean())
            .mapToInt(each -> each.path("node").asInt())
            .sum();
    assertThat(status.text("/nodes/" + (holder - 1) + "/spares")).isEqualTo("1");
    assertThat(http.metric(leader, "spares{holder=\"" + holder + "\"}")).isOne();

    bad.disk().setSyncNanos(1_000_000);
    cluster.runFor(seconds(120));
    assertThat(get("/v1/status").text("/reason")).endsWith("all is well");
  }

  @Test
  void aNeighbourOfASlowDiskThatHasTheHistoryIsSafeToStopOnceASpareVotes() {
    cluster.producer("scans").sendSteadily(50, 100);
    cluster.runFor(seconds(16));

    bad.disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(15));

    ReceivedResponse check = checkOf(leader);
    assertThat(check.text("/reason")).endsWith("older messages there have one copy fewer");
    assertThat(check.text("/safe")).isEqualTo("true");
  }

  @Test
  void twoOfTheThreeWithTheHistoryAreNotBothToldThatTheyMayStop() {
    cluster.producer("scans").sendSteadily(50, 100);
    cluster.runFor(seconds(16));
    bad.disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(15));

    String claim = "POST /v1/nodes/" + bad.id() + "/check";
    assertThat(http.connect(leader).call(claim, "").text("/safe")).isEqualTo("true");

    assertThat(checkOf(leader).text("/reason")).contains("holds older messages that a spare lacks");
    assertThat(checkOf(leader).text("/safe")).isEqualTo("false");
  }

  @Test
  void aNeighbourOfADeadNodeIsNotSafeToStopThoughASpareVotes() {
    cluster.producer("scans").sendSteadily(50, 100);
    cluster.runFor(seconds(16));

    bad.cutPower();
    assertThat(checkOf(leader).text("/safe")).isEqualTo("false");
    new Cover(cluster).awaitVotersOff(bad);

    assertThat(checkOf(leader).text("/safe")).isEqualTo("false");
    assertThat(checkOf(leader).text("/reason")).contains("node %d is down or".formatted(bad.id()));
    assertThat(checkOf(bad).text("/safe")).isEqualTo("true");
  }

  @Test
  void aNodeWithAnEmptyDiskLeavesTheClusterDegradedUntilItHasTheHistory() {
    SimNode other = cluster.followersOf("scans").getLast();
    cluster.producer("scans").sendSteadily(50, 10_000);
    cluster.runFor(seconds(16));
    bad.cutPower();
    new Cover(cluster).awaitVotersOff(bad);
    long lackedOffset = logOn(new Cover(cluster).spareOf("scans")).startOffset();
    leader.disk().setReadNanos(millis(100));

    bad.wipe();
    bad.start();
    cluster.runFor(seconds(4));

    assertThat(logOn(bad).lastIndex()).isLessThan(lackedOffset);
    assertThat(http.connect(bad).get("/v1/status").text("/health")).isEqualTo("degraded");
    assertThat(http.connect(bad).get("/readyz").status()).isEqualTo(200);
    assertThat(other.core().cluster().rosterOf(cluster.partitionOf("scans")).lacksACopy()).isTrue();
    assertThat(checkOf(other).text("/safe")).isEqualTo("false");
    assertThat(checkOf(leader).text("/safe")).isEqualTo("false");

    leader.disk().setReadNanos(0);
    cluster.runFor(seconds(10));
    assertThat(get("/v1/status").text("/health")).isEqualTo("healthy");
    assertThat(checkOf(other).text("/safe")).isEqualTo("true");
  }

  private StoredLog logOn(SimNode node) {
    return requireNonNull(node.log(cluster.partitionOf("scans")));
  }

  private ReceivedResponse checkOf(SimNode node) {
    return get("/v1/nodes/" + node.id() + "/check");
  }

  /** A drain's estimate takes what has been copied from what the drained node holds. */
  @Test
  void aReplicaThatASpareReplacesDoesNotCountAsCopied() {
    cluster.producer("scans").sendSteadily(50, 100);
    cluster.runFor(seconds(16));
    bad.disk().setSyncNanos(millis(200));
    cluster.runFor(seconds(15));

    JsonNode row = get("/v1/status").json().at("/nodes/" + (bad.id() - 1));

    assertThat(row.path("replaced").asInt()).isOne();
    assertThat(row.at("/disk/storedBytes").asLong()).isPositive();
    assertThat(row.at("/disk/copiedBytes").asText()).isEqualTo("0");
  }

  private ReceivedResponse get(String path) {
    return http.connect(leader).get(path);
  }
}
