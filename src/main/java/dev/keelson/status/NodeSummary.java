package dev.keelson.status;

import dev.keelson.cluster.metadata.Node;

/**
 * A node, as the metadata and gossip show it.
 *
 * @param replicas how many it holds, counting the controller's and those that it is giving up
 */
public record NodeSummary(
    int id, String rack, Node.State state, boolean up, int replicas, String kafka, String http) {}
