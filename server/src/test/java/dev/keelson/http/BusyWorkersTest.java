package dev.keelson.http;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

/** 503 says that nothing has changed, so it is no answer to a change that has been made. */
class BusyWorkersTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode node = cluster.node(1);

  @Test
  void featureLevelThatWasSetIsAnsweredThoughTooManyAnswersWait() {
    String level = http.connect(node).get("/v1/features").text("/level");
    fillWithAnswers();

    var answer = http.connect(node).call("PUT /v1/features", "{\"level\":" + level + "}");

    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
  }

  @Test
  void recoveryIsAnsweredThoughTooManyAnswersWait() {
    cluster.node(2).crash();
    cluster.node(3).crash();
    cluster.runFor(seconds(10));
    String plan = http.connect(node).get("/v1/recovery").text("/id");
    fillWithAnswers();

    var answer = http.connect(node).call("POST /v1/recovery?lost=2,3&plan=" + plan, "");

    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
  }

  private void fillWithAnswers() {
    http.workersAreStuck = true;
    for (int i = 0; i < 300; i++) {
      http.connect(node).send(SimHttpClient.request("GET /v1/features", ""));
    }
    cluster.runFor(seconds(1));
    http.workersAreStuck = false;
    assertThat(http.connect(node).get("/v1/features").body()).contains("Too many answers");
  }
}
