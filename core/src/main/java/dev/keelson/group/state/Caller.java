package dev.keelson.group.state;

/**
 * The client behind a request, as a description of its group shows it.
 *
 * @param user who signed in, or empty
 */
public record Caller(String clientId, String host, String user) {
  private static final int MAX_CHARS = 128;

  public Caller {
    clientId = shortened(clientId);
    host = shortened(host);
  }

  public Caller(String clientId, String host) {
    this(clientId, host, "");
  }

  private static String shortened(String text) {
    return text.length() <= MAX_CHARS ? text : text.substring(0, MAX_CHARS);
  }
}
