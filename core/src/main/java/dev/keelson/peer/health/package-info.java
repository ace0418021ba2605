/**
 * Owns the verdicts on this node: whether its disk is slow, it is sick or a shard is stuck, and so
 * whether the node should lead partitions. Runs on the control loop.
 */
@NullMarked
package dev.keelson.peer.health;

import org.jspecify.annotations.NullMarked;
