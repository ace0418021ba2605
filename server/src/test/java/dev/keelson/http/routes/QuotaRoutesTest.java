package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

class QuotaRoutesTest {
  private static final String MESSAGES = "/v1/streams/scans/messages";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode node = cluster.leaderOf("scans");
  private final SimHttpClient client = http.connect(node);

  @Test
  void quotasAreChangedOneByOneAndSurviveARestartOfEveryNode() {
    set("ann", "{\"producer_byte_rate\":1000,\"request_percentage\":2.5}");
    set("ann", "{\"producer_byte_rate\":null,\"consumer_byte_rate\":7}");
    set("*", "{\"producer_byte_rate\":9}");
    set("bob", "{\"producer_byte_rate\":9}");
    assertThat(client.call("DELETE /v1/quotas/bob", "").status()).isEqualTo(204);

    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady();

    assertThat(http.connect(cluster.node(3)).get("/v1/quotas").body())
        .isEqualTo(
            """
            {"quotas":[{"user":"*","producer_byte_rate":9},\
            {"user":"ann","consumer_byte_rate":7,"request_percentage":2.5}]}""");
    assertThat(http.connect(node).get("/v1/audit").body()).contains("consumer_byte_rate=7");
  }

  @Test
  void nonsenseIsRefused() {
    assertThat(client.call("PATCH /v1/quotas/a%20b", "{}").status()).isEqualTo(400);
    for (String body :
        new String[] {
          "{\"bytes\":1}", "{\"producer_byte_rate\":\"1\"}", "{\"request_percentage\":0}", "[]"
        }) {
      assertThat(client.call("PATCH /v1/quotas/ann", body).status()).as(body).isEqualTo(400);
    }
  }

  @Test
  void aPublisherIsDelayedToItsRate() {
    set("*", "{\"producer_byte_rate\":10000}");
    long beganNanos = cluster.nanos();

    for (int i = 0; i < 61; i++) {
      assertThat(publish(1_000).status()).isEqualTo(200);
    }

    assertThat(cluster.nanos() - beganNanos).isBetween(millis(4_900), millis(5_100));
  }

  @Test
  void aLongDebtIsAnsweredWith429AndLeavesTheOperatorAlone() {
    set("ANONYMOUS", "{\"producer_byte_rate\":1000,\"request_percentage\":50}");
    assertThat(publish(21_000).status()).isEqualTo(200);

    ReceivedResponse refusal = publish(10);

    assertThat(refusal.status()).isEqualTo(429);
    assertThat(refusal.head()).contains("retry-after: 19");
    assertThat(cluster.readAll("scans")).hasSize(1);
    assertThat(http.metric(node, "quota_debt_seconds{user=\"ANONYMOUS\"}")).isBetween(18.0, 19.0);
    assertThat(http.metric(node, "quota_throttles_total{quota=\"producer_byte_rate\"}"))
        .isPositive();
    cluster.runFor(seconds(19));
    assertThat(http.connect(node).call("POST " + MESSAGES, "a").status()).isEqualTo(200);
  }

  @Test
  void aBodyInChunksIsChargedToTheQuota() {
    set("*", "{\"producer_byte_rate\":1000}");
    String head =
        "POST " + MESSAGES + " HTTP/1.1\r\nHost: keelson\r\nTransfer-Encoding: chunked\r\n\r\n";

    client.send(head + "4000\r\n" + "x".repeat(0x4000) + "\r\n0\r\n\r\n");

    assertThat(client.answer().status()).isEqualTo(200);
    assertThat(publish(1).status()).isEqualTo(429);
  }

  @Test
  void pagesAndEventsArePaced() {
    publish(30_000);
    set("*", "{\"consumer_byte_rate\":10000}");
    long beganNanos = cluster.nanos();

    assertThat(client.get(MESSAGES).values()).hasSize(1);
    SimHttpClient listener = http.connect(node);
    listener.send(SimHttpClient.request("GET " + MESSAGES, "", "Accept: text/event-stream"));
    listener.awaitText("xxxx");
    assertThat(cluster.nanos() - beganNanos).isBetween(seconds(2), millis(2_200));

    client.call("POST " + MESSAGES, "the next one");
    listener.awaitText("the next one");
    assertThat(cluster.nanos() - beganNanos).isBetween(seconds(5), millis(5_300));
  }

  private void set(String user, String limits) {
    assertThat(client.call("PATCH /v1/quotas/" + user, limits).status()).isEqualTo(204);
  }

  private ReceivedResponse publish(int bytes) {
    return client.call("POST " + MESSAGES, "x".repeat(bytes));
  }
}
