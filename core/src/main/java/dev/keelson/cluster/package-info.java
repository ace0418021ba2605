/**
 * The cluster as the rest of a node sees it: {@code Cluster}, the {@code Command}s that change the
 * metadata, and {@code Recoveries}. This package holds only interfaces and values. Everything here
 * and in the sub-packages runs on the control loop.
 *
 * <p>The sub-packages, each of which imports only those before it:
 *
 * <ul>
 *   <li>{@code metadata}: nodes, topics and placements, and how changes to them are encoded and
 *       applied.
 *   <li>{@code placement}: which nodes a partition's replicas should be on.
 *   <li>{@code gossip}: spreads metadata, partition leaders and node health to every node.
 *   <li>{@code balance}: measures traffic, and moves leaders and replicas off the busiest nodes.
 *   <li>{@code controller}: the one writer of the metadata, and its client.
 *   <li>{@code recovery}: an operator's unclean recovery of partitions that have lost their
 *       majority.
 *   <li>{@code member}: wires all of these together on one node, and implements {@code Cluster}.
 * </ul>
 *
 * <p>To follow a new topic: {@code ControllerClient} sends the command to the {@code Controller}.
 * {@code ControllerLogic} turns it into a {@code MetadataDelta}, which {@code ControllerLog}
 * commits. {@code MetadataGossip} carries the update to each node's {@code MetadataCache}, and
 * {@code ReplicaReconciler} creates the replicas that the node was assigned.
 */
@NullMarked
package dev.keelson.cluster;

import org.jspecify.annotations.NullMarked;
