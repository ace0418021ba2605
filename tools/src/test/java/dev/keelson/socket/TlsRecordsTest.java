package dev.keelson.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.security.NodeSecrets;
import dev.keelson.security.Tls;
import dev.keelson.security.setup.Keyring;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client is Netty's own handler throughout. */
class TlsRecordsTest {
  private static Tls tls;

  private final EmbeddedChannel server = new EmbeddedChannel();
  private final EmbeddedChannel client = new EmbeddedChannel();

  private final SslHandler serverTls = new MeteredHandler();
  private final SslHandler clientTls = clientHandler();
  private long heldBytes;

  private final class MeteredHandler extends SslHandler implements TlsRecords.Metered {
    MeteredHandler() {
      super(tls.acceptClient());
    }

    @Override
    public LongConsumer handOverMeter() {
      return bytes -> heldBytes = bytes;
    }
  }

  private static SslHandler clientHandler() {
    return new SslHandler(tls.dialPeer());
  }

  @BeforeAll
  static void makeCertificates(@TempDir Path folder) throws Exception {
    var keyring = new Keyring(folder);
    keyring.create("admin");
    List<String> hosts = List.of("localhost");
    tls = NodeSecrets.read(keyring.issueNode(hosts), hosts, Instant.now()).tls();
  }

  @AfterEach
  void release() {
    for (EmbeddedChannel channel : List.of(server, client)) {
      channel.unsafe().close(channel.voidPromise());
      channel.releaseInbound();
      channel.releaseOutbound();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TLSv1.3, TLS_AES_256_GCM_SHA384",
    "TLSv1.3, TLS_CHACHA20_POLY1305_SHA256",
    "TLSv1.2, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256"
  })
  void dataGetsThroughHoweverItsRecordsAreCut(String protocol, String suite) throws SSLException {
    connect(protocol, suite);
    TlsRecords records = takeOver();
    String text = "parcel 7 left the depot. ".repeat(4_000);

    for (int pieceBytes : new int[] {3, 1_000, 16_400, 200_000}) {
      ByteBuf sent = recordsFromClient(text);
      while (sent.isReadable()) {
        server.writeInbound(sent.readRetainedSlice(Math.min(pieceBytes, sent.readableBytes())));
      }
      assertThat(heardBy(server)).isEqualTo(text);
    }
    answer(records, text);

    assertThat(heardBy(client)).isEqualTo(text);
  }

  @Test
  void partOfARecordIsTakenOverFromNettyAndIsCharged() {
    connect("TLSv1.3");
    ByteBuf sent = recordsFromClient("parcel");
    server.writeInbound(sent.readRetainedSlice(9));

    takeOver();
    assertThat(heldBytes).isEqualTo(9);
    server.writeInbound(sent);

    assertThat(heardBy(server)).isEqualTo("parcel");
    assertThat(heldBytes).isZero();
  }

  @Test
  void handshakeIsLeftToNetty() {
    assertThat(TlsRecords.canReplace(serverTls)).isFalse();
  }

  @Test
  void keysAreUpdatedAnyNumberOfTimesWhileDataFlows() throws SSLException {
    connect("TLSv1.3");
    TlsRecords records = takeOver();

    var heldInEachRound = new HashSet<Long>();
    for (int i = 0; i < 100; i++) {
      askForNewKeys();
      askForNewKeys();
      server.writeInbound(recordsFromClient("request"));
      answer(records, "answer");

      assertThat(heardBy(server) + heardBy(client)).isEqualTo("requestanswer");
      heldInEachRound.add(heldBytes);
    }
    assertThat(heldInEachRound).as("no round's charge is carried into the next").hasSize(1);
    // Any loop may send, but only the reader keeps the count, so its next record ends the charge.
    server.writeInbound(recordsFromClient("request"));
    assertThat(heldBytes).isZero();
  }

