/**
 * What the layers above see of partitions: {@link dev.keelson.partition.Partitions} to publish and
 * read, and {@link dev.keelson.partition.ReplicaManager} to assign replicas to this node. A
 * partition is one Raft group. The sub-packages implement these interfaces. Any loop may call
 * {@code Partitions}, and the control loop calls {@code ReplicaManager}.
 */
@NullMarked
package dev.keelson.partition;

import org.jspecify.annotations.NullMarked;
