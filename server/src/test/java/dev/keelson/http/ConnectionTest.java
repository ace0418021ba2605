package dev.keelson.http;

import static dev.keelson.http.SimHttpClient.request;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.door.ReservationPool;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.HttpConnection;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Clients that are hasty, slow or rude cost a bounded amount, and disturb nobody else. */
class ConnectionTest {
  private static final String PUBLISH = "POST /v1/streams/scans/messages";
  private static final String BODIES = "buffer_used_bytes{buffer=\"http_requests\"}";
  private static final String ANSWERS = "buffer_used_bytes{buffer=\"http_responses\"}";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode node = cluster.leaderOf("scans");
  private final SimHttpClient client = http.connect(node);

  @Test
  void pipelinedRequestsAreDoneAndAnsweredInOrder() {
    client.send(
        request(PUBLISH, "a")
            + request("GET /nowhere", "")
            + request("PATCH /healthz", "")
            + request(PUBLISH, "b")
            + request("GET /v1/streams/scans/messages", ""));

    assertThat(client.answer().text("/offset")).isEqualTo("0");
    assertThat(client.answer().status()).isEqualTo(404);
    assertThat(client.answer().status()).isEqualTo(405);
    assertThat(client.answer().text("/offset")).isEqualTo("1");
    assertThat(client.answer().values()).containsExactly("a", "b");
    assertThat(client.isBeingRead()).isTrue();
  }

  @Test
  void publishersFollowTheirPartitionToItsShardAndAreStillClosedWhenIdle() {
    Loops loops = node.loop().loops();
    var askedOn = new ArrayList<Loop>();
    HttpAuthorizer noting =
        (authorization, needed, done) -> {
          askedOn.add(loops.current());
          HttpAuthorizer.OPEN.admit(authorization, needed, done);
        };
    var publishers = new ArrayList<SimHttpClient>();
    for (int i = 0; i < 2; i++) { // They begin on different shards.
      SimHttpClient publisher = http.connect(node, noting);
      publishers.add(publisher);
      publisher.call(PUBLISH, "a");
      publisher.call(PUBLISH, "b");

      assertThat(askedOn.getLast()).isEqualTo(loops.shardOf(cluster.partitionOf("scans")));
    }

    cluster.runFor(seconds(315));
    assertThat(publishers).noneMatch(SimHttpClient::isOpen);
  }

