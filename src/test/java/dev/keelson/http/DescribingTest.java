package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node makes only so many surveys at once, and further questions wait their turn. */
class DescribingTest {
  private static final int STREAMS = 200;

  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimDoors doors = new SimDoors(cluster);
  private final SimNode asked = cluster.node(1);

  @Test
  void questionsDoNotWaitForClientsThatHaveGone() {
    cluster.withStreams("scans-", STREAMS);
    List<SimClient> clients = IntStream.range(0, STREAMS).mapToObj(this::askAbout).toList();
    cluster.runFor(millis(100));
    clients.subList(0, STREAMS - 1).forEach(SimClient::hangUp);
    long beganNanos = cluster.nanos();

    assertThat(clients.getLast().answer().text("/name")).isEqualTo("scans-" + (STREAMS - 1));
    assertThat(cluster.nanos() - beganNanos).isLessThan(seconds(2));
  }

  @Test
  void everyClientThatWaitsIsAnswered() {
    cluster.withStreams("scans-", STREAMS);

    List<SimClient> patient = IntStream.range(0, STREAMS).mapToObj(this::askAbout).toList();

    for (int i = 0; i < STREAMS; i++) {
      assertThat(patient.get(i).answer().text("/name")).isEqualTo("scans-" + i);
    }
  }

  private SimClient askAbout(int stream) {
    return doors.connect(asked).send(SimClient.request("GET /v1/streams/scans-" + stream, ""));
  }
}
