package dev.keelson.cluster;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * Who asked for a change, for the {@link AuditLog}.
 *
 * @param user {@code ANONYMOUS} on a cluster where nobody signs in
 * @param address the client's IP address
 * @param protocol {@code kafka} or {@code http}
 * @param node the node that the client asked
 */
public record Actor(String user, String address, String protocol, int node) {
  /** For what Keelson does of its own accord, which is not recorded. */
  public static final Actor KEELSON = new Actor("", "", "", 0);

  public void write(Encoder out) {
    out.text(user).text(address).text(protocol).number(node).end();
  }

  public static Actor read(Decoder in) {
    return in.end(new Actor(in.text(), in.text(), in.text(), in.integer()));
  }
}
