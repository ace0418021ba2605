package dev.keelson.status;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.schema.Release;

/**
 * A node, as the metadata and gossip show it.
 *
 * @param replicas how many replicas the node holds, counting the controller's and those that are
 *     moving away
 */
public record NodeSummary(
    int id,
    String rack,
    Node.State state,
    boolean up,
    int replicas,
    String kafka,
    String http,
    Release release) {}