  @Test
  void requestsForNewKeysThatAreNeverAnsweredAreChargedAndThenCutOff() throws SSLException {
    connect("TLSv1.3");
    takeOver();
    askForNewKeys();
    assertThat(heldBytes).isPositive();

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < TlsRecords.MAX_CONTROL_BYTES / 64; i++) {
                server.writeInbound(recordsFromClient("a publish with acks=0"));
                askForNewKeys();
              }
            })
        .hasMessageContaining("no data");
  }

  @Test
  void aBurstOfOneByteRecordsIsReadInPiecesAndOneOfShortPublishesIsNot() {
    connect("TLSv1.3");
    takeOver();

    server.writeInbound(burstOf("p".repeat(70)));
    assertThat(heardBy(server)).hasSize(70_000);
    TlsRecords records = server.pipeline().get(TlsRecords.class);
    assertThat(records.maxReadBytes()).isEqualTo(Integer.MAX_VALUE);

    server.writeInbound(burstOf("x"));
    assertThat(heardBy(server)).hasSize(1_000);
    assertThat(records.maxReadBytes()).isEqualTo(TlsRecords.TINY_READ_BYTES);
  }

  private ByteBuf burstOf(String text) {
    for (int i = 0; i < 1_000; i++) {
      client.writeAndFlush(Unpooled.copiedBuffer(text, UTF_8));
    }
    return takeAll(client.outboundMessages());
  }

  @Test
  void renegotiationIsRefused() {
    connect("TLSv1.2");
    takeOver();

    assertThatThrownBy(this::askForNewKeys).hasMessageContaining("renegotiation");
  }

  @Test
  void nothingGetsThroughFromARecordThatWasChangedOrAfterIt() {
    connect("TLSv1.3");
    takeOver();
    ByteBuf first = recordsFromClient("first");
    ByteBuf changed = recordsFromClient("second");
    changed.setByte(7, changed.getByte(7) ^ 1);

    assertThatThrownBy(() -> server.writeInbound(Unpooled.wrappedBuffer(first, changed)))
        .isInstanceOf(SSLException.class);
    server.writeInbound(recordsFromClient("third"));

    assertThat(heardBy(server)).isEqualTo("first");
    assertThat(server.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void closeNotifyEndsTheConnectionAfterTheDataBeforeItAndIsAnswered(String protocol)
      throws SSLException {
    connect(protocol);
    TlsRecords records = takeOver();
    client.writeAndFlush(Unpooled.copiedBuffer("last", UTF_8));
    clientTls.closeOutbound();

    carry(client, server);
    client.writeInbound(records.closeNotify());

    assertThat(heardBy(server)).isEqualTo("last");
    assertThat(server.isOpen()).isFalse();
    assertThat(clientTls.sslCloseFuture().isSuccess()).isTrue();
  }

  private void connect(String protocol, String... suites) {
    SSLEngine engine = clientTls.engine();
    engine.setEnabledProtocols(new String[] {protocol});
    if (suites.length > 0) {
      engine.setEnabledCipherSuites(suites);
    }

    server.pipeline().addLast(serverTls);
    client.pipeline().addLast(clientTls);
    while (!client.outboundMessages().isEmpty()) {
      carry(client, server);
      carry(server, client);
    }
  }

  private TlsRecords takeOver() {
    assertThat(TlsRecords.canReplace(serverTls)).isTrue();
    return TlsRecords.replace(server, serverTls);
  }

  private void askForNewKeys() throws SSLException {
    clientTls.engine().beginHandshake();
    client.writeAndFlush(Unpooled.EMPTY_BUFFER);
    carry(client, server);
  }

  private ByteBuf recordsFromClient(String text) {
    client.writeAndFlush(Unpooled.copiedBuffer(text, UTF_8));
    return takeAll(client.outboundMessages());
  }

  private void answer(TlsRecords records, String text) throws SSLException {
    server.writeAndFlush(records.encrypt(Unpooled.copiedBuffer(text, UTF_8)));
    carry(server, client);
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    to.writeInbound(takeAll(from.outboundMessages()));
  }

  private static String heardBy(EmbeddedChannel channel) {
    return takeAll(channel.inboundMessages()).toString(UTF_8);
  }

  private static ByteBuf takeAll(Queue<Object> messages) {
    ByteBuf all = Unpooled.buffer();
    for (ByteBuf next; (next = (ByteBuf) messages.poll()) != null; next.release()) {
      all.writeBytes(next);
    }
    return all;
  }
}
