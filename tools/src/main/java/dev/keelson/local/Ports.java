package dev.keelson.local;

import dev.keelson.peer.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A node's three ports on the loopback address.
 *
 * @param claim a fourth port, held open so that other clusters do not take these three while the
 *     node is down
 */
public record Ports(Address kafka, Address peer, Address http, ServerSocket claim) {
  private static final String HOST = "127.0.0.1";
  // Below the range from which Linux numbers outgoing connections.
  private static final int FIRST_FREE = 20_000;
  private static final int FREE_BLOCKS = 3_000;
  private static final int FIRST_MQTT = 14_000;

  /** The ports that the documentation uses for this node, or free ones if those are taken. */
  static Ports usual(int node) {
    Ports ports = claim(9_091 + node, 7_099 + node, 8_079 + node, 18_079 + node);
    return ports == null ? free() : ports;
  }

  public static Ports free() {
    for (int attempt = 0; attempt < FREE_BLOCKS; attempt++) {
      int first = FIRST_FREE + 4 * ThreadLocalRandom.current().nextInt(FREE_BLOCKS);
      Ports ports = claim(first + 1, first + 2, first + 3, first);
      if (ports != null) {
        return ports;
      }
    }
    throw new UncheckedIOException(new IOException("found no free port on " + HOST));
  }

  /** The four ports from {@code first} on. */
  static Ports from(int first) {
    Ports ports = claim(first + 1, first + 2, first + 3, first);
    if (ports == null) {
      throw new UncheckedIOException(new IOException("a port from " + first + " on is taken"));
    }
    return ports;
  }

  /** The port after those of {@link #from}. */
  Address next() {
    return new Address(HOST, http.port() + 1);
  }

  /**
   * MQTT's usual port if this node has the usual ones and that is free, or else one that goes with
   * the claim.
   */
  Address mqtt(int node) {
    int usual = 1_882 + node;
    if (claim.getLocalPort() < FIRST_FREE) {
      try (var _ = bind(usual)) {
        return new Address(HOST, usual);
      } catch (IOException taken) {
        return new Address(HOST, FIRST_MQTT - node);
      }
    }
    return new Address(HOST, FIRST_MQTT + (claim.getLocalPort() - FIRST_FREE) / 4);
  }

  private static @Nullable Ports claim(int kafka, int peer, int http, int claim) {
    try (var _ = bind(kafka);
        var _ = bind(peer);
        var _ = bind(http)) {
      return new Ports(
          new Address(HOST, kafka), new Address(HOST, peer), new Address(HOST, http), bind(claim));
    } catch (IOException taken) {
      return null;
    }
  }

  private static ServerSocket bind(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(HOST));
  }
}
