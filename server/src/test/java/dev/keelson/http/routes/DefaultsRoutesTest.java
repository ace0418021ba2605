package dev.keelson.http.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.schema.Release;
import dev.keelson.sim.Simulation;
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
        .isEqualTo("{\"settings\":{\"retention.ms\":\"5000\"}}");
    assertThat(client.get("/v1/audit").body())
        .contains("AlterStreamDefaults", "(new streams)", "SET retention.ms 5000")
        .contains("RESET compression.type");
    assertThat(client.call("DELETE /v1/defaults", "").status()).isEqualTo(204);
    assertThat(client.get("/v1/defaults").body()).isEqualTo("{\"settings\":{}}");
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
        .isEqualTo("{\"settings\":{\"max.compaction.lag.ms\":\"5\"}}");
  }

  @Test
  void aStreamThatConflictsWithThemIsToldHowToGoOn() {
    set("{'settings':{'min.insync.replicas':'2'}}");

    ReceivedResponse refusal = call("PUT /v1/streams/lone", "{'replicas':1}");
    String own = "{'replicas':1,'settings':{'min.insync.replicas':'1'}}";

    assertRefused(refusal, 400, "min.insync.replicas", "keelson defaults show");
    assertThat(call("PUT /v1/streams/lone", own).status()).isEqualTo(201);
  }

  @Test
  void belowLevelSevenAChangeIsRefused() {
    Release old = Release.ofThisBuild("simulated").limitedTo(6);
    Simulation held = Simulation.setup(1).releases(_ -> old).start();
    SimHttpClient early = new SimHttp(held).connect(held.node(1));

    assertRefused(early.call("PATCH /v1/defaults", "{}"), 409, "keelson feature raise");
    assertThat(early.get("/v1/defaults").body()).isEqualTo("{\"settings\":{}}");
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
