/**
 * What a node keeps on its disk: one write-ahead log for all partitions, and each partition's
 * segments behind it. This package holds the interfaces, of which a log belongs to its partition's
 * shard, and the store as a whole to the control loop. Only disk threads, and start-up, touch
 * files. See docs/storage.md.
 *
 * <p>The sub-packages, each of which imports only those after it:
 *
 * <ul>
 *   <li>{@code engine} opens the store, recovers it, and flushes entries from memory to segments.
 *   <li>{@code compaction} makes the retained data of compacted logs.
 *   <li>{@code checkpoint} records the whole store, so that old write-ahead log files can be
 *       reused.
 *   <li>{@code log} holds one partition's log, reads it, and finds and repairs damage in it.
 *   <li>{@code wal} is the shared write-ahead log, whose memory is also the read cache.
 *   <li>{@code segment} is the format of the files that hold committed entries.
 *   <li>{@code disk} is the files and threads, which the simulator replaces.
 * </ul>
 */
@NullMarked
package dev.keelson.store;

import org.jspecify.annotations.NullMarked;
