package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalNode;
import dev.keelson.peer.Address;
import dev.keelson.security.setup.Authority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the authority of three running nodes, as docs/security.md says to. */
@Timeout(180)
class CertificateRotationIT {
  private static final List<String> NAMES = List.of("127.0.0.1", NodeTrust.MARK);

  @Test
  void theAuthorityIsReplacedWithoutARestart(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 3)) {
      Path folder = secrets.resolve("nodes/127.0.0.1");
      Path clientsTrust = cluster.keyring().authorityFile();
      Authority old = cluster.keyring().authority();
      Authority next = Authority.create();
      Authority.Issued renewed = next.issue(NAMES);
      var peerPort = new Impostor(cluster.nodes().node(1).peer(), clientsTrust);
      cluster.keelson("stream create scans");

      String both = Pem.of(old.certificate()) + Pem.of(next.certificate());
      Files.writeString(clientsTrust, both);
      Files.writeString(folder.resolve("ca.pem"), both);
      awaitAll(cluster, "Authorities trusted: 2");
      assertThat(peerPort.greet(next.issue(NAMES))).contains("KLSN");

      Files.writeString(folder.resolve("node.pem"), Pem.of(renewed.certificate()));
      awaitAll(cluster, "node.key is not the key of node.pem");
      while (!cluster.keelson("status").contains("have refused new certificates")) {}
      assertThat(cluster.http(cluster.admin(), "GET /metrics").body())
          .contains("keelson_certificate_reload_refused 1")
          .containsPattern("keelson_certificate_expiry_timestamp_seconds \\d");

      Files.writeString(folder.resolve("node.key"), Pem.of(renewed.key()));
      for (LocalNode node : cluster.nodes().nodes()) {
        while (!shownAt(node.kafka(), clientsTrust, renewed).equals(renewed.certificate())) {}
        assertThat(shownAt(node.http(), clientsTrust, renewed)).isEqualTo(renewed.certificate());
        assertThat(shownAt(node.peer(), clientsTrust, renewed)).isEqualTo(renewed.certificate());
      }

      Files.writeString(folder.resolve("ca.pem"), Pem.of(next.certificate()));
      awaitAll(cluster, "every link to a peer is made again");
      assertThat(peerPort.greet(old.issue(NAMES))).isEmpty();

      // Only links that were made with the new certificates can carry these.
      cluster.keelson("stream create orders");
      cluster.keelson("publish scans parcel");
      while (!cluster.attempt("status").out().contains("all is well")) {}
      assertThat(cluster.keelson("status")).contains("the first certificate to expire");
      assertThat(cluster.nodes().logs()).doesNotContain("ERROR", "PRIVATE KEY");
    }
  }

  private static void awaitAll(SecureCluster cluster, String text) {
    cluster.nodes().nodes().forEach(node -> node.awaitLog(text));
  }

  /**
   * The peer port hangs up on a client with no identity, perhaps before its handshake has ended.
   */
  private static Certificate shownAt(Address port, Path trust, Authority.Issued identity)
      throws Exception {
    var keys = Tls.keyManagers(List.of(identity.certificate()), identity.key());
    var sockets = Tls.context(keys, Tls.trustIn(trust)).getSocketFactory();
    try (var socket = (SSLSocket) sockets.createSocket(port.host(), port.port())) {
      socket.startHandshake();
      return socket.getSession().getPeerCertificates()[0];
    }
  }
}
