package dev.keelson.mqtt.topic;

/** One of MQTT 5's reason codes (section 2.4), and a sentence for the client's user. */
public record ReasonCode(int code, String text) {
  public static final ReasonCode SUCCESS = new ReasonCode(0, "");
  public static final ReasonCode MALFORMED_PACKET =
      new ReasonCode(0x81, "The packet is malformed.");
  public static final ReasonCode PROTOCOL_ERROR = new ReasonCode(0x82, "");
  public static final ReasonCode REFUSED = new ReasonCode(0x83, "");
  public static final ReasonCode UNSUPPORTED_VERSION = new ReasonCode(0x84, "Use MQTT 3.1.1 or 5.");
  public static final ReasonCode CLIENT_ID_INVALID = new ReasonCode(0x85, "");
  public static final ReasonCode BAD_CREDENTIAL = new ReasonCode(0x86, "");
  public static final ReasonCode NOT_AUTHORIZED = new ReasonCode(0x87, "No rule allows that.");
  public static final ReasonCode UNAVAILABLE =
      new ReasonCode(0x88, "This node cannot serve now. Try again, or try another.");
  public static final ReasonCode BUSY =
      new ReasonCode(0x89, "No majority answered in time. Connect again.");
  public static final ReasonCode SHUTTING_DOWN =
      new ReasonCode(0x8b, "This node is stopping. Connect to another.");
  public static final ReasonCode BAD_AUTHENTICATION_METHOD =
      new ReasonCode(
          0x8c, "Sign in with a certificate, or give a password or a token as the password.");
  public static final ReasonCode KEEP_ALIVE_TIMEOUT =
      new ReasonCode(0x8d, "Nothing came within the keep-alive time.");
  public static final ReasonCode TAKEN_OVER =
      new ReasonCode(
          0x8e,
          "This connection no longer holds its session. Another may have the same client id.");
  public static final ReasonCode TOPIC_INVALID = new ReasonCode(0x90, "");
  public static final ReasonCode PACKET_ID_NOT_FOUND = new ReasonCode(0x92, "");
  public static final ReasonCode RECEIVE_MAXIMUM_EXCEEDED =
      new ReasonCode(0x93, "Too many messages await their PUBREL.");
  public static final ReasonCode ALIAS_INVALID =
      new ReasonCode(0x94, "The topic alias is out of range.");
  public static final ReasonCode PACKET_TOO_LARGE = new ReasonCode(0x95, "");
  public static final ReasonCode NO_ROOM =
      new ReasonCode(
          0x97, "The cluster has no room for more MQTT state. Raise --memory, or add nodes.");

  public ReasonCode because(String sentence) {
    return new ReasonCode(code, sentence);
  }

  public boolean isFailure() {
    return code >= 0x80;
  }

  /** Whether the client need only connect again. */
  public boolean isPassing() {
    return code == UNAVAILABLE.code || code == BUSY.code || code == SHUTTING_DOWN.code;
  }
}
