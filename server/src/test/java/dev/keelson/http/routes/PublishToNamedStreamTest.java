package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A publish whose If-Match names a stream reaches no other stream of that name. */
class PublishToNamedStreamTest {
  private static final String PUBLISH = "POST /v1/streams/scans/messages";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttpClient device = new SimHttp(cluster).connect(cluster.node(1));

  @Test
  void tagHoldsThroughAChangeOfSettingsButNotForAStreamThatWasMadeAgain() {
    String condition = "If-Match: " + device.get("/v1/streams/scans").text("/etag");
    device.call("PATCH /v1/streams/scans", "{\"maxMessageBytes\":1000}");
    assertThat(device.call(PUBLISH, "old", condition).status()).isEqualTo(200);
    assertThat(device.call("DELETE /v1/streams/scans", "").status()).isEqualTo(204);
    cluster.withStream("scans").runFor(seconds(1));

    assertThat(device.call(PUBLISH, "late", condition).status()).isEqualTo(412);
    assertThat(cluster.readAll("scans")).isEmpty();
  }

  @Test
  void unknownTagIsNotRefusedForGoodWithoutTheController() {
    cluster.cutOff(List.of(cluster.node(1)));

    assertThat(device.call(PUBLISH, "a", "If-Match: \"other\"").status()).isEqualTo(503);
  }
}
