package dev.keelson.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Whose word the cluster takes for the names of some devices. Nothing is stored for a device
 * itself. It is the user {@code FLEET:DEVICE}, so no issuer can name another's device, or a user.
 *
 * @param authorities each the PEM text of one certificate
 * @param nameField where a device's certificate has its name
 * @param tokens null if the fleet has none
 */
public record Fleet(List<String> authorities, NameField nameField, @Nullable Tokens tokens) {
  /** The common name, or the first alternative name of a kind. */
  public enum NameField {
    CN,
    DNS,
    URI,
    EMAIL
  }

  /**
   * Who signs the fleet's tokens.
   *
   * @param keys each a public JSON Web Key, or the address of a set of them
   */
  public record Tokens(String issuer, String audience, String nameClaim, List<String> keys) {
    public long anchorOf(String key) {
      return Hash.of(String.join("\n", issuer, audience, nameClaim, key));
    }

    private @Nullable Tokens among(Set<Long> anchors) {
      List<String> kept = keys.stream().filter(key -> anchors.contains(anchorOf(key))).toList();
      return kept.isEmpty() ? null : new Tokens(issuer, audience, nameClaim, kept);
    }

    private void write(Encoder out) {
      out.text(issuer).text(audience).text(nameClaim).list(keys, out::text).end();
    }

    private static Tokens read(Decoder in) {
      return in.end(new Tokens(in.text(), in.text(), in.text(), in.list(in::text)));
    }
  }

  public static final String NAME_RULE =
      "A fleet's name has 1 to 32 letters, digits, dashes and underscores.";
  public static final String DEVICE_NAME_RULE =
      "A device's name has 1 to 128 letters, digits and any of . _ - @ : | = ~";

  static final ValueFamily<Fleet> STORED = ValueFamily.FLEETS.as(Fleet::write, Fleet::read);

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,32}");

  /** Nothing here separates or widens anything in a rule, a stored key or an MQTT topic. */
  private static final Pattern DEVICE_NAME = Pattern.compile("[A-Za-z0-9._@:|=~-]{1,128}");

  /** The members that make up a public key (RFC 7638, section 3.2). */
  private static final Pattern KEY_NUMBER =
      Pattern.compile("(?<=[{,])\"(crv|e|n|x|y)\":\"[^\"]*\"");

  public static boolean isName(String name) {
    return NAME.matcher(name).matches();
  }

  public static boolean isDeviceName(String name) {
    return DEVICE_NAME.matcher(name).matches();
  }

  public long anchorOf(String authority) {
    return Hash.of(nameField + "\n" + authority);
  }

  /**
   * A {@link Claim} holds while its anchor is among these, so a new key disturbs no device. Each
   * leads to the anchor that stands for the same public key in whatever text it is given.
   */
  Map<Long, Long> anchors() {
    var anchors = new HashMap<Long, Long>();
    authorities.forEach(each -> anchors.put(anchorOf(each), anchorOf(subjectAndKeyIn(each))));
    if (tokens != null) {
      for (String key : tokens.keys()) {
        anchors.put(tokens.anchorOf(key), tokens.anchorOf(numbersIn(key)));
      }
    }
    List.copyOf(anchors.values()).forEach(byKey -> anchors.put(byKey, byKey));
    return anchors;
  }

  private static String subjectAndKeyIn(String authority) {
    try {
      var certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(authority.getBytes(UTF_8)));
      return certificate.getSubjectX500Principal().getName(X500Principal.CANONICAL)
          + "\n"
          + HexFormat.of().formatHex(certificate.getPublicKey().getEncoded());
    } catch (CertificateException _) {
      return authority; // No device can sign in with it.
    }
  }

  /** A stored key's members are sorted, and have no white space. An address stands for itself. */
  private static String numbersIn(String key) {
    return key.startsWith("{")
        ? KEY_NUMBER.matcher(key).results().map(MatchResult::group).collect(joining())
        : key;
  }

  /** Whether one token could be of both fleets. */
  public boolean sharesTokensWith(Fleet other) {
    return tokens != null
        && other.tokens != null
        && tokens.issuer.equals(other.tokens.issuer)
        && tokens.audience.equals(other.tokens.audience);
  }

  /** The stored fleet that trusts only what both of these stored ones do, if there is anything. */
  public static Optional<ByteBuffer> sharedPartOf(ByteBuffer stored, ByteBuffer otherStored) {
    Fleet one = STORED.decode(stored);
    Map<Long, Long> keysByAnchor = one.anchors();
    keysByAnchor.values().retainAll(STORED.decode(otherStored).anchors().keySet());
    Set<Long> anchors = keysByAnchor.keySet();
    var shared =
        new Fleet(
            one.authorities.stream().filter(each -> anchors.contains(one.anchorOf(each))).toList(),
            one.nameField,
            one.tokens == null ? null : one.tokens.among(anchors));
    return shared.anchors().isEmpty() ? Optional.empty() : Optional.of(STORED.encode(shared));
  }

  public Command put(String name) {
    return new Command.PutValue(key(name), STORED.encode(this), false);
  }

  public static Command delete(String name) {
    return new Command.DeleteValue(key(name));
  }

  private static String key(String name) {
    return STORED.key(AccountKeys.anyDevice(name) + "/");
  }

  static String nameIn(String key) {
    return requireNonNull(AccountKeys.fleetOf(STORED.nameIn(key)));
  }

  private void write(Encoder out) {
    out.list(authorities, out::text).constant(nameField);
    out.tagged(1, tokens, null, present -> present.write(out)).end();
  }

  private static Fleet read(Decoder in) {
    return in.end(
        new Fleet(
            in.list(in::text),
            in.constant(NameField.values()),
            in.tagged(1, () -> Tokens.read(in))));
  }
}
