package dev.keelson.http;

import static dev.keelson.http.SimHttpClient.request;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.door.ReservationPool;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.routes.ReadRoutes;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever a client makes a node hold is charged to a budget, and costs other clients nothing. */
class MemoryTest {
  private static final String PUBLISH = "POST /v1/streams/scans/messages";
  private static final String READ = "GET /v1/streams/scans/messages";
  private static final String BODIES = "buffer_used_bytes{buffer=\"http_requests\"}";
  private static final String ANSWERS = "buffer_used_bytes{buffer=\"http_responses\"}";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode node = cluster.leaderOf("scans");
  private final SimHttpClient client = http.connect(node);

  @Test
  void aHeadOfManyTinyFieldsIsRefusedBeforeItEnds() {
    client.send("GET /healthz HTTP/1.1\r\nHost: x\r\n" + "a:b\r\n".repeat(2600));
    cluster.runFor(millis(10));

    assertThat(client.received()).startsWith("HTTP/1.1 431");
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void manyTinyParametersAndTrailersAreRefused() {
    assertThat(client.get("/healthz?" + "a&".repeat(1000)).status()).isEqualTo(414);

    SimHttpClient other = http.connect(node);
    other.send(PUBLISH + " HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n");
    other.send("a:b\r\n".repeat(1000) + "\r\n");
    assertThat(other.answer().status()).isEqualTo(400);
  }

  @Test
  void anUnfinishedHeadIsChargedToItsConnectionUntilItIsAnswered() {
    client.send(
        "GET /healthz HTTP/1.1\r\nHost: x\r\n" + ("a:" + "b".repeat(100) + "\r\n").repeat(70));
    cluster.runFor(millis(10));
    assertThat(client.heldBytes()).isGreaterThan(7000);

    assertThat(client.send("\r\n").answer().status()).isEqualTo(200);
    cluster.runFor(millis(10));
    assertThat(client.heldBytes()).isZero();
  }

  @Test
  void pipelinedRequestsWaitAsBytesAndAreChargedWithTheUnreadAnswer() {
    String requests = "GET /openapi.yaml HTTP/1.1\r\nHost: x\r\n\r\n".repeat(500);
    client.stopReading();
    client.send(requests);
    cluster.runFor(millis(10));

    long bytes = (long) requests.length() + client.received().length();
    assertThat(client.heldBytes()).isBetween(bytes - 1000, bytes + 1000);
    assertThat(http.metric(node, ANSWERS)).as("what signed-in clients depend on").isZero();
  }

  @Test
  void uploadsToAStalledPartitionCauseNoRefusalOnAHealthyOne() {
    var five = Simulation.ofNodes(5).withStream("stuck").withStreams("well", 10);
    var fiveHttp = new SimHttp(five);
    List<SimNode> frozen = five.followersOf("stuck");
    String healthy =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "well" + i)
            .filter(name -> !five.replicasOf(name).containsAll(frozen))
            .findFirst()
            .orElseThrow();
    SimNode via = five.leaderOf("stuck");
    frozen.forEach(each -> each.disk().freeze());
    for (int i = 0; i < 40; i++) {
      String upload =
          request(
              "POST /v1/streams/stuck/batches", batch(2000), "Producer-Id: " + i, "Sequence: 0");
      fiveHttp.connect(via).send(upload);
    }
    five.runFor(seconds(3));

    for (int bytes : new int[] {1, 100_000}) {
      long beganNanos = five.nanos();
      String line = "POST /v1/streams/" + healthy + "/messages";
      assertThat(fiveHttp.connect(via).call(line, "y".repeat(bytes)).status()).isEqualTo(200);
      assertThat(five.nanos() - beganNanos).isLessThan(millis(100));
    }
  }

  @Test
  void anUploadThatIsSlowButSteadyKeepsItsRoomWhileOthersWait() {
    http.heap.setLendableBytes(0);
    String upload = request(PUBLISH, "x".repeat(200_000));
    client.send(upload.substring(0, 20_000));
    cluster.runFor(millis(100));
    List<SimHttpClient> others =
        Stream.generate(() -> http.connect(node).send(upload.substring(0, 1_000)))
            .limit(3)
            .toList();

    for (int at = 20_000; at < upload.length() && client.isOpen(); at += 40_000) {
      client.send(upload.substring(at, Math.min(upload.length(), at + 40_000)));
      cluster.runFor(seconds(1));
    }

    assertThat(client.received()).startsWith("HTTP/1.1 200");
    others.forEach(each -> each.send(upload.substring(1_000)));
    assertThat(others).allMatch(each -> each.answer().status() == 200);
  }

