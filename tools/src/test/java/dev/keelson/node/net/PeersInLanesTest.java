package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Lane;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.security.NodeSecrets;
import dev.keelson.security.Tls;
import dev.keelson.security.setup.Keyring;
import io.netty.channel.epoll.Epoll;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A real connection whose two ends have moved to lanes on different threads. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class PeersInLanesTest {
  @Parameter boolean encrypted;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final EventLoop loop = new EventLoop(failures::add, 2, 2, 2);
  private final End caller = new End(loop.lanes().get(0));
  private final End called = new End(loop.lanes().get(1));
  private TcpNetwork network;

  @BeforeEach
  void connect(@TempDir Path folder) throws Exception {
    var keyring = new Keyring(folder);
    keyring.create("admin");
    List<String> hosts = List.of("localhost");
    Tls tls = NodeSecrets.read(keyring.issueNode(hosts), hosts, Instant.now()).tls();
    Address address;
    try (var free = new ServerSocket(0)) {
      address = new Address("127.0.0.1", free.getLocalPort());
    }
    network =
        new TcpNetwork(
            loop,
            address,
            encrypted ? new Wire.Encrypted(() -> tls) : new Wire.Plain(),
            ConnectionBudget.forUnauthenticated(HeapAccount.unlimited(), 1 << 20));
    network.listen(
        accepted -> {
          called.connection = accepted;
          return called;
        });
    caller.connection = network.dial(address, caller);
    caller.send(4);
    runUntil(() -> called.received == 1);
    called.send(4);
    runUntil(() -> caller.received == 1);
  }

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void framesGoBackAndForthWithoutAPause() {
    assumeTrue(Epoll.isAvailable());
    caller.echoes = 1_000;
    called.echoes = 1_000;

    caller.lane.post(() -> caller.send(100));
    int pauses = runUntil(() -> called.received == 1_002);

    assertThat(pauses).isLessThan(1_000);
  }

  @Test
  void framesKeepTheirOrderWhenTheSocketIsFull() {
    for (End end : List.of(caller, called)) {
      for (int i = 0; i < 200; i++) {
        int bytes = i % 20 == 0 ? 4 << 20 : 4 + 311 * i;
        end.lane.post(() -> end.send(bytes));
      }
    }

    runUntil(() -> caller.received == 201 && called.received == 201);
  }

  @Test
  void lastFramesArriveBeforeTheNewsOfAClose() {
    caller.send(100);
    caller.send(100);
    caller.connection.close();

    runUntil(() -> called.closed);

    assertThat(called.received).isEqualTo(3);
  }

  @Test
  void peersCanStillBeMadeToShowTheirCertificatesAgain() {
    network.reauthenticatePeers();

    runUntil(() -> caller.closed && called.closed);
  }

  /** Returns the number of pauses that it took. */
  private int runUntil(BooleanSupplier done) {
    long deadlineNanos = loop.nanos() + Nanos.seconds(120);
    int pauses = 0;
    for (; !done.getAsBoolean(); pauses++) {
      assertThat(loop.nanos()).as("a hang").isLessThan(deadlineNanos);
      loop.cycle();
      assertThat(failures).isEmpty();
    }
    return pauses;
  }

  /** Numbers its frames. It moves to its lane on the first that it receives, as a link does. */
  private static final class End implements Network.Handler {
    final Lane lane;

    @SuppressWarnings("NullAway.Init") // Set once it is dialled or accepted.
    Network.Connection connection;

    int sent;
    int received;
    int echoes;
    boolean closed;

    End(Lane lane) {
      this.lane = lane;
    }

    void send(int bytes) {
      connection.send(ByteBuffer.allocate(bytes).putInt(bytes - Integer.BYTES, sent++));
    }

    @Override
    public void received(ByteBuffer frame) {
      assertThat(frame.getInt(frame.limit() - Integer.BYTES)).isEqualTo(received);
      if (received++ == 0) {
        connection.trust();
        connection.moveTo(lane);
      } else {
        assertThat(Lane.current()).isSameAs(lane);
      }
      if (echoes-- > 0) {
        send(frame.remaining());
      }
    }

    @Override
    public void closed() {
      closed = true;
    }
  }
}
