package dev.keelson.peer.transport;

import dev.keelson.peer.transport.HandshakeMessage.Hello;

/** What the transport asks the node's identity while it opens a link. */
public interface HandshakePolicy {
  /** How this node introduces itself to node {@code to}. */
  Hello hello(long session, int to);

  /** Reports each caller's introduction, before anything is decided about the caller. */
  void onCalled(Hello caller);

  /** Whether this node durably belongs to a cluster. */
  boolean isBootstrapped();

  /** Whether this node may open a link at all just now. */
  boolean mayDial();

  /** Whether a link to the sender may go ahead, whichever of the two nodes dialled. */
  boolean admits(Hello hello);

  /** Whether the caller is the process to which its node id belongs. */
  boolean ownsItsId(Hello caller);
}
