package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.door.Numbering;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device can rely on. */
class PublishRoutesTest {
  private static final String ONE = "POST /v1/streams/scans/messages";
  private static final String MANY = "POST /v1/streams/scans/batches";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient device = http.connect(cluster.followersOf("scans").getFirst());

  @Test
  void aRetryIsStoredOnce() {
    assertThat(scan(device, 0, "a").body()).isEqualTo("{\"offset\":0,\"duplicate\":false}");
    assertThat(scan(device, 1, "b").body()).isEqualTo("{\"offset\":1,\"duplicate\":false}");
    assertThat(scan(device, 1, "b").body()).isEqualTo("{\"offset\":1,\"duplicate\":true}");

    assertThat(cluster.readAll("scans")).containsExactly("a", "b");
  }

  @Test
  void aClientThatHangsUpWhileItsStreamIsLookedForStopsNothing() {
    SimHttpClient impatient = http.connect(cluster.followersOf("scans").getFirst());
    impatient.send(SimHttpClient.request("POST /v1/streams/missing/messages", "a"));
    cluster.runFor(Nanos.millis(100));
    impatient.hangUp();
    cluster.runFor(Nanos.seconds(2));

    assertThat(scan(device, 0, "a").status()).isEqualTo(200);
  }

  @Test
  void aFirstAttemptIsNotCalledADuplicateOfItself() {
    var leader = cluster.leaderOf("scans");
    leader.host().cutTo(cluster.followersOf("scans").getFirst().host());

    device.send(SimHttpClient.request(ONE, "a", "Producer-Id: scanner-7", "Sequence: 0"));
    cluster.runFor(Nanos.millis(100));
    leader.crash();

    assertThat(device.answer().status()).isEqualTo(504);
    assertThat(scan(device, 0, "a").body()).isEqualTo("{\"offset\":0,\"duplicate\":true}");
  }

