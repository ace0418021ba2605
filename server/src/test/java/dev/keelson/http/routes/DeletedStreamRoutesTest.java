package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

class DeletedStreamRoutesTest {
  private final Simulation cluster =
      Simulation.setup(3)
          .archive(bucket -> bucket.graceNanos = seconds(600))
          .start()
          .withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient operator = http.connect(cluster.node(1));

  private String deleteAndFindId() {
    cluster.runFor(seconds(2));
    assertThat(operator.call("DELETE /v1/streams/scans", "").status()).isEqualTo(204);
    return operator.get("/v1/deleted-streams").text("/streams/0/id");
  }

  @Test
  void aDeletedStreamIsListedOnlyAsSuchAndComesBackWithNoWarning() {
    cluster.await("a message", cluster.publish("scans", "kept")::isSaved);
    deleteAndFindId();

    assertThat(operator.get("/v1/streams").body()).doesNotContain("scans");
    assertThat(operator.get("/v1/streams/scans").status()).isEqualTo(404);
    assertThat(operator.get("/v1/streams/scans/messages").status()).isEqualTo(404);
    assertThat(operator.get("/v1/deleted-streams").text("/streams/0/name")).isEqualTo("scans");
    assertThat(operator.call("POST /v1/streams/scans/undelete", "").body())
        .contains("\"done\":true")
        .doesNotContain("may lack");
    assertThat(cluster.readAll("scans")).containsExactly("kept");
  }

  @Test
  void theMetricsGiveTheOffsetsThatARestoredStreamJumpsOver() {
    publish(3);
    operator.call("POST /v1/groups/night/reset", "{\"stream\":\"scans\",\"offset\":1}");
    deleteAndFindId();
    cluster.forgetName("scans");
    cluster.withStream("scans");
    publish(10);
    operator.call("DELETE /v1/streams/scans?erase=true", "");
    operator.call("POST /v1/streams/scans/undelete", "");
    cluster.forgetName("scans");
    publish(1);
    cluster.runFor(seconds(3));

    long end = operator.get("/v1/streams/scans").json().at("/partitions/0/log/endOffset").asLong();
    SimNode coordinator = cluster.leaderOf(http.groupsOn(cluster.node(1)).partitionOf("night"));
    String series = "group_skipped_offsets{group=\"night\",partition=\"0\",stream=\"scans\"}";
    assertThat(end).isGreaterThan(10);
    assertThat(end - 1 - (long) http.metric(coordinator, series)).isEqualTo(3);
  }

  private void publish(int count) {
    for (int i = 0; i < count; i++) {
      cluster.await("a message", cluster.publish("scans", "parcel")::isSaved);
    }
  }

  @Test
  void anErasureThatComesLateSparesTheNextDeletion() {
    String first = deleteAndFindId();
    operator.call("POST /v1/streams/scans/undelete", "");
    String second = deleteAndFindId();

    assertThat(operator.call("DELETE /v1/deleted-streams/" + first, "").status()).isEqualTo(404);
    assertThat(operator.call("DELETE /v1/deleted-streams/" + second, "").status()).isEqualTo(204);
    assertThat(operator.call("POST /v1/streams/scans/undelete", "").status()).isEqualTo(409);
  }

  @Test
  void aLiveStreamIsErasedAtOnce() {
    cluster.runFor(seconds(2));

    assertThat(operator.call("DELETE /v1/streams/scans?erase=true", "").status()).isEqualTo(204);

    assertThat(operator.get("/v1/deleted-streams").json().path("streams")).isEmpty();
    assertThat(operator.call("POST /v1/streams/scans/undelete", "").status()).isEqualTo(409);
  }
}
