/**
 * Sending entries to followers: from memory when they keep up, paced from the disk when they catch
 * up, and the repair of damaged entries from a peer. {@code LiveSender} does the first in the
 * partition's lane. The rest runs in the loop's serial code.
 */
@NullMarked
package dev.keelson.partition.replication;

import org.jspecify.annotations.NullMarked;
