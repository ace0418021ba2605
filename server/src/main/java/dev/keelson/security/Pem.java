package dev.keelson.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Certificates and keys as text (RFC 7468). */
public final class Pem {
  /** A file that is cut short, or does not hold what it should. The message quotes none of it. */
  static final class MalformedPemException extends GeneralSecurityException {
    private MalformedPemException(String file, String problem) {
      super(file + " " + problem + ". Copy it again, whole.");
    }
  }

  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END \\1-----");

  /** The start of a block, or as much of that as comes before the end of the file. */
  private static final Pattern UNFINISHED_BLOCK = Pattern.compile("-----|(^|\\n)-+$");

  private static final Pattern OTHER_KEY = Pattern.compile("BEGIN [A-Z]+ PRIVATE KEY");

  private Pem() {}

  public static List<X509Certificate> certificates(Path file)
      throws IOException, GeneralSecurityException {
    return certificates(file.toString(), Files.readString(file, ISO_8859_1));
  }

  static List<X509Certificate> certificates(String file, String text)
      throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var found = new ArrayList<X509Certificate>();
    for (byte[] der : blocks(file, text, "CERTIFICATE")) {
      try {
        found.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
      } catch (CertificateException _) {
        throw new MalformedPemException(file, "holds a damaged certificate");
      }
    }
    return List.copyOf(found);
  }

  /** The key that goes with {@code certificate}, in unencrypted PKCS #8. */
  public static PrivateKey privateKey(Path file, X509Certificate certificate)
      throws IOException, GeneralSecurityException {
    return privateKey(file.toString(), Files.readString(file, ISO_8859_1), certificate);
  }

  static PrivateKey privateKey(String file, String text, X509Certificate certificate)
      throws GeneralSecurityException {
    if (OTHER_KEY.matcher(text).find() && !text.contains("BEGIN PRIVATE KEY")) {
      throw new KeyException(
          file
              + " holds a key that is encrypted, or not in PKCS #8. Convert it with `openssl pkcs8 -topk8 -nocrypt`.");
    }
    String algorithm = certificate.getPublicKey().getAlgorithm();
    var encoded = new PKCS8EncodedKeySpec(blocks(file, text, "PRIVATE KEY").getFirst());
    try {
      return KeyFactory.getInstance(algorithm).generatePrivate(encoded);
    } catch (InvalidKeySpecException _) {
      throw new MalformedPemException(file, "holds no " + algorithm + " key in PKCS #8");
    }
  }

  /** The contents of the blocks that have this label, of which there must be at least one. */
  static List<byte[]> blocks(String file, String text, String label) throws MalformedPemException {
    if (UNFINISHED_BLOCK.matcher(BLOCK.matcher(text).replaceAll("")).find()) {
      throw new MalformedPemException(file, "is cut short");
    }
    var found = new ArrayList<byte[]>();
    for (Matcher block = BLOCK.matcher(text); block.find(); ) {
      if (block.group(1).equals(label)) {
        try {
          found.add(Base64.getMimeDecoder().decode(block.group(2)));
        } catch (IllegalArgumentException _) {
          throw new MalformedPemException(file, "is damaged");
        }
      }
    }
    if (found.isEmpty()) {
      throw new MalformedPemException(file, "has no line 'BEGIN " + label + "'");
    }
    return found;
  }

  public static String of(X509Certificate certificate) throws CertificateException {
    return block("CERTIFICATE", certificate.getEncoded());
  }

  public static String of(PrivateKey key) {
    return block("PRIVATE KEY", key.getEncoded());
  }

  private static String block(String label, byte[] der) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }
}
