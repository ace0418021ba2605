package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A replica that could not carry a commit counts as missing, in the verdict and the check. */
class StopCheckTest {
  private Simulation cluster = Simulation.ofNodes(3).withStreams("s", 6);
  private SimHttp http = new SimHttp(cluster);

  @Test
  void everyNodeOfAWellClusterIsSafeToStop() {
    cluster.runFor(seconds(2));

    for (int node = 1; node <= 3; node++) {
      assertThat(check(node)).isEqualTo("true: a sound majority is left in its 7 partitions");
    }
    assertThat(get("/v1/nodes/9/check").status()).isEqualTo(404);
  }

  @Test
  void theOnlyNodeThatReachesBothOthersIsNotSafeToStop() {
    cluster.runFor(seconds(2));
    cluster.node(2).cutFrom(cluster.node(3));
    cluster.runFor(seconds(60));

    assertThat(check(1)).startsWith("false");
  }

  /** Node 1 leads the stream and the controller, so no leader sees the broken link. */
  @Test
  void aLeaderWhoseFollowersHaveNoLinkIsNotSafeToStop() {
    var topic = new NewTopic("s", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)));
    cluster = Simulation.ofNodes(3).withTopics(List.of(topic));
    http = new SimHttp(cluster);
    cluster.runFor(seconds(10));
    cluster.node(2).cutFrom(cluster.node(3));
    cluster.runFor(seconds(5));

    assertThat(check(1))
        .isEqualTo(
            "false: its 2 partitions would have no sound majority without it; node 3 has no link"
                + " to another replica");
    assertThat(check(2)).startsWith("true");
  }

  @Test
  void aNodeThatHasReturnedIsMissingUntilItHasCaughtUp() {
    SimNode late = cluster.node(2);
    late.crash();
    var random = new SplittableRandom(1);
    var noise = new byte[7_500]; // What packs well is caught up with too soon to be seen.
    for (int i = 0; i < 900; i++) {
      random.nextBytes(noise);
      new Operator(cluster).save("s" + i % 6, Base64.getEncoder().encodeToString(noise));
    }
    late.disk().setCaps(500_000, 3_000);
    late.start();

    int looksWhileBehind = 0;
    for (cluster.runFor(seconds(3)); backlogOf(late) > 0; cluster.runFor(millis(500))) {
      String verdict = verdict();
      String check = check(3);
      double metric =
          http.metric(cluster.node(1), "replicas_behind{follower=\"2\"}")
              + http.metric(cluster.node(3), "replicas_behind{follower=\"2\"}");
      if (backlogOf(late) > 0) {
        looksWhileBehind++;
        assertThat(verdict).matches("degraded: . replicas? on node 2 (is|are) behind; .*");
        assertThat(check)
            .startsWith("false")
            .contains("would have no sound majority without it; node 2 ");
        assertThat(metric).isPositive();
      }
    }

    assertThat(looksWhileBehind).isPositive();
    cluster.runFor(seconds(30));
    assertThat(verdict()).endsWith("all is well");
    assertThat(check(3)).startsWith("true");
  }

  @Test
  void aSlowDiskMayBeStoppedButNotItsNeighbours() {
    cluster.node(2).disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(6));

    assertThat(check(2)).startsWith("true");
    assertThat(check(3))
        .isEqualTo(
            "false: its 7 partitions would have no sound majority without it; node 2 has a slow disk");
  }

  @Test
  void aNodeThatHasJustDiedIsNotVouchedForByAnEarlierAnswer() {
    cluster.runFor(seconds(2));
    assertThat(check(3)).startsWith("true");

    cluster.node(2).cutPower();

    assertThat(check(3)).startsWith("false");
    cluster.runFor(seconds(3));
    assertThat(check(3)).endsWith("node 2 is down or out of reach");
    assertThat(check(2)).startsWith("true");
  }

  @Test
  void aNodeThatIsStoppingCountsAsGone() {
    cluster.runFor(seconds(2));
    cluster.node(2).core().replicaManager().leave(() -> {});
    cluster.runFor(millis(300));

    assertThat(check(3)).startsWith("false").contains("node 2 ");
  }

  @Test
  void anEmptyDiskIsMissingUntilItVotes() {
    cluster.runFor(seconds(2));
    cluster.node(2).wipe();
    cluster.node(2).disk().setSyncNanos(millis(15));
    cluster.node(2).start();

    for (int polls = 0; !check(3).startsWith("true"); polls++) {
      assertThat(polls).isLessThan(300);
      cluster.runFor(millis(10));
    }

    cluster.node(3).cutPower();
    for (int i = 0; i < 6; i++) {
      new Operator(cluster).save("s" + i, "scan");
    }
  }

  @Test
  void aNodeThatIsCutOffCallsNoNodeSafe() {
    cluster.runFor(seconds(2));
    cluster.node(1).host().isolate();

    for (int look = 0; look < 3; look++) {
      assertThat(get("/v1/nodes/1/check").body()).doesNotContain("\"safe\":true");
      cluster.runFor(seconds(2));
    }
  }

  @Test
  void aStreamWithOneReplicaStandsInTheWayUnlessThatIsAccepted() {
    int holder = cluster.withStream("single", 1).leaderOf("single").id();
    cluster.runFor(seconds(2));

    assertThat(check(holder)).startsWith("false: 1 of its 8 partitions would stop with it");
    assertThat(check(holder % 3 + 1)).startsWith("true");
    assertThat(get("/v1/nodes/" + holder + "/check?allowFewReplicas=true").text("/safe"))
        .isEqualTo("true");
  }

  @Test
  void aBusyClusterStaysHealthyWhileItsLeadersMove() {
    OpenLoad load = OpenLoad.on(Simulation.setup(3), 30, 3_000);
    cluster = load.cluster;
    http = new SimHttp(cluster);
    load.runFor(seconds(16));
    cluster.node(2).host().setLagNanos(millis(15));
    cluster.after(seconds(4), () -> cluster.node(2).host().setLagNanos(0));

    for (int look = 0; look < 120; look++) {
      load.runFor(millis(260));
      assertThat(verdict()).startsWith("healthy").doesNotContain("behind");
    }
    assertThat(http.metric(cluster.node(2), "leader_changes_total{cause=\"hand_off\"}"))
        .isPositive();
  }

  @Test
  void twoNodesOfThreeAreNotBothToldThatTheyMayStop() {
    cluster.runFor(seconds(20));

    assertThat(verdictIn(claim(1, 2).answer())).startsWith("true");

    assertThat(verdictIn(claim(3, 3).answer()))
        .startsWith("false")
        .endsWith("node 2 has just been told that it may stop");
    assertThat(check(3)).startsWith("false");
    assertThat(verdictIn(claim(3, 2).answer())).as("the same node again").startsWith("true");
    cluster.runFor(seconds(StopCheck.CLAIM_SECONDS));
    assertThat(verdictIn(claim(3, 3).answer())).as("since node 2 never stopped").startsWith("true");
  }

  @Test
  void ofThreeChecksAtOnceAtMostOneSaysSafeAndOnlyThatLeavesAClaim() {
    for (int gapMillis = 0; gapMillis <= 400; gapMillis += 40) {
      cluster.runFor(seconds(StopCheck.CLAIM_SECONDS));
      var asking = new ArrayList<SimHttpClient>();
      for (int node = 1; node <= 3; node++) {
        asking.add(claim(node, node));
        cluster.runFor(millis(gapMillis));
      }

      List<Boolean> told =
          asking.stream().map(each -> verdictIn(each.answer()).startsWith("true")).toList();

      assertThat(told).filteredOn(isSafe -> isSafe).hasSizeLessThanOrEqualTo(1);
      for (int node = 1; node <= 3; node++) {
        assertThat(check(node)).startsWith("" + (told.get(node - 1) || !told.contains(true)));
      }
    }
  }

  @Test
  void aRestartEndsTheClaimAtOnce() {
    cluster.runFor(seconds(2));
    assertThat(verdictIn(claim(1, 2).answer())).startsWith("true");

    cluster.node(2).restart();
    cluster.runFor(seconds(5));

    assertThat(verdictIn(claim(1, 3).answer())).startsWith("true");
  }

  private SimHttpClient claim(int asked, int node) {
    return http.connect(cluster.node(asked))
        .send(SimHttpClient.request("POST /v1/nodes/" + node + "/check", ""));
  }

  private long backlogOf(SimNode node) {
    return get("/v1/status")
        .json()
        .path("nodes")
        .get(node.id() - 1)
        .path("backlogEntries")
        .asLong();
  }

  private String verdict() {
    ReceivedResponse status = get("/v1/status");
    return status.text("/health") + ": " + status.text("/reason");
  }

  private String check(int node) {
    return verdictIn(get("/v1/nodes/" + node + "/check"));
  }

  private static String verdictIn(ReceivedResponse check) {
    return check.text("/safe") + ": " + check.text("/reason");
  }

  private ReceivedResponse get(String path) {
    return http.connect(cluster.node(1)).get(path);
  }
}
