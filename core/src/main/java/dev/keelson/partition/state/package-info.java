/**
 * A partition's replicated state machine: its offsets, leader epochs and producers, and the layout
 * of an entry's payload. It does no I/O. It runs on the partition's shard.
 */
@NullMarked
package dev.keelson.partition.state;

import org.jspecify.annotations.NullMarked;
