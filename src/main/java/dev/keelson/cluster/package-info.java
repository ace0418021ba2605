/**
 * What the cluster consists of and who does what. Runs on the loop. Others use {@code Cluster} and
 * {@code Metadata}; {@code ClusterMember} wires up the rest:
 *
 * <ul>
 *   <li>A command goes from {@code ControllerClient} to the {@code Controller}, whose {@code
 *       Decider} turns it into changes in a {@code Draft}, which {@code ControllerLog} saves.
 *   <li>{@code Gossip} takes each saved {@code Update} to every node's {@code LocalCopy}, which
 *       {@code Holdings} turns into replicas. It also spreads {@code Leaders} and {@code Health},
 *       which are never stored and need no controller.
 *   <li>{@code Remnants} hold a deleted topic's name until its replicas are known to be gone.
 *   <li>A node joins by its {@code Registration}, which a seed's {@code Introductions} pass on.
 *   <li>Placement is pure: {@code CopysetDesign} groups the nodes, {@code Layout} puts a new stream
 *       on a group, and {@code Rebalance} plans the moves that {@code Mover} then paces. {@code
 *       Racks} has the rule that all of them obey first.
 * </ul>
 */
@NullMarked
package dev.keelson.cluster;

import org.jspecify.annotations.NullMarked;
