package dev.keelson.peer.transport;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.sim.Setup;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class MalformedConnectionsTest {
  private int closed;

  @Test
  void eachIsClosedButTheLogGetsOneLineInTenSeconds() {
    var lines = new ArrayList<String>();
    Simulation cluster = Simulation.setup(3).trace(lines::add).start();
    Network stranger = cluster.network().host(new Address("stranger", 1)).start(cluster.world);
    var handler =
        new Network.Handler() {
          @Override
          public void received(ByteBuffer frame) {}

          @Override
          public void closed() {
            closed++;
          }
        };

    for (int i = 0; i < 150; i++) {
      stranger.dial(Setup.peerAddress(1), handler).send(ByteBuffer.wrap(new byte[] {-1, -1, -1}));
      cluster.runFor(millis(100));
    }

    assertThat(closed).isEqualTo(150);
    assertThat(lines).filteredOn(line -> line.contains("malformed")).hasSize(2);
  }
}
