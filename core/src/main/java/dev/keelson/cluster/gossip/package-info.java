/**
 * Spreads the metadata ({@code MetadataGossip}), each partition's leader ({@code LeaderGossip}) and
 * the health of nodes ({@code NodeHealth}) to every node, without the controller.
 *
 * <p>It owns the set of neighbours ({@code GossipPeers}) and the tables of leaders and health, none
 * of which is stored on disk. {@code Gossip} is the entry point. {@code ClusterQuery} puts a
 * question to every node over the same links. Runs on the control loop.
 */
@NullMarked
package dev.keelson.cluster.gossip;

import org.jspecify.annotations.NullMarked;
