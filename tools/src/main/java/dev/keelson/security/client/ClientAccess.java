package dev.keelson.security.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.security.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to use a secured cluster.
 *
 * @param authorityFile the certificates to trust, or null for those that the JDK trusts
 */
public record ClientAccess(@Nullable Path authorityFile, String user, String password) {
  public static final String MECHANISM = "SCRAM-SHA-256";

  public SSLContext sslContext() throws IOException {
    try {
      return authorityFile == null ? SSLContext.getDefault() : Tls.trusting(authorityFile);
    } catch (GeneralSecurityException e) {
      throw new IOException(authorityFile + " is no certificate. Use the cluster's ca.pem.", e);
    }
  }

  /** The value of HTTP's Authorization header. */
  public String basicAuthorization() {
    return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }

  /** For Kafka's Java client. */
  public Map<String, String> kafkaSettings() {
    var settings = new TreeMap<String, String>();
    settings.put("security.protocol", "SASL_SSL");
    settings.put("sasl.mechanism", MECHANISM);
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=%s password=%s;"
            .formatted(quoted(user), quoted(password)));
    if (authorityFile != null) {
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", authorityFile.toString());
    }
    return settings;
  }

  @Override
  public String toString() {
    return user;
  }

  private static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
