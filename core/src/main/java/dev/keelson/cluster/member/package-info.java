/**
 * One node's membership of the cluster. {@code ClusterMember} creates and connects the parts from
 * the other cluster packages. Runs on the control loop.
 *
 * <p>This package owns the node's {@code Registration} with the controller, its {@code
 * MetadataCheckpoint} on disk, and the set of replicas that it should run ({@code
 * ReplicaReconciler}). {@code PartitionDirectory} is the partition layer's view of the cluster.
 */
@NullMarked
package dev.keelson.cluster.member;

import org.jspecify.annotations.NullMarked;
