package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A link that shard 0 watches, and that the threads of all four shards read. */
@EnabledOnOs(OS.LINUX)
class SharedReadingTest implements Network.Handler {
  private final RealLoops real = RealLoops.fixed(4);
  private final Address address = TcpNetworkTest.freeAddress();
  private final TcpNetwork network =
      new TcpNetwork(
          real.control,
          address,
          new Wire.Plain(),
          ConnectionBudget.forUnauthenticated(MemoryAccount.unlimited(), 100_000));

  /** Nothing but the reading of the link guards this. */
  private final Set<Loop> readers = new HashSet<>();

  private volatile int received;
  private volatile boolean isOver;
  private boolean isClosed;
  private int sent;

  @AfterEach
  void close() {
    isOver = true;
    network.close();
  }

  @Test
  void framesArriveWholeAndInOrderWhoeverReadsThem() {
    Network.Connection link = link();
    real.control.loops().shards().forEach(shard -> shard.execute(() -> keepTurning(shard)));

    for (int round = 0; round < 20; round++) {
      send(link, 200);
    }
    link.close();
    real.runUntil(() -> isClosed);

    assertThat(received).isEqualTo(sent);
  }

  @Test
  void framesAreReadWhileTheShardThatWatchesIsStuck() {
    Network.Connection link = link();
    var gate = new Semaphore(0);
    real.shard(0).execute(gate::acquireUninterruptibly);
    real.runUntil(gate::hasQueuedThreads);
    real.shard(1).execute(() -> keepTurning(real.shard(1)));

    send(link, 100);

    assertThat(readers).contains(real.shard(1));
    gate.release();
    link.close();
    real.runUntil(() -> isClosed);
  }

  private Network.Connection link() {
    network.listen(
        accepted -> {
          accepted.trust();
          accepted.moveTo(real.shard(0));
          return this;
        });
    Network.Connection link = network.dial(address, new Deaf());
    for (int i = 0; i < 5; i++) {
      send(link, 1); // The first may still come through the control loop.
    }
    return link;
  }

  /** Frames of all sizes, so that one shard's read often ends in the middle of one. */
  private void send(Network.Connection link, int frames) {
    for (int i = 0; i < frames; i++, sent++) {
      link.send(ByteBuffer.allocate(bytesOf(sent)).putInt(0, sent));
    }
    real.runUntil(() -> received == sent);
  }

  private static int bytesOf(int frame) {
    return Integer.BYTES + frame * 7_919 % 40_000;
  }

  private void keepTurning(Loop shard) {
    if (!isOver) {
      shard.schedule(50_000, () -> keepTurning(shard));
    }
  }

  @Override
  public void received(ByteBuffer frame) {
    int number = received;
    assertThat(frame.remaining()).isEqualTo(bytesOf(number));
    assertThat(frame.getInt()).isEqualTo(number);
    readers.add(real.control.loops().current());
    received = number + 1;
  }

  @Override
  public void closed() {
    isClosed = true;
  }

  private static final class Deaf implements Network.Handler {
    @Override
    public void received(ByteBuffer frame) {}

    @Override
    public void closed() {}
  }
}
