package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.node.memory.Memory;
import dev.keelson.peer.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class ClientPortsTest {
  private final RealLoops loops = RealLoops.fixed(1);
  private final ClientPorts ports =
      new ClientPorts(
          loops.control, new Wire.Plain(), new Memory(Memory.MIN_BYTES), MemoryAccount.unlimited());
  private final List<Channel> accepted = new ArrayList<>();

  /**
   * Requests, answers and TLS records on both ports are all in buffers from the channel's
   * allocator.
   */
  @Test
  void buffersThatAClientKeepsHoldNoMoreMemoryThanTheirOwn() throws IOException {
    int port = listen();
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      loops.runUntil(() -> !accepted.isEmpty());
    }
    ports.stopListening();
    ByteBufAllocator allocator = accepted.getFirst().alloc();

    var kept = new ArrayList<ByteBuf>(List.of(allocator.ioBuffer(32 << 10)));
    var metric = ((ByteBufAllocatorMetricProvider) kept.getFirst().alloc()).metric();
    long beforeBytes = metric.usedDirectMemory();
    for (int round = 0; round < 100; round++) {
      var passing = new ArrayList<ByteBuf>(List.of(allocator.ioBuffer(1_000 << 10)));
      IntStream.range(0, 21).forEach(_ -> passing.add(allocator.ioBuffer(32 << 10)));
      kept.add(allocator.ioBuffer(32 << 10));
      passing.forEach(ByteBuf::release);
    }
    long heldBytes = metric.usedDirectMemory() - beforeBytes;
    kept.forEach(ByteBuf::release);

    assertThat(heldBytes).isEqualTo(100 * (32 << 10));
  }

  /** Kafka's Java client connects again after 30 s, and may well choose the same node. */
  @Test
  void aNodeWhoseControlLoopIsStuckRefusesConnectionsAndKeepsItsPort() throws Exception {
    int port = listen();
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      loops.runUntil(() -> !accepted.isEmpty());

      long deadlineNanos = System.nanoTime() + Nanos.seconds(30);
      while (connects(port) && System.nanoTime() < deadlineNanos) {
        Thread.sleep(200); // This thread runs the loop.
      }
      assertThat(connects(port)).as("a connection after 30 s").isFalse();
      try (var rival = new ServerSocket()) {
        rival.setReuseAddress(true);
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        assertThat(catchThrowable(() -> rival.bind(address))).isInstanceOf(BindException.class);
      }

      loops.runUntil(() -> connects(port));
      loops.runUntil(() -> accepted.size() > 1);
      assertThat(accepted.getFirst().isOpen()).as("the earlier connection is open").isTrue();
    }
    ports.stopListening();
    loops.runUntil(() -> !connects(port));
  }

  private static boolean connects(int port) {
    return catchThrowable(() -> new Socket(InetAddress.getLoopbackAddress(), port).close()) == null;
  }

  private int listen() throws IOException {
    int port;
    try (var free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    ports.open(
        new Address("127.0.0.1", port), "--listen", 0, (channel, _, _) -> accepted.add(channel));
    return port;
  }
}
