package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.security.setup.Authority;
import dev.keelson.security.setup.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateWatcherTest {
  private static final List<String> HOSTS = List.of("n1.example.com");

  @TempDir Path secrets;
  private Keyring keyring;
  private Path folder;
  private CertificateWatcher watcher;
  private Tls first;
  private int distrusts;

  @BeforeEach
  void secure() throws Exception {
    keyring = new Keyring(secrets);
    keyring.create("admin");
    folder = keyring.issueNode(HOSTS);
    watcher = NodeSecrets.read(folder, HOSTS, Instant.now()).certificates();
    first = watcher.tls();
  }

  @Test
  void aRenewalIsTakenOnceItsFilesHaveStoppedChanging() throws Exception {
    var renewed = keyring.authority().issue(List.of(HOSTS.getFirst(), NodeTrust.MARK));

    write("node.pem", Pem.of(renewed.certificate()));
    poll(1);
    write("node.key", Pem.of(renewed.key()));
    poll(1);
    assertThat(watcher.tls()).isSameAs(first);
    assertThat(watcher.isRefusing()).isFalse();

    poll(1);
    assertThat(watcher.tls()).isNotSameAs(first);
    assertThat(watcher.expiry()).isEqualTo(renewed.certificate().getNotAfter().toInstant());
    assertThat(distrusts).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"node.pem", "node.key", "ca.pem"})
  void aFileThatIsCutShortAnywhereOrMissingIsRefusedUntilItIsWhole(String file) throws Exception {
    keyring.issueNode(HOSTS);
    String whole = Files.readString(folder.resolve(file)).strip();

    for (int length = 0; length < whole.length(); length++) {
      write(file, whole.substring(0, length));
      assertRefused();
    }
    Files.delete(folder.resolve(file));
    assertRefused();

    write(file, whole);
    poll(2);
    assertThat(watcher.isRefusing()).isFalse();
    assertThat(watcher.tls()).isNotSameAs(first);
  }

  @Test
  void aSecondAuthorityThatIsCutShortIsRefused() throws Exception {
    String own = Files.readString(keyring.authorityFile());
    String second = Pem.of(Authority.create().certificate()).strip();

    for (int length = 1; length < second.length(); length++) {
      write("ca.pem", own + second.substring(0, length));
      assertRefused();
    }
  }

  @Test
  void whatWouldKeepANodeFromStartingIsRefused() throws Exception {
    for (Authority.Issued bad :
        List.of(
            Authority.create().issue(List.of(HOSTS.getFirst(), NodeTrust.MARK)),
            keyring.authority().issue(List.of("n2.example.com", NodeTrust.MARK)),
            keyring.authority().issue(HOSTS))) {
      write("node.pem", Pem.of(bad.certificate()));
      assertRefused();
      write("node.key", Pem.of(bad.key()));
      assertRefused();
    }
  }

  @Test
  void aCertificateThatIsNotValidYetIsTakenOnceItIs() throws Exception {
    keyring.issueNode(HOSTS);
    for (int i = 0; i < 2; i++) {
      watcher.poll(Instant.now().minus(Duration.ofDays(1)), () -> {});
    }
    assertThat(watcher.isRefusing()).isTrue();

    poll(1);
    assertThat(watcher.tls()).isNotSameAs(first);
  }

  @Test
  void onlyTakingAnAuthorityOutEndsTheLinks() throws Exception {
    String own = Files.readString(keyring.authorityFile());

    write("ca.pem", "# Comments are allowed.\n" + own + Pem.of(Authority.create().certificate()));
    poll(3);
    assertThat(watcher.tls()).isNotSameAs(first);
    assertThat(distrusts).isZero();

    write("ca.pem", own);
    poll(3);
    assertThat(distrusts).isOne();
  }

  private void assertRefused() {
    poll(2);
    assertThat(watcher.isRefusing()).isTrue();
    assertThat(watcher.tls()).isSameAs(first);
  }

  private void poll(int times) {
    for (int i = 0; i < times; i++) {
      watcher.poll(Instant.now(), () -> distrusts++);
    }
  }

  private void write(String file, String text) throws IOException {
    Files.writeString(folder.resolve(file), text);
  }
}
