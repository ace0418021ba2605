/**
 * Sending entries to followers: from memory when they keep up, paced from the disk when they catch
 * up, and the repair of damaged entries from a peer. It runs on the node's loop.
 */
@NullMarked
package dev.keelson.partition.replication;

import org.jspecify.annotations.NullMarked;
