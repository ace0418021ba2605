package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Operator;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that go on in a stream that was made again, or in a partition that was recovered. */
class PositionTest {
  private static final String MESSAGES = "/v1/streams/scans/messages";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final Operator operator = new Operator(cluster);
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode survivor = cluster.leaderOf("scans");
  private final List<SimNode> others = cluster.followersOf("scans");
  private SimNode via = others.getFirst();

  @Test
  void positionAndEventIdHoldAcrossAChangeOfLeader() {
    save("a");
    String position = page("start").text("/position");
    assertThat(lastEventId(events("-1", "a"))).isEqualTo(position);

    survivor.crash();
    cluster.runFor(seconds(2));
    save("b");

    assertThat(page(position).values()).containsExactly("b");
    assertThat(events(position, "b")).doesNotContain("\"a\"", "recovered");
  }

  @Test
  void positionInADeletedStreamIsRefusedByItsNamesake() {
    save("old");
    String position = page("start").text("/position");
    makeAgain();

    ReceivedResponse events =
        http.connect(via)
            .get(
                MESSAGES,
                "Accept: text/event-stream",
                "Cache-Control: no-cache",
                "Last-Event-ID: " + position);

    assertThat(events.status()).isEqualTo(410);
    assertThat(page(position).text("/type")).isEqualTo("urn:keelson:other-stream");
  }

  @Test
  void bareOffsetFromADeletedStreamSkipsNothingInItsNamesake() {
    save("old");
    String next = page("start").text("/next");
    makeAgain();

    assertThat(page(next).values()).containsExactly("a", "b");
  }

  @Test
  void firstPageOfANamesakeHasItsFirstMessages() {
    save("old");
    makeAgain();

    assertThat(page("start").values()).containsExactly("a", "b");
    assertThat(page("0").values()).containsExactly("a", "b");
  }

  @Test
  void bareOffsetInANamesakeIsToldThatItMayBeOfTheEarlierStream() {
    save("old");
    String next = page("start").text("/next");
    assertThat(page(next).json().has("mayBeOtherStream")).as("in a name's first stream").isFalse();
    makeAgain();

    assertThat(page(next).text("/mayBeOtherStream")).isEqualTo("true");
    assertThat(events("0", "b")).containsOnlyOnce("event: mayBeOtherStream");
  }

  @Test
  void readerThatCanHaveSkippedNothingInANamesakeIsNotWarned() {
    save("old");
    makeAgain();

    for (String from : List.of("0", "start", "-1", page("start&limit=1").text("/position"))) {
      assertThat(page(from).json().has("mayBeOtherStream")).as(from).isFalse();
    }
  }

