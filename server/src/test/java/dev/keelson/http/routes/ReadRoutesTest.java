package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads through a node that does not lead the partition. */
class ReadRoutesTest {
  private static final String MESSAGES = "/v1/streams/scans/messages";
  private static final String EVENTS = "Accept: text/event-stream";
  private static final String BROWSER = "Cache-Control: no-cache";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode follower = cluster.followersOf("scans").getFirst();
  private final SimHttpClient reader = http.connect(follower);

  @Test
  void aPageCanBeginAnywhere() {
    save("a", "b", "c");

    assertThat(reader.get(MESSAGES).values()).containsExactly("a", "b", "c");
    assertThat(reader.get(MESSAGES + "?from=-2").values()).containsExactly("b", "c");
    assertThat(reader.get(MESSAGES + "?from=-9").values()).containsExactly("a", "b", "c");
    assertThat(reader.get(MESSAGES + "?from=end&wait=0").text("/next")).isEqualTo("3");
    ReceivedResponse middle = reader.get(MESSAGES + "?from=1&limit=1");
    assertThat(middle.values()).containsExactly("b");
    assertThat(middle.text("/next")).isEqualTo("2");
  }

  @Test
  void aReaderThroughAnotherNodeGetsOver100MegabytesASecond() {
    for (int i = 0; i < 40; i++) {
      save("x".repeat(900_000));
    }
    long startNanos = follower.loop().nanos();

    for (int i = 0; i < 40; i++) {
      assertThat(reader.get(MESSAGES + "?limit=1&from=" + i).values()).hasSize(1);
    }

    assertThat(follower.loop().nanos() - startNanos).isLessThan(millis(360));
  }

  @Test
  void aPageCanBeginAtATimeEvenWithinABatch() {
    saveAt(1000, 2000, 3000);
    saveAt(5000, 4000);

    for (SimHttpClient each : List.of(reader, http.connect(cluster.leaderOf("scans")))) {
      String from = MESSAGES + "?wait=0&from=1970-01-01T";
      assertThat(each.get(from + "00:00:00Z").values()).hasSize(5);
      assertThat(each.get(from + "01:00:01.5+01:00&limit=2").values())
          .containsExactly("2000", "3000");
      assertThat(each.get(from + "00:00:05Z").values()).containsExactly("5000", "4000");
      assertThat(each.get(from + "00:00:06Z").text("/next")).isEqualTo("5");
      assertThat(each.get(from + "00:00").status()).isEqualTo(400);
    }
  }

  @Test
  void aTimeThatHasExpiredBeginsAtWhatIsLeft() {
    saveAt(1000, 2000, 3000);
    cluster.trimBefore(cluster.partitionOf("scans"), 2);
    cluster.runFor(millis(100));

    assertThat(reader.get(MESSAGES + "?from=1970-01-01T00:00:01Z").values())
        .containsExactly("3000");
  }

  @Test
  void aTimeThatFallsInALongAbortedTransactionBeginsAtALaterMessage() {
    var aborted = new Transaction(16, 0);
    for (int i = 0; i < 12; i++) {
      store(SimBatches.transactional(16, (short) 0, i, 2000, "x".repeat(500_000)));
    }
    store(TransactionalBatches.marker(aborted, false, 2000));
    saveAt(1000, 3000);

    assertThat(reader.get(MESSAGES + "?from=1970-01-01T00:00:02Z").values())
        .containsExactly("3000");
    assertThat(reader.get(MESSAGES + "?from=1970-01-01T00:00:04Z").values()).isEmpty();
  }

  @Test
  void aTimeThatLiesBeyondAnOpenTransactionSkipsNoneOfIt() {
    saveAt(1000);
    store(SimBatches.transactional(16, (short) 0, 0, 1000, "open"));
    saveAt(2000);
    saveAt(3000, 4000);

    ReceivedResponse page = reader.get(MESSAGES + "?wait=0&from=1970-01-01T00:00:03Z");

    assertThat(page.values()).isEmpty();
    assertThat(page.text("/next")).isEqualTo("3");
    store(TransactionalBatches.marker(new Transaction(16, 0), true, 5000));
    assertThat(reader.get(MESSAGES + "?from=" + page.text("/position")).values())
        .containsExactly("3000", "4000");
  }

  @Test
  void aPageThatBeginsBeyondAnOpenTransactionGivesTheSameEndAsAnyOther() {
    saveAt(1000);
    store(SimBatches.transactional(16, (short) 0, 0, 1000, "open"));
    saveAt(2000);

    for (SimHttpClient each : List.of(reader, http.connect(cluster.leaderOf("scans")))) {
      assertThat(List.of("1970-01-01T00:00:09Z", "2", "start"))
          .map(from -> each.get(MESSAGES + "?wait=0&from=" + from).text("/endOffset"))
          .containsOnly("1");
    }
  }

