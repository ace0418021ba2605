package dev.keelson.status;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

/** What one user can use up, and what the operator is told and can do about it. */
class RoomTest {
  private final Simulation cluster = Simulation.setup(3).maxReplicas(_ -> 20).start();
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient admin = http.connect(cluster.node(1));
  private final SimHttpClient tenant =
      http.connect(
          cluster.node(2),
          (_, _, done) ->
              done.accept(
                  new HttpAuthorizer.Admitted(
                      "tenant", needed -> !(needed instanceof Permission.OnCluster))));

  @Test
  void ordinaryUserCannotTakeTheLastReplicasAndTheStatusWarnsFirst() {
    assertThat(tenant.call("PUT /v1/streams/own", "{\"partitions\":10}").status()).isEqualTo(201);
    assertThat(reason()).endsWith("all is well");

    assertThat(grow(11)).isEqualTo(204);
    assertThat(reason()).startsWith("60% of the nodes' room for replicas is in use");
    assertThat(http.metric(cluster.node(3), "room_used_ratio{room=\"replicas\"}")).isEqualTo(0.6);

    assertThat(grow(15)).isEqualTo(204);
    assertThat(grow(16)).isEqualTo(409);
    assertThat(tenant.call("PUT /v1/streams/more", "{}").body())
        .contains("kept for administrators");
    assertThat(admin.call("PUT /v1/streams/scans", "{\"partitions\":4}").status()).isEqualTo(201);
  }

  private int grow(int total) {
    return tenant.call("PUT /v1/streams/own/partitions", "{\"partitions\":" + total + "}").status();
  }

  private String reason() {
    cluster.runFor(seconds(3));
    return admin.get("/v1/status").text("/reason");
  }
}
