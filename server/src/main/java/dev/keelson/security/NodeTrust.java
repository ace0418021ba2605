package dev.keelson.security;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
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
    authority.checkClientTrusted(chain, authType);
    checkMark(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    authority.checkServerTrusted(chain, authType);
    checkMark(chain[0]);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }

  private static void checkMark(X509Certificate certificate) throws CertificateException {
    var names = certificate.getSubjectAlternativeNames();
    if (names == null || !names.contains(List.of(URI_NAME, MARK))) {
      throw new CertificateException("the certificate is not a node's: it lacks the name " + MARK);
    }
  }
}
