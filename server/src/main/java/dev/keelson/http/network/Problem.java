package dev.keelson.http.network;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** An error, in the form of RFC 9457. A route may throw one, and the client gets it. */
public final class Problem extends RuntimeException {
  /** The kinds of error that a client can tell apart. Each name is part of the API. */
  public enum Kind {
    BAD_REQUEST(400, "The request is malformed"),
    UNIDENTIFIED(401, "Sign in"),
    FORBIDDEN(403, "Not allowed"),
    NOT_FOUND(404, "No such path"),
    NO_SUCH_STREAM(404, "No such stream"),
    NO_SUCH_KEY(404, "The key has no value"),
    NO_SUCH_CLIENT(404, "No such client or session"),
    NO_SUCH_GROUP(404, "No such consumer group"),
    NO_SUCH_NODE(404, "No such node"),
    METHOD_NOT_ALLOWED(405, "Not a method of this path"),
    REQUEST_TIMEOUT(408, "Not done: the request took too long to arrive"),
    SEQUENCE_GAP(409, "A sequence number was skipped"),
    SEQUENCE_REUSED(409, "The sequence number belongs to a different message"),
    SEQUENCE_USED(409, "The sequence number is used"),
    JOB_NOT_HELD(409, "Not done: the token holds no job"),
    CONFLICT(409, "The cluster's state does not allow it"),
    OTHER_STREAM(410, "The position is not of this stream"),
    PRECONDITION_FAILED(412, "Not done: it has changed since it was read"),
    TOO_LARGE(413, "The body is too large"),
    ADDRESS_TOO_LONG(414, "The address is too long"),
    UNSUPPORTED_ENCODING(415, "The body is in a coding that is not unpacked here"),
    OUT_OF_RANGE(416, "The offset is not in the partition"),
    EXPECTATION_FAILED(417, "The expectation is not known"),
    UNREADABLE_BATCH(422, "A stored batch cannot be unpacked"),
    PRECONDITION_REQUIRED(428, "Not done: this change needs If-Match"),
    OVER_QUOTA(429, "Not done: the user is over a quota"),
    HEADERS_TOO_LARGE(431, "The headers are too long or too many"),
    INTERNAL(500, "The node failed to answer"),
    UNSUPPORTED_TRANSFER(501, "The transfer coding is not supported"),
    UNKNOWN_METHOD(501, "The method is not known"),
    UNAVAILABLE(503, "Not done: try again"),
    OUTCOME_UNKNOWN(504, "It may or may not have been done"),
    UNSUPPORTED_VERSION(505, "The version of HTTP is not supported"),
    DISK_FULL(507, "Not stored: no disk has room");

    private final int status;
    private final String title;

    Kind(int status, String title) {
      this.status = status;
      this.title = title;
    }

    public String type() {
      return "urn:keelson:" + name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  private final Kind kind;
  private final Map<String, Object> members = new LinkedHashMap<>();
  private final Map<CharSequence, String> headers = new LinkedHashMap<>();

  public Problem(Kind kind, String detail) {
    super(detail, null, false, false);
    this.kind = kind;
    members.put("type", kind.type());
    members.put("title", kind.title);
    members.put("status", kind.status);
    members.put("detail", detail);
  }

  public static Problem badRequest(String detail) {
    return new Problem(Kind.BAD_REQUEST, detail);
  }

  /** For a request whose If-Match does not hold. */
  public static Problem changedSinceRead(String name) {
    return new Problem(
        Kind.PRECONDITION_FAILED,
        "Nothing was done: "
            + name
            + " may have been changed, or made again, since it was read. Look at it, and ask again if that is still wanted.");
  }

  public static Problem notRecorded() {
    return unavailable("Nothing changed: the audit log cannot take the record of it just now.");
  }

  public static Problem doneUnrecorded() {
    return new Problem(
        Kind.OUTCOME_UNKNOWN, "The change was made, but the audit log has yet to save its record.");
  }

  public static Problem unavailable(String detail) {
    return new Problem(Kind.UNAVAILABLE, detail).withHeader(HttpHeaderNames.RETRY_AFTER, "1");
  }

  public static Problem unconfirmed() {
    return unavailable(
        "This node cannot reach the controller, and may have missed a change. Try another.");
  }

  /** Never sent, since the client has gone. It is thrown only to end the work on a request. */
  public static Problem clientGone() {
    return unavailable("The client has gone.");
  }

  static Problem unidentified(String reason) {
    return new Problem(Kind.UNIDENTIFIED, reason)
        .withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Keelson\", charset=\"UTF-8\"");
  }

  static Problem cannotSignIn() {
    return unavailable(
        "This node cannot check a password or a right now: it cannot reach the controller (see its"
            + " log), or too many are signing in. Check the password and try again, or ask another.");
  }

  static Problem forbidden(String user, Permission needed) {
    return new Problem(Kind.FORBIDDEN, "No access rule gives " + user + " " + text(needed) + ".");
  }

  private static String text(Permission permission) {
    return switch (permission) {
      case Permission.None() -> "access";
      case Permission.OnCluster(var operation) -> operation + " on the cluster";
      case Permission.OnStream(var operation, String name) -> operation + " on stream " + name;
      case Permission.OnKey(var operation, String stream, var key) ->
          operation + (key == null ? " on stream " : " on that key of stream ") + stream;
      case Permission.OnGroup(var operation, String name) -> operation + " on group " + name;
      case Permission.Either(var first, var second) -> text(first) + " or " + text(second);
    };
  }

  public Problem with(String member, Object value) {
    members.put(member, value);
    return this;
  }

  Problem withHeader(CharSequence name, String value) {
    headers.put(name, value);
    return this;
  }

  public byte[] json() {
    return Json.write(members);
  }

  public Response response() {
    var response =
        new Response(HttpResponseStatus.valueOf(kind.status), "application/problem+json", json());
    headers.forEach(response::withHeader);
    return response;
  }

  boolean isForbidden() {
    return kind == Kind.FORBIDDEN;
  }
}
