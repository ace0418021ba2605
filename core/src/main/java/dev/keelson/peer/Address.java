package dev.keelson.peer;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.regex.Pattern;

/**
 * A host and port, unresolved: looking up a name can block.
 *
 * @param host as in a URL, where an IPv6 address has brackets
 */
public record Address(String host, int port) {
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,255}");
  private static final Pattern IPV6 =
      Pattern.compile("\\p{XDigit}{0,4}(:[\\p{XDigit}.]{0,15}){2,8}(%[\\w.-]{1,64})?");

  /** Parses {@code HOST:PORT}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1).strip();
    if (colon < 1 || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
    }
    return new Address(parseHost(text.substring(0, colon)), Integer.parseInt(port));
  }

  /** Parses a name or an IP address. An IPv6 address may come with or without its brackets. */
  public static String parseHost(String text) {
    String host = text.strip();
    if (IPV6.matcher(bare(host)).matches()) {
      return "[" + bare(host) + "]";
    } else if (!NAME.matcher(host).matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a host's name or address");
    }
    return host;
  }

  /** The host as Kafka's protocol carries it, with no brackets: each client adds its own. */
  public String bareHost() {
    return bare(host);
  }

  private static String bare(String host) {
    return host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host;
  }

  public Encoder write(Encoder out) {
    return out.text(host).number(port);
  }

  public static Address read(Decoder in) {
    var address = new Address(in.text(), in.integer());
    Decoder.require(
        address.host.length() <= 255 && address.port >= 0 && address.port <= 65_535,
        "an address is invalid");
    return address;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
