package dev.keelson.security;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a stranger, a former user or an ordinary one can do to the others. */
class ShieldingTest {
  private static final String GRANT =
      """
      {"add":[{"user":"ann","permission":"allow","operation":"read","name":"lone"}]}""";
  private static final String ANN = "{\"password\":\"secret\"}";

  @Test
  @KnownBug(id = "J28", failsWith = "the deleted user's read")
  void aNodeThatHasLongBeenCutOffServesNoDeletedUser() {
    var lone = new Command.NewTopic("lone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(3)));
    Simulation cluster = Simulation.ofNodes(3).withTopics(List.of(lone));
    var http = new SimHttp(cluster);
    SimHttpClient operator = http.connect(cluster.node(1));
    operator.call("PUT /v1/users/ann", ANN);
    operator.call("PATCH /v1/rules", GRANT);
    cluster.runFor(seconds(5));
    SimHttpClient ann = http.connect(cluster.node(3), SimSignIn.overHttpOn(cluster.node(3)));
    String read = "/v1/streams/lone/messages?from=0&wait=0";
    assertThat(ann.get(read, signedAsAnn("secret")).status()).isEqualTo(200);

    cluster.cutOff(List.of(cluster.node(3)));
    cluster.runFor(seconds(5));
    assertThat(operator.call("DELETE /v1/users/ann", "").status()).isEqualTo(202);
    cluster.runFor(seconds(30));

    assertThat(ann.get(read, signedAsAnn("secret")).status())
        .as("the deleted user's read")
        .isNotEqualTo(200);
  }

  @Test
  void aRunOfWrongPasswordsIsAudited() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode node = cluster.node(1);
    var http = new SimHttp(cluster);
    http.connect(node).call("PUT /v1/users/ann", ANN);
    cluster.runFor(seconds(5));
    int records = auditedOn(http.connect(node));
    HttpAuthorizer signIn = SimSignIn.overHttpOn(node);

    for (int guess = 0; guess < 30; guess++) {
      assertThat(http.connect(node, signIn).get("/v1/streams", signedAsAnn("x" + guess)).status())
          .isEqualTo(401);
    }
    assertThat(http.connect(node, signIn).get("/v1/streams", signedAs("secret:ann")).status())
        .isEqualTo(401);
    cluster.runFor(seconds(90));

    assertThat(auditedOn(http.connect(node))).isEqualTo(records + 1);
    var record = http.connect(node).get("/v1/audit").json().path("records").get(records);
    assertThat(record.toString())
        .containsSubsequence(
            "SignIn", "ann", "wrong passwords: 30", "(unknown users)", "wrong passwords: 1")
        .doesNotContain("secret");
  }

  @Test
  @KnownBug(id = "J29", failsWith = "the guesses that were judged")
  void aRunOfWrongPasswordsIsSlowed() {
    Simulation cluster = Simulation.ofNodes(1).withStream("scans");
    SimNode node = cluster.node(1);
    HttpAuthorizer signIn = SimSignIn.overHttpOn(node);
    var http = new SimHttp(cluster);
    long endNanos = node.loop().nanos() + seconds(10);

    int guesses = 0;
    while (guesses < 200
        && node.loop().nanos() < endNanos
        && http.connect(node, signIn).get("/v1/streams", signedAs("admin:" + guesses)).status()
            == 401) {
      guesses++;
    }

    assertThat(guesses).as("the guesses that were judged").isLessThan(200);
  }

  @Test
  @KnownBug(id = "J31", failsWith = "another user's first stream")
  void oneUserLeavesRoomForAnothersStream() {
    Simulation cluster = Simulation.setup(3).maxReplicas(_ -> 30).start();
    var http = new SimHttp(cluster);
    SimHttpClient eve = ordinary(http, cluster, "eve");
    assertThat(eve.call("PUT /v1/streams/eve", "").status()).isEqualTo(201);
    for (int stream = 0; stream < 30; stream++) {
      eve.call("PUT /v1/streams/eve" + stream, "");
    }

    assertThat(ordinary(http, cluster, "ann").call("PUT /v1/streams/ann", "").status())
        .as("another user's first stream")
        .isEqualTo(201);
  }

  private static SimHttpClient ordinary(SimHttp http, Simulation cluster, String user) {
    var admitted = new HttpAuthorizer.Admitted(user, it -> !(it instanceof Permission.OnCluster));
    return http.connect(cluster.node(1), (_, _, done) -> done.accept(admitted));
  }

  private static int auditedOn(SimHttpClient operator) {
    var records = operator.get("/v1/audit").json().path("records");
    assertThat(records).isNotEmpty();
    return records.size();
  }

  private static String signedAsAnn(String password) {
    return signedAs("ann:" + password);
  }

  private static String signedAs(String claim) {
    return "Authorization: Basic " + Base64.getEncoder().encodeToString(claim.getBytes(UTF_8));
  }
}
