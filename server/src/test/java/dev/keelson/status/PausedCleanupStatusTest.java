package dev.keelson.status;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class PausedCleanupStatusTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimHttp http = new SimHttp(cluster);

  @Test
  void aPauseThatCoversNoStreamIsStillTold() {
    cluster.submit(new Command.PutValue("paused-cleanup", ByteBuffer.allocate(Long.BYTES), false));
    assertThat(reason()).contains("--resume-cleanup");

    cluster.submit(PausedCleanup.RESUME);
    assertThat(reason()).endsWith("all is well");
  }

  private String reason() {
    cluster.runFor(seconds(3));
    return http.connect(cluster.node(1)).get("/v1/status").text("/reason");
  }
}
