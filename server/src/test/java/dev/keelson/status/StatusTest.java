package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.peer.FoundingResult;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator is told. */
class StatusTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStreams("s", 6);
  private final SimHttp http = new SimHttp(cluster);

  @Test
  void aSickNodeIsNamedWithTheReason() {
    cluster.runFor(seconds(16));

    cluster.node(2).host().setLagNanos(millis(15));
    cluster.runFor(seconds(8));

    assertThat(verdict())
        .startsWith(
            "healthy: node 2 answers late on most links: its host is busy, its links are narrow, or it is far away; its 2 partitions moved");
  }

  @Test
  void aSlowDiskIsNamedAndItsReplicasCountAsMissingWhileTheyAreBehind() {
    cluster.runFor(seconds(5));
    assertThat(verdict()).isEqualTo("healthy: 3 nodes, 6 partitions, all is well");

    cluster.node(2).disk().setSyncNanos(seconds(2));
    for (int i = 0; i < 200; i++) {
      cluster.publish("s" + i % 6, "scan");
      cluster.runFor(millis(50));
    }

    assertThat(verdict())
        .matches(
            "degraded: 6 replicas on node 2 are behind; 6 partitions have too few replicas; node 2's disk is slow, 2.0 s a sync; its 2 partitions moved \\d seconds ago");
    assertThat(http.metric(cluster.node(2), "leader_changes_total{cause=\"hand_off\"}"))
        .isEqualTo(2);
    assertThat(http.metric(cluster.node(1), "replica_backlog_entries{follower=\"2\"}"))
        .isPositive();
  }

  @ParameterizedTest
  @CsvSource({"2000, 2", "2000, 3", "100, 2"})
  void aDiskIsShownAsSlowUntilItIsQuickWhateverTheOthersDo(int syncMillis, int slowDisks) {
    List<SimNode> slow = cluster.nodes().subList(0, slowDisks);
    cluster.producer("s0").sendSteadily(5, 100);
    for (SimNode node : slow) {
      node.disk().setSyncNanos(millis(syncMillis));
      cluster.runFor(seconds(5));
    }
    cluster.runFor(seconds(60));

    for (SimNode node : slow) {
      ReceivedResponse own = http.connect(node).get("/v1/node");
      assertThat(own.text("/disk/fitness")).isEqualTo("slow");
      assertThat(own.body()).contains("disk_slow").doesNotContain("disk_recovered");
      assertThat(http.metric(node, "disk_fitness{fitness=\"slow\"}")).isOne();
    }

    slow.forEach(node -> node.disk().setSyncNanos(millis(1)));
    cluster.runFor(seconds(30));
    assertThat(verdict()).endsWith("all is well");
  }

  @Test
  void aNodeThatHasJustDiedIsNotVouchedForByAnEarlierAnswer() {
    cluster.runFor(seconds(5));
    assertThat(verdict()).startsWith("healthy");

    cluster.node(2).cutPower();

    assertThat(verdict()).doesNotStartWith("healthy");
  }

  @Test
  void aSlowDiskIsNotSaidToHaveRecoveredBecauseItsNodeIsStopping() {
    cluster.node(2).disk().setSyncNanos(seconds(2));
    cluster.producer("s0").sendSteadily(20, 100);
    cluster.runFor(seconds(10));

    cluster.node(2).core().replicaManager().leave(() -> {});
    cluster.runFor(seconds(2));

    assertThat(http.connect(cluster.node(2)).get("/v1/node").json().findValuesAsText("kind"))
        .contains("disk_slow")
        .doesNotContain("disk_recovered");
  }

  @Test
  void addingANodeIsNotReportedAsAnotherStopping() {
    cluster.withStreams("t", 30).addNode();
    cluster.runFor(seconds(60));

    assertThat(http.connect(cluster.node(1)).get("/v1/status").json().findValuesAsText("kind"))
        .contains("reassigned")
        .doesNotContain("handed_over");
  }

  @Test
  void aDrainedNodeIsNotRemovedUntilItHasReturnedItsSetAsideMessages() {
    cluster.addNode();
    cluster.runFor(seconds(5));
    http.connect(cluster.node(1)).call("PUT /v1/nodes/4/drain", "");
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);
    var waiting = new TreeMap<>(Map.of("s0", "A transaction has yet to end."));
    http.notices.addAll(ReturnedNotices.of(4, cluster.metadata(), waiting));
    cluster.runFor(seconds(5));

    ReceivedResponse refusal = http.connect(cluster.node(1)).call("DELETE /v1/nodes/4", "");
    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.body()).contains("set-aside messages");

    http.notices.clear();
    cluster.runFor(seconds(5));
    assertThat(http.connect(cluster.node(1)).call("DELETE /v1/nodes/4", "").status())
        .isEqualTo(204);
  }

  @Test
  void aNodeWithMessagesToReturnIsNotRemovedThoughItIsDown() {
    SimNode added = cluster.addNode();
    cluster.runFor(seconds(5));
    cluster.withTopics(
        List.of(new NewTopic("lone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(4)))));
    added.wipe();
    added.start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    http.connect(cluster.node(1)).call("PUT /v1/nodes/4/drain", "");
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);
    var waiting = new TreeMap<>(Map.of("s0", "A transaction has yet to end."));
    http.notices.addAll(ReturnedNotices.of(4, cluster.metadata(), waiting));
    cluster.runFor(seconds(5));
    cluster.node(4).crash();
    http.notices.clear(); // The other nodes would report them too.
    cluster.runFor(seconds(5));

    assertThat(http.connect(cluster.node(1)).call("DELETE /v1/nodes/4", "").status())
        .as("the removal")
        .isEqualTo(409);

    assertThat(http.connect(cluster.node(1)).call("PUT /v1/nodes/4/dead", "").status())
        .isEqualTo(204);
    assertThat(http.connect(cluster.node(1)).call("DELETE /v1/nodes/4", "").status())
        .as("the removal of a node that is gone for good")
        .isEqualTo(204);
  }

  @Test
  void aNodeThatHasMissedARecoveryRemovesNoSilentNode() {
    SimNode silent = cluster.addNode();
    cluster.runFor(seconds(5));
    cluster.withTopics(
        List.of(new NewTopic("lone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(4)))));
    silent.wipe();
    silent.start();
    cluster.runFor(seconds(5));
    http.connect(cluster.node(1)).call("PUT /v1/nodes/4/drain", "");
    cluster.runFor(seconds(20));
    SimNode stale = cluster.node(3);
    cluster.nodes().stream().filter(node -> !node.equals(stale)).forEach(stale::cutFrom);
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.await("the drain", () -> cluster.node(1).metadata().partitionsOn(4) == 0);
    silent.crash();

    var operator = http.connect(stale);
    operator.send(SimHttpClient.request("DELETE /v1/nodes/4", ""));
    cluster.runFor(millis(1_200));
    cluster.network().heal();

    assertThat(operator.answer().status()).isIn(409, 503);
    cluster.runFor(seconds(5));
    assertThat(cluster.metadata().node(4)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"2", "300"})
  void aGivenUpNodeIsNotRemovedBeforeItHasSetItsMessagesAside(int syncMillis) {
    http.reportsReturns = true;
    var operator = new Operator(cluster);
    SimNode returning = cluster.addNode();
    SimNode gone = cluster.addNode();
    cluster.runFor(seconds(5));
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(4, 5, 1)))));
    cluster.runFor(seconds(3));
    cluster.node(1).crash();
    cluster.runFor(seconds(2));
    operator.save("scans", "lost");
    returning.crash();
    gone.crash();
    cluster.node(1).start();
    cluster.runFor(seconds(5));
    operator.recover(cluster.node(1));
    http.connect(cluster.node(1)).call("PUT /v1/nodes/4/drain", "");
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);

    returning.disk().setSyncNanos(millis(syncMillis));
    returning.start();
    int status = 409;
    for (int i = 0; i < 2_000 && status == 409; i++) {
      cluster.runFor(millis(20));
      boolean hadReturned = cluster.metadata().topic("scans.returned") != null;
      status = http.connect(cluster.node(1)).call("DELETE /v1/nodes/4", "").status();
      assertThat(hadReturned || status == 409).as("it is removed only after its return").isTrue();
    }
    returning.crash();

    assertThat(status).isEqualTo(204);
    assertThat(operator.returnedOf("scans")).containsExactly("lost");
  }

  @Test
  void aDrainIsNotReportedAsALossOfLeaders() {
    cluster.addNode();
    cluster.runFor(seconds(5));
    cluster.withStreams("t", 200).runFor(seconds(20));

    assertThat(http.connect(cluster.node(1)).call("PUT /v1/nodes/4/drain", "").status())
        .isEqualTo(204);

    for (int i = 0; i < 100; i++) {
      cluster.runFor(millis(300));
      for (SimNode node : cluster.nodes()) {
        assertThat(http.metric(node, "partitions_leaderless")).as("on node %d", node.id()).isZero();
      }
    }
    assertThat(cluster.metadata().partitionsOn(4)).isZero();
  }

  @Test
  void aNewReplicaThatAloneIsLeftReportsTheLossOfItsLeader() {
    SimNode added = cluster.addNode();
    cluster.runFor(seconds(20));
    added.disk().freeze();
    http.connect(cluster.node(1)).call("PUT /v1/nodes/3/drain", "");
    cluster.runFor(seconds(1));

    List.of(1, 2, 3).forEach(node -> cluster.node(node).cutPower());
    cluster.runFor(seconds(15));

    assertThat(http.metric(added, "partitions_leaderless"))
        .isPositive()
        .isEqualTo(http.metric(added, "partitions_followed"));
  }

  @Test
  void aDeadNodeDegradesTheCluster() {
    cluster.runFor(seconds(2));
    cluster.node(3).cutPower();
    cluster.runFor(seconds(5));

    assertThat(http.connect(cluster.node(1)).get("/v1/status").body())
        .contains("{\"kind\":\"lost_contact\",\"node\":2,\"other\":3");
    assertThat(verdict()).isEqualTo("degraded: node 3 is down; 6 partitions have too few replicas");
    assertThat(http.connect(cluster.node(1)).get("/v1/streams/s0").body())
        .contains("{\"node\":3,\"role\":\"down\"");
  }

  @Test
  void aNodeThatStartsWithoutASegmentIsNotCalledHealthyUntilItHasItBack() {
    SimNode node = cluster.followersOf("s0").getFirst();
    var producer = cluster.producer("s0").sendSteadily(200, 1000);
    cluster.runFor(seconds(70));
    producer.stop();
    node.crash();
    String lost =
        node.disk().files(Kind.SEGMENT).stream()
            .filter(name -> name.startsWith("stream" + cluster.partitionOf("s0") + "-"))
            .min(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .orElseThrow();
    node.rot(disk -> disk.remove(lost));

    node.start();
    int polls = 0;
    do {
      assertThat(polls++).isLessThan(100);
      cluster.runFor(millis(100));
    } while (!verdict(node).startsWith("healthy"));

    assertThat(node.disk().files(Kind.SEGMENT)).contains(lost);
  }

  @ParameterizedTest
  @CsvSource({"3,0", "3,6", "5,0", "5,6"})
  void aReplacedDiskIsNotCalledHealthyUntilItVotesInTheController(int nodes, int streams) {
    var replaced = Simulation.ofNodes(nodes).withStreams("s", streams);
    var api = new SimHttp(replaced);
    for (int id = 1; id <= 3; id++) {
      SimNode node = replaced.node(id);
      SimNode asked = replaced.node(id % nodes + 1);
      replaced.runFor(seconds(5));
      assertThat(node.core().raftOf(Cluster.CONTROLLER_PARTITION)).isNotNull();
      node.wipe();
      node.disk().setSyncNanos(millis(40));
      node.start();

      for (int polls = 0;
          !api.connect(asked).get("/v1/status").text("/health").equals("healthy");
          polls++) {
        assertThat(polls).isLessThan(3000);
        replaced.runFor(millis(10));
      }

      assertThat(node.core().raftOf(Cluster.CONTROLLER_PARTITION))
          .isNotNull()
          .matches(Raft::isVoter);
      node.disk().setSyncNanos(millis(1));
    }
  }

  @Test
  void aNodeThatIsSlowToStartOnItsOwnDiskIsNotCalledEmpty() {
    cluster.nodes().forEach(SimNode::crash);
    for (SimNode node : cluster.nodes()) {
      node.start();
      node.disk().freeze();
    }
    cluster.runFor(seconds(3));

    assertThat(verdict()).startsWith("unknown").doesNotContain("empty", "keelson init");
  }

  @Test
  void anOrderToFoundDoesNothingToNodesThatAreSlowToStart() {
    long clusterId = cluster.metadata().clusterId();
    cluster.nodes().forEach(SimNode::crash);
    for (SimNode node : cluster.nodes()) {
      node.disk().setSyncNanos(seconds(2));
      node.start();
    }
    assertThat(cluster.node(1).metadata().clusterId()).isZero();

    assertThat(cluster.init(cluster.node(1))).isEqualTo(new FoundingResult.Member(false));
    assertThat(cluster.node(1).metadata().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void aNodeOnAnEmptyDiskSaysSo() {
    cluster.nodes().forEach(SimNode::wipe);
    cluster.node(1).start();
    cluster.runFor(seconds(3));

    assertThat(verdict()).contains("it is empty", "keelson init");
  }

  /** So is one that an overruled history made, if the merge has renewed all its slots. */
  @Test
  void aPartitionWhoseLogsAreAllEmptyIsSaidToNeedARecovery() {
    SimNode holder = cluster.withStream("single", 1).leaderOf("single");
    holder.wipe();
    holder.start();
    cluster.runFor(seconds(20));

    assertThat(verdict()).startsWith("unavailable: ").contains("run 'keelson recover'");
  }

  @Test
  void aPartitionWhoseOnlyReplicaIsDownMakesItUnavailable() {
    SimNode holder = cluster.withStream("single", 1).leaderOf("single");
    holder.cutPower();
    cluster.runFor(seconds(5));

    assertThat(verdict(cluster.node(holder.id() % 3 + 1)))
        .startsWith("unavailable: 1 partition has no leader; node " + holder.id() + " is down");
    assertThat(
            cluster.nodes().stream()
                .filter(SimNode::isRunning)
                .map(node -> http.metric(node, "partitions_offline")))
        .containsExactlyInAnyOrder(0.0, 1.0);
    assertThat(http.connect(cluster.node(holder.id() % 3 + 1)).get("/v1/streams/single").body())
        .contains("\"log\":null", "{\"node\":" + holder.id() + ",\"role\":\"down\"");
  }

  @Test
  void aSickNodeIsNotReadyButStillGivesTheStatus() {
    cluster.runFor(seconds(10));
    cluster.node(1).host().setLagNanos(millis(15));
    cluster.runFor(seconds(5));

    assertThat(verdict(cluster.node(1)))
        .startsWith(
            "healthy: node 1 answers late on most links: its host is busy, its links are narrow, or it is far away; its 2 partitions moved");
    assertThat(http.connect(cluster.node(1)).get("/readyz").status()).isEqualTo(503);
    assertThat(http.connect(cluster.node(1)).get("/healthz").status()).isEqualTo(200);
    assertThat(http.metric(cluster.node(1), "disk_fitness{fitness=\"sick\"}")).isEqualTo(1);
  }

  @Test
  void aNodeThatReachesOnePeerOfFourSaysThatThoseAreTooFew() {
    Simulation five = Simulation.ofNodes(5);
    var fiveHttp = new SimHttp(five);
    five.runFor(seconds(5));

    five.nodes().subList(0, 3).forEach(SimNode::crash);
    five.runFor(seconds(5));

    assertThat(five.node(5).core().peers().up()).containsExactly(4);
    assertThat(fiveHttp.connect(five.node(5)).get("/readyz").text("/detail"))
        .isEqualTo("This node can reach too few of its peers.");
  }

  @Test
  void aNodeThatIsCutOffDoesNotJudgeTheOthers() {
    cluster.node(1).host().isolate();
    cluster.runFor(seconds(5));

    assertThat(verdict()).isEqualTo("unknown: node 1 can reach too few of its peers");
    assertThat(http.connect(cluster.node(1)).get("/readyz").status()).isEqualTo(503);
    assertThat(http.connect(cluster.node(1)).get("/healthz").status()).isEqualTo(200);
  }

  @Test
  void everythingAnswersWhileEveryDiskIsFrozen() {
    cluster.nodes().forEach(node -> node.disk().freeze());
    cluster.publish("s0", "scan");
    cluster.runFor(seconds(5));

    SimHttpClient operator = http.connect(cluster.node(1));
    for (String path : List.of("/healthz", "/readyz", "/metrics", "/v1/node", "/v1/streams", "/")) {
      assertThat(operator.get(path).status()).as(path).isEqualTo(200);
    }
    assertThat(http.metric(cluster.node(1), "disk_pending_seconds")).isGreaterThan(4);
    cluster.runFor(seconds(1));
    assertThat(verdict())
        .startsWith(
            "unavailable: 1 partition is saving nothing; 6 partitions depend on the slow disks of nodes 1, 2 and 3; nodes 1, 2 and 3 have slow disks");
  }

  @Test
  void streamsAreListedInPages() {
    SimHttpClient operator = http.connect(cluster.node(1));

    ReceivedResponse first = operator.get("/v1/streams?limit=4");
    ReceivedResponse last = operator.get("/v1/streams?limit=4&after=" + first.text("/next"));

    assertThat(first.json().findValuesAsText("name")).containsExactly("s0", "s1", "s2", "s3");
    assertThat(last.json().findValuesAsText("name")).containsExactly("s4", "s5");
    assertThat(last.json().path("next").isNull()).isTrue();
  }

  @Test
  void streamsAreFoundByAnyPartOfTheirName() {
    cluster.withStream("depot.Hull");

    ReceivedResponse found = http.connect(cluster.node(1)).get("/v1/streams?search=hull");

    assertThat(found.json().findValuesAsText("name")).containsExactly("depot.Hull");
  }

  @Test
  void partitionsCanBeAddedButNotTakenAway() {
    SimHttpClient operator = http.connect(cluster.node(1));
    String grow = "PUT /v1/streams/s0/partitions";

    assertThat(operator.call(grow, "{\"partitions\":3}").status()).isEqualTo(204);
    assertThat(operator.call(grow, "{\"partitions\":3}").status()).isEqualTo(204);
    assertThat(operator.call(grow, "{\"partitions\":2}").text("/detail"))
        .isEqualTo("s0 has 3 partitions, and their number can only grow.");
    assertThat(operator.get("/v1/streams/s0").json().path("partitions")).hasSize(3);
  }

  @Test
  void theLastFiveMinutesAreRememberedThoughNobodyAsked() {
    cluster.runFor(seconds(290));
    cluster.producer("s0").sendSteadily(20, 100);
    cluster.runFor(seconds(20));
    cluster.node(2).disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(20));

    JsonNode seconds =
        http.connect(cluster.node(1)).get("/v1/status/history").json().path("seconds");

    assertThat(seconds).hasSize(300);
    assertThat(seconds.get(10).path("slowestDiskMillis").asDouble()).isGreaterThan(1990);
    assertThat(seconds.get(10).path("medianDiskMillis").asDouble()).isLessThan(20);
    assertThat(seconds.get(10).path("slowDisk").asBoolean()).isTrue();
    assertThat(seconds.get(25).path("slowestDiskMillis").asDouble()).isLessThan(20);
  }

  @Test
  void theHistoryAddsUpWhatEachNodeSaved() {
    cluster.runFor(seconds(2));
    cluster
        .nodes()
        .forEach(node -> http.connect(node).call("POST /v1/streams/s0/messages", "scan"));
    cluster.runFor(seconds(5));

    JsonNode history = http.connect(cluster.node(1)).get("/v1/status/history").json();

    assertThat(history.findValues("messagesPerSecond").stream().mapToInt(JsonNode::asInt).sum())
        .isEqualTo(3);
  }

  @Test
  void troubledPartitionsAreListedTheGravestFirst() {
    SimNode holder = cluster.withStream("single", 1).leaderOf("single");
    SimNode asked = cluster.node(holder.id() % 3 + 1);
    cluster.runFor(seconds(2));
    assertThat(troubled(asked)).isEmpty();

    holder.cutPower();
    cluster.runFor(seconds(5));

    assertThat(troubled(asked)).hasSize(7).startsWith("single no_leader", "s0 under_replicated");
  }

  @Test
  void aPartitionThatSavesNothingIsTroubled() {
    cluster.nodes().forEach(node -> node.disk().freeze());
    cluster.publish("s3", "scan");
    cluster.runFor(seconds(6));

    assertThat(troubled(cluster.node(1))).containsExactly("s3 stuck");
  }

  private List<String> troubled(SimNode asked) {
    return http.connect(asked)
        .get("/v1/status/partitions")
        .json()
        .path("partitions")
        .valueStream()
        .map(each -> each.path("stream").asText() + " " + each.path("condition").asText())
        .toList();
  }

  private String verdict() {
    return verdict(cluster.node(1));
  }

  private String verdict(SimNode asked) {
    ReceivedResponse status = http.connect(asked).get("/v1/status");
    return status.text("/health") + ": " + status.text("/reason");
  }
}
