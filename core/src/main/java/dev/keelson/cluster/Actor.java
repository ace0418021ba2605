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
 * @param ordinary whether the user lacks ALTER on the cluster, and so must leave room for those who
 *     have it
 */
public record Actor(String user, String address, String protocol, int node, boolean ordinary) {
  /** For what Keelson does of its own accord, which is not recorded. */
  public static final Actor KEELSON = new Actor("", "", "", 0);

  public Actor(String user, String address, String protocol, int node) {
    this(user, address, protocol, node, false);
  }

  public void write(Encoder out) {
    out.text(user)
        .text(address)
        .text(protocol)
        .number(node)
        .ignorable(1, ordinary, false, out::flag)
        .end();
  }

  public static Actor read(Decoder in) {
    return in.end(
        new Actor(in.text(), in.text(), in.text(), in.integer(), in.tagged(1, in::flag, false)));
  }
}
