/**
 * Reads: the leader's handle with its waiting fetches, the routing of a read to the leader, and the
 * limit on reads that need the disk. It runs on the node's loop.
 */
@NullMarked
package dev.keelson.partition.fetch;

import org.jspecify.annotations.NullMarked;
