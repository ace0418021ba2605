package dev.keelson.http.network;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;

/**
 * The names that a node answers to. A node that asks nobody to sign in is guarded only by listening
 * on loopback. Any web page could get around that by having its own name resolve to 127.0.0.1 (DNS
 * rebinding), but the browser then sends that name as the Host.
 */
public sealed interface HostNames {
  HostNames ANY = new Any();

  /** {@code host} may have a port. */
  boolean admits(String host, boolean mayBeBrowser);

  /** Throws the {@link Problem} that refuses a request which another site's page may have sent. */
  default void check(HttpRequest head, boolean isChange) {
    HttpHeaders headers = head.headers();
    String host = headers.get(HttpHeaderNames.HOST, "");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    // No page can keep a browser from sending Accept-Encoding, or have it send Via or HTTP/1.0.
    boolean mayBeBrowser =
        (origin != null || headers.contains(HttpHeaderNames.ACCEPT_ENCODING))
            && !HeadRules.isVersion10(head)
            && !headers.contains(HttpHeaderNames.VIA);
    if (isChange && origin != null && !isOwnPage(origin, host, headers)) {
      throw new Problem(Problem.Kind.FORBIDDEN, "A page from another site may change nothing.");
    }
    // A proxy may replace a rebound name in Host, but not in Origin.
    if (!admits(host, mayBeBrowser)
        || (isChange && origin != null && !admits(origin.replaceFirst("^\\w+://", ""), true))) {
      throw new Problem(
          Problem.Kind.FORBIDDEN,
          "This node does not answer to that name. Use its address or localhost, or start it with"
              + " --advertise-http and that name.");
    }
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
            || origin.endsWith("://" + headers.get("X-Forwarded-Host", host))
            || headers.contains(HttpHeaderNames.X_REQUESTED_WITH);
  }

  /** For a node that has certificates, or that its operator has opened to the network. */
  record Any() implements HostNames {
    @Override
    public boolean admits(String host, boolean mayBeBrowser) {
      return true;
    }
  }

  /** Addresses, which cannot be rebound; localhost; and the names that the node was given. */
  record Own(List<String> names) implements HostNames {
    @Override
    public boolean admits(String host, boolean mayBeBrowser) {
      // Proxies and small clients often send one word, such as "x". The local network can answer
      // for such a name, so a browser may not use it.
      return isOwn(withoutPort(host)) || (!mayBeBrowser && host.indexOf('.') < 0);
    }

    private boolean isOwn(String host) {
      return NetUtil.isValidIpV4Address(host)
          || NetUtil.isValidIpV6Address(host)
          || host.equals("localhost")
          || host.equals("localhost.")
          || host.endsWith(".localhost")
          || names.stream().anyMatch(host::equalsIgnoreCase);
    }

    private static String withoutPort(String host) {
      int colon = host.lastIndexOf(':');
      return (colon > host.lastIndexOf(']') ? host.substring(0, colon) : host)
          .toLowerCase(Locale.ROOT);
    }
  }
}