  @Test
  void largePagesGoOneAtATimeWhileThereIsNoDirectMemoryToBorrow() {
    client.call(PUBLISH, "x".repeat(100_000));
    http.direct.setLendableBytes(0);
    SimHttpClient slow = http.connect(node);
    slow.stopReading();
    slow.send(request(READ + "?from=0", ""));
    cluster.runFor(millis(100));
    SimHttpClient next = http.connect(node).send(request(READ + "?from=0", ""));
    cluster.runFor(seconds(1));
    assertThat(next.received()).isEmpty();
    assertThat(client.call(PUBLISH, "y").status()).isEqualTo(200);

    http.direct.setLendableBytes(1 << 20);
    cluster.runFor(millis(100));

    assertThat(next.received()).startsWith("HTTP/1.1 200");
  }

  @Test
  void moreUploadsThanFitWaitTheirTurn() {
    List<SimHttpClient> crowd = Stream.generate(() -> http.connect(node)).limit(20).toList();
    crowd.forEach(
        each -> each.send(PUBLISH + " HTTP/1.1\r\nHost: x\r\nContent-Length: 100001\r\n\r\n"));
    crowd.forEach(each -> each.send("x".repeat(100_000)));
    cluster.runFor(millis(10));
    assertThat(http.metric(node, BODIES)).isLessThan(SimHttp.BUFFER_BYTES);

    crowd.forEach(each -> each.send("x"));
    crowd.forEach(each -> assertThat(each.answer().status()).isEqualTo(200));
    assertThat(http.metric(node, BODIES)).isZero();
  }

  @Test
  void stalledUploadsDoNotKeepAnotherUsersLongerOneWaitingForLong() {
    HttpAuthorizer greedy =
        (_, _, done) -> done.accept(new HttpAuthorizer.Admitted("greedy", _ -> true));
    for (int i = 0; i < 40; i++) {
      http.connect(node, greedy)
          .send(PUBLISH + " HTTP/1.1\r\nHost: x\r\nContent-Length: 70000\r\n\r\n");
    }
    cluster.runFor(millis(100));
    long beganNanos = cluster.nanos();

    assertThat(client.call(PUBLISH, "x".repeat(100_000)).status()).isEqualTo(200);
    assertThat(cluster.nanos() - beganNanos)
        .isLessThan(2 * ReservationPool.GRACE_NANOS + millis(200));
  }

  @Test
  void moreReadersOfALargeMessageThanFitAreAllServed() {
    client.call(PUBLISH, "x".repeat(200_000));
    List<SimHttpClient> crowd = Stream.generate(() -> http.connect(node)).limit(100).toList();
    crowd.forEach(each -> each.send(request(READ, "")));

    crowd.forEach(each -> assertThat(each.answer().values()).hasSize(1));
    assertThat(http.metric(node, ANSWERS)).isZero();
  }

  @Test
  void stalledReadersOfLargeMessagesHoldUpOnlyLargePagesAndOnlyBriefly() {
    client.call(PUBLISH, "x".repeat(200_000));
    client.call(PUBLISH, "a");
    List<SimHttpClient> stalled = Stream.generate(() -> http.connect(node)).limit(20).toList();
    stalled.forEach(SimHttpClient::stopReading);
    stalled.forEach(each -> each.send(request(READ, "")));
    cluster.runFor(millis(100));

    long beganNanos = cluster.nanos();
    assertThat(client.call(READ + "?from=1", "").values()).containsExactly("a");
    assertThat(client.get("/metrics").status()).isEqualTo(200);
    assertThat(cluster.nanos() - beganNanos).isLessThan(millis(100));

    assertThat(client.call(READ, "").values()).isNotEmpty();
    assertThat(cluster.nanos() - beganNanos).isLessThan(ReservationPool.GRACE_NANOS + millis(200));

    stalled.forEach(SimHttpClient::hangUp);
    cluster.runFor(millis(100));
    assertThat(http.metric(node, ANSWERS)).isZero();
  }

  @Test
  void slowReadersOfABacklogKeepNoOtherReaderWaiting() {
    String value = "x".repeat(4_000);
    IntStream.range(0, 20).forEach(_ -> client.call(PUBLISH, value));
    for (int i = 0; i < 2; i++) {
      SimHttpClient slow = http.connect(node);
      slow.stopReading();
      slow.send(request(READ, ""));
      cluster.runFor(millis(100));
    }
    long beganNanos = cluster.nanos();

    assertThat(client.call(READ, "").values()).startsWith(value);
    assertThat(cluster.nanos() - beganNanos).isLessThan(millis(100));
  }

  @Test
  void readersWhoHangUpAreForgottenAtOnce() {
    for (int i = 0; i < ReadRoutes.MAX_READERS; i++) {
      http.connect(node).send(request(READ + "?wait=60", "")).hangUp();
    }
    cluster.runFor(millis(100));

    assertThat(client.call(READ + "?wait=0", "").status()).isEqualTo(200);
  }

  private static String batch(int messages) {
    return "{\"messages\":[" + "{\"value\":\"x\"},".repeat(messages - 1) + "{\"value\":\"x\"}]}";
  }
}
