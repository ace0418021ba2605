package dev.keelson.security;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.X509TrustManager;

/** What a node reads from its {@code --security} folder. */
public record NodeSecrets(Tls tls, Administrator administrator, Instant expiry) {
  public static final String AUTHORITY = "ca.pem";
  public static final String CERTIFICATE = "node.pem";
  public static final String KEY = "node.key";
  public static final String ADMINISTRATOR = "admin.scram";

  /** {@code hosts} are the names and addresses at which the node tells clients to reach it. */
  public static NodeSecrets read(Path folder, List<String> hosts, Instant now) throws IOException {
    try {
      List<X509Certificate> chain = Pem.certificates(folder.resolve(CERTIFICATE));
      X509TrustManager authority = Tls.trustIn(folder.resolve(AUTHORITY));
      PrivateKey key = Pem.privateKey(folder.resolve(KEY), chain.getFirst());
      CertificateChecks.requireCurrent(chain, now);
      CertificateChecks.requireTrusted(chain, authority);
      CertificateChecks.requireKeyOf(chain.getFirst(), key);
      for (String host : hosts) {
        CertificateChecks.requireName(chain.getFirst(), host);
      }
      return new NodeSecrets(
          new Tls(chain, key, authority),
          Administrator.parse(Files.readString(folder.resolve(ADMINISTRATOR))),
          chain.getFirst().getNotAfter().toInstant());
    } catch (CertificateChecks.UnusableException e) {
      throw new IOException("cannot use %s: %s".formatted(folder, e.getMessage()), e);
    } catch (AccessDeniedException e) {
      throw new IOException(
          "cannot read %s. Make %s the owner of %s and all in it."
              .formatted(e.getFile(), System.getProperty("user.name"), folder),
          e);
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      throw new IOException(
          "cannot use %s (%s). Give --security a node's folder from `keelson secure`."
              .formatted(folder, e),
          e);
    }
  }
}
