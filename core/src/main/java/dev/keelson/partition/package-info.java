/**
 * What the layers above see of partitions: {@link dev.keelson.partition.Partitions} to publish and
 * read, and {@link dev.keelson.partition.ReplicaManager} to assign replicas to this node. A
 * partition is one Raft group. The sub-packages implement these interfaces. They are called by the
 * loop's serial code, unless a method says that a lane may call it.
 */
@NullMarked
package dev.keelson.partition;

import org.jspecify.annotations.NullMarked;
