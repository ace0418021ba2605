package dev.keelson.peer.fault;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.fault.FaultyNetwork.Impairment;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.network.SimNetwork;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultyNetworkTest {
  private static final Address FAR = new Address("far", 1);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimNetwork wires = new SimNetwork(scheduler);
  private final SimLoop loop = new SimLoop(scheduler);
  private final FaultyNetwork network =
      new FaultyNetwork(loop, wires.host(new Address("near", 1)).start(loop));
  private final End near = new End();
  private final End far = new End();
  private final List<Network.Connection> accepted = new ArrayList<>();
  private final Network.Connection connection;

  /** Notes when each frame was sent, and how long it took. */
  private final class End implements Network.Handler {
    final List<Long> sentNanos = new ArrayList<>();
    final List<Long> tookNanos = new ArrayList<>();
    boolean closed;

    @Override
    public void received(ByteBuffer frame) {
      sentNanos.add(frame.getLong());
      tookNanos.add(scheduler.nanos() - sentNanos.getLast());
    }

    @Override
    public void closed() {
      closed = true;
    }
  }

  FaultyNetworkTest() {
    wires
        .host(FAR)
        .start(new SimLoop(scheduler))
        .listen(
            other -> {
              accepted.add(other);
              return far;
            });
    connection = network.dial(FAR, near);
    scheduler.runFor(millis(1));
  }

  @Test
  void aDelayHoldsBothWaysAndItsEndReordersNothing() {
    network.impair(new Impairment(false, 0, millis(15)));
    send(connection);
    send(accepted.getFirst());
    scheduler.runFor(millis(1));
    network.impair(Impairment.NONE);
    send(connection);
    scheduler.runFor(millis(20));

    assertThat(far.sentNanos).hasSize(2).isSorted();
    assertThat(far.tookNanos.getFirst()).isBetween(millis(15), millis(16));
    assertThat(near.tookNanos.getFirst()).isBetween(millis(15), millis(16));
  }

  @Test
  void aCutHoldsFramesAndTheNewsOfACloseUntilItEnds() {
    network.impair(new Impairment(true, 0, 0));
    send(accepted.getFirst());
    scheduler.runFor(millis(1));
    accepted.getFirst().close();
    scheduler.runFor(seconds(5));
    assertThat(connection.arrivedBytes()).isZero();
    assertThat(near.closed).isFalse();

    network.impair(Impairment.NONE);
    scheduler.runFor(millis(1));

    assertThat(near.sentNanos).hasSize(1);
    assertThat(near.closed).isTrue();
  }

  @Test
  void aLostPacketWithNoneAfterItWaitsForTheTimeout() {
    sendThroughLoss(seconds(5));

    assertThat(far.tookNanos.stream().filter(nanos -> nanos > millis(1)))
        .hasSizeBetween(70, 130)
        .allMatch(nanos -> nanos > millis(200));
  }

  @Test
  void aLaterPacketRevealsALossSoonerAndWaitsBehindIt() {
    sendThroughLoss(millis(10));

    assertThat(far.sentNanos).hasSize(2_000).isSorted();
    assertThat(far.tookNanos.stream().filter(nanos -> nanos > millis(10) && nanos < millis(12)))
        .hasSizeBetween(60, 130);
  }

  private void sendThroughLoss(long gapNanos) {
    network.impair(new Impairment(false, 0.05, 0));
    for (int i = 0; i < 2_000; i++) {
      send(connection);
      scheduler.runFor(gapNanos);
    }
    scheduler.runFor(seconds(5));
  }

  private void send(Network.Connection via) {
    via.send(ByteBuffer.allocate(Long.BYTES).putLong(0, scheduler.nanos()));
  }
}
