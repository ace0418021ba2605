/**
 * The way of a publish: admission within a memory budget, routing or forwarding to the leader, the
 * sequence check, the append and the answer. It runs on the partition's shard. All loops share the
 * budget, and the control loop decides which new producers there is room for.
 */
@NullMarked
package dev.keelson.partition.produce;

import org.jspecify.annotations.NullMarked;
