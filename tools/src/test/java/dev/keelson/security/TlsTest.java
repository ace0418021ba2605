package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.security.setup.Authority;
import dev.keelson.security.setup.Keyring;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsTest {
  @TempDir Path folder;
  private Keyring keyring;
  private Path nodeFolder;
  private Tls node;

  @BeforeEach
  void secure() throws Exception {
    keyring = new Keyring(folder);
    keyring.create("admin");
    nodeFolder = keyring.issueNode(List.of("n1.example.com"));
    node = read("n1.example.com").tls();
  }

  @Test
  void aNodeThatDialsBelievesOnlyAnotherNode() throws Exception {
    assertThat(dials(node)).isTrue();

    var client = keyring.authority().issue(List.of("n2.example.com"));
    var foreign = Authority.create().issue(List.of("n2.example.com", NodeTrust.MARK));
    for (Authority.Issued forged : List.of(client, foreign)) {
      var impostor =
          new Tls(
              List.of(forged.certificate()), forged.key(), Tls.trustIn(keyring.authorityFile()));
      assertThatThrownBy(() -> dials(impostor)).hasCauseInstanceOf(SSLHandshakeException.class);
    }
  }

  @Test
  void aNodeDoesNotStartWithAnotherAuthoritysCertificate() throws Exception {
    var foreign = Authority.create().issue(List.of(NodeTrust.MARK));
    Files.writeString(nodeFolder.resolve("node.pem"), Pem.of(foreign.certificate()));

    assertThatThrownBy(this::read)
        .hasMessageContainingAll("not a certificate that the authority", "keelson secure");
  }

  @Test
  void aNodeStartsUnderEveryNameThatAClientWouldAccept() throws Exception {
    nodeFolder = keyring.issueNode(List.of("n1.example.com", "*.brokers.test", "10.0.0.1", "::1"));

    assertThatNoException()
        .isThrownBy(() -> read("N1.Example.com.", "n1.brokers.test", "10.0.0.1", "[::1]", "::1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"n2.example.com", "n1", "a.n1.brokers.test", "brokers.test", "10.0.0.2"})
  void aNodeDoesNotStartUnderANameThatItsCertificateLacks(String host) throws Exception {
    nodeFolder = keyring.issueNode(List.of("n1.example.com", "*.brokers.test", "10.0.0.1"));

    assertThatThrownBy(() -> read("n1.example.com", host))
        .hasMessageContainingAll("reach it at " + host, "[n1.example.com, ", "--advertise");
  }

  @Test
  void aNodeDoesNotStartWithAnotherCertificatesKey() throws Exception {
    var other = keyring.authority().issue(List.of(NodeTrust.MARK));
    Files.writeString(nodeFolder.resolve("node.key"), Pem.of(other.key()));

    assertThatThrownBy(this::read).hasMessageContaining("node.key is not the key of node.pem");
  }

  @Test
  void aNodeDoesNotStartAfterItsCertificatesLife() {
    Duration years = Duration.ofDays(1_000);

    assertThatThrownBy(() -> NodeSecrets.read(nodeFolder, List.of(), Instant.now().plus(years)))
        .hasMessageContainingAll("expired at", "Renew it", "clock");
  }

  @Test
  void aNodeWhoseClockIsBehindStartsAndBelievesOnlyOtherNodes() throws Exception {
    Instant later = Instant.now().plus(Duration.ofDays(1_000));
    var own = keyring.authority().issue(List.of(NodeTrust.MARK), later);
    Files.writeString(nodeFolder.resolve("node.pem"), Pem.of(own.certificate()));
    Files.writeString(nodeFolder.resolve("node.key"), Pem.of(own.key()));

    node = read().tls();

    assertThat(dials(node)).isTrue();
    var client = keyring.authority().issue(List.of("n2.example.com"), later);
    var foreign = Authority.create().issue(List.of(NodeTrust.MARK), later);
    var expired = keyring.authority().issue(List.of(NodeTrust.MARK), Instant.EPOCH);
    for (Authority.Issued forged : List.of(client, foreign, expired)) {
      var impostor =
          new Tls(
              List.of(forged.certificate()), forged.key(), Tls.trustIn(keyring.authorityFile()));
      assertThatThrownBy(() -> dials(impostor)).hasCauseInstanceOf(SSLHandshakeException.class);
    }
  }

  @Test
  void aRenewalIsRefusedBeforeItsLifeBegins() {
    Instant earlier = Instant.now().minus(Duration.ofDays(1_000));

    assertThatThrownBy(
            () -> Certificates.of(Certificates.Source.read(nodeFolder), List.of(), earlier, true))
        .hasMessageContainingAll("not valid until", "clock");
  }

  @Test
  void aNodeDoesNotLoadACertificateThatIsTooLongForItsPeers() throws Exception {
    var hosts = IntStream.range(0, 300).mapToObj(i -> "n".repeat(50) + i + ".example.com");
    var own = keyring.authority().issue(Stream.concat(Stream.of(NodeTrust.MARK), hosts).toList());
    Files.writeString(nodeFolder.resolve("node.pem"), Pem.of(own.certificate()));
    Files.writeString(nodeFolder.resolve("node.key"), Pem.of(own.key()));

    assertThatThrownBy(this::read).hasMessageContaining("Name fewer hosts");
  }

  @Test
  void aKeyInAnotherFormIsNamedAsSuch() throws Exception {
    Path key = nodeFolder.resolve("node.key");
    Files.writeString(key, Files.readString(key).replace("PRIVATE KEY", "EC PRIVATE KEY"));

    assertThatThrownBy(this::read).hasMessageContaining("openssl pkcs8");
  }

  @Test
  void onlyTheOwnerCanReadASecret() throws Exception {
    for (String secret :
        List.of(
            "ca.key",
            "admin.password",
            "admin-kafka.properties",
            "nodes/n1.example.com/node.key")) {
      assertThat(Files.getPosixFilePermissions(folder.resolve(secret)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(nodeFolder).isDirectoryNotContaining("glob:**/{ca.key,admin.password}");
  }

  private NodeSecrets read(String... hosts) throws IOException {
    return NodeSecrets.read(nodeFolder, List.of(hosts), Instant.now());
  }

  private boolean dials(Tls listener) {
    var handshake = new SslHandler(node.dialPeer());
    var caller = new EmbeddedChannel(handshake);
    var called = new EmbeddedChannel(new SslHandler(listener.acceptPeer()));
    while (carry(caller, called) || carry(called, caller)) {}
    return handshake.handshakeFuture().isSuccess();
  }

  static boolean carry(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }
}
