package dev.keelson.security;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.X509TrustManager;

/** What a node reads from its {@code --security} folder. */
public record NodeSecrets(Tls tls, Administrator administrator, Instant expiry) {
  static final String AUTHORITY = "ca.pem";
  static final String CERTIFICATE = "node.pem";
  static final String KEY = "node.key";
  static final String ADMINISTRATOR = "admin.scram";

  public static NodeSecrets read(Path folder) throws IOException {
    try {
      List<X509Certificate> chain = Pem.certificates(folder.resolve(CERTIFICATE));
      X509TrustManager authority = Tls.trustIn(folder.resolve(AUTHORITY));
      // Peers would refuse such a certificate too, but could not say why as clearly.
      new NodeTrust(authority).checkClientTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
      return new NodeSecrets(
          new Tls(chain, Pem.privateKey(folder.resolve(KEY), chain.getFirst()), authority),
          Administrator.parse(Files.readString(folder.resolve(ADMINISTRATOR))),
          chain.getFirst().getNotAfter().toInstant());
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
