/**
 * The files that hold one log's committed entries, and their sparse indexes. This package owns the
 * formats and no state: a {@code Segment} is an immutable description, and {@code SegmentFiles}
 * opens a file for one job at a time, on a disk thread or during start-up.
 */
@NullMarked
package dev.keelson.store.segment;

import org.jspecify.annotations.NullMarked;
