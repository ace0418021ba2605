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
import java.util.Set;
import java.util.TreeSet;

/** Finds the route for a request, or the reason why there is none. */
public final class Router {
  /** Gives one character for each byte, escaped or not, so that no byte is lost or changed. */
  private static final QueryStringDecoder.Builder ADDRESSES =
      QueryStringDecoder.builder().charset(ISO_8859_1).semicolonIsNormalChar(true);

  private static final String FORWARDED_HOST = "X-Forwarded-Host";

  private final List<Route> routes;
  private final HostNames hosts;

  public Router(List<Route> routes, HostNames hosts) {
    this.hosts = hosts;
    this.routes = List.copyOf(routes);
  }

  Request match(HttpRequest head) {
    HeadRules.apply(head);
    HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    refuseOtherSites(head, !method.equals(HttpMethod.GET) && !method.equals(HttpMethod.OPTIONS));
    try {
      return match(method, ADDRESSES.build(head.uri()), head);
    } catch (IllegalArgumentException e) {
      throw Problem.badRequest("The address has a malformed % escape.");
    }
  }

  private Request match(HttpMethod method, QueryStringDecoder uri, HttpRequest head) {
    // Split before decoding, because a group's name may have a slash in it.
    String[] segments = uri.rawPath().split("/", -1);
    Arrays.setAll(segments, i -> decode(segments[i]));
    boolean isOptions = method.equals(HttpMethod.OPTIONS);
    List<String> allowed = new ArrayList<>();
    for (Route route : routes) {
      if (!fits(route.path(), segments) && !(isOptions && head.uri().equals("*"))) {
        continue;
      }
      if (route.method().equals(method)) {
        requireKnown(route, uri.parameters().keySet());
        requireNoIdleTag(route, head.headers());
        int star = route.path().indexOf("*");
        return new Request(route, star < 0 ? "" : segments[star], uri.parameters(), head.headers());
      }
      allowed.add(route.method().equals(HttpMethod.GET) ? "GET, HEAD" : route.method().name());
    }
    if (!isOptions && routes.stream().noneMatch(route -> route.method().equals(method))) {
      throw new Problem(Problem.Kind.UNKNOWN_METHOD, "No path has that method.");
    } else if (allowed.isEmpty()) {
      throw new Problem(Problem.Kind.NOT_FOUND, "/openapi.yaml lists the paths that there are.");
    }
    String allow = String.join(", ", new TreeSet<>(allowed)) + ", OPTIONS";
    if (!isOptions) {
      throw new Problem(Problem.Kind.METHOD_NOT_ALLOWED, "Use one of " + allow + ".")
          .withHeader(HttpHeaderNames.ALLOW, allow);
    }
    Response answer = Response.noContent().withHeader(HttpHeaderNames.ALLOW, allow);
    // It changes nothing, so it is served as a GET is.
    Route options = Route.of("GET /", Route.anyone(), exchange -> exchange.reply(answer));
    return new Request(options, "", uri.parameters(), head.headers());
  }

  /** To pass over a parameter would answer another question than the one that was asked. */
  private static void requireKnown(Route route, Set<String> given) {
    for (String name : given) {
      if (!route.parameters().contains(name)) {
        throw Problem.badRequest(
            "There is no parameter '%.100s' here. %s %s takes %s."
                .formatted(
                    Request.text("A parameter's name", name),
                    route.method(),
                    String.join("/", route.path()),
                    route.parameters().isEmpty()
                        ? "none"
                        : "only " + String.join(", ", route.parameters())));
      }
    }
  }

  /** Its sender counts on the tag to stop a change that comes late. */
  private static void requireNoIdleTag(Route route, HttpHeaders headers) {
    if (!route.judgesTags()
        && !route.method().equals(HttpMethod.GET)
        && headers.getAll(HttpHeaderNames.IF_MATCH).stream().anyMatch(tag -> !tag.equals("*"))) {
      throw new Problem(
          Problem.Kind.PRECONDITION_FAILED,
          "Nothing was done: what this changes has no tag. Leave If-Match out, or give *.");
    }
  }

  private static String decode(String segment) {
    for (int i = 0; i < segment.length(); i++) {
      if (segment.charAt(i) == '%' || segment.charAt(i) > '~') {
        return Request.text("The path", ADDRESSES.build(segment).path());
      }
    }
    return segment;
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

  /** Throws the {@link Problem} that refuses a request which another site's page may have sent. */
  private void refuseOtherSites(HttpRequest head, boolean isChange) {
    HttpHeaders headers = head.headers();
    String host = headers.get(HttpHeaderNames.HOST, "");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    // No page can keep a browser from sending Accept-Encoding, or have it send Via or HTTP/1.0.
    boolean mayBeFromPage = origin != null || headers.contains(HttpHeaderNames.ACCEPT_ENCODING);
    boolean mayBeBrowser =
        mayBeFromPage && !HeadRules.isVersion10(head) && !headers.contains(HttpHeaderNames.VIA);
    if (isChange && origin != null && !isOwnPage(origin, host, headers)) {
      throw new Problem(Problem.Kind.FORBIDDEN, "A page from another site may change nothing.");
    }
    // A proxy may replace a rebound name in Host, but not in Origin.
    if (!hosts.admits(host, mayBeBrowser)
        || (mayBeFromPage && headers.contains(FORWARDED_HOST) && !admitsForwardedHosts(headers))
        || (isChange
            && origin != null
            && !hosts.admits(origin.replaceFirst("^\\w+://", ""), true))) {
      throw new Problem(
          Problem.Kind.FORBIDDEN,
          "This node does not answer to that name. Use its address or localhost, or start it with"
              + " --advertise-http and that name.");
    }
  }

  /** A proxy adds the name that it was asked by to any that the page itself has sent. */
  private boolean admitsForwardedHosts(HttpHeaders headers) {
    return headers.getAll(FORWARDED_HOST).stream()
        .flatMap(names -> Arrays.stream(names.split(",", -1)))
        .allMatch(name -> hosts.admits(name.strip(), true));
  }

  /**
   * Guards against cross-site request forgery: a browser that is signed in to the console would
   * send its credentials with any site's form. A proxy may have replaced the Host. Then the browser
   * says whose page it is, or the page shows it by a header, which another site's page could send
   * only with our leave (CORS).
   */
  private static boolean isOwnPage(String origin, String host, HttpHeaders headers) {
    String site = headers.get("Sec-Fetch-Site");
    return site != null
        ? site.equals("same-origin")
        : origin.endsWith("://" + host)
            || origin.endsWith("://" + headers.get(FORWARDED_HOST, host))
            || headers.contains(HttpHeaderNames.X_REQUESTED_WITH);
  }
}
