package dev.keelson.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.access.Fleet;
import dev.keelson.access.Identity;
import dev.keelson.cluster.AccountKeys;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The fleets' certificate authorities at one moment, as a handshake trusts them. A certificate that
 * names one of them must be good, or the handshake fails. Any other is ignored, since a client that
 * signs in with a password may hold one for some other purpose.
 *
 * <p>A resumed session skips the trust manager. So each set of authorities has a TLS context of its
 * own, and all but the signatures is checked again after every handshake.
 */
public final class DeviceTrust implements X509TrustManager {
  /** A handshake names no authority if their names take more. Java's clients take 32 KiB. */
  private static final int MAX_NAMES_BYTES = 16 << 10;

  private static final AttributeKey<DeviceTrust> TRUST = AttributeKey.valueOf("trust");
  private static final AttributeKey<Identity> DEVICE = AttributeKey.valueOf("device");
  private static final String SUBJECT_KEY_ID = "2.5.29.14";
  private static final String AUTHORITY_KEY_ID = "2.5.29.35";

  /** A key's id is inside two headers of two bytes. */
  private static final int KEY_ID_OFFSET = 4;

  private record Authority(
      String fleet, Fleet.NameField nameField, long anchor, X509Certificate certificate) {}

  /** A client's certificates, up to the one that the authority is said to have signed. */
  private record Chain(List<X509Certificate> certificates, Authority authority) {}

  private final Accounts accounts;
  private final Runnable onRefusal;
  private final List<Authority> authorities = new ArrayList<>();

  /** It belongs to the control loop. */
  private long version;

  DeviceTrust(Accounts accounts, Runnable onRefusal) {
    this.accounts = accounts;
    this.onRefusal = onRefusal;
    version = accounts.version();
    accounts
        .fleets()
        .forEach(
            (name, fleet) -> {
              for (String pem : fleet.authorities()) {
                authorities.add(
                    new Authority(
                        name, fleet.nameField(), fleet.anchorOf(pem), Issuers.certificateIn(pem)));
              }
            });
    // A renewed authority vouches for all that its key has signed, and for longer.
    authorities.sort(
        Comparator.comparing(Authority::fleet)
            .thenComparing(
                each -> each.certificate().getNotAfter().toInstant(), Comparator.reverseOrder()));
  }

  /** This one, unless the authorities have changed. */
  DeviceTrust updated() {
    if (version == accounts.version()) {
      return this;
    }
    var now = new DeviceTrust(accounts, onRefusal);
    version = now.version;
    return now.authorities.equals(authorities) ? this : now;
  }

  boolean isEmpty() {
    return authorities.isEmpty();
  }

  /**
   * Notes whose certificate a channel has, once a handshake with this trust manager has succeeded.
   */
  public void noteDevice(Channel channel, SSLSession session)
      throws CertificateException, ReflectiveOperationException {
    Chain chain = isEmpty() ? null : chainOf(PeerCertificates.takeFrom(session));
    if (chain != null) {
      channel.attr(DEVICE).set(deviceOf(chain));
    } else {
      channel.attr(TRUST).set(this);
    }
  }

  /** Whether the channel's handshake found no device, but went by other authorities than these. */
  boolean hasOutdated(Channel channel) {
    return channel.hasAttr(TRUST) && !equals(channel.attr(TRUST).get());
  }

