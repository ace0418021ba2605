package dev.keelson.http;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.coordinator.StateTopic;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Unless a test says otherwise, each request has a new connection, and so nothing else dates it.
 */
class ConditionalChangeTest {
  private static final String SCANS = "/v1/streams/scans";
  private static final String GROUP = "/v1/groups/night";
  private static final String SHORT = "{\"retentionMillis\":1000}";
  private static final String UNLIMITED = "{\"retentionMillis\":-1}";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);

  private String read(String path, String field) {
    return http.connect(cluster.node(1)).call("GET " + path, "").text(field);
  }

  private int send(String line, String body, String... headers) {
    return http.connect(cluster.node(2))
        .send(SimHttpClient.bareRequest(line, body, headers))
        .answer()
        .status();
  }

  private String ifUnchanged(String path) {
    return "If-Match: " + read(path, "/etag");
  }

  @ParameterizedTest
  @CsvSource({
    "PATCH, '', {}",
    "PUT, /partitions, {\"partitions\":2}",
    "DELETE, /pins, ''",
    "DELETE, '', ''"
  })
  void streamIsChangedOnlyWithATagFromAfterItsLastChange(String method, String part, String body) {
    String old = ifUnchanged(SCANS);
    assertThat(send("PATCH " + SCANS, UNLIMITED)).isEqualTo(204);

    assertThat(send(method + " " + SCANS + part, body, old)).isEqualTo(412);
    assertThat(send(method + " " + SCANS + part, body, ifUnchanged(SCANS))).isEqualTo(204);
  }

  @Test
  void changeThatLeftTheSettingsAsTheyWereStillOvertakes() {
    send("PATCH " + SCANS, UNLIMITED);
    String old = ifUnchanged(SCANS);
    send("PATCH " + SCANS, UNLIMITED);

    assertThat(send("PATCH " + SCANS, SHORT, old)).isEqualTo(412);
    assertThat(read(SCANS, "/retentionMillis")).isEqualTo("-1");
  }

  @Test
  void tagOutlivesPublishesAndChangesOfOtherStreams() {
    String tag = ifUnchanged(SCANS);
    send("POST " + SCANS + "/messages", "parcel");
    send("PUT /v1/streams/other", "");

    assertThat(send("PATCH " + SCANS, UNLIMITED, tag)).isEqualTo(204);
  }

  @Test
  void creationThatMustBeTheFirstIsRefusedIfTheStreamExists() {
    assertThat(send("PUT /v1/streams/new", "", "If-None-Match: *")).isEqualTo(201);
    assertThat(send("PUT /v1/streams/new", "", "If-None-Match: *")).isEqualTo(412);
  }

  @Test
  void deletionSparesAStreamThatWasMadeAgain() {
    String old = ifUnchanged(SCANS);
    assertThat(send("DELETE " + SCANS, "", old)).isEqualTo(204);
    assertThat(send("DELETE " + SCANS, "", old)).isEqualTo(404);
    assertThat(send("DELETE " + SCANS, "", "If-Match: \"none\"")).isEqualTo(404);
    cluster.withStream("scans");

    assertThat(send("DELETE " + SCANS, "", old)).isEqualTo(412);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"*|204", "\"a,b\", TAG|204", "W/TAG|412", "\"none\"|412", "none|400", "TAG x|400"})
  void ifMatchIsReadAsRfc9110Says(String value, int status) {
    String header = "If-Match: " + value.replace("TAG", read(SCANS, "/etag"));

    assertThat(send("PATCH " + SCANS, UNLIMITED, header)).isEqualTo(status);
  }

  @Test
  void groupIsChangedOnlyWithTheTagOfItsPresentOffsets() {
    String reset = "POST " + GROUP + "/reset";
    String rewind = "{\"stream\":\"scans\",\"offset\":0}";
    send("POST " + SCANS + "/messages", "parcel");
    assertThat(send(reset, rewind, "If-Match: *")).isEqualTo(200);
    String old = ifUnchanged(GROUP);
    assertThat(send(reset, "{\"to\":\"latest\"}", old)).isEqualTo(200);

    assertThat(send(reset, rewind, old)).isEqualTo(412);
    assertThat(send("DELETE " + GROUP, "", old)).isEqualTo(412);
    assertThat(send("DELETE " + GROUP, "", ifUnchanged(GROUP))).isEqualTo(204);
  }

  @Test
  void changeWithNoTagOnAConnectionOlderThanAnotherChangeMustBeAskedForAgain() {
    SimHttpClient old = http.connect(cluster.node(3));
    send("PATCH " + SCANS, UNLIMITED);
    cluster.runFor(seconds(2));

    assertThat(old.call("PATCH " + SCANS, SHORT).status()).isEqualTo(503);
    assertThat(read(SCANS, "/retentionMillis")).isEqualTo("-1");
    cluster.runFor(seconds(2));
    assertThat(old.call("PATCH " + SCANS, SHORT).status()).isEqualTo(204);
  }

  @Test
  void internalStreamCanBeUnpinnedButNotDeleted() {
    cluster.withTopics(
        List.of(new NewTopic("__mqtt", 1, NewTopic.DEFAULT_REPLICAS, StateTopic.COMPACTED)));

    assertThat(send("DELETE /v1/streams/__mqtt/pins", "")).isEqualTo(204);
    assertThat(send("DELETE /v1/streams/__mqtt", "", "If-Match: *")).isBetween(400, 499);
  }

  @Test
  void putWithIfMatchFindsAStreamButCreatesNone() {
    assertThat(send("PUT " + SCANS, "", "If-Match: *")).isEqualTo(200);
    assertThat(send("PUT " + SCANS, "", "If-Match: \"other\"")).isEqualTo(412);
    assertThat(send("PUT /v1/streams/new", "", "If-Match: *")).isEqualTo(412);
    assertThat(cluster.metadata().topic("new")).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE /v1/streams/scans|''|/v1/streams/scans",
        "PATCH /v1/streams/scans|{\"retentionMillis\":1000}|/v1/streams/scans",
        "PATCH /v1/streams/scans|{\"retentionBytes\":100000}|/v1/streams/scans",
        "PATCH /v1/streams/scans|{\"settings\":{\"cleanup.policy\":\"compact\"}}|/v1/streams/scans",
        "POST /v1/groups/night/reset|{\"to\":\"latest\"}|/v1/groups/night",
        "DELETE /v1/groups/night|''|/v1/groups/night",
        "POST /v1/recovery/resume-cleanup|''|/v1/nodes"
      })
  void destructiveChangeNeedsIfMatchAndIsToldWhereToGetIt(String line, String body, String source) {
    send("POST " + GROUP + "/reset", "{\"stream\":\"scans\",\"offset\":0}", "If-Match: *");
    String tag = ifUnchanged(source);

    var refusal =
        http.connect(cluster.node(2)).send(SimHttpClient.bareRequest(line, body)).answer();

    assertThat(refusal.status()).isEqualTo(428);
    assertThat(refusal.text("/detail")).contains("GET " + source + ",", "If-Match: *");
    assertThat(send(line, body, tag)).isBetween(200, 204);
  }

  @Test
  void retentionThatWasLongerWhenSentIsRefusedIfItIsShorterWhenDelivered() {
    String month = "{\"retentionMillis\":2592000000}";
    assertThat(send("PATCH " + SCANS, month)).isEqualTo(204);
    assertThat(send("PATCH " + SCANS, UNLIMITED)).isEqualTo(204);

    assertThat(send("PATCH " + SCANS, month)).isEqualTo(428);
    assertThat(send("PATCH " + SCANS, "{\"settings\":{\"retention.ms\":null}}")).isEqualTo(204);
    assertThat(read(SCANS, "/retentionMillis")).isEqualTo("-1");
  }

  @Test
  void changeThatDestroysNothingNeedsNoIfMatch() {
    String dryRun = "{\"stream\":\"scans\",\"to\":\"latest\",\"dryRun\":true}";

    assertThat(send("PATCH " + SCANS, "{\"maxMessageBytes\":1000}")).isEqualTo(204);
    assertThat(send("PUT " + SCANS + "/partitions", "{\"partitions\":2}")).isEqualTo(204);
    assertThat(send("POST " + GROUP + "/reset", dryRun)).isEqualTo(200);
  }

  @Test
  void nodeIsDeclaredDeadOnlyWithATagFromAfterItsLastChange() {
    String old = ifUnchanged("/v1/nodes");
    assertThat(send("DELETE /v1/nodes/3/drain", "")).isEqualTo(204);

    assertThat(send("PUT /v1/nodes/3/dead", "")).isEqualTo(428);
    assertThat(send("PUT /v1/nodes/3/dead", "", old)).isEqualTo(412);
    assertThat(send("PUT /v1/nodes/3/dead", "", ifUnchanged("/v1/nodes"))).isEqualTo(409);
  }
}
