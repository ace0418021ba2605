package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.security.NodeSecrets;
import dev.keelson.security.Tls;
import dev.keelson.security.setup.Keyring;
import dev.keelson.socket.LoopSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Real connections whose ends keep moving between shards, which keep moving between threads. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
@Tag("long")
class LoopSocketTest {
  private static final int SHARDS = 4;

  /** A record's length, its writer, and its number among that writer's records. */
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private static Tls tls;

  @Parameter boolean encrypted;

  private final RealLoops real = RealLoops.shuffled(SHARDS);
  private final Loops loops = real.control.loops();
  private final UnpooledByteBufAllocator buffers = new UnpooledByteBufAllocator(true);
  private final Queue<End> accepted = new ArrayDeque<>();
  private final AtomicInteger writersAtWork = new AtomicInteger();
  private Channel listener;

  @SuppressWarnings("NullAway.Init") // Set by connect.
  private End near;

  @SuppressWarnings("NullAway.Init")
  private End far;

  @BeforeAll
  static void makeCertificates(@TempDir Path folder) throws Exception {
    var keyring = new Keyring(folder);
    keyring.create("admin");
    List<String> hosts = List.of("localhost");
    tls = NodeSecrets.read(keyring.issueNode(hosts), hosts, Instant.now()).tls();
  }

