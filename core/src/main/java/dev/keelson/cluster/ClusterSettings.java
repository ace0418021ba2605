package dev.keelson.cluster;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.schema.Release;

/**
 * The settings with which a node joins the cluster.
 *
 * @param rack empty if there is none
 * @param kafka where Kafka clients reach this node
 * @param http where HTTP clients reach this node
 * @param peer where other nodes reach this node
 * @param maxReplicas how many replicas the controller may give this node
 * @param capacity how many publishes of 1 KiB a second this node can lead, or 0 to keep it out of
 *     the balancing of load
 * @param rebuildAfterNanos how long a node may be down before its replicas are rebuilt elsewhere.
 *     The value that counts is that of the node which leads the controller.
 * @param growsController whether the controller may have five replicas. It is false only in the
 *     simulator, for stories that need nodes which hold none.
 * @param makesSpares false only in the simulator, for stories that need a bad replica to keep its
 *     vote, as it does where no node is free
 */
public record ClusterSettings(
    String rack,
    Address kafka,
    Address http,
    Address peer,
    int maxReplicas,
    int capacity,
    long rebuildAfterNanos,
    boolean growsController,
    boolean makesSpares,
    Release release) {

  public static final long DEFAULT_REBUILD_AFTER_NANOS = Nanos.seconds(600);
}
