/**
 * A partition's replicated state machine: its offsets, leader epochs and producers, and the layout
 * of an entry's payload. It does no I/O. It runs wherever its replica does: in the partition's
 * lane, or in the loop's serial code.
 */
@NullMarked
package dev.keelson.partition.state;

import org.jspecify.annotations.NullMarked;