  @BeforeEach
  void listen() {
    ChannelFuture bound =
        real.control
            .serverSocket()
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.add(new End(channel, tls::acceptClient));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0);
    real.runUntil(bound::isDone);
    listener = bound.channel();
  }

  @AfterEach
  void noBufferIsLeft() {
    listener.close();
    if (near != null) {
      close(near);
    }
    assertThat(buffers.metric().usedDirectMemory()).isZero();
  }

  @Test
  void recordsOfAllLoopsArriveWholeAndInOrder() throws IOException {
    connect();

    writeFromEveryLoop(near, 2_000);
    writeFromEveryLoop(far, 2_000);

    real.runUntil(() -> near.hasAllOf(2_000) && far.hasAllOf(2_000));
  }

  @Test
  void onlyWhatTheOtherEndHasAcknowledgedCountsAsDelivered() throws IOException {
    connect();
    far.socket.setReading(false);
    far.move();
    near.move();
    real.runUntil(() -> !near.channel.isRegistered() && !far.channel.isRegistered());
    int bytes = 500_000;
    int records = 8;
    for (int i = 0; i < records; i++) {
      near.socket.send(record(0, i, bytes));
    }
    near.socket.flush();
    real.runUntil(() -> near.socket.blockedSinceNanos() != LoopSocket.NOT_BLOCKED);

    long queuedBytes = (long) bytes * records;
    real.runUntil(
        () -> near.socket.deliveredBytes(queuedBytes) < queuedBytes - near.socket.unsentBytes());
    far.socket.post(() -> far.socket.setReading(true));
    real.runUntil(
        () ->
            far.records.get() == records && near.socket.deliveredBytes(queuedBytes) >= queuedBytes);
  }

  @Test
  void lastWordsLeaveThoughTheSocketIsClosedAsItLeavesNetty() throws IOException {
    connect();
    near.move();

    real.control.execute(
        () -> {
          near.socket.send(record(0, 0, HEADER_BYTES));
          near.socket.flush();
          near.socket.close();
        });

    real.runUntil(() -> far.closed);
    assertThat(far.recordsWhenClosed).isEqualTo(1);
  }

  @Test
  void fullSocketKeepsTheOrderAndSaysWhenAllHasGone() throws IOException {
    connect();
    far.socket.setReading(false);
    far.move();
    near.move();

    writeFromEveryLoop(near, 1_000);
    real.runUntil(
        () ->
            writersAtWork.get() == 0 && near.socket.blockedSinceNanos() != LoopSocket.NOT_BLOCKED);
    assertThat(near.socket.unsentBytes()).isPositive();
    near.hasSentAll = false;
    far.socket.post(() -> far.socket.setReading(true));

    real.runUntil(() -> far.hasAllOf(1_000) && near.hasSentAll);
    assertThat(near.socket.unsentBytes()).isZero();
  }

  @Test
  void ownerHearsWhenWhatItFlushedDuringTheTakeOverHasGone() throws IOException {
    for (int i = 0; i < 50; i++) {
      connect();
      End end = near;
      end.move();
      end.socket.post(
          () -> {
            end.socket.send(record(0, 0, 100));
            end.socket.flush();
            end.hasSentAll = end.socket.unsentBytes() == 0;
            writersAtWork.incrementAndGet();
          });

      real.runUntil(() -> writersAtWork.get() == 1 && end.hasSentAll && far.records.get() == 1);
      writersAtWork.set(0);
      close(end);
    }
  }

  /** Each connection is likely to get the descriptors of the one before. */
  @Test
  void closeInTheMiddleOfWritesLeavesNoGap() throws IOException {
    for (int i = 0; i < 100; i++) {
      connect();
      int enough = i;
      writeFromEveryLoop(near, 200);
      writeFromEveryLoop(far, 200);
      real.runUntil(() -> far.records.get() >= enough);

      close(i % 2 == 0 ? near : far);
    }
  }

  @Test
  void recordWithPartsOnTheHeapIsWrittenByTheShard() throws IOException {
    assumeTrue(Epoll.isAvailable());
    connect();
    near.move();
    real.runUntil(() -> !near.channel.isRegistered());
    ByteBuf parts =
        buffers
            .compositeDirectBuffer()
            .addComponent(true, buffers.directBuffer().writeInt(100).writeInt(0).writeInt(0))
            .addComponent(true, Unpooled.wrappedBuffer(new byte[100 - HEADER_BYTES]));

    near.socket.post(
        () -> {
          near.socket.send(parts);
          near.socket.flush();
        });

    real.runUntil(() -> far.records.get() == 1);
  }

  @Test
  void recordWithMorePartsThanOneWriteTakesArrivesWhole() throws IOException {
    assumeTrue(Epoll.isAvailable());
    connect();
    near.move();
    real.runUntil(() -> !near.channel.isRegistered());
    ByteBuf whole = record(0, 0, 2_000);
    CompositeByteBuf parts = buffers.compositeDirectBuffer(Integer.MAX_VALUE);
    while (whole.isReadable()) {
      parts.addComponent(true, buffers.directBuffer(2).writeBytes(whole, 2));
    }
    whole.release();

    near.socket.send(parts);
    near.socket.send(record(0, 1, 100));
    near.socket.flush();

    real.runUntil(() -> far.records.get() == 2);
  }

  @Test
  void shardWhoseMailboxStaysFarBehindStillReadsItsPublishers() throws IOException {
    assumeTrue(Epoll.isAvailable());
    connect();
    far.moves = false;
    far.socket.setPublisher(true);
    ShardLoop shard = real.shard(0);
    far.socket.moveTo(shard);
    real.runUntil(() -> !far.channel.isRegistered());
    var backlog =
        new Runnable() {
          @Override
          public void run() {
            if (far.records.get() == 0) {
              shard.execute(this);
            }
          }
        };
    shard.execute(() -> Collections.nCopies(500_000, backlog).forEach(shard::execute));
    real.runUntil(() -> shard.waitNanos() > Nanos.millis(2));

    near.socket.send(record(0, 0, 100));
    near.socket.flush();

    real.runUntil(() -> far.records.get() == 1);
  }

  /** A producer with acks=0 may hang up while its requests are being held back. */
  @Test
  void endThatIsNotReadingGetsAllThatWasSentBeforeAHangUp() throws IOException {
    assumeTrue(Epoll.isAvailable());
    connect();
    near.moves = false;
    far.moves = false;
    // Once this has arrived, so has all of the handshake, and the close is no reset.
    far.socket.send(record(0, 0, 100));
    far.socket.flush();
    real.runUntil(() -> near.records.get() == 1);
    far.socket.setReading(false);
    far.move();
    real.runUntil(() -> !far.channel.isRegistered());

    for (int number = 0; number < 200; number++) {
      near.socket.send(record(0, number, 100));
    }
    near.socket.flush();
    real.runUntil(() -> near.socket.unsentBytes() == 0);
    close(near);

    assertThat(far.recordsWhenClosed).isEqualTo(200);
  }

  @Test
  void closeNotifyFollowsTheLastRecord() throws IOException {
    assertThat(closeSendsCloseNotify(() -> {})).isEqualTo(encrypted);
  }

  /** It would tell the other end that it has had everything. */
  @Test
  void noCloseNotifyFollowsRecordsThatWereNeverSent() throws IOException {
    assertThat(closeSendsCloseNotify(() -> near.socket.send(record(0, 1, 100)))).isFalse();
  }

  /** The far end stays with Netty, whose handler tells a close_notify from a bare end. */
  private boolean closeSendsCloseNotify(Runnable beforeClose) throws IOException {
    assumeTrue(Epoll.isAvailable());
    connect();
    far.moves = false;
    SslHandler farTls = far.channel.pipeline().get(SslHandler.class);
    near.move();
    real.runUntil(() -> !near.channel.isRegistered());
    near.socket.send(record(0, 0, 100));
    near.socket.flush();
    real.runUntil(() -> far.records.get() == 1);

    beforeClose.run();
    close(near);

    assertThat(far.records).hasValue(1);
    return farTls != null && farTls.sslCloseFuture().isSuccess();
  }

  @Test
  void crowdThatLeavesAtOnceIsNotClosedInOneCycle() throws Exception {
    var crowd = new ArrayList<End>();
    for (int i = 0; i < 100; i++) {
      crowd.add(new End(real.control.newSocket(), tls::dialPeer));
    }
    real.runUntil(() -> crowd.stream().allMatch(end -> end.channel.isRegistered()));
    real.control.cycle();
    var asked = new CountDownLatch(1);
    real.shard(0)
        .execute(
            () -> {
              crowd.forEach(end -> end.socket.close());
              asked.countDown();
            });
    assertThat(asked.await(60, TimeUnit.SECONDS)).isTrue();

    real.runUntil(() -> crowd.stream().anyMatch(end -> !end.channel.isOpen()));
    assertThat(crowd).anyMatch(end -> end.channel.isOpen());

    real.runUntil(() -> crowd.stream().allMatch(end -> end.closed));
  }

  private void connect() throws IOException {
    Channel channel = real.control.newSocket();
    near = new End(channel, tls::dialPeer);
    channel.connect(listener.localAddress());
    real.runUntil(() -> !accepted.isEmpty());
    far = accepted.remove();
    real.runUntil(() -> near.isReady() && far.isReady());
  }

  private void close(End end) {
    real.shard(0).execute(end.socket::close);
    real.runUntil(() -> near.closed && far.closed && writersAtWork.get() == 0);
  }

  private void writeFromEveryLoop(End end, int records) {
    for (int i = 0; i < loops.count(); i++) {
      Loop loop = loops.get(i);
      writersAtWork.incrementAndGet();
      loop.execute(() -> write(loop, end.socket, 0, records));
    }
  }

  private void write(Loop loop, LoopSocket socket, int number, int records) {
    int bytes = HEADER_BYTES + loop.random().nextInt(number % 100 == 99 ? 300_000 : 2_000);
    ByteBuf record = record(loops.indexOf(loop), number, bytes);
    if (loop.random().nextBoolean() && socket.trySendNow(bytes, record.nioBuffers())) {
      record.release();
    } else {
      socket.send(record);
    }
    if (loop.random().nextBoolean()) {
      socket.flush();
    } else {
      loop.atTurnEnd(socket::flush);
    }
    if (number + 1 < records) {
      loop.execute(() -> write(loop, socket, number + 1, records));
    } else {
      real.control.execute(writersAtWork::decrementAndGet);
    }
  }

  private ByteBuf record(int writer, int number, int bytes) {
    ByteBuf record = buffers.directBuffer(bytes).writeInt(bytes).writeInt(writer).writeInt(number);
    return record.writeZero(bytes - HEADER_BYTES);
  }

  /** Checks each writer's numbers. Only the socket's ownership guards what it has read. */
  private final class End implements LoopSocket.Handler {
    final Channel channel;
    final LoopSocket socket;
    final AtomicInteger records = new AtomicInteger();
    volatile int recordsWhenClosed;
    volatile boolean hasSentAll;
    volatile boolean closed;
    volatile boolean moves = true;

    private final ByteBuf input = Unpooled.wrappedBuffer(new byte[1 << 20]).clear();
    private final int[] nextNumbers = new int[loops.count()];

    End(Channel channel, Supplier<SSLEngine> engine) {
      this.channel = channel;
      channel.config().setOption(ChannelOption.TCP_NODELAY, true);
      channel.config().setOption(ChannelOption.SO_SNDBUF, 128 << 10);
      if (encrypted) {
        channel.pipeline().addLast(new SslHandler(engine.get()));
      }
      socket = new LoopSocket(channel, real.control, real.control.pollers(), this);
    }

    boolean isReady() {
      SslHandler handler = channel.pipeline().get(SslHandler.class);
      return channel.isActive() && (handler == null || handler.handshakeFuture().isSuccess());
    }

    boolean hasAllOf(int each) {
      assertThat(closed).isFalse();
      return records.get() == each * loops.count();
    }

    void move() {
      ShardLoop to = real.shard(socket.owner().random().nextInt(SHARDS));
      socket.moveTo(to);
    }

    @Override
    public void onBytes(ByteBuf bytes) {
      socket.owner().requireCurrent();
      input.writeBytes(bytes);
      bytes.release();
      while (input.readableBytes() >= HEADER_BYTES
          && input.readableBytes() >= input.getInt(input.readerIndex())) {
        int length = input.readInt();
        int writer = input.readInt();
        assertThat(input.readInt()).isEqualTo(nextNumbers[writer]++);
        input.skipBytes(length - HEADER_BYTES);
        records.incrementAndGet();
      }
      input.discardReadBytes();
      if (moves && socket.owner().random().nextInt(4) == 0) {
        move();
      }
    }

    @Override
    public void onSent() {
      hasSentAll = true;
    }

    @Override
    public void onClosed() {
      assertThat(closed).isFalse();
      recordsWhenClosed = records.get();
      closed = true;
    }
  }
}
