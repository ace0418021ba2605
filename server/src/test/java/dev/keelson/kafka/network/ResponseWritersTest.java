package dev.keelson.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResponseWritersTest {
  private final List<ResponseWriters.SocketWrite> writes = new ArrayList<>();
  private final List<java.net.Socket> clients = new ArrayList<>();

  @BeforeEach
  void needNativeSockets() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void close() throws IOException {
    for (int i = 0; i < writes.size(); i++) {
      writes.get(i).answer().release();
      writes.get(i).socket().close();
      clients.get(i).close();
    }
  }

  @Test
  void eachClientGetsItsOwnAnswerOnce() throws IOException {
    deliverNumberedAnswers(task -> Thread.ofPlatform().start(task));
  }

  @Test
  void loopNeedsNoHelperThreadToStartAndDoesNotKeepQueueingTasks() throws IOException {
    var helperTasks = new ArrayList<Runnable>();
    ResponseWriters writers = deliverNumberedAnswers(helperTasks::add);

    writers.writeAll(writes);
    helperTasks.forEach(Runnable::run);

    assertThat(helperTasks).hasSize(ResponseWriters.THREADS);
    assertThat(clients.getFirst().getInputStream().available()).isZero();
  }

  @Test
  void whatASocketDoesNotTakeIsLeftForTheConnection() throws IOException {
    ByteBuf large = ByteBufAllocator.DEFAULT.directBuffer().writeZero(64 << 20);
    ByteBuf small = ByteBufAllocator.DEFAULT.directBuffer().writeInt(7);
    address(large);
    address(small);
    writes.getLast().socket().shutdown();

    new ResponseWriters(Runnable::run).writeAll(writes);

    assertThat(large.readerIndex()).isStrictlyBetween(0, large.writerIndex());
    assertThat(small.readerIndex()).isZero();
  }

  private ResponseWriters deliverNumberedAnswers(Executor threads) throws IOException {
    for (int number = 0; number < 4 * ResponseWriters.MIN_WRITES; number++) {
      address(ByteBufAllocator.DEFAULT.directBuffer().writeInt(number));
    }
    var writers = new ResponseWriters(threads);

    writers.writeAll(writes);

    assertThat(writes).noneMatch(write -> write.answer().isReadable());
    for (int number = 0; number < clients.size(); number++) {
      byte[] answer = clients.get(number).getInputStream().readNBytes(Integer.BYTES);
      assertThat(ByteBuffer.wrap(answer).getInt()).isEqualTo(number);
    }
    return writers;
  }

  private void address(ByteBuf answer) throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Socket socket = Socket.newSocketStream();
      socket.connect(listener.getLocalSocketAddress());
      clients.add(listener.accept());
      writes.add(new ResponseWriters.SocketWrite(socket, answer));
    }
  }
}
