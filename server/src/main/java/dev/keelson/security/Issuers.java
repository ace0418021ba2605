package dev.keelson.security;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.keelson.access.Fleet;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an operator gives as a fleet's authorities and keys, into what a {@link Fleet} stores.
 */
public final class Issuers {
  private static final Set<String> LOOPBACK = Set.of("localhost", "127.0.0.1", "[::1]");

  private Issuers() {}

  /** From the text of a PEM file. */
  public static List<String> authoritiesIn(String text) throws GeneralSecurityException {
    var found = new ArrayList<String>();
    for (X509Certificate certificate : Pem.certificates("The text of the authorities", text)) {
      // The first version of X.509 has no way to say what a certificate is for.
      if (certificate.getBasicConstraints() < 0 && certificate.getVersion() > 1) {
        throw new CertificateException(
            "A certificate among the authorities may not sign others. Give the one that signed the devices'.");
      }
      found.add(Pem.of(certificate));
    }
    return found;
  }

  /** One of {@link Fleet#authorities}. */
  public static X509Certificate certificateIn(String authority) {
    try {
      return Pem.certificates("an authority", authority).getFirst();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("it was read before it was stored", e);
    }
  }

  /** Whether each vouches for whatever the other has signed, as after a renewal. */
  static boolean areOne(X509Certificate one, X509Certificate other) {
    return one.getSubjectX500Principal().equals(other.getSubjectX500Principal())
        && one.getPublicKey().equals(other.getPublicKey());
  }

  /** Whether one certificate or token could be of both fleets. */
  public static boolean overlap(Fleet one, Fleet other) {
    var theirs = other.authorities().stream().map(Issuers::certificateIn).toList();
    return one.sharesTokensWith(other)
        || one.authorities().stream()
            .map(Issuers::certificateIn)
            .anyMatch(own -> theirs.stream().anyMatch(their -> areOne(own, their)));
  }

  /** From an address, a JSON Web Key or a set of them, or PEM's public keys. */
  public static List<String> keysIn(String given) throws GeneralSecurityException {
    String text = given.replace("\ufeff", "").strip();
    if (text.startsWith("http")) {
      return List.of(addressIn(text));
    }
    List<JWK> keys = text.startsWith("{") ? webKeysIn(text) : pemKeysIn(text);
    if (keys.stream().anyMatch(JWK::isPrivate)) {
      throw new KeyException("A key is private or shared. Give only public keys.");
    }
    List<String> usable =
        keys.stream().filter(PublishedKeys::isUsable).map(Issuers::textOf).toList();
    if (usable.isEmpty()) {
      throw new KeyException("No key can check a token. Use ECDSA, or RSA of 2,048 bits or more.");
    }
    return usable;
  }

  /** The reverse of {@link #keysIn}. */
  public static String textOfKeys(List<String> keys) {
    return PublishedKeys.isAddress(keys.getFirst())
        ? keys.getFirst()
        : "{\"keys\":[" + String.join(",", keys) + "]}";
  }

  /** In one order, so that a key that is given again stays the same anchor. */
  private static String textOf(JWK key) {
    return JSONObjectUtils.toJSONString(new TreeMap<>(key.toJSONObject()));
  }

  private static String addressIn(String text) throws KeyException {
    try {
      var address = new URI(text);
      String host = address.getHost();
      if (host != null
          && ("https".equals(address.getScheme())
              || ("http".equals(address.getScheme()) && LOOPBACK.contains(host)))) {
        return text;
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw new KeyException(
        "The address of the keys must be a valid one that begins with https://.");
  }

  private static List<JWK> webKeysIn(String text) throws KeyException {
    try {
      Map<String, Object> json = JSONObjectUtils.parse(text);
      return json.containsKey("keys") ? PublishedKeys.readableIn(json) : List.of(JWK.parse(json));
    } catch (ParseException | RuntimeException _) {
      throw new KeyException("The keys are not a JSON Web Key, or a set of them.");
    }
  }

  private static List<JWK> pemKeysIn(String text) throws GeneralSecurityException {
    var keys = new ArrayList<JWK>();
    for (byte[] der : Pem.blocks("The text of the keys", text, "PUBLIC KEY")) {
      var encoded = new X509EncodedKeySpec(der);
      if (keyIn(encoded, "RSA") instanceof RSAPublicKey rsa) {
        keys.add(new RSAKey.Builder(rsa).build());
      } else if (keyIn(encoded, "EC") instanceof ECPublicKey ec
          && Curve.forECParameterSpec(ec.getParams()) != null) {
        keys.add(new ECKey.Builder(Curve.forECParameterSpec(ec.getParams()), ec).build());
      }
    }
    return keys;
  }

  private static @Nullable PublicKey keyIn(X509EncodedKeySpec encoded, String algorithm)
      throws NoSuchAlgorithmException {
    try {
      return KeyFactory.getInstance(algorithm).generatePublic(encoded);
    } catch (InvalidKeySpecException _) {
      return null;
    }
  }
}
