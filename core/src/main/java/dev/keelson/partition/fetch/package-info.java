/**
 * Reads: the leader's handle with its waiting fetches, the routing of a read to the leader, and the
 * limit on reads that need the disk. Any loop may read, and has its own router. The limit belongs
 * to the control loop, and a read from the disk is started by the partition's shard.
 */
@NullMarked
package dev.keelson.partition.fetch;

import org.jspecify.annotations.NullMarked;
