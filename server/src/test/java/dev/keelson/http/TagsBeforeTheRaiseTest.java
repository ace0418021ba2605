package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.schema.Release;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands of 0.6.0 send these changes with no tag, and must work until the raise. */
class TagsBeforeTheRaiseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "PATCH /v1/defaults|{'retentionMillis':5000}|204",
        "PATCH /v1/rules|{'add':[{'user':'ann','operation':'read','name':'scans'}]}|204",
        "PATCH /v1/streams/scans|{'retentionMillis':604800000}|204",
        "PATCH /v1/queues/jobs|{'settings':{'errors.deadletterqueue.topic.name':null}}|204",
        "DELETE /v1/sessions/truck|~~|404",
        "PATCH /v1/streams/scans|{'retentionMillis':5000}|428",
        "PATCH /v1/rules|{'remove':[{'user':'ann','operation':'read','name':'scans'}]}|428"
      })
  void levelSevenAsksForATagOnlyWhereTheEarlierReleaseDid(String line, String body, int status) {
    assertThat(statusAt(7, line, body)).isEqualTo(status);
    assertThat(statusAt(8, line, body)).isEqualTo(428);
  }

  private static int statusAt(int level, String line, String body) {
    Release release = Release.ofThisBuild("simulated").limitedTo(level);
    Simulation cluster = Simulation.setup(3).releases(_ -> release).start().withStream("scans");
    ValueFamily<Long> pause = ValueFamily.PAUSE;
    cluster.submit(
        new Command.PutValue(pause.key(ValueFamily.ONLY), pause.encode(Long.MAX_VALUE), false));
    var http = new SimHttp(cluster);
    SimHttpClient client = http.connect(cluster.node(1));
    client.call("PUT /v1/users/ann", "{\"password\":\"hers\"}");
    return client.send(SimHttpClient.bareRequest(line, body.replace('\'', '"'))).answer().status();
  }
}
