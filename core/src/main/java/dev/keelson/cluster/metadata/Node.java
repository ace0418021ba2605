package dev.keelson.cluster.metadata;

import dev.keelson.peer.Address;
import dev.keelson.schema.Release;

/**
 * A node, as it last registered.
 *
 * @param rack empty if none was given
 * @param maxReplicas how many replicas it can run
 */
public record Node(
    int id,
    String rack,
    int incarnation,
    Address kafka,
    Address http,
    Address peer,
    int maxReplicas,
    Release release,
    State state) {

  /** The ordinal is stored and sent. */
  public enum State {
    /** Holds its share of replicas, whether or not it is up just now. */
    ACTIVE,
    /**
     * Down for so long that its replicas are rebuilt elsewhere. It becomes active again when it
     * returns.
     */
    AWAY,
    /** An operator has asked for its replicas to be moved elsewhere. */
    DRAINING,
    /** Remembered only so that it does not register again, unless with an empty disk. */
    REMOVED
  }

  public Node withState(State newState) {
    return new Node(id, rack, incarnation, kafka, http, peer, maxReplicas, release, newState);
  }

  Node withMaxReplicas(int replicas) {
    return new Node(id, rack, incarnation, kafka, http, peer, replicas, release, state);
  }
}
