package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A real connection whose two ends have moved to shards on different threads. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class PeersOnShardsTest {
  @Parameter boolean encrypted;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final EventLoop loop =
      new EventLoop(failures::add, new EventLoop.Threads(2, 2, 2, false));
  private final End caller = new End(loop.loops().shards().get(0));
  private final End called = new End(loop.loops().shards().get(1));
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
            ConnectionBudget.forUnauthenticated(MemoryAccount.unlimited(), 1 << 20));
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
  void framesGoBackAndForthWithoutTheControlLoop() {
    assumeTrue(Epoll.isAvailable());
    caller.echoes = 1_000;
    called.echoes = 1_000;

    caller.shard.execute(() -> caller.send(100));
    int cycles = runUntil(() -> called.received == 1_002);

    assertThat(cycles).isLessThan(1_000);
  }

  @Test
  void framesKeepTheirOrderWhenTheSocketIsFull() {
    for (End end : List.of(caller, called)) {
      for (int i = 0; i < 200; i++) {
        int bytes = i % 20 == 0 ? 4 << 20 : 4 + 311 * i;
        end.shard.execute(() -> end.send(bytes));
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

  /** Returns the number of the control loop's cycles that it took. */
  private int runUntil(BooleanSupplier done) {
    long deadlineNanos = loop.nanos() + Nanos.seconds(120);
    int cycles = 0;
    for (; !done.getAsBoolean(); cycles++) {
      assertThat(loop.nanos()).as("a hang").isLessThan(deadlineNanos);
      loop.cycle();
      assertThat(failures).isEmpty();
    }
    return cycles;
  }

  /** Numbers its frames. It moves to its shard on the first that it receives, as a link does. */
  private static final class End implements Network.Handler {
    final ShardLoop shard;
    final AtomicBoolean isReceiving = new AtomicBoolean();

    @SuppressWarnings("NullAway.Init") // Set once it is dialled or accepted.
    Network.Connection connection;

    int sent;
    volatile int received;
    int echoes;
    boolean closed;

    End(ShardLoop shard) {
      this.shard = shard;
    }

    void send(int bytes) {
      connection.send(ByteBuffer.allocate(bytes).putInt(bytes - Integer.BYTES, sent++));
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop that reads adds to it.
    public void received(ByteBuffer frame) {
      assertThat(isReceiving.getAndSet(true)).as("two shards at once").isFalse();
      assertThat(frame.getInt(frame.limit() - Integer.BYTES)).isEqualTo(received);
      if (received == 0) {
        connection.trust();
        connection.moveTo(shard);
      } else {
        assertThat(shard.loops().current()).isIn(shard.loops().shards());
      }
      if (echoes-- > 0) {
        send(frame.remaining());
      }
      isReceiving.set(false);
      received++;
    }

    @Override
    public void closed() {
      closed = true;
    }
  }
}
