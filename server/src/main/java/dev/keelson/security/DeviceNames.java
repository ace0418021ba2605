package dev.keelson.security;

import dev.keelson.access.Fleet;
import java.net.URI;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import org.jspecify.annotations.Nullable;

/** Reads a device's name from its certificate. */
final class DeviceNames {
  private static final String CLIENT_AUTHENTICATION = "1.3.6.1.5.5.7.3.2";

  // The kinds of alternative name (RFC 5280, section 4.2.1.6).
  private static final int EMAIL = 1;
  private static final int DNS_NAME = 2;
  private static final int URI_NAME = 6;

  private DeviceNames() {}

  /** Null if it has no fit name there, or is a node's, an authority's or only a server's. */
  static @Nullable String in(X509Certificate certificate, Fleet.NameField field) {
    try {
      List<String> purposes = certificate.getExtendedKeyUsage();
      if ((purposes != null && !purposes.contains(CLIENT_AUTHENTICATION))
          || certificate.getBasicConstraints() >= 0
          || CertificateChecks.namesOfKind(certificate, URI_NAME).contains(NodeTrust.MARK)) {
        return null;
      }
      List<String> names =
          switch (field) {
            case CN -> commonNames(certificate);
            case DNS -> CertificateChecks.namesOfKind(certificate, DNS_NAME);
            case URI -> CertificateChecks.namesOfKind(certificate, URI_NAME);
            case EMAIL -> CertificateChecks.namesOfKind(certificate, EMAIL);
          };
      return !names.isEmpty() && Fleet.isDeviceName(names.getFirst()) ? names.getFirst() : null;
    } catch (CertificateException | NamingException _) {
      return null;
    }
  }

  /** None if there are several, since an authority may have checked only one of them. */
  private static List<String> commonNames(X509Certificate certificate) throws NamingException {
    var names = new ArrayList<String>();
    for (Rdn part : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
      Attribute values = part.toAttributes().get("CN");
      for (int i = 0; values != null && i < values.size(); i++) {
        names.add(values.get(i) instanceof String text ? text : "");
      }
    }
    return names.size() == 1 ? names : List.of();
  }
}
