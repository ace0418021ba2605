/**
 * What a node keeps on its disk: one write-ahead log for all partitions, and segments behind it.
 * Called on the loop; only disk threads, and start-up, touch files. See docs/storage.md.
 *
 * <ul>
 *   <li>Writing: {@code DiskLog} changes its {@code LogState} and appends to the {@code Wal}, whose
 *       {@code WalMemory} is also the cache. {@code WalWriter} makes that durable.
 *   <li>Behind it: {@code SegmentFlusher} moves entries to segments and frees memory, {@code
 *       Checkpointer} frees the log's files, and {@code Scrubber} finds and repairs damage.
 *   <li>Reading: {@code LogReader}, from memory or through {@code SegmentFiles}.
 *   <li>Starting: {@code StoreRecovery}, from {@code CheckpointFiles} and {@code WalReader}.
 *   <li>The outside: {@code Disk} and {@code DiskQueue}, which are real in {@code FileDisk} and
 *       {@code DiskThreads}, and slow on command in {@code FaultyDisk}.
 * </ul>
 */
@NullMarked
package dev.keelson.store;

import org.jspecify.annotations.NullMarked;
