/**
 * What the cluster consists of and who does what. Runs on the loop. Others use {@code Cluster} and
 * {@code Metadata}; {@code ClusterMember} wires up the rest:
 *
 * <ul>
 *   <li>A command goes from {@code ControllerClient} to the {@code Controller}, whose {@code
 *       ControllerLogic} turns it into changes in a {@code MetadataDelta}, which {@code
 *       ControllerLog} saves.
 *   <li>{@code Gossip} takes each saved {@code MetadataUpdate} to every node's {@code
 *       MetadataCache}, which {@code ReplicaReconciler} turns into replicas. It also spreads {@code
 *       LeaderGossip} and {@code NodeHealth}, which are never stored and need no controller.
 *   <li>{@code PendingDeletions} hold a deleted topic's name until its replicas are known to be
 *       gone.
 *   <li>A node joins by its {@code Registration}, which a seed's {@code RegistrationForwarder} pass
 *       on.
 *   <li>Placement is pure: {@code CopysetDesign} groups the nodes, {@code Layout} puts a new
 *       partition on a group, and {@code Rebalance} plans the moves that {@code ReplicaMover} then
 *       paces. {@code Racks} has the rule that all of them obey first.
 * </ul>
 */
@NullMarked
package dev.keelson.cluster;

import org.jspecify.annotations.NullMarked;
