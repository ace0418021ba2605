package dev.keelson.peer;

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

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