  @Test
  void nodeThatMayLackTheNewerStreamDoesNotRefuseItsPosition() {
    via.host().isolate();

    assertThat(page("0.abc.1").status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1.5", "0.xyz.1", "0.abc.0", "-2.abc.1", "0.abc.99999999999", "0.a.1.2.3"})
  void mangledPositionIsRefused(String position) {
    assertThat(page(position).status()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void positionInALostHistoryGoesBackToTheSafeOffsetAndIsTold(int lost) {
    String position = recoverAfterReading(lost).text("/position");

    for (SimNode node : cluster.nodes()) {
      via = node;
      ReceivedResponse page = page(position);
      assertThat(page.values()).containsExactly("unsaved", "unsaved", "new");
      assertThat(page.json().path("recovered")).hasToString("{\"safeOffset\":1,\"rewound\":true}");
      assertThat(page(page.text("/position")).body()).doesNotContain("recovered", "offset");
      assertThat(events(position, "new"))
          .containsSubsequence("event: recovered", "unsaved", "unsaved")
          .doesNotContain("shared");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void bareOffsetBeyondTheSurvivorsMessagesGoesBackAndIsTold(int lost) {
    ReceivedResponse page = page(recoverAfterReading(lost).text("/next"));

    assertThat(page.values()).containsExactly("unsaved", "unsaved", "new");
    assertThat(page.text("/recovered/rewound")).isEqualTo("true");
  }

  @Test
  void bareOffsetAmongTheSurvivorsMessagesIsToldInAPageAndGoesBackInEvents() {
    ReceivedResponse page = page(recoverAfterReading(1).text("/next"));

    assertThat(page.values()).containsExactly("unsaved", "new");
    assertThat(page.json().path("recovered")).hasToString("{\"safeOffset\":1,\"rewound\":false}");
    assertThat(events("1", "new")).containsSubsequence("event: recovered", "unsaved", "unsaved");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/position", "/next"})
  void readerThatBeginsAfterARecoveryGetsEachMessageOnce(String field) {
    recoverAfterReading(1);

    var values = new ArrayList<String>();
    String from = "start";
    for (int i = 0; i < 8; i++) {
      ReceivedResponse page = page(from + "&limit=1");
      values.addAll(page.values());
      from = page.text(field);
    }

    assertThat(values).containsExactly("shared", "unsaved", "unsaved", "new");
  }

  @Test
  void positionThatARecoveryKeptGoesOnUntold() {
    save("a", "b");
    String position = page("start").text("/position");
    recover();

    assertThat(page(position).values()).containsExactly("new");
    assertThat(page(position).json().has("recovered")).isFalse();
  }

  @Test
  void positionFromARivalRecoveryGoesBackToTheStart() {
    String rival = recoverAfterReading(1).text("/position") + ".999000000";

    assertThat(page(rival).values()).containsExactly("shared", "unsaved", "unsaved", "new");
    assertThat(page(rival).text("/recovered/safeOffset")).isEqualTo("0");
  }

  @Test
  void lagCountsMessagesAndNotTheOffsetsThatRecoveriesSkipped() {
    save("a", "b", "c");
    recover();
    cluster.runFor(seconds(30));
    recover();
    via = survivor;

    assertThat(lagFrom(1)).isEqualTo("4");
    long end = Long.parseLong(page("end").text("/endOffset"));
    String labels = "{group=\"night\",partition=\"0\",stream=\"scans\"}";
    SimNode coordinator = cluster.leaderOf(http.groupsOn(via).partitionOf("night"));
    assertThat(end - 1 - (long) http.metric(coordinator, "group_skipped_offsets" + labels))
        .isEqualTo(4);
    assertThat(
            http.metric(
                cluster.leaderOf("scans"), "partition_messages{partition=\"0\",stream=\"scans\"}"))
        .isEqualTo(5);
    assertThat(lagFrom(1_000)).isEqualTo("2");
    assertThat(lagFrom(end - 1)).isEqualTo("1");
  }

  @Test
  void theMetricsLagHasWhatOnlyTheSurvivorKept() {
    recoverAfterReading(1);
    via = survivor;
    assertThat(lagFrom(0)).isEqualTo("4");

    long end = Long.parseLong(page("end").text("/endOffset"));
    SimNode coordinator = cluster.leaderOf(http.groupsOn(via).partitionOf("night"));
    String series = "group_skipped_offsets{group=\"night\",partition=\"0\",stream=\"scans\"}";
    assertThat(end - (long) http.metric(coordinator, series))
        .as("the lag by the metrics")
        .isEqualTo(4);
  }

  @Test
  void aGroupShowsThatUnreadMessagesHaveExpired() {
    save("read", "unread", "unread");
    assertThat(lagFrom(1)).isEqualTo("2");
    assertThat(http.connect(via).get("/v1/groups/night").body()).contains("\"expired\":false");
    cluster.trimBefore(cluster.partitionOf("scans"), 3);
    cluster.runFor(seconds(1));

    assertThat(http.connect(via).get("/v1/groups/night").body())
        .as("the group that has missed them")
        .contains("\"expired\":true");
  }

  private String lagFrom(long offset) {
    String reset = "{\"stream\":\"scans\",\"offset\":" + offset + "}";
    assertThat(http.connect(via).call("POST /v1/groups/night/reset", reset).status())
        .isEqualTo(200);
    return http.connect(via).get("/v1/groups/night").text("/lag");
  }

  /** The survivor has two messages of its own where the others save some. Returns their page. */
  private ReceivedResponse recoverAfterReading(int lost) {
    save("shared");
    survivor.host().isolate();
    cluster.publish(survivor, "scans", "unsaved");
    cluster.publish(survivor, "scans", "unsaved");
    cluster.runFor(seconds(3));
    for (int i = 0; i < lost; i++) {
      save("lost");
    }
    ReceivedResponse page = page("start");
    assertThat(page.values()).hasSize(1 + lost);
    recover();
    return page;
  }

  private void makeAgain() {
    assertThat(http.connect(via).call("DELETE /v1/streams/scans", "").status()).isEqualTo(204);
    cluster.withStream("scans");
    save("a", "b");
  }

  private void recover() {
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    cluster.runFor(seconds(3));
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    save("new");
  }

  private void save(String... values) {
    List.of(values).forEach(value -> operator.save("scans", value));
    cluster.runFor(millis(200));
  }

  private ReceivedResponse page(String from) {
    return http.connect(via).get(MESSAGES + "?wait=0&from=" + from);
  }

  private String events(String lastId, String awaited) {
    SimHttpClient client = http.connect(via);
    client.send(
        SimHttpClient.request(
            "GET " + MESSAGES, "", "Accept: text/event-stream", "Last-Event-ID: " + lastId));
    client.awaitText('"' + awaited + '"');
    return client.received();
  }

  private static String lastEventId(String events) {
    return events.lines().filter(line -> line.startsWith("id: ")).toList().getLast().substring(4);
  }
}
