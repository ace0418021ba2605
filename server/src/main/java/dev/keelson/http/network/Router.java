package dev.keelson.http.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the route for a request, or the reason why there is none. */
public final class Router {
  /** Gives one character for each byte, escaped or not, so that no byte is lost or changed. */
  private static final QueryStringDecoder.Builder ADDRESSES =
      QueryStringDecoder.builder().charset(ISO_8859_1).semicolonIsNormalChar(true);

  private final List<Route> routes;
  private final HostNames hosts;

  public Router(List<Route> routes, HostNames hosts) {
    this.hosts = hosts;
    this.routes = List.copyOf(routes);
  }

  Request match(HttpRequest head) {
    if (!hosts.admits(head.headers())) {
      throw new Problem(
          Problem.Kind.FORBIDDEN,
          "This node does not answer to that Host. Use its address or localhost, or start it with"
              + " --advertise-http and that name.");
    }
    HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    if (!method.equals(HttpMethod.GET)) {
      refuseOtherSites(head);
    }
    if (head.uri().indexOf('#') >= 0) {
      throw Problem.badRequest("The address has a #. Write it as %23.");
    }
    refuseCodings(head.headers());
    try {
      return match(method, ADDRESSES.build(head.uri()), head);
    } catch (IllegalArgumentException e) {
      throw Problem.badRequest("The address has a malformed % escape.");
    }
  }

  private Request match(HttpMethod method, QueryStringDecoder uri, HttpRequest head) {
    // Split before decoding, because a group's name may have a slash in it.
    String[] segments = uri.rawPath().split("/", -1);
    Arrays.setAll(segments, i -> Request.text("The path", ADDRESSES.build(segments[i]).path()));
    List<String> allowed = new ArrayList<>();
    for (Route route : routes) {
      if (!fits(route.path(), segments)) {
        continue;
      }
      if (route.method().equals(method)) {
        int star = route.path().indexOf("*");
        return new Request(route, star < 0 ? "" : segments[star], uri.parameters(), head.headers());
      }
      allowed.add(route.method().name());
    }
    if (allowed.isEmpty()) {
      throw new Problem(Problem.Kind.NOT_FOUND, "/openapi.yaml lists the paths that there are.");
    }
    throw new Problem(Problem.Kind.METHOD_NOT_ALLOWED, "Use " + String.join(" or ", allowed) + ".")
        .withHeader(HttpHeaderNames.ALLOW, String.join(", ", allowed));
  }

  private static boolean fits(List<String> pattern, String[] segments) {
    if (pattern.size() != segments.length) {
      return false;
    }
    for (int i = 0; i < segments.length; i++) {
      if (!pattern.get(i).equals("*") && !pattern.get(i).equals(segments[i])) {
        return false;
      }
    }
    return true;
  }

  /** A body is used as it comes, so one that would have to be unpacked first must be refused. */
  private static void refuseCodings(HttpHeaders headers) {
    if (!headers.getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
        .allMatch("identity"::equalsIgnoreCase)) {
      throw new Problem(
              Problem.Kind.UNSUPPORTED_ENCODING,
              "Send the body as it is, with no Content-Encoding.")
          .withHeader(HttpHeaderNames.ACCEPT_ENCODING, "identity");
    }
    String transfer = String.join(",", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING));
    if (!transfer.isEmpty() && !transfer.equalsIgnoreCase("chunked")) {
      throw new Problem(
          Problem.Kind.UNSUPPORTED_TRANSFER, "The only Transfer-Encoding is chunked.");
    }
  }

  /**
   * Guards against cross-site request forgery: a browser that is signed in to the console would
   * send its credentials with any site's form.
   */
  private static void refuseOtherSites(HttpRequest head) {
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.endsWith("://" + head.headers().get(HttpHeaderNames.HOST))) {
      throw new Problem(Problem.Kind.FORBIDDEN, "A page from another site may change nothing.");
    }
  }
}
