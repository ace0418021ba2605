package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.AddPartitions;
import dev.keelson.cluster.Command.CreateTopics;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Loop;
import dev.keelson.partition.ReadResult;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that was paused, cut off or stuck gives a true answer, or a 503. */
class StaleAnswersTest {
  private static final String READ = "/v1/streams/scans/messages?wait=0&from=";

  private final Simulation cluster = Simulation.setup(3).shards(2).start().withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final Operator operator = new Operator(cluster);
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode other = cluster.followersOf("scans").getFirst();

  @ParameterizedTest
  @ValueSource(strings = {"1", "start", "2020-01-01T00:00:00Z", "2099-01-01T00:00:00Z"})
  void wokenLeaderGivesNoStaleEndInAPage(String from) {
    ReceivedResponse answer = askWokenLeader(READ + from);

    assertThat(answer.status() == 503 || answer.text("/endOffset").equals("2"))
        .as(answer.body())
        .isTrue();
  }

  @Test
  void wokenLeaderGivesNoStaleEndInADescription() {
    ReceivedResponse answer = askWokenLeader("/v1/streams/scans");

    assertThat(answer.text("/partitions/0/log/endOffset")).as(answer.body()).isNotEqualTo("1");
  }

  @Test
  void descriptionCountsWhatWasJustSaved() {
    SimHttpClient client = http.connect(other);
    for (int saved = 1; saved <= 20; saved++) {
      client.get("/v1/status");
      operator.save("scans", "scan");

      assertThat(client.get("/v1/streams/scans").text("/partitions/0/log/endOffset"))
          .isEqualTo(String.valueOf(saved));
    }
  }

  @Test
  void featureLevelIsGivenAtOnceAsLastHeardUnlessItIsToBeConfirmed() {
    SimHttpClient client = http.connect(other);
    assertThat(client.get("/v1/features?confirmed=true").status()).isEqualTo(200);
    cluster.cutOff(List.of(other));

    client.send(SimHttpClient.request("GET /v1/features", ""));
    cluster.runFor(millis(10));

    assertThat(client.received()).isNotEmpty();
    assertThat(client.answer().status()).isEqualTo(200);
    assertThat(client.get("/v1/features?confirmed=true").status()).isEqualTo(503);
  }

  @Test
  void statusNamesANodeThatKeepsDroppingOut() {
    for (int round = 0; round < 3; round++) {
      cluster.runFor(seconds(10));
      leader.loop().standStill(seconds(1));
    }
    cluster.runFor(seconds(3));
    assertThat(http.connect(other).get("/v1/status").text("/reason"))
        .contains("node " + leader.id() + " dropped out");

    cluster.runFor(seconds(20));
    assertThat(http.connect(other).get("/v1/status").text("/reason")).contains("all is well");
  }

  /** What its peers sent meanwhile does not reach it, as when that waits in other sockets. */
  private ReceivedResponse askWokenLeader(String path) {
    SimHttpClient reader = http.connect(leader);
    operator.save("scans", "before");
    leader.pause();
    cluster.cutOff(List.of(leader));
    saveThroughSuccessor();
    reader.send(SimHttpClient.request("GET " + path, ""));
    leader.resume();
    return reader.answer();
  }

  private void saveThroughSuccessor() {
    long partitionId = cluster.partitionOf("scans");
    List<SimNode> others = cluster.nodes().stream().filter(node -> node != leader).toList();
    cluster.await(
        "a successor", () -> others.stream().anyMatch(n -> n.leadership(partitionId) != null));
    assertThat(http.connect(other).call("POST /v1/streams/scans/messages", "after").status())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacedLeaderWithAStuckThreadDoesNotSayThatNothingIsNew(boolean isControl) {
    operator.save("scans", "before");
    var loops = leader.loop().loops();
    Loop stuck = isControl ? loops.control() : loops.shardOf(cluster.partitionOf("scans"));
    leader.loop().stall(stuck, seconds(60));
    cluster.runFor(seconds(3));
    saveThroughSuccessor();
    Loop running =
        loops.shards().stream().filter(shard -> shard != stuck).findFirst().orElseThrow();

    var results = new ArrayList<ReadResult>();
    running.execute(
        () ->
            leader
                .core()
                .partitions()
                .read(cluster.partitionOf("scans"), 1, 1024, seconds(1), results::add));
    cluster.runFor(seconds(5));

    assertThat(results).containsExactly(new ReadResult.Unavailable());
    assertThat(leader.core().partitions().isCutOff()).as("so it turns fetches away").isTrue();
  }

  @Test
  void cutOffNodeDoesNotDenyWhatItHasNotHeardOf() {
    SimHttpClient client = http.connect(leader);
    cluster.cutOff(List.of(leader));
    cluster.runFor(seconds(2));
    var scans = Objects.requireNonNull(cluster.metadata().topic("scans"));
    cluster.submit(other, new AddPartitions(scans.id(), 2));
    cluster.submit(
        other, new CreateTopics(List.of(new NewTopic("new", 1, 1, TopicSettings.DEFAULT))));

    assertThat(client.get("/v1/streams/new/messages").status()).isEqualTo(503);
    assertThat(client.call("POST /v1/streams/new/messages", "scan").status()).isEqualTo(503);
    assertThat(client.get("/v1/streams/scans/messages?partition=1").status()).isEqualTo(503);
    assertThat(client.get("/v1/streams").status()).isEqualTo(503);
    assertThat(client.get("/v1/groups/g").status()).isEqualTo(503);
    assertThat(client.get("/v1/groups").text("/complete")).isEqualTo("false");
    assertThat(client.get("/v1/streams/scans").text("/mayBeStale")).isEqualTo("true");

    cluster.network().heal();
    cluster.runFor(seconds(5));
    assertThat(client.get("/v1/streams").body()).contains("\"new\"");
    assertThat(client.get("/v1/streams/scans").text("/mayBeStale")).isEqualTo("false");
    assertThat(client.get("/v1/streams/typo/messages").status()).isEqualTo(404);
    assertThat(client.get("/v1/streams/scans/messages?partition=2").status()).isEqualTo(400);
    assertThat(client.get("/v1/groups/g").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/streams", "/v1/nodes", "/v1/quotas", "/v1/defaults"})
  void nodeWithAnEmptyDiskListsNothingBeforeItHasCaughtUp(String path) {
    other.crash();
    other.wipe();
    cluster.cutOff(List.of(other));
    other.start();
    cluster.runFor(millis(500));

    assertThat(http.connect(other).get(path).status()).isEqualTo(503);
  }
}
