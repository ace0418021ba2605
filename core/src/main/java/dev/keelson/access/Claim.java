package dev.keelson.access;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.math.BigInteger;
import java.util.stream.Stream;

/**
 * What a client has proved by a password, a certificate or a token. {@link Identity#claim} gives
 * one that can be stored, and any node can judge it again with {@link Accounts#identify}.
 *
 * @param user a user's name, or {@code FLEET:DEVICE}
 * @param anchor stands for the password, the authority or the key that the proof rests on
 * @param publishedKey stands for the key, if the anchor is only the address of a set, or for the
 *     salt, if it is a password; otherwise 0
 * @param id {@link #SERIAL} and a certificate's serial number, {@link #TOKEN_ID} and a token's
 *     {@code jti}, or empty
 * @param issuedMillis 0 if it is not known
 */
public record Claim(
    String user, long anchor, long publishedKey, String id, long issuedMillis, long expiresMillis) {
  public static final long NEVER = Long.MAX_VALUE;
  public static final String SERIAL = "serial/";
  public static final String TOKEN_ID = "jti/";

  /** By so much an issuer's clock may be ahead of this node's. Nothing is added to an expiry. */
  public static final long SKEW_MILLIS = 300_000;

  public static Claim ofPassword(String user, Credential password) {
    return new Claim(user, password.anchor(), password.saltAnchor(), "", 0, NEVER);
  }

  /** A password's claim, with nothing by which a guess at the password could be checked. */
  Claim bySalt() {
    return publishedKey == 0
        ? this
        : new Claim(user, publishedKey, 0, id, issuedMillis, expiresMillis);
  }

  boolean restsOn(Credential password) {
    return anchor == password.anchor() || anchor == password.saltAnchor();
  }

  /** Tools print a negative serial number with its sign, without it, or as its bytes. */
  Stream<String> spellingsOfId() {
    if (!id.startsWith(SERIAL + "-")) {
      return Stream.of(id);
    }
    var serial = new BigInteger(id.substring(SERIAL.length()), 16);
    return Stream.of(serial, serial.abs(), new BigInteger(1, serial.toByteArray()))
        .map(Claim::idOf);
  }

  public static String idOf(BigInteger serial) {
    return SERIAL + serial.toString(16);
  }

  /** A token may have been made earlier than it says, by as much as its issuer's clock is ahead. */
  boolean mayPrecede(long millis) {
    return issuedMillis - (id.startsWith(TOKEN_ID) ? SKEW_MILLIS : 0) < millis;
  }

  Claim restingOn(long newAnchor) {
    return new Claim(user, newAnchor, publishedKey, id, issuedMillis, expiresMillis);
  }

  public Claim withoutExpiry() {
    return new Claim(user, anchor, publishedKey, id, issuedMillis, NEVER);
  }

  public void write(Encoder out) {
    out.text(user)
        .bits(anchor)
        .bits(publishedKey)
        .text(id)
        .bits(issuedMillis)
        .bits(expiresMillis)
        .end();
  }

  public static Claim read(Decoder in) {
    return in.end(new Claim(in.text(), in.bits(), in.bits(), in.text(), in.bits(), in.bits()));
  }
}
