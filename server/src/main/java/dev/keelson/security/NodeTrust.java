package dev.keelson.security;

import static java.util.stream.Collectors.toSet;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts a certificate only if the cluster's authority issued it to a node. One that the same
 * authority issued to anyone else lacks the mark.
 */
public record NodeTrust(X509TrustManager authority) implements X509TrustManager {
  /** A URI among the certificate's alternative names. */
  public static final String MARK = "urn:keelson:node";

  private static final int URI_NAME = 6;

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    if (!isTrustedOnceItBegins(chain)) {
      authority.checkClientTrusted(chain, authType);
    }
    checkMark(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    if (!isTrustedOnceItBegins(chain)) {
      authority.checkServerTrusted(chain, authType);
    }
    checkMark(chain[0]);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }

  /**
   * A certificate that the authority has signed exists, so if its life has yet to begin, this
   * machine's clock is behind. It is then checked as of that beginning.
   */
  private boolean isTrustedOnceItBegins(X509Certificate[] chain) throws CertificateException {
    Instant begins =
        Arrays.stream(chain)
            .map(certificate -> certificate.getNotBefore().toInstant())
            .max(Comparator.naturalOrder())
            .orElse(Instant.MIN);
    if (!Instant.now().isBefore(begins)) {
      return false;
    }
    try {
      var parameters =
          new PKIXParameters(
              Arrays.stream(getAcceptedIssuers())
                  .map(issuer -> new TrustAnchor(issuer, null))
                  .collect(toSet()));
      parameters.setRevocationEnabled(false);
      parameters.setDate(Date.from(begins));
      var path = CertificateFactory.getInstance("X.509").generateCertPath(List.of(chain));
      CertPathValidator.getInstance("PKIX").validate(path, parameters);
      return true;
    } catch (GeneralSecurityException e) {
      throw new CertificateException(e.getMessage(), e);
    }
  }

  private static void checkMark(X509Certificate certificate) throws CertificateException {
    var names = certificate.getSubjectAlternativeNames();
    if (names == null || !names.contains(List.of(URI_NAME, MARK))) {
      throw new CertificateException("the certificate is not a node's: it lacks the name " + MARK);
    }
  }
}
