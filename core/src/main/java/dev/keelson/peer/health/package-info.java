/**
 * Owns the verdict on this node's disk: whether it is slow compared with the peers' disks, and so
 * whether the node should lead partitions. Runs on the node's loop.
 */
@NullMarked
package dev.keelson.peer.health;

import org.jspecify.annotations.NullMarked;
