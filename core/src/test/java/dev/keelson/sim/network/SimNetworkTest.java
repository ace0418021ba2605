package dev.keelson.sim.network;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimNetworkTest {
  private static final Address SERVER = new Address("server", 1);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimNetwork network = new SimNetwork(scheduler);
  private final SimNetwork.Host client = network.host(new Address("client", 1));
  private final SimNetwork.Host server = network.host(SERVER);
  private final SimLoop serverLoop = new SimLoop(scheduler);
  private final Heard atClient = new Heard();
  private final Heard atServer = new Heard();
  private final Network clientProcess = client.start(new SimLoop(scheduler));
  private final Network.Connection connection;

  SimNetworkTest() {
    server.start(serverLoop).listen(_ -> atServer);
    connection = clientProcess.dial(SERVER, atClient);
  }

  @Test
  void partitionStallsFramesAndThenDeliversThemInOrder() {
    send(1);
    client.cutTo(server);
    send(2);
    send(3);
    assertThat(atServer.events).containsExactly("1");

    network.heal();
    scheduler.runFor(seconds(1));

    assertThat(atServer.events).containsExactly("1", "2", "3");
  }

  @Test
  void pausedProcessReadsWhenItResumes() {
    serverLoop.pause();
    send(1);
    assertThat(atServer.events).isEmpty();

    serverLoop.resume();
    scheduler.runFor(millis(1));

    assertThat(atServer.events).containsExactly("1");
  }

  @Test
  void killedProcessIsNoticedAtOnce() {
    send(1);
    server.killProcess();
    scheduler.runFor(millis(1));

    assertThat(atClient.events).containsExactly("closed");
  }

  @Test
  void powerLossIsSilentUntilTheMachineIsBack() {
    send(1);
    server.losePower();
    send(2);
    assertThat(atClient.events).isEmpty();

    server.start(new SimLoop(scheduler));
    scheduler.runFor(seconds(1));

    assertThat(atClient.events).containsExactly("closed");
  }

  @Test
  void dialIsRefusedWhenNoProcessListens() {
    server.killProcess();
    scheduler.runFor(millis(1));

    assertThat(atClient.events).containsExactly("closed");
  }

  @Test
  void stalledConnectionHoldsItsFramesWhileANewOneWorks() {
    send(1);
    Runnable release = client.stallOneConnection(false);
    send(2);
    send(clientProcess.dial(SERVER, atClient), 3, 1);
    assertThat(atServer.events).containsExactly("1", "3");

    release.run();
    scheduler.runFor(seconds(1));

    assertThat(atServer.events).containsExactly("1", "3", "2");
  }

  @Test
  void blockOnDataSparesAConnectionWhoseFramesAllHaveOneLength() {
    client.blockDataTo(server);
    Network.Connection data = clientProcess.dial(SERVER, atClient);
    for (int i = 1; i <= 4; i++) {
      send(i);
      send(data, 10 + i, i);
    }

    assertThat(atServer.events).containsExactly("1", "11", "2", "12", "3", "4");
  }

  @Test
  void lostLargePacketHoldsUpAllThatFollowsIt() {
    client.loseLargePacketsTo(server);
    send(1);
    send(connection, 2, SimNetwork.MTU_BYTES + 1);
    send(3);
    assertThat(atServer.events).containsExactly("1");

    client.mendTo(server);
    scheduler.runFor(seconds(1));

    assertThat(atServer.events).containsExactly("1", "2", "3");
  }

  @Test
  void resetOvertakesALostLargePacket() {
    client.loseLargePacketsTo(server);
    send(connection, 1, SimNetwork.MTU_BYTES + 1);

    connection.close();
    scheduler.runFor(millis(1));

    assertThat(atServer.events).containsExactly("closed");
  }

  private void send(int value) {
    send(connection, value, 1);
  }

  private void send(Network.Connection on, int value, int bytes) {
    on.send(ByteBuffer.allocate(bytes).put(0, (byte) value));
    scheduler.runFor(millis(10));
  }

  private static final class Heard implements Network.Handler {
    final List<String> events = new ArrayList<>();

    @Override
    public void received(ByteBuffer frame) {
      events.add(Byte.toString(frame.get()));
    }

    @Override
    public void closed() {
      events.add("closed");
    }
  }
}