  @Test
  void aRetryFromLongAgoIsADuplicateWhoseOffsetIsForgotten() {
    for (int sequence = 0; sequence < 50; sequence++) {
      scan(device, sequence, "scan");
    }

    assertThat(scan(device, 0, "scan").body()).isEqualTo("{\"offset\":null,\"duplicate\":true}");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1 << 30, Integer.MAX_VALUE - 1})
  void aGapIsRefusedWithTheSequenceExpected(int sequence) {
    scan(device, 0, "a");

    ReceivedResponse gap = scan(device, sequence, "c");

    assertThat(gap.status()).isEqualTo(409);
    assertThat(gap.head()).contains("application/problem+json");
    assertThat(gap.text("/expected")).isEqualTo("1");
    assertThat(cluster.readAll("scans")).containsExactly("a");
  }

  @Test
  void aRetryIsRecognisedAfterAFailoverAndAfterAPowerCutOfEveryNode() {
    scan(device, 0, "a");

    cluster.leaderOf("scans").crash();
    assertThat(scan(http.connect(cluster.leaderOf("scans")), 0, "a").text("/duplicate"))
        .isEqualTo("true");

    cluster.nodes().stream().filter(SimNode::isRunning).forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitReady();
    assertThat(scan(http.connect(cluster.node(2)), 0, "a").text("/duplicate")).isEqualTo("true");
    assertThat(cluster.readAll("scans")).containsExactly("a");
  }

  @Test
  void aTruckSendsItsWholeBacklogAndOnlyWhatIsNewIsStored() {
    scan(device, 0, "a");
    scan(device, 1, "b");

    assertThat(upload(0, "a", "b", "c", "d").body())
        .isEqualTo("{\"offset\":2,\"duplicate\":false,\"stored\":2,\"duplicates\":2}");
    assertThat(upload(0, "a", "b", "c", "d").body())
        .isEqualTo("{\"offset\":0,\"duplicate\":true,\"stored\":0,\"duplicates\":4}");
    assertThat(scan(device, 3, "d").body()).isEqualTo("{\"offset\":3,\"duplicate\":true}");
    assertThat(upload(5, "f", "g").text("/expected")).isEqualTo("4");

    assertThat(cluster.readAll("scans")).containsExactly("a", "b", "c", "d");
  }

  @Test
  void withNoMajorityTheOutcomeIsCalledUnknownAndARetrySettlesIt() {
    cluster.followersOf("scans").forEach(follower -> follower.disk().freeze());

    assertThat(scan(device, 0, "a").status()).isEqualTo(504);

    cluster.nodes().forEach(node -> node.disk().thaw());
    cluster.runFor(seconds(2));
    assertThat(scan(device, 0, "a").status()).isEqualTo(200);
    assertThat(cluster.readAll("scans")).containsExactly("a");
  }

  @Test
  void oneUserCannotTakeOverAnothersProducerId() {
    HttpAuthorizer byHeader =
        (name, _, done) -> done.accept(new HttpAuthorizer.Admitted(String.valueOf(name)));
    SimHttpClient shared = http.connect(cluster.node(1), byHeader);

    shared.call(ONE, "ours", "Authorization: ab", "Producer-Id: c", "Sequence: 0");
    shared.call(ONE, "theirs", "Authorization: x", "Producer-Id: c", "Sequence: 0");
    shared.call(ONE, "a trick", "Authorization: a", "Producer-Id: bc", "Sequence: 0");

    assertThat(cluster.readAll("scans")).containsExactly("ours", "theirs", "a trick");
  }

  /** From {@code printf 'http 5 depotscanner-7' | sha256sum}. */
  @Test
  void aProducersKeyIsTheSameInEveryVersion() {
    assertThat(Numbering.keyOf("depot", "scanner-7")).isEqualTo(0x2b4ae8da270eca3cL);
  }

  @Test
  void aStreamThatGetsNumberedBatchesWithSeveralKeysGrowsOnlyToAMultiple() {
    String grow = "PUT /v1/streams/scans/partitions";
    assertThat(device.call(grow, "{\"partitions\":2}").status()).isEqualTo(204);
    String batch =
        IntStream.range(0, 10)
            .mapToObj(key -> "{\"key\":\"" + key + "\",\"value\":\"a\"}")
            .collect(Collectors.joining(",", "{\"messages\":[", "]}"));
    assertThat(device.call(MANY, batch, "Producer-Id: gate", "Sequence: 0").status())
        .isEqualTo(200);

    var refused = device.call(grow, "{\"partitions\":3}");

    assertThat(refused.status()).isEqualTo(409);
    assertThat(refused.body()).contains("Give it 4, 6 or another multiple of 2.");
    assertThat(device.call(grow, "{\"partitions\":4}").status()).isEqualTo(204);
  }

  @Test
  void aDeviceThatNamesNoPartitionKeepsToTheFirstWhenMoreAreAdded() {
    scan(device, 0, "a");
    assertThat(device.call("PUT /v1/streams/scans/partitions", "{\"partitions\":2}").status())
        .isEqualTo(204);

    assertThat(scan(device, 0, "a").body()).isEqualTo("{\"offset\":0,\"duplicate\":true}");
    assertThat(scan(device, 1, "b").status()).isEqualTo(200);
    assertThat(device.call(ONE, "c").status()).isEqualTo(200);
    assertThat(device.get("/v1/streams/scans/messages?partition=0").values())
        .containsExactly("a", "b", "c");
    assertThat(device.get("/v1/streams/scans/messages?partition=1&wait=0").values()).isEmpty();
  }

  @Test
  void aNewDeviceIsToldToTryAgainWhenThereIsNoRoomForIt() {
    var small = Simulation.setup(3).maxProducers(1).start().withStream("scans");
    SimHttpClient client = new SimHttp(small).connect(small.followersOf("scans").getFirst());
    assertThat(scan(client, 0, "a").status()).isEqualTo(200);
    small.runFor(Nanos.seconds(1));

    var refused = client.call(ONE, "b", "Producer-Id: another", "Sequence: 0");

    assertThat(refused.status()).isEqualTo(503);
    assertThat(refused.body()).contains("no room to remember another producer");
    assertThat(scan(client, 1, "c").status()).isEqualTo(200);
  }

  @Test
  void aReaderMustNameAPartitionIfThereAreSeveral() {
    device.call("PUT /v1/streams/trucks", "{\"partitions\":3}");

    assertThat(device.get("/v1/streams/trucks/messages?wait=0").status()).isEqualTo(400);
    assertThat(device.call("POST /v1/streams/trucks/messages?partition=3", "a").status())
        .isEqualTo(400);
    device.call("POST /v1/streams/trucks/messages?partition=2", "a");

    assertThat(device.get("/v1/streams/trucks/messages?partition=2").values()).containsExactly("a");
    assertThat(device.get("/v1/streams/trucks/messages?partition=0&wait=0").values()).isEmpty();
  }

  @Test
  void creatingAStreamCanBeRepeatedButNotChanged() {
    assertThat(device.call("PUT /v1/streams/t", "{\"maxMessageBytes\":100}").status())
        .isEqualTo(201);
    assertThat(device.call("PUT /v1/streams/t", "").status()).isEqualTo(200);
    assertThat(device.call("PUT /v1/streams/t", "{\"partitions\":2}").status()).isEqualTo(409);
    assertThat(device.call("PUT /v1/streams/t", "{\"partition\":2}").status()).isEqualTo(400);

    assertThat(device.call("POST /v1/streams/t/messages", "x".repeat(101)).status()).isEqualTo(413);
    assertThat(device.call("DELETE /v1/streams/t", "").status()).isEqualTo(204);
    assertThat(device.call("POST /v1/streams/t/messages", "a").status()).isEqualTo(404);
  }

  @Test
  void fullDisksRefusePlainlyAndTakeMessagesAgainOnceRetentionHasMadeRoom() {
    cluster.nodes().forEach(node -> node.disk().setCapacityBytes(8 << 20));
    int sequence = 0;
    ReceivedResponse last = scan(device, sequence, "a");
    // A checkpoint can give some room back, so the disks are filled until they stay full.
    do {
      while (last.status() == 200) {
        sequence++;
        last = scan(device, sequence, "x".repeat(8000));
      }
      assertThat(last.status()).isEqualTo(507);
      cluster.runFor(seconds(2));
      last = scan(device, sequence, "x".repeat(8000));
    } while (last.status() == 200);
    assertThat(last.status()).isEqualTo(507);
    ReceivedResponse status = device.get("/v1/status");
    assertThat(status.text("/health")).isEqualTo("unavailable");
    assertThat(status.text("/reason")).contains("no room for messages", "full disk");

    assertThat(device.call("PATCH /v1/streams/scans", "{\"retentionBytes\":100000}").status())
        .isEqualTo(204);
    cluster.runFor(seconds(90));

    assertThat(scan(http.connect(cluster.node(1)), sequence, "a").status()).isEqualTo(200);
  }

  @Test
  void aMalformedRequestStoresNothing() {
    assertThat(device.call(ONE, "a", "Producer-Id: scanner").status()).isEqualTo(400);
    assertThat(device.call(ONE, "a", "Producer-Id: s", "Sequence: -1").status()).isEqualTo(400);
    assertThat(upload(Integer.MAX_VALUE - 1, "a", "b").status()).isEqualTo(400);
    for (String body :
        new String[] {
          "",
          "[]",
          "{\"messages\":[]}",
          "{\"messages\":[{}]}",
          "{\"messages\":[{\"value\":null}]}",
          "{\"messages\":[{\"value\":\"a\"},{\"value\":1}]}",
          "{\"messages\":[{\"value\":\"a\",\"valueBase64\":\"YQ==\"}]}",
          "{\"messages\":[{\"valueBase64\":\"?\"}]}",
          "{\"messages\":[{\"value\":\"a\"}]",
          "{\"messages\":[{\"value\":\"a\"}]}{}"
        }) {
      assertThat(device.call(MANY, body).status()).as(body).isEqualTo(400);
    }

    assertThat(cluster.readAll("scans")).isEmpty();
  }

  @Test
  void aCompactedStreamTakesTombstonesAndNoMessageWithoutAKey() {
    String compact = "{\"settings\":{\"cleanup.policy\":\"compact\"}}";
    assertThat(device.call("PATCH /v1/streams/scans", compact).status()).isEqualTo(204);

    assertThat(device.call(ONE + "?key=p7", "loaded").status()).isEqualTo(200);
    String tombstone = "{\"key\":\"p7\",\"value\":null}";
    assertThat(device.call(MANY, "{\"messages\":[" + tombstone + "]}").status()).isEqualTo(200);
    ReceivedResponse keyless = device.call(ONE, "a");
    String mixed = "{\"messages\":[" + tombstone + ",{\"value\":\"a\"}]}";

    assertThat(keyless.status()).isEqualTo(400);
    assertThat(keyless.body()).contains("without a key");
    assertThat(device.call(MANY, mixed).status()).isEqualTo(400);
    ReceivedResponse page = device.call("GET /v1/streams/scans/messages", "");
    assertThat(page.text("/endOffset")).isEqualTo("2");
    assertThat(page.json().at("/messages/1/value").isNull()).isTrue();
  }

  private static ReceivedResponse scan(SimHttpClient via, int sequence, String text) {
    return via.call(ONE, text, "Producer-Id: scanner-7", "Sequence: " + sequence);
  }

  private ReceivedResponse upload(int sequence, String... texts) {
    String body =
        Arrays.stream(texts)
            .map(text -> "{\"value\":\"" + text + "\"}")
            .collect(joining(",", "{\"messages\":[", "]}"));
    return device.call(MANY, body, "Producer-Id: scanner-7", "Sequence: " + sequence);
  }
}
