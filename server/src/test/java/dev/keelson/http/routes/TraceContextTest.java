package dev.keelson.http.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

class TraceContextTest {
  private static final String MESSAGES = "/v1/streams/scans/messages";
  private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b716920333%d-01";

  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans", 1);
  private final SimHttpClient client = new SimHttp(cluster).connect(cluster.node(1));

  @Test
  void theRequestsTraceBecomesAHeaderUnlessTheMessageHasItsOwn() {
    client.call("POST " + MESSAGES, "a", "Traceparent: " + TRACE.formatted(1));
    client.call("POST " + MESSAGES + "?header=traceparent:own", "b", "traceparent: other");

    assertThat(client.get(MESSAGES).json().findValues("headers").toString())
        .isEqualTo(
            "[[{\"name\":\"traceparent\",\"value\":\"%s\"}], [{\"name\":\"traceparent\",\"value\":\"own\"}]]",
            TRACE.formatted(1));
  }

  @Test
  void aRetryInAnotherSpanIsStillADuplicate() {
    for (int attempt = 0; attempt < 2; attempt++) {
      String trace = "traceparent: " + TRACE.formatted(attempt);

      var answer = client.call("POST " + MESSAGES, "a", "Producer-Id: p", "Sequence: 0", trace);

      assertThat(answer.text("/duplicate")).isEqualTo("" + (attempt > 0));
    }
  }
}
