package dev.keelson.cluster;

import dev.keelson.cluster.Node.State;
import dev.keelson.peer.Peers;

/** Tells the controller of this node at each start, and whenever the metadata has it wrong. */
final class Registration {
  private final Peers peers;
  private final ClusterSettings settings;
  private final LocalCopy copy;
  private final ControllerClient client;
  private boolean registering;
  private boolean answered;

  Registration(Peers peers, ClusterSettings settings, LocalCopy copy, ControllerClient client) {
    this.peers = peers;
    this.settings = settings;
    this.copy = copy;
    this.client = client;
  }

  boolean isCurrent() {
    Node known = copy.metadata().node(peers.self());
    return known != null && known.state() != State.AWAY && known.equals(self(known.state()));
  }

  /**
   * An answer comes only from a confirmed leader, and once the metadata has reached its version.
   */
  boolean wasAnswered() {
    return answered;
  }

  void check() {
    Node removed = copy.metadata().removedNode(peers.self());
    boolean dismissed = removed != null && removed.incarnation() == peers.incarnation();
    if (!registering && !dismissed && !(answered && isCurrent())) {
      registering = true;
      client.send(
          new Request.Register(self(State.ACTIVE)),
          result -> {
            registering = false;
            answered |= result instanceof Result.Decided;
          });
    }
  }

  private Node self(State state) {
    return new Node(
        peers.self(),
        settings.rack(),
        peers.incarnation(),
        settings.kafka(),
        settings.http(),
        settings.peer(),
        state);
  }
}
