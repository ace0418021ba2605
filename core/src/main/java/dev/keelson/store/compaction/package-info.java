/**
 * Makes a log's retained data. {@code Cleaner} chooses the logs that are due, and a {@code
 * CleaningPass} compacts one from its own segments. A {@code RetainedCopy} gets the same from other
 * replicas. Both write a {@code Replacement}, which takes the place of some segments in one step.
 *
 * <p>All of it runs on the log's shard, which hands the reading, filtering and writing to one disk
 * thread, a step at a time. See docs/compaction.md.
 */
@NullMarked
package dev.keelson.store.compaction;

import org.jspecify.annotations.NullMarked;
