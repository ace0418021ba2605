package dev.keelson.peer;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/** A host and port, unresolved: looking up a name can block. */
public record Address(String host, int port) {
  /** Parses {@code HOST:PORT}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon < 1 || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
    }
    return new Address(text.substring(0, colon), Integer.parseInt(port));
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
