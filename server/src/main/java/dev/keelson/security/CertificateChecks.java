package dev.keelson.security;

import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node checks of its own certificate before it uses it. With a bad one it would be refused
 * by its peers, which cannot say why, or worse, lead partitions that no client could then reach.
 */
final class CertificateChecks {
  /** What is wrong, and what to do about it. */
  static final class UnusableException extends Exception {
    private UnusableException(String message) {
      super(message);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(CertificateChecks.class);
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  /** With the rest of a handshake, this fits in what a peer takes before it knows the caller. */
  private static final int MAX_CHAIN_BYTES = 14 << 10;

  private CertificateChecks() {}

  static void requireShort(List<X509Certificate> chain)
      throws UnusableException, GeneralSecurityException {
    int bytes = 0;
    for (X509Certificate each : chain) {
      bytes += each.getEncoded().length;
    }
    if (bytes > MAX_CHAIN_BYTES) {
      throw new UnusableException(
          "The certificates in %s take %d bytes, and other nodes accept %d. Name fewer hosts, or use a wildcard."
              .formatted(NodeSecrets.CERTIFICATE, bytes, MAX_CHAIN_BYTES));
    }
  }

  /**
   * A certificate whose life has yet to begin does not stop a start, since the likely cause is a
   * clock that was set back. But it does not replace one that is in use, as clients may refuse it.
   */
  static void requireCurrent(List<X509Certificate> chain, Instant now, boolean isRenewal)
      throws UnusableException {
    for (X509Certificate certificate : chain) {
      Instant start = certificate.getNotBefore().toInstant();
      Instant end = certificate.getNotAfter().toInstant();
      if (now.isAfter(end)) {
        throw new UnusableException(
            ("its certificate expired at %s, and this machine says that it is %s. Renew it with"
                    + " `keelson secure`, or correct the clock.")
                .formatted(end, now));
      } else if (now.isBefore(start)) {
        String complaint =
            ("its certificate is not valid until %s, and this machine says that it is %s. Correct"
                    + " the clock here, or where the certificate was made.")
                .formatted(start, now);
        if (isRenewal) {
          throw new UnusableException(complaint);
        }
        LOG.warn("This node starts, but {}", complaint);
      }
    }
  }

  static void requireTrusted(List<X509Certificate> chain, X509TrustManager authority)
      throws UnusableException {
    X509Certificate[] certificates = chain.toArray(X509Certificate[]::new);
    try {
      new NodeTrust(authority).checkClientTrusted(certificates, "UNKNOWN");
      new NodeTrust(authority).checkServerTrusted(certificates, "UNKNOWN");
    } catch (CertificateException e) {
      throw new UnusableException(
          ("%s is not a certificate that the authority in %s issued to a node (%s). Copy the whole"
                  + " of a node's folder from `keelson secure`.")
              .formatted(NodeSecrets.CERTIFICATE, NodeSecrets.AUTHORITY, e.getMessage()));
    }
  }

  static void requireKeyOf(X509Certificate certificate, PrivateKey key)
      throws UnusableException, GeneralSecurityException {
    var signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!verifies(signature, signed)) {
      throw new UnusableException(
          "%s is not the key of %s. Copy both from the same run of `keelson secure`."
              .formatted(NodeSecrets.KEY, NodeSecrets.CERTIFICATE));
    }
  }

  private static boolean verifies(Signature signature, byte[] signed) {
    try {
      return signature.verify(signed);
    } catch (SignatureException _) {
      return false; // The two keys differ even in size.
    }
  }

  /** Matches as clients do (RFC 9525): by alternative names alone, and with no look-up. */
  static void requireName(X509Certificate certificate, String host)
      throws UnusableException, CertificateException {
    InetAddress address = literal(host);
    List<String> hosts = namesOfKind(certificate, DNS_NAME);
    List<String> addresses = namesOfKind(certificate, IP_ADDRESS);
    boolean isNamed =
        address != null
            ? addresses.stream().map(CertificateChecks::literal).anyMatch(address::equals)
            : hosts.stream().anyMatch(name -> covers(normal(name), normal(host)));
    if (!isNamed) {
      throw new UnusableException(
          ("this node tells clients to reach it at %s, but its certificate is only for %s and %s, so"
                  + " they would refuse it. Give --advertise one of those, or make a certificate with"
                  + " `keelson secure %s`.")
              .formatted(host, hosts, addresses, host));
    }
  }

  static List<String> namesOfKind(X509Certificate certificate, int kind)
      throws CertificateException {
    var names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> name.getFirst().equals(kind))
            .map(name -> String.valueOf(name.get(1)))
            .toList();
  }

  /** A wildcard stands for exactly one label, the first. */
  private static boolean covers(String name, String host) {
    int firstDot = host.indexOf('.');
    return name.equals(host) || (firstDot > 0 && name.equals("*" + host.substring(firstDot)));
  }

  private static String normal(String name) {
    return name.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
  }

  private static @Nullable InetAddress literal(String host) {
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
