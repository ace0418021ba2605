package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A device that has nothing but curl, against real nodes. */
@Timeout(180)
class CurlIT {
  private static final LocalCluster CLUSTER = LocalCluster.ofNodes(3).start();

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void aScannerRetriesUnderItsOwnNameAcrossTheDeathOfTheLeader() {
    assertThat(curl(1, "/v1/streams/scans", "-X", "PUT").status()).isEqualTo(201);
    assertThat(scan(2, 0, "parcel 7").body()).isEqualTo("{\"offset\":0,\"duplicate\":false}");
    assertThat(scan(3, 2, "parcel 9").text("/expected")).isEqualTo("1");

    int leader = Integer.parseInt(curl(1, "/v1/streams/scans").text("/partitions/0/log/leader"));
    int other = leader % 3 + 1;
    CLUSTER.node(leader).kill();
    assertThat(scan(other, 0, "parcel 7").body()).isEqualTo("{\"offset\":0,\"duplicate\":true}");
    assertThat(scan(other, 1, "parcel 8").text("/offset")).isEqualTo("1");

    CLUSTER.startAll();
    String backlog = "{\"messages\":[{\"value\":\"parcel 8\"},{\"value\":\"parcel 9\"}]}";
    assertThat(post(leader, "/v1/streams/scans/batches", 1, backlog).body())
        .isEqualTo("{\"offset\":2,\"duplicate\":false,\"stored\":1,\"duplicates\":1}");
    assertThat(curl(leader, "/v1/streams/scans/messages?from=0").values())
        .containsExactly("parcel 7", "parcel 8", "parcel 9");
  }

  @Test
  void whatGoesInByOneProtocolComesOutOfTheOtherInOneOrder() {
    curl(1, "/v1/streams/mixed", "-X", "PUT");
    String brokers = CLUSTER.bootstrapServers();
    String padded = "kcat " + "z".repeat(500);

    post(2, "/v1/streams/mixed/messages", 0, "curl 1");
    Ran.program(padded + "\n", "kcat", "-P", "-b", brokers, "-t", "mixed", "-z", "zstd").output();
    post(3, "/v1/streams/mixed/messages", 1, "curl 2");

    assertThat(curl(1, "/v1/streams/mixed/messages").values())
        .containsExactly("curl 1", padded, "curl 2");
    assertThat(Ran.program("", "kcat", "-C", "-e", "-b", brokers, "-t", "mixed").output().lines())
        .containsExactly("curl 1", padded, "curl 2");
  }

  @Test
  void aLargeBinaryBodyComesBackAsItWasSent() {
    curl(1, "/v1/streams/photos", "-X", "PUT", "-d", "{\"maxMessageBytes\":4000000}");
    byte[] photo = new byte[3_000_000];
    new Random(1).nextBytes(photo);
    String url = CLUSTER.node(2).httpUri("/v1/streams/photos/messages").toString();

    Ran.program(photo, List.of("curl", "-sSf", "--retry", "20", "--data-binary", "@-", url))
        .output();

    String returned = curl(3, "/v1/streams/photos/messages").text("/messages/0/valueBase64");
    assertThat(Base64.getDecoder().decode(returned)).isEqualTo(photo);
  }

  @Test
  void eventsArriveAsTheyAreSaved() throws Exception {
    curl(1, "/v1/streams/live", "-X", "PUT");
    post(1, "/v1/streams/live/messages", 0, "seen before");
    String url = CLUSTER.node(2).httpUri("/v1/streams/live/messages").toString();
    var command = new ProcessBuilder("curl", "-sN", url);
    command.command().addAll(List.of("-H", "Accept: text/event-stream", "-H", "Last-Event-ID: 0"));
    Process listener = command.start();
    try (var events = listener.inputReader()) {
      assertThat(events.readLine()).startsWith("id: 0.");
      assertThat(events.readLine()).isEmpty();

      post(3, "/v1/streams/live/messages", 1, "news");

      assertThat(events.readLine()).startsWith("id: 1.");
      assertThat(events.readLine()).startsWith("data: {\"offset\":1,").endsWith("\"news\"}");
    } finally {
      listener.destroy();
    }
  }

  @Test
  void anErrorIsAProblemDocument() {
    ReceivedResponse missing = curl(1, "/v1/streams/nothing/messages", "-d", "x");

    assertThat(missing.status()).isEqualTo(404);
    assertThat(missing.head()).contains("content-type: application/problem+json");
    assertThat(missing.text("/type")).isEqualTo("urn:keelson:no-such-stream");
    assertThat(curl(1, "/healthz", "--head").status()).isEqualTo(200);
  }

  private static ReceivedResponse scan(int node, int sequence, String text) {
    return post(node, "/v1/streams/scans/messages", sequence, text);
  }

  private static ReceivedResponse post(int node, String path, int sequence, String body) {
    return curl(node, path, "-H", "Producer-Id: s7", "-H", "Sequence: " + sequence, "-d", body);
  }

  /** Sends a request again after 503 and 504, as a device should. */
  private static ReceivedResponse curl(int node, String path, String... options) {
    var command = new ArrayList<>(List.of("curl", "-sSi"));
    command.addAll(List.of(options));
    command.add(CLUSTER.node(node).httpUri(path).toString());
    while (true) {
      String[] parts = Ran.program(new byte[0], command).output().split("\r\n\r\n", 2);
      var answer = ReceivedResponse.of(parts[0], parts[1]);
      if (answer.status() != 503 && answer.status() != 504) {
        return answer;
      }
    }
  }
}
