package dev.keelson.http.activity;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ActivityRoutesTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient operator = signIn(1, "operator");

  @BeforeEach
  void createStreams() {
    cluster.awaitReady().withStream("scans").withStream("idle");
  }

  @Test
  void ratesAreAddedUpForEachStreamAndUserAndFallWhenTheyEnd() {
    SimHttpClient ann = connect(2, "ann");
    SimHttpClient bob = connect(3, "bob");
    long beganNanos = cluster.nanos();
    for (int i = 1; i <= 120; i++) {
      // One user stays connected, and the other connects for each message.
      ann.call("POST /v1/streams/scans/messages", "x".repeat(1000));
      SimHttpClient brief = connect(1 + i % 3, "cat");
      brief.call("POST /v1/streams/scans/messages", "x");
      brief.hangUp();
      bob.get("/v1/streams/scans/messages?from=-1");
      cluster.runFor(beganNanos + i * millis(100) - cluster.nanos());
    }

    ReceivedResponse busy = operator.get("/v1/traffic");

    assertThat(busy.json().at("/streams").findValuesAsText("name"))
        .containsExactly("scans", "idle");
    assertThat(busy.json().at("/streams/0/perSecond/messagesIn").asDouble()).isBetween(19.0, 21.0);
    assertThat(busy.json().at("/streams/0/perSecond/messagesOut").asDouble()).isBetween(9.0, 11.0);
    assertThat(busy.json().at("/users").findValuesAsText("name"))
        .containsExactly("ann", "bob", "cat");
    assertThat(busy.json().at("/users/0/perSecond/bytesIn").asDouble()).isBetween(1e4, 1.2e4);
    assertThat(busy.json().at("/users/1/perSecond/messagesOut").asDouble()).isBetween(9.0, 11.0);
    assertThat(busy.json().at("/users/2/perSecond/messagesIn").asDouble()).isBetween(9.0, 11.0);
    assertThat(operator.get("/v1/clients?sort=rate").text("/clients/0/user")).isEqualTo("ann");
    cluster.runFor(seconds(11));
    assertThat(operator.get("/v1/traffic").json().at("/users")).isEmpty();
  }

  @Test
  void theOffsetsThatARestoreSkipsAreNotCountedAsMessagesRead() {
    Simulation lost = Simulation.setup(3).archive(true).start().withStream("scans");
    new SimHttp(lost).connect(lost.node(1)).call("POST /v1/streams/scans/messages", "before");
    lost.runFor(seconds(90));
    Simulation restored = Simulation.setup(3).startInPlaceOf(lost);
    restored.restore();
    SimHttpClient reader = new SimHttp(restored).connect(restored.node(1));
    reader.call("POST /v1/streams/scans/messages", "after");

    for (int i = 0; i < 12; i++) {
      assertThat(reader.get("/v1/streams/scans/messages?from=1").body()).contains("after");
      restored.runFor(seconds(1));
    }

    assertThat(reader.get("/v1/traffic").json().at("/streams/0/perSecond/messagesOut").asDouble())
        .isBetween(0.5, 5.0);
  }

  @Test
  void aStreamsRateCountsOnlyTheJobsThatWereHandedOut() {
    String messages = String.join(",", Collections.nCopies(500, "{\"value\":\"x\"}"));
    operator.call("POST /v1/streams/scans/batches", "{\"messages\":[" + messages + "]}");
    for (int i = 0; i < 12; i++) {
      assertThat(operator.call("POST /v1/streams/scans/take?group=g", "").json().at("/jobs"))
          .hasSize(1);
      cluster.runFor(seconds(1));
    }

    assertThat(operator.get("/v1/traffic").json().at("/streams/0/perSecond/messagesOut").asDouble())
        .isBetween(0.8, 1.2);
  }

  @Test
  void aPageCountsOnlyTheMessagesThatItHas() {
    String messages = String.join(",", Collections.nCopies(1_000, "{\"value\":\"x\"}"));
    operator.call("POST /v1/streams/scans/batches", "{\"messages\":[" + messages + "]}");
    for (int i = 0; i < 12; i++) {
      assertThat(operator.get("/v1/streams/scans/messages?from=0&limit=10").values()).hasSize(10);
      cluster.runFor(seconds(1));
    }

    assertThat(operator.get("/v1/traffic").json().at("/streams/0/perSecond/messagesOut").asDouble())
        .as("messages out a second")
        .isBetween(5.0, 15.0);
  }

  @Test
  void aClientThatHasAnotherAddressByNowIsNotSaidToBeAbsent() {
    signIn(2, "ann");

    ReceivedResponse answer = operator.call("DELETE /v1/clients/ann%2F?address=10.0.0.7:4711", "");

    assertThat(answer.status()).isEqualTo(404);
    assertThat(answer.text("/detail")).contains("may have reconnected");
  }

  @Test
  void theMetricsNameOnlyTheBusiestUsers() {
    for (int i = 0; i < 60; i++) {
      connect(1, "user" + i)
          .send(SimHttpClient.request("POST /v1/streams/scans/messages", "x".repeat(1 + i)));
    }
    String metrics = "";
    for (int looks = 0; looks < 7 && !metrics.contains("user59"); looks++) {
      cluster.runFor(seconds(1));
      metrics = operator.get("/metrics").body();
    }

    assertThat(metrics.lines().filter(line -> line.startsWith("keelson_user_bytes_per_second")))
        .hasSize(2 * 51)
        .anyMatch(line -> line.contains("user59"))
        .noneMatch(line -> line.contains("\"user9\""));
  }

  @Test
  void clientsOfAllNodesArePagedInOneOrder() {
    List<String> users = IntStream.range(100, 125).mapToObj(i -> "truck" + i).toList();
    users.reversed().forEach(user -> signIn(1 + Math.floorMod(user.hashCode(), 3), user));

    var listed = new ArrayList<String>();
    for (String after = ""; after != null; ) {
      ReceivedResponse page = operator.get("/v1/clients?search=truck&limit=7&after=" + after);
      assertThat(page.text("/total")).isEqualTo("25");
      listed.addAll(page.json().findValuesAsText("user"));
      after = page.json().path("next").textValue();
    }

    assertThat(listed).isEqualTo(users);
    assertThat(operator.get("/v1/clients?after=!").status()).isEqualTo(400);
    assertThat(operator.get("/v1/clients?state=gone").text("/detail")).contains("away");
  }

  @Test
  void aClientOfAnotherNodeIsDisconnectedAndTheAuditLogSaysByWhom() {
    SimHttpClient ann = signIn(2, "ann");
    SimHttpClient anna = signIn(2, "anna");

    assertThat(operator.call("DELETE /v1/clients/ann%2F", "").text("/disconnected")).isEqualTo("1");

    cluster.runFor(seconds(1));
    assertThat(ann.isOpen()).isFalse();
    assertThat(anna.isOpen()).isTrue();
    assertThat(operator.call("DELETE /v1/clients/ann%2F", "").status()).isEqualTo(404);
    assertThat(operator.get("/v1/audit").body())
        .contains("DELETE /v1/clients/*", "ann/", "operator");
  }

  @Test
  void aDisconnectionSparesTheConnectionThatAsksForIt() {
    SimHttpClient other = signIn(2, "operator");

    assertThat(operator.call("DELETE /v1/clients/operator%2F", "").text("/disconnected"))
        .isEqualTo("1");

    cluster.runFor(seconds(1));
    assertThat(other.isOpen()).isFalse();
    assertThat(operator.isOpen()).isTrue();
  }

  @Test
  void answersSayWhenANodeIsMissing() {
    assertThat(operator.get("/v1/clients").text("/complete")).isEqualTo("true");
    cluster.node(3).crash();
    cluster.runFor(seconds(3));

    assertThat(operator.get("/v1/clients").text("/complete")).isEqualTo("false");
    assertThat(operator.get("/v1/traffic").text("/complete")).isEqualTo("false");
    assertThat(operator.call("DELETE /v1/clients/ann%2F", "").status()).isEqualTo(504);
  }

  @Test
  void aSizeCountsWhatIsOnlyInTheBucket() {
    Simulation archived = Simulation.setup(3).archive(true).start();
    var brief =
        TopicSettings.DEFAULT.with(List.of(SettingEdit.set(TopicSetting.LOCAL_RETENTION_MS, 1)));
    archived.withTopics(List.of(new Command.NewTopic("old", 1, 3, brief)));
    SimHttpClient client = new SimHttp(archived).connect(archived.node(1));
    var random = new Random(1);
    byte[] noise = new byte[10_000]; // Packing cannot make it shorter than that.
    for (int i = 0; i < 100; i++) {
      random.nextBytes(noise);
      client.call("POST /v1/streams/old/messages", Base64.getEncoder().encodeToString(noise));
    }
    archived.runFor(seconds(120));

    ReceivedResponse stream = client.get("/v1/streams/old");

    assertThat(stream.json().at("/partitions/0/log/archivedBytes").asLong()).isGreaterThan(500_000);
    assertThat(client.get("/v1/traffic?sort=size").json().at("/streams/0/sizeBytes").asLong())
        .isBetween(950_000L, 1_150_000L);
  }

  private SimHttpClient connect(int node, String user) {
    return http.connect(
        cluster.node(node),
        (_, _, done) -> done.accept(new HttpAuthorizer.Admitted(user, _ -> true)));
  }

  private SimHttpClient signIn(int node, String user) {
    SimHttpClient client = connect(node, user);
    client.get("/v1/settings");
    return client;
  }
}
