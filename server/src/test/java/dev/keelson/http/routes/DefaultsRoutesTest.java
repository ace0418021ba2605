package dev.keelson.http.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DefaultsRoutesTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient client = http.connect(cluster.node(1));

  @Test
  void theyAreSetShownAuditedAndRemoved() {
    assertThat(set("{'retentionMillis':5000,'settings':{'compression.type':'lz4'}}").status())
        .isEqualTo(204);
    assertThat(set("{'settings':{'compression.type':null}}").status()).isEqualTo(204);

    assertThat(http.connect(cluster.node(3)).get("/v1/defaults").body())
        .startsWith("{\"settings\":{\"retention.ms\":\"5000\"},");
    assertThat(client.get("/v1/audit").body())
        .contains("AlterStreamDefaults", "(new streams)", "SET retention.ms 5000")
        .contains("RESET compression.type");
    assertThat(client.call("DELETE /v1/defaults", "").status()).isEqualTo(204);
    assertThat(client.get("/v1/defaults").body()).startsWith("{\"settings\":{},");
  }

  @Test
  void onlyDefaultsThatKeepLessNeedATagWhichMustBeCurrent() {
    String before = client.get("/v1/defaults").text("/etag");
    assertThat(untagged("PATCH /v1/defaults", "{'retentionMillis':-1}")).isEqualTo(204);

    for (String less :
        List.of(
            "{'retentionMillis':5000}",
            "{'settings':{'cleanup.policy':'compact'}}",
            "{'settings':{'delete.retention.ms':'0'}}",
            "{'settings':{'remote.log.copy.disable':'true'}}")) {
      assertThat(untagged("PATCH /v1/defaults", less)).as(less).isEqualTo(428);
    }
    assertThat(untagged("DELETE /v1/defaults", "")).isEqualTo(428);
    SimHttpClient other = http.connect(cluster.node(2));
    assertThat(other.call("DELETE /v1/defaults", "", "If-Match: " + before).status())
        .isEqualTo(412);
    String now = other.get("/v1/defaults").text("/etag");
    assertThat(other.call("DELETE /v1/defaults", "", "If-Match: " + now).status()).isEqualTo(204);
  }

  @Test
  void aResetNeedsNoTagAndLeavesALongerRetention() {
    call("PUT /v1/streams/scans", "{'retentionMillis':-1}");

    assertThat(untagged("PATCH /v1/streams/scans", "{'settings':{'retention.ms':null}}"))
        .isEqualTo(204);

    assertThat(client.get("/v1/streams/scans").text("/retentionMillis")).isEqualTo("-1");
  }

  @Test
  void aResetThatWouldKeepLessNeverReachesTheControllerWhichMayBeOlder() {
    call("PUT /v1/streams/scans", "{'retentionMillis':-1}");

    call("PATCH /v1/streams/scans", "{'settings':{'retention.ms':null,'segment.ms':null}}");

    assertThat(client.get("/v1/audit").body())
        .contains("RESET segment.ms")
        .doesNotContain("RESET retention.ms");
  }

  @Test
  void aValueThatEndsAPauseOfCleanupNeedsATag() {
    call("PUT /v1/streams/scans", "{'retentionMillis':5000}");
    ValueFamily<Long> pause = ValueFamily.PAUSE;
    cluster.submit(
        new Command.PutValue(pause.key(ValueFamily.ONLY), pause.encode(Long.MAX_VALUE), false));

    assertThat(untagged("PATCH /v1/streams/scans", "{'retentionMillis':5000}")).isEqualTo(428);
    assertThat(untagged("PATCH /v1/streams/scans", "{'retentionMillis':-1}")).isEqualTo(204);
  }

  @Test
  void aSettingThatIsGivenTwiceIsRefused() {
    call("PUT /v1/streams/old", "{}");

    for (String line : List.of("PUT /v1/streams/new", "PATCH /v1/streams/old")) {
      for (String body :
          List.of(
              "{'retentionMillis':-1,'settings':{'retention.ms':'5'}}",
              "{'retentionMillis':-1,'retentionMillis':5}",
              "{'settings':{'retention.ms':'-1','retention.ms':'5'}}")) {
        assertRefused(call(line, body), 400, "only once");
      }
    }
  }

  private int untagged(String line, String body) {
    return client.send(SimHttpClient.bareRequest(line, body.replace('\'', '"'))).answer().status();
  }

  @Test
  void aCreationCanBeRepeatedAfterTheyHaveChanged() {
    set("{'retentionMillis':5000}");
    String leavesOpen = "{'settings':{'retention.ms':null}}";
    assertThat(call("PUT /v1/streams/scans", leavesOpen).status()).isEqualTo(201);
    assertThat(call("PUT /v1/streams/scans", leavesOpen).status()).isEqualTo(200);

    set("{'retentionMillis':9000,'maxMessageBytes':100}");

    assertThat(call("PUT /v1/streams/scans", "{}").status()).isEqualTo(200);
    assertThat(client.get("/v1/streams/scans").text("/retentionMillis")).isEqualTo("5000");
  }

  @Test
  void aRefusalNamesTheSettingAndChangesNothing() {
    set("{'settings':{'max.compaction.lag.ms':'5'}}");

    Map.of(
            "{'settings':{'retention.mss':'1'}}", "retention.mss",
            "{'retentionMillis':-7}", "retention.ms",
            "{'partitions':3}", "partitions",
            "{'retentionMillis':1,'settings':{'retention.ms':'2'}}", "only once",
            "{'settings':{'min.insync.replicas':'3'}}", "min.insync.replicas",
            "{'settings':{'remote.storage.enable':'true'}}", "no archive",
            "{'settings':{'min.compaction.lag.ms':'6'}}", "max.compaction.lag.ms")
        .forEach((body, reason) -> assertRefused(set(body), 400, reason));

    assertThat(client.get("/v1/defaults").body())
        .startsWith("{\"settings\":{\"max.compaction.lag.ms\":\"5\"},");
  }

  @Test
  void aStreamThatConflictsWithThemIsToldHowToGoOn() {
    set("{'settings':{'min.insync.replicas':'2'}}");

    ReceivedResponse refusal = call("PUT /v1/streams/lone", "{'replicas':1}");
    String own = "{'replicas':1,'settings':{'min.insync.replicas':'1'}}";

    assertRefused(refusal, 400, "min.insync.replicas", "keelson defaults show");
    assertThat(call("PUT /v1/streams/lone", own).status()).isEqualTo(201);
  }

  private static void assertRefused(ReceivedResponse answer, int status, String... words) {
    assertThat(answer.status()).as(answer.body()).isEqualTo(status);
    assertThat(answer.text("/detail")).contains(words);
  }

  private ReceivedResponse set(String body) {
    return call("PATCH /v1/defaults", body);
  }

  private ReceivedResponse call(String line, String body) {
    return client.call(line, body.replace('\'', '"'));
  }
}
