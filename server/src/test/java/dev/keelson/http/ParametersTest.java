package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A parameter is obeyed or refused, and never passed over. */
class ParametersTest {
  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);

  @ParameterizedTest
  @CsvSource({
    "GET /v1/streams/scans/messages?key=P7&from=start, */*, 'partition, from, wait, limit'",
    "GET /v1/streams/scans/messages?from=0&from=1, */*, from is given more than once",
    "GET /v1/streams/scans/messages?limit=1, text/event-stream, no limit or wait",
    "GET /v1/streams/scans/messages?wait=1, text/event-stream, no limit or wait",
    "POST /v1/streams/scans/messages?key=a&key=b, */*, key is given more than once",
    "POST /v1/streams/scans/batches?key=a, */*, only partition",
    "DELETE /v1/streams/scans/pins?dryRun=true, */*, takes none",
    "GET /v1/features?confirmed=yes, */*, true or false",
    "GET /v1/recovery?overrule=1, */*, true or false"
  })
  void parameterThatWouldHaveNoEffectIsRefused(String line, String accepted, String detail) {
    var answer = http.connect(cluster.node(1)).call(line, "", "Accept: " + accepted);

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.text("/detail")).contains(detail);
  }
}
