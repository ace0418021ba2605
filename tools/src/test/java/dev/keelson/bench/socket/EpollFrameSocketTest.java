package dev.keelson.bench.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.bench.job.Broker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EpollFrameSocketTest implements FrameSocket.Listener {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final EventLoopGroup loops = Sockets.eventLoops(1);
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private Framing framing = Framing.LENGTH_FIRST;
  private @Nullable FrameSocket opened;

  EpollFrameSocketTest() throws IOException {}

  @BeforeEach
  void needsEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    loops.shutdownGracefully(0, 0, SECONDS);
  }

  @Test
  void framesLargerThanTheKernelsBuffersArriveWholeAndInOrder() throws Exception {
    FrameSocket socket = open();
    try (var peer = server.accept()) {
      assertThat(next()).isEqualTo("connected");
      int[] sizes = {1, 20 << 20, 0, 60, 300_000, 5};
      int total = 0;
      for (int size : sizes) {
        ByteBuffer frame = ByteBuffer.allocateDirect(4 + size).putInt(size).put(bytes(size)).flip();
        loops.submit(() -> socket.send(frame)).sync();
        total += 4 + size;
      }

      peer.getOutputStream().write(peer.getInputStream().readNBytes(total));

      for (int size : sizes) {
        assertThat(next()).isEqualTo(ByteBuffer.wrap(bytes(size)));
      }
    }
    assertThat(next()).isEqualTo("disconnected");
  }

  @Test
  void frameMayBeCutAnywhere() throws Exception {
    open();
    try (var peer = server.accept()) {
      peer.setTcpNoDelay(true);
      assertThat(next()).isEqualTo("connected");
      byte[] two = ByteBuffer.allocate(14).putInt(3).put(bytes(3)).putInt(3).put(bytes(3)).array();
      for (int cut = 7; cut < two.length; cut++) {
        peer.getOutputStream().write(two, 0, cut);
        assertThat(next()).isEqualTo(ByteBuffer.wrap(bytes(3)));
        peer.getOutputStream().write(two, cut, two.length - cut);
        assertThat(next()).isEqualTo(ByteBuffer.wrap(bytes(3)));
      }
    }
  }

  @Test
  void httpAnswerMayBeCutAnywhere() throws Exception {
    framing = Framing.HTTP;
    open();
    try (var peer = server.accept()) {
      peer.setTcpNoDelay(true);
      assertThat(next()).isEqualTo("connected");
      String answer = "HTTP/1.1 200 OK\r\ncontent-length: 12\r\na: b\r\n\r\n{\"offset\":7}";
      byte[] two = answer.repeat(2).getBytes(UTF_8);
      for (int cut = answer.length(); cut < two.length; cut++) {
        peer.getOutputStream().write(two, 0, cut);
        assertThat(next()).isEqualTo(UTF_8.encode(answer));
        peer.getOutputStream().write(two, cut, two.length - cut);
        assertThat(next()).isEqualTo(UTF_8.encode(answer));
      }
    }
  }

  @Test
  void refusedConnectionIsReported() throws Exception {
    server.close();
    open();
    assertThat(next()).isEqualTo("cannot connect");
  }

  private FrameSocket open() throws Exception {
    ByteBuf readBuffer = Unpooled.directBuffer(1 << 16);
    var broker = new Broker(1, server.getInetAddress().getHostAddress(), server.getLocalPort());
    return loops
        .submit(
            () ->
                opened =
                    new EpollFrameSocket(
                        loops.next(), readBuffer, broker, framing, null, 10_000, this))
        .get();
  }

  private Object next() throws InterruptedException {
    return events.take();
  }

  private static byte[] bytes(int size) {
    var bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    return bytes;
  }

  @Override
  public void connected() {
    events.add("connected");
  }

  @Override
  public void received(ByteBuf frame) {
    events.add(ByteBuffer.wrap(ByteBufUtil.getBytes(frame)));
  }

  @Override
  public void failed(String cause) {
    events.add(cause);
    if (opened != null) {
      opened.close();
    }
  }
}
