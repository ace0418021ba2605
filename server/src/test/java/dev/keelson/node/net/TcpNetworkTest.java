package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class TcpNetworkTest {
  private final EventLoop loop =
      new EventLoop(
          failure -> {
            throw new AssertionError(failure);
          });
  private final Address address = freeAddress();
  private final ConnectionBudget callers =
      ConnectionBudget.forUnauthenticated(MemoryAccount.unlimited(), 100_000);
  private final TcpNetwork network = new TcpNetwork(loop, address, new Wire.Plain(), callers);
  private final Ear caller = new Ear();
  private final Ear called = new Ear();

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void framesSentWhileConnectingArriveWholeAndInOrder() {
    network.listen(
        accepted -> {
          accepted.trust();
          return called;
        });
    var connection = network.dial(new Address("localhost", address.port()), caller);
    List<ByteBuffer> frames = List.of(frame(10), frame(0), frame(5 << 20), frame(1));
    frames.forEach(connection::send);
    assertThat(connection.queuedBytes()).isGreaterThan(5 << 20);

    runUntil(() -> called.frames.size() == frames.size());

    assertThat(called.frames).isEqualTo(frames);
    assertThat(connection.queuedBytes()).isZero();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void kernelCountsEachPacketThatIsSentAndNoneAsLost() {
    network.listen(_ -> called);
    var connection = network.dial(address, caller);

    for (int sent : List.of(1, 2, 3)) {
      connection.send(frame(10));
      runUntil(() -> called.frames.size() == sent);
    }

    assertThat(connection.packets().sent()).isBetween(3L, 6L);
    runUntil(() -> connection.packets().lost() == 0);
  }

  @Test
  void onlyTheOtherEndHearsOfAClose() {
    network.listen(_ -> called);
    var connection = network.dial(address, caller);
    connection.send(frame(1));
    runUntil(() -> !called.frames.isEmpty());

    connection.close();
    runUntil(() -> called.closed);

    assertThat(caller.closed).isFalse();
  }

  @Test
  void aRefusedDialIsReportedLater() {
    network.dial(freeAddress(), caller).send(frame(1));
    assertThat(caller.closed).isFalse();

    runUntil(() -> caller.closed);
  }

  @Test
  void anUnauthenticatedPeerMayNotOpenWithALargeFrame() {
    network.listen(_ -> called);
    network.dial(address, caller).send(frame(PeerSocket.MAX_HANDSHAKE_BYTES + 1));

    runUntil(() -> caller.closed && called.closed);

    assertThat(called.frames).isEmpty();
  }

  @Test
  void anUnauthenticatedPeerMayNotSendALargeFrameAfterItsGreeting() {
    network.listen(_ -> called);
    var connection = network.dial(address, caller);

    connection.send(frame(1));
    connection.send(frame(PeerSocket.MAX_HANDSHAKE_BYTES + 1));
    runUntil(() -> called.closed || called.frames.size() == 2);

    assertThat(called.frames).hasSize(1);
  }

  @Test
  void connectionsWithUnfinishedHandshakesMakeRoomForANode() throws IOException {
    network.listen(_ -> new Ear());
    var crowd = new ArrayList<Socket>();
    for (int i = 0; i < 20; i++) {
      crowd.add(new Socket(address.host(), address.port()));
      crowd.getLast().getOutputStream().write(ByteBuffer.allocate(16_000).putInt(16_001).array());
    }
    runUntil(() -> callers.evictions() >= 15);

    network.listen(_ -> called);
    network.dial(address, caller).send(frame(1));
    runUntil(() -> !called.frames.isEmpty());

    assertThat(callers.usedBytes()).isLessThanOrEqualTo(callers.capacityBytes());
    for (Socket socket : crowd) {
      socket.close();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void inputCountsAsUnreadUntilTheLoopHasReadIt() throws IOException {
    var accepted = new ArrayList<Network.Connection>();
    network.listen(
        connection -> {
          accepted.add(connection);
          return called;
        });
    try (var socket = new Socket(address.host(), address.port())) {
      runUntil(() -> !accepted.isEmpty());
      assertThat(accepted.getFirst().hasUnreadInput()).isFalse();

      socket.getOutputStream().write(ByteBuffer.allocate(5).putInt(1).array());
      assertThat(LongStream.range(0, 1_000_000).anyMatch(_ -> accepted.getFirst().hasUnreadInput()))
          .isTrue();

      runUntil(() -> !called.frames.isEmpty());
      assertThat(accepted.getFirst().hasUnreadInput()).isFalse();
    }
  }

  /** The new socket gets the closed one's descriptor, and so the event that was taken for that. */
  @Test
  void dialOutlivesInputThatWasPendingForAConnectionJustClosed() throws IOException {
    var accepted = new ArrayList<Network.Connection>();
    network.listen(
        connection -> {
          accepted.add(connection);
          return accepted.size() > 2 ? called : new Redialer(accepted, connection);
        });
    try (var first = new Socket(address.host(), address.port());
        var second = new Socket(address.host(), address.port())) {
      runUntil(() -> accepted.size() == 2);
      for (Socket socket : List.of(first, second)) {
        socket.getOutputStream().write(ByteBuffer.allocate(5).putInt(1).array());
      }

      runUntil(() -> caller.closed || !called.frames.isEmpty());

      assertThat(caller.closed).isFalse();
    }
  }

  /** At its first frame it closes the other connection, and dials. */
  private final class Redialer implements Network.Handler {
    private final List<Network.Connection> both;
    private final Network.Connection own;

    Redialer(List<Network.Connection> both, Network.Connection own) {
      this.both = both;
      this.own = own;
    }

    @Override
    public void received(ByteBuffer frame) {
      both.get(1 - both.indexOf(own)).close();
      network.dial(address, caller).send(frame(1));
    }

    @Override
    public void closed() {}
  }

  @Test
  void aPortInUseIsExplained() {
    assertThatThrownBy(() -> new TcpNetwork(loop, address, new Wire.Plain(), callers))
        .hasMessageContainingAll(address.toString(), "cannot listen", "--peer-listen");
  }

  private void runUntil(BooleanSupplier done) {
    long deadlineNanos = loop.nanos() + Nanos.seconds(60);
    while (!done.getAsBoolean()) {
      assertThat(loop.nanos()).as("a hang").isLessThan(deadlineNanos);
      loop.cycle();
    }
  }

  private static ByteBuffer frame(int bytes) {
    var frame = ByteBuffer.allocate(bytes);
    while (frame.hasRemaining()) {
      frame.put((byte) (frame.position() % 251));
    }
    return frame.flip();
  }

  static Address freeAddress() {
    try (var socket = new ServerSocket(0)) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static final class Ear implements Network.Handler {
    final List<ByteBuffer> frames = new ArrayList<>();
    boolean closed;

    @Override
    public void received(ByteBuffer frame) {
      frames.add(ByteBuffer.allocate(frame.remaining()).put(frame).flip());
    }

    @Override
    public void closed() {
      closed = true;
    }
  }
}
