/**
 * A queue's saved state in one partition, and the changes to it that the log holds. Each window
 * belongs to its partition's shard.
 */
@NullMarked
package dev.keelson.partition.window;

import org.jspecify.annotations.NullMarked;
