package dev.keelson.schema;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Makes digests without a checked exception. */
public final class Digests {
  private Digests() {}

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java runtime has SHA-256", e);
    }
  }
}
