package dev.keelson.security.setup;

import dev.keelson.security.NodeTrust;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A certificate authority: a cluster's own, or a fleet's. */
public record Authority(X509Certificate certificate, PrivateKey key) {
  /** A certificate and its key. */
  public record Issued(X509Certificate certificate, PrivateKey key) {}

  private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);

  /** The longest that Apple's systems accept. */
  private static final Duration ISSUED_LIFE = Duration.ofDays(824);

  private static final Duration CLOCK_SKEW = Duration.ofHours(12);

  public static Authority create() throws GeneralSecurityException, IOException {
    return create("cluster");
  }

  /** {@code owner} goes into the authority's name, for people to read. */
  public static Authority create(String owner) throws GeneralSecurityException, IOException {
    KeyPair keys = newKeys();
    var name = new X500Principal("CN=Keelson " + owner + " " + serialNumber().toString(36));
    var draft =
        draft(name, name, keys, Instant.now().minus(CLOCK_SKEW), OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
  }

  /** {@code names} are hosts, IP addresses and, for a node, {@link NodeTrust#MARK}. */
  public Issued issue(List<String> names) throws GeneralSecurityException, IOException {
    return issue(names, Instant.now());
  }

  public Issued issue(List<String> names, Instant now)
      throws GeneralSecurityException, IOException {
    KeyPair keys = newKeys();
    var subject = new X500Principal("CN=Keelson node");
    var aliases = names.stream().map(Authority::alias).toArray(GeneralName[]::new);
    var draft =
        draftOfLeaf(
                subject,
                keys,
                now.minus(CLOCK_SKEW),
                ISSUED_LIFE,
                KeyPurposeId.id_kp_serverAuth,
                KeyPurposeId.id_kp_clientAuth)
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(aliases));
    return new Issued(sign(draft, key), keys.getPrivate());
  }

  /** It is not dated back, or a revocation of all that start before now would cover it. */
  public Issued issueDevice(String name, Instant now, Duration life)
      throws GeneralSecurityException, IOException {
    KeyPair keys = newKeys();
    var subject = new X500Principal("CN=" + Rdn.escapeValue(name));
    return new Issued(
        sign(draftOfLeaf(subject, keys, now, life, KeyPurposeId.id_kp_clientAuth), key),
        keys.getPrivate());
  }

  private X509v3CertificateBuilder draftOfLeaf(
      X500Principal subject, KeyPair keys, Instant from, Duration life, KeyPurposeId... purposes)
      throws GeneralSecurityException, IOException {
    var signer =
        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey());
    return draft(certificate.getSubjectX500Principal(), subject, keys, from, life)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
        .addExtension(Extension.authorityKeyIdentifier, false, signer);
  }

  private static GeneralName alias(String name) {
    if (name.equals(NodeTrust.MARK)) {
      return new GeneralName(GeneralName.uniformResourceIdentifier, name);
    }
    return new GeneralName(
        IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name);
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Instant from, Duration life)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber(),
            Date.from(from),
            Date.from(from.plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
      return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  /** P-256 signs many times faster than RSA, and every client knows it. */
  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static BigInteger serialNumber() {
    return new BigInteger(96, new SecureRandom());
  }
}
