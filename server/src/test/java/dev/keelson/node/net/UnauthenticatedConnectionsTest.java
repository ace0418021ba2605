package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnauthenticatedConnectionsTest {
  private final Scheduler time = new Scheduler(1);
  private final UnauthenticatedConnections pending =
      new UnauthenticatedConnections(new SimLoop(time), UnauthenticatedConnections.MAX_CONNECTIONS);

  @Test
  void aConnectionThatDoesNotSignInIsClosedInTheEnd() {
    Channel silent = enter();
    Channel signedIn = enter();
    pending.leave(signedIn);

    time.runFor(UnauthenticatedConnections.TIMEOUT_NANOS - Nanos.seconds(1));
    assertThat(silent.isOpen()).isTrue();
    time.runFor(Nanos.seconds(3));

    assertThat(silent.isOpen()).isFalse();
    assertThat(signedIn.isOpen()).isTrue();
  }

  @Test
  void aCrowdOfSilentConnectionsMakesRoomForANewOne() {
    List<Channel> crowd =
        Stream.generate(this::enter).limit(UnauthenticatedConnections.MAX_CONNECTIONS).toList();

    Channel newcomer = enter();

    assertThat(newcomer.isOpen()).isTrue();
    assertThat(crowd).filteredOn(channel -> !channel.isOpen()).containsExactly(crowd.getFirst());
  }

  private Channel enter() {
    var channel = new EmbeddedChannel();
    pending.enter(channel);
    return channel;
  }
}
