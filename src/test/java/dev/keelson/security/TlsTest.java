package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    node = NodeSecrets.read(nodeFolder).tls();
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

    assertThatThrownBy(() -> NodeSecrets.read(nodeFolder)).hasMessageContaining("keelson secure");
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

  private boolean dials(Tls listener) {
    var handshake = new SslHandler(node.dialPeer());
    var caller = new EmbeddedChannel(handshake);
    var called = new EmbeddedChannel(new SslHandler(listener.acceptPeer()));
    while (carry(caller, called) || carry(called, caller)) {}
    return handshake.handshakeFuture().isSuccess();
  }

  private static boolean carry(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }
}
