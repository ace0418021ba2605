package dev.keelson.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.loop.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectSocketTest {
  private final List<ByteBuf> buffers = new ArrayList<>();
  private Socket socket;
  private java.net.Socket client;

  @BeforeEach
  void connect() throws IOException {
    assumeTrue(Epoll.isAvailable());
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      socket = Socket.newSocketStream();
      socket.connect(listener.getLocalSocketAddress());
      client = listener.accept();
    }
  }

  @AfterEach
  void close() throws IOException {
    buffers.forEach(ByteBuf::release);
    if (Epoll.isAvailable()) {
      socket.close();
      client.close();
    }
  }

  @Test
  void answersArriveInOrder() throws IOException {
    new DirectSocket(socket, new Unwatched(), null)
        .write(List.of(buffer().writeByte(1), buffer().writeByte(2)));

    assertThat(buffers).noneMatch(ByteBuf::isReadable);
    assertThat(client.getInputStream().readNBytes(2)).containsExactly(1, 2);
  }

  @Test
  void answerWithPartsOnTheHeapIsWrittenWithoutTheChannel() throws IOException {
    CompositeByteBuf answer = ByteBufAllocator.DEFAULT.compositeDirectBuffer();
    buffers.add(answer);
    answer.addComponent(true, ByteBufAllocator.DEFAULT.directBuffer().writeByte(1));
    answer.addComponent(true, Unpooled.wrappedBuffer(new byte[] {2, 3}));
    new DirectSocket(socket, new Unwatched(), null).write(List.of(answer));
    assertThat(answer.isReadable()).isFalse();
    assertThat(client.getInputStream().readNBytes(3)).containsExactly(1, 2, 3);
  }

  @Test
  void whatTheSocketDoesNotTakeIsLeftForTheChannel() {
    ByteBuf large = buffer().writeZero(64 << 20);
    ByteBuf small = buffer().writeInt(7);

    new DirectSocket(socket, new Unwatched(), null).write(List.of(large, small));

    assertThat(large.readerIndex()).isStrictlyBetween(0, large.writerIndex());
    assertThat(small.readerIndex()).isZero();
  }

  @Test
  void failedWriteIsLeftForTheChannel() throws IOException {
    ByteBuf answer = buffer().writeInt(7);
    socket.shutdown();

    new DirectSocket(socket, new Unwatched(), null).write(List.of(answer));

    assertThat(answer.readerIndex()).isZero();
  }

  private ByteBuf buffer() {
    buffers.add(ByteBufAllocator.DEFAULT.directBuffer());
    return buffers.getLast();
  }

  private static final class Unwatched implements DirectSocket.Watch {
    @Override
    public void moveTo(Lane lane) {}

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void cancel() {}
  }
}
