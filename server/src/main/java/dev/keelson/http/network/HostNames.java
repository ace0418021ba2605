package dev.keelson.http.network;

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
