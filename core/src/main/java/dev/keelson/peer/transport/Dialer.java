package dev.keelson.peer.transport;

/** Opens links on demand, for code that has something to send. */
interface Dialer {
  /** Whether the link to the node is up. If it is not, it is opened for next time. */
  boolean reach(int node);
}
