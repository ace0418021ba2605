package dev.keelson.peer.transport;

/** Opens ways to other nodes. It belongs to the control loop. */
interface Dialer {
  /** Whether the link is up. If it is not, it is opened for next time. */
  boolean reach(int node);

  /** Looks for a route to a node whose link is down, if none is known. */
  void seekRoute(int node);

  void onRouteFailed(int node, Relays.Route route);
}
