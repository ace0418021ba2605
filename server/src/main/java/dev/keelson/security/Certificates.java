package dev.keelson.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;

/**
 * A node's certificate, its key and the authorities that it trusts, once they have been checked.
 *
 * @param source the text that they were read from
 * @param expiry when the first of the node's chain, its authority included, runs out
 */
public record Certificates(
    Source source, Tls tls, List<X509Certificate> authorities, Instant expiry) {

  /** The text of the three files. What is checked and then used is this one copy. */
  record Source(String chain, String key, String authorities) {
    static Source read(Path folder) throws IOException {
      return new Source(
          Files.readString(folder.resolve(NodeSecrets.CERTIFICATE), ISO_8859_1),
          Files.readString(folder.resolve(NodeSecrets.KEY), ISO_8859_1),
          Files.readString(folder.resolve(NodeSecrets.AUTHORITY), ISO_8859_1));
    }

    @Override
    public String toString() {
      return "(secret)";
    }
  }

  /** {@code hosts} are the names and addresses at which the node tells clients to reach it. */
  static Certificates of(Source source, List<String> hosts, Instant now, boolean isRenewal)
      throws IOException, GeneralSecurityException, CertificateChecks.UnusableException {
    List<X509Certificate> chain = Pem.certificates(NodeSecrets.CERTIFICATE, source.chain());
    var authorities = Pem.certificates(NodeSecrets.AUTHORITY, source.authorities());
    PrivateKey key = Pem.privateKey(NodeSecrets.KEY, source.key(), chain.getFirst());
    X509TrustManager trust = Tls.trustIn(authorities);
    CertificateChecks.requireCurrent(chain, now, isRenewal);
    CertificateChecks.requireTrusted(chain, trust);
    CertificateChecks.requireShort(chain);
    CertificateChecks.requireKeyOf(chain.getFirst(), key);
    for (String host : hosts) {
      CertificateChecks.requireName(chain.getFirst(), host);
    }
    return new Certificates(
        source, new Tls(chain, key, trust), authorities, expiryOf(chain, authorities));
  }

  /** Other authorities do not count: one that is being retired may well run out first. */
  private static Instant expiryOf(List<X509Certificate> chain, List<X509Certificate> authorities) {
    var issuer = chain.getLast().getIssuerX500Principal();
    Stream<Instant> issuerExpiry =
        authorities.stream()
            .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
            .map(Certificates::endOf)
            .max(Comparator.naturalOrder())
            .stream();
    return Stream.concat(chain.stream().map(Certificates::endOf), issuerExpiry)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
