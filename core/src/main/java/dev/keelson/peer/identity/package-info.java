/**
 * Owns what a node must know of itself before any of its replicas may vote: its cluster, its term
 * ceiling, whether its disk was rolled back, and whether another process uses its id. There is one
 * of each for the whole node; start at {@link dev.keelson.peer.identity.NodeIdentity}. Runs on the
 * control loop.
 */
@NullMarked
package dev.keelson.peer.identity;

import org.jspecify.annotations.NullMarked;