  /** Nothing here confirms that the transaction is undecided, so it may have committed. */
  @Test
  void noAnswerPutsTheEndBeyondAnOpenTransaction() {
    save("a", "b");
    store(SimBatches.transactional(16, (short) 0, 0, 1000, "open"));
    assertThat(reader.get(MESSAGES + "?from=0").text("/endOffset")).isEqualTo("2");
    assertThat(reader.get(MESSAGES + "?from=9").text("/endOffset")).isEqualTo("2");

    cluster.runFor(seconds(20));

    assertThat(reader.get(MESSAGES + "?from=0").status()).isEqualTo(503);
    store(TransactionalBatches.marker(new Transaction(16, 0), true, 5000));
    assertThat(reader.get(MESSAGES + "?from=0").values()).containsExactly("a", "b", "open");
  }

  private void store(ByteBuffer batch) {
    long scans = cluster.partitionOf("scans");
    follower.loop().execute(() -> follower.core().partitions().publish(scans, 0, batch, _ -> {}));
    cluster.runFor(millis(100));
  }

  @Test
  void anOffsetThatIsGoneIsRefusedRatherThanSkipped() {
    save("a", "b", "c");
    cluster.trimBefore(cluster.partitionOf("scans"), 2);
    cluster.runFor(millis(100));

    ReceivedResponse gone = reader.get(MESSAGES + "?from=1");

    assertThat(gone.status()).isEqualTo(416);
    assertThat(gone.text("/startOffset")).isEqualTo("2");
    assertThat(reader.get(MESSAGES + "?from=4").status()).isEqualTo(416);
    assertThat(reader.get(MESSAGES + "?from=start").values()).containsExactly("c");
  }

  @Test
  void aLongPollWaitsForTheNextMessage() {
    reader.send(SimHttpClient.request("GET " + MESSAGES + "?from=0&wait=60", ""));
    cluster.runFor(seconds(45));
    assertThat(reader.received()).isEmpty();

    save("a");

    assertThat(reader.received()).contains("\"value\":\"a\"");
  }

  @Test
  void aLongPollEndsWhenItsOwnWaitDoes() {
    http.connect(follower).send(SimHttpClient.request("GET " + MESSAGES + "?wait=60", ""));
    long beganNanos = cluster.nanos();

    assertThat(reader.get(MESSAGES + "?wait=2").values()).isEmpty();
    assertThat(cluster.nanos() - beganNanos).isBetween(seconds(2), millis(2100));
  }

  @Test
  void eventsGoOnThroughAFailoverWithNoGapAndNoRepeat() {
    save("a");
    reader.send(SimHttpClient.request("GET " + MESSAGES, "", EVENTS)).awaitText("\"a\"");

    cluster.leaderOf("scans").cutPower();
    cluster.runFor(seconds(1));
    save("b", "c");

    reader.awaitText("\"c\"");
    assertThat(reader.received()).containsOnlyOnce("\"a\"").containsOnlyOnce("\"b\"");
    assertThat(reader.received())
        .containsSubsequence("id: 0.", "\ndata", "id: 1.", "\ndata", "id: 2.", "\ndata");
  }

  @Test
  void aNodeThatIsCutOffSendsItsReadersElsewhereAtOnce() {
    follower.host().isolate();
    cluster.runFor(seconds(5));
    long beganNanos = cluster.nanos();

    assertThat(reader.get(MESSAGES).status()).isEqualTo(503);
    assertThat(cluster.nanos() - beganNanos).isLessThan(millis(100));
  }

  /** An EventSource comes back when its events end, but gives up at any status other than 200. */
  @Test
  void aNodeThatIsCutOffTellsABrowserInAnEventSoThatItComesBack() {
    follower.host().isolate();
    cluster.runFor(seconds(5));

    reader.send(SimHttpClient.request("GET " + MESSAGES, "", EVENTS, BROWSER, "Last-Event-ID: -1"));

    reader.awaitText("urn:keelson:unavailable");
    assertThat(reader.received())
        .startsWith("HTTP/1.1 200")
        .contains("text/event-stream", "event: problem\ndata: {")
        .endsWith("}\n\n");
    cluster.runFor(seconds(5));
    assertThat(reader.isOpen()).isFalse();
    assertThat(http.connect(follower).get(MESSAGES, EVENTS).status()).isEqualTo(503);
    assertThat(http.connect(follower).get(MESSAGES, BROWSER).status()).isEqualTo(503);
  }

