package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node runs only so many cluster queries at once, and further questions wait their turn. */
class ClusterQueryLimitTest {
  private static final int STREAMS = 200;

  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode asked = cluster.node(1);

  @Test
  void questionsDoNotWaitForClientsThatHaveGone() {
    cluster.withStreams("scans-", STREAMS);
    List<SimHttpClient> clients = IntStream.range(0, STREAMS).mapToObj(this::askAbout).toList();
    cluster.runFor(millis(100));
    clients.subList(0, STREAMS - 1).forEach(SimHttpClient::hangUp);
    long beganNanos = cluster.nanos();

    assertThat(clients.getLast().answer().text("/name")).isEqualTo("scans-" + (STREAMS - 1));
    assertThat(cluster.nanos() - beganNanos).isLessThan(seconds(2));
  }

  @Test
  void thousandsOfQuestionsThroughManyNodesAreAllAnsweredInFull() {
    Simulation nine = Simulation.ofNodes(9).withStreams("scans-", 32);
    var all = new SimHttp(nine);
    List<SimHttpClient> clients =
        IntStream.range(0, 9 * 32).mapToObj(i -> all.connect(nine.node(1 + i / 32))).toList();

    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < clients.size(); i++) {
        clients.get(i).send(SimHttpClient.request("GET /v1/streams/scans-" + i % 32, ""));
      }
      nine.runFor(millis(260));
      assertThat(clients).noneMatch(client -> client.answer().body().contains("no_leader"));
    }
  }

  @Test
  void everyClientThatWaitsIsAnswered() {
    cluster.withStreams("scans-", STREAMS);

    List<SimHttpClient> patient = IntStream.range(0, STREAMS).mapToObj(this::askAbout).toList();

    for (int i = 0; i < STREAMS; i++) {
      assertThat(patient.get(i).answer().text("/name")).isEqualTo("scans-" + i);
    }
  }

  private SimHttpClient askAbout(int stream) {
    return http.connect(asked).send(SimHttpClient.request("GET /v1/streams/scans-" + stream, ""));
  }
}