  @Test
  void aNodeThatIsStoppingAnswersAndThenHasTheClientReconnect() {
    client.call(PUBLISH, "a");
    http.listenerOf(node).stopKeepingAlive();

    client.send(request(PUBLISH, "b")).awaitText("connection: close");

    assertThat(client.answer().text("/offset")).isEqualTo("1");
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void aClientThatDoesNotReadIsNotReadEitherAndInTheEndIsClosed() {
    client.stopReading();
    client.send(request("GET /openapi.yaml", "").repeat(100));
    cluster.runFor(seconds(5));

    assertThat(client.received()).containsOnlyOnce("HTTP/1.1 200");
    assertThat(client.isBeingRead()).isFalse();

    cluster.runFor(HttpConnection.TRANSFER_NANOS + seconds(10));
    assertThat(client.isOpen()).isFalse();
    assertThat(http.metric(node, ANSWERS)).isZero();
  }

  @Test
  void aBodyThatNeverEndsIsAnsweredWith408() {
    client.send(
        "POST /v1/streams/scans/messages HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\nx");

    cluster.runFor(HttpConnection.TRANSFER_NANOS + seconds(15));

    assertThat(client.received()).startsWith("HTTP/1.1 408");
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void aHeadThatNeverEndsIsCutOffHoweverItTrickles() {
    client.send("GET / HTTP/1.1\r\nHost: x\r\n");
    for (int second = 0; second < 9; second++) {
      cluster.runFor(seconds(1));
      client.send("X: y\r\n");
    }
    cluster.runFor(seconds(2));

    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void aBodyThatIsTooLargeIsRefusedBeforeItIsSent() {
    client.send(head((16 << 20) + 1, "Expect: 100-continue\r\n"));

    ReceivedResponse refusal = client.answer();

    assertThat(refusal.status()).isEqualTo(413);
    assertThat(refusal.head()).contains("connection: close");
  }

  @Test
  void aChunkedBodyThatIsTooLargeIsRefused() {
    client.send("PUT /v1/streams/t HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n");
    client.send(("400\r\n" + " ".repeat(0x400) + "\r\n").repeat(5));

    assertThat(client.answer().status()).isEqualTo(413);
  }

  @Test
  void aBodyInTinyChunksIsSpreadOverCyclesAndIsNotReadMeanwhile() {
    client.send(PUBLISH + " HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n");
    cluster.runFor(seconds(1));
    List<AtomicInteger> cyclesUnread =
        node.loop().loops().shards().stream().map(this::countCyclesUnread).toList();

    client.send("1\r\nx\r\n".repeat(40_000) + "0\r\n\r\n");

    assertThat(client.answer().text("/offset")).isEqualTo("0");
    assertThat(cyclesUnread).allSatisfy(count -> assertThat(count).hasValueGreaterThan(10));
    assertThat(client.isBeingRead()).isTrue();
  }

  /** Counts in how many of a shard's next thousand cycles the client is not being read. */
  private AtomicInteger countCyclesUnread(Loop shard) {
    var count = new AtomicInteger();
    watch(shard, count, 1_000);
    return count;
  }

  private void watch(Loop shard, AtomicInteger count, int cycles) {
    count.addAndGet(client.isBeingRead() ? 0 : 1);
    if (cycles > 0) {
      shard.schedule(0, () -> watch(shard, count, cycles - 1));
    }
  }

  @Test
  void monitoringIsAnsweredWhileEveryShardStandsStill() {
    node.loop().loops().shards().forEach(shard -> node.loop().stall(shard, millis(300)));
    long beganNanos = cluster.nanos();

    assertThat(client.get("/healthz").status()).isEqualTo(200);
    assertThat(cluster.nanos() - beganNanos).isLessThan(millis(100));
  }

  @Test
  void theHeadOfAStreamOfEventsComesAloneAndEndsTheConnection() {
    client.send(request("HEAD /v1/streams/scans/messages", "", "Accept: text/event-stream"));
    cluster.runFor(millis(100));

    assertThat(client.received()).startsWith("HTTP/1.1 200").endsWith("close\r\n\r\n");
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void pipelinedRequestsThatNeedNoSignInAreAnsweredSlowly() {
    client.send(request("GET /healthz", "").repeat(200));

    cluster.runFor(millis(10));
    assertThat(client.received().split("HTTP/1.1 200", -1)).hasSizeBetween(2, 50);

    cluster.runFor(seconds(1));
    assertThat(client.received().split("HTTP/1.1 200", -1)).hasSize(1 + 200);
  }

  @Test
  void anUnauthenticatedClientsBodyIsNeverTakenForARequest() {
    SimHttpClient anonymous =
        http.connect(node, (_, _, done) -> done.accept(new HttpAuthorizer.Unidentified()));

    ReceivedResponse refusal = anonymous.call(PUBLISH, request("GET /healthz", ""));
    cluster.runFor(seconds(3));

    assertThat(refusal.status()).isEqualTo(401);
    assertThat(refusal.head()).contains("www-authenticate: Basic");
    assertThat(anonymous.received()).isEmpty();
    assertThat(anonymous.isOpen()).isFalse();
  }

  @Test
  void aStalledUploadHoldsUpOnlyLargeOnesAndOnlyBriefly() {
    String large = "x".repeat(100_000);
    client.send(head(SimHttp.BUFFER_BYTES, "") + "x".repeat(SimHttp.BUFFER_BYTES / 2));

    assertThat(http.connect(node).call(PUBLISH, "a").status()).isEqualTo(200);
    assertThat(client.isOpen()).isTrue();

    long beganNanos = cluster.nanos();
    assertThat(http.connect(node).call(PUBLISH, large).status()).isEqualTo(200);

    assertThat(cluster.nanos() - beganNanos).isLessThan(ReservationPool.GRACE_NANOS + millis(200));
    assertThat(client.isOpen()).isFalse();
    assertThat(http.metric(node, BODIES)).isZero();
  }

  @Test
  void readersThatHaveStoppedMakeWayForOneThatHasNot() {
    http.connect(node).call(PUBLISH, "x".repeat(100_000));
    for (int i = 0; i < 3; i++) {
      SimHttpClient stalled = http.connect(node);
      stalled.stopReading();
      stalled.send(request("GET /v1/streams/scans/messages", ""));
    }
    cluster.runFor(millis(10));
    assertThat(http.metric(node, ANSWERS)).isBetween(100_000.0, 1.0 * SimHttp.BUFFER_BYTES);
    long beganNanos = cluster.nanos();

    assertThat(client.get("/v1/streams/scans/messages").values()).hasSize(1);
    assertThat(cluster.nanos() - beganNanos).isLessThan(2 * ReservationPool.GRACE_NANOS);
  }

  @Test
  void whileTheNodeIsCongestedPublishesWaitUnreadAndOtherRequestsDoNot() {
    cluster.withStreams("stuck", 8).nodes().forEach(each -> each.disk().freeze());
    for (int i = 0; !node.core().partitions().isCongested(); i++) {
      cluster.publish(node, "stuck" + i % 8, "x".repeat(8000));
      cluster.runFor(millis(1));
    }

    client.send(request(PUBLISH, "a"));
    assertThat(http.connect(node).get("/healthz").status()).isEqualTo(200);
    assertThat(client.isBeingRead()).isFalse();

    cluster.nodes().forEach(each -> each.disk().thaw());
    assertThat(client.answer().status()).isEqualTo(200);
  }

  @Test
  void whatIsNotHttpIsAnsweredOnceAndClosed() {
    client.send("\u0016\u0003\u0001 hello\r\n\r\n");

    assertThat(client.answer().status()).isEqualTo(400);
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void aPageFromAnotherSiteCanChangeNothing() {
    assertThat(client.call("DELETE /v1/streams/scans", "", "Origin: https://evil.example").status())
        .isEqualTo(403);
    assertThat(client.call(PUBLISH, "a", "Origin: http://keelson").status()).isEqualTo(200);
  }

  @Test
  void aNodeWithoutTheFlagHasNoFaults() {
    assertThat(client.call("PUT /v1/nodes/1/fault", "{\"stall\":true}").text("/detail"))
        .contains("--faults");
  }

  private static String head(int bodyBytes, String more) {
    return PUBLISH
        + " HTTP/1.1\r\nHost: x\r\nContent-Length: "
        + bodyBytes
        + "\r\n"
        + more
        + "\r\n";
  }
}
