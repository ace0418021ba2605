package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.security.NodeSecrets;
import dev.keelson.security.Tls;
import dev.keelson.security.setup.Keyring;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MeteredTlsTest {
  private static final int TINY_RECORDS = 2_000;

  /** The server's clock stands still, so each record is charged the least. */
  private static final int RECORDS_PER_ROUND =
      (int) (DecodeTurns.ROUND_NANOS / DecodeTurns.MIN_RECORD_NANOS);

  /** Has no threads: the test runs what is queued. */
  private final ThreadPoolExecutor handshakes =
      new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), _ -> null);

  private final ConnectionBudget budget =
      ConnectionBudget.forUnauthenticated(MemoryAccount.unlimited(), 1 << 20);
  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel server = EmbeddedChannel.builder().ticker(clock).build();
  private final ConnectionBudget.Account account = budget.open(server);
  private final EmbeddedChannel client = new EmbeddedChannel();
  private SslHandler clientTls;

  @BeforeEach
  void connect(@TempDir Path folder) throws Exception {
    var keyring = new Keyring(folder);
    keyring.create("admin");
    List<String> hosts = List.of("localhost");
    Tls tls = NodeSecrets.read(keyring.issueNode(hosts), hosts, Instant.now()).tls();
    MeteredTls.install(server, tls.acceptClient(), handshakes, account);
    clientTls = new SslHandler(tls.dialPeer());
    client.pipeline().addLast(clientTls);
  }

  @AfterEach
  void release() {
    Wire.abort(server);
    Wire.abort(client);
    server.finishAndReleaseAll();
    client.finishAndReleaseAll();
  }

  @Test
  void aHandshakeIsChargedUntilTheFirstDataComes() {
    exchange();
    assertThat(budget.usedBytes()).isBetween(8_000L, 40_000L);

    send(1);

    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void partOfARecordIsChargedAndKeepsNoLargerBuffer() {
    send(1);
    client.writeAndFlush(Unpooled.wrappedBuffer(new byte[16_000]));
    ByteBuf record = client.readOutbound();

    server.writeInbound(Unpooled.buffer(128 << 10).writeBytes(record, 10_000));
    assertThat(budget.usedBytes()).isEqualTo(10_000);

    server.writeInbound(record);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aHandshakeMessageThatGoesOnAndOnIsChargedAndThenCutOff() {
    ByteBuf first = handshakeRecord(10_000);
    server.writeInbound(first.setByte(5, 1).setMedium(6, 30_000));
    assertThat(budget.usedBytes()).isGreaterThan(30_000);

    server.writeInbound(handshakeRecord(10_000));

    assertThat(server.isOpen()).isFalse();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void requestsForNewKeysWithoutEndAreCutOff() throws Exception {
    send(1);

    for (int i = 0; i < MeteredTls.MAX_CONTROL_BYTES / 64 + 1 && server.isOpen(); i++) {
      clientTls.engine().beginHandshake();
      client.writeAndFlush(Unpooled.EMPTY_BUFFER);
      carry(client, server);
      nextRound();
    }

    assertThat(server.isOpen()).isFalse();
  }

  @Test
  void aClosedConnectionLeavesNoHandshakeWaitingForAThread() {
    carry(client, server);
    assertThat(handshakes.getQueue()).hasSize(1);

    Wire.abort(server);

    assertThat(handshakes.getQueue()).isEmpty();
  }

  @Test
  void aStrangersTinyRecordsAreDecodedAFewAtATimeAndNoneIsLost() {
    sendTinyRecords();

    assertThat(server.inboundMessages()).hasSizeBetween(1, RECORDS_PER_ROUND);
    for (int round = 0; round < TINY_RECORDS / RECORDS_PER_ROUND; round++) {
      nextRound();
    }
    assertThat(server.inboundMessages()).hasSize(TINY_RECORDS);
  }

  @Test
  void tinyRecordsOfAClientThatHasSignedInAreDecodedAFewAtATime() {
    exchange();
    account.moveTo(ConnectionBudget.forAuthenticated(MemoryAccount.unlimited(), 1 << 20));

    sendTinyRecords();

    assertThat(server.inboundMessages()).hasSizeBetween(1, 2 * RECORDS_PER_ROUND);
  }

  @Test
  void theSocketIsNotReadWhileRecordsWait() {
    var reads = new AtomicInteger();
    sendTinyRecords();
    server
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void read(ChannelHandlerContext context) {
                reads.incrementAndGet();
              }
            });

    nextRound();
    assertThat(reads).hasValue(0);

    while (server.inboundMessages().size() < TINY_RECORDS) {
      nextRound();
    }
    assertThat(reads).hasPositiveValue();
    assertThat(server.config().isAutoRead()).isTrue();
  }

  @Test
  void recordsThatStillWaitWhenTheClientHangsUpAreNotDecoded() {
    sendTinyRecords();

    Wire.abort(server);
    server.runPendingTasks();

    assertThat(server.inboundMessages()).hasSizeBetween(1, RECORDS_PER_ROUND);
  }

  private void sendTinyRecords() {
    exchange();
    ByteBuf records = Unpooled.buffer();
    for (int i = 0; i < TINY_RECORDS; i++) {
      client.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
      ByteBuf record = client.readOutbound();
      records.writeBytes(record);
      record.release();
    }
    server.writeInbound(records);
  }

  private void nextRound() {
    clock.advance(DecodeTurns.ROUND_NANOS, TimeUnit.NANOSECONDS);
    server.runPendingTasks();
  }

  private static ByteBuf handshakeRecord(int bytes) {
    return Unpooled.buffer().writeByte(22).writeShort(0x0303).writeShort(bytes).writeZero(bytes);
  }

  private void send(int bytes) {
    client.writeAndFlush(Unpooled.wrappedBuffer(new byte[bytes]));
    exchange();
    assertThat(server.inboundMessages()).isNotEmpty();
  }

  private void exchange() {
    do {
      for (Runnable task; (task = handshakes.getQueue().poll()) != null; ) {
        task.run();
      }
      server.runPendingTasks();
    } while (carry(client, server) || carry(server, client) || !handshakes.getQueue().isEmpty());
  }

  private static boolean carry(EmbeddedChannel from, EmbeddedChannel to) {
    boolean any = !from.outboundMessages().isEmpty();
    for (Object bytes; to.isOpen() && (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
    return any && to.isOpen();
  }
}