  /** Null unless the channel's client has shown a genuine certificate. It may since have lapsed. */
  static @Nullable Identity deviceOn(Channel channel) {
    return channel.hasAttr(DEVICE) ? channel.attr(DEVICE).get() : null;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] shown, String authType)
      throws CertificateException {
    Chain chain = chainOf(shown);
    if (chain == null) {
      return;
    }
    try {
      verify(chain);
      SignIn.Finding finding = SignIn.judge(deviceOf(chain), "certificate");
      // A change to a fleet is reported as done only once every node that is confirmed has it.
      if (accounts.areConfirmed() && finding instanceof SignIn.Refused(String reason)) {
        throw new CertificateException(reason);
      }
    } catch (GeneralSecurityException e) {
      onRefusal.run();
      throw new CertificateException(e.getMessage(), e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("a fleet's authority vouches for no server");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    var all = authorities.stream().map(Authority::certificate).toArray(X509Certificate[]::new);
    int bytes =
        Stream.of(all).mapToInt(each -> each.getSubjectX500Principal().getEncoded().length).sum();
    return bytes <= MAX_NAMES_BYTES ? all : new X509Certificate[0];
  }

  /**
   * It depends on nothing but its argument, so a resumed session gets the chain that was verified.
   */
  private @Nullable Chain chainOf(Certificate[] shown) {
    var rest = new ArrayList<>(Stream.of(shown).map(X509Certificate.class::cast).toList());
    var certificates = new ArrayList<X509Certificate>();
    Optional<X509Certificate> next = rest.stream().findFirst();
    while (next.isPresent()) {
      X509Certificate issued = next.get();
      certificates.add(issued);
      rest.removeIf(issued::equals);
      Authority authority = authorityOf(issued);
      if (authority != null) {
        return new Chain(certificates, authority);
      }
      next = rest.stream().filter(each -> names(issued, each)).findFirst();
    }
    return null;
  }

  /** A signature is dear, so it is checked here only where names leave several keys. */
  private @Nullable Authority authorityOf(X509Certificate issued) {
    List<Authority> named =
        authorities.stream().filter(each -> names(issued, each.certificate())).toList();
    if (named.isEmpty()) {
      return null;
    }
    Authority first = named.getFirst();
    return named.stream().allMatch(each -> Issuers.areOne(each.certificate(), first.certificate()))
        ? first
        : named.stream().filter(each -> isSigned(issued, each)).findFirst().orElse(first);
  }

  private static boolean names(X509Certificate issued, X509Certificate issuer) {
    if (!issuer.getSubjectX500Principal().equals(issued.getIssuerX500Principal())) {
      return false;
    }
    byte[] own = issuer.getExtensionValue(SUBJECT_KEY_ID);
    byte[] named = issued.getExtensionValue(AUTHORITY_KEY_ID);
    return own == null
        || named == null
        || new String(named, ISO_8859_1)
            .contains(new String(own, ISO_8859_1).substring(KEY_ID_OFFSET));
  }

  private static boolean isSigned(X509Certificate issued, Authority by) {
    try {
      issued.verify(by.certificate().getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private void verify(Chain chain) throws GeneralSecurityException {
    long nowMillis = accounts.wallMillis();
    long issuedMillis = chain.certificates().getFirst().getNotBefore().toInstant().toEpochMilli();
    var parameters =
        new PKIXParameters(Set.of(new TrustAnchor(chain.authority().certificate(), null)));
    parameters.setRevocationEnabled(false);
    parameters.setDate(
        Date.from(
            Instant.ofEpochMilli(
                Math.clamp(issuedMillis, nowMillis, nowMillis + Claim.SKEW_MILLIS))));
    var path = CertificateFactory.getInstance("X.509").generateCertPath(chain.certificates());
    CertPathValidator.getInstance("PKIX").validate(path, parameters);
  }

  private Identity deviceOf(Chain chain) throws CertificateException {
    X509Certificate own = chain.certificates().getFirst();
    Authority authority = chain.authority();
    String name = DeviceNames.in(own, authority.nameField());
    if (name == null) {
      throw new CertificateException(
          "The certificate is not a device's, or names none. " + Fleet.DEVICE_NAME_RULE);
    }
    long expiresMillis =
        Stream.concat(chain.certificates().stream(), Stream.of(authority.certificate()))
            .mapToLong(each -> each.getNotAfter().toInstant().toEpochMilli())
            .min()
            .orElseThrow();
    var claim =
        new Claim(
            AccountKeys.device(authority.fleet(), name),
            authority.anchor(),
            0,
            Claim.idOf(own.getSerialNumber()),
            own.getNotBefore().toInstant().toEpochMilli(),
            expiresMillis);
    return accounts.identify(claim);
  }
}
