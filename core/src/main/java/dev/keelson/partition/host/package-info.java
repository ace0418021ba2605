/**
 * All the replicas on one node. A {@code Shard} owns some of them, builds the other parts of {@code
 * partition} for those, and decides which get a tick. {@code ReplicaHost} passes each call from
 * above to the shard that owns the partition.
 */
@NullMarked
package dev.keelson.partition.host;

import org.jspecify.annotations.NullMarked;
