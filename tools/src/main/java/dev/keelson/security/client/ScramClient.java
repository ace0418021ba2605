package dev.keelson.security.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * The client's side of SCRAM-SHA-256, for opening thousands of connections as one user. Kafka's own
 * hashes the password again for each; this does so once. It leaves to TLS the proof of who the
 * server is. Any thread may use it.
 */
public final class ScramClient {
  private static final String NO_CHANNEL_BINDING = "n,,";

  private final String user;
  private final String password;
  private final SecureRandom random = new SecureRandom();
  private final Map<String, byte[]> clientKeysBySalt = new ConcurrentHashMap<>();

  public ScramClient(ClientAccess access) {
    this.user = ScramFormatter.saslName(access.user());
    this.password = access.password();
  }

  public byte[] firstMessage() {
    String nonce = ScramFormatter.secureRandomString(random);
    return (NO_CHANNEL_BINDING + "n=" + user + ",r=" + nonce).getBytes(UTF_8);
  }

  /** {@code challenge} is the answer to {@code firstMessage}: {@code r=NONCE,s=SALT,i=COUNT}. */
  public byte[] finalMessage(byte[] firstMessage, byte[] challenge) {
    String[] nonceAndSalt = new String(challenge, UTF_8).split(",", 2);
    String unproved = "c=" + base64(NO_CHANNEL_BINDING.getBytes(UTF_8)) + "," + nonceAndSalt[0];
    String transcript =
        ScramFormatter.authMessage(
            new String(firstMessage, UTF_8).substring(NO_CHANNEL_BINDING.length()),
            new String(challenge, UTF_8),
            unproved);
    byte[] clientKey = clientKeysBySalt.computeIfAbsent(nonceAndSalt[1], this::clientKey);
    try {
      var formatter = new ScramFormatter(ScramMechanism.SCRAM_SHA_256);
      byte[] signature = formatter.hmac(formatter.storedKey(clientKey), transcript.getBytes(UTF_8));
      return (unproved + ",p=" + base64(ScramFormatter.xor(clientKey, signature))).getBytes(UTF_8);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] clientKey(String saltAndCount) {
    String[] fields = saltAndCount.split(",", -1);
    byte[] salt = Base64.getDecoder().decode(fields[0].substring("s=".length()));
    int iterations = Integer.parseInt(fields[1].substring("i=".length()));
    try {
      var formatter = new ScramFormatter(ScramMechanism.SCRAM_SHA_256);
      return formatter.clientKey(formatter.saltedPassword(password, salt, iterations));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
