package dev.keelson.security;

import dev.keelson.access.Administrator;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;

/** What a node reads from its {@code --security} folder. */
public record NodeSecrets(CertificateWatcher certificates, Administrator administrator) {
  public static final String AUTHORITY = "ca.pem";
  public static final String CERTIFICATE = "node.pem";
  public static final String KEY = "node.key";
  public static final String ADMINISTRATOR = "admin.scram";

  /** {@code hosts} are the names and addresses at which the node tells clients to reach it. */
  public static NodeSecrets read(Path folder, List<String> hosts, Instant now) throws IOException {
    try {
      var first = Certificates.of(Certificates.Source.read(folder), hosts, now, false);
      return new NodeSecrets(
          new CertificateWatcher(folder, hosts, first),
          Administrator.parse(Files.readString(folder.resolve(ADMINISTRATOR))));
    } catch (CertificateChecks.UnusableException
        | IOException
        | GeneralSecurityException
        | RuntimeException e) {
      throw new IOException(explain(folder, e), e);
    }
  }

  public Tls tls() {
    return certificates.tls();
  }

  /** What is wrong with the folder, and what to do about it. */
  static String explain(Path folder, Exception failure) {
    return switch (failure) {
      case CertificateChecks.UnusableException _, Pem.MalformedPemException _ ->
          "cannot use %s: %s".formatted(folder, failure.getMessage());
      case AccessDeniedException denied ->
          "cannot read %s. Make %s the owner of %s and all in it."
              .formatted(denied.getFile(), System.getProperty("user.name"), folder);
      default ->
          "cannot use %s (%s). Give --security a node's folder from `keelson secure`."
              .formatted(folder, failure);
    };
  }
}
