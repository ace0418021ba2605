package dev.keelson.access;

import dev.keelson.schema.Digests;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** What is kept of a password (RFC 5802, section 3). It can check one, but not reveal it. */
public final class Credential {
  public static final int MAX_SALT_BYTES = 255;
  private static final int SALT_BYTES = 16;

  private final ScramMechanism mechanism;
  private final ScramCredential keys;

  private Credential(ScramMechanism mechanism, ScramCredential keys) {
    this.mechanism = mechanism;
    this.keys = keys;
  }

  /** Takes milliseconds. */
  public static Credential ofPassword(ScramMechanism mechanism, String password) {
    var salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    int iterations = mechanism.minIterations();
    return ofSalted(mechanism, salt, salted(mechanism, password, salt, iterations), iterations);
  }

  /** From a password that the client has already hashed. */
  public static Credential ofSalted(
      ScramMechanism mechanism, byte[] salt, byte[] saltedPassword, int iterations) {
    return new Credential(
        mechanism, formatter(mechanism).generateCredential(salt, saltedPassword, iterations));
  }

  public ScramMechanism mechanism() {
    return mechanism;
  }

  public int iterations() {
    return keys.iterations();
  }

  public byte[] salt() {
    return keys.salt();
  }

  /** The server's signature of a transcript, or null if the client's proof of it is false. */
  public byte @Nullable [] countersign(String transcript, byte[] clientProof) {
    if (clientProof.length != keys.storedKey().length) {
      return null;
    }
    try {
      ScramFormatter formatter = formatter(mechanism);
      byte[] signed = ScramFormatter.toBytes(transcript);
      byte[] shownKey = formatter.storedKey(formatter.hmac(keys.storedKey(), signed), clientProof);
      return MessageDigest.isEqual(shownKey, keys.storedKey())
          ? formatter.hmac(keys.serverKey(), signed)
          : null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Takes milliseconds. */
  public boolean accepts(String password) {
    byte[] salted = salted(mechanism, password, keys.salt(), iterations());
    return equals(ofSalted(mechanism, keys.salt(), salted, iterations()));
  }

  /**
   * A credential that no password fits, for a name that is no user's. It is the same each time and
   * on every node, so that asking does not show which users exist.
   */
  Credential decoyFor(String name) {
    try {
      byte[] noise =
          formatter(mechanism).hmac(keys.storedKey(), ScramFormatter.toBytes("?" + name));
      byte[] salt = Arrays.copyOf(noise, SALT_BYTES);
      return new Credential(
          mechanism, new ScramCredential(salt, noise, noise, mechanism.minIterations()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Tells this password from any other: see {@link Claim#anchor}. */
  long anchor() {
    return ByteBuffer.wrap(Digests.sha256().digest(keys.storedKey())).getLong();
  }

  /** The same, from the salt alone, which is drawn anew for each password and is no secret. */
  long saltAnchor() {
    return ByteBuffer.wrap(Digests.sha256().digest(keys.salt())).getLong();
  }

  ByteBuffer encode() {
    return ByteBuffer.allocate(5 + keys.salt().length + 2 * keys.storedKey().length)
        .putInt(iterations())
        .put((byte) keys.salt().length)
        .put(keys.salt())
        .put(keys.storedKey())
        .put(keys.serverKey())
        .flip();
  }

  static Credential decode(ScramMechanism mechanism, ByteBuffer in) {
    int iterations = in.getInt();
    byte[] salt = take(in, Byte.toUnsignedInt(in.get()));
    byte[] storedKey = take(in, in.remaining() / 2);
    byte[] serverKey = take(in, in.remaining());
    return new Credential(mechanism, new ScramCredential(salt, storedKey, serverKey, iterations));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Credential that
        && MessageDigest.isEqual(keys.storedKey(), that.keys.storedKey());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(keys.storedKey());
  }

  private static byte[] take(ByteBuffer in, int bytes) {
    var taken = new byte[bytes];
    in.get(taken);
    return taken;
  }

  private static byte[] salted(
      ScramMechanism mechanism, String password, byte[] salt, int iterations) {
    try {
      return formatter(mechanism).saltedPassword(password, salt, iterations);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static ScramFormatter formatter(ScramMechanism mechanism) {
    try {
      return new ScramFormatter(mechanism);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
