package dev.keelson.security;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.access.Fleet;
import dev.keelson.cluster.AccountKeys;
import java.text.ParseException;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/**
 * Checks a JSON Web Token as RFC 8725 asks. Only the fleet's own public keys count, whatever keys
 * or addresses the token names, and the key's type fixes the family of algorithms. It takes up to a
 * millisecond, so no loop may call.
 */
final class TokenCheck {
  private final Accounts accounts;
  private final PublishedKeys keys;

  TokenCheck(Accounts accounts, PublishedKeys keys) {
    this.accounts = accounts;
    this.keys = keys;
  }

  /** Three parts, of which the first is a JSON object in Base64. */
  static boolean looksLikeToken(String secret) {
    String[] parts = secret.split("\\.", 4);
    return parts.length == 3 && (secret.startsWith("eyJ") || isHeader(parts[0]));
  }

  private static boolean isHeader(String part) {
    String text = new Base64URL(part).decodeToString().strip();
    return text.startsWith("{") && text.endsWith("}") && text.contains("\"alg\"");
  }

  SignIn.Finding of(String text) {
    try {
      return of(SignedJWT.parse(text));
    } catch (ParseException | RuntimeException _) {
      return new SignIn.Refused("The token is not a signed JSON Web Token.");
    }
  }

  private SignIn.Finding of(SignedJWT token) throws ParseException {
    JWTClaimsSet claims = token.getJWTClaimsSet();
    for (var fleet : accounts.fleets().entrySet()) {
      Fleet.Tokens trusted = fleet.getValue().tokens();
      if (trusted != null
          && trusted.issuer().equals(claims.getIssuer())
          && claims.getAudience().contains(trusted.audience())) {
        return of(token, fleet.getKey(), trusted);
      }
    }
    return new SignIn.Refused("No fleet has this token's issuer (iss) and audience (aud).");
  }

  private SignIn.Finding of(SignedJWT token, String fleet, Fleet.Tokens trusted)
      throws ParseException {
    for (String source : trusted.keys()) {
      for (JWK key : keys.from(source)) {
        if (isSignedBy(key, token)) {
          return ofGenuine(token.getJWTClaimsSet(), fleet, trusted, source, key);
        }
      }
    }
    return keys.askAgain(trusted.keys())
        ? new SignIn.NotNow()
        : new SignIn.Refused("The token is not signed by any of its fleet's keys.");
  }

  private SignIn.Finding ofGenuine(
      JWTClaimsSet claims, String fleet, Fleet.Tokens trusted, String source, JWK key) {
    if (claims.getExpirationTime() == null) {
      return new SignIn.Refused("A token must say when it expires (exp).");
    } else if (isAhead(claims.getNotBeforeTime())) {
      return new SignIn.Refused("The token is not valid yet (nbf).");
    }
    // A date after the token's end, such as one in milliseconds, is no date.
    Date issued =
        millisOf(claims.getIssueTime()) > millisOf(claims.getExpirationTime())
            ? null
            : claims.getIssueTime();
    if (isAhead(issued)) {
      return new SignIn.Refused("The token is dated over five minutes ahead (iat).");
    }
    if (!(claims.getClaim(trusted.nameClaim()) instanceof String name)
        || !Fleet.isDeviceName(name)) {
      return new SignIn.Refused(
          "The token's %s names no device. %s"
              .formatted(trusted.nameClaim(), Fleet.DEVICE_NAME_RULE));
    }
    var claim =
        new Claim(
            AccountKeys.device(fleet, name),
            trusted.anchorOf(source),
            PublishedKeys.idOf(source, key),
            Claim.TOKEN_ID + requireNonNullElse(claims.getJWTID(), ""),
            millisOf(issued),
            millisOf(claims.getExpirationTime()));
    return SignIn.judge(accounts.identify(claim), "token");
  }

  private boolean isAhead(@Nullable Date time) {
    return millisOf(time) > accounts.wallMillis() + Claim.SKEW_MILLIS;
  }

  private static long millisOf(@Nullable Date time) {
    return time == null ? 0 : time.toInstant().toEpochMilli();
  }

  private static boolean isSignedBy(JWK key, SignedJWT token) {
    JWSHeader header = token.getHeader();
    if (differ(key.getKeyID(), header.getKeyID())
        || differ(key.getAlgorithm(), header.getAlgorithm())) {
      return false;
    }
    try {
      return token.verify(
          key instanceof RSAKey rsa ? new RSASSAVerifier(rsa) : new ECDSAVerifier(key.toECKey()));
    } catch (JOSEException _) {
      return false; // The algorithm is not of this key's family.
    }
  }

  private static boolean differ(@Nullable Object one, @Nullable Object other) {
    return one != null && other != null && !one.equals(other);
  }
}
