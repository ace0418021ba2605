package dev.keelson.socket;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Loop;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientProbeTest {
  private final Simulation cluster = Simulation.ofNodes(1);
  private final Loop loop = cluster.node(1).loop();
  private int started;

  /** A connection starts one request after another, and its heartbeats wait behind its commits. */
  private void startInTurn(ClientProbe probe, int requests) {
    if (started < requests) {
      loop.execute(
          () ->
              probe.await(
                  loop,
                  () -> {
                    started++;
                    startInTurn(probe, requests);
                  }));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 150, 400})
  void requestsThatCameTogetherShareOneWait(int roundTripMillis) {
    var channel = new EmbeddedChannel();
    channel.attr(ClientProbe.ROUND_TRIP_NANOS).set(millis(roundTripMillis));

    startInTurn(new ClientProbe(channel), 100);

    cluster.runFor(millis(roundTripMillis));
    assertThat(started).isZero();
    cluster.runFor(millis(roundTripMillis + 10));
    assertThat(started).isEqualTo(100);
  }

  @Test
  void withoutTheNativeTransportARequestOutwaitsADelayedAcknowledgment() {
    var channel = new NioSocketChannel();
    try {
      startInTurn(new ClientProbe(channel), 1);

      cluster.runFor(millis(50));
      assertThat(started).isZero();
      cluster.runFor(seconds(1));
      assertThat(started).isOne();
    } finally {
      channel.unsafe().closeForcibly();
    }
  }
}
