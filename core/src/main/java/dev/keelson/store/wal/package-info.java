/**
 * The write-ahead log that all partitions on a node share, so that one fsync covers them all.
 *
 * <p>{@code Wal} appends each {@code WalRecord} to {@code WalMemory}, for all loops side by side,
 * and tracks what is durable. On the log's own disk threads, {@code WalWriter} wraps the records in
 * a {@code WalFrame}, which {@code FramePacker} may compress, lays that out with {@code
 * WalSectors}, and writes and syncs it to one of the {@code WalFiles}. {@code WalReader} reads it
 * back during start-up.
 */
@NullMarked
package dev.keelson.store.wal;

import org.jspecify.annotations.NullMarked;
