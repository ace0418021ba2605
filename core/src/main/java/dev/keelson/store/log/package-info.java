/**
 * One partition's log, and the set of one shard's logs ({@code StoreContents}). {@code DiskLog}
 * applies each change to its {@code LogState} and appends it to the write-ahead log. {@code
 * LogReader} serves reads from memory or from segments, and {@code Scrubber} finds and repairs
 * damage in segments. {@code LogCutter} sets aside what a recovery has given up.
 *
 * <p>All state here belongs to the log's shard, but any loop may read the committed entries of a
 * {@code Tail}. Disk threads are given only immutable segments and copies.
 */
@NullMarked
package dev.keelson.store.log;

import org.jspecify.annotations.NullMarked;