  @Test
  void aBrowserWhoseSignInMustWaitIsToldInAnEvent() {
    HttpAuthorizer busy = (_, _, done) -> done.accept(new HttpAuthorizer.Busy());

    assertThat(http.connect(follower, busy).get(MESSAGES, EVENTS, BROWSER).status()).isEqualTo(200);
  }

  @Test
  void refusalThatIsFinalStopsABrowser() {
    assertThat(reader.get("/v1/streams/nowhere/messages", EVENTS, BROWSER).status()).isEqualTo(404);
  }

  @Test
  void aClientThatReconnectsResumesAfterItsLastEventEvenIfItHadNoMessage() {
    save("a");
    reader.send(SimHttpClient.request("GET " + MESSAGES + "?from=end", "", EVENTS));
    reader.awaitText("id: 0.");
    reader.hangUp();
    save("b");

    SimHttpClient again = http.connect(follower);
    again.send(
        SimHttpClient.request("GET " + MESSAGES + "?from=end", "", EVENTS, "Last-Event-ID: 0"));

    again.awaitText("\"b\"");
    assertThat(again.received()).doesNotContain("\"a\"");
  }

  @Test
  void eventsEndWhenThePermissionIsTakenAway() {
    var allowed = new AtomicBoolean(true);
    HttpAuthorizer authorizer =
        (_, _, done) ->
            done.accept(
                allowed.get()
                    ? new HttpAuthorizer.Admitted("ada")
                    : new HttpAuthorizer.Forbidden("ada"));
    SimHttpClient ada = http.connect(follower, authorizer);
    ada.send(SimHttpClient.request("GET " + MESSAGES, "", EVENTS)).awaitText("id: -1");

    allowed.set(false);
    save("a secret");

    ada.awaitText("event: problem");
    assertThat(ada.received()).doesNotContain("secret");
    assertThat(ada.isOpen()).isFalse();
  }

  @Test
  void eventsEndWhenTheStreamIsDeleted() {
    reader.send(SimHttpClient.request("GET " + MESSAGES, "", EVENTS)).awaitText("id: -1");

    http.connect(follower).call("DELETE /v1/streams/scans", "");

    reader.awaitText("urn:keelson:no-such-stream");
  }

  @Test
  void aCrowdOfReadersCostsTheLeaderOneCopyOfAMessage() {
    List<SimHttpClient> crowd = Stream.generate(() -> http.connect(follower)).limit(200).toList();
    crowd.forEach(each -> each.send(SimHttpClient.request("GET " + MESSAGES, "", EVENTS)));
    cluster.runFor(seconds(1));
    long sentBefore = cluster.leaderOf("scans").host().sentBytes();

    save("x".repeat(50_000));

    crowd.forEach(each -> each.awaitText("\ndata: {\"offset\":0,"));
    assertThat(cluster.leaderOf("scans").host().sentBytes() - sentBefore).isLessThan(4 * 50_000);
  }

  @Test
  void readersThatOneBatchWakesEachGetThePageThatTheyAskedFor() {
    List<SimHttpClient> crowd = Stream.generate(() -> http.connect(follower)).limit(60).toList();
    for (int i = 0; i < crowd.size(); i++) {
      crowd.get(i).send(SimHttpClient.request("GET " + MESSAGES + "?limit=" + (1 + i / 20), ""));
    }
    cluster.runFor(seconds(1));

    saveAt(1, 2, 3);

    for (int i = 0; i < crowd.size(); i++) {
      crowd.get(i).awaitText("endOffset");
      assertThat(crowd.get(i).received()).contains("\"next\":" + (1 + i / 20) + ",");
    }
  }

  @Test
  void aLeaderAnswersOnlySoManyReadsFromOtherNodesAtOnce() {
    save("x".repeat(50_000));
    var answers = new ArrayList<ReadResult>();

    for (int i = 0; i < 1000; i++) {
      cluster.read(follower, cluster.partitionOf("scans"), 0, 1 << 20, 0, answers::add);
    }
    cluster.await("every answer", () -> answers.size() == 1000);

    assertThat(answers).filteredOn(ReadResult.Batches.class::isInstance).hasSizeBetween(1, 200);
  }

  /** Saves one batch, of messages whose values are their timestamps. */
  private void saveAt(int... timesMillis) {
    String messages =
        IntStream.of(timesMillis)
            .mapToObj(time -> "{\"value\":\"%d\",\"timestamp\":%d}".formatted(time, time))
            .collect(Collectors.joining(",", "{\"messages\":[", "]}"));
    assertThat(reader.call("POST /v1/streams/scans/batches", messages).status()).isEqualTo(200);
  }

  private void save(String... texts) {
    for (String text : List.of(texts)) {
      cluster.publish("scans", text);
      cluster.runFor(millis(50));
    }
  }
}
